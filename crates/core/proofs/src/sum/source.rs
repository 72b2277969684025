//! Reading a sum's rows. Each row is hashed whenever it is read, so that what is used later is what was checked.

use std::sync::OnceLock;

use multiversion::multiversion;

use super::SumError;
use crate::layout::Row;
use crate::rows::{Rows, Stopped};

pub(super) type RowHash = [u8; 32];

/// The words of some rows as signed integers. It stops at a row that differs from when it was first read.
pub(super) struct Watched<'a> {
    words: &'a dyn Rows,
    first_row: usize,
    hashes: Vec<OnceLock<RowHash>>,
    changed: OnceLock<usize>,
}

impl<'a> Watched<'a> {
    pub fn new(words: &'a dyn Rows, rows: std::ops::Range<usize>) -> Self {
        let (first_row, hashes) = (rows.start, rows.map(|_| OnceLock::new()).collect());
        Self { words, first_row, hashes, changed: OnceLock::new() }
    }

    /// The hash of each row, if the check that read them all has this `outcome`.
    pub fn hashes_after(self, outcome: Result<(), SumError>) -> Result<Vec<RowHash>, SumError> {
        self.changed.get().map_or(outcome, |&row| Err(SumError::Changed { row }))?;
        Ok(self.hashes.into_iter().map(OnceLock::into_inner).collect::<Option<_>>().ok_or(Stopped)?)
    }

    fn note(&self, row: &Row, hash: RowHash) -> Result<(), Stopped> {
        let first =
            row.index.checked_sub(self.first_row).and_then(|at| self.hashes.get(at)).ok_or(Stopped)?;
        if *first.get_or_init(|| hash) != hash {
            _ = self.changed.set(row.index);
            return Err(Stopped);
        }
        Ok(())
    }
}

impl Rows for Watched<'_> {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.note(row, read_signed(self.words, row, values)?)
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        self.note(row, read_narrow_signed(self.words, row, values)?)
    }
}

/// Reads a row's words as signed integers, and returns their hash. Narrow words are hashed in 32 bits, which takes half the time.
pub(super) fn read_signed(words: &dyn Rows, row: &Row, values: &mut [i64]) -> Result<RowHash, Stopped> {
    if row.is_narrow() {
        let mut narrow = vec![0; values.len()];
        let hash = read_narrow_signed(words, row, &mut narrow)?;
        values.iter_mut().zip(narrow).for_each(|(value, word)| *value = word.into());
        return Ok(hash);
    }
    words.read(row, values)?;
    values.iter_mut().for_each(|word| *word = row.signed(word.cast_unsigned()));
    Ok(blake3::hash(bytemuck::cast_slice(values)).into())
}

/// The same for a row that is [narrow](Row::is_narrow).
pub(super) fn read_narrow_signed(
    words: &dyn Rows,
    row: &Row,
    values: &mut [i32],
) -> Result<RowHash, Stopped> {
    if !row.is_narrow() {
        return Err(Stopped);
    }
    words.read_narrow(row, values)?;
    extend_signs(values, 32 - row.word_bits);
    Ok(blake3::hash(bytemuck::cast_slice(values)).into())
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn extend_signs(words: &mut [i32], spare_bits: u8) {
    words.iter_mut().for_each(|word| *word = (*word << spare_bits) >> spare_bits);
}
