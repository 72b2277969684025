//! The prover's matrix `X` of weighted integers, and its second pass over them.

use std::ops::Range;

use super::{SLACK, Shape, pairs};
use crate::group::Scalar;
use crate::layout::Row;
use crate::math::{Narrow, Projector, TESTS, Wide, ones};
use crate::rows::{Rows, Stopped, group, in_ranges, read_padded};

/// The rows times their weights, and then the row of slack. It is read from its source again for every pass.
pub(super) struct Matrix<'a> {
    pub shape: &'a Shape,
    pub rows: &'a [Row],
    pub values: &'a dyn Rows,
    /// The largest magnitude in each row, as far as that is known.
    pub bounds: &'a [u64],
    pub slack: [u64; SLACK],
}

/// Rows that the second pass reads together. No group of the first fold lies across two such blocks.
const BLOCK: usize = Narrow::ROWS;
/// Columns whose products are taken together, so that a block's stay in a core's own cache.
const TILE: usize = 1024;

/// Room for some rows.
#[derive(Default)]
pub(super) struct Scratch {
    wide: Vec<i64>,
    narrow: Option<Narrow>,
}

pub(super) enum Block<'a> {
    /// The rows times their weights, one after the other.
    Wide(&'a [i64]),
    /// One whole group of the first fold.
    Narrow(&'a Narrow),
}

impl Matrix<'_> {
    /// Which form the rows take follows from public facts alone.
    pub fn read<'a>(&self, rows: Range<usize>, scratch: &'a mut Scratch) -> Result<Block<'a>, Stopped> {
        let is_narrow = |row: usize| {
            self.bounds.get(row).is_some_and(|&bound| bound <= Narrow::BOUND)
                && self.rows[row].weight == self.rows[rows.start].weight
        };
        if rows.len() != Narrow::ROWS || self.shape.arities[0] != Narrow::ROWS || !rows.clone().all(is_narrow)
        {
            return self.read_wide(rows, &mut scratch.wide).map(|()| Block::Wide(&scratch.wide));
        }
        let narrow = scratch.narrow.get_or_insert_with(|| Narrow::new(self.shape.columns));
        narrow.weight = self.rows[rows.start].weight;
        scratch.wide.resize(self.shape.columns, 0);
        for (index, row) in self.rows[rows].iter().enumerate() {
            read_padded(self.values, row, &mut scratch.wide)?;
            narrow.set(index, &scratch.wide);
        }
        Ok(Block::Narrow(narrow))
    }

    fn read_wide(&self, rows: Range<usize>, scratch: &mut Vec<i64>) -> Result<(), Stopped> {
        scratch.resize(rows.len() * self.shape.columns, 0);
        for (index, padded) in rows.zip(scratch.chunks_mut(self.shape.columns)) {
            if let Some(row) = self.rows.get(index) {
                read_padded(self.values, row, padded)?;
                padded.iter_mut().for_each(|value| *value = value.wrapping_mul(row.weight.cast_signed()));
            } else {
                padded.fill(0);
                padded[..SLACK].copy_from_slice(&self.slack.map(u64::cast_signed));
            }
        }
        Ok(())
    }

    /// `S X Rᵀ` row by row, and the first fold's `M`.
    pub fn project(&self, s: &[u128], r: &[u128]) -> Result<(Vec<i128>, Vec<Scalar>), Stopped> {
        let Shape { columns, height, tests, .. } = *self.shape;
        let arity = self.shape.arities[0];
        let projector = Projector::new(r);
        let zeros = || (vec![0; tests * TESTS], vec![0; pairs(arity).count()]);
        let ranges: Result<Vec<_>, _> = in_ranges(height.div_ceil(BLOCK), BLOCK * columns, |blocks| {
            let (mut projector, mut scratch) = (projector.clone(), Scratch::default());
            let (mut projection, mut products) = zeros();
            for rows in blocks.map(|index| group(index, BLOCK, height)) {
                let sums = match self.read(rows.clone(), &mut scratch)? {
                    Block::Wide(wide) => {
                        wide.chunks(arity * columns)
                            .for_each(|rows| add_products(&mut products, rows, arity, columns));
                        projector.project(wide)
                    }
                    Block::Narrow(narrow) => {
                        add_to(
                            &mut products,
                            &Vec::from_iter(pairs(arity).map(|(a, b)| narrow.product(a, b))),
                        );
                        projector.project_narrow(narrow)
                    }
                };
                for (sums, &bits) in sums.iter().zip(&s[rows]) {
                    ones(bits).for_each(|test| add_to(&mut projection[test * TESTS..], sums));
                }
            }
            Ok((projection, products))
        });
        let (mut projection, mut products) = zeros();
        for range in ranges? {
            add_to(&mut projection, &range.0);
            add_to(&mut products, &range.1);
        }
        Ok((projection, products.into_iter().map(|product| Wide::from(product).scalar()).collect()))
    }
}

fn add_to(sums: &mut [i128], values: &[i128]) {
    sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum = sum.wrapping_add(value));
}

/// Adds the inner products of one group's rows. Rows that a last group lacks count as zero.
fn add_products(products: &mut [i128], rows: &[i64], arity: usize, columns: usize) {
    for first in (0..columns).step_by(TILE) {
        let tiles = Vec::from_iter(rows.chunks(columns).map(|row| &row[first..columns.min(first + TILE)]));
        for (product, (a, b)) in products.iter_mut().zip(pairs(arity)).filter(|(_, (_, b))| *b < tiles.len())
        {
            let terms = tiles[a].iter().zip(tiles[b]).map(|(&x, &y)| i128::from(x).wrapping_mul(y.into()));
            *product = terms.fold(*product, i128::wrapping_add);
        }
    }
}
