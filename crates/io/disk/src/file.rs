//! An open file.

use std::io;
use std::path::PathBuf;

use crate::OpenFile;
use crate::error::Explain;

/// An open file. It has no cursor, so threads can share it.
#[derive(Debug)]
pub struct File {
    pub(crate) file: Box<dyn OpenFile>,
    pub(crate) path: PathBuf,
}

impl File {
    /// Fills all of `buffer`, or fails with `UnexpectedEof`.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer).explain("read", &self.path)
    }

    /// Writes all of `bytes`, growing the file if need be.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes).explain("write", &self.path)
    }

    pub fn len(&self) -> io::Result<u64> {
        self.file.size().explain("measure", &self.path)
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(self.len()? == 0)
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len).explain("resize", &self.path)
    }

    /// Makes the bytes and the length durable, but not the name: see [`crate::Disk::sync_dir`].
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync().explain("sync", &self.path)
    }
}
