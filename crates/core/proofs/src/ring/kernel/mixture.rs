//! The mixture `V = Σ_r c_r X_r` of all rows, a block at a time. Each `c_r` is a small polynomial in `x^32`.
//!
//! No sum is above 2^38, so the transform rounds to the right integers whatever the values are.

use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use super::Line;
use super::transform::{Complex, POINTS, ROOTS, backward, outer};
use crate::bands::{DEGREE, LANES, LINES, STEPS};

pub(crate) struct Mixer<S: Simd> {
    /// The challenges' transforms, by band and part.
    challenges: Vec<[Complex<S>; POINTS]>,
    /// For each line.
    sums: Vec<[Complex<S>; POINTS]>,
}

impl<S: Simd> Mixer<S> {
    /// Each band's challenges are laid out as a line of its values is.
    pub fn new(simd: S, challenges: &[Line]) -> Self {
        let zeros = [Complex::zero(simd); POINTS];
        let mut mixer = Self {
            challenges: vec![zeros; challenges.len() * Complex::<S>::PARTS],
            sums: vec![zeros; LINES],
        };
        mixer.transform_challenges(simd, challenges);
        mixer
    }

    /// Adds a tile of this band.
    #[simd]
    pub fn add(&mut self, simd: S, band: usize, tile: &[Line]) {
        let (roots, parts) = (&ROOTS.outer, Complex::<S>::PARTS);
        for (line, sums) in tile.iter().zip(&mut self.sums) {
            for (part, challenge) in self.challenges[band * parts..][..parts].iter().enumerate() {
                outer(
                    simd,
                    roots,
                    line,
                    part,
                    #[inline(always)]
                    |point, number| sums[point] = sums[point].plus_product(number, challenge[point]),
                );
            }
        }
    }

    /// Returns the block's coefficients, the lowest first, and starts again from zero.
    #[simd]
    pub fn take(&mut self, simd: S) -> [i64; DEGREE] {
        let mut block = [0; DEGREE];
        for (line, sums) in self.sums.iter_mut().enumerate() {
            backward(simd, &ROOTS.outer, sums);
            for (step, sum) in sums.iter_mut().enumerate() {
                let [lower, upper] = sum.rounded(1.0 / POINTS as f64);
                block[LINES * step + line] = lower.reduce_sum();
                block[LINES * (POINTS + step) + line] = upper.reduce_sum();
                *sum = Complex::zero(simd);
            }
        }
        block
    }

    #[simd]
    fn transform_challenges(&mut self, simd: S, challenges: &[Line]) {
        for (index, points) in self.challenges.iter_mut().enumerate() {
            let line = &challenges[index / Complex::<S>::PARTS];
            outer(
                simd,
                &ROOTS.outer,
                line,
                index,
                #[inline(always)]
                |point, number| points[point] = number,
            );
        }
    }
}

/// The coefficients from `x^2048` up of `Σ_r c_r h_r` in plain polynomials, for the rows of one band.
#[simd]
pub(crate) fn upper_half<S: Simd>(_: S, challenges: &Line, hashes: &[i128]) -> Vec<i128> {
    /// Floats add up limbs of this many bits exactly, and three of them hold a hash.
    const LIMB_BITS: usize = 40;
    let (mut upper, mut limbs) = (vec![0i128; DEGREE], vec![0.0; DEGREE]);
    for limb in 0..3 {
        let (mut sums, mask) = (vec![0.0f64; DEGREE], if limb == 2 { -1 } else { (1 << LIMB_BITS) - 1 });
        for (lane, hash) in hashes.chunks(DEGREE).enumerate() {
            limbs
                .iter_mut()
                .zip(hash)
                .for_each(|(to, &from)| *to = ((from >> (LIMB_BITS * limb)) as i64 & mask) as f64);
            for (step, totals) in sums.as_chunks_mut::<LINES>().0.iter_mut().enumerate() {
                let mut sums = *totals;
                for (power, limbs) in (step + 1..STEPS).rev().zip(&limbs.as_chunks::<LINES>().0[step + 1..]) {
                    let factor = f64::from(challenges.0[LANES * power + lane]);
                    sums.iter_mut().zip(limbs).for_each(|(sum, limb)| *sum += factor * limb);
                }
                *totals = sums;
            }
        }
        upper.iter_mut().zip(sums).for_each(|(upper, sum)| {
            *upper = upper.wrapping_add(i128::from(sum as i64) << (LIMB_BITS * limb))
        });
    }
    upper
}
