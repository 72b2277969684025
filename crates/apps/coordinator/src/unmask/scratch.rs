//! Holds an unmasked sum and its step until the version is made: in memory while there is room, and otherwise in a file.
//!
//! A disk alone must never yield a sum that was not saved. So the file is encrypted under a key that stays in memory.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use parking_lot::Mutex;
use wardround_disk::{Disk, File};
use wardround_model::Stored;

use crate::resources::budget::{Account, Budget, Claim};

/// This much of each scratch space is in memory in any case, so that a large study does not send a small one to the disk.
const ALWAYS_IN_MEMORY: usize = 1 << 20;
/// The bytes that are encrypted together. The mean of a study with differential privacy is read in runs of half as many.
const SEGMENT: usize = 4 << 10;
const STORED_SEGMENT: usize = SEGMENT + MAX_TAG_LEN;

/// A node's folder and memory for scratch spaces.
#[derive(Clone)]
pub struct ScratchRoom {
    pub disk: Disk,
    /// A round's uploads have all come by now, so its sum can have their memory.
    pub budget: Budget,
}

/// The space of one job. Every call blocks.
pub struct Scratch {
    room: ScratchRoom,
    used: Mutex<Used>,
}

/// Bytes in a scratch space. A file is gone once its last blob is dropped.
pub enum Blob {
    InMemory { bytes: Bytes, _room: Option<Claim> },
    InFile { file: Arc<EncryptedFile>, start: u64, len: usize },
}

pub struct EncryptedFile {
    file: File,
    key: LessSafeKey,
}

#[derive(Default)]
struct Used {
    bytes: usize,
    file: Option<Arc<EncryptedFile>>,
    file_end: u64,
}

impl ScratchRoom {
    pub fn scratch(&self) -> Arc<Scratch> {
        Arc::new(Scratch { room: self.clone(), used: Mutex::default() })
    }
}

impl Scratch {
    pub fn put(&self, bytes: Bytes) -> io::Result<Blob> {
        let (mut used, len) = (self.used.lock(), bytes.len());
        used.bytes += len;
        let room = self.room.budget.try_claim(Account::Uploads, len);
        if room.is_some() || (used.bytes <= ALWAYS_IN_MEMORY && !wardround_threads::is_simulated()) {
            return Ok(Blob::InMemory { bytes, _room: room });
        }
        wardround_chunks::check_room(&self.room.disk, used.bytes as u64)?;
        let file = match &used.file {
            Some(file) => file.clone(),
            None => used.file.insert(EncryptedFile::create(&self.room.disk)?.into()).clone(),
        };
        let start = used.file_end;
        used.file_end += stored_len(len) as u64;
        drop(used);
        file.write(start, &bytes)?;
        Ok(Blob::InFile { file, start, len })
    }
}

impl Blob {
    pub fn len(&self) -> usize {
        match self {
            Self::InMemory { bytes, .. } => bytes.len(),
            Self::InFile { len, .. } => *len,
        }
    }

    pub fn into_vec(self) -> io::Result<Vec<u8>> {
        let bytes = self.read(0..self.len())?;
        drop(self);
        Ok(bytes.into())
    }

    pub fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        match self {
            _ if range.start > range.end || range.end > self.len() => {
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            Self::InMemory { bytes, .. } => Ok(bytes.slice(range)),
            Self::InFile { file, start, len } => {
                let (from, to) =
                    (range.start / SEGMENT * SEGMENT, range.end.next_multiple_of(SEGMENT).min(*len));
                let bytes = file.read(start + stored_len(from) as u64, to - from)?;
                Ok(Bytes::from(bytes).slice(range.start - from..range.end - from))
            }
        }
    }
}

impl Stored for Blob {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.read(offset as usize..offset as usize + buffer.len())?);
        Ok(())
    }
}

impl EncryptedFile {
    fn create(disk: &Disk) -> io::Result<Self> {
        let name = format!("sum-{:016x}", rand::random::<u64>());
        let file = disk.create(&name)?;
        disk.remove(&name)?;
        let key = UnboundKey::new(&AES_256_GCM, &rand::random::<[u8; 32]>()).map_err(io::Error::other)?;
        Ok(Self { file, key: LessSafeKey::new(key) })
    }

