//! Reading a sum's rows. Each row is hashed when it is first read, so that what is used later is what was checked.

use std::collections::BTreeMap;

use super::SumError;
use crate::layout::Row;
use crate::rows::{Rows, Stopped, read_padded};

pub(super) type Hashes = BTreeMap<usize, blake3::Hash>;

/// Reads a row's words as signed integers, and returns their hash.
pub(super) fn read_first(words: &dyn Rows, row: &Row, padded: &mut [i64]) -> Result<blake3::Hash, Stopped> {
    read_padded(words, row, padded)?;
    padded.iter_mut().for_each(|word| *word = row.signed(word.cast_unsigned()));
    Ok(blake3::hash(bytemuck::cast_slice(&padded[..row.len])))
}

pub(super) fn read_again(
    words: &dyn Rows,
    hashes: &Hashes,
    row: &Row,
    padded: &mut [i64],
) -> Result<(), SumError> {
    let first = hashes.get(&row.index).ok_or(Stopped)?;
    if read_first(words, row, padded)? == *first { Ok(()) } else { Err(SumError::Changed { row: row.index }) }
}
