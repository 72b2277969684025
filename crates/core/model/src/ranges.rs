//! Access to a file that need not be in memory.

use std::ops::Range;

use crate::ModelError;

/// Reads ranges of a file. It is asked for none beyond the file's end.
pub trait ReadRange {
    type Error: From<ModelError>;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, Self::Error>;

    /// Fills `buffer` with the bytes from `start` on.
    fn read_into(&mut self, start: usize, buffer: &mut [u8]) -> Result<(), Self::Error> {
        self.read(start..start + buffer.len()).map(|bytes| buffer.copy_from_slice(&bytes))
    }
}

impl ReadRange for &[u8] {
    type Error = ModelError;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, ModelError> {
        Ok(self[range].to_vec())
    }
}
