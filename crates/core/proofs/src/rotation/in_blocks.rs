//! Undoes the rotation of a vector that is too long for memory. It gives the same bits as [`Rotation::undo`].
//!
//! Each stage transforms a few blocks at a time, and hands them to the caller to keep. The shuffle moves nothing, and only
//! notes where each piece is to be read.

use rayon::prelude::*;

use super::{LONGEST_BLOCK, Rotation, SWAPS, Stage, Stream, block_for, hadamard, piece_for};
use crate::rows::Stopped;

/// A vector that need not be in memory.
pub trait Values: Send + Sync {
    /// Fills `values` from the index `first` on.
    fn read(&self, first: usize, values: &mut [f64]) -> Result<(), Stopped>;
}

/// A vector whose rotation has been undone. It takes 4 bytes of memory for every 256 values, beside its blocks.
pub struct Unrotated<B> {
    blocks: Vec<B>,
    block: usize,
    piece: usize,
    /// For each piece of the vector, which piece of the blocks it is.
    sources: Vec<u32>,
}

/// Each takes 8 MiB.
const BLOCKS_AT_ONCE: usize = 6;

impl Rotation {
    /// Undoes the rotation of `len` values. `keep` is given the vector twice over, a block at a time.
    pub fn undo_in_blocks<B: Values>(
        &self,
        len: usize,
        rotated: &dyn Values,
        keep: &(dyn Fn(Vec<f64>) -> Result<B, Stopped> + Sync),
    ) -> Result<Unrotated<B>, Stopped> {
        let [first, second] = &self.stages;
        first.undo_in_blocks(len, &second.undo_in_blocks(len, rotated, keep)?, keep)
    }
}

impl Stage {
    fn undo_in_blocks<B: Values>(
        &self,
        len: usize,
        source: &dyn Values,
        keep: &(dyn Fn(Vec<f64>) -> Result<B, Stopped> + Sync),
    ) -> Result<Unrotated<B>, Stopped> {
        let (block, piece) = (block_for(len).unwrap_or(1), piece_for(len));
        let mut tail = Vec::new();
        if !len.is_multiple_of(block) {
            tail.resize(block, 0.0);
            source.read(len - block, &mut tail)?;
            self.flip(Stream::TailSigns, 0, &mut tail);
            hadamard(&mut tail);
        }
        let tail_start = len - tail.len();
        let undo_block = |&first: &usize| {
            let mut values = vec![0.0; block.min(len - first)];
            let before_tail = tail_start.saturating_sub(first).min(values.len());
            let (before, within) = values.split_at_mut(before_tail);
            source.read(first, before)?;
            within.copy_from_slice(&tail[first.saturating_sub(tail_start)..][..within.len()]);
            if values.len() == block {
                self.flip(Stream::BlockSigns, first / block, &mut values);
                hadamard(&mut values);
            }
            self.flip_first_signs(first, &mut values);
            keep(values)
        };
        // A short vector is not worth waking other threads for.
        let per_thread = if len <= LONGEST_BLOCK { usize::MAX } else { 1 };
        let mut blocks = Vec::new();
        for firsts in Vec::from_iter((0..len).step_by(block)).chunks(BLOCKS_AT_ONCE) {
            let some = firsts.par_iter().with_min_len(per_thread).map(undo_block);
            blocks.extend(some.collect::<Result<Vec<_>, _>>()?);
        }
        let mut sources = Vec::from_iter(0..(len / piece) as u32);
        for first in (0..sources.len()).step_by(SWAPS).rev() {
            self.swaps(first, sources.len()).rev().for_each(|[one, other]| sources.swap(one, other));
        }
        Ok(Unrotated { blocks, block, piece, sources })
    }

    fn flip_first_signs(&self, first: usize, values: &mut [f64]) {
        let (mut stream, mut signs) = (self.stream(Stream::FirstSigns, 0), vec![0; values.len() / 8 + 2]);
        stream.set_position(first as u64 / 8);
        stream.fill(&mut signs);
        for (bit, value) in (first % 8..).zip(values) {
            *value = f64::from_bits(value.to_bits() ^ u64::from(signs[bit / 8] >> (bit % 8)) << 63);
        }
    }
}

impl<B: Values> Values for Unrotated<B> {
    fn read(&self, mut first: usize, mut values: &mut [f64]) -> Result<(), Stopped> {
        while !values.is_empty() {
            let (piece, within) = (first / self.piece, first % self.piece);
            // The values after the last whole piece are not shuffled.
            let at = self.sources.get(piece).map_or(piece, |&source| source as usize) * self.piece + within;
            let count = values.len().min(self.piece - within).min(self.block - at % self.block);
            let (run, rest) = values.split_at_mut(count);
            self.blocks[at / self.block].read(at % self.block, run)?;
            (first, values) = (first + count, rest);
        }
        Ok(())
    }
}

impl Values for Vec<f64> {
    fn read(&self, first: usize, values: &mut [f64]) -> Result<(), Stopped> {
        values.copy_from_slice(&self[first..][..values.len()]);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_give_the_bits_that_the_whole_vector_does() {
        for len in (0..40).chain([4096, 200_001, LONGEST_BLOCK, 7 * LONGEST_BLOCK + 12_345]) {
            let rotation = Rotation::new([len as u8; 32]);
            let mut whole = Vec::from_iter((0..len).map(|at| (at * at % 1009) as f64 - 500.0));
            let (in_blocks, mut read) = (rotation.undo_in_blocks(len, &whole, &Ok).unwrap(), vec![0.0; len]);
            for (first, values) in (0..).step_by(1001).zip(read.chunks_mut(1001)) {
                in_blocks.read(first, values).unwrap();
            }
            rotation.undo(&mut whole);
            assert!(read.iter().zip(&whole).all(|(a, b)| a.to_bits() == b.to_bits()), "{len} values");
        }
    }
}
