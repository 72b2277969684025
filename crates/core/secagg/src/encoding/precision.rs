//! More limbs for the tensors whose step is too small for two words.
//!
//! Each further limb makes a tensor's finest step at least two million times finer, and an update holds nothing smaller
//! than the least float32. So some number of limbs is enough for any step. A tensor gets them after a round that it was too
//! small for, and keeps as many as its step needs.
//!
//! A sum of zeros may be a tensor that nobody moved, or a step that was rounded away. So an upload has a *move mark* for each
//! tensor: a secret random word if the site moved it, and otherwise 0. Nobody can cancel a word that they do not know. A
//! false mark does no more than a tiny step would.

use super::Encoding;
use super::calibration::Precision;
use super::grid::{Grid, ROOM_TO_FALL};
use super::learn::{Count, TOLERATED_ERROR};
use super::noise::{self, BaseModel};
use super::terms::Format;
use crate::inquest::Shape;

/// After the study's `n`th refusal, the limbs are kept for `n - 1` times this many versions. So a site that causes one
/// whenever it can costs a number of rounds that grows only with the root of the study's length.
const HELD_VERSIONS: u32 = 4;

impl Precision {
    /// Compares the mean of each tensor that has limbs with its rounding. `signal` gives a low estimate of the norm of a
    /// tensor's mean, or `None` if it is packed or nobody moved it.
    ///
    /// Returns the precision for the next version, or else the one with which to repeat the round.
    pub fn judge(
        &self,
        base: &impl BaseModel,
        count: &Count,
        signal: impl Fn(usize) -> Option<f64>,
    ) -> Result<Self, Self> {
        let encoding = count.encoding;
        let (mut wanted, mut is_spoiled) = (vec![1; encoding.grids.len()], false);
        for (tensor, grid) in encoding.real_grids() {
            let Some(mut tolerated) = signal(tensor).map(|signal| TOLERATED_ERROR * signal) else { continue };
            // Most steps are far above their rounding, and then the model need not be read.
            if count.limbs_for(grid, tolerated) > 1 {
                tolerated = tolerated.max(rounding_of_weights(base, tensor, grid));
            }
            wanted[tensor] = count.limbs_for(grid, tolerated);
            is_spoiled |= count.error_with(grid, self.limbs(tensor)) > tolerated;
        }
        if !is_spoiled {
            let held_versions = self.held_versions.saturating_sub(1);
            let more_limbs = if held_versions > 0 { self.at_least(wanted) } else { beyond_the_first(wanted) };
            return Ok(Self { more_limbs, held_versions, refusals: self.refusals });
        }
        // A hostile site could pick another tensor for each attempt. So from the second refusal on, all get enough for any step.
        for (tensor, grid) in encoding.real_grids().filter(|_| self.refusals > 0) {
            wanted[tensor] = count.limbs_for(grid, rounding_of_weights(base, tensor, grid));
        }
        Err(Self {
            more_limbs: self.at_least(wanted),
            refusals: self.refusals.saturating_add(1),
            held_versions: self.refusals.saturating_mul(HELD_VERSIONS),
        })
    }

    /// The precision for a round that is repeated because one word was too coarse. Its steps are small, and it should not be
    /// repeated once more for that. So each packable tensor gets the limbs that its reports call for. The others have no
    /// reports, but are a small part of the model, and get a second limb.
    pub fn for_small_steps(self, count: &Count) -> Self {
        let mut reports = count.tensors.iter();
        let limbs = |grid: &Grid| match grid.packing.and_then(|_| reports.next()) {
            Some(reports) if reports.mean_if_unrelated() == 0.0 => 1,
            Some(reports) => count.limbs_for(grid, TOLERATED_ERROR * reports.mean_if_unrelated()),
            None => 1 + u8::from(grid.extent.is_real()),
        };
        Self { more_limbs: self.at_least(count.encoding.grids.iter().map(limbs).collect()), ..self }
    }

    fn at_least(&self, limbs: Vec<u8>) -> Vec<u8> {
        beyond_the_first((0..).zip(limbs).map(|(tensor, limbs)| limbs.max(self.limbs(tensor))).collect())
    }
}

impl Count<'_> {
    /// A high estimate of the norm of the rounding errors in a floating-point tensor's mean, if it had so many limbs.
    fn error_with(&self, grid: &Grid, limbs: u8) -> f64 {
        let scales = self.encoding.scales;
        let share = scales.cohort.share(self.counted.total);
        grid.error_in_steps(self.counted.sites) / (scales.steps_per_unit(grid, limbs) * share)
    }

    /// The fewest limbs that keep it well below the `tolerated` error.
    fn limbs_for(&self, grid: &Grid, tolerated: f64) -> u8 {
        (1..Shape::MOST_LIMBS)
            .find(|&limbs| ROOM_TO_FALL * self.error_with(grid, limbs) <= tolerated)
            .unwrap_or(Shape::MOST_LIMBS)
    }
}

impl Encoding {
    fn real_grids(&self) -> impl Iterator<Item = (usize, &Grid)> {
        self.grids.iter().enumerate().filter(|(_, grid)| grid.extent.is_real())
    }
}

/// The norm of the error that is accepted in a tensor however small its step. It is at most half a step of the number
/// format in each weight, which saving the model rounds away anyway. A half-precision tensor is held to float32's.
///
/// The error is as large in the smallest weight as in any other, so that weight decides.
fn rounding_of_weights(base: &impl BaseModel, tensor: usize, grid: &Grid) -> f64 {
    let epsilon = if grid.extent.format == Format::Float64 { f64::EPSILON } else { f32::EPSILON.into() };
    let mut smallest = f64::INFINITY;
    read_weights(base, tensor, grid, |piece| {
        smallest = piece.iter().fold(smallest, |min, it| min.min(it.abs()))
    });
    (epsilon / 4.0 * smallest).max(f64::from(f32::from_bits(1)) / 2.0) * grid.root()
}

fn read_weights(base: &impl BaseModel, tensor: usize, grid: &Grid, mut take: impl FnMut(&[f64])) {
    let mut weights = Vec::new();
    for piece in noise::pieces(grid.len()) {
        weights.resize(piece.len(), 0.0);
        base.read(tensor, piece.start, &mut weights);
        take(&weights);
    }
}

/// Leaves off the zeros at the end, so that the list is empty in most studies.
fn beyond_the_first(limbs: Vec<u8>) -> Vec<u8> {
    let len = limbs.iter().rposition(|&limbs| limbs > 1).map_or(0, |last| last + 1);
    limbs[..len].iter().map(|limbs| limbs - 1).collect()
}
