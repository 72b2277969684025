//! Combinations of rows of integers under long random factors.

use multiversion::multiversion;

use super::wide::{PART_BITS, Wide};
use super::{Narrow, ones};

/// A public number in three parts, 43 bits apart, so that its products with integers add up without carries.
#[derive(Clone, Copy, Default)]
pub struct Factor([i64; 3]);

/// A running `Σ factor × row`. It holds 2^17 rows of any integers under factors of 128 bits. Under
/// [selected](Factor::selected) factors, each column's norm must be at most 2^62.
pub struct Combination(Vec<[i128; 3]>);

impl Factor {
    /// For each word of `selections`, the sum of the `words` at which its bits are set.
    pub fn selected(selections: &[u128], words: &[u128]) -> Vec<Self> {
        let add = |a: Self, b: &Self| Self(std::array::from_fn(|part| a.0[part] + b.0[part]));
        // Each four words have a table of their 16 sums.
        let table = |four: &[Self]| {
            let sum = |bits: usize| {
                ones(bits as u128).filter_map(|index| four.get(index)).fold(Self::default(), add)
            };
            std::array::from_fn::<_, 16, _>(sum)
        };
        let tables = Vec::from_iter(Self::all(words).chunks(4).map(table));
        let sum = |&bits: &u128| {
            let entries =
                tables.iter().enumerate().map(|(index, table)| &table[(bits >> (4 * index)) as usize % 16]);
            entries.fold(Self::default(), add)
        };
        selections.iter().map(sum).collect()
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

    /// Adds the weighted rows, each times its factor.
    pub(crate) fn add_narrow(&mut self, rows: &Narrow, factors: &[Factor]) {
        add_narrow(&mut self.0, rows, factors);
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

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add_narrow(sums: &mut [[i128; 3]], narrow: &Narrow, factors: &[Factor]) {
    /// A part of a factor has at most twice so many bits.
    const HALF_BITS: u32 = 25;
    /// Columns whose sums are made together. It divides the length of every row.
    const TILE: usize = 128;
    let (rows, weight) = (narrow.rows(), i128::from(narrow.weight));
    for (tile, sums) in sums.as_chunks_mut::<TILE>().0.iter_mut().enumerate() {
        for part in 0..3 {
            let (mut low, mut high) = ([0i64; TILE], [0i64; TILE]);
            for (row, factor) in rows.iter().zip(factors) {
                let halves = [factor.0[part] & ((1 << HALF_BITS) - 1), factor.0[part] >> HALF_BITS];
                let halves = halves.map(|half| i64::from(half as i32));
                for (column, &value) in row.as_chunks::<TILE>().0[tile].iter().enumerate() {
                    low[column] = low[column].wrapping_add(i64::from(value) * halves[0]);
                    high[column] = high[column].wrapping_add(i64::from(value) * halves[1]);
                }
            }
            for (sums, (low, high)) in sums.iter_mut().zip(low.into_iter().zip(high)) {
                let sum = i128::from(low) + (i128::from(high) << HALF_BITS);
                sums[part] = sums[part].wrapping_add(sum.wrapping_mul(weight));
            }
        }
    }
}
