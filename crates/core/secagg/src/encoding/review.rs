//! The coordinator's first step: decide from the size histograms alone whether the updates may be opened.
//!
//! A round is repeated only if the size histograms of many sites call for it, and only with a wider bound or a finer scale.
//! Within one version a bound that has widened never narrows again, so the repeats come to an end. Each opens an
//! inquest on the size histograms that caused it, which shuts out a site that forged them.

use std::cmp::Reverse;

use super::calibration::{Class, Hold, Learned, Median, TOP_CLASS, Trust};
use super::histograms::{Histograms, rows_around};
use super::learn::{Evidence, LARGE_RISE, LEAST_ROOM_TO_RISE};
use super::{Calibration, ClipNorm, Encoding, Weights};
use crate::histogram_rows;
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
    /// For the next attempt.
    pub next: Calibration,
    pub rows: HistogramRows,
}

/// A round's size histograms, with what they show about each tensor.
pub(super) struct Count<'a> {
    encoding: &'a Encoding,
    pub histograms: Histograms,
    pub tensors: Vec<Evidence<'a>>,
    counted: Weights,
    tolerated: u32,
}

impl Encoding {
    /// Judges `histograms`, the unmasked sum of the `counted` sites' [`histogram_words`](Self::histogram_words).
    ///
    /// # Panics
    /// If there are too few or too many words, or `counted` is empty.
    pub fn review_histograms(&self, histograms: &[u32], counted: Weights, colluders: u32) -> Review {
        match self.count(histograms, counted, colluders) {
            Ok(count) => count.review(),
            Err(rows) => Review::Malformed(rows),
        }
    }

    pub(super) fn count<'a>(
        &'a self,
        words: &'a [u32],
        counted: Weights,
        colluders: u32,
    ) -> Result<Count<'a>, HistogramRows> {
        assert!(words.len() == histogram_rows::words(self.grids.len()) && counted.sites > 0);
        let histograms = Histograms::read(words, counted.sites).map_err(HistogramRows::first_of)?;
        let tolerated = self.clip_norm.outliers(colluders);
        let whole_norm =
            Some(self.whole.edge(histograms.whole().largest_without(tolerated))).filter(|&norm| norm > 0.0);
        let evidence = |(index, grid)| Evidence {
            grid,
            sizes: histograms.histograms[index],
            whole_norm,
            counted,
            setting: self.setting,
            clip_norm: self.clip_norm,
            tolerated,
        };
        let tensors = self.grids.iter().enumerate().map(evidence).collect();
        Ok(Count { encoding: self, histograms, tensors, counted, tolerated })
    }
}

