//! Applies masks to packed words. A stream's bits are read as packed words too, so a word costs only its own bits.

use std::array::from_fn;

use aes::Block;
use zeroize::Zeroize;

use crate::carry::{Limb, TILE_LIMBS, add_tile, top_bits};
use crate::stream::{Stream, count_from};
use crate::tally::{GROUP, Tally, Tile};
use crate::vector::Words;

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
        if masks.len() >= FEWEST_TO_TALLY && self.limbs_mut().len() >= 4 * TILE_LIMBS {
            self.mask_in_groups(masks, row, first_block);
        } else {
            self.mask_one_by_one(masks, row, first_block);
        }
        self.clear_padding();
    }

    fn mask_one_by_one(&mut self, masks: &[(Stream, Sign)], row: usize, first_block: usize) {
        let (mut carries, mut bits) = (vec![0; masks.len()], Tile::ZEROS);
        self.for_each_tile(row, first_block, |limbs, counters, tops| {
            for ((stream, sign), carry) in masks.iter().zip(&mut carries) {
                stream.encrypt(counters, &mut blocks_of(&mut bits)[..counters.len()]);
                *carry = add_tile(limbs, &bits.0, tops, *sign == Sign::Minus, *carry);
            }
        });
        wipe(&mut bits, Tile::ZEROS);
    }

    fn mask_in_groups(&mut self, masks: &[(Stream, Sign)], row: usize, first_block: usize) {
        let (minus, plus): (Vec<_>, Vec<_>) = masks.iter().partition(|(_, sign)| *sign == Sign::Minus);
        let mut groups = Vec::from_iter(plus.chunks(GROUP).chain(minus.chunks(GROUP)).map(|it| (it, 0)));
        let (mut tally, mut bits, mut carries) = (Tally::ZERO, [Tile::ZEROS; GROUP], [0; _]);
        self.for_each_tile(row, first_block, |limbs, counters, tops| {
            for (group, carry) in &mut groups {
                for ((stream, _), bits) in group.iter().zip(&mut bits) {
                    stream.encrypt(counters, &mut blocks_of(bits)[..counters.len()]);
                }
                let masks = from_fn(|at| if at < group.len() { &bits[at] } else { &Tile::ZEROS });
                *carry = tally.count(masks, tops, group[0].1 == Sign::Minus, *carry);
            }
            tally.move_into(limbs, tops, &mut carries);
        });
        wipe(&mut bits, [Tile::ZEROS; GROUP]);
        wipe(&mut tally, Tally::ZERO);
    }

    /// Gives `mask` each tile's limbs, the cipher's counters for them, and their words' top bits.
    fn for_each_tile(
        &mut self,
        row: usize,
        first_block: usize,
        mut mask: impl FnMut(&mut [Limb], &[Block], &[u64]),
    ) {
        let (width, mut counters) = (self.width().bits(), Tile::ZEROS);
        for (index, limbs) in self.limbs_mut().chunks_mut(TILE_LIMBS).enumerate() {
            let counters = &mut blocks_of(&mut counters)[..limbs.len().div_ceil(2)];
            count_from(row as u64, (first_block + index * TILE_LIMBS / 2) as u64, counters);
            mask(limbs, counters, top_bits(width, index * TILE_LIMBS));
        }
    }
}

const BLOCK_BITS: usize = 128;
/// Fewer masks, or a row of a few tiles, do not repay the work of turning a [`Tally`] into words.
const FEWEST_TO_TALLY: usize = 28;

fn blocks_of(tile: &mut Tile) -> &mut [Block] {
    Block::slice_as_chunks_mut(tile.0.as_flattened_mut()).0
}

/// Clearing one byte at a time, as [`Zeroize`] does, would take as long as several masks.
fn wipe<T>(secret: &mut T, zeros: T) {
    *secret = zeros;
    zeroize::optimization_barrier(secret);
}
