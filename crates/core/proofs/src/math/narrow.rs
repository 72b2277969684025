//! Rows whose public bound fits in 32 bits, which vector instructions can multiply. Most rows of a large upload are such.

use multiversion::multiversion;

/// Sixteen rows with one weight, which their values have not been multiplied by.
pub(crate) struct Narrow {
    pub weight: u64,
    columns: usize,
    values: Vec<i32>,
}

/// Rows lie a cache line further apart than they are long, or a column would not fit in the cache.
const GAP: usize = 16;

impl Narrow {
    pub const ROWS: usize = 16;
    /// The largest magnitude of a value.
    pub const BOUND: u64 = i32::MAX as u64;

    pub fn new(columns: usize) -> Self {
        Self { weight: 1, columns, values: vec![0; Self::ROWS * (columns + GAP)] }
    }

    pub fn set(&mut self, row: usize, values: &[i64]) {
        cut(&mut self.values[row * (self.columns + GAP)..][..self.columns], values);
    }

    #[inline(always)]
    pub(super) fn rows(&self) -> [&[i32]; Self::ROWS] {
        std::array::from_fn(|row| &self.values[row * (self.columns + GAP)..][..self.columns])
    }

    /// The inner product of two weighted rows.
    pub fn product(&self, a: usize, b: usize) -> i128 {
        let rows = self.rows();
        product(rows[a], rows[b]).wrapping_mul(i128::from(self.weight).pow(2))
    }

    /// The sum of the squares, if no magnitude is above `bound`, which is at most [`Self::BOUND`].
    pub fn squares_within(values: &[i64], bound: u64) -> Option<u128> {
        let (largest, sum) = largest_and_squares(values);
        (largest <= bound).then_some(sum.cast_unsigned())
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn cut(narrow: &mut [i32], values: &[i64]) {
    narrow.iter_mut().zip(values).for_each(|(narrow, &value)| *narrow = value as i32);
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn product(a: &[i32], b: &[i32]) -> i128 {
    exact_sum(a.iter().zip(b).map(|(&a, &b)| i64::from(a) * i64::from(b)))
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn largest_and_squares(values: &[i64]) -> (u64, i128) {
    let largest = values.iter().map(|value| value.unsigned_abs()).fold(0, u64::max);
    (largest, exact_sum(values.iter().map(|&value| i64::from(value as i32).pow(2))))
}

/// For fewer than 2^31 terms. The sum of their high halves tells how often the sum of the terms has wrapped.
#[inline(always)]
fn exact_sum(terms: impl Iterator<Item = i64>) -> i128 {
    let add =
        |(wrapped, high): (i64, i64), term: i64| (wrapped.wrapping_add(term), high.wrapping_add(term >> 32));
    let (wrapped, high) = terms.fold((0, 0), add);
    (i128::from(high) << 32) + i128::from(wrapped.wrapping_sub(high << 32))
}
