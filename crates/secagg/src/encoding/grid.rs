//! Where each tensor's words lie, and the scale and norm bound that it gets in a round.

use std::ops::Range;

use super::calibration::{Class, Learned, TOP_CLASS, half_octaves};
use super::{Extent, Weights};

/// What stays fixed about a tensor for the whole study.
#[derive(Clone, Debug)]
pub(super) struct Slot {
    /// Its elements in an update, and so their words in an upload.
    pub high: Range<usize>,
    /// A small tensor has a second word for each element, which holds [`LOW_BITS`] more bits.
    pub low: Option<Range<usize>>,
    pub limit: f32,
    /// Its part of [`HEAVIEST_NORM`].
    budget: f64,
}

/// A tensor in one round.
#[derive(Clone, Debug)]
pub(super) struct Grid {
    pub slot: Slot,
    pub bound: Class,
    /// Steps for each unit of the whole cohort's mean.
    pub scale: f64,
    /// As in the calibration.
    pub guard: Option<u8>,
}

pub(super) const LOW_BITS: u32 = 16;

/// Honest sums fill three quarters of the ring, so noise shows even before any norm bound is known.
const RANGE: f64 = (3u32 << 29) as f64;

/// The norm of the heaviest site's words, where accuracy allows. Far below the ring's size, so that a
/// random projection can tell its words from noise.
const HEAVIEST_NORM: f64 = (1u32 << 27) as f64;

/// Enough for the most colluders that a study may tolerate.
const MOST_HALVINGS: u8 = 5;

/// Lays the tensors out: all elements in order, then the low limbs.
pub(super) fn slots(tensors: &[Extent]) -> Vec<Slot> {
    let parameters = tensors.iter().map(|tensor| tensor.len).sum();
    let root = |tensor: &Extent| (tensor.len.max(1) as f64).sqrt();
    let roots: f64 = tensors.iter().map(root).sum();
    let (mut next_high, mut next_low) = (0, parameters);
    let take = |next: &mut usize, len| std::mem::replace(next, *next + len)..*next;
    let slots = tensors.iter().zip(have_low_limbs(tensors, parameters)).map(|(tensor, has_low)| Slot {
        high: take(&mut next_high, tensor.len),
        low: has_low.then(|| take(&mut next_low, tensor.len)),
        limit: tensor.limit as f32,
        // More than their share by length goes to small tensors, whose norms vary more.
        budget: HEAVIEST_NORM * (root(tensor) / roots).sqrt(),
    });
    slots.collect()
}

impl Slot {
    pub fn len(&self) -> usize {
        self.high.len()
    }

    pub fn words(&self) -> usize {
        self.len() + self.low.as_ref().map_or(0, Range::len)
    }

    /// The norm of a tensor of ones. It counts an empty tensor as a scalar, so that it can be divided by.
    pub fn root(&self) -> f64 {
        (self.len().max(1) as f64).sqrt()
    }

    /// The largest norm in `class`.
    pub fn edge(&self, class: Class) -> f64 {
        let widest = f64::from(self.limit) * self.root();
        if class == 0 { 0.0 } else { widest * half_octaves(i16::from(class) - i16::from(TOP_CLASS)) }
    }

    pub fn class_of(&self, norm: f64) -> Class {
        (0..TOP_CLASS).find(|&class| norm <= self.edge(class)).unwrap_or(TOP_CLASS)
    }

    /// Each element of this tensor in `words`, as a signed number of steps.
    pub fn steps<'a>(&self, words: &'a [u32]) -> impl Iterator<Item = i64> + use<'a> {
        let low = self.low.clone().map(|low| &words[low]);
        words[self.high.clone()].iter().enumerate().map(move |(index, &high)| match low {
            Some(low) => (signed(high) << LOW_BITS) + signed(low[index]),
            None => signed(high),
        })
    }

    /// Takes the widest bound that leaves twice the precision needed, or else the narrowest. Accuracy then
    /// comes before the norm budget unless the round is guarded, and the ring's range before both.
    pub fn grid(self, learned: Option<Learned>, cohort: Weights, guard: Option<u8>) -> Grid {
        let Some(learned) = learned.or(guard.map(|_| Learned::IDLE)) else {
            return Grid { bound: TOP_CLASS, scale: self.scale_in_range(TOP_CLASS), slot: self, guard };
        };
        let widest = learned.widest.clamp(1, TOP_CLASS);
        let narrowest = learned.narrowest.clamp(1, widest);
        let needed =
            half_octaves(learned.fineness.into()) / (f64::from(self.limit) * cohort.dependable_share());
        let heaviest = cohort.share(cohort.heaviest.into());
        let budget = self.budget / f64::from(1u32 << guard.unwrap_or(0).min(MOST_HALVINGS));
        let in_budget = |bound| self.steps_per_word() * budget / (heaviest * self.edge(bound));
        let is_roomy = |&bound: &Class| in_budget(bound).min(self.scale_in_range(bound)) >= 2.0 * needed;
        let bound = (narrowest..=widest).rev().find(is_roomy).unwrap_or(narrowest);
        let least = if guard.is_some() { 0.0 } else { needed };
        Grid { bound, scale: in_budget(bound).max(least).min(self.scale_in_range(bound)), slot: self, guard }
    }

    /// No element of a clipped tensor exceeds the signed limit or its norm.
    fn scale_in_range(&self, bound: Class) -> f64 {
        self.steps_per_word() * RANGE / self.edge(bound).min(self.limit.into())
    }

    fn steps_per_word(&self) -> f64 {
        if self.low.is_some() { f64::from(1u32 << LOW_BITS) } else { 1.0 }
    }
}

impl Grid {
    pub fn norm_bound(&self) -> f64 {
        self.slot.edge(self.bound)
    }

    /// The largest norm of this tensor's high words before rounding, for a site with all of the cohort's weight.
    pub fn norm_in_words(&self) -> f64 {
        self.norm_bound() * self.scale / self.slot.steps_per_word()
    }
}

pub(super) fn signed(word: u32) -> i64 {
    word.cast_signed().into()
}

/// The smallest tensors get low limbs, until those would add more than 20 KiB and a thousandth of the model.
/// A scalar needs them: its sites' values have heavy tails, and their mean can fall near zero by chance.
fn have_low_limbs(tensors: &[Extent], parameters: usize) -> Vec<bool> {
    let mut smallest_first: Vec<usize> = (0..tensors.len()).collect();
    smallest_first.sort_by_key(|&index| tensors[index].len);
    let (mut has_low, mut used) = (vec![false; tensors.len()], 0);
    for index in smallest_first {
        used += tensors[index].len;
        has_low[index] = used <= 5120 + parameters / 1024;
    }
    has_low
}
