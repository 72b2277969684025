//! The order of the folds that follow the first, and the weights that they leave.
//!
//! The first fold makes each tile into one *cell*, which has a number for each column of its band. Each later fold makes
//! eight cells into one. The folds run along each band until it has one cell, and then along every fourth band.

use crate::parts::{Scalar, dot};

use crate::bands::{BANDS_IN_VECTOR, Layout};

/// The cells that a later fold makes into one. A group that lacks some has zeros, with a weight of zero.
pub(crate) const ARITY: usize = 8;
/// The pairs of a group's cells.
pub(crate) const PAIRS: usize = ARITY * (ARITY + 1) / 2;

/// Something for each cell, in sequences along which the next fold runs.
pub(crate) struct Cells<T>(pub Vec<Vec<T>>);

/// How many folds run along the bands, and how many then run across them.
pub(crate) fn later_folds(layout: &Layout) -> [usize; 2] {
    let folds = |cells: usize| cells.next_power_of_two().ilog2().div_ceil(ARITY.ilog2()) as usize;
    [folds(layout.blocks()), folds(layout.bands().div_ceil(BANDS_IN_VECTOR))]
}

impl<T> Cells<T> {
    pub fn groups(&self) -> impl Iterator<Item = &[T]> {
        self.0.iter().flat_map(|cells| cells.chunks(ARITY))
    }

    /// Puts one thing in the place of each of [`Self::groups`].
    pub fn with_groups_as<U>(&self, all: impl IntoIterator<Item = U>) -> Cells<U> {
        let mut all = all.into_iter();
        Cells(self.0.iter().map(|cells| all.by_ref().take(cells.len().div_ceil(ARITY)).collect()).collect())
    }

    /// Turns one cell for each band into a sequence for each place in a vector.
    pub fn across_bands(self) -> Self {
        let mut sequences = Vec::from_iter((0..BANDS_IN_VECTOR).map(|_| Vec::new()));
        for (band, cell) in self.0.into_iter().flatten().enumerate() {
            sequences[band % BANDS_IN_VECTOR].push(cell);
        }
        Self(sequences)
    }
}

impl Cells<Scalar> {
    /// What each tile's squares are multiplied by. `lambda` joins the weighted norm and the plain one into one claim.
    pub fn weights(layout: &Layout, lambda: Scalar) -> Self {
        let weights = |band| {
            layout
                .tiles(band)
                .iter()
                .map(|tile| Scalar::from(u128::from(tile.weight).pow(2)) + lambda)
                .collect()
        };
        Self((0..layout.bands()).map(weights).collect())
    }

    pub fn folded(&self, e: &[u128]) -> Self {
        self.with_groups_as(self.groups().map(|weights| dot(weights, e)))
    }

    /// After the last fold, the weight of each quarter of the vector that is left.
    pub fn last(&self) -> Vec<Scalar> {
        self.0.iter().map(|weights| weights.iter().sum()).collect()
    }
}

/// The factor of each of `count` cells in what some folds leave of them.
pub(crate) fn factors(folds: &[Vec<u128>], count: usize) -> Vec<Scalar> {
    folds.iter().fold(vec![Scalar::ONE], |earlier, e| {
        e.iter()
            .flat_map(|&e| earlier.iter().map(move |factor| Scalar::from(e) * factor))
            .take(count)
            .collect()
    })
}
