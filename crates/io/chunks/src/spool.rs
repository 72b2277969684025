//! An object that grows from its first chunk to its last, and is needed only for a while, such as an upload.
//!
//! It has the file of a [`Draft`](crate::Draft), but keeps the name that its owner gave it and shares no chunks. It can be
//! read and copied while it grows. It may stay in memory until it must be durable, and often never is.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use wardround_disk::{Disk, Fault};
use wardround_identity::Digest;

use crate::chunking::{ChunkHash, Chunking, root_of};
use crate::error::{Error, Result};
use crate::file::{ChunkFile, Place, Slot, Trailer};
use crate::room::check_room;

/// Its owner removes its file, and syncs the folder if the name must be durable.
#[derive(Debug)]
pub struct Spool {
    disk: Disk,
    name: Arc<str>,
    chunking: Chunking,
    file: OnceLock<ChunkFile>,
    /// This lock is never held while the disk works.
    index: Mutex<Index>,
    writing: Mutex<()>,
    /// Linux reports a failed sync only once, and goes on serving the lost bytes from its cache.
    failed_sync: Mutex<Option<Fault>>,
}

/// A chunk's bytes, with the hash that they had when they were added.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub hash: ChunkHash,
    pub bytes: Bytes,
}

#[derive(Debug, Default)]
struct Index {
    hashes: Vec<ChunkHash>,
    /// All the chunks so far, unless they are in the file.
    memory: Option<Vec<Bytes>>,
    /// Whether the chunks are an earlier process's, and have not been checked since.
    is_inherited: bool,
}

impl Spool {
    /// An empty spool. Its file is made when a chunk is first written.
    pub fn new(disk: &Disk, name: &str, chunking: Chunking, is_in_memory: bool) -> Self {
        let index = Mutex::new(Index { memory: is_in_memory.then(Vec::new), ..Index::default() });
        let (file, writing, failed_sync) = Default::default();
        Self { disk: disk.clone(), name: name.into(), chunking, file, index, writing, failed_sync }
    }

    /// Opens what an earlier process left, without reading its chunks. Call [`Self::take_over`] before adding any.
    pub fn open(disk: &Disk, name: &str) -> Result<Self> {
        let file = ChunkFile::open(disk, name)?;
        let chunking = file.trailer()?.chunking;
        let hashes = file.slots(chunking)?.into_iter().map_while(|slot| Some(slot?.hash)).collect();
        let index = Mutex::new(Index { hashes, memory: None, is_inherited: true });
        Ok(Self { file: file.into(), index, ..Self::new(disk, name, chunking, false) })
    }

    /// Keeps an earlier process's chunks up to the first that is damaged, as a power cut may leave it. Unless the spool
    /// `was_synced`, they are written again, since a sync may have failed. It does this once.
    pub fn take_over(&self, was_synced: bool) -> Result<()> {
        let _writing = self.writing.lock();
        for number in (0..self.chunks()).take_while(|_| self.is_inherited()) {
            match self.checked_chunk(number) {
                Ok(_) if was_synced => {}
                Ok(chunk) => self.write(number, &[chunk])?,
                Err(_) => {
                    self.index.lock().hashes.truncate(number);
                    break;
                }
            }
        }
        self.index.lock().is_inherited = false;
        Ok(())
    }

    pub fn chunking(&self) -> Chunking {
        self.chunking
    }

    /// How many chunks it has so far.
    pub fn chunks(&self) -> usize {
        self.index.lock().hashes.len()
    }

    pub fn is_whole(&self) -> bool {
        self.chunks() == self.chunking.chunks()
    }

    pub fn is_in_memory(&self) -> bool {
        self.index.lock().memory.is_some()
    }

    pub fn is_inherited(&self) -> bool {
        self.index.lock().is_inherited
    }

    /// Hashes the bytes as the chunk of this number.
    pub fn hashed(&self, number: usize, bytes: Bytes) -> Result<Chunk> {
        Ok(Chunk { hash: self.chunking.hash(number, &bytes)?, bytes })
    }

    /// Adds the next chunk. An earlier one may come again, but only with the same bytes.
    pub fn append(&self, number: usize, chunk: &Chunk) -> Result<()> {
        self.append_run(number, std::slice::from_ref(chunk))
    }

    /// Like [`Self::append`], for consecutive chunks from the `first` on.
    pub fn append_run(&self, mut first: usize, mut chunks: &[Chunk]) -> Result<()> {
        let _writing = self.writing.lock();
        while let [chunk, rest @ ..] = chunks
            && self.append_without_blocking(first, chunk)?
        {
            (first, chunks) = (first + 1, rest);
        }
        if !chunks.is_empty() {
            self.write(first, chunks)?;
            self.index.lock().hashes.extend(chunks.iter().map(|chunk| chunk.hash));
        }
        Ok(())
    }

