//! Keeps a node away from data that its release cannot read.

use std::io;
use std::path::Path;

use wardround_disk::Disk;
use wardround_identity::codec;
use wardround_ledger::Ledger;
use wardround_protocol::release::formats;
use wardround_upgrade::OldLedger;

/// The format that a folder is marked with while `wardround migrate` has it. No release reads it.
pub const MIGRATING: u32 = 9999;
/// A folder has this empty file until `wardround cluster restore` has filled it.
pub const RESTORING: &str = "restoring";

/// Refuses a folder in a format that this release does not read. A new folder is marked with the present one.
pub fn check_folder(disk: &Disk) -> io::Result<()> {
    if disk.list()?.iter().any(|name| name == RESTORING) {
        return Err(io::Error::other(format!(
            "the restore into {} did not finish; empty that folder, and run `wardround cluster restore` again",
            disk.path().display()
        )));
    }
    match disk.format(formats().newest)? {
        MIGRATING => Err(io::Error::other(format!(
            "the migration of {} is not finished; run `wardround migrate` again, as docs/upgrading.md describes",
            disk.path().display()
        ))),
        format => check(disk.path().display(), format),
    }
}

/// Refuses such a folder before it is opened, since opening one deletes its unfinished files.
pub fn check_unopened_folder(path: &Path) -> io::Result<()> {
    let disk = Disk::look_at(std::path::absolute(path)?);
    if disk.has_format() { check_folder(&disk) } else { Ok(()) }
}

/// Reads a snapshot. In every format it begins with that format's number. An earlier release's gives the old ledger too, and
/// today's only stands in for it.
pub fn read_snapshot(snapshot: &[u8]) -> io::Result<(Ledger, Option<OldLedger>)> {
    let format: Option<u32> = codec::decode_start(snapshot).map_err(io::Error::other)?;
    format.into_iter().try_for_each(|format| check("the cluster", format))?;
    let read = || -> anyhow::Result<_> {
        if format == Some(formats().newest) {
            return Ok((Ledger::from_snapshot(snapshot)?, None));
        }
        // Until its cluster has formed, a ledger names no format and holds nothing that lasts.
        let old = if format.is_some() { OldLedger::from_snapshot(snapshot)? } else { OldLedger::default() };
        Ok((old.stand_in()?, Some(old)))
    };
    read().map_err(|error| io::Error::other(format!("a snapshot is unreadable: {error:#}")))
}

pub fn check(what: impl std::fmt::Display, format: u32) -> io::Result<()> {
    formats().check(format).map_err(|unknown| io::Error::other(format!("{what} {unknown}")))
}
