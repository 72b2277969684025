//! The key of the rows' hash, and the bounds that set its width.

use std::ops::Range;

use crate::parts::{Label, Scalar};

use crate::bands::{DEGREE, Layout, STEPS};
use crate::ring::combine::Factors;

/// A sum of independent terms is beyond this many standard deviations with a chance below 2^-161.
const DEVIATIONS: u128 = 15;

/// A polynomial `A_j` for each block of a row. It is hashed from the round's context, so that nobody who shapes an
/// update can know it. An update that lined up with it would make an honest proof fail, and so tell on the site.
#[derive(Clone, Copy)]
pub(crate) struct Key {
    seed: [u8; 32],
    /// The signed bits of each coefficient.
    pub bits: u32,
}

impl Key {
    pub fn new(layout: &Layout, context: &[u8; 32]) -> Self {
        Self { seed: Label::RingKey.digest(&[layout.digest(), context]), bits: key_bits(layout) }
    }

    /// The coefficients of `A_j`, the lowest first.
    pub fn block(&self, block: usize) -> Vec<i128> {
        self.coefficients(&self.bytes(block)).collect()
    }

    /// The value of each of these `A_j` at the point whose powers are given.
    pub fn at(&self, blocks: Range<usize>, powers: &[Scalar]) -> Vec<Scalar> {
        if self.bits <= i64::BITS {
            let mut powers = Factors::new(powers);
            blocks
                .map(|block| powers.dot(self.coefficients(&self.bytes(block)).map(|it| it as i64)))
                .collect()
        } else {
            let mut powers = Factors::new(powers);
            blocks.map(|block| powers.dot(self.coefficients(&self.bytes(block)))).collect()
        }
    }

    /// Zeros follow, so that each coefficient can be read as a whole integer.
    fn bytes(&self, block: usize) -> Vec<u8> {
        let len = DEGREE * self.bits.div_ceil(8) as usize;
        let (mut bytes, mut stream) =
            (vec![0; len + size_of::<i128>()], blake3::Hasher::new_keyed(&self.seed).finalize_xof());
        stream.set_position((block * len) as u64);
        stream.fill(&mut bytes[..len]);
        bytes
    }

    fn coefficients(&self, bytes: &[u8]) -> impl Iterator<Item = i128> {
        let (each, half) = (self.bits.div_ceil(8) as usize, 1i128 << (self.bits - 1));
        (0..DEGREE).map(move |power| {
            let word = i128::from_le_bytes(bytes[each * power..].as_chunks().0[0]);
            ((word ^ half) & (2 * half - 1)) - half
        })
    }
}

/// `L`, the limit on the mixture's squares. An honest mixture is above it with a chance below 2^-128. The hash binds a
/// prover only because of this limit, so nothing that a prover says may go into it.
pub(crate) fn mixture_limit(layout: &Layout) -> u128 {
    layout.most_squares() << 14
}

/// The signed bits of an honest mixture's entries. A challenge's coefficients have a variance of 2.
pub(crate) fn mixture_bits(layout: &Layout) -> u32 {
    signed_bits(((2 * STEPS * layout.rows()) as u128) << (2 * layout.value_bits() - 2))
}

/// The signed bits of an honest hash's coefficients. The key's have a variance of a twelfth of their range's square.
pub(crate) fn hash_bits(layout: &Layout) -> u32 {
    signed_bits(most_row_squares(layout).div_ceil(12)) + key_bits(layout)
}

/// The widest limbs of the key under which a prover's rounding errors have a standard deviation of at most 1/64. An error
/// of a half would make its proof fail. They grow with the row's norm, and with the root of the number of blocks that are
/// added up. The transforms themselves count as 84 blocks.
pub(crate) fn provers_limb_bits(layout: &Layout) -> u32 {
    (100 - bits_of(most_row_squares(layout) * (layout.blocks() as u128 + 84))) / 2
}

/// A false proof or sum needs two rows with one hash, whose difference has a squared norm of at most 2^20 times the
/// mixture's limit. The first width keeps lattice reduction from finding them, in under 2^128 steps. The second rules
/// out `(A_1, -A_0)`, which always hashes to zero.
pub(crate) fn key_bits(layout: &Layout) -> u32 {
    let squared_norm_bits = 20 + bits_of(mixture_limit(layout));
    squared_norm_bits.pow(2).div_ceil(176).max(squared_norm_bits / 2 + 2)
}

/// `log2(number)`, rounded up.
pub(crate) fn bits_of(number: u128) -> u32 {
    number.next_power_of_two().ilog2()
}

fn most_row_squares(layout: &Layout) -> u128 {
    ((layout.blocks() * DEGREE) as u128) << (2 * layout.value_bits() - 2)
}

fn signed_bits(variance: u128) -> u32 {
    bits_of(DEVIATIONS * (variance.isqrt() + 1)) + 1
}
