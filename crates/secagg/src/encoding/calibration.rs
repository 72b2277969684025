//! What a study has learned about the size of its updates.

use std::f64::consts::SQRT_2;

use serde::{Deserialize, Serialize};

/// What earlier rounds showed about each tensor. The default has learned nothing.
///
/// It is part of the replicated state, so it holds only integers. Sites take it from a coordinator that they
/// do not trust, so every value is valid, and none allows more than the signed limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calibration {
    pub(super) tensors: Vec<Learned>,
    /// Versions to save before a few sites may cause a recalibration again.
    pub(super) truce: u8,
    /// Recalibrations since the last saved version.
    pub(super) streak: u8,
    /// Set for a guarded round: how many times the budget for a site's norm is halved.
    pub(super) guard: Option<u8>,
}

/// One tensor's calibration. It gives a range for the bound, not the bound, because the precision to spare
/// depends on the next cohort's weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Learned {
    /// The least bound that leaves honest sites room to drift.
    pub narrowest: Class,
    /// The greatest bound that honest sites could have a use for.
    pub widest: Class,
    /// An accurate mean needs `half_octaves(fineness)` steps between zero and the signed limit.
    pub fineness: u8,
}

/// A size class. Class 0 holds tensors that are all zero. The others are half an octave wide, and the top
/// one ends where every element is at the signed limit.
pub(super) type Class = u8;

pub(super) const TOP_CLASS: Class = 95;

impl Calibration {
    /// For one round, after a failure that no conviction explained.
    ///
    /// Neighbours who collude can pool their bounds in an inquest, so the budget shrinks until `colluders` of them
    /// cannot cover the ring, and accuracy yields to it. Only what no site could pass an inquest with aborts such a
    /// round. The rest is repaired.
    pub fn guarded(self, colluders: u32) -> Self {
        Self { guard: Some(colluders.next_power_of_two().ilog2().saturating_sub(1) as u8), ..self }
    }

    pub(super) fn tensor(&self, index: usize) -> Option<Learned> {
        self.tensors.get(index).copied()
    }
}

impl Learned {
    /// For a tensor that has been zero at every site so far: no bound is known, and no precision needed.
    pub const IDLE: Self = Self { narrowest: TOP_CLASS, widest: TOP_CLASS, fineness: 0 };
}

/// `2^(count / 2)`, built from bits because `powf` differs between platforms.
pub(super) fn half_octaves(count: i16) -> f64 {
    let octaves = f64::from_bits(((1023 + count.div_euclid(2)) as u64) << 52);
    if count % 2 == 0 { octaves } else { octaves * SQRT_2 }
}
