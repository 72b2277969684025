//! Evidence about a part of some bytes whose plain BLAKE3 hash is known, such as one row of an upload.

use std::io::{Cursor, Read};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

/// The chunks of 1 KiB that hold a range of bytes, with their path in the BLAKE3 tree. This is a slice of the Bao format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice(Bytes);

impl Slice {
    /// Cuts a range out of `all`. It hashes them all, and needs a sixteenth of their size in memory.
    pub fn of(all: &[u8], range: Range<u64>) -> Self {
        let (tree, _) = bao::encode::outboard(all);
        let (len, mut slice) = (range.end.saturating_sub(range.start), Vec::new());
        bao::encode::SliceExtractor::new_outboard(Cursor::new(all), Cursor::new(tree), range.start, len)
            .read_to_end(&mut slice)
            .expect("memory can be read");
        Self(slice.into())
    }

    /// The bytes in `range`, if this shows them to be part of those that have `hash`, and holds nothing else.
    pub fn open(&self, hash: &Digest, range: Range<u64>) -> Option<Vec<u8>> {
        let len = range.end.checked_sub(range.start)?;
        let (mut rest, mut bytes) = (&self.0[..], Vec::new());
        let hash = bao::Hash::from_bytes(*hash.as_bytes());
        bao::decode::SliceDecoder::new(&mut rest, &hash, range.start, len).read_to_end(&mut bytes).ok()?;
        (bytes.len() as u64 == len && rest.is_empty()).then_some(bytes)
    }

    /// The length of the evidence itself.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}
