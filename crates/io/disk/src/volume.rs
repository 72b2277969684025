//! What lies under a [`Disk`](crate::Disk). The deterministic simulation supplies a file system in memory.

use std::fmt::Debug;
use std::io;
use std::path::Path;

/// A file system. A missing file gives `NotFound`.
pub trait Volume: Debug + Send + Sync {
    /// Opens a file that exists, for reading and writing.
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>>;
    fn open_or_create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>>;
    /// Creates a folder durably, unless it exists.
    fn create_folder(&self, path: &Path) -> io::Result<()>;
    /// The names of a folder's files and subfolders, in any order.
    fn list(&self, folder: &Path) -> io::Result<Vec<String>>;
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_dir(&self, folder: &Path) -> io::Result<()>;
    fn free_bytes(&self, folder: &Path) -> io::Result<u64>;
}

/// An open file of a [`Volume`]. Its methods do what those of [`File`](crate::File) do.
pub trait OpenFile: Debug + Send + Sync {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn set_len(&self, len: u64) -> io::Result<()>;
    fn allocate(&self, len: u64) -> io::Result<()> {
        self.set_len(len)
    }
    fn sync(&self) -> io::Result<()>;
}
