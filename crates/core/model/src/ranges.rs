//! Access to a file that need not be in memory.

use std::ops::Range;

use crate::ModelError;

/// Reads ranges of a file. It is asked for none beyond the file's end.
pub trait ReadRange {
    type Error: From<ModelError>;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, Self::Error>;
}

/// Overwrites ranges of a file, which keeps its length.
pub trait WriteRange: ReadRange {
    fn write(&mut self, start: usize, bytes: &[u8]) -> Result<(), Self::Error>;
}

impl ReadRange for &[u8] {
    type Error = ModelError;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, ModelError> {
        Ok(self[range].to_vec())
    }
}

impl ReadRange for &mut [u8] {
    type Error = ModelError;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, ModelError> {
        Ok(self[range].to_vec())
    }
}

impl WriteRange for &mut [u8] {
    fn write(&mut self, start: usize, bytes: &[u8]) -> Result<(), ModelError> {
        self[start..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}
