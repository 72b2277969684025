//! An open file.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use crate::device::Device;
use crate::error::Explain;

/// An open file. It has no cursor, so threads can share it.
#[derive(Debug)]
pub struct File {
    pub(crate) file: fs::File,
    pub(crate) path: PathBuf,
    pub(crate) device: Arc<dyn Device>,
}

impl File {
    /// Fills all of `buffer`, or fails with `UnexpectedEof`.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset).explain("read", &self.path)
    }

    /// Writes all of `bytes`, growing the file if need be.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.device.write_at(&self.file, offset, bytes).explain("write", &self.path)
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata().explain("measure", &self.path)?.len())
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(self.len()? == 0)
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        self.device.set_len(&self.file, len).explain("resize", &self.path)
    }

    /// Makes the bytes and the length durable, but not the name: see [`crate::Disk::sync_dir`].
    pub fn sync(&self) -> io::Result<()> {
        self.device.sync(&self.file).explain("sync", &self.path)
    }
}
