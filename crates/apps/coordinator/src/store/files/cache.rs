//! The chunks that were last sent to sites. Hundreds of them ask for the same step at once, and it is then read and checked
//! only once.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use wardround_identity::Digest;

const MOST_BYTES: usize = 48 << 20;
/// A study of thousands of tiny versions would otherwise fill the memory with chunks that nobody wants again.
const MOST_CHUNKS: usize = 256;

/// A file's hash, and the number of a chunk in it.
type Key = (Digest, usize);

#[derive(Default)]
pub struct ChunkCache {
    chunks: BTreeMap<Key, Bytes>,
    oldest_first: VecDeque<Key>,
    bytes: usize,
}

impl ChunkCache {
    pub fn get(&self, key: Key) -> Option<Bytes> {
        self.chunks.get(&key).cloned()
    }

    pub fn insert(&mut self, key: Key, bytes: Bytes) {
        let len = bytes.len();
        if self.chunks.insert(key, bytes).is_none() {
            self.bytes += len;
            self.oldest_first.push_back(key);
        }
        while (self.bytes > MOST_BYTES || self.chunks.len() > MOST_CHUNKS)
            && let Some(oldest) = self.oldest_first.pop_front().and_then(|key| self.chunks.remove(&key))
        {
            self.bytes -= oldest.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_newest_chunks_within_its_limit() {
        let (mut cache, chunk) = (ChunkCache::default(), Bytes::from(vec![0; MOST_BYTES / 10]));
        (0..60).for_each(|number| cache.insert((Digest::default(), number / 2), chunk.clone()));
        assert!((0..30).filter(|&number| cache.get((Digest::default(), number)).is_some()).eq(20..30));
    }
}
