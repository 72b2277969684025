//! The file of one object or draft.
//!
//! | Bytes | Content |
//! |---|---|
//! | The object's length | Each chunk at its own offset. One that is missing or shared is a hole |
//! | 33 for each chunk | Its [`Slot`]: the place, and then the hash |
//! | 8 and 8 | The object's length and the chunks' size, little-endian |
//! | 32 | The hash of the *origin*, which is the object whose file holds the shared chunks, or zeros |
//! | 16 | A checksum of those 48 bytes |

use std::path::PathBuf;

use wardround_disk::{Disk, File};
use wardround_identity::Digest;

use crate::chunking::{ChunkHash, Chunking};
use crate::error::{Error, Result};

#[derive(Debug)]
pub struct ChunkFile {
    file: File,
    pub path: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trailer {
    pub chunking: Chunking,
    pub origin: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub place: Place,
    pub hash: ChunkHash,
}

/// The file that holds a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Own = 1,
    Origin = 2,
}

const SLOT_BYTES: usize = 33;
const TRAILER_BYTES: usize = 64;

impl ChunkFile {
    pub fn create(disk: &Disk, name: &str, trailer: Trailer) -> Result<Self> {
        let file = Self { file: disk.create(name)?, path: disk.path().join(name) };
        file.write_trailer(trailer)?;
        Ok(file)
    }

    pub fn open(disk: &Disk, name: &str) -> Result<Self> {
        Ok(Self { file: disk.open_file(name)?, path: disk.path().join(name) })
    }

    /// The chunking of the object in a file of this length and size of chunks, if any object gives that length.
    pub fn chunking_in(file: Chunking) -> Option<Chunking> {
        let (size, rest) = (file.chunk_bytes(), file.object_bytes().checked_sub(TRAILER_BYTES as u64)?);
        let chunks = rest.div_ceil(size + SLOT_BYTES as u64);
        let chunking = Chunking::with_chunks_of(size, rest.checked_sub(chunks * SLOT_BYTES as u64)?)?;
        (chunking.chunks() as u64 == chunks).then_some(chunking)
    }

    pub fn len(&self) -> Result<u64> {
        Ok(self.file.len()?)
    }

    pub fn trailer(&self) -> Result<Trailer> {
        let at = self.len()?.checked_sub(TRAILER_BYTES as u64).ok_or_else(|| self.damaged())?;
        let mut bytes = [0; TRAILER_BYTES];
        self.file.read_at(at, &mut bytes)?;
        Trailer::parse(&bytes).filter(|trailer| trailer.offset() == at).ok_or_else(|| self.damaged())
    }

    pub fn write_trailer(&self, trailer: Trailer) -> Result<()> {
        Ok(self.file.write_at(trailer.offset(), &trailer.to_bytes())?)
    }

    pub fn slots(&self, chunking: Chunking) -> Result<Vec<Option<Slot>>> {
        let mut slots = vec![[0; SLOT_BYTES]; chunking.chunks()];
        self.file.read_at(slot_offset(chunking, 0), slots.as_flattened_mut())?;
        let parse = |[place, hash @ ..]: [u8; SLOT_BYTES]| {
            let place = [Place::Own, Place::Origin].into_iter().find(|known| *known as u8 == place)?;
            Some(Slot { place, hash })
        };
        Ok(slots.into_iter().map(parse).collect())
    }

    pub fn write_slots(&self, chunking: Chunking, first: usize, slots: &[Slot]) -> Result<()> {
        let bytes = slots.iter().flat_map(|slot| [slot.place as u8].into_iter().chain(slot.hash));
        Ok(self.file.write_at(slot_offset(chunking, first), &Vec::from_iter(bytes))?)
    }

    pub fn clear_slot(&self, chunking: Chunking, chunk: usize) -> Result<()> {
        Ok(self.file.write_at(slot_offset(chunking, chunk), &[0; SLOT_BYTES])?)
    }

    /// Fails unless the bytes have this hash.
    pub fn read_chunk(&self, chunking: Chunking, chunk: usize, hash: &ChunkHash) -> Result<Vec<u8>> {
        let mut bytes = vec![0; chunking.len_of(chunk)];
        self.read_chunk_into(chunking, chunk, hash, &mut bytes).map(|()| bytes)
    }

    /// The same, into a buffer of the chunk's length.
    pub fn read_chunk_into(
        &self,
        chunking: Chunking,
        chunk: usize,
        hash: &ChunkHash,
        bytes: &mut [u8],
    ) -> Result<()> {
        self.file.read_at(chunking.bytes_of(chunk).start, bytes)?;
        if chunking.hash(chunk, bytes)? != *hash {
            return Err(Error::DamagedChunk { path: self.path.clone(), chunk });
        }
        Ok(())
    }

    pub fn read_unchecked(&self, chunking: Chunking, chunk: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; chunking.len_of(chunk)];
        self.file.read_at(chunking.bytes_of(chunk).start, &mut bytes)?;
        Ok(bytes)
    }

    pub fn write_chunk(&self, chunking: Chunking, chunk: usize, bytes: &[u8]) -> Result<()> {
        Ok(self.file.write_at(chunking.bytes_of(chunk).start, bytes)?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.file.sync()?)
    }

    pub fn damaged(&self) -> Error {
        Error::Damaged(self.path.clone())
    }
}

impl Trailer {
    fn offset(self) -> u64 {
        slot_offset(self.chunking, self.chunking.chunks())
    }

    fn to_bytes(self) -> Vec<u8> {
        let sizes = [self.chunking.object_bytes(), self.chunking.chunk_bytes()].map(u64::to_le_bytes);
        let mut bytes = [sizes.as_flattened(), self.origin.unwrap_or_default().as_bytes()].concat();
        bytes.extend(&blake3::derive_key("wardround chunk file v1", &bytes)[..16]);
        bytes
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (len, rest) = bytes.split_first_chunk()?;
        let (chunk_bytes, rest) = rest.split_first_chunk()?;
        let trailer = Self {
            chunking: Chunking::with_chunks_of(u64::from_le_bytes(*chunk_bytes), u64::from_le_bytes(*len))?,
            origin: Some(Digest::from(*rest.first_chunk::<32>()?)).filter(|hash| *hash != Digest::default()),
        };
        (trailer.to_bytes() == bytes).then_some(trailer)
    }
}

fn slot_offset(chunking: Chunking, chunk: usize) -> u64 {
    chunking.object_bytes() + (chunk * SLOT_BYTES) as u64
}
