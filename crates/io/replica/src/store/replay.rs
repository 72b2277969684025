//! Reads a log from its two files, and makes up for damage to one from the other.
//!
//! A write is confirmed only once both files have it and their marks cover it. So a log that matches any one mark holds
//! all that its node has promised. After a crash the two may differ by a write that was never confirmed, even by a purge.
//! But a file is also whole if the disk has dropped its last writes, so the later of the two logs counts. If only
//! the earlier one is whole, the log is damaged.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use wardround_disk::Disk;

use super::image::Image;
use super::mark::{Mark, Tally};
use super::pages::{Pages, pages_of};
use super::record::Record;
use super::seal::PAGE_BYTES;
use super::shelf::{Shelved, Shelves};

/// A log's two files.
#[derive(Default)]
pub(super) struct Pair(pub [Pages; 2]);

/// A log whose records are all whole.
#[derive(Default)]
pub(super) struct WholeLog {
    /// The pages of the records, as they follow a file's first page.
    pub records: Vec<u8>,
    pub tally: Tally,
    pub image: Image,
    /// The shelf that the first record needs, and the snapshot that it is taken from.
    pub shelf: Option<(Shelved, Bytes)>,
}

impl Pair {
    /// `None` if both files are missing. A bad sector shows as an error, which is passed over if the other file is whole.
    pub fn read(disk: &Disk, names: [&str; 2]) -> io::Result<Option<Self>> {
        let shelves = Shelves::read(disk)?;
        let with_shelves = |mut pages: Pages| {
            pages.shelves = shelves.clone();
            Some(pages)
        };
        let [first, second] = names.map(|name| match disk.read(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => Pages::parse(&read?).map(with_shelves),
        });
        let is_whole = |file| replay_to_mark(file, file).map(|log| log.is_some());
        let files = match [&first, &second] {
            [Err(_), Ok(Some(file))] if is_whole(file)? => {
                [with_shelves(good_pages(disk, names[0])?), second?]
            }
            [Ok(Some(file)), Err(_)] if is_whole(file)? => {
                [first?, with_shelves(good_pages(disk, names[1])?)]
            }
            _ => [first?, second?],
        };
        Ok(files.iter().any(Option::is_some).then(|| Self(files.map(Option::unwrap_or_default))))
    }

    /// `None` if the log is damaged beyond what its own files can make up for.
    pub fn replay(&self) -> io::Result<Option<WholeLog>> {
        let [first, second] = &self.0;
        let logs = [replay_to_mark(first, second)?, replay_to_mark(second, first)?];
        let latest =
            logs.into_iter().flatten().reduce(|best, log| if log.is_later_than(&best) { log } else { best });
        Ok(latest.filter(|log| !self.has_gone_beyond(&log.tally.mark())))
    }

    pub fn marks(&self) -> [Option<Mark>; 2] {
        self.0.each_ref().map(Pages::mark)
    }

    /// Every record that the two files have whole between them, in no order.
    pub fn records(&self) -> io::Result<Vec<Record>> {
        let [first, second] = &self.0;
        Ok([first.records(second)?, second.records(first)?].concat())
    }

    /// Whether a file's mark shows a later log than the one with this mark, which may then lack confirmed writes.
    ///
    /// A crash can leave the first file's mark ahead by the one record that was being added. That does not count.
    pub fn has_gone_beyond(&self, mark: &Mark) -> bool {
        let progress = |it: &Mark| (it.term(), it.head.purged, it.entries.map(|run| run.last.index));
        let differs_by_a_purge = |it: &Mark| it.head.purged != mark.head.purged;
        // A truncation lowers the last index, so an earlier mark can have the greater one. The later log then differs in
        // where its records end, and in the term of its last entry.
        let is_later = |it: &Mark| {
            if differs_by_a_purge(it) {
                return progress(it) > progress(mark);
            }
            it.end > mark.end && (progress(it) > progress(mark) || it.last() > mark.last())
        };
        let [first, second] = self.marks().map(|it| it.filter(is_later));
        second.is_some() || first.is_some_and(|it| differs_by_a_purge(&it) || it.durable_end > mark.end)
    }

    /// Whether both files have all of `log`, with both its marks.
    pub fn both_hold(&self, WholeLog { tally, .. }: &WholeLog) -> bool {
        let [first, second] = &self.0;
        let is_marked_at = |at| first.mark_at(at) == Some(tally.mark());
        is_marked_at(0)
            && is_marked_at(tally.end())
            && first.are_whole_and_alike(second, tally.end() + PAGE_BYTES)
    }
}

impl WholeLog {
    /// A log that is this record alone.
    pub fn of(record: Record) -> io::Result<Self> {
        let mut log = Self::default();
        log.push(record).map(|()| log)
    }

    fn push(&mut self, record: Record) -> io::Result<()> {
        let pages = pages_of(&record)?;
        self.tally.add(&record, pages.len())?;
        self.records.extend(pages);
        if let (Some(shelved), Some((_, snapshot))) = (&record.shelved, &record.snapshot) {
            self.shelf = Some((shelved.clone(), snapshot.clone()));
        }
        record.apply_to(&mut self.image);
        Ok(())
    }

    /// A write adds a record, unless it moves the log to new files.
    fn is_later_than(&self, other: &Self) -> bool {
        let progress = |mark: Mark| (mark.term(), mark.head.purged, mark.last());
        !other.records.starts_with(&self.records)
            && (self.records.starts_with(&other.records)
                || progress(self.tally.mark()) > progress(other.tally.mark()))
    }
}

/// A file without the pages that cannot be read. What is left may show that the other file is old.
fn good_pages(disk: &Disk, name: &str) -> io::Result<Pages> {
    let file = disk.open_file(name)?;
    let mut bytes = vec![0; file.len()? as usize];
    for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
        if let Err(error) = file.read_at(at, page) {
            tracing::warn!("a page of one of the log's two files is lost: {error}");
            page.fill(0);
        }
    }
    Pages::parse(&bytes)
}

/// The log that the mark in `file` describes. If the first page is bad, the mark after the last record counts.
fn replay_to_mark(file: &Pages, other: &Pages) -> io::Result<Option<WholeLog>> {
    let Some(mark) = file.mark() else { return Ok(None) };
    let mut log = WholeLog::default();
    while log.tally.mark() != mark {
        let at = log.tally.end();
        let record = match file.record_at(at, other)? {
            None => other.record_at(at, file)?,
            own => own,
        };
        let Some(record) = record else { return Ok(None) };
        log.push(record)?;
    }
    // A crash may have kept a record without its mark.
    while let Some(record) = file.record_at(log.tally.end(), file)? {
        log.push(record)?;
    }
    Ok(Some(log))
}
