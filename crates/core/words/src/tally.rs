//! The sum of many masks over one tile, with most carries put off.
//!
//! Adding packed words costs as much as making a mask. So each bit position first counts how many masks have a one there,
//! with carry-save adders, which need not know where words end (Warren, Hacker's Delight, section 5-1). Only one tile for
//! every eight masks is then added as words.

use multiversion::multiversion;

use crate::carry::{Limb, TILE_LIMBS, add_tile};

/// How many masks are counted at a time.
pub(crate) const GROUP: usize = 8;

/// Scratch space, aligned so that no wide load straddles two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Tile(pub [Limb; TILE_LIMBS]);

pub(crate) struct Tally {
    /// The three lowest binary digits of each position's count.
    digits: [Tile; 3],
    /// A one for each position whose count the last group took past a multiple of eight.
    overflow: Tile,
    /// The packed sum of those overflows, each of which is worth eight times its words.
    eights: Tile,
}

impl Tile {
    pub const ZEROS: Self = Self([[0; 8]; TILE_LIMBS]);
}

impl Tally {
    pub const ZERO: Self = Self { digits: [Tile::ZEROS; 3], overflow: Tile::ZEROS, eights: Tile::ZEROS };

    /// Adds or subtracts eight masks. `carry` is as for [`add_tile`].
    pub fn count(&mut self, masks: [&Tile; GROUP], tops: &[u64], subtracts: bool, carry: u64) -> u64 {
        count_bits(&mut self.digits, &mut self.overflow, masks, subtracts);
        add_tile(&mut self.eights.0, &self.overflow.0, tops, subtracts, carry)
    }

    /// Adds all that was counted to `sum`, and begins again from zero. `carries` is what the call for the tile before left.
    pub fn move_into(&mut self, sum: &mut [Limb], tops: &[u64], carries: &mut [u64; 7]) {
        let (last, steps) = carries.split_last_mut().expect("it has seven");
        for (digit, [shifted, added]) in self.digits.iter_mut().rev().zip(steps.as_chunks_mut().0) {
            *shifted = double(&mut self.eights, tops, *shifted);
            *added = add_tile(&mut self.eights.0, &digit.0, tops, false, *added);
            *digit = Tile::ZEROS;
        }
        *last = add_tile(sum, &self.eights.0, tops, false, *last);
        self.eights = Tile::ZEROS;
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn count_bits(digits: &mut [Tile; 3], overflow: &mut Tile, masks: [&Tile; GROUP], subtracts: bool) {
    // In two's complement, a - b is !(!a + b), and the overflow is then a borrow.
    let flip = if subtracts { u64::MAX } else { 0 };
    let add = |digit: &mut u64, a: u64, b: u64| {
        let carry = *digit & a | (*digit ^ a) & b;
        *digit ^= a ^ b;
        carry
    };
    let [ones, twos, fours] = digits;
    for at in 0..TILE_LIMBS {
        let read = |tile: &Tile| u64::from_le_bytes(tile.0[at]);
        let (mut one, mut two, mut four) = (read(ones) ^ flip, read(twos) ^ flip, read(fours) ^ flip);
        let mut add_four = |first: usize| {
            let a = add(&mut one, read(masks[first]), read(masks[first + 1]));
            let b = add(&mut one, read(masks[first + 2]), read(masks[first + 3]));
            add(&mut two, a, b)
        };
        let (a, b) = (add_four(0), add_four(4));
        overflow.0[at] = add(&mut four, a, b).to_le_bytes();
        ones.0[at] = (one ^ flip).to_le_bytes();
        twos.0[at] = (two ^ flip).to_le_bytes();
        fours.0[at] = (four ^ flip).to_le_bytes();
    }
}

/// Doubles each packed word. `carry` is what the call for the tile before it returned, or 0.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn double(tile: &mut Tile, tops: &[u64], mut carry: u64) -> u64 {
    let last_carry = (u64::from_le_bytes(tile.0[TILE_LIMBS - 1]) & !tops[TILE_LIMBS - 1]) >> 63;
    for (limb, top) in tile.0.iter_mut().zip(tops) {
        let low = u64::from_le_bytes(*limb) & !top;
        *limb = (low << 1 | std::mem::replace(&mut carry, low >> 63)).to_le_bytes();
    }
    last_carry
}
