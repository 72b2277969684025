//! Real-valued updates as words modulo 2^32, whose sum decodes to the weighted mean.
//!
//! One bound on the L2 norm of the whole update decides who is clipped. It also gives the scale of a format with two
//! words for each value. A tensor whose step is too small even for those gets more. To halve a long upload, each large tensor of a large
//! model is *packed* into one word, with a scale of its own. A study that clips every update allows no such scale.
//!
//! Sites append *size histograms* that say how large their updates were. From their sum the coordinator learns the next
//! round's [`Calibration`], as in adaptive clipping (Andrew et al., 2021). The histograms are unmasked first. If they
//! show that the calibration did not suit the updates, the round is repeated, and no update has been opened.
//! `docs/encoding.md` specifies every word.
//!
//! - A site calls [`Encoding::encode`].
//! - The coordinator calls [`Encoding::review_histograms`] on the sum of the histograms, and then [`Encoding::decode`]
//!   on the whole sum.
//!
//! A study with differential privacy uses none of this, but a [`NoisedEncoding`]. An [`UploadFormat`] is either.
//!
//! Only operations that IEEE 754 rounds exactly are used, in a fixed order, so all machines agree.

mod calibration;
mod decode;
mod encode;
mod error;
mod exposure;
mod format;
mod grid;
mod histograms;
mod learn;
mod noise;
mod noised;
mod precision;
mod review;
mod terms;
mod width;

use std::ops::Range;

pub use calibration::{Calibration, Clipping, RepeatCause};
pub use decode::{Mean, Packed, Verdict};
pub use encode::{Clipped, Encoded, Rounding};
pub use error::EncodeError;
pub use exposure::Exposure;
pub use format::UploadFormat;
pub use learn::TOLERATED_ERROR;
pub use noise::{BaseModel, ZeroModel};
pub use noised::NoisedEncoding;
pub use review::{Repeat, Review};
pub use terms::{ClipNorm, Extent, Format, LIMIT_TOLERANCE, SMALL_MODEL, Terms};
use wardround_plan::classes;
pub use wardround_plan::{Weights, is_lopsided};
pub use width::{Doubled, Width};

use crate::checks::{self, CHECK_WORDS};
use crate::histogram_rows;
use crate::inquest::{Bounds, Shape};
use classes::{Class, Classes, TOP_CLASS};
use grid::{Grid, Scales};

/// How one round's updates become words. The coordinator and every site derive the same one.
///
/// An upload has the elements, the low limbs, the check words, the extra words, the move marks and the size histograms, in
/// that order.
#[derive(Clone, Debug)]
pub struct Encoding {
    grids: Vec<Grid>,
    scales: Scales,
    /// The size classes of a whole update's norm.
    whole: Classes,
    /// A site whose whole update is in a higher class is an outlier.
    bound: Class,
    /// The norm that the charter clips every update to, if it does.
    clip: Option<f64>,
    /// No packed tensor may have a scale of its own.
    has_one_scale: bool,
    clip_norm: ClipNorm,
    calibration: Calibration,
    extra_words: usize,
}

/// The most that one tensor may measure after the whole update is clipped. A site scales a larger one down to fit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TensorBounds {
    pub norm: f64,
    pub element: f64,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum EncodingError {
    #[error("the limit on an update is {0}; set `max_abs_update` between 1e-30 and 1e30")]
    Limit(f64),
    #[error("{0:?} is not a cohort; it needs 1 to {max} sites, some with samples", max = Encoding::MAX_SITES)]
    Cohort(Weights),
    #[error("the charter has noise for {signed} values, and the model has {found}; sign the study again")]
    NoiseLength { signed: u64, found: u64 },
}

impl Encoding {
    /// The most sites whose reports the 16 bits of a histogram's cell can tell from negative ones.
    pub const MAX_SITES: u32 = wardround_plan::MAX_SITES;

    /// Sets up a round's encoding. Any `calibration` is safe to pass.
    pub fn new(terms: &Terms, calibration: &Calibration, cohort: Weights) -> Result<Self, EncodingError> {
        if let Some(limit) = terms.unusable_limit() {
            return Err(EncodingError::Limit(limit));
        }
        if !cohort.is_possible() {
            return Err(EncodingError::Cohort(cohort));
        }
        let whole = terms.whole_classes();
        let bound = if terms.clip_norm == ClipNorm::Outliers { calibration.bound() } else { TOP_CLASS };
        let clip = match (terms.clip_norm, calibration.median) {
            (ClipNorm::Outliers | ClipNorm::None, _) => None,
            (ClipNorm::Fixed(norm), _) => Some(norm.into()),
            (ClipNorm::Median { floor, ceiling }, Some(median)) => {
                Some(median.norm(whole).max(floor.into()).min(ceiling.into()))
            }
            // This attempt only measures the median. If sites sent their updates unclipped meanwhile, a coordinator
            // could open one in which an outlier is most of the sum.
            (ClipNorm::Median { .. }, None) => Some(0.0),
        };
        let real_clip = clip.filter(|&clip| clip > 0.0);
        let norm = real_clip.unwrap_or(f64::INFINITY).min(whole.edge(bound));
        // A charter that asks for a clip gets an inquest that can hold a site to it.
        let has_one_scale = real_clip.is_some();
        let scales = Scales::new(terms, norm, calibration.strict_mode, cohort);
        Ok(Self {
            grids: grid::grids(terms, calibration, scales, has_one_scale),
            scales,
            whole,
            bound,
            clip,
            has_one_scale,
            clip_norm: terms.clip_norm,
            calibration: calibration.clone(),
            extra_words: terms.extra_words,
        })
    }

