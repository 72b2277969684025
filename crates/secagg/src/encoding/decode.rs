//! The coordinator's side: judge the unmasked sum, and turn it into the mean in place.

use std::fmt;

use rayon::prelude::*;

use super::calibration::Learned;
use super::census::{Census, Sizes};
use super::grid::{Grid, LOW_BITS, signed};
use super::repair::repair;
use super::review::{Complaint, Review};
use super::{Calibration, Encoding, Weights};
use crate::inquest::Bounds;

/// What the sum of a round's uploads amounts to.
#[derive(Clone, PartialEq)]
pub enum Verdict {
    /// Save the version, and `next` with it.
    Good {
        /// The weighted mean of the counted sites' updates, after clipping.
        mean: Vec<f32>,
        /// The sum of their extra words.
        extra: Vec<u32>,
        next: Calibration,
        /// How many sites had any tensor clipped.
        clipped_sites: u32,
        /// Honest sites cannot have made the sum, and it was cut down to one that they could. Hold an inquest.
        repaired: bool,
    },
    /// The scales did not suit the updates. Abort the round, and run the next with `next`.
    Recalibrate {
        next: Calibration,
        /// A few sites outweighed the rest. They may only have been clipped, or they may have ignored their bounds.
        swamped: bool,
    },
    /// Sites that follow the protocol cannot have made this sum. Abort the round, and hold an inquest.
    Garbage,
}

impl Encoding {
    /// Judges the sum of the `counted` sites' [votes](Self::vote_words), while their updates are still masked. Returns
    /// the calibration with which to repeat the round, if more than `outliers` sites were clipped needlessly.
    ///
    /// Votes that honest sites cannot have made are left for [`Self::decode`] to find.
    pub fn review_votes(&self, votes: &[u32], counted: Weights, outliers: u32) -> Option<Calibration> {
        let census = Census::read(votes, counted.sites);
        census.clipped_sites?;
        let review = |(index, (grid, sizes)): (usize, (_, Option<_>))| {
            // The sum's norm is not known. An infinite one makes the review assume updates with nothing in common,
            // and find no fault with the precision.
            let tally =
                Tally { grid, sizes: sizes?, norm: f64::INFINITY, counted, cohort: self.cohort, outliers };
            Some(tally.review(self.calibration.tensor(index)))
        };
        let reviews: Vec<_> =
            self.grids.iter().zip(census.tensors).enumerate().map(review).collect::<Option<_>>()?;
        let is_of_many = reviews.iter().any(|review| review.complaint == Some(Complaint::OfMany));
        (is_of_many && self.hears_complaints()).then(|| Calibration {
            tensors: reviews.iter().map(|review| review.learned).collect(),
            truce: self.calibration.truce,
            streak: self.calibration.streak + 1,
            guard: None,
        })
    }

    /// Judges `sum`, the unmasked sum of the `counted` sites' words. Up to `outliers` of them may lie about
    /// their sizes, or be far larger than the rest, without moving the bounds. The verdict does not depend on the number of threads.
    pub fn decode(&self, mut sum: Vec<u32>, counted: Weights, outliers: u32) -> Verdict {
        let in_cohort = counted.sites <= self.cohort.sites && counted.total <= self.cohort.total;
        if sum.len() != self.words() || !counted.is_possible() || !in_cohort {
            return Verdict::Garbage;
        }
        let (reviews, clipped_sites) = self.review(&sum, counted, outliers);
        let repaired = clipped_sites.is_none() || reviews.iter().any(Result::is_err);
        if repaired && (self.calibration.guard.is_none() || self.is_beyond_repair(&sum, counted)) {
            return Verdict::Garbage;
        }
        let Calibration { truce, streak, .. } = self.calibration;
        let learned = |(index, review): (usize, &Result<Review, _>)| match review {
            Ok(review) => review.learned,
            Err(_) => self.calibration.tensor(index).unwrap_or(Learned::IDLE),
        };
        let tensors = reviews.iter().enumerate().map(learned).collect();
        if let Some(complaint) = self.heard(&reviews).filter(|_| !repaired) {
            let truce = if complaint == Complaint::OfMany { truce } else { TRUCE_VERSIONS };
            return Verdict::Recalibrate {
                next: Calibration { tensors, truce, streak: streak + 1, guard: None },
                swamped: complaint == Complaint::Swamped,
            };
        }
        for (grid, review) in self.grids.iter().zip(&reviews) {
            if let Err(Limits { largest, norm }) = *review {
                repair(grid, &mut sum, counted.sites, largest, norm);
            }
        }
        let extra = sum[self.value_words()..self.vote_words().start].to_vec();
        let next = Calibration { tensors, truce: truce.saturating_sub(1), streak: 0, guard: None };
        let clipped_sites = clipped_sites.unwrap_or(counted.sites);
        Verdict::Good { mean: self.mean(sum, counted), extra, next, clipped_sites, repaired }
    }

