//! Addition of packed words, 64 bits at a time.
//!
//! With the top bit of every word cleared, no carry can pass from one word into the next. The top bits are then put back
//! with an exclusive or (Warren, Hacker's Delight, section 2-18). A word may straddle two *limbs* of 64 bits. Every limb
//! holds a top bit, so a carry that enters a limb never leaves it, and all limbs can be added at once.

use std::sync::OnceLock;

use multiversion::multiversion;

/// 64 bits of a vector, least significant byte first.
pub(crate) type Limb = [u8; 8];

/// The most limbs that are added at a time. They stay in the first-level cache while every mask is applied.
pub(crate) const TILE_LIMBS: usize = 256;

/// The top bits of the words in a tile that begins at this limb of a vector.
pub(crate) fn top_bits(width: usize, first_limb: usize) -> &'static [u64] {
    static PATTERNS: [OnceLock<Vec<u64>>; 64] = [const { OnceLock::new() }; 64];
    let pattern = PATTERNS[width - 1].get_or_init(|| {
        let mut period = vec![0; width];
        for bit in (width - 1..64 * width).step_by(width) {
            period[bit / 64] |= 1 << (bit % 64);
        }
        period.into_iter().cycle().take(TILE_LIMBS + width).collect()
    });
    &pattern[first_limb % width..]
}

/// Adds or subtracts one tile of `words`. `carry` is what the call for the tile before it returned, or 0.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn add_tile(
    sum: &mut [Limb],
    words: &[Limb],
    tops: &[u64],
    subtracts: bool,
    mut carry: u64,
) -> u64 {
    // In two's complement, a - b is !(!a + b).
    let flip = if subtracts { u64::MAX } else { 0 };
    let carry_of = |a: u64, b: u64, top: u64| u64::from(a & !top > !(b & !top));
    // The compiler would use no vector instructions if the loop's own last carry were returned.
    let last = sum.len() - 1;
    let last_carry =
        carry_of(u64::from_le_bytes(sum[last]) ^ flip, u64::from_le_bytes(words[last]), tops[last]);
    for ((sum, word), &top) in sum.iter_mut().zip(words).zip(tops) {
        let (a, b) = (u64::from_le_bytes(*sum) ^ flip, u64::from_le_bytes(*word));
        let entering = std::mem::replace(&mut carry, carry_of(a, b, top));
        let low = (a & !top).wrapping_add(b & !top).wrapping_add(entering);
        *sum = (low ^ ((a ^ b) & top) ^ flip).to_le_bytes();
    }
    last_carry
}
