//! Access to a file that need not be in memory.

use std::ops::Range;

use crate::ModelError;

/// Reads ranges of a file. It is asked for none beyond the file's end.
pub trait ReadRange {
    type Error: From<ModelError>;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, Self::Error>;
}

impl ReadRange for &[u8] {
    type Error = ModelError;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, ModelError> {
        Ok(self[range].to_vec())
    }
}
