//! BLAKE3 of what is too long for memory, on several cores. A site needs that twice in each round.
//!
//! The hash is a tree, so each thread reads a block and hashes it while it is in that core's cache. The library's own threads
//! would need all bytes in memory first.

use std::io;

use blake3::hazmat::{
    ChainingValue, ContextKey, HasherExt, Mode, hash_derive_key_context, merge_subtrees_non_root,
    merge_subtrees_root,
};
use blake3::{Hash, Hasher};
use rayon::prelude::*;

/// Gives the same hash as [`Hasher`].
#[derive(Clone, Default)]
pub struct TreeHasher {
    context: Option<ContextKey>,
    /// The blocks before the last one, which is held back because it may be the root.
    blocks: u64,
    /// The complete subtrees of those blocks, largest first.
    subtrees: Vec<ChainingValue>,
    last_block: Hasher,
}

/// The fewest blocks that are worth waking a thread for.
const BLOCKS_PER_THREAD: usize = 4;
/// This many hash as fast as most machines read their memory.
const MOST_THREADS: usize = 8;
/// Bounds the hashes of blocks that are held at a time.
const MOST_BLOCKS: u64 = 1 << 12;

impl TreeHasher {
    pub const BLOCK_BYTES: u64 = 256 << 10;

    pub fn new_derive_key(context: &str) -> Self {
        let context = hash_derive_key_context(context);
        Self { context: Some(context), last_block: Hasher::new_from_context_key(&context), ..Self::default() }
    }

    /// The bytes that it has had.
    pub fn count(&self) -> u64 {
        self.blocks * Self::BLOCK_BYTES + self.last_block.count()
    }

    pub fn update(&mut self, bytes: &[u8]) {
        let start = self.count();
        let part = |offset: u64, len: usize, _: &mut Vec<u8>, hasher: &mut Hasher| {
            hasher.update(&bytes[(offset - start) as usize..][..len]);
            Ok(())
        };
        self.add_up_to(start + bytes.len() as u64, part).expect("memory can be read");
    }

    /// Hashes the bytes from [`Self::count`] to `end`. `read` fills a buffer from an offset, with a whole block unless the
    /// range begins or ends within that. If it fails, hashing can go on from the count.
    pub fn read_up_to(
        &mut self,
        end: u64,
        read: impl Fn(u64, &mut [u8]) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        self.add_up_to(end, |offset, len, room, hasher| {
            room.resize(len, 0);
            read(offset, room).map(|()| _ = hasher.update(room))
        })
    }

    pub fn finalize(&self) -> Hash {
        let Some((first, others)) = self.subtrees.split_first() else { return self.last_block.finalize() };
        let join = |right, left| merge_subtrees_non_root(left, &right, self.mode());
        merge_subtrees_root(
            first,
            &others.iter().rfold(self.last_block.finalize_non_root(), join),
            self.mode(),
        )
    }

    /// `add` gives a hasher so many bytes from an offset. It has a buffer for that.
    fn add_up_to(
        &mut self,
        end: u64,
        add: impl Fn(u64, usize, &mut Vec<u8>, &mut Hasher) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let mut room = Vec::new();
        while self.count() < end {
            let (start, free) = (self.count(), Self::BLOCK_BYTES - self.last_block.count());
            if free > 0 {
                add(start, free.min(end - start) as usize, &mut room, &mut self.last_block)?;
                continue;
            }
            let whole = ((end - start - 1) / Self::BLOCK_BYTES).min(MOST_BLOCKS);
            let starts = Vec::from_iter((0..whole).map(|index| start + index * Self::BLOCK_BYTES));
            let hash_each = |starts: &[u64]| {
                let mut room = Vec::new();
                let hash = |&start: &u64| {
                    let mut hasher = self.hasher_at(start);
                    add(start, Self::BLOCK_BYTES as usize, &mut room, &mut hasher)?;
                    Ok(hasher.finalize_non_root())
                };
                starts.iter().map(hash).collect::<io::Result<Vec<_>>>()
            };
            let hashes = match (starts.len() / BLOCKS_PER_THREAD).min(MOST_THREADS) {
                0 | 1 => vec![hash_each(&starts)?],
                threads => starts
                    .par_chunks(starts.len().div_ceil(threads))
                    .map(hash_each)
                    .collect::<io::Result<_>>()?,
            };
            // The last block is never empty, so it gets its first bytes before anything else changes.
            let next = start + whole * Self::BLOCK_BYTES;
            let mut last_block = self.hasher_at(next);
            add(next, Self::BLOCK_BYTES.min(end - next) as usize, &mut room, &mut last_block)?;
            let first = std::mem::replace(&mut self.last_block, last_block).finalize_non_root();
            [first].into_iter().chain(hashes.into_iter().flatten()).for_each(|hash| self.push(hash));
        }
        Ok(())
    }

    fn push(&mut self, mut hash: ChainingValue) {
        self.blocks += 1;
        for _ in 0..self.blocks.trailing_zeros() {
            let left = self.subtrees.pop().expect("each set bit of the count has a subtree");
            hash = merge_subtrees_non_root(&left, &hash, self.mode());
        }
        self.subtrees.push(hash);
    }

    fn hasher_at(&self, offset: u64) -> Hasher {
        let mut hasher = self.context.as_ref().map_or_else(Hasher::new, Hasher::new_from_context_key);
        hasher.set_input_offset(offset);
        hasher
    }

    fn mode(&self) -> Mode<'_> {
        self.context.as_ref().map_or(Mode::Hash, Mode::DeriveKeyMaterial)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::Stored;

    const BLOCK: usize = TreeHasher::BLOCK_BYTES as usize;

    fn file() -> Bytes {
        let mut bytes = vec![0; 35 * BLOCK];
        Hasher::new().finalize_xof().fill(&mut bytes);
        bytes.into()
    }

    #[test]
    fn a_range_of_any_length_continues_the_hash_of_what_came_before() {
        let file = file();
        let around = |blocks: usize| [blocks * BLOCK - 1, blocks * BLOCK, blocks * BLOCK + 1];
        for end in [0, 1].into_iter().chain([1, 2, 3, 4, 7, 32].into_iter().flat_map(around)) {
            for cut in [0, 77, BLOCK, 3 * BLOCK + 5].map(|cut| end.min(cut)) {
                let mut hashers = [TreeHasher::default(), TreeHasher::new_derive_key("a test")];
                for hasher in &mut hashers {
                    hasher.update(&file[..cut]);
                    hasher.read_up_to(end as u64, |at, it| file.read_at(at, it)).unwrap();
                }
                let expected =
                    [blake3::hash(&file[..end]), blake3::derive_key("a test", &file[..end]).into()];
                assert_eq!(hashers.map(|it| it.finalize()), expected, "{cut} and {end}");
            }
        }
    }

    #[test]
    fn hashing_can_go_on_after_a_failed_read() {
        let file = file();
        for len in [5, 20 * BLOCK + 5, 35 * BLOCK - 1] {
            let (short, mut hasher) = (file.slice(..len), TreeHasher::default());
            hasher.read_up_to(file.size(), |at, it| short.read_at(at, it)).unwrap_err();
            assert_eq!(hasher.finalize(), blake3::hash(&file[..hasher.count() as usize]));
            hasher.read_up_to(file.size(), |at, it| file.read_at(at, it)).unwrap();
            assert_eq!(hasher.finalize(), blake3::hash(&file));
        }
    }
}
