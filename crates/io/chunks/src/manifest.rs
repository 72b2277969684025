use rayon::prelude::*;
use wardround_identity::Digest;

use crate::chunking::{ChunkHash, Chunking, root_of};
use crate::error::{Error, Result};

/// The hashes of an object's chunks, which are known to make up the object's own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    hash: Digest,
    chunking: Chunking,
    chunks: Vec<ChunkHash>,
}

impl Manifest {
    /// Reads what [`Self::as_bytes`] gave at a party that need not be trusted.
    pub fn parse(hash: Digest, chunking: Chunking, bytes: &[u8]) -> Result<Self> {
        match bytes.as_chunks() {
            (chunks, []) if chunks.len() == chunking.chunks() && root_of(chunks) == hash => {
                Ok(Self { hash, chunking, chunks: chunks.to_vec() })
            }
            _ => Err(Error::WrongManifest),
        }
    }

    /// Hashes an object that is in memory. It panics unless the chunking is for that many bytes.
    pub fn of_bytes(chunking: Chunking, bytes: &[u8]) -> Self {
        assert_eq!(chunking.object_bytes(), bytes.len() as u64);
        Self::of_chunks(chunking, |chunk| &bytes[chunking.range_of(chunk)])
    }

    /// The same, given each chunk's bytes.
    pub fn of_chunks<'a>(chunking: Chunking, bytes: impl Fn(usize) -> &'a [u8] + Sync) -> Self {
        let hash = |chunk| chunking.hash(chunk, bytes(chunk)).expect("the lengths agree");
        Self::of(chunking, (0..chunking.chunks()).into_par_iter().with_min_len(4).map(hash).collect())
    }

    /// There are 32 bytes for each chunk.
    pub fn as_bytes(&self) -> &[u8] {
        self.chunks.as_flattened()
    }

    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// A value that is the same for all objects whose common beginning is long enough to share.
    pub fn kinship(&self) -> Digest {
        Digest::of(&self.chunks()[self.chunking().last_of_least_share()])
    }

    pub fn chunking(&self) -> Chunking {
        self.chunking
    }

    /// Fails unless these bytes are that chunk of the object.
    pub fn check(&self, chunk: usize, bytes: &[u8]) -> Result<()> {
        let hash = self.chunking.hash(chunk, bytes)?;
        if hash == self.chunks[chunk] { Ok(()) } else { Err(Error::WrongChunk(chunk)) }
    }

    /// The chunks that the other object has too.
    pub fn shared_with(&self, other: &Self) -> Vec<usize> {
        let is_shared =
            |chunk: &usize| self.chunking == other.chunking && self.chunks[*chunk] == other.chunks[*chunk];
        (0..self.chunks.len()).filter(is_shared).collect()
    }

    pub(crate) fn of(chunking: Chunking, chunks: Vec<ChunkHash>) -> Self {
        Self { hash: root_of(&chunks), chunking, chunks }
    }

    pub(crate) fn chunks(&self) -> &[ChunkHash] {
        &self.chunks
    }
}
