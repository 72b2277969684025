//! Reads a log from its two files, and makes up for damage to one from the other.
//!
//! A write is confirmed only once both files have it and their marks cover it. So a log that matches any one mark holds
//! all that its node has promised. After a crash the two may differ by a write that was never confirmed, even by a purge.
//! But a file is also whole if the disk has dropped its last writes, so the later of the two logs counts. If only
//! the earlier one is whole, the log is damaged.

use std::io::{self, ErrorKind};

use wardround_disk::Disk;

use super::image::{Image, Position};
use super::mark::{Mark, Tally};
use super::outline::Outline;
use super::record::Record;
use super::seal::{PAGE_BYTES, unseal};
use crate::types::{LogId, term_of};

/// The bytes of a log's two files. One that is missing has none.
pub(super) struct Pair(pub [Vec<u8>; 2]);

/// A log whose records are all whole.
#[derive(Default)]
pub(super) struct WholeLog {
    /// The sealed records, as they follow a file's first page.
    pub records: Vec<u8>,
    pub tally: Tally,
    pub image: Image,
}

impl Pair {
    /// `None` if both files are missing. A bad sector shows as an error, which is passed over if the other file is whole.
    pub fn read(disk: &Disk, names: [&str; 2]) -> io::Result<Option<Self>> {
        let [first, second] = names.map(|name| match disk.read(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        });
        let is_whole = |file: &[u8]| replay_to_mark(file, &[]).map(|log| log.is_some());
        let files = match [first, second] {
            [Err(_), Ok(Some(file))] if is_whole(&file)? => [Some(good_pages(disk, names[0])?), Some(file)],
            [Ok(Some(file)), Err(_)] if is_whole(&file)? => [Some(file), Some(good_pages(disk, names[1])?)],
            [first, second] => [first?, second?],
        };
        Ok(files.iter().any(Option::is_some).then(|| Self(files.map(Option::unwrap_or_default))))
    }

    /// `None` if the log is damaged beyond what its own files can make up for.
    pub fn replay(&self) -> io::Result<Option<WholeLog>> {
        let [first, second] = &self.0;
        let logs = [
            replay_to_mark(first, second)?,
            replay_to_mark(second, first)?,
            replay_earlier_release(first, !second.is_empty())?,
        ];
        let latest =
            logs.into_iter().flatten().reduce(|best, log| if log.is_later_than(&best) { log } else { best });
        Ok(latest.filter(|log| !self.has_gone_beyond(&log.tally.mark(), log.image.position().last)))
    }

    /// Whether release 0.2.0 was the last to write the first file.
    pub fn is_of_earlier_release(&self) -> bool {
        begins_as_in_earlier_release(&self.0[0])
    }

    /// The mark of each file with its outline, from the first page, or else from the one after the last record.
    ///
    /// Release 0.2.0 lets a command's bytes pass for the latter, so it counts only in files that do not look like its own.
    pub fn marks(&self) -> [Option<(Mark, Option<Outline>)>; 2] {
        let may_be_of_earlier_release =
            self.0.iter().any(|file| file.is_empty() || begins_as_in_earlier_release(file));
        self.0.each_ref().map(|file| {
            let is_first = may_be_of_earlier_release || Mark::read(file, 0).is_some();
            let at = if is_first { 0 } else { Mark::find_last(file)? };
            let mark = Mark::read(file, at)?;
            let outline = Outline::read(file, at).filter(|outline| outline.end == mark.end);
            Some((mark, outline))
        })
    }

    /// Whether a file's mark shows a later log than the one with this mark and `last` entry, which may then lack
    /// confirmed writes.
    ///
    /// A crash can leave the first file's mark ahead by the one record that was being added. That does not count.
    pub fn has_gone_beyond(&self, mark: &Mark, last: Option<LogId>) -> bool {
        let progress = |Mark { head, indexes, .. }: &Mark| {
            (head.vote.as_ref().map_or(0, term_of), head.purged, indexes.map(|(_, last)| last))
        };
        let differs_by_a_purge = |it: &Mark| it.head.purged != mark.head.purged;
        // A truncation lowers the last index, so an earlier mark can have the greater one. The later log then differs in
        // where its records end, and in the term of its last entry.
        let is_later = |(it, outline): &(Mark, Option<Outline>)| {
            if differs_by_a_purge(it) {
                return progress(it) > progress(mark);
            }
            let its_last = outline.as_ref().and_then(|outline| it.last(outline));
            it.end > mark.end && (progress(it) > progress(mark) || its_last > last)
        };
        let [first, second] = self.marks().map(|marked| marked.filter(is_later));
        let last_write_began = |outline: Option<Outline>| match unseal::<u64>(&self.0[0]) {
            Ok(Some((durable_end, _))) => durable_end,
            _ => outline.and_then(|outline| outline.last_record()).unwrap_or(0) as u64,
        };
        second.is_some()
            || first
                .is_some_and(|(it, outline)| differs_by_a_purge(&it) || last_write_began(outline) > mark.end)
    }

    /// Whether both files have all of `log`, with both its marks.
    pub fn both_hold(&self, log: &WholeLog) -> io::Result<bool> {
        let mark = log.tally.mark();
        let last_page = log.tally.last_page()?;
        Ok(self.0.iter().all(|file| {
            Mark::read(file, 0).is_some_and(|first| first == mark)
                && from(file, PAGE_BYTES).starts_with(&log.records)
                && from(file, log.tally.end()).starts_with(&last_page)
        }))
    }
}