    /// Like [`Self::append`], but returns false if that needs the disk.
    pub fn append_without_blocking(&self, number: usize, chunk: &Chunk) -> Result<bool> {
        let Index { hashes, memory, .. } = &mut *self.index.lock();
        match (hashes.get(number), memory) {
            (Some(known), _) if *known == chunk.hash => Ok(true),
            (Some(_), _) => Err(Error::WrongChunk(number)),
            _ if number > hashes.len() => Err(Error::Missing(hashes.len())),
            (None, Some(memory)) => {
                hashes.push(chunk.hash);
                memory.push(chunk.bytes.clone());
                Ok(true)
            }
            (None, None) => Ok(false),
        }
    }

    /// Reads a chunk for a party that will check it.
    pub fn unchecked_chunk(&self, number: usize) -> Result<Chunk> {
        let hash = {
            let index = self.index.lock();
            let hash = *index.hashes.get(number).ok_or(Error::Missing(number))?;
            if let Some(memory) = &index.memory {
                return Ok(Chunk { hash, bytes: memory[number].clone() });
            }
            hash
        };
        let file = self.file.get().ok_or(Error::Missing(number))?;
        Ok(Chunk { hash, bytes: file.read_unchecked(self.chunking, number)?.into() })
    }

    pub fn checked_chunk(&self, number: usize) -> Result<Chunk> {
        self.checked(number, self.unchecked_chunk(number)?)
    }

    /// Fails unless the chunk still has its hash.
    pub fn checked(&self, number: usize, chunk: Chunk) -> Result<Chunk> {
        let is_sound = self.chunking.hash(number, &chunk.bytes)? == chunk.hash;
        let damaged = || Error::DamagedChunk { path: self.disk.path().join(&*self.name), chunk: number };
        is_sound.then_some(chunk).ok_or_else(damaged)
    }

    /// The plain BLAKE3 hash of the first `len` bytes. It reads at most one chunk, and none for a whole spool's hash.
    pub fn hash_of_start(&self, len: u64) -> Result<Digest> {
        let start = Chunking::with_chunks_of(self.chunking.chunk_bytes(), len).ok_or(Error::WrongHash)?;
        let last = start.chunks() - 1;
        let mut hashes = self.index.lock().hashes.get(..=last).ok_or(Error::Missing(last))?.to_vec();
        if start != self.chunking {
            let bytes = self.checked_chunk(last)?.bytes;
            hashes[last] = start.hash(last, bytes.get(..start.len_of(last)).ok_or(Error::Missing(last))?)?;
        }
        Ok(root_of(&hashes))
    }

    /// The hash of these bytes as a subtree of BLAKE3, if they are just one of several chunks.
    pub fn hash_of_subtree(&self, bytes: Range<u64>) -> Option<ChunkHash> {
        let number = (bytes.start / self.chunking.chunk_bytes()) as usize;
        let is_a_chunk = self.chunking.chunks() > 1 && self.chunking.bytes_of(number) == bytes;
        self.index.lock().hashes.get(number).copied().filter(|_| is_a_chunk)
    }

    /// The chunks that hold these bytes, each with the part of it that does.
    pub fn parts_of(&self, bytes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let size = self.chunking.chunk_bytes() as usize;
        let numbers = if bytes.is_empty() { 0..0 } else { bytes.start / size..bytes.end.div_ceil(size) };
        numbers.map(move |it| (it, bytes.start.saturating_sub(it * size)..size.min(bytes.end - it * size)))
    }

    /// Writes out the chunks that are in memory, and all later ones. Chunks can be added meanwhile.
    pub fn move_to_disk(&self) -> Result<()> {
        let _writing = self.writing.lock();
        for number in 0.. {
            let mut index = self.index.lock();
            index.memory.take_if(|memory| memory.len() == number);
            if index.memory.is_none() {
                break;
            }
            drop(index);
            self.write(number, &[self.checked_chunk(number)?])?;
        }
        Ok(())
    }

    /// Forgets the chunks, if they are in memory.
    pub fn empty_memory(&self) {
        if let Index { hashes, memory: Some(memory), .. } = &mut *self.index.lock() {
            hashes.clear();
            memory.clear();
        }
    }

    /// Makes the chunks so far durable, but not the file's name.
    pub fn sync(&self) -> Result<()> {
        self.move_to_disk()?;
        let (Some(file), mut failed) = (self.file.get(), self.failed_sync.lock()) else {
            return Ok(());
        };
        if let Some(fault) = *failed {
            return Err(Error::Unsynced(file.path.clone(), fault));
        }
        file.sync().inspect_err(|error| *failed = error.fault())
    }

    /// The caller holds `writing`.
    fn write(&self, first: usize, chunks: &[Chunk]) -> Result<()> {
        check_room(&self.disk, self.chunking.object_bytes())?;
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let trailer = Trailer { chunking: self.chunking, origin: None };
                let file = ChunkFile::create(&self.disk, &self.name, trailer)?;
                self.file.get_or_init(|| file)
            }
        };
        (first..)
            .zip(chunks)
            .try_for_each(|(number, it)| file.write_chunk(self.chunking, number, &it.bytes))?;
        let slots = Vec::from_iter(chunks.iter().map(|chunk| Slot { place: Place::Own, hash: chunk.hash }));
        file.write_slots(self.chunking, first, &slots)
    }
}
