//! The prover's folds, which make groups of rows into one until a single row is left.
//!
//! A scalar takes 32 bytes, so the first folds of a large upload are too large to keep. Their rows are computed again
//! from the integers when the next fold needs them.

use super::matrix::{self, Block, Matrix};
use super::pairs;
use crate::group::Scalar;
use crate::math::{Combination, Factor, Wide, dot, fold};
use crate::rows::{Stopped, group, in_ranges};

pub(super) struct Folding<'a> {
    matrix: &'a Matrix<'a>,
    /// Each row's factor in `u`, which is added up in the same pass as the first fold.
    u_factors: &'a [Factor],
    u: Vec<Wide>,
    /// The challenges `e` of each fold so far.
    challenges: Vec<Vec<u128>>,
    /// The number of rows before any fold, and after each.
    heights: Vec<usize>,
    /// The latest matrix that was small enough to keep, and how many folds made it.
    kept: Option<(usize, Vec<Vec<Wide>>)>,
}

/// What one thread needs to fold rows of integers.
struct Scratch {
    integers: matrix::Scratch,
    folded: Combination,
    u: Option<Combination>,
}

impl<'a> Folding<'a> {
    pub fn new(matrix: &'a Matrix<'a>, u_factors: &'a [Factor]) -> Self {
        Self {
            matrix,
            u_factors,
            u: Vec::new(),
            challenges: Vec::new(),
            heights: vec![matrix.shape.height],
            kept: None,
        }
    }

    /// Folds by `e`, and returns the next fold's `M`.
    pub fn fold(&mut self, e: Vec<u128>) -> Result<Vec<Scalar>, Stopped> {
        let shape = self.matrix.shape;
        let height = self.heights[self.challenges.len()].div_ceil(e.len());
        self.heights.push(height);
        self.challenges.push(e);
        let folds = self.challenges.len();
        let arity = shape.arities.get(folds).copied().unwrap_or(1);
        let is_kept = height == 1 || height * shape.columns <= shape.most_kept;

        let values_each = arity * shape.arities[folds - 1] * shape.columns;
        let ranges: Result<Vec<_>, _> = in_ranges(height.div_ceil(arity), values_each, |groups| {
            let (mut scratch, mut kept) = (None, Vec::new());
            let mut products = vec![Scalar::ZERO; pairs(arity).count()];
            for index in groups {
                let rows = self.group(folds, index, arity, &mut scratch)?;
                for (product, (a, b)) in
                    products.iter_mut().zip(pairs(arity)).filter(|(_, (_, b))| *b < rows.len())
                {
                    *product += dot(&rows[a], &rows[b]);
                }
                if is_kept {
                    kept.extend(rows);
                }
            }
            Ok((products, kept, scratch.and_then(|scratch| scratch.u)))
        });
        let (products, kept, u): (Vec<_>, Vec<_>, Vec<_>) = ranges?.into_iter().collect();
        if folds == 1 {
            self.u = Combination::total(u.into_iter().flatten());
        }
        if is_kept {
            self.kept = Some((folds, kept.into_iter().flatten().collect()));
        }
        Ok((0..pairs(arity).count()).map(|entry| products.iter().map(|range| range[entry]).sum()).collect())
    }

    /// `u`, and the row `y` that the last fold left.
    pub fn finish(self) -> (Vec<Wide>, Vec<Wide>) {
        let y = self.kept.and_then(|(_, mut rows)| rows.pop());
        (self.u, y.expect("the last fold's one row is kept"))
    }

    /// One group of the rows that so many folds leave.
    fn group(
        &self,
        folds: usize,
        index: usize,
        arity: usize,
        scratch: &mut Option<Scratch>,
    ) -> Result<Vec<Vec<Wide>>, Stopped> {
        group(index, arity, self.heights[folds]).map(|row| self.row(folds, row, scratch)).collect()
    }

    fn row(&self, folds: usize, index: usize, scratch: &mut Option<Scratch>) -> Result<Vec<Wide>, Stopped> {
        let e = &self.challenges[folds - 1];
        let sources = group(index, e.len(), self.heights[folds - 1]);
        match &self.kept {
            Some((kept_folds, rows)) if *kept_folds == folds - 1 => Ok(fold(&rows[sources], e)),
            _ if folds > 1 => Ok(fold(&self.group(folds - 1, index, e.len(), scratch)?, e)),
            _ => {
                let scratch = scratch.get_or_insert_with(|| self.scratch());
                let block = self.matrix.read(sources.clone(), &mut scratch.integers)?;
                let add = |sum: &mut Combination, factors: &[Factor]| match block {
                    Block::Wide(rows) => sum.add(rows, factors),
                    Block::Narrow(rows) => sum.add_narrow(rows, factors),
                };
                if let Some(u) = &mut scratch.u {
                    add(u, &self.u_factors[sources]);
                }
                add(&mut scratch.folded, &Factor::all(e));
                Ok(scratch.folded.take())
            }
        }
    }

    fn scratch(&self) -> Scratch {
        let zeros = || Combination::new(self.matrix.shape.columns);
        Scratch { integers: Default::default(), folded: zeros(), u: (self.challenges.len() == 1).then(zeros) }
    }
}
