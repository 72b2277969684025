//! Combinations of rows of integers under long random factors.

use super::ones;
use super::wide::{PART_BITS, Wide};

/// A public number in three parts, 43 bits apart, so that its products with integers add up without carries.
#[derive(Clone, Copy, Default)]
pub(crate) struct Factor([i64; 3]);

/// A running `Σ factor × row`. It holds 2^17 rows of any integers under factors of 128 bits. Under
/// [selected](Factor::selected) factors, each column's norm must be at most 2^62.
pub(crate) struct Combination(Vec<[i128; 3]>);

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

impl Combination {
    pub fn new(columns: usize) -> Self {
        Self(vec![[0; 3]; columns])
    }

    /// Adds whole rows, each times its factor.
    pub fn add(&mut self, rows: &[i64], factors: &[Factor]) {
        /// The sums are loaded and stored once for this many rows.
        const TOGETHER: usize = 4;
        let columns = self.0.len();
        for (rows, factors) in rows.chunks(TOGETHER * columns).zip(factors.chunks(TOGETHER)) {
            let mut terms = [(&rows[..columns], Factor::default()); TOGETHER];
            for (term, (row, &factor)) in terms.iter_mut().zip(rows.chunks_exact(columns).zip(factors)) {
                *term = (row, factor);
            }
            for (column, sums) in self.0.iter_mut().enumerate() {
                let values = terms.map(|(row, _)| i128::from(row[column]));
                for (part, sum) in sums.iter_mut().enumerate() {
                    for (value, (_, factor)) in values.iter().zip(&terms) {
                        *sum = sum.wrapping_add(value.wrapping_mul(factor.0[part].into()));
                    }
                }
            }
        }
    }

    pub fn total(all: impl IntoIterator<Item = Self>) -> Vec<Wide> {
        let add = |mut total: Self, other: Self| {
            let pairs = total.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
            pairs.for_each(|(sum, &other)| *sum = sum.wrapping_add(other));
            total
        };
        all.into_iter().reduce(add).map_or_else(Vec::new, |mut total| total.take())
    }

    /// Returns the sum, and starts again from zero.
    pub fn take(&mut self) -> Vec<Wide> {
        self.0.iter_mut().map(|sums| Wide::from_parts(std::mem::take(sums))).collect()
    }
}
