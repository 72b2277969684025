//! A layout whose first runs are committed in [ring rows](crate::ring), and whose other runs keep a commitment for each row.
//!
//! Callers see one list of rows, by which they mask, add and read words. This file maps those rows to the two proofs. Each of
//! the first runs' rows is one tile. The other runs, the *rest*, have a layout of their own with shorter rows, since a proof's
//! length and a check's time grow with the length of a row.

use std::ops::Range;

use super::{Layout, Run};
use crate::bands::{self, Piece, TILE};

/// A site's own values may have this many more bits than their words, since those of several sites can cancel in the sum.
/// They have at most 24 bits, so the widest words leave them less.
const SPARE_BITS: u8 = 2;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Split {
    /// How many runs are in ring rows.
    pub runs: usize,
    pub bands: bands::Layout,
    pub rest: Layout,
}

impl Split {
    /// There is none unless the first `runs` have one narrow width, and each has another weight than the one before it.
    pub fn new(parts: &[Vec<Run>], classes: usize, runs: usize) -> Option<Self> {
        let (narrow, others) = parts.first()?.split_at_checked(runs)?;
        let word_bits = narrow.first()?.word_bits;
        if narrow.iter().any(|run| run.word_bits != word_bits || run.values == 0)
            || narrow.windows(2).any(|pair| pair[0].weight == pair[1].weight)
        {
            return None;
        }
        let longest = u64::from(bands::Layout::MAX_PIECE);
        let pieces = narrow.iter().flat_map(|&Run { values, weight, .. }| {
            let piece = move |first: u64| Piece { values: longest.min(values - first) as u32, weight };
            (0..values).step_by(longest as usize).map(piece)
        });
        let value_bits = word_bits.saturating_add(SPARE_BITS).clamp(8, 24);
        let bands = bands::Layout::new(&Vec::from_iter(pieces), word_bits, value_bits).ok()?;
        let rest = Layout::new(&[&[others.to_vec()], &parts[1..]].concat(), classes).ok()?;
        (rest.columns() <= TILE).then_some(Self { runs, bands, rest })
    }

    /// The bands that lie wholly within these rows of `whole`.
    pub fn bands_in(&self, whole: &Layout, rows: &Range<usize>) -> Range<usize> {
        let starts = self.band_starts(whole);
        let first = starts[1..].len().min(starts.partition_point(|&start| start < rows.start));
        first..first.max(starts[1..].partition_point(|&end| end <= rows.end))
    }

    /// Each band's first row in `whole`, and then the first row of the rest.
    pub fn band_starts(&self, whole: &Layout) -> Vec<usize> {
        let values = (0..self.bands.bands()).map(|band| self.bands.band_values(band).start);
        values.chain([self.bands.values()]).map(|first| whole.row_at(first)).collect()
    }

    /// The rest's rows that lie within these rows of `whole`.
    pub fn rest_in(&self, whole: &Layout, rows: &Range<usize>) -> Range<usize> {
        let first_from = |row: usize| match row < whole.row_count() {
            true => self.rest.row_at(whole.row(row).first_value.saturating_sub(self.bands.values())),
            false => self.rest.row_count(),
        };
        first_from(rows.start)..first_from(rows.end)
    }
}
