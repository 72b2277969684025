//! The prover's first pass, which commits to every row of values.
//!
//! The work must not depend on the values, or its time would tell on them. So the number of digits follows from the
//! public limits. And since the engines are a little faster on some digits than on others, each row is added to a secret
//! random row before they see it. That row's commitment, which was made ahead, is then taken off again.

mod engine;
mod random_vector;

use std::collections::BTreeMap;

pub use engine::Engine;
use rand::CryptoRng;
pub(crate) use random_vector::RandomVector;
use zeroize::Zeroizing;

use crate::group::{Blinder, Point, Scalar};
use crate::layout::{Layout, Row};
use crate::rows::{Rows, Stopped, group, in_ranges, read_padded};

/// Why a site has no proof to send. None of these is the doing of anyone else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    #[error(transparent)]
    Stopped(#[from] Stopped),
    #[error("the integers exceed their public limits; the encoding must clip them first")]
    OverLimit,
    #[error("the class or the noise does not fit the statement")]
    OtherStatement,
    #[error("the seed of the self mask, of the report mask or of every neighbour is missing")]
    MissingSeeds,
    #[error(
        "the site's own proof does not hold, so its values changed while it was made; check this machine's memory"
    )]
    Faulty,
}

/// What is made ahead for committing to one upload's values.
pub(crate) struct Prepared {
    layout: Layout,
    committer: &'static engine::Committer,
    /// For each row, the largest magnitude of an honest value. It is at most 2^62.
    bounds: Vec<u64>,
    /// For each group of rows, the signed bits at which it is committed.
    bits: Vec<u32>,
    /// By the bits of the groups that use them.
    offsets: BTreeMap<u32, Offsets>,
}

pub(crate) struct Committed {
    /// Each row's encoded commitment.
    pub bytes: Vec<u8>,
    /// For each part, the sum of its weighted squares, or `u128::MAX` if that is less.
    pub squares: Vec<u128>,
}

/// Rows that are committed together. The widest kernel has this many lanes.
const GROUP: usize = 8;

/// A random row for each row of a group, with its `<row, G>`.
struct Offsets {
    rows: Zeroizing<Vec<i64>>,
    points: Zeroizing<Vec<Point>>,
}

impl Prepared {
    /// `limits` has each part's largest public limit.
    pub fn new(engine: Engine, layout: &Layout, limits: &[u128], rng: &mut dyn CryptoRng) -> Self {
        Self::for_values_of(|row| row.value_bits, engine, layout, limits, rng)
    }

    /// The same, for values that have up to these many bits in each row.
    pub fn for_values_of(
        value_bits: fn(&Row) -> u8,
        engine: Engine,
        layout: &Layout,
        limits: &[u128],
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let bound = |row: Row| {
            let norm = limits[layout.part_of(row.index)?].isqrt() as u64;
            Some((norm / row.weight).min(1 << (value_bits(&row) - 1)))
        };
        let bounds = Vec::from_iter(layout.rows().filter_map(bound));
        // These signed bits hold any value of a group together with an offset that is at least as large.
        let needed =
            |bounds: &[u64]| bounds.iter().copied().fold(0, u64::max).next_power_of_two().ilog2() + 2;
        let needed = Vec::from_iter(bounds.chunks(GROUP).map(needed));
        let committer = engine.committer_for(layout.columns(), &needed);
        let bits = Vec::from_iter(needed.into_iter().map(|bits| committer.rounded_bits(bits)));

        let (count, mut offsets) = (bounds.len().min(GROUP) * layout.columns(), BTreeMap::new());
        for &bits in &bits {
            offsets.entry(bits).or_insert_with(|| {
                let rows = Vec::from_iter((0..count).map(|_| rng.next_u64().cast_signed() >> (65 - bits)));
                Offsets { points: committer.random_rows(&rows, bits).into(), rows: rows.into() }
            });
        }
        Self { layout: layout.clone(), committer, bounds, bits, offsets }
    }

    pub fn commit(self, values: &dyn Rows, blindings: &[Scalar]) -> Result<Committed, ProveError> {
        let values_each = GROUP * self.layout.columns();
        let ranges: Result<Vec<Vec<_>>, _> = in_ranges(self.bits.len(), values_each, |groups| {
            let mut scratch = vec![0; values_each];
            groups.map(|index| self.commit_group(index, values, blindings, &mut scratch)).collect()
        });
        let (points, squares): (Vec<_>, Vec<_>) = ranges?.into_iter().flatten().flatten().unzip();
        let parts = self
            .layout
            .parts()
            .iter()
            .map(|rows| squares[rows.clone()].iter().copied().fold(0, u128::saturating_add));
        Ok(Committed { bytes: points.into_flattened(), squares: parts.collect() })
    }

    /// Each row's commitment, and the sum of its weighted squares.
    fn commit_group(
        &self,
        index: usize,
        values: &dyn Rows,
        blindings: &[Scalar],
        scratch: &mut [i64],
    ) -> Result<Vec<([u8; 32], u128)>, ProveError> {
        let (columns, bits) = (self.layout.columns(), self.bits[index]);
        let (offsets, mut squares) = (&self.offsets[&bits], Vec::new());
        for (row, padded) in self.rows(index).zip(scratch.chunks_mut(columns)) {
            read_padded(values, &row, padded)?;
            let sum = squares_within(padded, self.bounds[row.index]).ok_or(ProveError::OverLimit)?;
            squares.push(sum.saturating_mul(u128::from(row.weight).pow(2)));
        }
        let scratch = &mut scratch[..squares.len() * columns];
        scratch
            .iter_mut()
            .zip(offsets.rows.iter())
            .for_each(|(value, &offset)| *value = value.wrapping_add(offset));
        let points = self.committer.random_rows(scratch, bits);
        let finish = |(lane, row): (usize, Row)| {
            let point = points[lane] - offsets.points[lane] + Blinder::H.times(&blindings[row.index]);
            (point.compress().0, squares[lane])
        };
        Ok(self.rows(index).enumerate().map(finish).collect())
    }

    fn rows(&self, index: usize) -> impl Iterator<Item = Row> {
        group(index, GROUP, self.bounds.len()).map(|row| self.layout.row(row))
    }
}

/// The sum of the squares, or `u128::MAX` if that is less. There is none if a magnitude is above `bound`.
fn squares_within(values: &[i64], bound: u64) -> Option<u128> {
    let (mut sum, mut overflowed, mut is_within) = (0u128, false, true);
    for magnitude in values.iter().map(|value| value.unsigned_abs()) {
        let (next, carry) = sum.overflowing_add(u128::from(magnitude) * u128::from(magnitude));
        sum = next;
        overflowed |= carry;
        is_within &= magnitude <= bound;
    }
    is_within.then_some(if overflowed { u128::MAX } else { sum })
}
