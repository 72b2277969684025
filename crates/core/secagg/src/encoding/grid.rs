//! A round's scales, and each tensor's grid: how its values become words, and where those lie.
//!
//! A value normally has two words. Its *high word* has the scale that follows from the bound on the whole update, and its
//! *low limb* holds up to 29 more bits. A packed tensor has the high word alone, at a scale of its own. That word must
//! leave room for updates to grow, without the sum wrapping, and to shrink, without the rounding spoiling the mean.
//! A tensor whose step is too small for two words has [more limbs](super::precision), each as much finer than the last.

use std::ops::Range;

use super::Weights;
use super::calibration::{Calibration, Packing};
use super::classes::{Class, Classes, TOP_CLASS, half_octaves, root};
use super::terms::{Extent, Terms};

/// A tensor's *size* is its L2 norm, or more if its largest element is over this many times its root mean square.
/// So one bound limits both, and a packed tensor's scale need not allow for its whole norm falling on one element.
const CREST: f64 = 32.0;

/// The largest magnitude of a word of an honest sum, before rounding.
const RANGE: f64 = (15u32 << 27) as f64;

/// The norm of the heaviest site's high words when its update is at the bound. It is far below 2^32, so that a random
/// projection in an inquest can tell those words from noise.
const HEAVIEST_NORM: f64 = (1u32 << 27) as f64;

/// How often strict mode can halve [`HEAVIEST_NORM`]. It is enough for the most colluders that a study may tolerate.
const MOST_HALVINGS: u8 = 5;

/// The least number of high words between zero and the signed limit. It keeps a first round accurate even if the
/// heaviest sites drop out of it.
const LEAST_WORDS_TO_LIMIT: f64 = (1u32 << 20) as f64;

/// How many times a tensor's mean may shrink from one round to the next and still be accurate.
pub(super) const ROOM_TO_FALL: f64 = 16.0;

/// A tensor is packed as long as one word leaves it this much room, since a second would double a long upload.
const LEAST_ROOM_TO_FALL: f64 = 1.5;

/// What all tensors of a round have in common.
#[derive(Clone, Copy, Debug)]
pub(super) struct Scales {
    pub cohort: Weights,
    /// The largest norm of a whole update after clipping.
    pub norm: f64,
    /// High words for each unit of the cohort's mean, in a tensor with the default limit.
    pub whole: f64,
    /// The norm of the integer tensors' high words when all their elements are at their limits.
    integer_budget: f64,
    /// The bits of a low limb.
    limb_bits: u32,
}

/// One tensor in one round.
#[derive(Clone, Debug)]
pub(super) struct Grid {
    pub extent: Extent,
    /// The tensor's elements in an update, and so their high words in an upload.
    pub high: Range<usize>,
    /// Where its limbs lie, if it has any: the first limb of each element, then the second of each, and so on.
    pub low: Option<Range<usize>>,
    /// The tensor's limit divided by the default limit. The tensor is measured in this unit in the norm of a whole
    /// update.
    pub unit: f64,
    /// `None` for a tensor that is never packed.
    pub packing: Option<Packing>,
    /// High words for each unit of the whole cohort's mean.
    pub scale: f64,
    /// A word's step is `2^limb_bits` steps of the next limb. It is 0 for a tensor without limbs.
    pub limb_bits: u32,
    /// How many limbs each element has.
    pub depth: u8,
}

