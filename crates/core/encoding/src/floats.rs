//! Arithmetic on floats that uses vector instructions, and gives the same bits on every machine.

/// Adding this to a float whose magnitude is below 2^51 leaves the nearest integer in its low bits.
const SHIFTER: f64 = (3u64 << 51) as f64;

/// Separate sums for each lane let the compiler use vector instructions without reordering anything.
const LANES: usize = 32;

/// A random word as a number strictly between -1/2 and 1/2.
#[inline(always)]
pub fn centred(random: u32) -> f64 {
    (f64::from(random.cast_signed()) + 0.5) / (1u64 << 32) as f64
}

/// The greater of two numbers. Unlike `f64::max` this ignores no NaN, so it is one vector instruction.
#[inline(always)]
pub fn greater(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

#[inline(always)]
pub fn lesser(a: f64, b: f64) -> f64 {
    if a < b { a } else { b }
}

/// The integer nearest to `value`, whose magnitude is below 2^51, both as an integer and as a float.
#[inline(always)]
pub(crate) fn nearest(value: f64) -> (i64, f64) {
    let shifted = value + SHIFTER;
    (shifted.to_bits().wrapping_sub(SHIFTER.to_bits()).cast_signed(), shifted - SHIFTER)
}

/// The greatest power of two that does not exceed the magnitude of `value`, or 0.
#[inline(always)]
pub(crate) fn power_of_two_in(value: f64) -> f64 {
    f64::from_bits(value.to_bits() & f64::INFINITY.to_bits())
}

/// The largest magnitude, which is not finite if any value is not.
#[inline(always)]
pub fn peak(values: &[f64]) -> f64 {
    // Without their signs, floats order as integers do, with NaN above infinity.
    let magnitudes = values.iter().map(|value| value.to_bits().cast_signed() & i64::MAX);
    f64::from_bits(magnitudes.fold(0, i64::max).cast_unsigned())
}

/// The sum of the squares of the values, each multiplied by `scale` first.
#[inline(always)]
pub fn squares(values: &[f64], scale: f64) -> f64 {
    let square = |value: f64| (value * scale) * (value * scale);
    let (rows, rest) = values.as_chunks::<LANES>();
    let mut sums = [0.0; LANES];
    for row in rows {
        sums.iter_mut().zip(row).for_each(|(sum, &value)| *sum += square(value));
    }
    let folded: [f64; 8] = std::array::from_fn(|it| sums[it] + sums[it + 8] + sums[it + 16] + sums[it + 24]);
    rest.iter().fold(folded.iter().sum(), |sum, &value| sum + square(value))
}
