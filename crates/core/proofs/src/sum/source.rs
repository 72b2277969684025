//! Reading a sum's rows. Each row gets a checksum whenever it is read, so that what is used later is what was checked.
//!
//! The rows never leave the node between two readings. So only a fault can change one, and no cryptographic hash is needed.

use std::sync::OnceLock;

use crc_fast::CrcAlgorithm::Crc64Nvme;
use crc_fast::checksum;
use multiversion::multiversion;

use super::SumError;
use crate::layout::Row;
use crate::rows::{Rows, Stopped};

pub(super) type Checksum = u64;

/// The words of some rows as signed integers. It stops at a row that differs from when it was first read.
pub(super) struct Watched<'a> {
    words: &'a dyn Rows,
    first_row: usize,
    checksums: Vec<OnceLock<Checksum>>,
    changed: OnceLock<usize>,
}

impl<'a> Watched<'a> {
    pub fn new(words: &'a dyn Rows, rows: std::ops::Range<usize>) -> Self {
        let (first_row, checksums) = (rows.start, rows.map(|_| OnceLock::new()).collect());
        Self { words, first_row, checksums, changed: OnceLock::new() }
    }

    /// The checksum of each row, if the check that read them all has this `outcome`.
    pub fn checksums_after(self, outcome: Result<(), SumError>) -> Result<Vec<Checksum>, SumError> {
        self.changed.get().map_or(outcome, |&row| Err(SumError::Changed { row }))?;
        Ok(self.checksums.into_iter().map(OnceLock::into_inner).collect::<Option<_>>().ok_or(Stopped)?)
    }

    fn note(&self, row: &Row, checksum: Checksum) -> Result<(), Stopped> {
        let first =
            row.index.checked_sub(self.first_row).and_then(|at| self.checksums.get(at)).ok_or(Stopped)?;
        if *first.get_or_init(|| checksum) != checksum {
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

/// Reads a row's words as signed integers, and returns their checksum. Narrow words are read in 32 bits, which takes half the time.
pub(super) fn read_signed(words: &dyn Rows, row: &Row, values: &mut [i64]) -> Result<Checksum, Stopped> {
    if row.is_narrow() {
        let mut narrow = vec![0; values.len()];
        let checksum = read_narrow_signed(words, row, &mut narrow)?;
        values.iter_mut().zip(narrow).for_each(|(value, word)| *value = word.into());
        return Ok(checksum);
    }
    words.read(row, values)?;
    values.iter_mut().for_each(|word| *word = row.signed(word.cast_unsigned()));
    Ok(checksum(Crc64Nvme, bytemuck::cast_slice(values)))
}

/// The same for a row that is [narrow](Row::is_narrow).
pub(super) fn read_narrow_signed(
    words: &dyn Rows,
    row: &Row,
    values: &mut [i32],
) -> Result<Checksum, Stopped> {
    if !row.is_narrow() {
        return Err(Stopped);
    }
    words.read_narrow(row, values)?;
    extend_signs(values, 32 - row.word_bits);
    Ok(checksum(Crc64Nvme, bytemuck::cast_slice(values)))
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn extend_signs(words: &mut [i32], spare_bits: u8) {
    words.iter_mut().for_each(|word| *word = (*word << spare_bits) >> spare_bits);
}
