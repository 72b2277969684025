//! The server's step: from a version, its optimizer's state and the mean update to the next version and its state.
//!
//! It goes over the mean twice, in [strips](Mean) that any number of machines can share, and holds nothing whole.
//!
//! 1. [`ServerStep::measure`] gives the [`Figures`] by which the sum is judged. The verdict leads to a [`Recipe`].
//! 2. [`ServerStep::take`] gives a [`Slice`] for one replica, which [completes](ServerStep::complete) it. Between them they
//!    make those strips' pieces of the compact step and of the new state.
//! 3. An [`Assembly`] turns the slices into the new files, a span at a time.
//!
//! Each piece depends only on its own inputs, through operations that IEEE 754 rounds exactly. So the files have the same
//! bytes however the strips were shared out.

mod assembly;
mod in_memory;
mod places;
mod sent_mean;
mod taking;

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
use crate::compact::{Form, PIECE, forms};
use crate::copies::CopyError;
use crate::moments::{Moments, Spread, StateLayout};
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
    is_compact: bool,
    /// The new bytes of the tensors on which all sites agree, by their indices.
    agreed: BTreeMap<usize, Bytes>,
    /// For each tensor, the magnitude below which its mean may travel as float32. Without one it travels exactly.
    narrow_below: Vec<f64>,
}

/// What a replica needs of some strips to make the next version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    pub contents: Contents,
    /// Their pieces of the compact step. If the optimizer has a state, it is their mean instead, from which the replica
    /// makes both the step and the new state. That is far shorter than those two.
    pub bytes: Bytes,
}

/// A slice's pieces of the compact step.
pub struct Stepped {
    pub contents: Contents,
    pub step: Bytes,
}

/// Says what lies where in a slice's bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    runs: Vec<Run>,
    zeroed_variances: u64,
}

/// Consecutive elements of one tensor, with the length of their bytes.
#[derive(Clone, Serialize, Deserialize)]
struct Run {
    tensor: usize,
    elements: Range<usize>,
    len: u32,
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

/// The most error that a mean in float32 may add to a step, as a share of that by which the step is rounded anyway.
const NARROWING_SHARE: f64 = 1.0 / 64.0;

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

    pub fn optimizer(&self) -> Optimizer {
        self.optimizer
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
        let (mut spreads, mut copies, mut change) = (Vec::new(), Vec::new(), Vec::new());
        let mut moments = Moments::default();
        let sizes = for_each_run(mean, strips, |array, first, mean| {
            let Some(tensor) = self.places.tensor_of(array) else {
                copies.extend(mean);
                return Ok(());
            };
            if self.optimizer.has_state() && self.header.layout().tensors()[tensor].is_trained() {
                let of_piece = |(first, mean): (usize, &[f64])| {
                    self.read_moments(tensor, first..first + mean.len(), parent, &mut moments)?;
                    mean.clone_into(&mut change);
                    self.optimizer.advance(&mut change, &mut moments.values);
                    Ok(self.optimizer.spread(mean, &moments.values))
                };
                let pieces = (first..).step_by(PIECE).zip(mean.chunks(PIECE));
                spreads.push((array, pieces.map(of_piece).sum::<Result<Spread, StepError>>()?));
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
        let tensors = forms.into_iter().zip(floors).collect();
        Recipe { tensors, is_compact, agreed: BTreeMap::new(), narrow_below: Vec::new() }
    }

    /// The same recipe, but each tensor on whose `copies` all sites agree gets those very bytes.
    pub fn with_agreed<R: ReadRange>(
        &self,
        mut recipe: Recipe,
        copies: &Copies,
        figures: &Figures,
        model: &mut R,
    ) -> Result<Recipe, StepError> {
        for (array, bytes) in copies.agreed(&figures.copies, &self.averaged, model)? {
            let Some(tensor) = self.places.tensor_of(array) else { continue };
            if let (form @ Form::Rounded { .. }, _) = &mut recipe.tensors[tensor] {
                *form = Form::Whole;
            }
            recipe.agreed.insert(tensor, bytes);
        }
        Ok(recipe)
    }

    /// The same recipe, but a mean travels as float32 wherever the `figures` show that this hardly moves its step.
    pub fn with_narrow_means(&self, mut recipe: Recipe, figures: &Figures) -> Recipe {
        if !self.optimizer.has_state() {
            return recipe;
        }
        let sensitivities = figures.sensitivities(self.averaged.layout().tensors().len());
        let limit = |((form, _), sensitivity): (&(Form, _), f64)| match form {
            Form::Rounded { error } => {
                NARROWING_SHARE * error / (sensitivity * f64::from(f32::EPSILON) / 2.0)
            }
            Form::Whole | Form::Tied => 0.0,
        };
        recipe.narrow_below =
            recipe.tensors.iter().zip(self.places.with_zeros(&sensitivities)).map(limit).collect();
        recipe
    }

    fn read_moments<R: ReadRange>(
        &self,
        tensor: usize,
        elements: Range<usize>,
        parent: &mut Parent<R>,
        moments: &mut Moments,
    ) -> Result<(), StepError> {
        let bytes = self.old_state.bytes_of(tensor, elements.clone());
        match &mut parent.state {
            _ if bytes.is_empty() => moments.values.clear(),
            Some(state) => {
                moments.read(state, bytes, self.old_state.dtype(tensor)).map_err(|_| StepError::Unreadable)?
            }
            None => moments.values = self.optimizer.at_rest(elements.len()),
        }
        Ok(())
    }
}

impl Recipe {
    /// Whether the step is meant for sites to download.
    pub fn is_compact(&self) -> bool {
        self.is_compact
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
