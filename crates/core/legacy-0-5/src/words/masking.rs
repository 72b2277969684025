//! Applies masks to packed words. A stream's bits are read as packed words too, so a word costs only its own bits.

use aes::Block;
use zeroize::Zeroize;

use crate::words::carry::{TILE_LIMBS, add_tile, top_bits};
use crate::words::stream::{Stream, count_from};
use crate::words::vector::Words;

/// Whether a mask is added or subtracted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Plus,
    Minus,
}

impl Words {
    /// Applies every mask to these words, which begin at word `first` of the row with this index. Word `j` of a row gets
    /// the bits from `j * width` on of each stream's row.
    ///
    /// Any offset is right, and multiples of 128 are the fastest.
    pub fn mask(&mut self, masks: &[(Stream, Sign)], row: usize, first: usize) {
        let skipped = first % BLOCK_BITS;
        if skipped == 0 {
            return self.mask_from_block(masks, row, first / BLOCK_BITS * self.width().bits());
        }
        let mut longer = Self::zeros(self.width(), skipped + self.len());
        longer.mask(masks, row, first - skipped);
        let mut values = vec![0; self.len()];
        longer.read_signed(skipped, &mut values);
        let mut total = Self::from_signed(self.width(), &values);
        self.add(&total);
        longer.zeroize();
        values.zeroize();
        total.zeroize();
    }

    /// Finishes one tile under every mask before it moves on, so the words cross the memory bus once.
    fn mask_from_block(&mut self, masks: &[(Stream, Sign)], row: usize, first_block: usize) {
        let (width, mut carries) = (self.width().bits(), vec![0; masks.len()]);
        let (mut counters, mut bits) = (Tile::default(), Tile::default());
        let used_bytes = 16 * self.limbs_mut().len().min(TILE_LIMBS).div_ceil(2);
        for (index, limbs) in self.limbs_mut().chunks_mut(TILE_LIMBS).enumerate() {
            let blocks = limbs.len().div_ceil(2);
            let (counters, bits) = (&mut counters.0[..blocks], &mut bits.0[..blocks]);
            count_from(row as u64, (first_block + index * TILE_BLOCKS) as u64, counters);
            let tops = top_bits(width, index * TILE_LIMBS);
            for ((stream, sign), carry) in masks.iter().zip(&mut carries) {
                stream.encrypt(counters, bits);
                let words = Block::slice_as_flattened(bits).as_chunks().0;
                *carry = add_tile(limbs, words, tops, *sign == Sign::Minus, *carry);
            }
        }
        Block::slice_as_flattened_mut(&mut bits.0)[..used_bytes].zeroize();
        self.clear_padding();
    }
}

const BLOCK_BITS: usize = 128;
const TILE_BLOCKS: usize = TILE_LIMBS / 2;

/// Scratch space, aligned so that no wide load straddles two cache lines.
#[repr(align(64))]
struct Tile([Block; TILE_BLOCKS]);

impl Default for Tile {
    fn default() -> Self {
        Self([Block::default(); TILE_BLOCKS])
    }
}
