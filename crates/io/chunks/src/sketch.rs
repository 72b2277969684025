//! A few bytes for each object, by which the store finds those that are alike without reading them all.

use crate::chunking::{ChunkHash, Chunking};

/// How many evenly spread chunks stand for an object.
const SAMPLES: usize = 16;

/// The first bytes of those chunks' hashes. They only choose which objects to compare in full.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sketch([Option<[u8; 4]>; SAMPLES]);

impl Sketch {
    pub fn of(chunking: Chunking, hash_of: impl Fn(usize) -> Option<ChunkHash>) -> Self {
        let sample = |number: usize| hash_of(number * chunking.chunks() / SAMPLES)?.first_chunk().copied();
        Self(std::array::from_fn(sample))
    }

    /// About how many sixteenths of their chunks two objects have in common.
    pub fn likeness(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).filter(|(own, theirs)| own.is_some() && own == theirs).count()
    }
}
