//! Converts between float32 and the half formats without a branch, so that a loop over a tensor uses vector instructions.
//!
//! The crate `half` gives the same numbers, but for each one it branches or asks which processor this is.

use std::hint::select_unpredictable;

use half::{bf16, f16};

/// The difference between the exponents' biases in float32 and float16, in its place in a float32.
const BIAS: u32 = (127 - 15) << 23;
/// The fraction of a float32 has this many more bits.
const DROPPED_BITS: u32 = 13;
/// The step between the subnormal numbers of float16.
const LEAST_STEP: f32 = 1.0 / (1 << 24) as f32;

#[inline(always)]
pub(crate) fn widen_float16(value: f16) -> f32 {
    let (sign, magnitude) = (u32::from(value.to_bits() & 0x8000) << 16, u32::from(value.to_bits() & 0x7fff));
    let normal = (magnitude << DROPPED_BITS) + select_unpredictable(magnitude < 0x7c00, BIAS, 2 * BIAS);
    let subnormal = (magnitude.cast_signed() as f32 * LEAST_STEP).to_bits();
    f32::from_bits(sign | select_unpredictable(magnitude < 0x400, subnormal, normal))
}

/// Rounds to the nearest, and ties to even. `value` must be NaN or within the format's finite range.
#[inline(always)]
pub(crate) fn to_float16(value: f32) -> f16 {
    let (sign, magnitude) = (value.to_bits() >> 16 & 0x8000, value.abs().to_bits());
    let normal = drop_bits(magnitude.wrapping_sub(BIAS), DROPPED_BITS);
    // The last bit of a float32 near a half is worth the least step.
    let subnormal = (value.abs() + 0.5).to_bits().wrapping_sub(0.5f32.to_bits());
    let finite = select_unpredictable(magnitude < BIAS + (1 << 23), subnormal, normal);
    f16::from_bits((sign | select_unpredictable(value.is_nan(), 0x7e00, finite)) as u16)
}

#[inline(always)]
pub(crate) fn widen_bfloat16(value: bf16) -> f32 {
    f32::from_bits(u32::from(value.to_bits()) << 16)
}

/// Rounds to the nearest, and ties to even.
#[inline(always)]
pub(crate) fn to_bfloat16(value: f32) -> bf16 {
    let bits = value.to_bits();
    bf16::from_bits(select_unpredictable(value.is_nan(), bits >> 16 | 0x40, drop_bits(bits, 16)) as u16)
}

#[inline(always)]
fn drop_bits(bits: u32, count: u32) -> u32 {
    bits.wrapping_add((1 << (count - 1)) - 1 + (bits >> count & 1)) >> count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_half_and_every_tie_is_converted_as_the_library_does_it() {
        let same =
            |ours: f32, theirs: f32| ours.to_bits() == theirs.to_bits() || ours.is_nan() && theirs.is_nan();
        for bits in 0..=u16::MAX {
            let (half, brain) = (f16::from_bits(bits), bf16::from_bits(bits));
            assert!(same(widen_float16(half), half.to_f32()) && same(widen_bfloat16(brain), brain.to_f32()));
            let tie = (half.to_f32() + f16::from_bits(bits.wrapping_add(1)).to_f32()) / 2.0;
            let centres =
                [half.to_f32(), tie, brain.to_f32(), f32::from_bits(u32::from(bits) << 16 | 0x8000)];
            for value in centres.into_iter().flat_map(|it| [it.next_down(), it, it.next_up()]) {
                assert!(same(to_bfloat16(value).to_f32(), bf16::from_f32(value).to_f32()), "{value:e}");
                if value.is_nan() || value.abs() <= f16::MAX.to_f32() {
                    assert!(same(to_float16(value).to_f32(), f16::from_f32(value).to_f32()), "{value:e}");
                }
            }
        }
    }
}
