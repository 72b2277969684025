//! Hashes what is too long for memory on all cores. A site does that twice between a download and its training.

use std::io;
use std::ops::Range;

use rayon::prelude::*;

/// The bytes that are held at a time.
const WINDOW_BYTES: usize = 8 << 20;
/// What one thread reads at a time.
const PIECE_BYTES: usize = 64 << 10;
/// Fewer bytes do not repay waking other threads.
const LEAST_SHARED_BYTES: usize = 1 << 20;

/// Adds a range of bytes to `hasher`. `read` fills a piece from its offset, which is a multiple of 64 KiB past the range's
/// start. If that fails, `hasher` has had only bytes that were read.
pub fn hash_range(
    hasher: &mut blake3::Hasher,
    range: Range<u64>,
    read: impl Fn(u64, &mut [u8]) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let mut window = Vec::new();
    for start in range.clone().step_by(WINDOW_BYTES) {
        window.resize((range.end - start).min(WINDOW_BYTES as u64) as usize, 0);
        let fill = |(index, piece): (usize, &mut [u8])| read(start + (index * PIECE_BYTES) as u64, piece);
        if window.len() < LEAST_SHARED_BYTES {
            window.chunks_mut(PIECE_BYTES).enumerate().try_for_each(fill)?;
            hasher.update(&window);
        } else {
            window.par_chunks_mut(PIECE_BYTES).enumerate().try_for_each(fill)?;
            hasher.update_rayon(&window);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::Stored;

    fn file() -> Bytes {
        let mut bytes = vec![0; 2 * WINDOW_BYTES + 1000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes.into()
    }

    #[test]
    fn a_range_of_any_length_continues_the_hash_of_what_came_before() {
        let file = file();
        for len in [0, 1, PIECE_BYTES + 1, LEAST_SHARED_BYTES + 1, WINDOW_BYTES, 2 * WINDOW_BYTES + 3] {
            let mut hasher = blake3::Hasher::new();
            hash_range(hasher.update(&file[..77]), 77..77 + len as u64, |at, it| file.read_at(at, it))
                .unwrap();
            assert_eq!(hasher.finalize(), blake3::hash(&file[..77 + len]), "{len}");
        }
    }

    #[test]
    fn hashing_can_go_on_after_a_failed_read() {
        let (file, mut hasher) = (file(), blake3::Hasher::new());
        let short = file.slice(..WINDOW_BYTES + 5 * PIECE_BYTES);
        hash_range(&mut hasher, 0..file.size(), |at, it| short.read_at(at, it)).unwrap_err();
        let rest = hasher.count()..file.size();
        hash_range(&mut hasher, rest, |at, it| file.read_at(at, it)).unwrap();
        assert_eq!(hasher.finalize(), blake3::hash(&file));
    }
}
