//! The note that a node lost its log by accident, and has not caught up since.
//!
//! A node that an operator gave an empty folder has no such note. It is a file, so that it outlasts a restart.

use std::io::{self, ErrorKind};

use wardround_disk::Disk;

const NOTE: &str = "log.wal.lost";

pub(super) fn note(disk: &Disk) -> io::Result<()> {
    disk.create(NOTE)?.sync()?;
    disk.sync_dir()
}

/// Like [`note`], if the log that is about to be set aside is all that the node has lost. The note says so by not being
/// empty.
pub(super) fn note_only_damage(disk: &Disk) -> io::Result<()> {
    let file = disk.create(NOTE)?;
    file.write_at(0, b"The file that was set aside is all that was lost.\n")?;
    file.sync()?;
    disk.sync_dir()
}

pub(super) fn is_only_the_damaged_file(disk: &Disk) -> io::Result<bool> {
    Ok(is_noted(disk)? && disk.open_file(NOTE)?.len()? > 0)
}

pub(super) fn is_noted(disk: &Disk) -> io::Result<bool> {
    has(disk, NOTE)
}

pub(super) fn clear(disk: &Disk) -> io::Result<()> {
    disk.remove(NOTE)?;
    disk.sync_dir()
}

pub(super) fn has(disk: &Disk, name: &str) -> io::Result<bool> {
    match disk.open_file(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        opened => opened.map(|_| true),
    }
}
