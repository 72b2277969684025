//! Disks that come back empty or old.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use wardround_faulty_disk as faulty;

use crate::scenario::DiskOnReturn;

/// Copies a folder aside, for a later `disk = "old"`.
pub fn remember(disk: &Path, version: u64) -> io::Result<()> {
    copy(disk, &aside(disk, version))
}

/// Gives a site an empty old disk if it has none because it was enrolled after `other`'s was copied aside.
pub fn remember_as_empty(disk: &Path, other: &Path, version: u64) -> io::Result<()> {
    if aside(other, version).exists() { fs::create_dir_all(aside(disk, version)) } else { Ok(()) }
}

/// No process may be using the folder.
pub fn swap(disk: &Path, to: DiskOnReturn) -> anyhow::Result<()> {
    if to == DiskOnReturn::Kept {
        return Ok(());
    }
    unless_gone(fs::remove_dir_all(disk))?;
    if let DiskOnReturn::Old(version) = to {
        let old = aside(disk, version);
        old.metadata()
            .with_context(|| format!("round {version} has not come yet, so there is no disk from it"))?;
        copy(&old, disk)?;
    }
    Ok(faulty::forget(disk)?)
}

fn aside(disk: &Path, version: u64) -> PathBuf {
    disk.with_added_extension(format!("at-{version}"))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        return unless_gone(fs::copy(from, to).map(drop));
    }
    fs::create_dir_all(to)?;
    let mut entries = fs::read_dir(from).into_iter().flatten().flatten();
    entries.try_for_each(|entry| copy(&entry.path(), &to.join(entry.file_name())))
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == NotFound { Ok(()) } else { Err(error) })
}
