//! Real-valued updates as words modulo 2^32, whose sum decodes to the weighted mean.
//!
//! Each tensor has its own scale and its own bound. Sites append *size histograms* that say how large their tensors were, and
//! from the sum of the size histograms the coordinator learns the next round's [`Calibration`], as in adaptive clipping (Andrew
//! et al., 2021). The size histograms are unmasked first. If they show that the calibration did not suit the updates, the round
//! is repeated, and no update has been opened. `docs/encoding.md` specifies every word.
//!
//! - A site calls [`Encoding::encode`].
//! - The coordinator calls [`Encoding::review_histograms`] on the sum of the size histograms, and then [`Encoding::decode`] on the whole sum.
//!
//! Only operations that IEEE 754 rounds exactly are used, in a fixed order, so all machines agree.

mod calibration;
mod clip_norm;
mod decode;
mod encode;
mod grid;
mod histograms;
mod learn;
mod repair;
mod review;
mod weights;

use std::ops::Range;

pub use calibration::{Calibration, Clipping};
pub use clip_norm::ClipNorm;
pub use decode::{Mean, Verdict};
pub use encode::{Clipped, EncodeError, Encoded, LIMIT_TOLERANCE, Rounding};
pub use review::{Repeat, Review};
pub use weights::Weights;

use crate::checks::{self, CHECK_WORDS};
use crate::histogram_rows;
use crate::inquest::{Bounds, Shape};
use calibration::{Classes, TOP_CLASS};
use grid::{Grid, LOW_BITS, Setting};

/// How one round's updates become words. The coordinator and every site derive the same one.
///
/// An upload has the elements, the low limbs, the check words, the extra words and the size histograms, in that order.
#[derive(Clone, Debug)]
pub struct Encoding {
    grids: Vec<Grid>,
    /// The size classes of a whole update's norm.
    whole: Classes,
    clip_norm: ClipNorm,
    calibration: Calibration,
    setting: Setting,
    extra_words: usize,
}

/// All that the encoding needs to know about a tensor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub len: usize,
    /// The study's signed limit on each element of an update. No calibration loosens it.
    pub limit: f64,
    /// Whether it holds real numbers. Counters and flags have no part in the norm of a whole update.
    pub is_real: bool,
}

/// The bounds on one tensor at one site. A tensor that exceeds either is an outlier, and is scaled down to fit both.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OutlierBounds {
    pub norm: f64,
    pub element: f64,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum EncodingError {
    #[error("the limit on an update is {0}; set `max_abs_update` between 1e-30 and 1e30")]
    Limit(f64),
    #[error("{0:?} is not a cohort; it needs 1 to {max} sites, some with samples", max = Encoding::MAX_SITES)]
    Cohort(Weights),
}

impl Encoding {
    /// Each site adds less than 2^16 to a low limb, so this many cannot wrap one.
    pub const MAX_SITES: u32 = 32_767;

    /// `extra_words` are summed as they are. Any `calibration` is safe to pass.
    pub fn new(
        tensors: &[Extent],
        clip_norm: ClipNorm,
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
        let real = tensors.iter().filter(|tensor| tensor.is_real);
        let squares: f64 = real.map(|tensor| tensor.limit * tensor.limit * tensor.len as f64).sum();
        let whole = Classes { top: if squares > 0.0 { squares.sqrt() } else { 1.0 } };
        let clip = match clip_norm {
            ClipNorm::Outliers | ClipNorm::None => None,
            ClipNorm::Fixed(norm) => Some(norm.into()),
            ClipNorm::Median { floor, ceiling } => {
                let median = calibration.median.map_or(f64::INFINITY, |median| median.norm(whole));
                Some(median.max(floor.into()).min(ceiling.into()))
            }
        };
        let setting = Setting {
            cohort,
            featherweight: calibration.featherweight,
            clip,
            strict_mode: calibration.strict_mode,
        };
        let grids = grid::grids(tensors, |index| calibration.tensor(index), setting);
        Ok(Self { grids, whole, clip_norm, calibration: calibration.clone(), setting, extra_words })
    }

