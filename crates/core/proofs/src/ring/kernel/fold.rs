//! Sums of lines under long factors, in limbs of 23 bits.
//!
//! A folded line's limbs are lines again, so the same kernels make the second fold and its products.

use std::array::from_fn;

use crate::parts::{Scalar, Wide};
use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use super::Line;
use super::vectors::{ORIGIN, floats, from_origin};
use crate::bands::COLUMNS;

/// [`Wide::from_limbs`] takes the same.
pub(crate) const LIMB_BITS: usize = 23;
/// The limbs of a tile's fold, which has up to 157 signed bits.
pub(crate) const LIMBS: usize = 7;
/// The limbs of the factors that are multiplied together. They hold a challenge, or half a scalar.
pub(super) const TOGETHER: usize = 6;

/// A factor for each line.
pub(crate) struct Factors([Vec<[f64; TOGETHER]>; 2]);

pub(super) type Sums = [[i64; COLUMNS]; TOGETHER];

impl Factors {
    pub fn new(factors: &[Scalar]) -> Self {
        let limb = |factor: &Scalar, index: usize| {
            let bytes =
                from_fn(|byte| factor.as_bytes().get(LIMB_BITS * index / 8 + byte).copied().unwrap_or(0));
            f64::from(u32::from_le_bytes(bytes) >> (LIMB_BITS * index % 8) & ((1 << LIMB_BITS) - 1))
        };
        let limbs = |factor: &Scalar, first: usize| from_fn(|index| limb(factor, first + index));
        Self([0, TOGETHER].map(|first| factors.iter().map(|factor| limbs(factor, first)).collect()))
    }
}

/// Folds a tile under factors of 128 bits, into [`LIMBS`] lines.
#[simd]
pub(crate) fn fold_to_limbs<S: Simd>(simd: S, tile: &[Line], factors: &Factors, limbs: &mut [Line]) {
    let mut sums = [[0; COLUMNS]; TOGETHER];
    add_up(simd, tile, &factors.0[0], &mut sums);
    let mut carries = [0; COLUMNS];
    for (limb, sums) in limbs.iter_mut().zip(&sums) {
        for ((limb, carry), sum) in limb.0.iter_mut().zip(&mut carries).zip(sums) {
            let sum = sum.wrapping_add(*carry);
            *limb = (sum as i32) << (32 - LIMB_BITS) >> (32 - LIMB_BITS);
            *carry = sum.wrapping_add(1 << (LIMB_BITS - 1)) >> LIMB_BITS;
        }
    }
    limbs[TOGETHER].0.iter_mut().zip(carries).for_each(|(limb, carry)| *limb = carry as i32);
}

/// Folds up to 64 lines of limbs under any factors.
pub(crate) fn fold_to_scalars<S: Simd>(simd: S, lines: &[Line], factors: &Factors) -> Vec<Wide> {
    let mut sums = [[[0; COLUMNS]; TOGETHER]; 2];
    sums.iter_mut().zip(&factors.0).for_each(|(sums, factors)| add_up(simd, lines, factors, sums));
    let limbs = sums.as_flattened();
    (0..COLUMNS).map(|column| Wide::from_limbs(from_fn(|limb| limbs[limb][column]))).collect()
}

/// Adds each limb's sum of up to 32 lines of values, or 64 lines of limbs, to its totals.
#[simd]
pub(super) fn add_up<S: Simd>(simd: S, lines: &[Line], factors: &[[f64; TOGETHER]], totals: &mut Sums) {
    let width = S::f64s::LEN;
    for first in (0..COLUMNS / (2 * width)).map(|pair| 2 * width * pair) {
        let mut sums = [[S::f64s::splat(simd, ORIGIN); 2]; TOGETHER];
        for (line, factor) in lines.iter().zip(factors) {
            let values = [floats(simd, &line.0[first..]), floats(simd, &line.0[first + width..])];
            for (sums, &limb) in sums.iter_mut().zip(factor) {
                *sums = [values[0].mul_add(limb, sums[0]), values[1].mul_add(limb, sums[1])];
            }
        }
        for (totals, sums) in totals.iter_mut().zip(sums) {
            for (totals, sum) in totals[first..][..2 * width].chunks_exact_mut(width).zip(sums) {
                (S::i64s::from_slice(simd, totals) + from_origin::<S>(sum)).store_slice(totals);
            }
        }
    }
}
