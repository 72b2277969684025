//! The size histograms: what each site says about the size of its update, and the histograms that their sum makes.
//!
//! A site fills in one *histogram row* for its whole update, and then one for each tensor that can be packed. A row has
//! a word for each size class above 0. An honest site sets at most one of them to 1, which is its *size report*.
//!
//! Two neighbouring classes make a *cell*. An inquest can prove only the low 16 bits of each cell's total, so nothing
//! else is trusted here: higher bits are ignored, and a lie within a cell moves a report by at most one class.
//!
//! One site can cancel another's report with a negative one, and so hide that a sum clipped somebody. A site that a learned
//! bound has clipped therefore also sends a *clip mark*: secret random bits in the high halves of the first row's words.
//! Nobody can cancel bits that they do not know. Anyone can send a false mark, but that does no more than being
//! clipped would.
//!
//! A site that overflowed and is no outlier puts the same kind of mark in the second row too, its *overflow mark*. So an
//! outlier's report cannot pass for the explanation of that site's clip mark.

use super::classes::{Class, TOP_CLASS};
use crate::histogram_rows::{CELLS, ROW_WORDS, cells};
use crate::inquest::HistogramRow;

/// The index of the whole update's row.
pub(super) const WHOLE_ROW: usize = 0;

/// How many sites reported each class.
#[derive(Clone, Copy)]
pub(super) struct Histogram([u16; TOP_CLASS as usize + 1]);

/// Appends a site's row with a report of `class`.
pub(super) fn append_report(class: Class, words: &mut Vec<u32>) {
    words.extend((1..=ROW_WORDS).map(|word| u32::from(word == usize::from(class))));
}

/// Puts a mark in as many of a site's rows as `secret` covers.
pub(super) fn mark_as_clipped(rows: &mut [u32], secret: &[u32]) {
    rows.iter_mut().zip(secret).for_each(|(word, secret)| *word |= secret << 16);
}

/// Whether the sum of some sites' rows holds a clip mark.
pub(super) fn has_clip_mark(rows: &[u32]) -> bool {
    rows[..ROW_WORDS].iter().any(|word| word >> 16 != 0)
}

/// Whether the sum of some sites' rows holds an overflow mark.
pub(super) fn has_overflow_mark(rows: &[u32]) -> bool {
    rows.iter().skip(ROW_WORDS).take(ROW_WORDS).any(|word| word >> 16 != 0)
}

/// Reads the sum of `counted` sites' rows. The error has cells that their honest reports cannot add up to.
pub(super) fn read(words: &[u32], counted: u32) -> Result<Vec<Histogram>, Vec<HistogramRow>> {
    let rows = words.as_chunks().0.iter().enumerate();
    rows.map(|(index, row)| Histogram::read(index, row, counted)).collect()
}

/// What an inquest examines to show that a row has no forged reports from the cell of `class` upwards, nor above that cell.
pub(super) fn rows_around(row: usize, class: Class) -> [HistogramRow; 2] {
    let cell = usize::from(class.saturating_sub(1) / 2);
    [HistogramRow::new(row, cell..CELLS), HistogramRow::new(row, (cell + 1).min(CELLS - 1)..CELLS)]
}

impl Histogram {
    /// Each site's class, largest first.
    pub fn descending(self) -> impl Iterator<Item = Class> {
        let sites = move |class: Class| std::iter::repeat_n(class, self.0[usize::from(class)].into());
        (0..=TOP_CLASS).rev().flat_map(sites)
    }

    /// The number of sites in classes above `class`.
    pub fn above(self, class: Class) -> u32 {
        self.0[usize::from(class) + 1..].iter().copied().map(u32::from).sum()
    }

    /// The largest class once the `sites` largest are set aside. That many liars cannot raise it above the class of
    /// the largest honest site.
    pub fn largest_without(self, sites: u32) -> Class {
        self.descending().nth(sites as usize).unwrap_or(0)
    }

    /// The largest class that a site reported without exceeding `ceiling`.
    pub fn largest_up_to(self, ceiling: Class) -> Class {
        self.descending().find(|&class| class <= ceiling).unwrap_or(0)
    }

    /// The median's class among the sites that are not zero.
    pub fn median_of_movers(self) -> Class {
        self.largest_without(self.above(0).saturating_sub(1) / 2)
    }

    /// The median's class among all sites, and its position there in 255ths if that class's sites are spread evenly.
    pub fn median(self) -> (Class, u8) {
        let sites = u32::from(self.0[0]) + self.above(0);
        let class = self.largest_without((sites - 1) / 2);
        let inside = u32::from(self.0[usize::from(class)]);
        let below = sites - self.above(class) - inside;
        (class, (255 * (sites - 2 * below) / (2 * inside)) as u8)
    }

    /// A negative total looks like a very large one, so a row with one has more reports than sites.
    fn read(index: usize, row: &[u32; ROW_WORDS], counted: u32) -> Result<Self, Vec<HistogramRow>> {
        let cells = cells(row);
        let Some(zeros) = counted.checked_sub(cells.into_iter().map(u32::from).sum()) else {
            let mut fullest_first: Vec<usize> = (0..CELLS).collect();
            fullest_first.sort_by_key(|&cell| std::cmp::Reverse(cells[cell]));
            let single_cells = fullest_first.into_iter().map(|cell| cell..cell + 1);
            let rows = std::iter::once(0..CELLS).chain(single_cells);
            return Err(rows.map(|cells| HistogramRow::new(index, cells)).collect());
        };
        let mut sites = [0; TOP_CLASS as usize + 1];
        sites[0] = zeros as u16;
        for (cell, total) in cells.into_iter().enumerate() {
            let upper = (row[2 * cell + 1] as u16).min(total);
            sites[2 * cell + 1] += total - upper;
            sites[(2 * cell + 2).min(TOP_CLASS.into())] += upper;
        }
        Ok(Self(sites))
    }
}