    /// The length of an update. The first words of an upload stand for its elements, one for one.
    pub fn parameters(&self) -> usize {
        self.grids.iter().map(Grid::len).sum()
    }

    /// The length of an upload.
    pub fn words(&self) -> usize {
        self.histogram_words().end
    }

    /// The length of an upload with two words for each value, which only a tensor with more limbs makes it exceed. It is for
    /// reserving room before the round's encoding is known.
    pub fn most_words(terms: &Terms) -> usize {
        let packable = terms.packable().into_iter().filter(|&is_packable| is_packable).count();
        let marks = terms.tensors.len();
        2 * terms.parameters() + CHECK_WORDS + terms.extra_words + marks + histogram_rows::words(packable)
    }

    /// The length of an upload, and why it has two words for each parameter if it does.
    pub fn width(&self) -> Width {
        let (parameters, versions_left) = (self.parameters(), self.calibration.unpacked_versions());
        let doubled = match self.calibration.last_repeat() {
            _ if self.limbs() > parameters + parameters / 10 => Some(Doubled::Precision),
            _ if self.packable().next().is_none() => Some(Doubled::SmallModel),
            _ if self.calibration.strict_mode.is_some() => Some(Doubled::StrictMode),
            Some(cause) if versions_left > 0 => Some(Doubled::AfterRepeat { cause, versions_left }),
            _ if self.limbs() <= parameters / 10 => None,
            _ if self.has_one_scale => Some(Doubled::Clipping),
            _ => Some(Doubled::Precision),
        };
        Width { words: self.words() as u64, parameters: parameters as u64, doubled }
    }

    /// The last words of an upload, which are unmasked before the rest.
    pub fn histogram_words(&self) -> Range<usize> {
        self.shape().histogram_words()
    }

    /// How many words a site must give to be summed as they are, beside its update.
    pub fn extra_words(&self) -> usize {
        self.extra_words
    }

    /// The same encoding with another number of extra words.
    pub fn with_extra_words(self, extra_words: usize) -> Self {
        Self { extra_words, ..self }
    }

    /// What an inquest needs to know of an upload's layout.
    pub fn shape(&self) -> Shape {
        Shape {
            elements: self.parameters() as u32,
            limbs: self.limbs() as u32,
            extra_words: (self.extra_words + self.move_marks().len()) as u32,
            tensors: self.packable().count() as u32,
        }
    }

    /// What a site of this weight must prove of its words in an inquest.
    pub fn bounds(&self, weight: u32) -> Bounds {
        Bounds::for_norm(self.element_norm(Weights::of([weight])))
    }

    /// The L2 norm to which the charter has every update clipped in this round, if it asks for that.
    ///
    /// In the norm of a whole update, each floating-point tensor is divided by its limit over the default limit.
    pub fn clip(&self) -> Option<f64> {
        self.clip
    }

    /// The learned norm above which a whole update is an outlier, and to which it is then clipped. It is infinite until it
    /// is learned, and in a study that does not clip outliers.
    pub fn outlier_bound(&self) -> f64 {
        if self.bound < TOP_CLASS { self.whole.edge(self.bound) } else { f64::INFINITY }
    }

    /// The bounds of each tensor. They are infinite for a tensor that is never packed, and until they are learned. An
    /// honest coordinator repeats a round in which they cut a site that is no outlier.
    pub fn tensor_bounds(&self) -> Vec<TensorBounds> {
        let bounds = |grid: &Grid| {
            let size = grid.overflow_bound().map_or(f64::INFINITY, |bound| grid.classes().edge(bound));
            TensorBounds { norm: size, element: grid.largest_element(size) }
        };
        self.grids.iter().map(bounds).collect()
    }

    /// The update that one site's unmasked `words` stand for, honest or not. This is for checking a
    /// simulation: nobody else ever has such words. `None` if there are too few or too many.
    pub fn site_update(&self, words: &[u32], weight: u32) -> Option<Vec<f64>> {
        let share = self.scales.cohort.share(weight.max(1).into());
        let values = self.grids.iter().flat_map(|grid| {
            let value = move |in_words| if grid.is_fixed() { 0.0 } else { in_words / (grid.scale * share) };
            grid.values(words, 0..grid.len()).map(value)
        });
        (words.len() == self.words()).then(|| values.collect())
    }

    /// Makes the check words of an unmasked upload fit its values.
    pub fn write_check_words(&self, words: &mut [u32]) {
        let (values, rest) = words.split_at_mut(self.value_words());
        rest[..CHECK_WORDS].copy_from_slice(&checks::check_words(values));
    }

    /// The tensors that can be packed. Only they have a histogram row.
    fn packable(&self) -> impl Iterator<Item = &Grid> {
        self.grids.iter().filter(|grid| grid.packing.is_some())
    }

    /// The sum over these sites of the largest norm that each one's elements can have, as words.
    fn element_norm(&self, sites: Weights) -> f64 {
        let Scales { norm, whole, cohort, .. } = self.scales;
        let own_scales = self.grids.iter().map(|grid| grid.norm_beyond_whole_scale(self.scales));
        let squares: f64 = own_scales.chain([norm * whole]).map(|norm| norm * norm).sum();
        let rounding = f64::from(sites.sites) * (self.parameters() as f64).sqrt();
        terms::SUM_TOLERANCE * squares.sqrt() * cohort.share(sites.total) + rounding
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

    /// Where the tensors' [move marks](precision) lie.
    fn move_marks(&self) -> Range<usize> {
        let first = self.extra_range().end;
        first..first + self.grids.len()
    }
}
