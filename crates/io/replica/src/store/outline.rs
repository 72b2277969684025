//! The *outline*, which shares a page with each mark, and is read only to mend a log.
//!
//! The mark can vouch only for a log as a whole. With the outline, the records that are left of a damaged log can be
//! joined to another node's snapshot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::record::Record;
use super::seal::{PAGE_BYTES, unseal};
use crate::types::LogId;

/// Where an outline begins in its page, after the longest mark.
pub(super) const OFFSET_BYTES: usize = 512;
/// An outline has to fit into the rest of that page, so it describes only the latest terms and the last 75 MiB of a file.
const MAX_TERMS: usize = 50;
const MAX_BITMAP_BYTES: usize = 2400;

#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    /// As in the mark, since a crash may tear the page between the two.
    pub end: u64,
    /// The last entry that the snapshot covers.
    pub covered: Option<LogId>,
    /// The first entry of each term, in order.
    pub term_starts: Vec<LogId>,
    /// One bit for each page, which is set if a record begins there.
    record_starts: Vec<u8>,
}

/// What an outline is made from, kept up to date with each record of a file.
#[derive(Default)]
pub(super) struct Outliner {
    covered: Option<LogId>,
    term_starts: BTreeMap<u64, LogId>,
    record_starts: Vec<u8>,
    end: usize,
}

impl Outline {
    /// The outline in the page that begins at `at`, if a whole one is there.
    pub fn read(file: &[u8], at: usize) -> Option<Self> {
        Some(unseal(file.get(at + OFFSET_BYTES..)?).ok()??.0)
    }

    /// Where the last record begins.
    pub fn last_record(&self) -> Option<usize> {
        (0..self.end as usize).step_by(PAGE_BYTES).rfind(|&at| self.has_record_at(at))
    }

    pub fn has_record_at(&self, at: usize) -> bool {
        let left_out = bitmap_bytes(self.end as usize).saturating_sub(self.record_starts.len());
        let page = at / PAGE_BYTES;
        let byte = (page / 8).checked_sub(left_out).and_then(|place| self.record_starts.get(place));
        byte.is_some_and(|byte| byte & (1 << (page % 8)) != 0)
    }
}

impl Outliner {
    /// Takes in a record that begins at `at` and fills `room` bytes of the file.
    pub fn add(&mut self, record: &Record, at: usize, room: usize) {
        if let Some(from) = record.from {
            self.term_starts.split_off(&from);
        }
        for id in record.entries.iter().map(|entry| entry.log_id) {
            if self.term_starts.values().next_back().is_none_or(|start| start.leader_id != id.leader_id) {
                self.term_starts.insert(id.index, id);
            }
        }
        if let Some((meta, _)) = &record.snapshot {
            self.covered = meta.last_log_id;
        }
        self.end = at + room;
        self.record_starts.resize(bitmap_bytes(self.end), 0);
        let page = at / PAGE_BYTES;
        self.record_starts[page / 8] |= 1 << (page % 8);
    }

    pub fn outline(&self) -> Outline {
        let mut term_starts = Vec::from_iter(self.term_starts.values().rev().take(MAX_TERMS).copied());
        term_starts.reverse();
        let left_out = self.record_starts.len().saturating_sub(MAX_BITMAP_BYTES);
        let record_starts = self.record_starts[left_out..].to_vec();
        Outline { end: self.end as u64, covered: self.covered, term_starts, record_starts }
    }
}

fn bitmap_bytes(file_bytes: usize) -> usize {
    (file_bytes / PAGE_BYTES).div_ceil(8)
}
