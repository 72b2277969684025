//! The sum of one block of each of a sum's rows, under a node's private factors.

use std::array::from_fn;

use crate::parts::Scalar;
use bytemuck::Zeroable;
use fearless_simd::i32x16;
use fearless_simd::prelude::*;
use fearless_simd_macros::simd;
use rand::{CryptoRng, RngExt};

use super::Line;
use super::fold::{Sums, TOGETHER, add_up};
use crate::bands::{COLUMNS, DEGREE, LANES, LINES, STEPS};

/// The result is cut into signed digits of this many bits. A factor's limbs have twice as many.
pub(crate) const DIGIT_BITS: u32 = 11;
/// The digits are the rows of this many tiles. Their 176 bits hold a sum of 2^11 rows of 24 bits under factors of 132.
pub(crate) const DIGIT_TILES: usize = 2;
/// The lines that one block fills.
const QUARTERS: usize = DEGREE / COLUMNS;
/// The rows that are added together.
const ROWS: usize = 32;

/// A random number of 132 bits, in limbs.
#[derive(Clone, Copy)]
pub(crate) struct Factor([f64; TOGETHER]);

pub(crate) struct Combination {
    /// For each quarter, the rows that are still to be added.
    waiting: Vec<[Line; ROWS]>,
    factors: Vec<[f64; TOGETHER]>,
    /// For each quarter.
    sums: Vec<Sums>,
}

impl Factor {
    pub fn random(rng: &mut dyn CryptoRng) -> Self {
        Self(from_fn(|_| f64::from(rng.random::<u32>() >> (32 - 2 * DIGIT_BITS))))
    }

    pub fn scalar(self) -> Scalar {
        let worth = Scalar::from(1u32 << (2 * DIGIT_BITS));
        self.0.iter().rev().fold(Scalar::ZERO, |high, &limb| high * worth + Scalar::from(limb as u32))
    }
}

impl Combination {
    pub fn new() -> Self {
        Self {
            waiting: vec![[Line::zeroed(); ROWS]; QUARTERS],
            factors: Vec::new(),
            sums: vec![[[0; COLUMNS]; TOGETHER]; QUARTERS],
        }
    }

    /// Adds a tile's rows. Only the low `word_bits` of each word count, as a signed integer.
    #[simd]
    pub fn add<S: Simd>(&mut self, simd: S, tile: &[Line], word_bits: u8, factors: &[Factor]) {
        let (first_row, spare) = (self.factors.len(), 32 - u32::from(word_bits));
        for (lines, rows) in tile.chunks(LINES / QUARTERS).zip(&mut self.waiting) {
            let words = bytemuck::cast_slice::<_, i32>(lines).as_chunks::<{ 16 * LANES }>().0;
            for (index, words) in words.iter().enumerate() {
                let mut vectors = [i32x16::splat(simd, 0); LANES];
                for (vector, words) in vectors.iter_mut().zip(words.as_chunks::<16>().0) {
                    *vector = i32x16::from_slice(simd, words) << spare >> spare;
                }
                // Parting the even places from the odd ones three times leaves one row in each vector.
                for _ in 0..LANES.ilog2() {
                    let before = vectors;
                    for pair in 0..LANES / 2 {
                        (vectors[pair], vectors[LANES / 2 + pair]) =
                            before[2 * pair].deinterleave(before[2 * pair + 1]);
                    }
                }
                for (row, vector) in rows[first_row..][..LANES].iter_mut().zip(vectors) {
                    vector.store_slice(&mut row.0[16 * index..][..16]);
                }
            }
        }
        self.factors.extend(factors.iter().map(|factor| factor.0));
        if self.factors.len() == ROWS {
            self.add_waiting(simd);
        }
    }

    /// Writes the digits of the sum as the rows of some tiles, the lowest first, and starts again from zero.
    #[simd]
    pub fn take<S: Simd>(&mut self, simd: S, tiles: &mut [Line]) {
        self.add_waiting(simd);
        for (quarter, sums) in self.sums.iter_mut().enumerate() {
            let (mut rest, mut digits) = ([0i64; COLUMNS], [[0; COLUMNS]; DIGIT_TILES * LANES]);
            for (index, digits) in digits.iter_mut().enumerate() {
                if let Some(sums) = sums.get_mut(index / 2).filter(|_| index % 2 == 0) {
                    rest.iter_mut()
                        .zip(sums)
                        .for_each(|(rest, sum)| *rest = rest.wrapping_add(std::mem::take(sum)));
                }
                for (digit, rest) in digits.iter_mut().zip(&mut rest) {
                    *digit = (*rest as i32) << (32 - DIGIT_BITS) >> (32 - DIGIT_BITS);
                    *rest = rest.wrapping_add(1 << (DIGIT_BITS - 1)) >> DIGIT_BITS;
                }
            }
            for (tile, digits) in tiles.chunks_mut(LINES).zip(digits.as_chunks::<LANES>().0) {
                let places = bytemuck::cast_slice_mut::<_, [i32; LANES]>(tile);
                for (column, place) in
                    places[quarter * LINES / QUARTERS * STEPS..][..COLUMNS].iter_mut().enumerate()
                {
                    *place = from_fn(|lane| digits[lane][column]);
                }
            }
        }
    }

    fn add_waiting(&mut self, simd: impl Simd) {
        self.waiting
            .iter()
            .zip(&mut self.sums)
            .for_each(|(rows, sums)| add_up(simd, rows, &self.factors, sums));
        self.factors.clear();
    }
}
