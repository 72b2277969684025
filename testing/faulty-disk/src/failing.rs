//! A device on which chosen calls fail, so that a test can break off a piece of work at each of its steps.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io};

use wardround_disk::Device;

#[derive(Debug)]
pub struct Failing<D> {
    device: D,
    /// The numbers of the calls that fail. The first call has the number 0.
    failing: Range<usize>,
    calls: AtomicUsize,
}

impl<D: Device> Failing<D> {
    pub fn new(device: D, failing: Range<usize>) -> Self {
        Self { device, failing, calls: AtomicUsize::new(0) }
    }

    /// Counts a call, and returns the device unless that call is to fail.
    fn device(&self) -> io::Result<&D> {
        let fails = self.failing.contains(&self.calls.fetch_add(1, Relaxed));
        if fails { Err(io::Error::other("the test made this call fail")) } else { Ok(&self.device) }
    }
}

impl<D: Device> Device for Failing<D> {
    fn open_or_create(&self, path: &Path) -> io::Result<fs::File> {
        self.device()?.open_or_create(path)
    }

    /// A write that fails has written its first quarter.
    fn write_at(&self, file: &fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.device() {
            Ok(device) => device.write_at(file, offset, bytes),
            Err(error) => self.device.write_at(file, offset, &bytes[..bytes.len() / 4]).and(Err(error)),
        }
    }

    fn set_len(&self, file: &fs::File, len: u64) -> io::Result<()> {
        self.device()?.set_len(file, len)
    }

    fn sync(&self, file: &fs::File) -> io::Result<()> {
        self.device()?.sync(file)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.device()?.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.device()?.remove(path)
    }

    fn sync_dir(&self, folder: &Path) -> io::Result<()> {
        self.device()?.sync_dir(folder)
    }
}