impl WholeLog {
    /// A log that is this record alone.
    pub fn of(record: &Record) -> io::Result<Self> {
        let mut log = Self::default();
        log.push(record.clone()).map(|()| log)
    }

    /// The same log, as this release would have written it. Release 0.2.0 let a command's bytes pass for a mark.
    pub fn sealed_anew(&self) -> io::Result<Self> {
        let (mut log, mut at) = (Self::default(), 0);
        while let Some((record, room)) = unseal(from(&self.records, at))? {
            log.push(record)?;
            at += room;
        }
        Ok(log)
    }

    /// Adds the record that `bytes` begin with, and says whether a whole one was there.
    pub fn add(&mut self, bytes: &[u8]) -> io::Result<bool> {
        let Some((record, room)) = unseal::<Record>(bytes)? else { return Ok(false) };
        self.tally.add(&record, room)?;
        record.apply_to(&mut self.image);
        self.records.extend(bytes.iter().take(room));
        self.records.resize(self.tally.end() - PAGE_BYTES, 0);
        Ok(true)
    }

    fn push(&mut self, record: Record) -> io::Result<()> {
        self.records.extend(self.tally.seal(&record)?);
        record.apply_to(&mut self.image);
        Ok(())
    }

    /// A write adds a record, unless it moves the log to new files.
    fn is_later_than(&self, other: &Self) -> bool {
        let progress = |Self { image, .. }: &Self| {
            let Position { term, last } = image.position();
            (term, image.head.purged, last)
        };
        !other.records.starts_with(&self.records)
            && (self.records.starts_with(&other.records) || progress(self) > progress(other))
    }
}

/// The record at `at`, if the first pages of one file and the rest of the other make it whole.
pub(super) fn splice(file: &[u8], other: &[u8], at: usize) -> Option<Vec<u8>> {
    let (file, other) = (from(file, at), from(other, at));
    [(file, other), (other, file)].into_iter().find_map(|(start, rest)| {
        let mut spliced = rest.to_vec();
        for (number, page) in start.chunks_exact(PAGE_BYTES).enumerate() {
            let place = spliced.get_mut(number * PAGE_BYTES..(number + 1) * PAGE_BYTES)?;
            if place != page {
                place.copy_from_slice(page);
                if matches!(unseal::<Record>(&spliced), Ok(Some(_))) {
                    return Some(spliced);
                }
            }
        }
        None
    })
}

/// What a file has from `at` on.
pub(super) fn from(file: &[u8], at: usize) -> &[u8] {
    file.get(at..).unwrap_or_default()
}

/// A file with zeros in place of the pages that cannot be read. What is left may show that the other file is old.
fn good_pages(disk: &Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    let mut bytes = vec![0; file.len()? as usize];
    for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
        if let Err(error) = file.read_at(at, page) {
            tracing::warn!("a page of one of the log's two files is lost: {error}");
            page.fill(0);
        }
    }
    Ok(bytes)
}

fn begins_as_in_earlier_release(file: &[u8]) -> bool {
    Mark::is_absent(file) && matches!(unseal::<u64>(file), Ok(Some(_)))
}

/// The log that the mark in `file` describes. If the first page is bad, the mark after the last record counts.
fn replay_to_mark(file: &[u8], other: &[u8]) -> io::Result<Option<WholeLog>> {
    let (mut log, first_mark) = (WholeLog::default(), Mark::read(file, 0));
    loop {
        let (at, so_far) = (log.tally.end(), log.tally.mark());
        let is_complete = match &first_mark {
            Some(mark) => *mark == so_far,
            // A record begins with a checksum where this page has zeros, so no command's bytes can pass for it.
            None => from(file, at).starts_with(&so_far.start_of_last_page()?),
        };
        if is_complete {
            // A crash may have kept a record without its mark.
            while log.add(from(file, log.tally.end()))? {}
            return Ok(Some(log));
        }
        let is_whole = log.add(from(file, at))?
            || log.add(from(other, at))?
            || log.add(&splice(file, other, at).unwrap_or_default())?;
        if !is_whole {
            return Ok(None);
        }
    }
}

/// Reads a file as release 0.2.0 wrote it, whose first page only says where the records end.
fn replay_earlier_release(file: &[u8], has_copy: bool) -> io::Result<Option<WholeLog>> {
    if Mark::read(file, 0).is_some() {
        return Ok(None);
    }
    let mut log = WholeLog::default();
    while log.add(from(file, log.tally.end()))? {}
    let is_whole = match unseal::<u64>(file)?.filter(|_| Mark::is_absent(file)) {
        Some((end, _)) => log.tally.end() as u64 >= end,
        None if has_copy => false,
        // A crash may have torn the first page and the last record. But the file was made with its first record, and
        // nothing whole can follow a torn one.
        None => {
            let has_nothing_at =
                |at| matches!(unseal::<Record>(from(file, at)), Ok(None)) && Mark::read(file, at).is_none();
            !log.records.is_empty() && (log.tally.end()..file.len()).step_by(PAGE_BYTES).all(has_nothing_at)
        }
    };
    Ok(is_whole.then_some(log))
}
