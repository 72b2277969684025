//! Stochastic rounding of a new version's float16 and bfloat16 values.
//!
//! A mean update is often less than half a step of these formats, so rounding to the nearest value would lose it in every
//! version. Each value therefore goes up or down at random, with the chances that keep its mean. The randomness is public,
//! so that replicas and sites arrive at the same bits. See `journal/bugs/half-formats-lose-training.md`.

use multiversion::multiversion;
use wardround_encoding::compact::BLOCK;
use wardround_plan::power_of_two;

use crate::DType;

/// Chooses how each element of one version is rounded. It must differ from version to version, or the same elements would
/// lose their steps each time.
///
/// All tensors share it, so two that are equal and get the same step stay equal.
#[derive(Clone, Copy)]
pub(crate) struct Seed(pub u64);

impl Seed {
    /// The seed of the step from the version with this number.
    pub fn after_version(number: u64) -> Self {
        Self(scramble(number))
    }

    /// A number from 0 to below 1 for the element at this place in its tensor.
    #[inline(always)]
    fn uniform(self, place: usize) -> f64 {
        f64::from((scramble(self.0.wrapping_add(place as u64)) >> 32) as u32) * power_of_two(-32)
    }
}

impl DType {
    pub(crate) fn is_half(self) -> bool {
        matches!(self, Self::F16 | Self::BF16)
    }

    /// Moves each `change` so that it leads from the `old` bytes to one of the two nearest values of this type. These are a
    /// tensor's elements from `first` on. Other types than the half ones are left to [`Self::add`].
    pub(crate) fn round_without_bias(self, old: &[u8], change: &mut [f64], first: usize, seed: Seed) {
        if !self.is_half() {
            return;
        }
        let (fraction_bits, least_exponent) = if self == Self::F16 { (10, -14) } else { (7, -126) };
        let (mut values, blocks) =
            ([0.0; BLOCK], change.chunks_mut(BLOCK).zip(old.chunks(BLOCK * self.size())));
        for ((change, old), first) in blocks.zip((first..).step_by(BLOCK)) {
            let values = &mut values[..old.len() / self.size()];
            self.read(old, values);
            round_block(values, change, first, seed, fraction_bits, least_exponent);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round_block(
    old: &[f64],
    change: &mut [f64],
    first: usize,
    seed: Seed,
    fraction_bits: i32,
    least_exponent: i32,
) {
    for (index, (change, &old)) in change.iter_mut().zip(old).enumerate() {
        let wanted = old + *change;
        let exponent = ((wanted.abs().to_bits() >> 52) as i32 - 1023).max(least_exponent) - fraction_bits;
        let steps = wanted * power_of_two(-exponent) + seed.uniform(first.wrapping_add(index));
        *change = steps.floor() * power_of_two(exponent) - old;
    }
}

/// Bits that look random, by the finalizer of SplitMix64.
#[inline(always)]
pub(crate) fn scramble(number: u64) -> u64 {
    let mut bits = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
