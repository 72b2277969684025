//! Guards bytes that were checked against a version's hash once, and are read for as long as the agent runs.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use wardround_model::{Stored, TreeHasher};

/// A checksum of each piece of a file, against which every later read is checked.
pub struct Checksums {
    of_pieces: Vec<u128>,
    has_met_damage: AtomicBool,
}

/// A frozen base of 64 GiB has 4 MB of checksums.
const PIECE_BYTES: u64 = TreeHasher::BLOCK_BYTES;

impl Checksums {
    /// Reads the whole file, and returns `None` unless it has this hash.
    pub fn of(file: &impl Stored, hash: blake3::Hash) -> io::Result<Option<Self>> {
        let of_pieces = Mutex::new(vec![0; file.size().div_ceil(PIECE_BYTES) as usize]);
        let mut hasher = TreeHasher::default();
        hasher.read_up_to(file.size(), |offset, piece| {
            let sum = file.read_at(offset, piece).map(|()| checksum(piece))?;
            of_pieces.lock()[(offset / PIECE_BYTES) as usize] = sum;
            Ok(())
        })?;
        let of_pieces = of_pieces.into_inner();
        Ok((hasher.finalize() == hash).then_some(Self { of_pieces, has_met_damage: false.into() }))
    }

    pub fn read_at(&self, file: &impl Stored, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let index = offset / PIECE_BYTES;
            let is_sound = |piece: &Vec<u8>| self.of_pieces.get(index as usize) == Some(&checksum(piece));
            let Some(piece) = read_piece(file, index).ok().filter(is_sound) else {
                self.has_met_damage.store(true, Relaxed);
                return Err(io::Error::other("the frozen tensors in the state folder are damaged"));
            };
            let copied = io::Write::write(
                &mut buffer,
                piece.get((offset % PIECE_BYTES) as usize..).unwrap_or_default(),
            )?;
            if copied == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            offset += copied as u64;
        }
        Ok(())
    }

    pub fn has_met_damage(&self) -> bool {
        self.has_met_damage.load(Relaxed)
    }
}

fn read_piece(file: &impl Stored, index: u64) -> io::Result<Vec<u8>> {
    let start = index * PIECE_BYTES;
    let mut piece = vec![0; PIECE_BYTES.min(file.size().saturating_sub(start)) as usize];
    file.read_at(start, &mut piece).map(|()| piece)
}

fn checksum(piece: &[u8]) -> u128 {
    u128::from_le_bytes(*blake3::hash(piece).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_read_gives_the_bytes_that_were_hashed_or_fails() {
        let mut bytes = vec![0; 2 * PIECE_BYTES as usize + 100];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (sound, hash, piece) = (Bytes::from(bytes.clone()), blake3::hash(&bytes), PIECE_BYTES as usize);
        let checksums = Checksums::of(&sound, hash).unwrap().unwrap();
        let read = |file: &Bytes, range: std::ops::Range<usize>| {
            let mut buffer = vec![0; range.len()];
            checksums.read_at(file, range.start as u64, &mut buffer).ok().map(|()| buffer)
        };
        for range in [0..bytes.len(), 5..9, piece - 1..2 * piece + 1, bytes.len() - 1..bytes.len()] {
            assert_eq!(read(&sound, range.clone()).as_deref(), Some(&bytes[range]));
        }
        assert!(read(&sound, 0..bytes.len() + 1).is_none() && !checksums.has_met_damage());

        bytes[piece + 3] ^= 1;
        let damaged = Bytes::from(bytes);
        assert!(read(&damaged, 0..piece).is_some() && read(&damaged, piece - 1..piece + 9).is_none());
        assert!(checksums.has_met_damage() && Checksums::of(&damaged, hash).unwrap().is_none());
    }
}
