//! Real-valued updates as words modulo 2^32, whose sum decodes to the weighted mean.
//!
//! Each tensor has its own scale and norm bound, which follow from the cohort's [`Weights`] and the
//! [`Calibration`] learned in earlier rounds. A site appends *control words* that say how large its tensors
//! were. From their sum the coordinator judges the round and learns the next calibration, as in adaptive
//! clipping (Andrew et al., 2021). `docs/encoding.md` specifies every word.
//!
//! Only operations that IEEE 754 rounds exactly are used, in a fixed order, so all machines agree.

mod calibration;
mod census;
mod clip_norm;
mod decode;
mod encode;
mod grid;
mod repair;
mod review;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use calibration::Calibration;
pub use clip_norm::ClipNorm;
pub use decode::Verdict;
pub use encode::{Clipped, EncodeError, Encoded, LIMIT_TOLERANCE};

use crate::inquest::{Bounds, Shape};
use census::Census;
pub(crate) use census::TENSOR_WORDS;
use grid::Grid;

/// How one round's updates become words. The coordinator and every site derive the same one.
#[derive(Clone, Debug)]
pub struct Encoding {
    grids: Vec<Grid>,
    calibration: Calibration,
    cohort: Weights,
    extra_words: usize,
}

/// All that the encoding needs to know about a tensor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub len: usize,
    /// The study's signed limit on each element of an update. No calibration loosens it.
    pub limit: f64,
}

/// A set of sites, as far as the encoding cares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights {
    pub sites: u32,
    pub total: u64,
    pub heaviest: u32,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum EncodingError {
    #[error("the limit on an update is {0}; set `max_abs_update` between 1e-30 and 1e30")]
    Limit(f64),
    #[error("{0:?} is not a cohort; it needs 1 to {max} sites, some with samples", max = Encoding::MAX_SITES)]
    Cohort(Weights),
}

impl Encoding {
    /// Each site adds at most 2^15 to a control word or a low limb, so this many cannot wrap one.
    pub const MAX_SITES: u32 = 65_535;

    /// `extra_words` come before the control words, and are summed as they are. Any `calibration` is safe to pass.
    pub fn new(
        tensors: &[Extent],
        calibration: &Calibration,
        cohort: Weights,
        extra_words: usize,
    ) -> Result<Self, EncodingError> {
        if let Some(tensor) = tensors.iter().find(|tensor| !(1e-30..=1e30).contains(&tensor.limit)) {
            return Err(EncodingError::Limit(tensor.limit));
        }
        if !cohort.is_possible() {
            return Err(EncodingError::Cohort(cohort));
        }
        let slots = grid::slots(tensors).into_iter().enumerate();
        let grids = slots
            .map(|(index, slot)| slot.grid(calibration.tensor(index), cohort, calibration.guard))
            .collect();
        Ok(Self { grids, calibration: calibration.clone(), cohort, extra_words })
    }

    /// A length that no round's uploads exceed. It is for reserving room before the round's encoding is known.
    pub fn most_words(tensors: &[Extent], extra_words: usize) -> usize {
        let parameters: usize = tensors.iter().map(|tensor| tensor.len).sum();
        2 * parameters + extra_words + Census::words(tensors.len())
    }

    /// What an inquest needs to know of this round's uploads.
    pub fn shape(&self) -> Shape {
        Shape {
            elements: self.parameters() as u32,
            limbs: (self.value_words() - self.parameters()) as u32,
            extra: self.extra_words as u32,
            tensors: self.grids.len() as u32,
        }
    }

    /// What a site of this weight must prove of its words in an inquest.
    pub fn bounds(&self, weight: u32) -> Bounds {
        let Shape { limbs, tensors, .. } = self.shape();
        let (limbs, tensors) = (f64::from(limbs), f64::from(tensors));
        let norm = self.element_norm(Weights::of([weight]));
        Bounds::for_norms(norm, f64::from(1 << 15) * (limbs + tensors).sqrt(), (tensors + 1.0).sqrt())
    }

