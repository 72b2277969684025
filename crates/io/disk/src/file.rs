//! An open file.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::OpenFile;
use crate::error::Explain;
use crate::hidden_limits::HiddenLimits;
use crate::waits::Waits;

/// An open file. It has no cursor, so threads can share it.
#[derive(Debug)]
pub struct File {
    file: Box<dyn OpenFile>,
    path: PathBuf,
    waits: Arc<Waits>,
    limits: Arc<HiddenLimits>,
    /// What the next sync has to write out.
    unsynced_bytes: AtomicU64,
}

impl File {
    /// Fills all of `buffer`, or fails with `UnexpectedEof`.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.perform("read", buffer.len() as u64, || self.file.read_at(offset, buffer))
    }

    /// Writes all of `bytes`, growing the file if need be.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.unsynced_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.waits.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.perform("write", bytes.len() as u64, || self.file.write_at(offset, bytes))
    }

    pub fn len(&self) -> io::Result<u64> {
        self.perform("measure", 0, || self.file.size())
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(self.len()? == 0)
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        self.perform("resize", 0, || self.file.set_len(len))
    }

    /// Grows the file to this length, and on Linux takes the disk space for it at once.
    pub fn allocate(&self, len: u64) -> io::Result<()> {
        self.perform("grow", 0, || self.file.allocate(len))
    }

    /// Makes the bytes and the length durable, but not the name: see [`crate::Disk::sync_dir`].
    pub fn sync(&self) -> io::Result<()> {
        self.perform("sync", self.unsynced_bytes.swap(0, Ordering::Relaxed), || self.file.sync())
    }

    pub(crate) fn new(
        file: Box<dyn OpenFile>,
        path: PathBuf,
        waits: Arc<Waits>,
        limits: Arc<HiddenLimits>,
    ) -> Self {
        Self { file, path, waits, limits, unsynced_bytes: AtomicU64::new(0) }
    }

    fn perform<T>(&self, action: &str, bytes: u64, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let outcome = self.waits.time(&self.path, bytes, work);
        self.limits.note(&outcome);
        outcome.explain(action, &self.path)
    }
}
