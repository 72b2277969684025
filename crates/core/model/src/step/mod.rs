//! The server's step: from a version, its optimizer's state and the mean update to the next version and its state.
//!
//! It goes over the mean twice, in [strips](Mean) that any number of machines can share, and holds nothing whole.
//!
//! 1. [`ServerStep::measure`] gives the [`Figures`] by which the sum is judged. The verdict leads to a [`Recipe`].
//! 2. [`ServerStep::take`] gives a [`Slice`] of the compact step and of the new state.
//! 3. An [`Assembly`] turns the slices into the new files, a span at a time.
//!
//! Each piece depends only on its own inputs, through operations that IEEE 754 rounds exactly. So the files have the same
//! bytes however the strips were shared out.

mod assembly;
mod in_memory;
mod places;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_encoding::Mean;
use wardround_plan::PieceSize;
use wardround_proofs::Stopped;

pub use self::assembly::{Assembled, Assembly, Ready, Span};
pub use self::in_memory::{Next, Stepper};
use self::places::Places;
use crate::compact::{Form, forms, write_rounded, write_whole};
use crate::copies::CopyError;
use crate::moments::{Spread, StateLayout, store};
use crate::statistics::Floor;
use crate::unbiased::Seed;
use crate::{Copies, Header, Layout, Optimizer, ReadRange, Tensor, is_pooled};

/// Steps one version. Tensors that are not [trained](Tensor::is_trained) get the plain mean.
pub struct ServerStep {
    optimizer: Optimizer,
    header: Header,
    averaged: Header,
    places: Places,
    old_state: StateLayout,
    seed: Seed,
}

/// Readers of the version that the sites trained on, and of the state that was saved with it. Without a state, the
/// optimizer starts from rest.
pub struct Parent<R> {
    pub model: R,
    pub state: Option<R>,
}

/// What some strips of a mean show of its size, and of how its errors would show in the step.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Figures {
    pub sizes: Vec<PieceSize>,
    spreads: Vec<(usize, Spread)>,
    /// Their part of the sum of the [`Copies`].
    copies: Vec<f64>,
}

/// How each tensor's step is rounded, and kept from going below zero.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    tensors: Vec<(Form, Option<Floor>)>,
    /// Whether the step is meant for sites to download.
    is_compact: bool,
    /// The new bytes of the tensors on which all sites agree, by their indices among the averaged ones.
    agreed: BTreeMap<usize, Bytes>,
}

/// What some strips add to the next version: their pieces of the compact step, and their part of the new state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    pub contents: Contents,
    pub step: Bytes,
    pub state: Bytes,
}

/// Says what lies where in a slice's bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    runs: Vec<Run>,
    zeroed_variances: u64,
}

