//! The coordinator's second step: check the unmasked sum, and turn it into the mean in place.

use std::fmt;
use std::ops::Range;

use rayon::prelude::*;

use super::encode::LIMIT_TOLERANCE;
use super::grid::{Grid, LOW_BITS, signed};
use super::learn::Evidence;
use super::repair::{Magnitude, repair};
use super::review::Count;
use super::{Calibration, Encoding, Repeat, Weights};
use crate::checks::{CHECK_WORDS, check_words};
use crate::inquest::{Bounds, HistogramRows};

/// What the sum of a round's uploads amounts to.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Good(Mean),
    /// The sites' updates cancelled so far that rounding spoils their mean, which the size histograms could not show. The next
    /// attempt is finer, and clips as this one did.
    Repeat(Repeat),
    /// Sites that follow the protocol cannot have made this sum. Abort the round, and hold an inquest.
    Garbage(HistogramRows),
}

/// A step that can be saved.
#[derive(Clone, PartialEq)]
pub struct Mean {
    /// The weighted mean of the counted sites' updates, after clipping.
    pub values: Vec<f32>,
    /// The sum of their extra words.
    pub extra: Vec<u32>,
    /// The calibration to save with the version.
    pub next: Calibration,
    /// How many sites were clipped as outliers.
    pub clipped_sites: u32,
    /// The round was strict, and its sum was cut down to one that honest sites could have made. Hold an inquest.
    pub is_repaired: bool,
    /// The size histograms moved a bound far. Hold an inquest on them.
    pub has_large_change: bool,
    /// The size histograms that any inquest on this round should examine.
    pub rows: HistogramRows,
}

/// Words that one thread takes at a time. It is fixed, so that sums of floats keep their order.
const CHUNK: usize = 1 << 16;

impl Encoding {
    /// Judges `sum`, the unmasked sum of the `counted` sites' words, after [`Self::review_histograms`] has let it be opened.
    /// The verdict does not depend on the number of threads.
    ///
    /// # Panics
    /// If `counted` is empty.
    pub fn decode(&self, mut sum: Vec<u32>, counted: Weights, colluders: u32) -> Verdict {
        if sum.len() != self.words() {
            return Verdict::Garbage(HistogramRows::default());
        }
        let histograms = sum.split_off(self.histogram_words().start);
        let count = match self.count(&histograms, counted, colluders) {
            Ok(count) => count,
            Err(rows) => return Verdict::Garbage(rows),
        };
        let rows = count.doubtful_rows(&[]);
        let mean_norms: Vec<_> =
            count.tensors.par_iter().map(|tensor| sound_mean_norm(tensor, &sum)).collect();
        let is_repaired = mean_norms.contains(&None);
        if !self.check_words_hold(&sum) || is_repaired && !self.can_repair(&sum, counted) {
            return Verdict::Garbage(rows);
        }
        if let Some(repeat) = finer_repeat(&count, &mean_norms).filter(|_| !is_repaired) {
            return Verdict::Repeat(repeat);
        }
        for (tensor, _) in count.tensors.iter().zip(&mean_norms).filter(|(_, norm)| norm.is_none()) {
            repair(tensor.grid, &mut sum, counted.sites, greatest_honest(tensor));
        }
        Verdict::Good(Mean {
            extra: sum[self.extra_range()].to_vec(),
            next: count.after_saving(&mean_norms),
            clipped_sites: count.outliers(),
            is_repaired,
            has_large_change: count.has_large_change(),
            rows,
            values: self.mean(sum, counted),
        })
    }

    fn check_words_hold(&self, sum: &[u32]) -> bool {
        let (values, rest) = sum.split_at(self.value_words());
        check_words(values) == rest[..CHECK_WORDS]
    }

    /// Only a strict round is repaired, and only if its elements are so small that their senders might pass an inquest.
    fn can_repair(&self, sum: &[u32], counted: Weights) -> bool {
        let high_words = measure(self.parameters(), |part| sum[part].iter().map(|&word| signed(word)));
        self.setting.strict_mode.is_some()
            && high_words.norm <= 1.5 * Bounds::SLACK * self.element_norm(counted)
    }

