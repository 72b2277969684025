//! Where the votes lie in an upload. The encoding fills the ballots in, and an inquest checks them.

/// A cell is two neighbouring words of a ballot.
pub(crate) const CELLS: usize = 48;
pub(crate) const BALLOT_WORDS: usize = 2 * CELLS;

/// The number of ballots in an upload.
pub(crate) fn count(tensors: usize) -> usize {
    tensors + 2
}

/// The number of words that they take.
pub(crate) fn words(tensors: usize) -> usize {
    count(tensors) * BALLOT_WORDS
}

/// The low 16 bits of each cell's total.
pub(crate) fn cells(ballot: &[u32; BALLOT_WORDS]) -> [u16; CELLS] {
    std::array::from_fn(|cell| ballot[2 * cell].wrapping_add(ballot[2 * cell + 1]) as u16)
}