/// Consecutive elements of one tensor, with the length of their piece of the step.
#[derive(Clone, Serialize, Deserialize)]
struct Run {
    tensor: usize,
    elements: Range<usize>,
    step_len: u32,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum StepError {
    #[error("the update has {found} values but the model has {expected}; use the model that it came from")]
    UpdateLength { expected: usize, found: usize },
    #[error("the optimizer's state has {found} bytes, not {expected}; use the state saved with this version")]
    StateLength { expected: usize, found: usize },
    #[error("tensor `{name}` would hold NaN or infinity; check the first model and the optimizer's settings")]
    NotFinite { name: String },
    #[error("the sites differ on `{name}`, which has too few distinct values to be averaged")]
    Disagreement { name: String, tensor: u32, held_back_by: u32 },
    /// The mean could not be read.
    #[error(transparent)]
    Stopped(#[from] Stopped),
    /// The reader keeps the reason.
    #[error("the base version, its optimizer's state or a slice of the step cannot be read")]
    Unreadable,
    #[error("the recipe or the slices are not those of this model")]
    Misfit,
}

impl ServerStep {
    /// `header` is the parent's, with its averaged and pooled tensors. `state_len` is the length of its state, if it has one.
    pub fn new(optimizer: Optimizer, header: Header, state_len: Option<usize>) -> Result<Self, StepError> {
        let expected = optimizer.state_len(header.layout());
        let found = state_len.unwrap_or(expected);
        let old_state = StateLayout::of_saved(&optimizer, header.layout(), found);
        Ok(Self {
            optimizer,
            averaged: header.clone().only(|tensor| !is_pooled(&tensor.name)),
            places: Places::new(header.layout()),
            header,
            old_state: old_state.ok_or(StepError::StateLength { expected, found })?,
            seed: Seed::after_version(0),
        })
    }

    /// The same step for a parent with this number, on which the rounding to half precision depends. The default is 0.
    pub fn after_version(self, number: u64) -> Self {
        Self { seed: Seed::after_version(number), ..self }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The view without the pooled tensors.
    pub fn averaged(&self) -> &Header {
        &self.averaged
    }

    pub fn measure<R: ReadRange>(
        &self,
        mean: &dyn Mean,
        strips: Range<usize>,
        parent: &mut Parent<R>,
    ) -> Result<Figures, StepError> {
        let (mut spreads, has_state) = (Vec::new(), !matches!(self.optimizer, Optimizer::FedAvg { .. }));
        let mut copies = Vec::new();
        let sizes = for_each_run(mean, strips, |array, first, mean| {
            let Some(tensor) = self.places.tensor_of(array) else {
                copies.extend(mean);
                return Ok(());
            };
            if has_state && self.header.layout().tensors()[tensor].is_trained() {
                let mut moments = self.moments(tensor, first..first + mean.len(), parent)?;
                self.optimizer.advance(&mut mean.to_vec(), &mut moments);
                spreads.push((array, self.optimizer.spread(mean, &moments)));
            }
            Ok(())
        })?;
        Ok(Figures { sizes, spreads, copies })
    }

    /// For each tensor, `rounding` has the largest error in one element of the mean. `errors` has the share of its norm by
    /// which a compact step may move it, or is `None` if nothing may be rounded.
    pub fn recipe(&self, rounding: &[f64], errors: Option<&[f64]>) -> Recipe {
        let (rounding, errors) =
            (self.places.with_zeros(rounding), errors.map(|it| self.places.with_zeros(it)));
        let (forms, is_compact) = forms(self.header.layout(), errors.as_deref());
        let floors =
            self.header.layout().tensors().iter().zip(rounding).map(|(it, most)| Floor::of(it, most));
        Recipe { tensors: forms.into_iter().zip(floors).collect(), is_compact, agreed: BTreeMap::new() }
    }

    /// The same recipe, but each tensor on whose `copies` all sites agree gets those very bytes.
    pub fn with_agreed<R: ReadRange>(
        &self,
        mut recipe: Recipe,
        copies: &Copies,
        figures: &Figures,
        model: &mut R,
    ) -> Result<Recipe, StepError> {
        recipe.agreed = copies.agreed(&figures.copies, &self.averaged, model)?;
        for tensor in recipe.agreed.keys().filter_map(|&array| self.places.tensor_of(array)) {
            if let (form @ Form::Rounded { .. }, _) = &mut recipe.tensors[tensor] {
                *form = Form::Whole;
            }
        }
        Ok(recipe)
    }

    pub fn take<R: ReadRange>(
        &self,
        recipe: &Recipe,
        mean: &dyn Mean,
        strips: Range<usize>,
        parent: &mut Parent<R>,
    ) -> Result<Slice, StepError> {
        let (mut contents, mut step, mut state, mut change) = (Contents::default(), vec![], vec![], vec![]);
        for_each_run(mean, strips, |array, first, mean| {
            let Some(index) = self.places.tensor_of(array) else { return Ok(()) };
            let (tensor, elements) = (&self.header.layout().tensors()[index], first..first + mean.len());
            let &(form, floor) = recipe.tensors.get(index).ok_or(StepError::Misfit)?;
            let not_finite = || StepError::NotFinite { name: tensor.name.clone() };
            let (mut moments, start) = (self.moments(index, elements.clone(), parent)?, step.len());
            mean.clone_into(&mut change);
            if tensor.is_trained() {
                self.optimizer.advance(&mut change, &mut moments);
            }
            store(tensor, &moments, &mut state);
            if !wardround_encoding::peak(&change).is_finite() {
                return Err(not_finite());
            }
            match form {
                Form::Rounded { error } => {
                    let seed = tensor.dtype.is_half().then_some(self.seed);
                    write_rounded(index, first, &mut change, error, seed, &mut step);
                }
                Form::Whole => {
                    let old = read(&mut parent.model, self.header.bytes_of(index, elements.clone()))?;
                    if let Some(floor) = floor {
                        contents.zeroed_variances +=
                            floor.hold(&tensor.dtype.values(&old), mean, &mut change);
                    }
                    let mut new = vec![0; old.len()];
                    match recipe.agreed.get(&array) {
                        Some(all) => new.copy_from_slice(
                            all.get(first * tensor.dtype.size()..elements.end * tensor.dtype.size())
                                .ok_or(StepError::Misfit)?,
                        ),
                        None if is_pooled(&tensor.name) => new = tensor.dtype.bytes_of(mean),
                        None => {
                            tensor.dtype.round_without_bias(&old, &mut change, first, self.seed);
                            tensor.dtype.add(&old, &change, &mut new);
                        }
                    }
                    if !tensor.dtype.all_finite(&new) {
                        return Err(not_finite());
                    }
                    write_whole(index, elements.clone(), &old, &new, &mut step);
                }
                Form::Tied => {}
            }
            contents.runs.push(Run { tensor: index, elements, step_len: (step.len() - start) as u32 });
            Ok(())
        })?;
        step.shrink_to_fit();
        state.shrink_to_fit();
        Ok(Slice { contents, step: step.into(), state: state.into() })
    }

    fn moments<R: ReadRange>(
        &self,
        tensor: usize,
        elements: Range<usize>,
        parent: &mut Parent<R>,
    ) -> Result<Vec<f64>, StepError> {
        if is_pooled(&self.header.layout().tensors()[tensor].name) {
            return Ok(Vec::new());
        }
        let Some(state) = &mut parent.state else { return Ok(self.optimizer.at_rest(elements.len())) };
        Ok(self.old_state.dtype(tensor).values(&read(state, self.old_state.bytes_of(tensor, elements))?))
    }
}

impl Figures {
    /// Adds the figures of the strips that follow.
    pub fn extend(&mut self, later: &Self) {
        self.sizes.extend_from_slice(&later.sizes);
        self.spreads.extend_from_slice(&later.spreads);
        self.copies.extend_from_slice(&later.copies);
    }

    /// The bytes of the tensors whose mean is known to be all zeros.
    pub fn unmoved_bytes(&self, layout: &Layout) -> usize {
        let mut has_moved = BTreeMap::<usize, bool>::new();
        self.sizes
            .iter()
            .for_each(|size| *has_moved.entry(size.tensor as usize).or_default() |= size.peak > 0.0);
        let unmoved = has_moved.into_iter().filter(|(_, has_moved)| !has_moved);
        unmoved.filter_map(|(tensor, _)| layout.tensors().get(tensor)).map(Tensor::byte_len).sum()
    }

    /// What [`Opening::judge`](wardround_encoding::Opening::judge) must know of the step of so many tensors.
    pub fn sensitivities(&self, tensors: usize) -> Vec<f64> {
        let mut totals = vec![Spread::default(); tensors];
        for &(tensor, spread) in self.spreads.iter().filter(|(tensor, _)| *tensor < tensors) {
            totals[tensor] = [totals[tensor], spread].into_iter().sum();
        }
        totals.into_iter().map(Spread::sensitivity).collect()
    }
}

impl From<CopyError> for StepError {
    fn from(error: CopyError) -> Self {
        match error {
            CopyError::Misfit => Self::Misfit,
            CopyError::Unreadable => Self::Unreadable,
            CopyError::Disagreement { name, tensor, held_back_by } => {
                Self::Disagreement { name, tensor, held_back_by }
            }
        }
    }
}

fn for_each_run(
    mean: &dyn Mean,
    strips: Range<usize>,
    mut work: impl FnMut(usize, usize, &[f64]) -> Result<(), StepError>,
) -> Result<Vec<PieceSize>, StepError> {
    let mut sizes = Vec::new();
    for strip in strips {
        let mut worked = Ok(());
        sizes.extend(mean.read(strip, &mut |tensor, first, values| {
            if worked.is_ok() && !values.is_empty() {
                worked = work(tensor, first, values);
            }
        })?);
        worked?;
    }
    Ok(sizes)
}

fn read(file: &mut impl ReadRange, range: Range<usize>) -> Result<Vec<u8>, StepError> {
    file.read(range).map_err(|_| StepError::Unreadable)
}