    fn mean(&self, mut sum: Vec<u32>, counted: Weights) -> Vec<f32> {
        let parameters = self.parameters();
        let (high, rest) = sum.split_at_mut(parameters);
        for grid in &self.grids {
            let step = 1.0 / (grid.scale * self.setting.cohort.share(counted.total));
            let float = |steps: f64| ((steps * step) as f32).to_bits();
            let words = high[grid.slot.high.clone()].par_iter_mut().with_min_len(CHUNK);
            match &grid.low {
                None => words.for_each(|word| *word = float(word.cast_signed().into())),
                Some(low) => words.zip(&rest[low.start - parameters..low.end - parameters]).for_each(
                    |(word, &limb)| *word = float(((signed(*word) << LOW_BITS) + signed(limb)) as f64),
                ),
            }
        }
        sum.truncate(parameters);
        bytemuck::cast_vec(sum)
    }
}

impl fmt::Debug for Mean {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Mean(redacted, {} sites clipped)", self.clipped_sites)
    }
}

/// The attempt that must follow, if rounding has spoiled some tensor's mean.
fn finer_repeat(count: &Count, mean_norms: &[Option<f64>]) -> Option<Repeat> {
    let (mut next, mut causes) = (count.after_opening(), Vec::new());
    for (index, (tensor, learned)) in count.tensors.iter().zip(&mut next.tensors).enumerate() {
        let norm = mean_norms[index]?;
        // Every tensor gets its room back, or one that barely sufficed could spoil the next attempt.
        learned.fineness = learned.fineness.max(tensor.suitable(Some(norm)).fineness);
        if tensor.is_too_coarse(norm, *learned) {
            causes.push(index);
        }
    }
    (!causes.is_empty()).then(|| Repeat { next, rows: count.doubtful_rows(&causes) })
}

/// A low estimate of the norm that a tensor's mean would have without rounding. `None` if honest sites cannot have
/// made its sum.
fn sound_mean_norm(tensor: &Evidence, sum: &[u32]) -> Option<f64> {
    let Grid { slot, low, .. } = tensor.grid;
    let most_in_a_limb = i64::from(tensor.counted.sites) << LOW_BITS;
    let limbs_fit =
        sum[low.clone().unwrap_or_default()].iter().all(|&limb| signed(limb).abs() <= most_in_a_limb);
    let (found, most) = (measure(slot.len(), |part| tensor.grid.steps(sum, part)), greatest_honest(tensor));
    let is_sound = limbs_fit && found.largest <= most.largest && found.norm <= most.norm;
    is_sound.then(|| (found.norm / tensor.steps_per_unit() - tensor.noise()).max(0.0))
}

/// The most that the sites' bounds and size histograms allow of one tensor's sum.
///
/// All updates may point one way, and the heaviest sites may have the largest. Each site's rounding moves an
/// element by less than a step.
fn greatest_honest(&Evidence { grid, sizes, counted, setting, .. }: &Evidence) -> Magnitude {
    let tolerance = f64::from(LIMIT_TOLERANCE * LIMIT_TOLERANCE);
    let steps = |weight: u64| grid.scale * setting.cohort.share(weight) * tolerance;
    let raised = counted.raised_to(setting.featherweight);
    let (mut weight_left, mut norm) = (raised.total, 0.0);
    for class in sizes.descending() {
        let weight = weight_left.min(raised.heaviest.into());
        norm += steps(weight) * grid.slot.classes().edge(class).min(grid.norm_bound);
        weight_left -= weight;
    }
    let largest = (grid.slot.limit * steps(counted.total)).min(grid.element_bound * steps(raised.total));
    let rounding = f64::from(counted.sites);
    Magnitude { norm: norm + rounding * grid.slot.root(), largest: largest + rounding }
}

/// Measures `len` values, of which `part` gives any range.
fn measure<I: Iterator<Item = i64>>(len: usize, part: impl Fn(Range<usize>) -> I + Sync) -> Magnitude {
    let merge = |a: (f64, f64), b: (f64, f64)| (a.0 + b.0, if a.1 > b.1 { a.1 } else { b.1 });
    let of_chunk = |first: usize| {
        let values = part(first..len.min(first + CHUNK)).map(|steps| steps as f64);
        values.map(|value| (value * value, value.abs())).fold((0.0, 0.0), merge)
    };
    let chunks: Vec<_> = (0..len).into_par_iter().step_by(CHUNK).map(of_chunk).collect();
    let (squares, largest) = chunks.into_iter().fold((0.0, 0.0), merge);
    Magnitude { norm: squares.sqrt(), largest }
}
