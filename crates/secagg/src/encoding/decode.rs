//! The coordinator's side: judge the unmasked sum, and turn it into the mean in place.

use std::fmt;

use rayon::prelude::*;

use super::census::{Census, Sizes};
use super::grid::{Grid, LOW_BITS, signed};
use super::review::{Complaint, Review};
use super::{Calibration, Encoding, Weights};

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
    },
    /// The scales did not suit the updates. Abort the round, and run the next with `next`.
    Recalibrate { next: Calibration },
    /// Sites that follow the protocol cannot have made this sum. Abort the round.
    Garbage,
}

impl Encoding {
    /// Judges `sum`, the unmasked sum of the `counted` sites' words. Up to `colluders` of them may lie about
    /// their sizes without moving the bounds. The verdict does not depend on the number of threads.
    pub fn decode(&self, sum: Vec<u32>, counted: Weights, colluders: u32) -> Verdict {
        let Some((reviews, clipped_sites)) = self.review(&sum, counted, colluders) else {
            return Verdict::Garbage;
        };
        let Calibration { truce, streak, .. } = self.calibration;
        let tensors = reviews.iter().map(|review| review.learned).collect();
        let complaint = reviews.iter().filter_map(|review| review.complaint).max();
        let retry = match complaint.filter(|_| streak < LONGEST_STREAK) {
            Some(Complaint::OfMany) => Some(truce),
            Some(Complaint::OfFew) if truce == 0 => Some(TRUCE_VERSIONS),
            _ => None,
        };
        if let Some(truce) = retry {
            return Verdict::Recalibrate { next: Calibration { tensors, truce, streak: streak + 1 } };
        }
        let extra = sum[sum.len() - self.extra_words..].to_vec();
        let next = Calibration { tensors, truce: truce.saturating_sub(1), streak: 0 };
        Verdict::Good { mean: self.mean(sum, counted), extra, next, clipped_sites }
    }

    /// Each tensor's review and the number of clipped sites, or `None` for garbage.
    fn review(&self, sum: &[u32], counted: Weights, colluders: u32) -> Option<(Vec<Review>, u32)> {
        let in_cohort = counted.sites <= self.cohort.sites && counted.total <= self.cohort.total;
        if sum.len() != self.words() || !counted.is_possible() || !in_cohort {
            return None;
        }
        let census = Census::read(&sum[self.value_words()..sum.len() - self.extra_words], counted.sites)?;
        let tensors = self.grids.par_iter().zip(census.tensors).enumerate();
        let reviews = tensors.map(|(index, (grid, sizes))| {
            let (norm, largest) = measure(grid, sum, counted.sites)?;
            let tally = Tally { grid, sizes, norm, counted, cohort: self.cohort, colluders };
            tally.is_possible(largest).then(|| tally.review(self.calibration.tensor(index)))
        });
        Some((reviews.collect::<Option<_>>()?, census.clipped_sites))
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
            Self::Recalibrate { next } => write!(f, "Recalibrate({next:?})"),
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
    pub colluders: u32,
}

impl Tally<'_> {
    /// Steps of the sum for each unit of the counted sites' mean.
    pub fn scale(&self) -> f64 {
        self.grid.scale * self.cohort.share(self.counted.total)
    }

    /// Whether the sum is within what the sites' limits and classes allow. Each site's rounding moves an
    /// element by less than a step.
    fn is_possible(&self, largest: f64) -> bool {
        let (slot, sites) = (&self.grid.slot, f64::from(self.counted.sites));
        let scale = self.scale() * (1.0 + 1e-6);
        largest <= slot.largest_element(self.grid.bound) * scale + sites
            && self.norm <= self.greatest_mean_norm() * scale + sites * slot.root()
    }

    /// The mean's norm if all updates point one way, the heaviest sites have the largest, and one more site
    /// is at the bound without saying so.
    fn greatest_mean_norm(&self) -> f64 {
        let (bound, mut weight_left, mut norm) = (self.grid.bound, self.counted.total, 0.0);
        for class in std::iter::once(bound).chain(self.sizes.descending()) {
            let weight = weight_left.min(self.counted.heaviest.into());
            norm += self.counted.share(weight) * self.grid.slot.edge(class.min(bound));
            weight_left -= weight;
        }
        norm
    }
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
        let part = |chunk: &[u32]| magnitudes(chunk.iter().map(|word| word.cast_signed().into()));
        let parts: Vec<_> = sum[grid.slot.high.clone()].par_chunks(CHUNK).map(part).collect();
        parts.into_iter().fold((0.0, 0.0), merge)
    };
    Some((squares.sqrt(), largest))
}

/// The sum of squares and the largest magnitude.
fn magnitudes(values: impl Iterator<Item = f64>) -> (f64, f64) {
    values.map(|value| (value * value, value.abs())).fold((0.0, 0.0), merge)
}

fn merge(a: (f64, f64), b: (f64, f64)) -> (f64, f64) {
    (a.0 + b.0, if a.1 > b.1 { a.1 } else { b.1 })
}