impl Count<'_> {
    /// The calibration for the next version. `mean_norms` are those of the opened sum's tensors, where they are sound.
    pub fn after_saving(&self, mean_norms: &[Option<f64>]) -> Calibration {
        let learned = |(tensor, norm): (&Evidence, &Option<f64>)| tensor.suitable(*norm);
        Calibration {
            tensors: self.tensors.iter().zip(mean_norms).map(learned).collect(),
            median: self.median(),
            featherweight: self.counted.featherweight(),
            strict_mode: None,
        }
    }

    /// The calibration for any attempt that follows the opening of this round's sum. It clips as this one did.
    pub fn after_opening(&self) -> Calibration {
        let held = |tensor: &Evidence| {
            let hold = if tensor.clipped() > 0 { Hold::Fixed } else { Hold::NoNarrower };
            Learned { hold: hold.max(tensor.grid.learned.hold), ..tensor.grid.learned }
        };
        let tensors = self.tensors.iter().map(held).collect();
        Calibration { tensors, strict_mode: None, ..self.encoding.calibration.clone() }
    }

    /// Whether the size histograms move a bound so far that the sites must prove them.
    pub fn has_large_change(&self) -> bool {
        self.change_of_median().is_some() || self.tensors.iter().any(|tensor| tensor.large_change().is_some())
    }

    /// How many sites were clipped as outliers. A site that falsely says so counts only as far as the tensors bear it out.
    pub fn outliers(&self) -> u32 {
        let claimed = self.histograms.histograms[self.histograms.outlier_row()].above(0);
        claimed.min(self.tensors.iter().map(Evidence::clipped).sum())
    }

    /// The size histograms that an inquest should examine. Their histogram rows are those in `causes` first, then those that changed
    /// most, and then those in which the largest sites stand furthest above the median one, as forged size histograms do.
    pub fn doubtful_rows(&self, causes: &[usize]) -> HistogramRows {
        let of_tensor = |tensor: &Evidence| {
            (tensor.large_change(), tensor.rest().saturating_sub(tensor.sizes.median_of_movers()))
        };
        // The median sets every site's bound, so it comes before any tensor that has not changed much.
        let of_whole = (self.change_of_median(), if self.median().is_some() { TOP_CLASS } else { 0 });
        let doubts: Vec<_> = self.tensors.iter().map(of_tensor).chain([of_whole, (None, 0)]).collect();
        let mut rows: Vec<usize> = (0..doubts.len()).collect();
        rows.sort_by_key(|row| Reverse((causes.contains(row), doubts[*row])));
        let decisive_class = |row: usize| match self.median() {
            Some(median) if row == self.histograms.whole_row() => median.class,
            _ => self.histograms.histograms[row].largest_without(self.tolerated),
        };
        HistogramRows::first_of(rows.into_iter().flat_map(|row| rows_around(row, decisive_class(row))))
    }

    fn review(&self) -> Review {
        let calibration = &self.encoding.calibration;
        let mut causes = Vec::new();
        let mut tensors = Vec::new();
        for (index, tensor) in self.tensors.iter().enumerate() {
            let next = for_another_attempt(tensor);
            let must_widen = tensor.is_too_tight() && next.bound > tensor.grid.learned.bound;
            if must_widen || tensor.is_too_coarse(tensor.greatest_likely_mean_norm(), next) {
                causes.push(index);
            }
            tensors.push(next);
        }
        if causes.is_empty() && self.outliers() > self.tolerated && self.make_room_for_outliers(&mut tensors)
        {
            causes.push(self.histograms.outlier_row());
        }
        let median = calibration.median.or(self.median());
        if median != calibration.median {
            causes.push(self.histograms.whole_row());
        }
        if causes.is_empty() {
            return Review::Open(self.after_opening());
        }
        let is_first = calibration.tensors.is_empty();
        let featherweight = if is_first { self.counted.featherweight() } else { calibration.featherweight };
        let next = Calibration { tensors, median, featherweight, strict_mode: None };
        Review::Repeat(Repeat { next, rows: self.doubtful_rows(&causes) })
    }

    /// Different sites can be outliers in different tensors, and so be more than the charter lets us clip. This leaves
    /// one tensor to clip them, the one whose bound is exceeded most, and widens all others that may be widened. It
    /// says whether there were any.
    fn make_room_for_outliers(&self, next: &mut [Learned]) -> bool {
        let largest = |tensor: &Evidence| tensor.sizes.largest_without(0);
        let is_fixed = |tensor: &Evidence| tensor.grid.learned.hold == Hold::Fixed;
        let mut clipping: Vec<_> =
            self.tensors.iter().zip(next).filter(|(tensor, _)| tensor.clipped() > 0).collect();
        clipping.sort_by_key(|(tensor, _)| (is_fixed(tensor), largest(tensor) - tensor.grid.learned.bound));
        clipping.pop();
        clipping.retain(|(tensor, _)| !is_fixed(tensor));
        for (tensor, next) in &mut clipping {
            next.bound = next.bound.max(largest(tensor) + LEAST_ROOM_TO_RISE).min(TOP_CLASS);
            (next.hold, next.is_crowded) = (Hold::NoNarrower, true);
        }
        !clipping.is_empty()
    }

    /// The median of this round's whole updates, if the study clips to it.
    fn median(&self) -> Option<Median> {
        let (class, position) = self.histograms.whole().median();
        let voted = Trust { size: class, median: class };
        let trust = match self.encoding.calibration.median {
            Some(previous) if self.change_of_median().is_none() => previous.trust.following(voted),
            _ => voted,
        };
        matches!(self.encoding.clip_norm, ClipNorm::Median { .. }).then_some(Median {
            class,
            position,
            trust,
        })
    }

    fn change_of_median(&self) -> Option<Class> {
        let (trust, (class, _)) = (self.encoding.calibration.median?.trust, self.histograms.whole().median());
        trust.large_change(Trust { size: class, median: class }, LARGE_RISE, 2 * LARGE_RISE)
    }
}

/// What suits a tensor's size histograms, as far as its [`Hold`] allows.
fn for_another_attempt(tensor: &Evidence) -> Learned {
    let (previous, suitable) = (tensor.grid.learned, tensor.suitable(None));
    // If most sites now exceed a fixed bound, they are no longer sending the updates that were opened.
    let has_changed = tensor.sizes.median().0 > previous.bound;
    let (bound, hold) = match previous.hold {
        Hold::Fixed if !has_changed => (previous.bound, Hold::Fixed),
        Hold::Free if !tensor.is_too_tight() => (suitable.bound, Hold::Free),
        _ => (suitable.bound.max(previous.bound), Hold::NoNarrower),
    };
    // What an opened sum showed of the mean says more than the size histograms do.
    let fineness = if previous.hold == Hold::Free {
        suitable.fineness
    } else {
        suitable.fineness.max(previous.fineness)
    };
    Learned { bound, hold, fineness, ..suitable }
}
