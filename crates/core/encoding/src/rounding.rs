//! Random rounding of a site's values to integers. It is unbiased, and zero stays zero.
//!
//! A fine unit has more digits than a value does. If those were left zero, the last digits of the sum would be those of the
//! site whose value is smallest. So they are filled at random, with noise as wide as the *grain*: the gap between the
//! values that this element could have had.

use multiversion::multiversion;
use wardround_plan::{LIFT, power_of_two};
use wardround_words::Stream;
use zeroize::Zeroizing;

use crate::floats::{centred, greater, lesser, nearest};
use crate::noise::Noise;

/// A secret random word, in little-endian bytes.
pub type Random = [u8; 4];

/// Each further digit of a value is this many bits finer than the one before.
pub(crate) const DIGIT_BITS: i32 = 32;

const BASE: f64 = power_of_two(DIGIT_BITS);

/// Some elements of a tensor, with the words that select their format noise.
#[derive(Clone, Copy)]
pub struct Elements<'a> {
    pub update: &'a [f64],
    pub old: &'a [f64],
    pub random: &'a [Random],
    pub noise: Noise,
}

impl Elements<'_> {
    /// Each element with its noise, and its grain, both multiplied by `scale`.
    #[inline(always)]
    pub(crate) fn scaled(self, scale: f64) -> impl Iterator<Item = (f64, f64)> {
        self.update.iter().zip(self.old).zip(self.random).map(move |((&update, &old), &random)| {
            let value = self.noise.add(update, old, u32::from_le_bytes(random)) * scale;
            let of_noise = self.noise.step(update, old) * (scale * power_of_two(-31));
            let grain = greater(of_noise, 4.0 * f64::EPSILON * value.abs());
            (value, lesser(grain, power_of_two(-25) * value.abs()))
        })
    }
}

/// The random words whose seed is this hash.
pub fn stream_of(hasher: &blake3::Hasher) -> Stream {
    let mut seed = Zeroizing::new([0; 16]);
    Zeroizing::new(hasher.finalize_xof()).fill(&mut *seed);
    Stream::new(&seed)
}

/// Rounds elements that have one digit each.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn round(elements: Elements, scale: f64, offsets: &[Random], integers: &mut [i64]) {
    for ((integer, &offset), (value, grain)) in integers.iter_mut().zip(offsets).zip(elements.scaled(scale)) {
        *integer = rounded(value, grain, offset);
    }
}

/// Rounds one value, and fills its digits below the `grain` at random.
#[inline(always)]
pub fn rounded(value: f64, grain: f64, offset: Random) -> i64 {
    let (high, rest) = split(value);
    // Noise that is a whole number of units wide makes rounding to the nearest unbiased.
    let width = greater(lesser(grain, BASE).ceil(), 1.0);
    high.wrapping_add(nearest(rest + width * offset_of(offset)).0)
}

/// What is added to a value before it is rounded to the nearest. It never reaches a half.
#[inline(always)]
pub(crate) fn offset_of(random: Random) -> f64 {
    centred(u32::from_le_bytes(random))
}

/// The random words that a value with so many further digits takes. The first is for the offset of its last digit.
pub(crate) fn random_words(depth: usize) -> usize {
    if depth == 0 { 1 } else { 2 + 2 * depth }
}

/// Writes the digits of one lifted `value`, of which there are at least two. `random` has all its words but the first.
///
/// Each digit is summed by itself. If a value were split by plain rounding, only the heaviest site might have first digits
/// that are not zero, and their sum would be its update. So each digit carries into the one before at random.
pub(crate) fn round_to_digits(
    value: f64,
    mut grain: f64,
    offset: f64,
    random: &[Random],
    digits: &mut [i64],
) {
    let depth = digits.len() - 1;
    let (fills, carries) = random.split_at(depth + 1);
    let (high, _) = split(value / LIFT);
    let mut rest = value - high as f64 * LIFT;
    if grain > LIFT {
        rest += grain.min(BASE * LIFT) * offset_of(fills[depth]);
    }
    for (digit, &fill) in digits[..depth].iter_mut().zip(fills) {
        let (integer, whole) = nearest(rest / LIFT);
        grain = grain.min(LIFT);
        (*digit, rest) = (integer, (rest - whole * LIFT + grain * offset_of(fill)) * BASE);
        grain *= BASE;
    }
    digits[depth] = nearest(rest / LIFT + offset).0;
    digits[0] += high;
    for (index, &random) in carries.iter().enumerate().rev() {
        let carry = (digits[index + 1] + i64::from(u32::from_le_bytes(random))) >> DIGIT_BITS;
        digits[index + 1] -= carry << DIGIT_BITS;
        digits[index] += carry;
    }
}

/// Splits a value of up to 2^63 into the nearest multiple of 2^32, and the exact rest.
#[inline(always)]
fn split(value: f64) -> (i64, f64) {
    let (integer, whole) = nearest(value / BASE);
    (integer << DIGIT_BITS, value - whole * BASE)
}
