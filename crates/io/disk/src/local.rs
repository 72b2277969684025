//! A folder of the operating system's file system, locked by this process.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use crate::device::{Device, Plain};
use crate::error::Explain;
use crate::{OpenFile, Volume};

/// How the name of a file begins while it is being written to replace another.
pub(crate) const UNFINISHED: &str = ".unfinished-";
const LOCK: &str = ".lock";

#[derive(Debug)]
pub(crate) struct Local {
    device: Arc<dyn Device>,
    /// A folder that is only looked at has no lock.
    lock: Option<fs::File>,
}

#[derive(Debug)]
struct LocalFile {
    file: fs::File,
    device: Arc<dyn Device>,
}

impl Local {
    pub fn lock(path: &Path, device: Arc<dyn Device>) -> io::Result<Self> {
        create_folder(path).explain("create", path)?;
        let lock = lock(path).explain("lock", path)?;
        remove_unfinished(path).explain("tidy", path)?;
        Ok(Self { device, lock: Some(lock) })
    }

    pub fn for_reading() -> Self {
        Self { device: Arc::new(Plain), lock: None }
    }

    fn wrap(&self, file: fs::File) -> Box<dyn OpenFile> {
        Box::new(LocalFile { file, device: self.device.clone() })
    }
}

/// Closing the file is not enough to unlock the folder, because a child process that is just being started shares it.
impl Drop for Local {
    fn drop(&mut self) {
        _ = self.lock.as_ref().map(fs::File::unlock);
    }
}

impl Volume for Local {
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(self.wrap(fs::File::options().read(true).write(self.lock.is_some()).open(path)?))
    }

    fn open_or_create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(self.wrap(self.device.open_or_create(path)?))
    }

    fn create_folder(&self, path: &Path) -> io::Result<()> {
        create_folder(path)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(folder)? {
            names.extend(entry?.file_name().into_string());
        }
        Ok(names)
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.device.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.device.remove(path)
    }

    fn sync_dir(&self, folder: &Path) -> io::Result<()> {
        self.device.sync_dir(folder)
    }

    fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        self.device.free_bytes(folder)
    }
}

impl OpenFile for LocalFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.device.write_at(&self.file, offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.device.set_len(&self.file, len)
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, len: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, len)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.device.sync(&self.file)
    }
}

/// Creates a folder durably, with its missing ancestors. It syncs the parent even if the folder exists, since whoever
/// made it may have died before doing so.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = &std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    if !parent.is_dir() {
        create_folder(parent)?;
    }
    fs::create_dir_all(path)?;
    match Plain.sync_dir(parent) {
        // Syncing a folder takes the right to list it, which a user may lack for the parent of its own.
        #[cfg(target_os = "linux")]
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Ok(rustix::fs::syncfs(fs::File::open(path)?)?)
        }
        synced => synced,
    }
}

fn lock(folder: &Path) -> io::Result<fs::File> {
    let file = Plain.open_or_create(&folder.join(LOCK))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            ErrorKind::ResourceBusy,
            "another process is using it; stop that process, or give this one a folder of its own",
        )),
    }
}

/// Removes what crashes in [`crate::Disk::write_atomically`] left behind.
fn remove_unfinished(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(UNFINISHED) {
            fs::remove_file(entry.path())?;
        } else if entry.file_type()?.is_dir() {
            match remove_unfinished(&entry.path()) {
                // Such as `lost+found`, when the folder is a mount point.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
    }
    Ok(())
}
