//! The coordinator's first step: decide from the size histograms alone whether the updates may be opened.
//!
//! A round is repeated for one of two reasons. If the bound on the whole update is too tight, it is widened, and it never
//! narrows within a version. If packing fails, all tensors get two words, and then it cannot fail again. So the repeats
//! come to an end. Each opens an inquest on the reports that caused it, which shuts out a site that forged them.
//!
//! Once a sum in which a bound clipped anybody has been opened, no report widens a bound until the next version. The inquest
//! would come too late for that, since the next sum would already show what had been clipped off. A round that those
//! bounds would clip unfairly is then repeated as it is, until the updates fit or the root lets the bounds give way.

use super::calibration::{Calibration, RepeatCause};
use super::classes::{Class, TOP_CLASS};
use super::learn::{Count, OUTLIER_GAP, TensorReports};
use super::{Encoding, Weights};
use crate::inquest::HistogramRows;

/// What the sum of a round's size histograms amounts to.
#[derive(Clone, Debug, PartialEq)]
pub enum Review {
    /// Unmask the updates. If the round is then not saved, the next attempt must use this calibration.
    Open(Calibration),
    Repeat(Repeat),
    /// Honest sites cannot have cast these histogram rows. Abort the round, and hold an inquest on them.
    Malformed(HistogramRows),
}

/// The calibration did not suit the updates. Abort the round, and hold an inquest on the histogram rows that say so.
#[derive(Clone, Debug, PartialEq)]
pub struct Repeat {
    pub cause: RepeatCause,
    /// The calibration for the next attempt.
    pub next: Calibration,
    pub rows: HistogramRows,
}

/// After the study's `n`th failure of packing, `n` times this many versions go unpacked. So a site that makes it fail
/// whenever it can costs a number of rounds that grows only with the root of the study's length.
const UNPACKED_VERSIONS: u32 = 4;

impl Encoding {
    /// Judges `histograms`, the unmasked sum of the `counted` sites' [`histogram_words`](Self::histogram_words).
    ///
    /// # Panics
    /// If there are too few or too many words, or `counted` is empty.
    pub fn review_histograms(&self, histograms: &[u32], counted: Weights, colluders: u32) -> Review {
        match Count::new(self, histograms, counted, colluders) {
            Ok(count) => count.repeat().map_or_else(|| Review::Open(count.after_opening()), Review::Repeat),
            Err(rows) => Review::Malformed(rows),
        }
    }
}

impl Count<'_> {
    /// The calibration for any attempt that follows the opening of this round's sum. It clips as this one did.
    pub fn after_opening(&self) -> Calibration {
        let mut calibration = self.unchanged();
        // Without a bound on the whole update a mark is false, since a sum that may have cut a tensor is not opened.
        calibration.is_fixed |= self.has_clip_mark && self.encoding.bound < TOP_CLASS;
        calibration
    }

    /// Repeats the round with two words, because the tensor in this row was packed too coarsely. Bounds that are fixed
    /// stay, so that each site is cut alike in both sums.
    pub fn repeat_finer(&self, row: usize, calibration: Calibration) -> Repeat {
        let mut calibration = if calibration.is_fixed { calibration } else { calibration.released() };
        calibration.precision = calibration.precision.for_small_steps(self);
        self.repeat_unpacked(RepeatCause::TooCoarse, row, calibration)
    }

    /// Refuses the round, and leaves its bounds and packings as they are.
    pub fn repeat_as_it_is(&self, cause: RepeatCause, row: Option<usize>) -> Repeat {
        Repeat { cause, next: self.after_opening(), rows: self.doubtful_rows(row) }
    }

    fn repeat(&self) -> Option<Repeat> {
        let old = self.unchanged();
        if self.encoding.clip == Some(0.0) {
            let next = Calibration { median: Some(self.median()), trust: Some(self.reported()), ..old };
            return Some(self.repeat_with(RepeatCause::NoMedian, None, next));
        }
        if old.is_fixed && (self.is_too_tight() || self.clipped_sites() > self.tolerated) {
            let fullest = self.tensors.iter().max_by_key(|tensor| tensor.overflowed());
            return Some(self.repeat_as_it_is(RepeatCause::BoundsFixed, fullest.map(|tensor| tensor.row)));
        }
        if self.is_too_tight() {
            let (bound, trust) = (self.next_bound(), Some(self.reported()));
            let unpacked_versions = old.unpacked_versions.max(1);
            let next = Calibration { bound, trust, unpacked_versions, ..old.released() };
            return Some(self.repeat_with(RepeatCause::UpdatesGrew, None, next));
        }
        if let Some(tensor) = self.overflowed_tensor().filter(|_| !old.is_fixed) {
            return Some(self.repeat_unpacked(RepeatCause::TensorOverflow, tensor.row, old.released()));
        }
        let is_too_coarse = |tensor: &&TensorReports| tensor.is_too_coarse(tensor.greatest_mean_norm());
        self.tensors.iter().find(is_too_coarse).map(|tensor| self.repeat_finer(tensor.row, old))
    }

    /// A tensor in which some site was cut. If a mark says so and no report does, a forger may have cancelled the report,
    /// and the likeliest tensor is the one that is said to be smallest. A false mark costs no more than a true overflow,
    /// which any site can cause.
    fn overflowed_tensor(&self) -> Option<&TensorReports<'_>> {
        // With no bound on the whole update, a clip mark can only be about a tensor.
        let is_marked = self.has_overflow_mark || self.has_clip_mark && self.encoding.bound == TOP_CLASS;
        let bounded =
            self.tensors.iter().filter(|tensor| is_marked && tensor.grid.overflow_bound().is_some());
        let reported = self.tensors.iter().find(|tensor| tensor.overflowed() > 0);
        reported.or_else(|| bounded.min_by_key(|tensor| tensor.order_of_doubt()))
    }

    /// Whether the bound clipped more sites than the charter allows, or one that is not far beyond the others.
    /// The others are those left when the tolerated number is set aside.
    fn is_too_tight(&self) -> bool {
        let others: Class = self.whole.largest_without(self.tolerated);
        let least_outlier = self.whole.descending().take(self.outliers() as usize).last();
        self.outliers() > self.tolerated || least_outlier.is_some_and(|class| class <= others + OUTLIER_GAP)
    }

    fn repeat_unpacked(&self, cause: RepeatCause, row: usize, calibration: Calibration) -> Repeat {
        let failures = calibration.failures.saturating_add(1);
        let unpacked_versions = failures.saturating_mul(UNPACKED_VERSIONS);
        self.repeat_with(cause, Some(row), Calibration { failures, unpacked_versions, ..calibration })
    }

    fn repeat_with(&self, cause: RepeatCause, row: Option<usize>, next: Calibration) -> Repeat {
        Repeat {
            cause,
            next: Calibration { last_repeat: Some(cause), ..next },
            rows: self.doubtful_rows(row),
        }
    }
}
