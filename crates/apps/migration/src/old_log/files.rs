//! Puts a log together from its two files, by the rules of release 0.3.0.
//!
//! That release confirmed a write only once both files had it and their marks covered it. So a log that matches a mark is
//! whole, unless another mark shows a later log. A file of release 0.2.0 is whole if it reaches the end that its first
//! page names.
//!
//! One rule is stricter here. Both releases took a lone file with no first page and no mark for a crash, although it may
//! have lost its last records too. Such a log is ambiguous, and counts as damaged.

use std::collections::BTreeMap;

use super::OldLog;
use super::pages::{
    Checksum, Head, MARK_OFFSET_BYTES, Mark, Outline, PAGE_BYTES, Record, UnknownFormat, checksum_of, from,
    unseal, value_at,
};
use super::types::{Entry, LogId, Snapshot};

/// `None` if the log is damaged beyond what its own files can make up for.
pub(super) fn replay(first: &[u8], second: &[u8]) -> Result<Option<OldLog>, UnknownFormat> {
    let logs = [replay_to_mark(first, second)?, replay_to_mark(second, first)?, replay_0_2_0(first)?];
    let latest =
        logs.into_iter().flatten().reduce(|best, log| if log.is_later_than(&best) { log } else { best });
    Ok(latest.filter(|log| !shows_a_later_log([first, second], log)).and_then(Replay::finish))
}

/// What the records so far add up to.
#[derive(Default)]
struct Replay {
    records: Vec<Checksum>,
    records_bytes: usize,
    head: Head,
    /// Each entry, with the checksum of all up to it.
    entries: BTreeMap<u64, (Entry, Checksum)>,
    snapshot: Option<(Snapshot, Checksum)>,
}

/// The log that the mark in `file` describes. If the first page is bad, the mark after the last record counts.
fn replay_to_mark(file: &[u8], other: &[u8]) -> Result<Option<Replay>, UnknownFormat> {
    let (mut log, first_mark) = (Replay::default(), Mark::read(file, 0));
    loop {
        let at = log.end();
        // A record begins with a checksum where the last page has zeros, so no command's bytes can pass for that page.
        let last_mark = Mark::read(file, at).filter(|_| from(file, at).starts_with(&[0; MARK_OFFSET_BYTES]));
        if first_mark.as_ref().or(last_mark.as_ref()) == Some(&log.mark()) {
            // A crash may have kept a record without its mark.
            while log.add(from(file, log.end()))? {}
            return Ok(Some(log));
        }
        let (own, copy) = (from(file, at), from(other, at));
        if !(log.add(own)? || log.add(copy)? || log.add_spliced(own, copy)? || log.add_spliced(copy, own)?) {
            return Ok(None);
        }
    }
}

fn replay_0_2_0(file: &[u8]) -> Result<Option<Replay>, UnknownFormat> {
    let Some(durable_end) = end_in_0_2_0(file) else { return Ok(None) };
    let mut log = Replay::default();
    while log.add(from(file, log.end()))? {}
    Ok((log.end() as u64 >= durable_end).then_some(log))
}

/// Where the durable records end, if the first page has nothing else.
fn end_in_0_2_0(file: &[u8]) -> Option<u64> {
    let has_no_mark = file.iter().take(PAGE_BYTES).skip(MARK_OFFSET_BYTES).all(|&byte| byte == 0);
    value_at(file, 0).filter(|_| has_no_mark)
}

/// Whether a file's mark shows that `log` may lack confirmed writes. A crash can leave the first file's mark ahead by the
/// one record that was being added, which does not count.
fn shows_a_later_log(files: [&[u8]; 2], log: &Replay) -> bool {
    let own = log.mark();
    let progress = |Mark { head, indexes, .. }: &Mark| {
        (head.vote.map_or(0, |vote| vote.term), head.purged, indexes.map(|(_, last)| last))
    };
    let differs_by_a_purge = |mark: &Mark| mark.head.purged != own.head.purged;
    // A truncation lowers the last index, so the term of the last entry counts too.
    let is_later = |(mark, outline): &(Mark, Option<Outline>)| {
        let term = outline.as_ref().and_then(|outline| outline.term_starts.last()).map(|start| start.term);
        let last = term.zip(mark.indexes).map(|(term, (_, index))| LogId { term, index });
        let has_progressed = progress(mark) > progress(&own);
        if differs_by_a_purge(mark) {
            return has_progressed;
        }
        let covered = outline.as_ref().and_then(|outline| outline.covered);
        mark.end > own.end && (has_progressed || last.max(covered) > log.last())
    };
    let [first, second] = files.map(|file| mark_of(file).filter(is_later));
    let is_more_than_a_crash = |(mark, outline): (Mark, Option<Outline>)| {
        let last_write_began = value_at::<u64>(files[0], 0).or_else(|| outline?.last_record());
        differs_by_a_purge(&mark) || last_write_began > Some(own.end)
    };
    second.is_some() || first.is_some_and(is_more_than_a_crash)
}