/// Lays the tensors out. An upload has all elements in order, and then the low limbs.
///
/// An inquest limits the norm of the high words, which is the norm of the update only if all tensors have one scale. With
/// `has_one_scale`, a tensor that would need a finer scale for one word gets two words instead.
pub(super) fn grids(
    terms: &Terms,
    calibration: &Calibration,
    scales: Scales,
    has_one_scale: bool,
) -> Vec<Grid> {
    let counters = terms.tensors.iter().filter(|tensor| !tensor.is_real() && !tensor.is_fixed());
    let counters_root = root(counters.map(|tensor| tensor.len).sum());
    let may_pack = calibration.strict_mode.is_none() && calibration.unpacked_versions == 0;
    let mut packings = (0..).map(|index| calibration.packing(index));
    let (mut next_high, mut next_low) = (0, terms.parameters());
    let mut grids = Vec::new();
    for (tensor, (&extent, is_packable)) in terms.tensors.iter().zip(terms.packable()).enumerate() {
        let unit = extent.limit / terms.default_limit;
        let scale = match extent {
            _ if extent.is_real() => scales.whole / unit,
            _ if extent.is_fixed() => 0.0,
            _ => scales.integer_budget / (counters_root * extent.reach()),
        };
        let mut grid = Grid {
            extent,
            high: next_high..next_high + extent.len,
            low: None,
            unit,
            packing: if is_packable { packings.next() } else { None },
            scale,
            limb_bits: 0,
            depth: 0,
        };
        let is_allowed = |&packed: &f64| may_pack && (!has_one_scale || packed <= scale);
        match grid.packed_scale(scales).filter(is_allowed) {
            Some(scale) => grid.scale = scale,
            None if extent.is_fixed() => {}
            None => {
                grid.depth = if extent.is_real() { calibration.precision.limbs(tensor) } else { 1 };
                grid.low = Some(next_low..next_low + extent.len * usize::from(grid.depth));
                grid.limb_bits = scales.limb_bits;
            }
        }
        next_high += extent.len;
        next_low += grid.limbs();
        grids.push(grid);
    }
    grids
}

impl Scales {
    pub fn new(terms: &Terms, norm: f64, strict_mode: Option<u8>, cohort: Weights) -> Self {
        let halvings = strict_mode.unwrap_or(0).min(MOST_HALVINGS);
        // This is for a site with all the weight. Light sites add up, so the range of a word caps it too.
        let budget = (HEAVIEST_NORM / cohort.heaviest_share()).min(RANGE) / f64::from(1u32 << halvings);
        let least = if strict_mode.is_some() { 0.0 } else { LEAST_WORDS_TO_LIMIT / terms.default_limit };
        // Each site's limb is random, with a mean of zero. So the limbs of `n` sites add up to more than `4 sqrt(n)` high
        // words with a probability below 3e-14 (Hoeffding), and that is at most 2^31 steps.
        let limb_bits = 29 - cohort.sites.next_power_of_two().ilog2().div_ceil(2);
        Self { cohort, norm, whole: (budget / norm).max(least), integer_budget: budget / 4.0, limb_bits }
    }

    /// The finest steps that a floating-point tensor would have with so many limbs, for each unit of the cohort's mean.
    pub fn steps_per_unit(self, grid: &Grid, depth: u8) -> f64 {
        self.whole / grid.unit * steps_per_word(self.limb_bits, depth)
    }
}

impl Grid {
    pub fn len(&self) -> usize {
        self.extent.len
    }

    pub fn limbs(&self) -> usize {
        self.low.as_ref().map_or(0, Range::len)
    }

    pub fn is_fixed(&self) -> bool {
        self.extent.is_fixed()
    }

    /// Whether it has one word for each element in this round.
    pub fn is_packed(&self) -> bool {
        self.packing.is_some() && self.low.is_none()
    }

    /// The norm of a tensor of ones.
    pub fn root(&self) -> f64 {
        root(self.len())
    }

    pub fn classes(&self) -> Classes {
        Classes { top: self.extent.limit * self.root() }
    }

    /// The class above which a site overflows, if any can. It applies with two words as well as with one, so that an
    /// outlier is cut alike in both.
    pub fn overflow_bound(&self) -> Option<Class> {
        self.packing.map(|packing| packing.bound).filter(|&bound| bound < TOP_CLASS)
    }

    /// The size of a tensor with this norm and this largest magnitude.
    pub fn size(&self, norm: f64, largest: f64) -> f64 {
        norm.max(largest * self.root() / CREST)
    }

    /// The largest magnitude that a tensor of this size can have.
    pub fn largest_element(&self, size: f64) -> f64 {
        size * (CREST / self.root()).min(1.0)
    }

    /// The finest steps of its words, for each unit of the whole cohort's mean.
    pub fn steps_per_unit(&self) -> f64 {
        self.scale * steps_per_word(self.limb_bits, self.depth)
    }

