//! The pages of a log's file, each of which has its own checksum and says what it is.
//!
//! A command's bytes never begin a page, so they cannot pass for a record or a mark, however much around them is lost.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::mark::{Checksum, Mark};
use super::record::Record;
use super::seal::{PAGE_BYTES, seal, undecodable, unseal};
use super::shelf::{Shelved, Shelves};
use crate::codec::{decode, encode};

/// How much of a record one page holds, beside its checksum and the other fields of a [`Part`].
const PART_BYTES: usize = 4000;

/// A file's pages, with `None` for each that is damaged or unused. A file that is missing has none.
#[derive(Default)]
pub(super) struct Pages {
    pages: Vec<Option<Page>>,
    /// Those of the file's folder.
    pub shelves: Shelves,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum Page {
    Mark(Mark),
    Part(Part),
    /// A part of a record that lacks some of its snapshot, and is followed by the [`Shelved`] that says where that is.
    ThinPart(Part),
}

/// One page's share of an encoded record.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    /// The checksum of the whole record, so that parts of different records are never joined.
    record: Checksum,
    number: u32,
    count: u32,
    bytes: Bytes,
}

pub(super) fn page_of(mark: Mark) -> io::Result<Vec<u8>> {
    seal(&Page::Mark(mark))
}

pub(super) fn pages_of(record: &Record) -> io::Result<Vec<u8>> {
    let (encoded, page): (_, fn(Part) -> Page) = match record.shelved.as_ref().zip(record.snapshot.as_ref()) {
        Some((shelved, (meta, snapshot))) => {
            let thin = Record { snapshot: Some((meta.clone(), shelved.rest_of(snapshot))), ..record.clone() };
            (encode(&(thin, shelved))?, Page::ThinPart)
        }
        None => (encode(record)?, Page::Part),
    };
    let encoded = Bytes::from(encoded);
    let (record, count) = (blake3::hash(&encoded).into(), encoded.len().div_ceil(PART_BYTES));
    let mut pages = Vec::with_capacity(count * PAGE_BYTES);
    for (number, share) in (0..).zip(encoded.chunks(PART_BYTES)) {
        let part = Part { record, number, count: count as u32, bytes: encoded.slice_ref(share) };
        pages.extend(seal(&page(part))?);
    }
    Ok(pages)
}

impl Pages {
    /// Fails if a page is whole but of another format.
    pub fn parse(file: &[u8]) -> io::Result<Self> {
        let pages =
            file.chunks(PAGE_BYTES).map(|page| Ok(unseal(page)?.filter(|_| page.len() == PAGE_BYTES)));
        Ok(Self { pages: pages.collect::<io::Result<_>>()?, shelves: Shelves::default() })
    }

    /// The mark in the first page, or else the one that follows the last record, however many records are lost.
    pub fn mark(&self) -> Option<Mark> {
        let follows_its_records = |at| self.mark_at(at).filter(|mark| mark.end == at as u64);
        self.mark_at(0).or_else(|| self.starts().rev().find_map(follows_its_records))
    }

    pub fn mark_at(&self, at: usize) -> Option<Mark> {
        match self.page_at(at)? {
            Page::Mark(mark) => Some(*mark),
            Page::Part(_) | Page::ThinPart(_) => None,
        }
    }

    /// The record that begins at `at` in this file, if `copy` has each of its other pages that this file has lost.
    pub fn record_at(&self, at: usize, copy: &Self) -> io::Result<Option<Record>> {
        let Some(first) = self.part_at(at) else { return Ok(None) };
        let mut encoded = Vec::new();
        for (number, at) in (0..first.count).zip((at..).step_by(PAGE_BYTES)) {
            let mut parts = [self, copy].into_iter().filter_map(|file| file.part_at(at));
            let Some(part) = parts.find(|part| (part.record, part.number) == (first.record, number)) else {
                return Ok(None);
            };
            encoded.extend_from_slice(&part.bytes);
        }
        if matches!(self.page_at(at), Some(Page::Part(_))) {
            return decode(&encoded).map(Some).map_err(undecodable);
        }
        let (mut record, shelved): (Record, Shelved) = decode(&encoded).map_err(undecodable)?;
        let Some((_, snapshot)) = &mut record.snapshot else { return Ok(None) };
        let Some(whole) = self.shelves.complete(&shelved, snapshot) else { return Ok(None) };
        (*snapshot, record.shelved) = (whole, Some(shelved));
        Ok(Some(record))
    }

    /// Every record that [`Self::record_at`] finds.
    pub fn records(&self, copy: &Self) -> io::Result<Vec<Record>> {
        self.starts().filter_map(|at| self.record_at(at, copy).transpose()).collect()
    }

    /// Whether both files have the same whole pages before `end`.
    pub fn are_whole_and_alike(&self, other: &Self, end: usize) -> bool {
        (0..end)
            .step_by(PAGE_BYTES)
            .all(|at| self.page_at(at).is_some() && self.page_at(at) == other.page_at(at))
    }

    fn starts(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.pages.len()).map(|number| number * PAGE_BYTES)
    }

    fn part_at(&self, at: usize) -> Option<&Part> {
        match self.page_at(at)? {
            Page::Mark(_) => None,
            Page::Part(part) | Page::ThinPart(part) => Some(part),
        }
    }

    fn page_at(&self, at: usize) -> Option<&Page> {
        self.pages.get(at / PAGE_BYTES)?.as_ref()
    }
}
