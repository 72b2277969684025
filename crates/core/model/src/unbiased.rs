//! Stochastic rounding of a new version's float16 and bfloat16 values.
//!
//! A mean update is often less than half a step of these formats, so rounding to the nearest value would lose it in every
//! version. Each value therefore goes up or down at random, with the chances that keep its mean. The randomness is public,
//! so that replicas and sites arrive at the same bits. See `journal/bug-half-formats-lose-training.md`.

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
        for ((change, old), place) in change.iter_mut().zip(self.values(old)).zip(first..) {
            let wanted = old + *change;
            let exponent = (wanted.abs().to_bits() >> 52) as i32 - 1023;
            let spacing = power_of_two(exponent.max(least_exponent) - fraction_bits);
            *change = (wanted / spacing + seed.uniform(place)).floor() * spacing - old;
        }
    }
}

/// Bits that look random, by the finalizer of SplitMix64.
pub(crate) fn scramble(number: u64) -> u64 {
    let mut bits = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
