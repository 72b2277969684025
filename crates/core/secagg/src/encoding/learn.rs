//! Learning from a round: what its size histograms say, and the calibration that suits such updates.

use super::calibration::{Calibration, Median, Packing, Trust};
use super::classes::{Class, TOP_CLASS, half_octaves};
use super::grid::{Grid, dependable_share};
use super::histograms::{self, Histogram, WHOLE_ROW, rows_around};
use super::{ClipNorm, Encoding, Weights};
use crate::inquest::HistogramRows;

/// An outlier is more than this many classes, which is four times, above the other sites.
pub(super) const OUTLIER_GAP: Class = 4;

/// The bound on the whole update lies this many classes, which is 45 times, above the rest of the sites.
const ROOM_TO_RISE: Class = 11;

/// A site that is no outlier can rise by this many classes, which is sixteen times, within any bound.
const LEAST_ROOM_TO_RISE: Class = 8;

/// Reports this many classes above the trusted size, which is eight times, open an inquest.
const LARGE_RISE: Class = 6;

/// The relative error of a saved tensor is at most 1e-3. This is the most that its estimate may be.
pub const TOLERATED_ERROR: f64 = 9.5e-4;

/// A round's size histograms.
pub(super) struct Count<'a> {
    pub encoding: &'a Encoding,
    pub whole: Histogram,
    /// The size reports of each tensor that can be packed.
    pub tensors: Vec<TensorReports<'a>>,
    pub counted: Weights,
    /// Some site says that a learned bound clipped it. Unlike the reports, this cannot be hidden by another site.
    pub has_clip_mark: bool,
    /// Some site that is no outlier says that it was cut to fit a tensor's bound.
    pub has_overflow_mark: bool,
    /// How many sites may be outliers, or may lie about their size, without moving the bound.
    pub tolerated: u32,
}

/// The reports on one tensor that can be packed. Outliers have none.
pub(super) struct TensorReports<'a> {
    pub row: usize,
    pub grid: &'a Grid,
    packing: Packing,
    sizes: Histogram,
    counted: Weights,
    cohort: Weights,
}

impl<'a> Count<'a> {
    /// The error has the cells that honest reports cannot add up to.
    pub fn new(
        encoding: &'a Encoding,
        words: &[u32],
        counted: Weights,
        colluders: u32,
    ) -> Result<Self, HistogramRows> {
        assert!(words.len() == encoding.histogram_words().len() && counted.sites > 0);
        let histograms = histograms::read(words, counted.sites).map_err(HistogramRows::first_of)?;
        let cohort = encoding.scales.cohort;
        let tensors = (WHOLE_ROW + 1..).zip(encoding.packable()).filter_map(|(row, grid)| {
            Some(TensorReports { row, grid, packing: grid.packing?, sizes: histograms[row], counted, cohort })
        });
        let tolerated = encoding.clip_norm.outliers(colluders);
        let (whole, has_clip_mark) = (histograms[WHOLE_ROW], histograms::has_clip_mark(words));
        let (tensors, has_overflow_mark) = (tensors.collect(), histograms::has_overflow_mark(words));
        Ok(Self { encoding, whole, tensors, counted, has_clip_mark, has_overflow_mark, tolerated })
    }

    /// How many sites were above the bound on the whole update.
    pub fn outliers(&self) -> u32 {
        self.whole.above(self.encoding.bound)
    }

    /// How many sites were clipped by what the study has learned. Sites overflow in a sum that is opened only while the
    /// bounds are fixed. The reports do not show whether the same ones did so in different tensors, so this is the least.
    pub fn clipped_sites(&self) -> u32 {
        self.outliers() + self.tensors.iter().map(TensorReports::overflowed).max().unwrap_or(0)
    }

    /// Whether some site says that it was clipped, and the reports show no such site. Then its report was cancelled, or
    /// its mark is false.
    pub fn has_unexplained_mark(&self) -> bool {
        let clipped = self.clipped_sites();
        self.has_clip_mark && clipped == 0 || self.has_overflow_mark && clipped == self.outliers()
    }

