//! Reading and repairing a stored object.

use std::ops::Range;

use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::catalogue::FileName;
use crate::chunking::Chunking;
use crate::error::{Error, Result};
use crate::file::{ChunkFile, Place, Slot};
use crate::manifest::Manifest;

/// An object that was durably stored when this handle was made. The handle can still read it after its removal.
#[derive(Debug)]
pub struct Object {
    manifest: Manifest,
    places: Vec<Place>,
    file: ChunkFile,
    origin: Option<ChunkFile>,
}

impl Object {
    /// Opens an object without its store, which may be running in another process. It changes nothing.
    pub fn look_at(disk: &Disk, hash: Digest) -> Result<Self> {
        let open = |name: FileName| ChunkFile::open(disk, &name.to_string());
        let open_origin =
            |origin| Some(open(FileName::Object(origin)).or_else(|_| open(FileName::Shared(origin))));
        Self::read(hash, open(FileName::Object(hash))?, open_origin)
    }

    pub fn hash(&self) -> Digest {
        self.manifest.hash()
    }

    pub fn chunking(&self) -> Chunking {
        self.manifest.chunking()
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Reads a chunk, and checks its hash.
    pub fn chunk(&self, chunk: usize) -> Result<Vec<u8>> {
        self.file_with(chunk)?.read_chunk(self.chunking(), chunk, &self.manifest.chunks()[chunk])
    }

    /// The same, into a buffer of the chunk's length.
    pub fn read_chunk(&self, chunk: usize, bytes: &mut [u8]) -> Result<()> {
        self.file_with(chunk)?.read_chunk_into(self.chunking(), chunk, &self.manifest.chunks()[chunk], bytes)
    }

    /// The checked bytes in this range, or up to the object's end, in pieces of at most one chunk.
    pub fn pieces(&self, bytes: Range<u64>) -> impl Iterator<Item = Result<Vec<u8>>> {
        let (size, end) = (self.chunking().chunk_bytes(), bytes.end.min(self.chunking().object_bytes()));
        let chunks = if bytes.start < end { bytes.start / size..end.div_ceil(size) } else { 0..0 };
        chunks.map(move |chunk| {
            let mut piece = self.chunk(chunk as usize)?;
            piece.truncate((end - chunk * size) as usize);
            piece.drain(..bytes.start.saturating_sub(chunk * size) as usize);
            Ok(piece)
        })
    }

    /// Reads the whole object, and gives the chunks that cannot be read or have changed.
    pub fn damaged_chunks(&self) -> impl Iterator<Item = usize> {
        (0..self.chunking().chunks()).filter(|chunk| self.chunk(*chunk).is_err())
    }

    /// Durably puts a good copy in a chunk's place. That also repairs every object that shares the chunk.
    pub fn repair(&self, chunk: usize, bytes: &[u8]) -> Result<()> {
        self.manifest.check(chunk, bytes)?;
        let file = self.file_with(chunk)?;
        file.write_chunk(self.chunking(), chunk, bytes)?;
        file.sync()
    }

    pub(crate) fn read(
        hash: Digest,
        file: ChunkFile,
        open: impl FnOnce(Digest) -> Option<Result<ChunkFile>>,
    ) -> Result<Self> {
        let trailer = file.trailer()?;
        let slots: Option<Vec<Slot>> = file.slots(trailer.chunking)?.into_iter().collect();
        let slots = slots.ok_or_else(|| file.damaged())?;
        let open_origin = |origin| open(origin).unwrap_or_else(|| Err(file.damaged()));
        let origin = trailer.origin.map(open_origin).transpose()?;
        let object = Self::of(trailer.chunking, &slots, file, origin);
        if object.hash() == hash { Ok(object) } else { Err(object.file.damaged()) }
    }

    pub(crate) fn of(chunking: Chunking, slots: &[Slot], file: ChunkFile, origin: Option<ChunkFile>) -> Self {
        let (places, hashes) = slots.iter().map(|slot| (slot.place, slot.hash)).unzip();
        Self { manifest: Manifest::of(chunking, hashes), places, file, origin }
    }

    pub(crate) fn shares_chunks(&self) -> bool {
        self.places.contains(&Place::Origin)
    }

    /// How many of so many first chunks its own file holds.
    pub(crate) fn own_among(&self, chunks: usize) -> usize {
        self.places.iter().take(chunks).filter(|place| **place == Place::Own).count()
    }

    pub(crate) fn into_file(self) -> ChunkFile {
        self.file
    }

    fn file_with(&self, chunk: usize) -> Result<&ChunkFile> {
        match self.places.get(chunk).ok_or(Error::Missing(chunk))? {
            Place::Own => Ok(&self.file),
            Place::Origin => self.origin.as_ref().ok_or_else(|| self.file.damaged()),
        }
    }
}
