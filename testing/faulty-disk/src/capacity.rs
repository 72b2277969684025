//! A disk that is smaller than the real one beneath it.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;

/// The most that a folder's files may take. Another process sets it, through a file.
#[derive(Debug)]
pub(super) struct Capacity {
    folder: PathBuf,
    pub marker: PathBuf,
    /// The room at the last count of the files, less what was written since.
    left: Mutex<u64>,
}

impl Capacity {
    pub fn new(folder: &Path, marker: PathBuf) -> Self {
        Self { folder: folder.into(), marker, left: Mutex::new(0) }
    }

    pub fn leave_free(&self, bytes: Option<u64>) -> io::Result<()> {
        let Some(bytes) = bytes else { return super::unless_missing(fs::remove_file(&self.marker)) };
        let draft = self.marker.with_added_extension("draft");
        fs::write(&draft, (bytes_in(&self.folder) + bytes).to_string())?;
        fs::rename(draft, &self.marker)
    }

    /// `None` while there is no limit.
    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.limit()?.saturating_sub(bytes_in(&self.folder)))
    }

    /// Fails if there is no room for this many more bytes. Overwriting needs room too, as it does on some file systems.
    pub fn take(&self, bytes: u64) -> io::Result<()> {
        if self.limit().is_none() {
            *self.left.lock() = 0;
            return Ok(());
        }
        let mut left = self.left.lock();
        if bytes > *left {
            *left = self.free_bytes().unwrap_or(bytes);
        }
        *left = left.checked_sub(bytes).ok_or(ErrorKind::StorageFull)?;
        Ok(())
    }

    fn limit(&self) -> Option<u64> {
        fs::read_to_string(&self.marker).ok()?.parse().ok()
    }
}

/// A hole in a file takes no room. Files may vanish while they are counted.
fn bytes_in(folder: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { bytes_in(&entry.path()) } else { 512 * metadata.blocks() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(bytes).sum()
}
