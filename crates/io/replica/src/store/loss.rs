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
