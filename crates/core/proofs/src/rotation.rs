//! The random rotation of a round with differential privacy.
//!
//! Sites rotate their updates and leave their noise alone, and the nodes rotate the sum back. Gaussian noise looks the
//! same from every side, but noise that was chosen to be poison ends up pointing in a random direction.

mod in_blocks;

use rayon::prelude::*;

pub use self::in_blocks::{Unrotated, Values};
use crate::hash::Label;

/// An orthogonal map that keeps the number of values. It gives the same bits on every machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rotation {
    /// One stage spreads a value over one block only, and the second spreads that block over all.
    stages: [Stage; 2],
}

/// A shuffle, random signs, and then Hadamard transforms of blocks, each followed by random signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stage {
    seed: [u8; 32],
}

const LONGEST_BLOCK: usize = 1 << 20;
/// Swaps whose positions are drawn together.
const SWAPS: usize = 1 << 12;

/// The streams of a seed.
#[derive(Clone, Copy)]
enum Stream {
    Shuffle,
    FirstSigns,
    BlockSigns,
    TailSigns,
}

impl Rotation {
    /// Nobody may know `seed` before every site of the cohort has pledged its noise. It must be bound into the masks.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { stages: [0, 1].map(|stage| Stage { seed: Label::Rotation.digest(&[&seed, &[stage]]) }) }
    }

    /// A site does this to its clipped update, before rounding it.
    pub fn apply(&self, values: &mut [f64]) {
        self.stages.iter().for_each(|stage| stage.apply(values));
    }

    /// A node does this to the checked sum.
    pub fn undo(&self, values: &mut [f64]) {
        self.stages.iter().rev().for_each(|stage| stage.undo(values));
    }
}

impl Stage {
    fn apply(&self, values: &mut [f64]) {
        let Some(block) = block_for(values.len()) else { return };
        let mut pieces = pieces(values);
        for first in (0..pieces.len()).step_by(SWAPS) {
            self.swaps(first, pieces.len()).for_each(|pair| exchange(&mut pieces, pair));
        }
        self.flip(Stream::FirstSigns, 0, values);
        values.par_chunks_exact_mut(block).enumerate().for_each(|(index, block)| {
            hadamard(block);
            self.flip(Stream::BlockSigns, index, block);
        });
        if let Some(tail) = tail(values, block) {
            hadamard(tail);
            self.flip(Stream::TailSigns, 0, tail);
        }
    }

    fn undo(&self, values: &mut [f64]) {
        let Some(block) = block_for(values.len()) else { return };
        if let Some(tail) = tail(values, block) {
            self.flip(Stream::TailSigns, 0, tail);
            hadamard(tail);
        }
        values.par_chunks_exact_mut(block).enumerate().for_each(|(index, block)| {
            self.flip(Stream::BlockSigns, index, block);
            hadamard(block);
        });
        self.flip(Stream::FirstSigns, 0, values);
        let mut pieces = pieces(values);
        for first in (0..pieces.len()).step_by(SWAPS).rev() {
            self.swaps(first, pieces.len()).rev().for_each(|pair| exchange(&mut pieces, pair));
        }
    }

    /// Some swaps of a Fisher-Yates shuffle.
    fn swaps(&self, first: usize, len: usize) -> impl DoubleEndedIterator<Item = [usize; 2]> + use<> {
        let mut words = vec![[0; 8]; SWAPS.min(len - first)];
        self.fill(Stream::Shuffle, first, words.as_flattened_mut());
        let below =
            |count: usize, word| ((u128::from(u64::from_le_bytes(word)) * count as u128) >> 64) as usize;
        (first..len).zip(words).map(move |(index, word)| [index, below(index + 1, word)])
    }

    fn flip(&self, stream: Stream, index: usize, values: &mut [f64]) {
        let mut signs = vec![0; values.len().div_ceil(8)];
        self.fill(stream, index, &mut signs);
        for (values, signs) in values.chunks_mut(8).zip(signs) {
            for (bit, value) in values.iter_mut().enumerate() {
                *value = f64::from_bits(value.to_bits() ^ u64::from(signs >> bit) << 63);
            }
        }
    }

    fn fill(&self, stream: Stream, index: usize, bytes: &mut [u8]) {
        self.stream(stream, index).fill(bytes);
    }

    fn stream(&self, stream: Stream, index: usize) -> blake3::OutputReader {
        Label::Rotation.hasher(&[&self.seed, &[stream as u8], &(index as u64).to_le_bytes()]).finalize_xof()
    }
}

/// What the shuffle moves. In a long vector it moves up to 256 values together, since each move misses the cache.
fn pieces(values: &mut [f64]) -> Vec<&mut [f64]> {
    values.chunks_exact_mut(piece_for(values.len())).collect()
}

fn piece_for(len: usize) -> usize {
    (len >> 16).clamp(1, 256)
}

fn exchange(pieces: &mut [&mut [f64]], pair: [usize; 2]) {
    // This fails only for a piece that stays where it is.
    if let Ok([one, other]) = pieces.get_disjoint_mut(pair) {
        one.swap_with_slice(other);
    }
}

fn block_for(len: usize) -> Option<usize> {
    Some(LONGEST_BLOCK.min(1 << len.checked_ilog2()?))
}

/// If whole blocks leave values over, one more block ends at the last value. Padding would add noise and bytes.
fn tail(values: &mut [f64], block: usize) -> Option<&mut [f64]> {
    let len = values.len();
    (!len.is_multiple_of(block)).then(|| &mut values[len - block..])
}

/// The Walsh-Hadamard transform, scaled so that it is its own inverse.
fn hadamard(block: &mut [f64]) {
    butterflies(block);
    let scale = (block.len() as f64).sqrt().recip();
    block.iter_mut().for_each(|value| *value *= scale);
}

/// A long block is done half by half, so that most of the work stays in the cache.
fn butterflies(block: &mut [f64]) {
    const IN_CACHE: usize = 1 << 11;
    let mut half = 1;
    if block.len() > IN_CACHE {
        half = block.len() / 2;
        block.chunks_mut(half).for_each(butterflies);
    }
    while half < block.len() {
        for (lower, upper) in block.chunks_mut(2 * half).map(|pair| pair.split_at_mut(half)) {
            lower.iter_mut().zip(upper).for_each(|(a, b)| (*a, *b) = (*a + *b, *a - *b));
        }
        half *= 2;
    }
}
