//! Where the size histograms lie in an upload. The encoding fills the histogram rows in, and an inquest checks them.

/// A cell is two neighbouring words of a histogram row.
pub(crate) const CELLS: usize = 48;
pub(crate) const ROW_WORDS: usize = 2 * CELLS;

/// The number of histogram rows in an upload: one for the whole update, and one for each tensor that can be packed.
pub(crate) fn count(tensors: usize) -> usize {
    tensors + 1
}

/// The number of words that they take.
pub(crate) fn words(tensors: usize) -> usize {
    count(tensors) * ROW_WORDS
}

/// The low 16 bits of each cell's total.
pub(crate) fn cells(row: &[u32; ROW_WORDS]) -> [u16; CELLS] {
    std::array::from_fn(|cell| row[2 * cell].wrapping_add(row[2 * cell + 1]) as u16)
}
