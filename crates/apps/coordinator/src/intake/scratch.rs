//! Files for slow uploads. They share a disk with the log, and a full disk stops the node, so they are rationed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use wardround_disk::Disk;
use wardround_protocol::OFFER_HOLD;

/// Left for the log, beside room for [`SPARE_MODELS`].
const SPARE_BYTES: u64 = 1 << 30;
/// The next version, its optimizer's state, which may be twice as large, two batches for the seal, and one to spare.
const SPARE_MODELS: u64 = 6;
/// How many files one look at the links' speed can give out at first.
const FIRST_WAVE: usize = 8;

pub struct Scratch {
    disk: Disk,
    given: Mutex<Vec<Given>>,
}

/// A file without a name, which is gone once it is dropped.
pub struct ScratchFile {
    file: File,
    disk: Disk,
}

struct Given {
    file: Weak<ScratchFile>,
    len: u64,
    at: Instant,
}

impl Scratch {
    pub fn new(disk: Disk) -> Self {
        Self { disk, given: Mutex::default() }
    }

    /// A file without a name, if the disk can hold `len` more bytes beside all that it has promised.
    pub fn file(&self, len: u64) -> io::Result<Option<Arc<ScratchFile>>> {
        self.give(len, |_| true)
    }

    /// Like [`Self::file`], but in growing waves. Links can seem slow for a moment because the node is busy, and a
    /// whole crowd of fast uploads would then go to the disk.
    pub fn file_in_turn(&self, len: u64) -> io::Result<Option<Arc<ScratchFile>>> {
        self.give(len, |given| {
            let earlier = given.iter().filter(|given| given.at.elapsed() >= OFFER_HOLD).count();
            given.len() - earlier < FIRST_WAVE + 2 * earlier
        })
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn give(&self, len: u64, allows: impl FnOnce(&[Given]) -> bool) -> io::Result<Option<Arc<ScratchFile>>> {
        let mut given = self.given.lock();
        given.retain(|given| given.file.strong_count() > 0);
        if !allows(&given) {
            return Ok(None);
        }
        let promised: u64 = given.iter().map(Given::unwritten).sum();
        if self.disk.free_bytes()? < promised + len + SPARE_MODELS * len + SPARE_BYTES {
            return Ok(None);
        }
        let file = self.disk.timed(0, || tempfile::tempfile_in(self.disk.path()))?;
        let file = Arc::new(ScratchFile { file, disk: self.disk.clone() });
        given.push(Given { file: Arc::downgrade(&file), len, at: Instant::now() });
        Ok(Some(file))
    }
}

impl ScratchFile {
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.timed(bytes.len(), || self.file.write_all_at(bytes, offset))
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.disk.timed(buffer.len(), || self.file.read_exact_at(buffer, offset))
    }
}

impl Given {
    fn unwritten(&self) -> u64 {
        let written =
            |scratch: Arc<ScratchFile>| scratch.file.metadata().map_or(0, |metadata| metadata.len());
        self.len.saturating_sub(self.file.upgrade().map_or(self.len, written))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_never_promised_more_than_the_disk_has_and_one_that_is_dropped_makes_room() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(Disk::open(folder.path()).unwrap());
        let len = scratch.disk.free_bytes().unwrap() / 20;
        let files: Vec<_> = (0..40).map_while(|_| scratch.file(len).unwrap()).collect();
        assert!((1..20).contains(&files.len()), "{}", files.len());
        drop(files);
        assert!(scratch.file(len).unwrap().is_some());
    }

    #[test]
    fn a_crowd_gets_files_in_growing_waves() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(Disk::open(folder.path()).unwrap());
        let wave = |age: fn() -> Instant| {
            scratch.given.lock().iter_mut().for_each(|given| given.at = age());
            scratch.file_in_turn(1).unwrap()
        };
        let first: Vec<_> = (0..100).map_while(|_| wave(Instant::now)).collect();
        assert_eq!(first.len(), FIRST_WAVE);
        assert!(wave(|| Instant::now() - OFFER_HOLD).is_some());
    }
}
