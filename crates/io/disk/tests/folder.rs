use std::fs;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::Errno;
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use wardround_disk::{Device, Disk, Fault, Plain};

#[test]
fn a_folder_has_one_owner_until_its_last_handle_is_dropped() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let models = Disk::open(folder.path())?.sub("models")?;
    let refusal = Disk::open(folder.path()).unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ResourceBusy);
    assert!(refusal.to_string().contains("another process"));
    drop(models);
    Disk::open(folder.path()).map(drop)
}

#[test]
fn an_atomic_write_replaces_the_whole_file_and_leaves_nothing_else() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let disk = Disk::open(folder.path().join("made/on/demand"))?;
    disk.write_atomically("state", b"a long first state")?;
    disk.write_atomically("state", b"second")?;
    assert_eq!(disk.read("state")?, b"second");
    assert_eq!(disk.list()?, ["state"]);
    Ok(())
}

#[test]
fn a_name_cannot_leave_the_folder() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let disk = Disk::open(folder.path())?;
    for name in ["", "..", "../escape", "/etc/passwd", ".lock"] {
        assert_eq!(disk.create(name).unwrap_err().kind(), ErrorKind::InvalidInput);
    }
    Ok(())
}

#[test]
fn a_folders_format_never_falls_even_if_a_crash_left_two_marks() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Disk::open(folder.path()).unwrap();
    assert_eq!(disk.format(8).unwrap(), 8);
    disk.raise_format(10).unwrap();
    disk.raise_format(9).unwrap();
    assert_eq!(disk.list().unwrap(), ["format-10"]);
    disk.write_atomically("format-8", &[]).unwrap();
    assert_eq!(disk.format(8).unwrap(), 10);
}

/// A disk with free bytes, whose quota is used up while the flag is set.
#[derive(Debug, Default)]
struct UnderQuota(AtomicBool);

impl Device for UnderQuota {
    fn open_or_create(&self, path: &Path) -> Result<fs::File> {
        Plain.open_or_create(path)
    }
    fn write_at(&self, file: &fs::File, offset: u64, bytes: &[u8]) -> Result<()> {
        if self.0.load(Relaxed) { Err(Errno::DQUOT.into()) } else { Plain.write_at(file, offset, bytes) }
    }
    fn set_len(&self, file: &fs::File, len: u64) -> Result<()> {
        Plain.set_len(file, len)
    }
    fn sync(&self, file: &fs::File) -> Result<()> {
        Plain.sync(file)
    }
    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        Plain.rename(from, to)
    }
    fn remove(&self, path: &Path) -> Result<()> {
        Plain.remove(path)
    }
    fn sync_dir(&self, folder: &Path) -> Result<()> {
        Plain.sync_dir(folder)
    }
    fn free_bytes(&self, _: &Path) -> Result<u64> {
        Ok(1 << 40)
    }
}

#[test]
fn a_disk_that_turns_writes_down_counts_as_full_whatever_its_free_bytes() -> Result<()> {
    for lasts in [false, true] {
        let (folder, quota) = (tempfile::tempdir()?, Arc::new(UnderQuota(true.into())));
        let disk = Disk::open_on(folder.path(), quota.clone())?;
        assert_eq!(Fault::of(&disk.sub("models")?.write_atomically("a", b"a").unwrap_err()), Fault::Full);
        quota.0.store(lasts, Relaxed);
        assert_eq!(disk.free_bytes()?, if lasts { 0 } else { 1 << 40 });
        assert_eq!(fs::read_dir(folder.path())?.count(), 2, "only the lock and `models` are left");
    }
    Ok(())
}

#[test]
fn a_folder_opens_under_a_parent_that_cannot_be_listed() -> Result<()> {
    let parent = tempfile::tempdir()?;
    let (data, set_mode) = (parent.path().join("data"), |mode| {
        fs::set_permissions(parent.path(), fs::Permissions::from_mode(mode))
    });
    fs::create_dir(&data)?;
    set_mode(0o111)?;
    // Capabilities belong to a thread, and root's would let it list any folder.
    let opening = std::thread::spawn(move || {
        let none = CapabilitySet::empty();
        set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })?;
        Disk::open(data).map(drop)
    });
    let opened = opening.join().unwrap();
    set_mode(0o700)?;
    opened
}
