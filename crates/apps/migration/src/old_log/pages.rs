//! The parts of a log's file: a first page, then records that each begin a page, and in release 0.3.0 a last page.
//!
//! The first page begins with where the durable records end. Release 0.3.0 added a *mark* and an *outline* to it, and
//! repeated those two in the last page.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::types::{Entry, LogId, Snapshot, Vote};

pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const MARK_OFFSET_BYTES: usize = 128;
const OUTLINE_OFFSET_BYTES: usize = 512;
const FORMAT: u8 = 1;

pub(super) type Checksum = [u8; blake3::OUT_LEN];

/// A value has a good checksum, so it is not damaged, but it cannot be decoded.
pub(super) struct UnknownFormat;

/// What one write changed.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub head: Head,
    /// `entries` replace all earlier ones from this index on.
    pub from: Option<u64>,
    pub entries: Vec<Entry>,
    pub snapshot: Option<Snapshot>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
}

/// Says where the records end, and what they hold.
#[derive(PartialEq, Deserialize)]
pub(super) struct Mark {
    pub end: u64,
    pub head: Head,
    /// The first and the last index of the entries.
    pub indexes: Option<(u64, u64)>,
    pub entries: Option<Checksum>,
    pub snapshot: Option<Checksum>,
}

#[derive(Deserialize)]
pub(super) struct Outline {
    pub end: u64,
    pub covered: Option<LogId>,
    pub term_starts: Vec<LogId>,
    /// One bit for each of the file's last pages, which is set if a record begins there.
    record_starts: Vec<u8>,
}

impl Mark {
    pub fn read(file: &[u8], page_at: usize) -> Option<Self> {
        value_at(file, page_at + MARK_OFFSET_BYTES)
    }
}

impl Outline {
    pub fn read(file: &[u8], page_at: usize) -> Option<Self> {
        value_at(file, page_at + OUTLINE_OFFSET_BYTES)
    }

    /// Where the last record begins.
    pub fn last_record(&self) -> Option<u64> {
        let left_out = (self.end as usize / PAGE_BYTES).div_ceil(8).saturating_sub(self.record_starts.len());
        let place = self.record_starts.iter().rposition(|&byte| byte != 0)?;
        let page = (left_out + place) * 8 + self.record_starts[place].ilog2() as usize;
        Some((page * PAGE_BYTES) as u64)
    }
}

/// The value at the start of `bytes` and the room that it takes, or `None` if no whole one is there. It is stored as a
/// checksum, a length, the format and the encoded value, with zeros up to the end of a page.
pub(super) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>, UnknownFormat> {
    let checked = || {
        let (checksum, rest) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*len).try_into().ok()?)?;
        let room = (bytes.len() - rest.len()).next_multiple_of(PAGE_BYTES);
        (blake3::hash(body) == *checksum).then_some((body, room))
    };
    let Some((body, room)) = checked() else { return Ok(None) };
    match postcard::take_from_bytes(body) {
        Ok(((FORMAT, value), [])) => Ok(Some((value, room))),
        _ => Err(UnknownFormat),
    }
}

pub(super) fn value_at<T: DeserializeOwned>(file: &[u8], at: usize) -> Option<T> {
    Some(unseal(from(file, at)).ok()??.0)
}

/// What a file has from `at` on.
pub(super) fn from(file: &[u8], at: usize) -> &[u8] {
    file.get(at..).unwrap_or_default()
}

pub(super) fn checksum_of(value: &impl Serialize) -> Checksum {
    blake3::hash(&postcard::to_stdvec(value).expect("it has only numbers, bytes and text")).into()
}