    /// This round's calibration, for a round that may not be strict.
    pub fn unchanged(&self) -> Calibration {
        Calibration { strict_mode: None, ..self.encoding.calibration.clone() }
    }

    /// The calibration for the next version. `signals` has a low estimate of the norm of each packable tensor's mean.
    pub fn after_saving(&self, signals: &[f64]) -> Calibration {
        let old = self.unchanged();
        let unpacked_versions = old.unpacked_versions.saturating_sub(1);
        let next_packing = |(tensor, &signal): (&TensorReports, &f64)| {
            let packing = tensor.next_packing(signal, self.whole.above(0) > 0);
            // Two words cannot overflow, so a bound would only cost repeats.
            Packing { bound: if unpacked_versions > 0 { TOP_CLASS } else { packing.bound }, ..packing }
        };
        // A median of zero would clip the next step to nothing, as after a warm-up that began at a learning rate of zero.
        let has_no_floor = matches!(self.encoding.clip_norm, ClipNorm::Median { floor: 0.0, .. });
        let median = Some(self.median()).filter(|median| median.class > 0 || !has_no_floor);
        Calibration {
            bound: self.next_bound(),
            is_fixed: false,
            median,
            trust: self.next_trust(),
            packings: self.tensors.iter().zip(signals).map(next_packing).collect(),
            unpacked_versions,
            ..old
        }
    }

    /// The bound that suits these reports. Two words have precision to spare, so it falls by only one class a version, and
    /// large sites that take turns do not outgrow it again and again.
    pub fn next_bound(&self) -> Class {
        let (bound, rest) = (self.encoding.bound, self.rest());
        if rest == 0 || self.encoding.clip_norm != ClipNorm::Outliers {
            return bound;
        }
        let largest_inlier = self.whole.largest_up_to(rest + OUTLIER_GAP);
        let least = if self.encoding.calibration.trust.is_some() { bound - 1 } else { 0 };
        (rest + ROOM_TO_RISE).max(largest_inlier + LEAST_ROOM_TO_RISE).max(least).min(TOP_CLASS)
    }

    pub fn median(&self) -> Median {
        let (class, position) = self.whole.median();
        Median { class, position }
    }

    /// The classes of this round that the study's clipping follows.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn reported(&self) -> Trust {
        match self.encoding.clip_norm {
            ClipNorm::Median { .. } => Trust { size: self.median().class, median: self.median().class },
            ClipNorm::Outliers | ClipNorm::Fixed(_) | ClipNorm::None => {
                Trust { size: self.rest(), median: self.whole.median_of_movers() }
            }
        }
    }

    /// Whether the reports move the clipping so far that the sites must prove them.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn has_large_change(&self) -> bool {
        let (Some(trusted), reported) = (self.encoding.calibration.trust, self.reported()) else {
            return false;
        };
        let large_fall = match self.encoding.clip_norm {
            ClipNorm::Outliers if reported.size > 0 => ROOM_TO_RISE,
            ClipNorm::Median { .. } => 2 * LARGE_RISE,
            ClipNorm::Outliers | ClipNorm::Fixed(_) | ClipNorm::None => return false,
        };
        reported.size.saturating_sub(trusted.size) >= LARGE_RISE
            || trusted.median.saturating_sub(reported.median) >= large_fall
    }

    /// The reports that an inquest should examine: the whole update's, then those in the row that caused a repeat, and then
    /// those of the tensors that are said to be smallest, since forged reports can do harm only by making a packing tight.
    pub fn doubtful_rows(&self, cause: Option<usize>) -> HistogramRows {
        let mut tensors = Vec::from_iter(&self.tensors);
        tensors.sort_by_key(|tensor| (Some(tensor.row) != cause, tensor.order_of_doubt()));
        let tensors = tensors.into_iter().map(|tensor| (tensor.row, tensor.sizes.median_of_movers()));
        let rows = std::iter::once((WHOLE_ROW, self.reported().size)).chain(tensors);
        HistogramRows::first_of(rows.flat_map(|(row, class)| rows_around(row, class)))
    }

    /// The class of the *rest*: the largest site once the tolerated number is set aside.
    fn rest(&self) -> Class {
        self.whole.largest_without(self.tolerated)
    }

    /// The trusted size for the next round, which never rises without an inquest. It stays a little above the reports,
    /// so that a size which merely swings opens no inquest later.
    fn next_trust(&self) -> Option<Trust> {
        let reported = self.reported();
        match self.encoding.calibration.trust {
            None => (reported.size > 0).then_some(reported),
            Some(_) if self.has_large_change() => Some(reported),
            Some(trusted) if reported.size > 0 && reported.size + 2 < trusted.size => {
                Some(Trust { size: trusted.size - 1, ..trusted })
            }
            unchanged => unchanged,
        }
    }
}

