//! Combinations of rows of integers under long random factors.

use super::ones;
use super::wide::{PART_BITS, Wide};

/// A public number in three parts, 43 bits apart, so that its products with integers add up without carries.
#[derive(Clone, Copy, Default)]
pub struct Factor([i64; 3]);

impl Factor {
    /// For each word of `selections`, the sum of the `words` at which its bits are set.
    pub fn selected(selections: &[u128], words: &[u128]) -> Vec<Self> {
        let words = Self::all(words);
        let add =
            |sum: Self, index: usize| Self(std::array::from_fn(|part| sum.0[part] + words[index].0[part]));
        selections.iter().map(|&bits| ones(bits).fold(Self::default(), add)).collect()
    }

    pub fn all(words: &[u128]) -> Vec<Self> {
        let parts =
            |word: &u128| [0, 1, 2].map(|part| (word >> (part * PART_BITS)) as i64 & ((1 << PART_BITS) - 1));
        words.iter().map(parts).map(Self).collect()
    }
}

impl From<Factor> for Wide {
    fn from(factor: Factor) -> Self {
        Self::from_parts(factor.0.map(i128::from))
    }
}