    /// Each tensor's review, or the limits that it should have kept; and the number of clipped sites, if it can be.
    fn review(
        &self,
        sum: &[u32],
        counted: Weights,
        outliers: u32,
    ) -> (Vec<Result<Review, Limits>>, Option<u32>) {
        let census = Census::read(&sum[self.vote_words()], counted.sites);
        let tensors = self.grids.par_iter().zip(census.tensors).enumerate();
        let reviews = tensors.map(|(index, (grid, sizes))| {
            let limits = Limits::new(grid, sizes, counted, self.cohort);
            let (sizes, (norm, largest)) = sizes.zip(measure(grid, sum, counted.sites)).ok_or(limits)?;
            let tally = Tally { grid, sizes, norm, counted, cohort: self.cohort, outliers };
            let is_possible = largest <= limits.largest && norm <= limits.norm;
            is_possible.then(|| tally.review(self.calibration.tensor(index))).ok_or(limits)
        });
        (reviews.collect(), census.clipped_sites)
    }

    /// The complaint that has the round run again, if any.
    fn heard(&self, reviews: &[Result<Review, Limits>]) -> Option<Complaint> {
        let complaint = reviews.iter().flatten().filter_map(|review| review.complaint).max();
        let is_heard = |&complaint: &Complaint| complaint == Complaint::OfMany || self.calibration.truce == 0;
        complaint.filter(is_heard).filter(|_| self.hears_complaints())
    }

    /// Class words can be forged, so a guarded round hears no complaint once the study has its first calibration.
    fn hears_complaints(&self) -> bool {
        let Calibration { ref tensors, streak, guard, .. } = self.calibration;
        streak < LONGEST_STREAK && (guard.is_none() || tensors.is_empty())
    }

    /// Whether the elements are so large that whoever made them will fail an inquest, however they share it out.
    fn is_beyond_repair(&self, sum: &[u32], counted: Weights) -> bool {
        measure_words(&sum[..self.parameters()]).0.sqrt() > 1.5 * Bounds::SLACK * self.element_norm(counted)
    }

    fn mean(&self, mut sum: Vec<u32>, counted: Weights) -> Vec<f32> {
        for grid in &self.grids {
            let step = 1.0 / (grid.scale * self.cohort.share(counted.total));
            let float = |steps: f64| ((steps * step) as f32).to_bits();
            if grid.slot.low.is_some() {
                let mean: Vec<u32> = grid.slot.steps(&sum).map(|steps| float(steps as f64)).collect();
                sum[grid.slot.high.clone()].copy_from_slice(&mean);
            } else {
                sum[grid.slot.high.clone()].par_chunks_mut(CHUNK).for_each(|chunk| {
                    chunk.iter_mut().for_each(|word| *word = float(word.cast_signed().into()));
                });
            }
        }
        sum.truncate(self.parameters());
        bytemuck::cast_vec(sum)
    }
}

