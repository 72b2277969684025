//! The whole of a step in one call, for a model that is in memory.

use std::fmt;

use bytes::Bytes;
use wardround_encoding::Mean;
use wardround_plan::Tensors;

use super::{Assembled, Assembly, Figures, Parent, Recipe, ServerStep, Slice, Span, StepError, Stepped};
use crate::compact::PIECE;
use crate::{Model, Optimizer, Update};

/// What a step starts from.
#[derive(Clone, Copy)]
pub struct Stepper<'a> {
    pub optimizer: Optimizer,
    /// The version that the sites trained on, in the view of its averaged tensors.
    pub base: &'a Model,
    /// The state that was saved with `base`, or `None` to start from rest.
    pub state: Option<&'a [u8]>,
    /// Whether to round the step, so that sites can fetch it in place of the file.
    pub compact_steps: bool,
}

/// The next version's file, and what must be saved with it.
#[derive(Clone, PartialEq, Eq)]
pub struct Next {
    pub model: Vec<u8>,
    /// The optimizer's state. FedAvg has none.
    pub state: Option<Vec<u8>>,
    /// What [`Model::after_compact_step`] takes to make `model`. It is always shorter than `model`.
    pub compact_step: Option<Vec<u8>>,
    /// See [`Assembled::zeroed_variances`].
    pub zeroed_variances: u64,
}

impl Optimizer {
    /// Applies an exact mean to `base`, and rounds nothing. [`Stepper`] explains the arguments.
    pub fn step_by(&self, base: &Model, state: Option<&[u8]>, mean: &Update) -> Result<Next, StepError> {
        Stepper { optimizer: *self, base, state, compact_steps: false }.by_mean(mean, 0.0)
    }

    /// The same for a list of all the mean's values.
    pub fn step(&self, base: &Model, state: Option<&[u8]>, mean: &[f32]) -> Result<Next, StepError> {
        self.step_by(base, state, &Update::from_flat(base.layout(), mean))
    }
}

impl Stepper<'_> {
    /// Like [`ServerStep::measure`], for a mean of so many strips.
    pub fn measure(&self, mean: &dyn Mean, strips: usize) -> Result<Figures, StepError> {
        self.server_step()?.measure(mean, 0..strips, &mut self.parent())
    }

    /// Takes the step. [`ServerStep::recipe`] explains `rounding` and `errors`.
    pub fn take(
        &self,
        mean: &dyn Mean,
        strips: usize,
        rounding: &[f64],
        errors: &[f64],
    ) -> Result<Next, StepError> {
        let (step, mut parent, len) = (self.server_step()?, self.parent(), self.base.bytes().len());
        let state_len = self.optimizer.state_len(self.base.layout());
        let recipe = step.recipe(rounding, self.compact_steps.then_some(errors));
        self.assemble(&recipe, [step.take(&recipe, mean, 0..strips, &mut parent)?], len.max(state_len))
    }

    /// Makes the files from all slices of a step, in spans of so many bytes.
    pub fn assemble(
        &self,
        recipe: &Recipe,
        slices: impl IntoIterator<Item = Slice>,
        size: usize,
    ) -> Result<Next, StepError> {
        let (header, len, mut state) = (self.base.header(), self.base.bytes().len(), Vec::new());
        let (mut assembly, mut model) = Assembly::new(&self.optimizer, header.clone(), recipe, len, size);
        let server = self.server_step()?;
        for (index, slice) in slices.into_iter().enumerate() {
            let mut moments = Vec::new();
            let Stepped { contents, step } =
                server.complete(recipe, slice, &mut self.parent(), &mut moments)?;
            let ready = assembly.add((0, index), contents, step, moments.into())?;
            model.extend(ready.model);
            state.extend(ready.state);
        }
        let Assembled { step, zeroed_variances } = assembly.finish()?;
        Ok(Next {
            model: join(model, |span, bytes| span.apply(header, &mut self.parent().model, bytes))?,
            state: Some(join(state, Span::copy)?).filter(|state| !state.is_empty()),
            compact_step: step.map(|spans| join(spans, Span::copy)).transpose()?,
            zeroed_variances,
        })
    }

    /// The same for an exact mean. A compact step may move each trained tensor's step by `error` times its norm.
    pub fn by_mean(&self, mean: &Update, error: f64) -> Result<Next, StepError> {
        let (layout, mut runs) = (self.base.layout(), Vec::new());
        if !mean.fits(layout) {
            let found = mean.changes().iter().map(|change| change.len()).sum();
            return Err(StepError::UpdateLength { expected: layout.parameters(), found });
        }
        for (tensor, len) in layout.lengths().into_iter().enumerate() {
            runs.extend((0..len).step_by(PIECE).map(|first| (tensor, first, PIECE.min(len - first))));
        }
        let in_strips = |strip: usize, take: &mut dyn FnMut(usize, usize, &[f64])| {
            let (tensor, first, len) = runs[strip];
            let mut values = vec![0.0; len];
            Tensors::read(mean, tensor, first, &mut values);
            take(tensor, first, &values);
            Ok(Vec::new())
        };
        let tensors = layout.tensors().len();
        self.take(&in_strips, runs.len(), &vec![0.0; tensors], &vec![error; tensors])
    }

    fn server_step(&self) -> Result<ServerStep, StepError> {
        ServerStep::new(self.optimizer, self.base.header().clone(), self.state.map(<[u8]>::len))
    }

    fn parent(&self) -> Parent<&[u8]> {
        Parent { model: self.base.bytes(), state: self.state }
    }
}

impl fmt::Debug for Next {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Next").field("model_bytes", &self.model.len()).finish_non_exhaustive()
    }
}

fn join(
    spans: Vec<Span<Bytes>>,
    fill: impl Fn(Span<Bytes>, &mut [u8]) -> Result<(), StepError>,
) -> Result<Vec<u8>, StepError> {
    let mut file = vec![0; spans.iter().map(|span| span.range.len()).sum()];
    for span in spans {
        let bytes = &mut file[span.range.clone()];
        fill(span, bytes)?;
    }
    Ok(file)
}
