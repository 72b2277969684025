//! What one inquest examines. That is chosen when the round has ended, from all that was projected of each upload.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::projection::HISTOGRAM_ROWS;
use super::{Projection, Projections, Projector, Shape};
use crate::Masks;
use crate::histogram_rows::{self, CELLS, ROW_WORDS};

/// Some neighbouring cells of one histogram row, in which each site must prove that it sent one report or none.
///
/// Neighbours who collude can move any amount between their rows. But `m` of them still cannot hold more than `m` size histograms
/// in these cells, or fewer than none, which is just what it takes to move a bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistogramRow {
    pub row: u32,
    first_cell: u8,
    end_cell: u8,
}

/// The size histograms that an inquest examines, the most doubtful first. The default examines none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistogramRows(pub [HistogramRow; HISTOGRAM_ROWS.end]);

/// The words that an inquest asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub histograms: HistogramRows,
    pub update: UpdateCheck,
}

/// What an inquest asks about the update. Asking costs more, and is possible only if the round's sum was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateCheck {
    None,
    /// A limit on the sum of the squares of the length rows.
    Length,
}

/// The linear map from an upload's words to the rows of one inquest.
#[derive(Clone, Copy)]
pub struct Probe {
    pub(super) projector: Projector,
    pub(super) scope: Scope,
}

impl HistogramRow {
    pub(crate) fn new(row: usize, cells: Range<usize>) -> Self {
        Self { row: row as u32, first_cell: cells.start as u8, end_cell: cells.end as u8 }
    }

    /// The total of these of a histogram row's `cells`. Only its low 16 bits are known, so it goes in the row's high ones.
    fn value(self, cells: &[u16]) -> u32 {
        let chosen = cells.iter().take(self.end_cell.into()).skip(self.first_cell.into());
        u32::from(chosen.fold(0, |total: u16, cell| total.wrapping_add(*cell))) << 16
    }
}

impl HistogramRows {
    /// Takes the first of these rows, and repeats them if there are too few.
    pub(crate) fn first_of(rows: impl IntoIterator<Item = HistogramRow>) -> Self {
        let rows: Vec<_> = rows.into_iter().take(HISTOGRAM_ROWS.end).collect();
        let mut rows = rows.into_iter().cycle();
        Self(std::array::from_fn(|_| rows.next().unwrap_or_default()))
    }
}

impl Scope {
    pub fn has_update(&self) -> bool {
        self.update != UpdateCheck::None
    }

    /// Whether its histogram rows and cells exist. An answer about any other words could show something of them.
    pub fn fits(&self, shape: Shape) -> bool {
        self.histograms
            .0
            .iter()
            .all(|row| (row.row as usize) < shape.rows() && usize::from(row.end_cell) <= CELLS)
    }

    pub(super) fn to_bytes(self) -> Vec<u8> {
        let of_row =
            |row: HistogramRow| row.row.to_le_bytes().into_iter().chain([row.first_cell, row.end_cell]);
        self.histograms.0.into_iter().flat_map(of_row).chain([self.update as u8]).collect()
    }
}

impl Projections {
    /// The rows in `scope`. All others are zero.
    fn select(&self, scope: Scope) -> Projection {
        let mut projection = match scope.update {
            UpdateCheck::None => Projection::default(),
            UpdateCheck::Length => self.update,
        };
        for (value, row) in projection.rows_mut()[HISTOGRAM_ROWS].iter_mut().zip(scope.histograms.0) {
            let cells = self.cells.iter().skip(row.row as usize * CELLS).take(CELLS);
            *value = row.value(&cells.copied().map(u16::from_le_bytes).collect::<Vec<_>>());
        }
        projection
    }
}

impl Projector {
    pub fn probe(self, scope: Scope) -> Probe {
        Probe { projector: self, scope }
    }
}

impl Probe {
    /// An upload's projection, less the open masks that `cancel` cancels. For an honest site, only its masks with
    /// counted neighbours keep this from being small.
    pub fn residue(&self, upload: &Projections, cancel: &Masks) -> Projection {
        upload.select(self.scope) + self.project_masks(cancel)
    }

    /// The same from the upload's words, for the site that still has them.
    pub fn residue_of_words(&self, upload: &[u32], cancel: &Masks) -> Projection {
        let words = |first: usize, part: &mut [u32]| {
            part.iter_mut()
                .zip(upload.get(first..).unwrap_or_default())
                .for_each(|(word, from)| *word = *from);
            cancel.apply(first, part);
        };
        self.project(words)
    }

    pub(super) fn project_masks(&self, masks: &Masks) -> Projection {
        self.project(|first, part| masks.apply(first, part))
    }

    /// `fill` writes the words from a given index on into a slice of zeros. It is asked only for those in scope.
    fn project(&self, fill: impl Fn(usize, &mut [u32])) -> Projection {
        let Projector { shape, block: block_words, .. } = self.projector;
        let mut projection = Projection::default();
        if self.scope.has_update() {
            let (mut sketch, words) = (self.projector.sketch(), shape.update_words());
            let mut block = Zeroizing::new(vec![0; block_words.min(words)]);
            for first in (0..words).step_by(block_words) {
                let block = &mut block[..block_words.min(words - first)];
                block.fill(0);
                fill(first, block);
                sketch.absorb(block);
            }
            projection = sketch.update_rows();
            if self.scope.update == UpdateCheck::Length {
                sketch.add_length_rows(&mut projection);
            }
        }
        for (value, row) in projection.rows_mut()[HISTOGRAM_ROWS].iter_mut().zip(self.scope.histograms.0) {
            let mut words = Zeroizing::new([0; ROW_WORDS]);
            fill(shape.histogram_words().start + row.row as usize * ROW_WORDS, &mut *words);
            *value = row.value(&histogram_rows::cells(&words));
        }
        projection
    }
}