impl TensorReports<'_> {
    /// How many sites, outliers aside, were cut to fit this tensor's bound.
    pub fn overflowed(&self) -> u32 {
        self.sizes.above(self.packing.bound)
    }

    /// Tensors that are said to be small come first, and those that nobody moved last.
    pub fn order_of_doubt(&self) -> (bool, Class) {
        let median = self.sizes.median_of_movers();
        (median == 0, median)
    }

    /// Whether it is packed so coarsely that rounding spoils a mean of this norm.
    pub fn is_too_coarse(&self, mean_norm: f64) -> bool {
        self.grid.is_packed() && self.rounding_error() > TOLERATED_ERROR * mean_norm
    }

    /// The mean's norm if every site were as large as the largest, and all pointed the same way.
    pub fn greatest_mean_norm(&self) -> f64 {
        self.grid.classes().edge(self.sizes.largest_without(0))
    }

    /// A low estimate of the mean's norm if every site were as large as the median one, and all pointed different ways.
    pub fn mean_if_unrelated(&self) -> f64 {
        self.grid.classes().edge(self.sizes.median_of_movers()) / (2.0 * f64::from(self.counted.sites)).sqrt()
    }

    /// A high estimate of the norm of the rounding errors in the mean.
    pub fn rounding_error(&self) -> f64 {
        self.rounding_error_with(0)
    }

    /// The same if so many `outliers`, which send no report on a tensor, have moved it too.
    pub fn rounding_error_with(&self, outliers: u32) -> f64 {
        self.grid.rounding_error(self.sizes.above(0) + outliers, self.cohort.share(self.counted.total))
    }

    /// `signal` is a low estimate of the norm of this round's mean.
    fn next_packing(&self, signal: f64, has_anything_moved: bool) -> Packing {
        let (old, largest) = (self.packing, self.sizes.largest_without(0));
        if largest == 0 {
            // A frozen tensor needs no precision. If nothing at all has moved yet, it may not be frozen.
            return Packing { fineness: old.fineness.or(has_anything_moved.then_some(0)), ..old };
        }
        let median = self.sizes.median_of_movers();
        // The spread shrinks slowly, so that a site which alone trains this tensor still fits after some rounds away.
        let spread = (largest - median).max(old.spread.saturating_sub(1)).min(TOP_CLASS);
        let bound = (median + spread + LEAST_ROOM_TO_RISE).min(TOP_CLASS);
        Packing { bound, spread, fineness: Some(self.fineness(signal)) }
    }

    /// The least fineness at which a round like this one would be accurate.
    fn fineness(&self, signal: f64) -> u8 {
        // The next grid allows for its own cohort's heaviest site, so leave out what this one's would explain.
        let share = (self.cohort.share(self.counted.total) / dependable_share(self.cohort)).min(1.0);
        let tolerated = TOLERATED_ERROR * share * self.expected_mean(signal);
        let steps = self.grid.error_in_steps(self.sizes.above(0)) * self.grid.extent.limit / tolerated;
        (0..u8::MAX).find(|&fineness| half_octaves(fineness.into()) >= steps).unwrap_or(u8::MAX)
    }

    /// A low estimate of the mean's norm without what a few large sites, or the heaviest one, may have added to it.
    fn expected_mean(&self, signal: f64) -> f64 {
        let median = self.grid.classes().edge(self.sizes.median_of_movers());
        let (seen, heaviest) = (signal.min(median), self.counted.heaviest_share() * median);
        (seen * seen - heaviest * heaviest).max(0.0).sqrt().max(seen.min(self.mean_if_unrelated()))
    }
}
