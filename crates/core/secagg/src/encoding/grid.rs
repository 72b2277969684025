//! A tensor's grid in one round: its bounds, its scale, and where its words lie.
//!
//! A 32-bit word must leave room for updates to grow, without the sum wrapping, and to shrink, without the rounding
//! spoiling the mean. Where one word for each element cannot do both, the tensor gets a second, its *low limb*, which
//! holds 16 more bits.

use std::ops::Range;

use super::calibration::{Classes, Learned, half_octaves};
use super::{Extent, Weights};

pub(super) const LOW_BITS: u32 = 16;

/// A tensor's *size* is its L2 norm, or more if its largest element is over this many times its root mean square.
/// So one bound limits both, and a large tensor's scale need not allow for its whole norm falling on one element.
const CREST: f64 = 32.0;

/// The largest magnitude of a word of an honest sum, before rounding.
const RANGE: f64 = (15u32 << 27) as f64;

/// The norm of the heaviest site's words, where precision allows. It is far below 2^32, so that a random projection
/// in an inquest can tell those words from noise.
const HEAVIEST_NORM: f64 = (1u32 << 27) as f64;

/// How many times the mean may shrink from one round to the next and still be accurate.
const ROOM_TO_FALL: f64 = 16.0;

/// A large model does without low limbs as long as it has this much room, since they would double a long upload.
const LEAST_ROOM_TO_FALL: f64 = 1.5;

/// The most parameters of a model whose tensors get low limbs whenever they lack [`ROOM_TO_FALL`].
const SMALL_MODEL: usize = 1 << 22;

/// How often strict mode can halve [`HEAVIEST_NORM`]. It is enough for the most colluders that a study may tolerate.
const MOST_HALVINGS: u8 = 5;

/// What stays fixed about a tensor for the whole study.
#[derive(Clone, Debug)]
pub(super) struct Slot {
    /// Its elements in an update, and so their words in an upload.
    pub high: Range<usize>,
    pub limit: f64,
    pub is_real: bool,
    /// Its part of [`HEAVIEST_NORM`].
    budget: f64,
    /// It is among the smallest tensors, which have low limbs in every round.
    always_has_limbs: bool,
    is_in_small_model: bool,
}

/// What all tensors of a round have in common.
#[derive(Clone, Copy, Debug)]
pub(super) struct Setting {
    pub cohort: Weights,
    pub featherweight: u32,
    /// The norm to which whole updates are clipped, if they are.
    pub clip: Option<f64>,
    pub strict_mode: Option<u8>,
}

#[derive(Clone, Debug)]
pub(super) struct Grid {
    pub slot: Slot,
    pub learned: Learned,
    /// The largest norm of the tensor after clipping, at a site that is no lighter than the featherweight.
    pub norm_bound: f64,
    /// The same for each of its elements.
    pub element_bound: f64,
    /// Steps for each unit of the whole cohort's mean.
    pub scale: f64,
    /// Where its low limbs lie, if it has any.
    pub low: Option<Range<usize>>,
}

/// Lays the tensors out. An upload has all elements in order, and then the low limbs.
pub(super) fn grids(tensors: &[Extent], learned: impl Fn(usize) -> Learned, setting: Setting) -> Vec<Grid> {
    let parameters: usize = tensors.iter().map(|tensor| tensor.len).sum();
    let roots: f64 = tensors.iter().map(|tensor| root(tensor.len)).sum();
    let smallest = smallest_tensors(tensors, parameters);
    let (mut next_high, mut next_low) = (0, parameters);
    let mut grids = Vec::new();
    for (index, tensor) in tensors.iter().enumerate() {
        let slot = Slot {
            high: next_high..next_high + tensor.len,
            limit: f64::from(tensor.limit as f32),
            is_real: tensor.is_real,
            // Small tensors get more than their share by length, because their norms vary more.
            budget: HEAVIEST_NORM * (root(tensor.len) / roots).sqrt(),
            always_has_limbs: smallest[index],
            is_in_small_model: parameters <= SMALL_MODEL,
        };
        let grid = slot.grid(learned(index), setting, next_low);
        next_high += tensor.len;
        next_low += grid.limbs();
        grids.push(grid);
    }
    grids
}

impl Slot {
    pub fn len(&self) -> usize {
        self.high.len()
    }

