//! Rounds the turned pieces of an update to narrow words and to samples.

use std::ops::Range;

use multiversion::multiversion;

use super::Upload;
use crate::grid::Grid;
use crate::role::Role;
use crate::rounding::{Elements, Random, round, rounded};
use crate::turning::{Float, Floats};

/// A float32 has this many significant bits. In words that are no wider, the rounding alone hides the gaps between such floats.
const NARROW_BITS: usize = f32::MANTISSA_DIGITS as usize;

/// Whether an array is [rounded narrowly](Upload::round_narrowly). A finer unit would show the gaps between the turned floats,
/// and through them one site's values, so those then get format noise of their own.
pub(super) fn is_narrow(grid: &Grid) -> bool {
    grid.role == Role::NarrowPiece && grid.width.bits() <= NARROW_BITS
}

impl Upload<'_> {
    /// Appends the samples of the piece with this index. They have the proof's unit.
    pub(super) fn sample(&self, index: usize, samples: &mut Vec<i64>) {
        let (encoding, prepared) = (self.encoding, &self.measured.prepared);
        let (piece, array) = (encoding.cut.pieces()[index], encoding.grids.of_piece(index));
        let (places, mut room) = (encoding.rotation.places(index, piece), Vec::new());
        let (mut update, mut random, mut noise) = (vec![0.0; places.len()], Vec::new(), None);
        for (value, &place) in update.chunks_mut(1).zip(&places) {
            noise = Some(prepared.turned.read(piece, place..place + 1, value));
            random.push(prepared.surveyed.noise_words.words(array, place, 1, &mut room)[0]);
        }
        let (old, noise) = (vec![0.0; places.len()], noise.expect("every piece has samples"));
        let row = encoding.grids.arrays.len() + index;
        let words = self.measured.rounding_words.words(row, 0, 2 * places.len(), &mut room);
        let ((offsets, coins), start) = (words.split_at(places.len()), samples.len());
        samples.resize(start + places.len(), 0);
        let scale = self.multiplier() / encoding.sample_unit(piece.tensor);
        round(
            Elements { update: &update, old: &old, random: &random, noise },
            scale,
            offsets,
            &mut samples[start..],
        );
        // Samples of zero say that a piece needs no words. But one that moved can be zero in every sampled place.
        let mark = i64::from((prepared.turned.measures[index].peak > 0.0) & (self.multiplier() > 0.0));
        for (sample, coin) in samples[start..].iter_mut().zip(coins) {
            *sample += mark * i64::from(coin[0] & 2) - mark;
        }
    }

    /// Writes the true integers in these places of a piece that [is narrow](is_narrow).
    pub(super) fn round_narrowly<I: Integer>(
        &self,
        array: usize,
        places: Range<usize>,
        room: &mut Vec<u8>,
        integers: &mut [I],
    ) {
        let (grids, cut) = (&self.encoding.grids, &self.encoding.cut);
        let piece = cut.pieces()[grids.piece_of(array).expect("only pieces are narrow")];
        let offsets = self.measured.rounding_words.words(array, places.start, places.len(), room);
        let scale = self.multiplier() / grids.arrays[array].unit;
        match &self.measured.prepared.turned.tensors[piece.tensor] {
            Floats::Single(values) => round_floats(&values[piece.first..][places], offsets, scale, integers),
            Floats::Double(values) => round_floats(&values[piece.first..][places], offsets, scale, integers),
        }
    }
}

/// A plan may have units that are far too fine. The word must then still be the true integer's, with all its digits filled.
/// If it were constant for a large site, a lying coordinator could take that site out of the sum and read the others.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round_floats<T: Float, I: Integer>(values: &[T], offsets: &[Random], scale: f64, integers: &mut [I]) {
    for (integer, (&value, &offset)) in integers.iter_mut().zip(values.iter().zip(offsets)) {
        let value = value.into() * scale;
        *integer = I::holding(rounded(value, T::GRAIN * value.abs(), offset));
    }
}

pub(super) trait Integer {
    fn holding(integer: i64) -> Self;
}

impl Integer for i64 {
    #[inline(always)]
    fn holding(integer: i64) -> Self {
        integer
    }
}

/// One that does not fit keeps its word, and is at least `2^30`, so it never looks small.
impl Integer for i32 {
    #[inline(always)]
    fn holding(integer: i64) -> Self {
        let low = integer as i32;
        if i64::from(low) == integer { low } else { low & ((1 << NARROW_BITS) - 1) | 1 << 30 }
    }
}
