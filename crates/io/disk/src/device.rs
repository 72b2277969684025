//! The operations that change a disk, which are all that a faulty one needs to intercept.

use std::fmt::Debug;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::{fs, io};

/// What a [`Disk`](crate::Disk) writes through. The product always uses [`Plain`], which overrides nothing.
pub trait Device: Debug + Send + Sync {
    /// Opens a file for reading and writing, creating it if it is missing.
    fn open_or_create(&self, path: &Path) -> io::Result<fs::File> {
        // Some files hold keys, so none is readable by other users.
        fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
    }

    fn write_at(&self, file: &fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    fn set_len(&self, file: &fs::File, len: u64) -> io::Result<()> {
        file.set_len(len)
    }

    fn sync(&self, file: &fs::File) -> io::Result<()> {
        file.sync_data()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_dir(&self, folder: &Path) -> io::Result<()> {
        fs::File::open(folder)?.sync_all()
    }

    fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        let stats = rustix::fs::statvfs(folder)?;
        let bytes = stats.f_bavail.saturating_mul(stats.f_frsize);
        // A file system that does not count its inodes reports none.
        let has_few_inodes = (1..FEW_INODES).contains(&stats.f_favail);
        Ok(if has_few_inodes { bytes.min(stats.f_favail * BYTES_PER_INODE) } else { bytes })
    }
}

/// A disk's last inodes count as its last gibibyte, so that whoever watches the free bytes stops before both run out.
const FEW_INODES: u64 = 128;
const BYTES_PER_INODE: u64 = (1 << 30) / FEW_INODES;

/// The operating system's file system, as it is.
#[derive(Debug)]
pub struct Plain;

impl Device for Plain {}
