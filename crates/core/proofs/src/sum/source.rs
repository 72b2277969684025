//! Reading a sum's rows. Each row is hashed when it is first read, so that what is used later is what was checked.

use std::collections::BTreeMap;

use super::SumError;
use crate::layout::Row;
use crate::rows::{Rows, Stopped, read_padded};

pub(super) type Hashes = BTreeMap<usize, blake3::Hash>;

/// Reads a row's words as signed integers, and returns their hash.
pub(super) fn read_first(words: &dyn Rows, row: &Row, padded: &mut [i64]) -> Result<blake3::Hash, Stopped> {
    read_signed(words, row, padded)?;
    Ok(hash_of(&padded[..row.len]))
}

pub(super) fn read_signed(words: &dyn Rows, row: &Row, padded: &mut [i64]) -> Result<(), Stopped> {
    read_padded(words, row, padded)?;
    padded.iter_mut().for_each(|word| *word = row.signed(word.cast_unsigned()));
    Ok(())
}

pub(super) fn hash_of(values: &[i64]) -> blake3::Hash {
    blake3::hash(bytemuck::cast_slice(values))
}

/// Gives each column that wrapped its true value.
pub(super) fn repair(values: &mut [i64], repairs: &[(usize, i64)]) -> Result<(), Stopped> {
    repairs
        .iter()
        .try_for_each(|&(column, value)| values.get_mut(column).map(|it| *it = value).ok_or(Stopped))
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