    /// A high estimate of the norm of the rounding errors in the sum of so many sites, in its finest steps.
    ///
    /// Unbiased rounding has a variance of at most 1/4, and few elements may stray several deviations from that.
    /// Every site that moved the tensor is taken to have moved all of it.
    pub fn error_in_steps(&self, movers: u32) -> f64 {
        (f64::from(movers) / 4.0).sqrt() * (self.root() + 3.0)
    }

    /// The same in the mean of sites that have this `share` of the cohort's weight.
    pub fn rounding_error(&self, movers: u32, share: f64) -> f64 {
        self.error_in_steps(movers) / (self.steps_per_unit() * share)
    }

    /// The largest norm of its high words at a site with all the weight, or 0 if the bound on the whole update covers them.
    pub fn norm_beyond_whole_scale(&self, scales: Scales) -> f64 {
        match self.packing {
            Some(packing) if self.scale > scales.whole / self.unit => {
                self.classes().edge(packing.bound).min(scales.norm * self.unit) * self.scale
            }
            _ if self.extent.is_real() => 0.0,
            _ => self.extent.reach() * (self.len() as f64).sqrt() * self.scale,
        }
    }

    /// The high words of the elements in `part` of this tensor, which counts from its first.
    pub fn high_words<'a>(
        &self,
        words: &'a [u32],
        part: Range<usize>,
    ) -> impl Iterator<Item = f64> + use<'a> {
        words[self.high.clone()][part].iter().map(|&word| signed(word))
    }

    /// The same with their low limbs added, as fractions of a high word.
    pub fn values<'a>(&self, words: &'a [u32], part: Range<usize>) -> impl Iterator<Item = f64> + use<'a> {
        let value = self.adder(&words[self.low.clone().unwrap_or_default()]);
        part.clone().zip(self.high_words(words, part)).map(move |(index, high)| value(index, high))
    }

    /// A function that takes an element's index and its high word, and adds its part of this tensor's `limbs`.
    ///
    /// It counts in ever finer whole steps, which is exact while the value is small. The words of a small value can be
    /// large and cancel.
    pub fn adder<'a>(&self, limbs: &'a [u32]) -> impl Fn(usize, f64) -> f64 + Sync + use<'a> {
        let (len, depth, per_limb) = (self.len(), usize::from(self.depth), steps_per_word(self.limb_bits, 1));
        let finest = 1.0 / steps_per_word(self.limb_bits, self.depth);
        move |index, high| {
            (0..depth).fold(high, |steps, limb| steps * per_limb + signed(limbs[limb * len + index])) * finest
        }
    }

    /// The scale for one word, unless that would be too coarse. The sum must never wrap. Within that, room to fall comes
    /// before the inquest's budget.
    fn packed_scale(&self, scales: Scales) -> Option<f64> {
        let Packing { bound, fineness, .. } = self.packing?;
        let limit = self.extent.limit;
        let element =
            self.largest_element(self.classes().edge(bound)).min(scales.norm * self.unit).min(limit);
        let finest = RANGE / element;
        let Some(fineness) = fineness else { return Some(finest.max(self.scale)) };
        let needed = half_octaves(fineness.into()) / (limit * dependable_share(scales.cohort));
        (finest >= LEAST_ROOM_TO_FALL * needed).then(|| (ROOM_TO_FALL * needed).min(finest).max(self.scale))
    }
}

/// How many of the finest steps make a high word, with `depth` limbs.
fn steps_per_word(limb_bits: u32, depth: u8) -> f64 {
    half_octaves(2 * limb_bits as i16 * i16::from(depth))
}

pub(super) fn signed(word: u32) -> f64 {
    word.cast_signed().into()
}

/// The share of the weight that is likely to be counted even if the heaviest sites are not. Scales are fixed
/// before anyone drops out, and a sum that lacks most of the weight is that much coarser.
pub(super) fn dependable_share(cohort: Weights) -> f64 {
    let rest = 1.0 - cohort.heaviest_share();
    (rest * rest * rest).max(1.0 / 64.0)
}
