//! A node's copy of the audit log.
//!
//! The replicated log can replay every line since the last snapshot, so appending needs no fsync: it is enough
//! to [`AuditStore::sync`] before each snapshot and to [`AuditStore::rewind`] to that snapshot at the next start. Only
//! the tree's right edge is kept in memory, and all that is read from disk is checked before it is served.

mod aside;
mod blocks;
mod damaged;
mod files;
mod index;
mod read;
mod repair;
mod rewind;

use std::io::{self, ErrorKind};

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use wardround_disk::Disk;
use wardround_protocol::Line;

pub use self::aside::Forgotten;
pub use self::damaged::Damaged;
use self::files::Files;
use self::index::{Index, Position};
pub use self::repair::Damage;
pub use self::rewind::Rewound;

/// The log's lines and hashes on disk, for one writer and any number of readers. Every call may block.
#[derive(Debug)]
pub struct AuditStore {
    files: Files,
    /// The end of the log. Readers copy it and stay below it, so they never hold up an append.
    tip: Mutex<Position>,
    /// Readers share this, and a rewind excludes them, since it takes lines away. Taken before `tip`.
    reading: RwLock<()>,
    /// Held while the lines that were set aside are reviewed, since that removes files.
    reviewing: Mutex<()>,
    disk: Disk,
}

impl AuditStore {
    /// Reads and checks the whole log, and goes on from its last sound line.
    pub fn open(disk: Disk) -> io::Result<Self> {
        let files = Files::open(&disk)?;
        let tip = files.sound_until(&Position::default(), u64::MAX)?;
        Ok(Self { files, tip: Mutex::new(tip), reading: RwLock::new(()), reviewing: Mutex::new(()), disk })
    }

    /// Adds lines, given without their newlines: all of them or, on an error, none. There is no fsync.
    pub fn append(&self, lines: &[String]) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let mut tip = self.tip();
        let (mut next, mut bytes, mut records) = (tip.clone(), Vec::new(), Vec::new());
        for line in lines {
            if line.len() > Line::MAX_BYTES || line.contains('\n') {
                let message = format!("audit line {} is too long or holds a newline", next.seq());
                return Err(io::Error::new(ErrorKind::InvalidInput, message));
            }
            next.advance(line.as_bytes(), &mut records);
            bytes.extend(line.as_bytes());
            bytes.push(b'\n');
        }
        self.files.write(&tip, &bytes, &records)?;
        *tip = next;
        Ok(())
    }

    /// Makes every line so far durable.
    pub fn sync(&self) -> io::Result<()> {
        self.files.sync()
    }

    /// The number of lines, which is also the next `seq`.
    pub fn len(&self) -> u64 {
        self.tip().seq()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn tip(&self) -> MutexGuard<'_, Position> {
        self.tip.lock()
    }

    /// The lines below the returned position stay for as long as the guard does.
    fn begin_reading(&self) -> (RwLockReadGuard<'_, ()>, Position) {
        let guard = self.reading.read();
        (guard, self.tip().clone())
    }

    fn index(&self) -> Index<'_> {
        Index::new(&self.files.index)
    }
}
