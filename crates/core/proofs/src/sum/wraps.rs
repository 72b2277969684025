//! Repairs a row in which very few values overflowed their words, without a second sum.
//!
//! What such a row lacks of its commitment is `2^k <wraps, G>`, for words of `k` bits. Whatever is found makes the row open
//! its commitment, so it is the true sum of the proven integers, whoever caused the difference.

use std::collections::{BTreeMap, HashMap};

use crate::group::{Point, Scalar, bases, inverse_power_of_two};
use crate::layout::Row;

/// By row, each column that wrapped and its true value.
pub(super) type Repairs = BTreeMap<usize, Vec<(usize, i64)>>;

/// The most times that a row's only wrapped value may have gone round.
const MOST_TURNS: u8 = 64;

/// A table of every `±G_j`.
pub(super) struct Unwrapper {
    /// `G_j` is at `2j`, and its negative follows.
    singles: Vec<Point>,
    /// The library encodes many points for the price of a few, but only as it doubles them.
    by_double: HashMap<[u8; 32], usize>,
}

impl Unwrapper {
    pub fn new(columns: usize) -> Self {
        let singles = Vec::from_iter(bases(columns).iter().flat_map(|&base| [base, -base]));
        let doubles = Point::double_and_compress_batch(&singles);
        Self { by_double: doubles.into_iter().map(|double| double.0).zip(0..).collect(), singles }
    }

    /// `values` are the row as it was read, and `lacking` is its commitment less their opening.
    pub fn repair(&self, row: &Row, values: &[i64], lacking: Point) -> Option<Vec<(usize, i64)>> {
        let wraps = self.wraps(lacking * inverse_power_of_two(row.word_bits))?;
        // A wrap in the padding, or beyond 64 bits, is no repair.
        let true_value = |(column, turns): (usize, i128)| {
            Some((column, i64::try_from(i128::from(*values.get(column)?) + (turns << row.word_bits)).ok()?))
        };
        wraps.into_iter().map(true_value).collect()
    }

    /// Distinct columns, each with how often it went round.
    fn wraps(&self, point: Point) -> Option<Vec<(usize, i128)>> {
        let wrap = |single: usize, turns: usize| {
            (single / 2, turns as i128 * if single.is_multiple_of(2) { 1 } else { -1 })
        };
        if let Some((index, single)) =
            self.find((1..=MOST_TURNS).map(|turns| point * Scalar::from(turns).invert()))
        {
            return Some(vec![wrap(single, index + 1)]);
        }
        let (one, other) = self.find(self.singles.iter().map(|single| point - single))?;
        Some(vec![wrap(one, 1), wrap(other, 1)])
    }

    /// The first of `points` that is in the table, and where it is there.
    fn find(&self, points: impl Iterator<Item = Point>) -> Option<(usize, usize)> {
        let doubles = Point::double_and_compress_batch(&Vec::from_iter(points));
        doubles.iter().enumerate().find_map(|(index, double)| Some((index, *self.by_double.get(&double.0)?)))
    }
}