    /// The length of an upload in this round.
    pub fn words(&self) -> usize {
        self.vote_words().end
    }

    /// Where the votes lie, which say how large a site's update is. They are the last words of an upload.
    pub fn vote_words(&self) -> Range<usize> {
        self.shape().vote_words()
    }

    /// The length of an update. The first words of an upload stand for its elements, one for one.
    pub fn parameters(&self) -> usize {
        self.grids.iter().map(|grid| grid.slot.len()).sum()
    }

    /// The L2 norm to which each tensor of an update is clipped, at a site of this weight.
    pub fn norm_bounds(&self, weight: u32) -> Vec<f64> {
        self.grids.iter().map(|grid| grid.norm_bound() * self.cohort.stretch(weight)).collect()
    }

    /// The update that one site's unmasked `words` stand for, honest or not. This is for checking a
    /// simulation: nobody else ever has such words. `None` if there are too few or too many.
    pub fn site_update(&self, words: &[u32], weight: u32) -> Option<Vec<f64>> {
        let share = self.cohort.share(weight.max(1).into());
        let values = self
            .grids
            .iter()
            .flat_map(|grid| grid.slot.steps(words).map(move |steps| steps as f64 / (grid.scale * share)));
        (words.len() == self.words()).then(|| values.collect())
    }

    /// The sum over these sites of the largest norm that each one's elements can have, as words.
    fn element_norm(&self, sites: Weights) -> f64 {
        let squares: f64 = self.grids.iter().map(|grid| grid.norm_in_words() * grid.norm_in_words()).sum();
        let rounding = f64::from(sites.sites) * (self.parameters() as f64).sqrt();
        squares.sqrt() * self.cohort.share(self.cohort.raise(sites).total) + rounding
    }

    fn value_words(&self) -> usize {
        self.grids.iter().map(|grid| grid.slot.words()).sum()
    }
}

impl Weights {
    /// Sums up the sites that have these weights.
    pub fn of(weights: impl IntoIterator<Item = u32>) -> Self {
        weights.into_iter().fold(Self::default(), |so_far, weight| Self {
            sites: so_far.sites.saturating_add(1),
            total: so_far.total.saturating_add(weight.into()),
            heaviest: so_far.heaviest.max(weight),
        })
    }

    fn is_possible(self) -> bool {
        let heaviest = u64::from(self.heaviest);
        self.sites <= Encoding::MAX_SITES
            && heaviest > 0
            && (heaviest..=heaviest * u64::from(self.sites)).contains(&self.total)
    }

    /// The share of the weight that is likely to be counted even if the giants are not. Scales are fixed
    /// before anyone drops, and a sum that lacks most of the weight is that much coarser.
    fn dependable_share(self) -> f64 {
        let rest = 1.0 - self.share(self.heaviest.into());
        (rest * rest * rest).max(1.0 / 64.0)
    }

    /// What a site's bound limits is its pull on the mean, which is its weight times its norm. A site that weighs next to
    /// nothing may have as much pull as one of this weight, so it is not clipped for an update that harms nobody. All
    /// such sites together add at most a sixteenth to a sum, which the ring has room for.
    fn featherweight(self) -> u32 {
        (self.total / (16 * u64::from(self.sites))) as u32
    }

    /// A site's norm bounds, in units of the cohort's.
    fn stretch(self, weight: u32) -> f64 {
        (f64::from(self.featherweight()) / f64::from(weight.max(1))).max(1.0)
    }

    /// The most that `some` of this cohort's sites could weigh, if none weighed less than a featherweight.
    fn raise(self, some: Self) -> Self {
        let (sites, heaviest) = (u64::from(some.sites), some.heaviest.max(self.featherweight()));
        let others = sites.saturating_sub(1) * u64::from(self.featherweight());
        let total = some.total + u64::from(heaviest - some.heaviest) + others;
        Self { total: total.min(sites * u64::from(heaviest)), heaviest, ..some }
    }

    fn share(self, weight: u64) -> f64 {
        weight as f64 / self.total as f64
    }
}