impl fmt::Debug for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Good { clipped_sites, .. } => write!(f, "Good({clipped_sites} sites clipped)"),
            Self::Recalibrate { next, .. } => write!(f, "Recalibrate({next:?})"),
            Self::Garbage => f.write_str("Garbage"),
        }
    }
}

/// A few sites can cost the study one round in this many, at most.
const TRUCE_VERSIONS: u8 = 16;

/// After this many recalibrations in a row a version is saved regardless, so that they can never stall a study.
const LONGEST_STREAK: u8 = 3;

/// Words that one thread takes at a time. It is fixed, so that sums of floats keep their order.
const CHUNK: usize = 1 << 16;

/// All that a round showed about one tensor.
pub(super) struct Tally<'a> {
    pub grid: &'a Grid,
    pub sizes: Sizes<'a>,
    /// Of the sum, in steps.
    pub norm: f64,
    pub counted: Weights,
    pub cohort: Weights,
    pub outliers: u32,
}

impl Tally<'_> {
    /// Steps of the sum for each unit of the counted sites' mean.
    pub fn scale(&self) -> f64 {
        self.grid.scale * self.cohort.share(self.counted.total)
    }
}

/// What the sites' limits and classes allow of one tensor's sum, in steps.
#[derive(Clone, Copy)]
struct Limits {
    largest: f64,
    norm: f64,
}

impl Limits {
    /// Each site's rounding moves an element by less than a step.
    fn new(grid: &Grid, sizes: Option<Sizes>, counted: Weights, cohort: Weights) -> Self {
        let steps = |sites: Weights| grid.scale * cohort.share(sites.total) * (1.0 + 1e-6);
        let (raised, sites) = (cohort.raise(counted), f64::from(counted.sites));
        let mean_norm = sizes.map_or(grid.norm_bound(), |sizes| greatest_mean_norm(grid, sizes, raised));
        let at_limit = f64::from(grid.slot.limit) * steps(counted);
        Self {
            largest: at_limit.min(grid.norm_bound() * steps(raised)) + sites,
            norm: mean_norm * steps(raised) + sites * grid.slot.root(),
        }
    }
}

/// The mean's norm if all updates point one way, the heaviest sites have the largest, and one more site is at the
/// bound without saying so.
fn greatest_mean_norm(grid: &Grid, sizes: Sizes, counted: Weights) -> f64 {
    let (mut weight_left, mut norm) = (counted.total, 0.0);
    for class in std::iter::once(grid.bound).chain(sizes.descending()) {
        let weight = weight_left.min(counted.heaviest.into());
        norm += counted.share(weight) * grid.slot.edge(class.min(grid.bound));
        weight_left -= weight;
    }
    norm
}

/// The norm and the largest magnitude of a tensor's sum, in steps. `None` if its low limbs are too large.
fn measure(grid: &Grid, sum: &[u32], sites: u32) -> Option<(f64, f64)> {
    let (squares, largest) = if let Some(low) = grid.slot.low.clone() {
        let most = i64::from(sites) << (LOW_BITS - 1);
        if sum[low].iter().any(|&limb| signed(limb).abs() > most) {
            return None;
        }
        magnitudes(grid.slot.steps(sum).map(|steps| steps as f64))
    } else {
        measure_words(&sum[grid.slot.high.clone()])
    };
    Some((squares.sqrt(), largest))
}

fn measure_words(words: &[u32]) -> (f64, f64) {
    let part = |chunk: &[u32]| magnitudes(chunk.iter().map(|word| word.cast_signed().into()));
    let parts: Vec<_> = words.par_chunks(CHUNK).map(part).collect();
    parts.into_iter().fold((0.0, 0.0), merge)
}

/// The sum of squares and the largest magnitude.
fn magnitudes(values: impl Iterator<Item = f64>) -> (f64, f64) {
    values.map(|value| (value * value, value.abs())).fold((0.0, 0.0), merge)
}

fn merge(a: (f64, f64), b: (f64, f64)) -> (f64, f64) {
    (a.0 + b.0, if a.1 > b.1 { a.1 } else { b.1 })
}