    /// The length of an update. The first words of an upload stand for its elements, one for one.
    pub fn parameters(&self) -> usize {
        self.grids.iter().map(|grid| grid.slot.len()).sum()
    }

    /// The length of an upload.
    pub fn words(&self) -> usize {
        self.histogram_words().end
    }

    /// A length that no round's uploads exceed. It is for reserving room before the round's encoding is known.
    pub fn most_words(tensors: &[Extent], extra_words: usize) -> usize {
        let parameters: usize = tensors.iter().map(|tensor| tensor.len).sum();
        2 * parameters + CHECK_WORDS + extra_words + histogram_rows::words(tensors.len())
    }

    /// The last words of an upload, which are unmasked before the rest.
    pub fn histogram_words(&self) -> Range<usize> {
        self.shape().histogram_words()
    }

    /// What an inquest needs to know of an upload's layout.
    pub fn shape(&self) -> Shape {
        Shape {
            elements: self.parameters() as u32,
            limbs: self.limbs() as u32,
            extra_words: self.extra_words as u32,
            tensors: self.grids.len() as u32,
        }
    }

    /// What a site of this weight must prove of its words in an inquest.
    pub fn bounds(&self, weight: u32) -> Bounds {
        let limbs = f64::from(1u32 << LOW_BITS) * (self.limbs() as f64).sqrt();
        Bounds::for_norms(self.element_norm(Weights::of([weight])), limbs)
    }

    /// The L2 norm to which each whole update is clipped in this round, if the charter asks for that.
    pub fn clip(&self) -> Option<f64> {
        self.setting.clip
    }

    /// By tensor, for a site of this weight. They apply after [`Self::clip`], and are infinite until they are learned.
    pub fn outlier_bounds(&self, weight: u32) -> Vec<OutlierBounds> {
        let bounds = |Grid { slot, learned, .. }: &Grid| {
            let size = match learned.bound {
                TOP_CLASS => f64::INFINITY,
                bound => slot.classes().edge(bound) * self.stretch(weight),
            };
            OutlierBounds { norm: size, element: slot.largest_element(size) }
        };
        self.grids.iter().map(bounds).collect()
    }

    /// The update that one site's unmasked `words` stand for, honest or not. This is for checking a
    /// simulation: nobody else ever has such words. `None` if there are too few or too many.
    pub fn site_update(&self, words: &[u32], weight: u32) -> Option<Vec<f64>> {
        let share = self.setting.cohort.share(weight.max(1).into());
        let values = self.grids.iter().flat_map(|grid| {
            grid.steps(words, 0..grid.slot.len()).map(move |steps| steps as f64 / (grid.scale * share))
        });
        (words.len() == self.words()).then(|| values.collect())
    }

    /// Makes the check words of an unmasked upload fit its values.
    pub fn write_check_words(&self, words: &mut [u32]) {
        let (values, rest) = words.split_at_mut(self.value_words());
        rest[..CHECK_WORDS].copy_from_slice(&checks::check_words(values));
    }

    /// The sum over these sites of the largest norm that each one's elements can have, as words.
    fn element_norm(&self, sites: Weights) -> f64 {
        let in_words = |grid: &Grid| grid.norm_bound * grid.scale / grid.steps_per_word();
        let squares: f64 = self.grids.iter().map(|grid| in_words(grid) * in_words(grid)).sum();
        let share = self.setting.cohort.share(sites.raised_to(self.setting.featherweight).total);
        let rounding = f64::from(sites.sites) * (self.parameters() as f64).sqrt();
        squares.sqrt() * share + rounding
    }

    /// How many times wider the bounds are for a site of this weight.
    fn stretch(&self, weight: u32) -> f64 {
        (f64::from(self.setting.featherweight) / f64::from(weight.max(1))).max(1.0)
    }

    fn limbs(&self) -> usize {
        self.grids.iter().map(Grid::limbs).sum()
    }

    fn value_words(&self) -> usize {
        self.parameters() + self.limbs()
    }

    fn extra_range(&self) -> Range<usize> {
        let first = self.value_words() + CHECK_WORDS;
        first..first + self.extra_words
    }
}
