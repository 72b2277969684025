//! The signs of a site's noise.
//!
//! All sites share the round's rotation, so colluders who pledged the same noise would add it up in one direction. Each row of a
//! site's noise therefore also gets a sign of its own. Honest noise is symmetric, and is none the worse for that.

use std::ops::Neg;

use crate::proofs::hash::Label;

/// The signs of one site's rows of noise. They follow from the round's context, which holds the rotation's seed, so nobody
/// knows them before the noise is pledged.
#[derive(Clone, Copy, PartialEq)]
pub struct NoiseSigns {
    pub context: [u8; 32],
    pub ring_index: u32,
}

impl NoiseSigns {
    /// Gives this row's sign to one of its values, to its commitment or to its blinding.
    pub fn apply<T: Neg<Output = T>>(self, row: usize, unsigned: T) -> T {
        let parts = [&self.context[..], &self.ring_index.to_le_bytes(), &(row as u64).to_le_bytes()];
        if Label::NoiseSign.digest(&parts)[0] & 1 == 1 { -unsigned } else { unsigned }
    }
}
