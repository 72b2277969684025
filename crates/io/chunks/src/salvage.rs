//! Reads an object from a file that the store cannot open, although the object's bytes are all there.
//!
//! That is an ordinary file, as an old release or an operator leaves it, or a file whose slots or trailer are damaged.
//! Those can be worked out again from the bytes, and the object's hash shows whether the result is right.

use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::catalogue::FileName;
use crate::chunking::Chunking;
use crate::error::{Error, Result};
use crate::file::{ChunkFile, Place, Slot};
use crate::manifest::Manifest;

/// An object whose bytes have been found to have its hash. Finding it changes nothing on the disk.
#[derive(Debug)]
pub struct Salvage {
    manifest: Manifest,
    file: ChunkFile,
    origin: Option<ChunkFile>,
    is_shared: Vec<bool>,
}

impl Salvage {
    /// `chunking` says how an object of some length is cut. The error is `WrongHash` if the bytes are not the object's.
    pub fn find(disk: &Disk, hash: Digest, chunking: impl Fn(u64) -> Result<Chunking>) -> Result<Self> {
        let open = || ChunkFile::open(disk, &hash.to_string());
        let found = || {
            let whole = chunking(open()?.len()?)?;
            match ChunkFile::chunking_in(whole)
                .map(|stored| Self::of_stored(disk, open()?, stored))
                .transpose()?
            {
                Some(salvage) if salvage.manifest.hash() == hash => Ok(salvage),
                _ => Self::of(open()?, None, whole, vec![false; whole.chunks()]),
            }
        };
        match found() {
            Ok(salvage) if salvage.manifest.hash() == hash => Ok(salvage),
            Ok(_) => Err(Error::WrongHash),
            Err(Error::Disk(unreadable)) => Err(Error::Source(unreadable)),
            Err(other) => Err(other),
        }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Reads a chunk, and checks its hash.
    pub fn chunk(&self, chunk: usize) -> Result<Vec<u8>> {
        let file = self.origin.as_ref().filter(|_| self.is_shared[chunk]).unwrap_or(&self.file);
        file.read_chunk(self.manifest.chunking(), chunk, &self.manifest.chunks()[chunk])
    }

    fn of_stored(disk: &Disk, file: ChunkFile, chunking: Chunking) -> Result<Self> {
        let slots = file.slots(chunking).unwrap_or_else(|_| vec![None; chunking.chunks()]);
        // A shared chunk is a hole in this file, and does not have its slot's hash there.
        let mut is_shared = Vec::new();
        for (chunk, slot) in slots.iter().enumerate() {
            let bytes = file.read_unchecked(chunking, chunk)?;
            let is_hole = bytes.iter().all(|&byte| byte == 0);
            is_shared.push(is_hole && slot.map(|it| it.hash) != Some(chunking.hash(chunk, &bytes)?));
        }
        let shared = Vec::from_iter((0..).zip(slots).filter(|(chunk, _)| is_shared[*chunk]));
        let is_alone = shared.is_empty() || file.trailer().is_ok_and(|trailer| trailer.origin.is_none());
        let origin = if is_alone { None } else { origin_with(disk, &file, chunking, &shared)? };
        Self::of(file, origin, chunking, is_shared)
    }

    fn of(
        file: ChunkFile,
        origin: Option<ChunkFile>,
        chunking: Chunking,
        is_shared: Vec<bool>,
    ) -> Result<Self> {
        let hash = |chunk: usize| {
            let file = origin.as_ref().filter(|_| is_shared[chunk]).unwrap_or(&file);
            chunking.hash(chunk, &file.read_unchecked(chunking, chunk)?)
        };
        let manifest = Manifest::of(chunking, (0..chunking.chunks()).map(hash).collect::<Result<_>>()?);
        Ok(Self { manifest, file, origin, is_shared })
    }
}

/// The file that holds most of these shared chunks. The trailer that names it may be what is damaged.
fn origin_with(
    disk: &Disk,
    file: &ChunkFile,
    chunking: Chunking,
    shared: &[(usize, Option<Slot>)],
) -> Result<Option<ChunkFile>> {
    let named = file.trailer().ok().and_then(|trailer| trailer.origin);
    let may_be_it = |name: &String| match FileName::parse(name) {
        Some(FileName::Object(hash) | FileName::Shared(hash)) => named.is_none_or(|it| it == hash),
        Some(FileName::Draft(_)) | None => false,
    };
    let held_by = |other: &ChunkFile| {
        let slots = other.slots(chunking).unwrap_or_default();
        let holds = |(chunk, slot): &&(usize, Option<Slot>)| {
            slot.is_some_and(|it| slots.get(*chunk) == Some(&Some(Slot { place: Place::Own, ..it })))
        };
        shared.iter().filter(holds).count()
    };
    let len = file.len()?;
    let others =
        disk.list()?.into_iter().filter(may_be_it).filter_map(|name| ChunkFile::open(disk, &name).ok());
    Ok(others.filter(|it| it.path != file.path && it.len().is_ok_and(|it| it == len)).max_by_key(held_by))
}
