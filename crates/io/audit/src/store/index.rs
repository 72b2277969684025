//! The file that locates each line and holds the tree's hashes.
//!
//! It has a record for each line: the offset where the line ends, its leaf hash, and then the hash of each
//! subtree that the line fills. So it only grows at its end, by 72 bytes a line on average, and any hash's
//! place is a matter of arithmetic.

use std::io::{self, ErrorKind};

use wardround_disk::File;
use wardround_merkle::{Frontier, Hash, Subtrees};

use super::{Damaged, blocks};

const END_BYTES: u64 = 8;
const HASH_BYTES: u64 = 32;

/// A place between two lines, with the tree over all that comes before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Position {
    pub frontier: Frontier,
    /// The line's offset in the file of lines.
    pub offset: u64,
}

impl Position {
    pub fn seq(&self) -> u64 {
        self.frontier.size()
    }

    /// Steps over a line, and adds its record to `records`.
    pub fn advance(&mut self, line: &[u8], records: &mut Vec<u8>) {
        self.offset += line.len() as u64 + 1;
        records.extend(self.offset.to_le_bytes());
        self.frontier.push_and_report(line, |hash| records.extend(hash.0));
    }
}

/// The index file, optionally seen as it would be with some records replaced.
pub(super) struct Index<'a> {
    pub file: &'a File,
    pub patch_from_seq: u64,
    pub patch: &'a [u8],
}

impl<'a> Index<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, patch_from_seq: 0, patch: &[] }
    }

    /// Where a line begins in the file of lines.
    pub fn line_offset(&self, seq: u64) -> io::Result<u64> {
        seq.checked_sub(1)
            .map_or(Ok(0), |previous| self.read(record_offset(previous)).map(u64::from_le_bytes))
    }

    fn read<const N: usize>(&self, offset: u64) -> io::Result<[u8; N]> {
        let in_patch = offset.checked_sub(record_offset(self.patch_from_seq));
        if let Some(bytes) =
            in_patch.and_then(|at| self.patch.get(usize::try_from(at).ok()?..)?.first_chunk())
        {
            return Ok(*bytes);
        }
        let mut bytes = [0; N];
        match blocks::read(self.file, offset, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(Damaged.into()),
            result => result.map(|()| bytes),
        }
    }
}

impl Subtrees for Index<'_> {
    type Error = io::Error;

    fn subtree(&self, level: u32, index: u64) -> io::Result<Hash> {
        let last_seq = ((index + 1) << level) - 1;
        self.read(record_offset(last_seq) + END_BYTES + HASH_BYTES * u64::from(level)).map(Hash)
    }
}

/// A tree of n leaves has 2n full subtrees, less one for each set bit of n.
pub(super) fn record_offset(seq: u64) -> u64 {
    END_BYTES * seq + HASH_BYTES * (2 * seq - u64::from(seq.count_ones()))
}
