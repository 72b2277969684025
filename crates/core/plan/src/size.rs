//! Sizes of sums and of their errors, which can lie far below the least float64.

use serde::{Deserialize, Serialize};

/// What a *lifted* size has been multiplied by. The unit for the least float64 step is no float64 itself, but every lifted
/// size is a normal one.
pub const LIFT: f64 = power_of_two(512);

/// A lifted size, to within 3%: the exponent and the first five bits of its float64. Replicated state holds no floats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Size(pub u16);

/// The lifted L2 norm and largest magnitude of a piece of one tensor's mean. Nodes that each hold some rows of a sum
/// exchange these.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PieceSize {
    pub tensor: u32,
    pub norm: f64,
    pub peak: f64,
}

const DROPPED_BITS: u32 = 47;

impl Size {
    pub const ZERO: Self = Self(0);

    pub fn at_most(lifted: f64) -> Self {
        Self((lifted.abs().to_bits() >> DROPPED_BITS) as u16)
    }

    pub fn at_least(lifted: f64) -> Self {
        Self(lifted.abs().to_bits().div_ceil(1 << DROPPED_BITS) as u16)
    }

    /// It is finite, whatever the coordinator sent.
    pub fn lifted(self) -> f64 {
        f64::from_bits((u64::from(self.0) << DROPPED_BITS).min(f64::MAX.to_bits()))
    }
}

/// `2^exponent`, for an exponent from -1022 to 1023. It is built from bits, because `powi` differs between platforms.
pub const fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}
