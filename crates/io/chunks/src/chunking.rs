//! How an object is cut into chunks, and how their hashes make up its own.

use std::ops::Range;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use wardround_identity::Digest;

use crate::error::{Error, Result};

/// An object's length, and that of each of its chunks but the last. Both ends of a transfer must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunking {
    len: u64,
    chunk_bytes: u64,
}

/// The hash of a chunk at its place in the object.
pub(crate) type ChunkHash = [u8; 32];

const USUAL_CHUNK_BYTES: u64 = 256 << 10;
const CHUNK_BYTES: std::ops::RangeInclusive<u64> = blake3::CHUNK_LEN as u64..=USUAL_CHUNK_BYTES;
/// With the usual chunks that is 256 GiB, which holds FedAdam's state for a bfloat16 model of 64 GiB.
const MOST_CHUNKS: u64 = 1 << 20;
/// An object shares chunks only if that saves at least one in this many. Sharing keeps the origin's whole file on the disk.
const LEAST_SHARE: usize = 8;

impl Chunking {
    pub fn new(len: u64) -> Result<Self> {
        let too_large = Error::TooLarge { len, most: MOST_CHUNKS * USUAL_CHUNK_BYTES };
        Self::with_chunks_of(USUAL_CHUNK_BYTES, len).ok_or(too_large)
    }

    /// For simulations, whose tiny objects should have many chunks too. The size must be a power of two from 1 to 256 KiB.
    pub fn with_chunks_of(chunk_bytes: u64, len: u64) -> Option<Self> {
        let is_subtree = chunk_bytes.is_power_of_two() && CHUNK_BYTES.contains(&chunk_bytes);
        (is_subtree && len <= MOST_CHUNKS * chunk_bytes).then_some(Self { len, chunk_bytes })
    }

    pub fn object_bytes(self) -> u64 {
        self.len
    }

    pub fn chunk_bytes(self) -> u64 {
        self.chunk_bytes
    }

    /// An empty object has one empty chunk.
    pub fn chunks(self) -> usize {
        self.len.div_ceil(self.chunk_bytes).max(1) as usize
    }

    /// Where the chunk lies in the object. It is empty for one beyond the end.
    pub fn bytes_of(self, chunk: usize) -> Range<u64> {
        let start = (chunk as u64).saturating_mul(self.chunk_bytes).min(self.len);
        start..self.len.min(start + self.chunk_bytes)
    }

    /// Like [`Self::bytes_of`], for an object that is in memory.
    pub fn range_of(self, chunk: usize) -> Range<usize> {
        let bytes = self.bytes_of(chunk);
        bytes.start as usize..bytes.end as usize
    }

    pub fn len_of(self, chunk: usize) -> usize {
        self.range_of(chunk).len()
    }

    /// The room that an object takes, if its first `shared_bytes` are those of a stored one.
    pub fn bytes_beyond(self, shared_bytes: u64) -> u64 {
        let shared = (shared_bytes / self.chunk_bytes) as usize;
        self.len - if self.is_worth_sharing(shared) { self.bytes_of(shared).start } else { 0 }
    }

    /// The last chunk of the shortest beginning that is worth sharing.
    pub(crate) fn last_of_least_share(self) -> usize {
        self.chunks().div_ceil(LEAST_SHARE) - 1
    }

    /// Whether so many of its chunks are enough to share.
    pub fn is_worth_sharing(self, chunks: usize) -> bool {
        chunks.saturating_mul(LEAST_SHARE) >= self.chunks()
    }

    /// Fails if there is no such chunk, or it has another length.
    pub(crate) fn hash(self, chunk: usize, bytes: &[u8]) -> Result<ChunkHash> {
        if chunk >= self.chunks() || bytes.len() != self.len_of(chunk) {
            return Err(Error::WrongChunk(chunk));
        }
        Ok(match self.chunks() {
            1 => blake3::hash(bytes).into(),
            _ => blake3::Hasher::new()
                .set_input_offset(self.bytes_of(chunk).start)
                .update(bytes)
                .finalize_non_root(),
        })
    }
}

/// The hash of the object that has these chunks, of which there is at least one.
pub(crate) fn root_of(hashes: &[ChunkHash]) -> Digest {
    match halves(hashes) {
        Some([left, right]) => merge_subtrees_root(&left, &right, Mode::Hash).into(),
        None => hashes[0].into(),
    }
}

/// The hashes of a subtree's two children, unless it is one chunk. BLAKE3 puts a power of two of the chunks on the left.
fn halves(hashes: &[ChunkHash]) -> Option<[ChunkHash; 2]> {
    let subtree = |hashes: &[ChunkHash]| match halves(hashes) {
        Some([left, right]) => merge_subtrees_non_root(&left, &right, Mode::Hash),
        None => hashes[0],
    };
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    (hashes.len() > 1).then(|| [left, right].map(subtree))
}
