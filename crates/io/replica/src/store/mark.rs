//! The *mark*, which says where a log's records end, and what they hold.
//!
//! It identifies the log's contents by checksums. So whatever is put together from a damaged file and other sources can
//! be checked against it, and those sources need not be trusted.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::image::Head;
use super::record::Record;
use super::seal::PAGE_BYTES;
use crate::codec::encode;
use crate::types::{Entry, LogId, SnapshotMeta, term_of};

pub(super) type Checksum = [u8; blake3::OUT_LEN];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub end: u64,
    /// Where the records end that no crash can have torn: all but the last, and the first, with which the file was made.
    pub durable_end: u64,
    pub head: Head,
    pub entries: Option<Run>,
    pub snapshot: Option<Checksum>,
    /// The last entry that the snapshot covers.
    pub covered: Option<LogId>,
}

/// Describes all the entries of a log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    pub first_index: u64,
    pub last: LogId,
    /// The last link of [`chain`] over the entries.
    pub checksum: Checksum,
}

/// What a mark is made from, kept up to date with each record of a file.
#[derive(Default)]
pub(super) struct Tally {
    records_bytes: usize,
    durable_end: usize,
    head: Head,
    /// For each index, the entries up to it.
    runs: BTreeMap<u64, Run>,
    snapshot: Option<Checksum>,
    covered: Option<LogId>,
}

impl Mark {
    pub fn term(&self) -> u64 {
        self.head.vote.as_ref().map_or(0, term_of)
    }

    /// The log's latest entry, which may be in its snapshot.
    pub fn last(&self) -> Option<LogId> {
        self.entries.map(|run| run.last).or(self.head.purged).max(self.covered)
    }
}

impl Tally {
    /// Takes in a record that fills `room` bytes of the file.
    pub fn add(&mut self, record: &Record, room: usize) -> io::Result<()> {
        self.durable_end = if self.records_bytes == 0 { self.end() + room } else { self.end() };
        self.records_bytes += room;
        self.head = record.head;
        if let Some(from) = record.from {
            self.runs.split_off(&from);
        }
        for entry in &record.entries {
            let (before, last) = (self.entries(), entry.log_id);
            let first_index = before.map_or(last.index, |run| run.first_index);
            let checksum = chain(before.map(|run| run.checksum), entry)?;
            self.runs.insert(last.index, Run { first_index, last, checksum });
        }
        if let Some(snapshot) = &record.snapshot {
            (self.snapshot, self.covered) = (Some(checksum_of(snapshot)?), snapshot.0.last_log_id);
        }
        Ok(())
    }

    /// Where the next record goes.
    pub fn end(&self) -> usize {
        PAGE_BYTES + self.records_bytes
    }

    pub fn mark(&self) -> Mark {
        let Self { head, snapshot, covered, .. } = *self;
        let (end, durable_end) = (self.end() as u64, self.durable_end as u64);
        Mark { end, durable_end, head, entries: self.entries(), snapshot, covered }
    }

    fn entries(&self) -> Option<Run> {
        self.runs.values().next_back().copied()
    }
}

/// The checksum of a run of entries, from its last one and the checksum of those before.
pub(super) fn chain(before: Option<Checksum>, entry: &Entry) -> io::Result<Checksum> {
    Ok(blake3::hash(&encode(&(before, entry))?).into())
}

pub(super) fn checksum_of(snapshot: &(SnapshotMeta, Bytes)) -> io::Result<Checksum> {
    Ok(blake3::hash(&encode(snapshot)?).into())
}
