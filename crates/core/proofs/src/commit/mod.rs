//! The prover's first pass, which commits to every row of values.
//!
//! The work must not depend on the values, or its time would tell on them. So the number of digits follows from the
//! public limits. And since the engines are a little faster on some digits than on others, each row is added to a secret
//! random row before they see it. That row's commitment, which was made ahead, is then taken off again.

mod engine;
mod outliers;
mod random_vector;

use std::collections::BTreeMap;
use std::ops::Range;

pub use engine::{Committer, Engine};
use outliers::Outlier;
use rand::CryptoRng;
pub(crate) use random_vector::RandomVector;
use zeroize::Zeroizing;

use crate::group::{Blinder, Point, Scalar};
use crate::layout::{Layout, Row};
use crate::math::Narrow;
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
    outliers: outliers::Room,
    /// By the bits of the groups that use them.
    offsets: BTreeMap<u32, Offsets>,
}

pub(crate) struct Committed {
    /// Each row's encoded commitment.
    pub bytes: Vec<u8>,
    /// For each part, the sum of its weighted squares, or `u128::MAX` if that is less.
    pub squares: Vec<u128>,
    /// For each row, the public bound that its magnitudes were found to keep.
    pub bounds: Vec<u64>,
}

/// Rows that are committed together. The widest kernel has this many lanes.
const GROUP: usize = 8;

/// Blinding a row takes as long as a pass over this many values.
const VALUES_PER_BLINDING: usize = 512;

/// What one thread makes of its rows.
#[derive(Default)]
struct Sums {
    /// Each row's `<row, G>`, without its outliers.
    points: Zeroizing<Vec<Point>>,
    /// The sum of each row's weighted squares.
    squares: Vec<u128>,
    outliers: Zeroizing<Vec<Outlier>>,
}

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
        let of_row = |row: Row| {
            let part = layout.part_of(row.index)?;
            let norm = limits[part].isqrt() as u64 / row.weight;
            let bound = norm.min(1 << (value_bits(&row) - 1));
            Some((bound, bound.min(norm.div_ceil(outliers::shortfall(layout, part)))))
        };
        let (bounds, usual): (Vec<_>, Vec<_>) = layout.rows().filter_map(of_row).unzip();
        // These signed bits hold any value of a group but an outlier, together with an offset that is at least as large.
        let needed =
            |bounds: &[u64]| bounds.iter().copied().fold(0, u64::max).next_power_of_two().ilog2() + 2;
        let needed = Vec::from_iter(usual.chunks(GROUP).map(needed));
        let committer = engine.committer_for(layout.columns(), &needed);
        let bits = Vec::from_iter(needed.into_iter().map(|bits| committer.rounded_bits(bits)));
        let outliers = outliers::Room::new(layout, limits, &bounds, |row| bits[row / GROUP] - 2);

        let (count, mut offsets) = (bounds.len().min(GROUP) * layout.columns(), BTreeMap::new());
        for &bits in &bits {
            offsets.entry(bits).or_insert_with(|| {
                let rows = Vec::from_iter((0..count).map(|_| rng.next_u64().cast_signed() >> (65 - bits)));
                Offsets { points: committer.random_rows(&rows, bits).into(), rows: rows.into() }
            });
        }
        Self { layout: layout.clone(), committer, bounds, bits, outliers, offsets }
    }

    pub fn commit(self, values: &dyn Rows, blindings: &[Scalar]) -> Result<Committed, ProveError> {
        let columns = self.layout.columns();
        let ranges: Result<Vec<_>, ProveError> = in_ranges(self.bits.len(), GROUP * columns, |groups| {
            let (mut sums, mut scratch) = (Sums::default(), vec![0; GROUP * columns]);
            let mut candidates = Zeroizing::new(vec![Outlier::default(); columns]);
            for index in groups {
                self.add_group(index, values, &mut scratch, &mut candidates, &mut sums)?;
            }
            Ok(sums)
        });
        let ranges = ranges?;
        let mut points = Zeroizing::new(Vec::with_capacity(self.bounds.len()));
        points.extend(ranges.iter().flat_map(|sums| sums.points.iter().copied()));
        self.outliers
            .add(ranges.iter().flat_map(|sums| sums.outliers.iter().copied()), columns, &mut points)
            .ok_or(ProveError::OverLimit)?;
        let hidden = |row: usize| (points[row] + Blinder::H.times(&blindings[row])).compress().0;
        let bytes: Vec<_> =
            in_ranges(points.len(), VALUES_PER_BLINDING, |rows| Vec::from_iter(rows.flat_map(hidden)));

        let squares = Vec::from_iter(ranges.iter().flat_map(|sums| &sums.squares).copied());
        let of_part =
            |rows: &Range<usize>| squares[rows.clone()].iter().copied().fold(0, u128::saturating_add);
        Ok(Committed {
            bytes: bytes.concat(),
            squares: self.layout.parts().iter().map(of_part).collect(),
            bounds: self.bounds,
        })
    }

    fn add_group(
        &self,
        index: usize,
        values: &dyn Rows,
        scratch: &mut [i64],
        candidates: &mut [Outlier],
        sums: &mut Sums,
    ) -> Result<(), ProveError> {
        let (columns, bits) = (self.layout.columns(), self.bits[index]);
        let (offsets, scratch) = (&self.offsets[&bits], &mut scratch[..self.rows(index).count() * columns]);
        for ((row, padded), offsets) in
            self.rows(index).zip(scratch.chunks_mut(columns)).zip(offsets.rows.chunks(columns))
        {
            read_padded(values, &row, padded)?;
            let sum = squares_within(padded, self.bounds[row.index]).ok_or(ProveError::OverLimit)?;
            sums.squares.push(sum.saturating_mul(u128::from(row.weight).pow(2)));
            self.outliers.take_off(&row, padded, candidates, &mut sums.outliers);
            padded.iter_mut().zip(offsets).for_each(|(value, &offset)| *value = value.wrapping_add(offset));
        }
        if sums.outliers.len() > self.outliers.steps {
            return Err(ProveError::OverLimit);
        }
        let points = self.committer.random_rows(scratch, bits);
        sums.points.extend(points.iter().zip(offsets.points.iter()).map(|(point, offset)| point - offset));
        Ok(())
    }

    fn rows(&self, index: usize) -> impl Iterator<Item = Row> {
        group(index, GROUP, self.bounds.len()).map(|row| self.layout.row(row))
    }
}

/// The sum of the squares, or `u128::MAX` if that is less. There is none if a magnitude is above `bound`.
fn squares_within(values: &[i64], bound: u64) -> Option<u128> {
    if bound <= Narrow::BOUND {
        return Narrow::squares_within(values, bound);
    }
    let (mut sum, mut overflowed, mut is_within) = (0u128, false, true);
    for magnitude in values.iter().map(|value| value.unsigned_abs()) {
        let (next, carry) = sum.overflowing_add(u128::from(magnitude) * u128::from(magnitude));
        sum = next;
        overflowed |= carry;
        is_within &= magnitude <= bound;
    }
    is_within.then_some(if overflowed { u128::MAX } else { sum })
}
