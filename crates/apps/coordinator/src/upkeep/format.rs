//! The version of all that a node stores: the log's commands, the ledger's snapshots, and the folders.

use anyhow::{Result, ensure};
use wardround_disk::Disk;

/// Raise it with any change to those that the release before could not read.
pub const FORMAT: u32 = 5;

const PREFIX: &str = "format-";

/// Marks a new folder, and refuses another format's. The mark is an empty file's name, so it has no bytes to rot.
pub fn check(disk: &Disk) -> Result<()> {
    for name in disk.list()? {
        if let Some(found) = name.strip_prefix(PREFIX) {
            ensure!(
                found == FORMAT.to_string(),
                "{} is in format {found}, and this release reads format {FORMAT}; run the release that wrote it",
                disk.path().display()
            );
            return Ok(());
        }
    }
    Ok(disk.write_atomically(&format!("{PREFIX}{FORMAT}"), &[])?)
}
