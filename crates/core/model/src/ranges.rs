//! Access to a file that need not be in memory.

use std::ops::Range;

use crate::ModelError;

/// Reads ranges of a file. It is asked for none beyond the file's end.
pub trait ReadRange {
    type Error: From<ModelError>;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, Self::Error>;
}

/// Overwrites ranges of a file, which keeps its length.
pub trait WriteRange: ReadRange<Error: Send> + Sync {
    /// Fills `buffer` from `start` on. Several threads may do that at once.
    fn read_into(&self, start: usize, buffer: &mut [u8]) -> Result<(), Self::Error>;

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
    fn read_into(&self, start: usize, buffer: &mut [u8]) -> Result<(), ModelError> {
        buffer.copy_from_slice(&self[start..][..buffer.len()]);
        Ok(())
    }

    fn write(&mut self, start: usize, bytes: &[u8]) -> Result<(), ModelError> {
        self[start..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}