    /// The norm of a tensor of ones.
    pub fn root(&self) -> f64 {
        root(self.len())
    }

    pub fn classes(&self) -> Classes {
        Classes { top: self.limit * self.root() }
    }

    /// The size of a tensor with this norm and this largest magnitude.
    pub fn size(&self, norm: f64, largest: f64) -> f64 {
        norm.max(largest * self.root() / CREST)
    }

    /// The largest magnitude that a tensor of this size can have.
    pub fn largest_element(&self, size: f64) -> f64 {
        size * (CREST / self.root()).min(1.0)
    }

    /// The scale that this tensor would have with another calibration.
    pub fn scale_with(&self, learned: Learned, setting: Setting) -> f64 {
        self.clone().grid(learned, setting, 0).scale
    }

    /// The sum must never wrap. Within that, room to fall comes before the inquest's budget, unless the round is
    /// strict.
    fn grid(self, learned: Learned, setting: Setting, first_limb: usize) -> Grid {
        let Setting { cohort, featherweight, clip, strict_mode } = setting;
        let size = self.classes().edge(learned.bound);
        let norm_bound = clip.filter(|_| self.is_real).map_or(size, |clip| size.min(clip));
        let element_bound = self.largest_element(size).min(norm_bound);
        let raised = cohort.raised_to(featherweight);

        let in_range = RANGE / self.limit.min(element_bound * cohort.share(raised.total));
        let budget = self.budget / f64::from(1u32 << strict_mode.unwrap_or(0).min(MOST_HALVINGS));
        let in_budget = budget / (cohort.share(raised.heaviest.into()) * norm_bound);
        let finest = if strict_mode.is_some() { in_range.min(in_budget) } else { in_range };
        let needed = learned.fineness.map_or(f64::INFINITY, |fineness| {
            half_octaves(fineness.into()) / (self.limit * cohort.dependable_share())
        });

        let has_limbs = match learned.fineness {
            _ if self.always_has_limbs => true,
            _ if self.is_in_small_model || strict_mode.is_some() => finest < needed * ROOM_TO_FALL,
            Some(_) => finest < needed * LEAST_ROOM_TO_FALL,
            None => false,
        };
        let per_word = steps_per_word(has_limbs);
        let scale = (per_word * in_budget).max(needed * ROOM_TO_FALL).min(per_word * finest);
        let low = has_limbs.then(|| first_limb..first_limb + self.len());
        Grid { slot: self, learned, norm_bound, element_bound, scale, low }
    }
}

impl Grid {
    pub fn limbs(&self) -> usize {
        self.low.as_ref().map_or(0, Range::len)
    }

    /// Steps for each unit of a high word.
    pub fn steps_per_word(&self) -> f64 {
        steps_per_word(self.low.is_some())
    }

    /// The elements in `part` of this tensor, which counts from its first, as signed numbers of steps.
    pub fn steps<'a>(&self, words: &'a [u32], part: Range<usize>) -> impl Iterator<Item = i64> + use<'a> {
        let low = self.low.clone().map(|low| &words[low][part.clone()]);
        words[self.slot.high.clone()][part].iter().enumerate().map(move |(index, &high)| match low {
            Some(low) => (signed(high) << LOW_BITS) + signed(low[index]),
            None => signed(high),
        })
    }
}

pub(super) fn signed(word: u32) -> i64 {
    word.cast_signed().into()
}

fn steps_per_word(has_limbs: bool) -> f64 {
    if has_limbs { f64::from(1u32 << LOW_BITS) } else { 1.0 }
}

/// An empty tensor counts as a scalar, so that its root can be divided by.
fn root(len: usize) -> f64 {
    (len.max(1) as f64).sqrt()
}

/// Marks the smallest tensors, until their low limbs would add more than 20 KiB and a thousandth of the model.
/// A scalar needs limbs most: its sites' values have heavy tails, and their mean can fall near zero by chance.
fn smallest_tensors(tensors: &[Extent], parameters: usize) -> Vec<bool> {
    let mut smallest_first: Vec<usize> = (0..tensors.len()).collect();
    smallest_first.sort_by_key(|&index| tensors[index].len);
    let (mut marked, mut used) = (vec![false; tensors.len()], 0);
    for index in smallest_first {
        used += tensors[index].len;
        marked[index] = used <= 5120 + parameters / 1024;
    }
    marked
}
