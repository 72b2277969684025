//! Folders in the machine's memory, which outlast a process but neither a reboot nor a loss of power.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use crate::Disk;
use crate::error::Explain;

/// A link in each folder in memory, to the folder on disk that it belongs to.
const OWNER: &str = "owner";
/// A younger folder is not tidied away, since a process may be just about to use it again.
const LEAST_AGE_TO_TIDY: Duration = Duration::from_secs(3600);

impl Disk {
    /// The folder in memory that belongs to this one's path. No backup or snapshot of a disk has it.
    ///
    /// It is under `$RUNTIME_DIRECTORY`, which systemd sets, or else under `/dev/shm`. The error is
    /// `Unsupported` if neither will do.
    pub fn in_memory(&self) -> io::Result<Self> {
        let of_the_service =
            env::var_os("RUNTIME_DIRECTORY").and_then(|place| own_folder_in(place.as_ref()).ok());
        let all = of_the_service.map_or_else(|| own_folder_in("/dev/shm".as_ref()), Ok);
        let all = all.map_err(|error| io::Error::new(ErrorKind::Unsupported, error))?;
        tidy(&all);
        let mut hasher = DefaultHasher::new();
        self.path().hash(&mut hasher);
        let folder = Self::open(all.join(format!("{:016x}", hasher.finish())))?;
        // The link is there already, unless the folder is new.
        _ = symlink(self.path(), folder.path().join(OWNER));
        Ok(folder)
    }
}

/// This user's folder in a place that others may share.
fn own_folder_in(place: &Path) -> io::Result<PathBuf> {
    if !is_in_memory(place).explain("find", place)? {
        return Err(io::Error::other(format!("{} is not a tmpfs", place.display())));
    }
    let user = rustix::process::geteuid().as_raw();
    let path = place.join(format!("wardround-{user}"));
    match fs::DirBuilder::new().mode(0o700).create(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        created => created.explain("create", &path)?,
    }
    let found = fs::symlink_metadata(&path).explain("find", &path)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not this user's alone", path.display())));
    }
    Ok(path)
}

#[cfg(target_os = "linux")]
fn is_in_memory(place: &Path) -> io::Result<bool> {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    Ok(rustix::fs::statfs(place)?.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &Path) -> io::Result<bool> {
    Ok(false)
}

/// Removes the folders whose owners are gone, such as those of trial runs.
fn tidy(all: &Path) {
    for folder in fs::read_dir(all).into_iter().flatten().flatten() {
        let age =
            folder.metadata().and_then(|found| found.modified()).ok().and_then(|time| time.elapsed().ok());
        // A folder without the link is just being made. Its age says nothing if this process's clock is ahead.
        let link = folder.path().join(OWNER);
        if age > Some(LEAST_AGE_TO_TIDY) && link.is_symlink() && matches!(link.try_exists(), Ok(false)) {
            _ = fs::remove_dir_all(folder.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn only_a_folder_whose_owner_is_gone_is_tidied_away() {
        let all = tempfile::tempdir().unwrap();
        let folders =
            [("orphan", Some("gone")), ("owned", Some(".")), ("being-made", None)].map(|(name, owner)| {
                let folder = all.path().join(name);
                fs::create_dir(&folder).unwrap();
                owner.inspect(|owner| symlink(all.path().join(owner), folder.join(OWNER)).unwrap());
                fs::File::open(&folder).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
                folder
            });
        tidy(all.path());
        assert_eq!(folders.map(|folder| folder.exists()), [false, true, true]);
    }
}
