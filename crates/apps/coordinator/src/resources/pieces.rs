//! Spreads work on rows of packed words over the cores.

use std::ops::Range;

use rayon::prelude::*;
use wardround_protocol::UploadFormat;

/// About how many bytes one thread takes at a time. They stay in its cache while every upload or mask is applied.
const PIECE_BYTES: u64 = 128 << 10;

/// Cuts the words of `rows`, with which `bytes` begin, into pieces of whole rows. `work` gets each piece's rows, its place
/// in `bytes`, and the piece. It blocks, and returns the results in order.
pub fn for_each_piece<T: Send>(
    format: &UploadFormat,
    rows: Range<usize>,
    mut bytes: &mut [u8],
    work: impl Fn(Range<usize>, Range<usize>, &mut [u8]) -> T + Sync,
) -> Vec<T> {
    let mut pieces = Vec::new();
    for piece in format.split(rows.clone(), PIECE_BYTES) {
        let place = place_of(format, rows.start, piece.clone());
        pieces.push((
            piece,
            place.clone(),
            bytes.split_off_mut(..place.len()).expect("the bytes hold the rows"),
        ));
    }
    pieces.into_par_iter().map(|(rows, place, piece)| work(rows, place, piece)).collect()
}

/// Where `rows` lie in words that begin with the row `first`.
pub fn place_of(format: &UploadFormat, first: usize, rows: Range<usize>) -> Range<usize> {
    let (skipped, Range { start, end }) = (format.bytes_of(0..first).end, format.bytes_of(rows));
    (start - skipped) as usize..(end - skipped) as usize
}
