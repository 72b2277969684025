//! The *mark*, which says where a log's records end, and what they hold.
//!
//! It identifies the log's contents by checksums. So whatever is put together from a damaged file and other sources can
//! be checked against it, and those sources need not be trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::image::Head;
use super::outline::{self, Outline, Outliner};
use super::record::Record;
use super::seal::{PAGE_BYTES, seal, unseal};
use crate::codec::encode;
use crate::types::{Entry, LogId, SnapshotMeta};

/// Where a mark begins in its page. Release 0.2.0 reads the start of a page, so it never sees one.
const OFFSET_BYTES: usize = 128;

pub(super) type Checksum = [u8; blake3::OUT_LEN];

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub end: u64,
    pub head: Head,
    /// The first and the last index of the entries.
    pub indexes: Option<(u64, u64)>,
    /// The last link of [`chain`] over the entries.
    pub entries: Option<Checksum>,
    pub snapshot: Option<Checksum>,
}

/// What a mark is made from, kept up to date with each record of a file.
#[derive(Default)]
pub(super) struct Tally {
    records_bytes: usize,
    head: Head,
    /// For each index, the checksum of the entries up to it.
    links: BTreeMap<u64, Checksum>,
    snapshot: Option<Checksum>,
    outliner: Outliner,
}

impl Mark {
    /// The mark in the page that begins at `at`, if a whole one is there.
    pub fn read(file: &[u8], at: usize) -> Option<Self> {
        Some(unseal(file.get(at + OFFSET_BYTES..)?).ok()??.0)
    }

    /// Where the page begins that follows the last record, however many records are lost.
    pub fn find_last(file: &[u8]) -> Option<usize> {
        marks_in(file).filter(|(at, mark)| mark.end == *at as u64).last().map(|(at, _)| at)
    }

    /// The log's latest entry, which may be in its snapshot.
    pub fn last(&self, outline: &Outline) -> Option<LogId> {
        let last_entry = self.indexes.zip(outline.term_starts.last());
        let last_entry = last_entry.map(|((_, index), start)| LogId::new(start.leader_id, index));
        last_entry.or(self.head.purged).max(outline.covered)
    }

    /// How the page that follows the last record begins, up to the outline.
    pub fn start_of_last_page(&self) -> io::Result<Vec<u8>> {
        Ok([&[0; OFFSET_BYTES], &seal(self)?[..outline::OFFSET_BYTES - OFFSET_BYTES]].concat())
    }

    /// Whether the first page has neither a mark nor the remains of one.
    pub fn is_absent(file: &[u8]) -> bool {
        file.iter().take(PAGE_BYTES).skip(OFFSET_BYTES).all(|&byte| byte == 0)
    }
}

impl Tally {
    /// Takes in a record, and returns the bytes that add it to the file.
    ///
    /// A command's bytes may look like the mark that follows the last record, which names its own place. Empty records then
    /// go first, until none of those is in the place that it names.
    pub fn seal(&mut self, record: &Record) -> io::Result<Vec<u8>> {
        let sealed = seal(record)?;
        let bad_starts =
            BTreeSet::from_iter(marks_in(&sealed).filter_map(|(at, mark)| mark.end.checked_sub(at as u64)));
        let mut bytes = Vec::new();
        while bad_starts.contains(&(self.end() as u64)) {
            let empty = Record { head: self.head, from: None, entries: Vec::new(), snapshot: None };
            bytes.extend(self.seal(&empty)?);
        }
        self.add(record, sealed.len())?;
        Ok(if bytes.is_empty() { sealed } else { [bytes, sealed].concat() })
    }

    /// Takes in a record that fills `room` bytes of the file.
    pub fn add(&mut self, record: &Record, room: usize) -> io::Result<()> {
        self.outliner.add(record, self.end(), room);
        self.records_bytes += room;
        self.head = record.head;
        if let Some(from) = record.from {
            self.links.split_off(&from);
        }
        for entry in &record.entries {
            self.links.insert(entry.log_id.index, chain(self.last_link(), entry)?);
        }
        if let Some(snapshot) = &record.snapshot {
            self.snapshot = Some(checksum_of(snapshot)?);
        }
        Ok(())
    }

    /// Where the next record goes.
    pub fn end(&self) -> usize {
        PAGE_BYTES + self.records_bytes
    }

    pub fn mark(&self) -> Mark {
        let indexes = self.links.keys().next().copied().zip(self.links.keys().next_back().copied());
        let (end, entries) = (self.end() as u64, self.last_link());
        Mark { end, head: self.head, indexes, entries, snapshot: self.snapshot }
    }

    /// The page that follows the last record, until the next one overwrites it.
    pub fn last_page(&self) -> io::Result<Vec<u8>> {
        let mut page = [self.mark().start_of_last_page()?, seal(&self.outliner.outline())?].concat();
        page.truncate(PAGE_BYTES);
        Ok(page)
    }

    /// A file's first page. It begins with where the durable records end, which is all the mark that release 0.2.0 knows.
    /// That must not run ahead of the disk, since that release has no copy to fall back on after a crash.
    pub fn first_page(&self, durable_end: usize) -> io::Result<Vec<u8>> {
        Ok([&seal(&(durable_end as u64))?[..OFFSET_BYTES], &self.last_page()?[OFFSET_BYTES..]].concat())
    }

    fn last_link(&self) -> Option<Checksum> {
        self.links.values().next_back().copied()
    }
}

/// The pages that look like marks, and where each begins.
fn marks_in(bytes: &[u8]) -> impl Iterator<Item = (usize, Mark)> {
    let pages = (0..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES));
    pages.filter_map(|(at, page)| Some((at, Mark::read(page, 0)?)))
}

/// The checksum of a run of entries, from its last one and the checksum of those before.
pub(super) fn chain(before: Option<Checksum>, entry: &Entry) -> io::Result<Checksum> {
    Ok(blake3::hash(&encode(&(before, entry))?).into())
}

pub(super) fn checksum_of(snapshot: &(SnapshotMeta, Bytes)) -> io::Result<Checksum> {
    Ok(blake3::hash(&encode(snapshot)?).into())
}
