//! Reads the replicated log in a folder `log` of release 0.2.0 or 0.3.0, and changes nothing there.
//!
//! This module is frozen. It shares no type with the running log, so that the latter can change.

mod files;
mod pages;
#[cfg(test)]
mod tests;
mod types;

use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use self::pages::{PAGE_BYTES, UnknownFormat};
pub use self::types::{Entry, LogId, MAX_COMMANDS_PER_ENTRY, Membership, Payload, Snapshot, Vote};

/// Release 0.3.0 kept the log in both. Release 0.2.0 kept it in the first, and built that file's successor in the second.
const FILES: [&str; 2] = ["log.wal", "log.wal.fresh"];
const SET_ASIDE: [&str; 2] = ["log.wal.damaged", "log.wal.fresh.damaged"];
const NOTE_OF_LOSS: &str = "log.wal.lost";

/// All that one node had stored. It did not store which of the entries were committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OldLog {
    pub vote: Option<Vote>,
    pub snapshot: Option<Snapshot>,
    /// The entries after the snapshot, without a gap.
    pub entries: Vec<Entry>,
    /// Why the recovery gate of release 0.3.0 would have counted this log as lost. One without a doubt may still be old.
    pub doubt: Option<Doubt>,
}

/// Why a log may lack what its node has confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    Missing,
    Empty,
    Refilling,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "the log in {} is damaged, or nothing shows that it is complete. Start the cluster with the release that wrote \
         it, let this node catch up, stop the cluster, and migrate again. If most logs are damaged, first run \
         `wardround cluster mend-logs` of release 0.3.0",
        .0.display()
    )]
    Damaged(PathBuf),
    #[error("the log in {} is not one of release 0.2.0 or 0.3.0; run the release that wrote it", .0.display())]
    Unknown(PathBuf),
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
}

/// Reads the log in `folder`, taking each record from whichever of the two files has it whole.
pub fn read(folder: &Path) -> Result<OldLog, Error> {
    let unreadable = |name: &str, error| Error::Unreadable(folder.join(name), error);
    let has = |name: &str| folder.join(name).try_exists().map_err(|error| unreadable(name, error));
    if !has(FILES[0])? && !has(FILES[1])? {
        return Ok(OldLog { vote: None, snapshot: None, entries: Vec::new(), doubt: Some(Doubt::Missing) });
    }
    let [first, second] = FILES.map(|name| good_pages(&folder.join(name)).map_err(|it| unreadable(name, it)));
    let log = files::replay(&first?, &second?).map_err(|UnknownFormat| Error::Unknown(folder.to_owned()))?;
    let mut log = log.ok_or_else(|| Error::Damaged(folder.to_owned()))?;
    let is_empty = log.last().is_none();
    if has(NOTE_OF_LOSS)? || (is_empty && (has(SET_ASIDE[0])? || has(SET_ASIDE[1])?)) {
        log.doubt = Some(Doubt::Refilling);
    } else if is_empty {
        log.doubt = Some(Doubt::Empty);
    }
    Ok(log)
}

impl OldLog {
    /// The latest entry, which may be in the snapshot. Of two logs, Raft prefers the one for which this is greater.
    pub fn last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.id).or_else(|| self.snapshot.as_ref()?.last)
    }

    /// The members at [`Self::last`].
    pub fn membership(&self) -> Option<&Membership> {
        let logged = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            Payload::Membership(membership) => Some(membership),
            Payload::Blank | Payload::Commands(_) => None,
        });
        logged.or_else(|| Some(&self.snapshot.as_ref()?.membership))
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Missing => "its log is missing",
            Self::Empty => "its log is empty",
            Self::Refilling => "it lost its log, and has not caught up since",
        })
    }
}

/// A file with zeros in place of its bad sectors. One that is missing has no bytes.
fn good_pages(path: &Path) -> io::Result<Vec<u8>> {
    const BAD_SECTOR: i32 = 5; // EIO
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        opened => opened?,
    };
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
        match file.read_exact_at(page, at) {
            Err(error) if error.raw_os_error() == Some(BAD_SECTOR) => page.fill(0),
            read => read?,
        }
    }
    Ok(bytes)
}
