//! The proof that a residue, less the committed masks, is small modulo 2^32.
//!
//! In each row the residue less the masks is `v + 2^32 carry` over the integers. The site commits to the carry,
//! which fixes a commitment to `v`, and proves with Bulletproofs+ that `v - least`, `most - v` and the shifted carry
//! each have 32 bits. The length rows have [a proof of their own](super::length), which takes the element rows' place.

use std::ops::RangeInclusive;

use curve25519_dalek::{RistrettoPoint, Scalar};

use serde::{Deserialize, Serialize};

use super::length::{self, Length};
use super::projection::{ELEMENT_ROWS, HISTOGRAM_ROWS, ONE_HISTOGRAM};
use super::proof_list::ProofList;
use super::ranges::Width;
use super::{Bounds, Commitments, Projection, ROWS};

/// What a site is asked to prove. `Scope::claim` makes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// See `Probe::residue`.
    pub residue: Projection,
    /// `None` if the inquest asks only about size histograms.
    pub bounds: Option<Bounds>,
    /// Whether the bounds apply to the length rows, and not to the element rows.
    pub(super) is_of_length: bool,
}

/// Shows that a claim is true, and nothing more. The default shows nothing.
///
/// The commitments and proofs for the length rows follow the others in the same lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Smallness {
    pub(super) carries: Commitments,
    pub(super) ranges: ProofList,
}

/// The offset that keeps a carry positive. It is more than any ring has neighbours.
const CARRY_SHIFT: i64 = 1 << 31;

impl Claim {
    /// The rows that must each lie in a range.
    fn ranges(&self) -> Vec<(usize, RangeInclusive<i32>)> {
        let has_range = |row: &usize| !(self.is_of_length && ELEMENT_ROWS.contains(row));
        match self.bounds {
            Some(bounds) => (0..ROWS).filter(has_range).map(|row| (row, bounds.of_row(row))).collect(),
            None => HISTOGRAM_ROWS.map(|row| (row, 0..=ONE_HISTOGRAM)).collect(),
        }
    }

    fn length_bounds(&self) -> Option<Bounds> {
        self.bounds.filter(|_| self.is_of_length)
    }

    pub(super) fn length<'a>(&'a self, binding: &'a [u8; 32]) -> Option<Length<'a>> {
        self.length_bounds().map(|bounds| Length { binding, residue: &self.residue, bounds })
    }
}

impl Smallness {
    /// Checks the proof. Each edge comes with whether the prover is the end that added its mask.
    pub fn holds<'a>(
        &self,
        binding: &[u8; 32],
        claim: &Claim,
        edges: impl IntoIterator<Item = (&'a Commitments, bool)>,
    ) -> bool {
        self.check(binding, claim, edges) == Some(true)
    }

    /// `None` if a list is malformed.
    fn check<'a>(
        &self,
        binding: &[u8; 32],
        claim: &Claim,
        edges: impl IntoIterator<Item = (&'a Commitments, bool)>,
    ) -> Option<bool> {
        let (ranges, length) = (claim.ranges(), claim.length(binding));
        let (of_edge, own) = match length {
            Some(_) => (ROWS + 1, ranges.len() + length::POINTS),
            None => (ranges.len(), ranges.len()),
        };
        let mut masks = vec![RistrettoPoint::default(); of_edge];
        for (commitments, adds) in edges {
            for (total, mask) in masks.iter_mut().zip(commitments.points(of_edge)?) {
                *total += if adds { mask } else { -mask };
            }
        }
        let own = self.carries.points(own)?;
        let (carries, more_points) = own.split_at(ranges.len());
        let points = points_in_range(claim, &masks, carries);
        // Each proof is about at least one point. The sender chooses the list's length, so that is checked first.
        let proofs = (self.ranges.len() <= own.len()).then(|| Vec::from_iter(self.ranges.iter()))?;
        let (proofs, more_proofs) = proofs.split_at_checked(Width::proofs_for(points.len()))?;
        let is_short = || match length {
            Some(length) => length.holds(masks[ROWS], more_points, more_proofs),
            None => more_proofs.is_empty(),
        };
        Some(Width::Bits32.holds(binding, &points, proofs) && is_short())
    }
}

/// The commitments that must be in range, as the verifier derives them from each row's total of the masks.
fn points_in_range(
    claim: &Claim,
    masks: &[RistrettoPoint],
    carries: &[RistrettoPoint],
) -> Vec<RistrettoPoint> {
    let public = |value: u64| RistrettoPoint::mul_base(&value.into());
    let signed = |value: i32| {
        let magnitude = public(value.unsigned_abs().into());
        if value < 0 { -magnitude } else { magnitude }
    };
    let shift = CARRY_SHIFT.cast_unsigned() << 32;
    let points = claim.ranges().into_iter().zip(carries).flat_map(|((row, range), &carry)| {
        let small = public(u64::from(claim.residue.rows()[row]) + shift) - masks[row] - carry * ring_size();
        [small - signed(*range.start()), signed(*range.end()) - small, carry]
    });
    points.collect()
}

fn ring_size() -> Scalar {
    Scalar::from(1u64 << 32)
}
