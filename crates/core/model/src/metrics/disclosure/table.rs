//! Hides further cells of a table, so that no small cell follows from its totals. This is *complementary suppression*,
//! by the hypercube method.
//!
//! The further cells are chosen by their places and never by their sizes. Picking the smallest would lose less, but a
//! reader who knows that rule gets a bound on each from the cells that are shown, and sometimes the small cell with it.

use super::super::tally::Tally;
use super::super::{Disclosure, MetricKind};

/// The cells of a histogram or the bins of a feature, in row-major order. Other metrics have an empty table.
#[derive(Clone, PartialEq)]
pub(super) struct Table {
    /// Without those of length 1.
    pub axes: Vec<Axis>,
    pub counts: Vec<u64>,
    pub hidden: Vec<bool>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Axis {
    stride: usize,
    length: usize,
}

impl Table {
    /// With only its small cells hidden.
    pub fn new(tally: &Tally, rule: Disclosure) -> Self {
        let shape = match &tally.kind {
            MetricKind::Histogram { shape } => shape.clone(),
            other => vec![other.cells() as u32],
        };
        let (mut axes, mut stride) = (Vec::new(), 1);
        for length in shape.into_iter().rev().map(|length| length as usize).filter(|&length| length > 1) {
            axes.push(Axis { stride, length });
            stride *= length;
        }
        let (counts, hidden) = tally.cells.iter().map(|&cell| (cell.value, rule.is_small(cell))).unzip();
        Self { axes, counts, hidden }
    }

    /// Each count, or `None` if it is hidden.
    pub fn cells(&self) -> impl Iterator<Item = Option<u64>> {
        self.counts.iter().zip(&self.hidden).map(|(&count, &hidden)| (!hidden).then_some(count))
    }

    pub fn hidden_cells(&self) -> impl Iterator<Item = usize> {
        (0..self.counts.len()).filter(|&cell| self.hidden[cell])
    }

    pub fn hides_any(&self) -> bool {
        self.hidden.contains(&true)
    }

    /// Whether this could be the table of a subgroup of the records in `all`.
    pub fn fits_in(&self, all: &Self) -> bool {
        self.counts.iter().zip(&all.counts).all(|(some, all)| some <= all)
    }

    /// The cells of each row, each column, and so on. A table with one axis has none.
    pub fn slices(&self) -> Vec<Vec<usize>> {
        let along = |axis: &Axis| {
            let mut slices = vec![Vec::new(); axis.length];
            (0..self.counts.len()).for_each(|cell| slices[axis.index_of(cell)].push(cell));
            slices
        };
        self.axes.iter().filter(|_| self.axes.len() > 1).flat_map(along).collect()
    }

    /// Hides the *partners* of the small cells too, or the whole table if it has none that will do.
    pub fn hide_partners(&mut self, least_cell: u32) {
        if self.hides_any() {
            self.hidden = self.with_partners(least_cell).unwrap_or_else(|| vec![true; self.counts.len()]);
        }
    }

    /// Each axis needs a spare index, such as a row, that has no small cell. A small cell and the spare indices span a
    /// box, whose other corners are its partners. Subtracting and adding its count at alternate corners empties it and
    /// changes no total. The emptied table is shown exactly as the true one is, so nobody can tell the two apart.
    fn with_partners(&self, least_cell: u32) -> Option<Vec<bool>> {
        let last = self.hidden_cells().last()?;
        let spare_index = |axis: &Axis| {
            let mut is_spare = vec![true; axis.length];
            self.hidden_cells().for_each(|cell| is_spare[axis.index_of(cell)] = false);
            (0..axis.length)
                .filter(|&index| is_spare[index])
                .min_by_key(|index| index.abs_diff(axis.index_of(last)))
        };
        let spares: Vec<usize> = self.axes.iter().map(spare_index).collect::<Option<_>>()?;

        let mut hidden = self.hidden.clone();
        let mut emptied = Vec::from_iter(self.counts.iter().copied().map(i128::from));
        for small in self.hidden_cells() {
            let mut corners = vec![(small, -i128::from(self.counts[small]))];
            for (axis, &spare) in self.axes.iter().zip(&spares) {
                let opposite = corners.iter().map(|&(cell, change)| (axis.moved(cell, spare), -change));
                corners.extend(Vec::from_iter(opposite));
            }
            for (cell, change) in corners {
                hidden[cell] = true;
                emptied[cell] += change;
            }
        }
        let stays_large = |cell: usize| self.hidden[cell] || emptied[cell] >= least_cell.into();
        (0..hidden.len()).all(stays_large).then_some(hidden)
    }
}

impl Axis {
    pub fn index_of(self, cell: usize) -> usize {
        cell / self.stride % self.length
    }

    fn moved(self, cell: usize, index: usize) -> usize {
        cell - self.index_of(cell) * self.stride + index * self.stride
    }
}