    fn write(&self, start: u64, bytes: &[u8]) -> io::Result<()> {
        let mut stored = Vec::with_capacity(stored_len(bytes.len()));
        for segment in bytes.chunks(SEGMENT) {
            let at = stored.len();
            stored.extend_from_slice(segment);
            let tag = self.key.seal_in_place_separate_tag(
                nonce(start + at as u64),
                Aad::empty(),
                &mut stored[at..],
            );
            stored.extend_from_slice(tag.map_err(io::Error::other)?.as_ref());
        }
        self.file.write_at(start, &stored)
    }

    fn read(&self, start: u64, len: usize) -> io::Result<Vec<u8>> {
        let (mut stored, mut bytes) = (vec![0; stored_len(len)], Vec::with_capacity(len));
        self.file.read_at(start, &mut stored)?;
        for (at, segment) in (start..).step_by(STORED_SEGMENT).zip(stored.chunks_mut(STORED_SEGMENT)) {
            let opened = self.key.open_in_place(nonce(at), Aad::empty(), segment);
            bytes.extend_from_slice(
                opened.map_err(|_| io::Error::other("a scratch file has changed; check the disk"))?,
            );
        }
        Ok(bytes)
    }
}

/// No place in a file is written twice, so its offset will do as a nonce.
fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

fn stored_len(len: usize) -> usize {
    len + len.div_ceil(SEGMENT) * MAX_TAG_LEN
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn with_memory(bytes: usize) -> (Arc<Scratch>, impl Sized) {
        let (folder, budget) = (tempfile::tempdir().unwrap(), Budget::default());
        let rest = budget.try_claim(Account::Uploads, budget.limit(Account::Uploads) - bytes).unwrap();
        (ScratchRoom { disk: Disk::open(folder.path()).unwrap(), budget }.scratch(), (folder, rest))
    }

    #[test]
    fn any_range_reads_back_and_memory_stays_within_its_limit() {
        let ((scratch, _folder), rng) = (with_memory(2 << 20), &mut StdRng::seed_from_u64(1));
        let blobs = Vec::from_iter((0..100).map(|_| {
            let bytes = Bytes::from_iter((0..rng.random_range(0..100_000)).map(|_| rng.random::<u8>()));
            (scratch.put(bytes.clone()).unwrap(), bytes)
        }));
        let in_memory = blobs.iter().filter(|(blob, _)| matches!(blob, Blob::InMemory { .. }));
        assert!((1 << 20..=2 << 20).contains(&in_memory.map(|(blob, _)| blob.len()).sum::<usize>()));
        for (blob, bytes) in blobs.iter().cycle().take(1000) {
            let start = rng.random_range(0..=bytes.len());
            let range = start..rng.random_range(start..=bytes.len());
            assert!(blob.read(range.clone()).unwrap() == bytes[range]);
            blob.read(start..bytes.len() + 1).unwrap_err();
        }
    }

    #[test]
    fn the_file_shows_nothing_of_its_bytes_and_any_change_to_it_is_noticed() {
        let (scratch, _folder) = with_memory(0);
        let blob = scratch.put(vec![7; 2 << 20].into()).unwrap();
        let Blob::InFile { file, .. } = &blob else { panic!("it is in memory") };
        let mut stored = vec![0; 2 << 20];
        file.file.read_at(0, &mut stored).unwrap();
        let distinct = std::collections::BTreeSet::from_iter(stored.chunks(16));
        assert_eq!(distinct.len(), stored.len() / 16);
        assert!(!scratch.room.disk.list().unwrap().iter().any(|name| name.starts_with("sum-")));
        file.file.write_at(5000, &[!stored[5000]]).unwrap();
        blob.read(0..SEGMENT).unwrap();
        blob.read(SEGMENT..SEGMENT + 1).unwrap_err();
    }
}
