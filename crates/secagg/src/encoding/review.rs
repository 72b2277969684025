//! Learning from a round: a tensor's next calibration, and whether this round must be run again with it.

use super::calibration::{Class, Learned, TOP_CLASS, half_octaves};
use super::decode::Tally;
use super::grid::Grid;

pub(super) struct Review {
    pub learned: Learned,
    pub complaint: Option<Complaint>,
}

/// A reason to run the round again, by who could have caused it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Complaint {
    /// No more sites than may be colluding.
    OfFew,
    /// As few, whose updates outweigh all the others'.
    Swamped,
    /// More than that, so some of them are honest.
    OfMany,
}

/// The relative error of a saved tensor is at most 1e-3. This is the most that its estimate may be.
const TOLERATED_ERROR: f64 = 9.5e-4;

/// The estimate to aim for, which leaves room for updates to shrink threefold in a round.
const TARGET_ERROR: f64 = 3e-4;

/// Classes between the sites' size and the narrowest bound: room for updates to double in a round.
const LEAST_SLACK: Class = 2;

impl Tally<'_> {
    pub fn review(&self, previous: Option<Learned>) -> Review {
        let Some(size) = self.sizes.largest_without(self.outliers) else {
            return Review { learned: previous.unwrap_or(Learned::IDLE), complaint: None };
        };
        let widest = (size + greatest_slack(self.grid.slot.len())).min(TOP_CLASS);
        // Outliers raise the bound only as far as `widest`, on which they have no influence.
        let narrowest = (size + LEAST_SLACK).max(self.sizes.largest_up_to(widest) + 1).min(widest);
        let learned = Learned { narrowest, widest, fineness: self.fineness(size) };
        Review {
            learned,
            complaint: self.complaint(&self.grid.slot.clone().grid(
                Some(learned),
                self.cohort,
                self.grid.guard,
            )),
        }
    }

    /// What went wrong in this round that `next` would put right.
    fn complaint(&self, next: &Grid) -> Option<Complaint> {
        let by = |sites: u32| if sites > self.outliers { Complaint::OfMany } else { Complaint::OfFew };
        let clipped = self.sizes.above(self.grid.bound);
        let clipped_needlessly = self.sizes.above(next.bound) < clipped;
        let is_coarse = self.noise() > TOLERATED_ERROR * self.signal() && next.scale > 1.1 * self.grid.scale;
        // Sites that `next` would clip, or that lie, outweigh the rest: the bound was far too loose.
        let inliers = self.grid.slot.edge(self.sizes.largest_up_to(next.bound));
        let is_swamped = self.signal() > 2.0 * inliers * self.scale() && next.bound + 4 <= self.grid.bound;
        let complaints = [
            clipped_needlessly.then(|| by(clipped)),
            is_coarse.then(|| by(self.sizes.above(0))),
            is_swamped.then_some(Complaint::Swamped),
        ];
        complaints.into_iter().flatten().max()
    }

    /// The least fineness at which a round like this one would meet [`TARGET_ERROR`].
    fn fineness(&self, size: Class) -> u8 {
        // The next grid allows for its own cohort's giants, so leave out what this one's would explain.
        let share = (self.cohort.share(self.counted.total) / self.cohort.dependable_share()).min(1.0);
        let scale = self.noise() / (TARGET_ERROR * share * self.honest_mean_norm(size));
        let steps = scale * f64::from(self.grid.slot.limit);
        (0..u8::MAX).find(|&fineness| half_octaves(fineness.into()) >= steps).unwrap_or(u8::MAX)
    }

    /// A low estimate of the mean's norm, had nothing been clipped or rounded.
    fn honest_mean_norm(&self, size: Class) -> f64 {
        let slot = &self.grid.slot;
        let median = self.sizes.largest_without(u32::MAX).unwrap_or(size);
        let seen = self.signal() / self.scale();
        if self.signal() > self.noise() && seen <= slot.edge(size) {
            return seen * (slot.edge(median - 1) / self.grid.norm_bound()).max(1.0);
        }
        // Rounding or outliers hide the mean. Assume the worst likely case: updates with nothing in common.
        let unrelated = slot.edge(median) / f64::from(self.counted.sites).sqrt();
        unrelated.min(self.norm.max(self.noise()) / self.scale())
    }

    /// A high estimate of the norm of the rounding errors, in steps. Unbiased rounding has a variance of at
    /// most 1/4, and few elements may stray several deviations from their expectation.
    fn noise(&self) -> f64 {
        (self.sizes.sites_per_element() / 4.0).sqrt() * (self.grid.slot.root() + 3.0)
    }

    /// A low estimate of the norm of the sum without rounding, in steps.
    fn signal(&self) -> f64 {
        (self.norm - self.noise()).max(0.0)
    }
}

/// Classes between the sites' size and the widest bound. Norms of few elements have heavy tails, while those
/// of many hardly differ between sites.
fn greatest_slack(len: usize) -> Class {
    match len {
        0..8 => 16,
        8..8192 => 12,
        8192..1_000_000 => 9,
        _ => 6,
    }
}