/// A file's mark with its outline, from the first page or else from the last. In release 0.2.0 a command's bytes can pass
/// for a last page, so this may only ever be a reason to refuse a log.
fn mark_of(file: &[u8]) -> Option<(Mark, Option<Outline>)> {
    let is_last_page = |&at: &usize| Mark::read(file, at).is_some_and(|mark| mark.end == at as u64);
    let mut pages = (0..file.len()).step_by(PAGE_BYTES);
    let at = if Mark::read(file, 0).is_some() { 0 } else { pages.rfind(is_last_page)? };
    let mark = Mark::read(file, at)?;
    let outline = Outline::read(file, at).filter(|outline| outline.end == mark.end);
    Some((mark, outline))
}

impl Replay {
    /// Adds the record that `bytes` begin with, and says whether a whole one was there.
    fn add(&mut self, bytes: &[u8]) -> Result<bool, UnknownFormat> {
        let Some((record, room)) = unseal::<Record>(bytes)? else { return Ok(false) };
        self.records.extend(bytes.first_chunk());
        self.records_bytes += room;
        self.head = record.head;
        if let Some(from) = record.from {
            self.entries.split_off(&from);
        }
        for entry in record.entries {
            let link = checksum_of(&(self.last_link(), &entry));
            self.entries.insert(entry.id.index, (entry, link));
        }
        if let Some(snapshot) = record.snapshot {
            let checksum = checksum_of(&snapshot);
            self.snapshot = Some((snapshot, checksum));
        }
        Ok(true)
    }

    /// Like [`Self::add`], with the record's first pages from `start` and the others from `rest`.
    fn add_spliced(&mut self, start: &[u8], rest: &[u8]) -> Result<bool, UnknownFormat> {
        let mut spliced = rest.to_vec();
        for (number, page) in start.chunks_exact(PAGE_BYTES).enumerate().take(rest.len() / PAGE_BYTES) {
            let place = &mut spliced[number * PAGE_BYTES..][..PAGE_BYTES];
            if place != page {
                place.copy_from_slice(page);
                if self.add(&spliced)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// A write adds a record, unless it moves the log to new files.
    fn is_later_than(&self, other: &Self) -> bool {
        let progress = |log: &Self| (log.head.vote.map_or(0, |vote| vote.term), log.head.purged, log.last());
        !other.records.starts_with(&self.records)
            && (self.records.starts_with(&other.records) || progress(self) > progress(other))
    }

    /// Drops the entries that the snapshot covers or has overruled. `None` if the rest do not follow on from it.
    fn finish(self) -> Option<OldLog> {
        let covered = self.covered();
        let next_index = covered.map_or(0, |covered| covered.index + 1);
        let mut entries = Vec::from_iter(self.entries.into_values().map(|(entry, _)| entry));
        entries.retain(|entry| entry.id.index >= next_index && Some(entry.id) > covered);
        let has_no_gap = self.head.purged <= covered
            && entries.iter().zip(next_index..).all(|(entry, index)| entry.id.index == index);
        let snapshot = self.snapshot.map(|(snapshot, _)| snapshot);
        has_no_gap.then_some(OldLog { vote: self.head.vote, snapshot, entries, doubt: None })
    }

    fn mark(&self) -> Mark {
        let mut indexes = self.entries.keys().copied();
        Mark {
            end: self.end() as u64,
            head: self.head,
            indexes: indexes.clone().next().zip(indexes.next_back()),
            entries: self.last_link(),
            snapshot: self.snapshot.as_ref().map(|(_, checksum)| *checksum),
        }
    }

    fn end(&self) -> usize {
        PAGE_BYTES + self.records_bytes
    }

    fn last(&self) -> Option<LogId> {
        let last_entry = self.entries.values().next_back().map(|(entry, _)| entry.id);
        last_entry.or(self.head.purged).max(self.covered())
    }

    fn last_link(&self) -> Option<Checksum> {
        self.entries.values().next_back().map(|(_, link)| *link)
    }

    fn covered(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.0.last
    }
}
