//! Numbers as words that can be added up without error.
//!
//! A real number becomes a whole number of tiny units, which is cut into limbs of 16 bits. Each limb has a word of its
//! own, so 32,767 sites' limbs add up without a carry. No figure shares a scale with another, so each is accurate by itself.

use num_bigint::{BigInt, Sign};
use num_traits::{FromPrimitive, ToPrimitive};

/// The words for a count, which is below 2^48.
pub(super) const COUNT_WORDS: usize = 3;
/// The words for a total, with room for a count times a value.
pub(super) const TOTAL_WORDS: usize = 14;
/// The words for a sum of squares, with room for a count times a value's square.
pub(super) const SQUARES_WORDS: usize = 26;
/// A value counts in units of 2^-112, and its square in units of 2^-224.
pub(super) const UNIT_BITS: i32 = 112;
/// Values are below this.
pub(super) const VALUE_LIMIT: f64 = (1u128 << 64) as f64;
/// Counts are below this, which leaves room for blurring.
pub(super) const COUNT_LIMIT: u64 = 1 << 47;

const LIMB_BITS: u32 = 16;

/// A finite `value` in units of `2^-bits`.
pub(super) fn to_units(value: f64, bits: i32) -> BigInt {
    BigInt::from_f64((value * 2f64.powi(bits)).round()).expect("measurements are finite")
}

pub(super) fn from_units(units: &BigInt, bits: i32) -> f64 {
    units.to_f64().expect("a few hundred bits fit in a float") / 2f64.powi(bits)
}

/// Appends `count` limbs, lowest first. Those of a negative number are all negative.
pub(super) fn write(number: &BigInt, count: usize, words: &mut Vec<u32>) {
    let (sign, digits) = number.to_u32_digits();
    let limbs = digits.into_iter().flat_map(|digit| [digit & 0xffff, digit >> LIMB_BITS]);
    let signed = limbs.map(|limb| if sign == Sign::Minus { limb.wrapping_neg() } else { limb });
    words.extend(signed.chain(std::iter::repeat(0)).take(count));
}

/// Appends a count and its flag.
pub(super) fn write_cell(count: u64, words: &mut Vec<u32>) {
    write(&count.into(), COUNT_WORDS, words);
    words.push((count > 0).into());
}

/// Takes `count` words from the front of a sum of limbs.
pub(super) fn read(words: &mut &[u32], count: usize) -> Option<BigInt> {
    let limbs = words.split_off(..count)?.iter().rev();
    Some(limbs.fold(BigInt::ZERO, |number, limb| (number << LIMB_BITS) + limb.cast_signed()))
}

/// `None` if it is negative, which only a forged sum can be.
pub(super) fn read_count(words: &mut &[u32]) -> Option<u64> {
    read(words, COUNT_WORDS)?.to_u64()
}
