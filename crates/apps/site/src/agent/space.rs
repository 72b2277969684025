//! Room for the large things that are no secret: versions of the model, and the steps between them.
//!
//! They go to files in the state folder, so that the agent's memory need hold only its update. The site can do without
//! those files, so it uses memory if the disk lacks room. Whatever is read from them is checked against a version's hash.

use std::io;
use std::sync::RwLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tracing::warn;
use wardround_disk::{Disk, File};
use wardround_model::{Rewritable, Stored};

use crate::machine::Keeping;

/// What an agent keeps on its disk. Only tests and simulators need anything but the default.
#[derive(Clone, Copy, Debug)]
pub struct Storage {
    /// A model or an upload of up to this many bytes is read from memory.
    pub most_in_memory: u64,
    /// A download is stored whenever this many bytes have come, and the bytes before them are stored.
    pub piece_bytes: usize,
    /// Writes no model and no upload. That spares a simulator whose sites share one disk up to twice the model for each site
    /// and round. It is off because the model then takes memory, and a reboot loses the round. See `journal/site-memory.md`.
    pub skips_writes: bool,
}

/// Hands out [`Scratch`] space.
#[derive(Clone)]
pub(super) struct Space {
    pub disk: Disk,
    pub storage: Storage,
}

/// Bytes in memory or in a file.
pub(super) enum Scratch {
    Memory(RwLock<Vec<u8>>),
    File(File, AtomicU64),
}

/// A full disk would stop the site, and whatever else the hospital runs on it. No file needs to leave more than this free.
const MOST_SPARE_BYTES: u64 = 4 << 30;

impl Default for Storage {
    fn default() -> Self {
        Self { most_in_memory: Keeping::default().most_in_memory, piece_bytes: 1 << 20, skips_writes: false }
    }
}

impl Space {
    /// Fails unless the disk has room for `bytes`, and for `spare` times as many besides.
    pub fn check_room(&self, bytes: u64, spare: u64) -> io::Result<()> {
        let needed = bytes.saturating_add(MOST_SPARE_BYTES.min(bytes.saturating_mul(spare)));
        if self.disk.free_bytes()? < needed {
            return Err(io::Error::other(format!("the state folder needs {} MB free", needed / 1_000_000)));
        }
        Ok(())
    }

    /// Empty room for up to `bytes`, which is in a file only if they are many.
    pub fn create(&self, name: &str, bytes: u64) -> io::Result<Scratch> {
        if bytes <= self.storage.most_in_memory {
            Scratch::in_memory(bytes)
        } else {
            self.create_file(name, bytes)
        }
    }

    /// Whoever still reads an earlier file of this name keeps its bytes.
    pub fn create_file(&self, name: &str, bytes: u64) -> io::Result<Scratch> {
        if self.storage.skips_writes || bytes == 0 {
            return Scratch::in_memory(bytes);
        }
        let room = self.disk.remove(name).and_then(|()| self.check_room(bytes, 1));
        match room.and_then(|()| self.disk.open_or_create(name)) {
            Ok(file) => Ok(Scratch::File(file, 0.into())),
            Err(error) => {
                warn!("the model is held in memory, and a reboot would download it again: {error}");
                Scratch::in_memory(bytes)
            }
        }
    }

    /// What an earlier run has left under this name, unless it is longer than `bytes`.
    pub fn reopen(&self, name: &str, bytes: u64) -> Option<Scratch> {
        let file = self.disk.open_file(name).ok().filter(|_| !self.storage.skips_writes)?;
        let len = file.len().ok().filter(|&len| len <= bytes)?;
        Some(Scratch::File(file, len.into()))
    }
}

impl Scratch {
    pub fn in_memory(bytes: u64) -> io::Result<Self> {
        let mut room = Vec::new();
        room.try_reserve_exact(bytes.try_into().unwrap_or(usize::MAX))?;
        Ok(Self::Memory(room.into()))
    }

    pub fn file(&self) -> Option<&File> {
        if let Self::File(file, _) = self { Some(file) } else { None }
    }

    pub fn append(&self, bytes: &[u8]) -> io::Result<()> {
        match self {
            _ if bytes.is_empty() => {}
            Self::Memory(held) => held.write().unwrap().extend_from_slice(bytes),
            Self::File(file, len) => {
                file.write_at(len.load(SeqCst), bytes)?;
                len.fetch_add(bytes.len() as u64, SeqCst);
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file().map_or(Ok(()), File::sync)
    }
}

impl Rewritable for Scratch {
    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Memory(held) => held.overwrite(offset, bytes),
            Self::File(file, _) => file.write_at(offset, bytes),
        }
    }
}

impl Stored for Scratch {
    fn size(&self) -> u64 {
        match self {
            Self::Memory(held) => held.size(),
            Self::File(_, len) => len.load(SeqCst),
        }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            _ if buffer.is_empty() => Ok(()),
            Self::Memory(held) => held.read_at(offset, buffer),
            Self::File(file, _) => file.read_at(offset, buffer),
        }
    }
}
