//! An object while its chunks are arriving.

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use wardround_disk::Fault;
use wardround_identity::Digest;
use wardround_planted::{Bug, is_planted};

use crate::catalogue::{Catalogue, FileName};
use crate::chunking::{ChunkHash, Chunking, root_of};
use crate::error::{Error, Result};
use crate::file::{ChunkFile, Place, Slot, Trailer};
use crate::manifest::Manifest;
use crate::object::Object;
use crate::room::check_room;

/// Nothing in a draft is promised to outlast a power cut. Dropping it keeps its chunks for the next draft of that name.
#[derive(Debug)]
pub struct Draft {
    lease: Lease,
    chunking: Chunking,
    file: ChunkFile,
    origin: Option<Object>,
    chunks: Mutex<Vec<Chunk>>,
    written_bytes: AtomicU64,
    /// Linux lets one thread at a time write a file, and has the others spin. On this lock they sleep.
    writing: Mutex<()>,
    /// Linux reports a failed sync only once, and goes on serving the lost bytes from its cache. The lock is held during a
    /// sync, so that no other can succeed before the failure is noted.
    failed_sync: Mutex<Option<Fault>>,
}

/// The sole right to write the draft of this name.
#[derive(Debug)]
pub(crate) struct Lease {
    name: String,
    catalogue: Arc<Mutex<Catalogue>>,
    leased: Leased,
}

/// The drafts that somebody is writing. Their lock is never held while the disk works, so dropping a draft does not block.
pub(crate) type Leased = Arc<Mutex<BTreeSet<String>>>;

#[derive(Clone, Copy, Debug, Default)]
struct Chunk {
    /// It is fixed by a manifest, or else by the first bytes that come.
    hash: Option<ChunkHash>,
    place: Option<Place>,
}

/// A draft is synced as it grows, so that finishing it, and the log's syncs on the same disk, wait for no more than this.
const BYTES_BETWEEN_SYNCS: u64 = 32 << 20;

impl Draft {
    pub fn chunking(&self) -> Chunking {
        self.chunking
    }

    /// Whether it has a base whose chunks it may share.
    pub fn may_share(&self) -> bool {
        self.origin.is_some()
    }

    /// The chunks that are still to come, in order.
    pub fn missing(&self) -> Vec<usize> {
        let chunks = self.chunks.lock();
        (0..chunks.len()).filter(|chunk| chunks[*chunk].place.is_none()).collect()
    }

    /// From now on takes only this object's chunks. It drops any others, and takes over those that the base has.
    pub fn expect(&mut self, manifest: &Manifest) -> Result<()> {
        if manifest.chunking() != self.chunking {
            return Err(Error::WrongManifest);
        }
        for (chunk, &hash) in self.chunks.get_mut().iter_mut().zip(manifest.chunks()) {
            if chunk.hash != Some(hash) {
                *chunk = Chunk { hash: Some(hash), place: None };
            }
        }
        for (chunk, hash) in self.missing().into_iter().map(|chunk| (chunk, manifest.chunks()[chunk])) {
            if self.origin_has(chunk, &hash) {
                self.note(chunk, &[Slot { place: Place::Origin, hash }])?;
            }
        }
        Ok(())
    }

    /// Stores one chunk. The same bytes may come again, but no others.
    pub fn put(&self, chunk: usize, bytes: &[u8]) -> Result<()> {
        self.admit(chunk, bytes)?.map_or(Ok(()), |hash| self.write(chunk, &[hash], bytes))
    }

    /// Like [`Self::put`], for consecutive chunks from the `first` on. They go to the disk in as few writes as possible.
    pub fn put_run(&self, first: usize, bytes: &[u8]) -> Result<()> {
        let size = self.chunking.chunk_bytes() as usize;
        let admitted = (first..).zip(bytes.chunks(size)).map(|(chunk, bytes)| self.admit(chunk, bytes));
        let (admitted, mut done) = (admitted.collect::<Result<Vec<_>>>()?, 0);
        for run in admitted.chunk_by(|one, next| one.is_some() == next.is_some()) {
            if let Some(hashes) = run.iter().copied().collect::<Option<Vec<_>>>() {
                let end = bytes.len().min((done + run.len()) * size);
                self.write(first + done, &hashes, &bytes[done * size..end])?;
            }
            done += run.len();
        }
        Ok(())
    }

    /// Stores every chunk from a source that is at the object's first byte.
    pub fn fill_from(&self, mut source: impl Read) -> Result<()> {
        let mut bytes = Vec::new();
        for chunk in 0..self.chunking.chunks() {
            bytes.resize(self.chunking.len_of(chunk), 0);
            source.read_exact(&mut bytes)?;
            self.put(chunk, &bytes)?;
        }
        Ok(())
    }

    /// Reads back a chunk that has arrived, such as to copy it to a peer, and checks its hash.
    pub fn chunk(&self, chunk: usize) -> Result<Vec<u8>> {
        let slot = self.chunks.lock().get(chunk).and_then(Chunk::slot);
        self.read(chunk, slot.ok_or(Error::Missing(chunk))?)
    }

    /// The hash of the bytes, once all have arrived.
    pub fn hash(&self) -> Result<Digest> {
        Ok(root_of(&Vec::from_iter(self.slots()?.iter().map(|slot| slot.hash))))
    }

    /// The hashes of the chunks, once all have arrived.
    pub fn manifest(&self) -> Result<Manifest> {
        Ok(Manifest::of(self.chunking, self.slots()?.iter().map(|slot| slot.hash).collect()))
    }

    /// Makes the object durable, under the hash of its bytes. It replaces any stored copy, which may be damaged.
    pub fn finish(self) -> Result<Object> {
        let hash = self.hash()?;
        if self.revive_origin(hash)? {
            self.confirm(hash)?;
            self.lease.catalogue.lock().remove_draft(&self.lease.name)?;
            return Ok(self.origin.expect("it was revived"));
        }
        while !self.take_name(hash)? {
            self.stop_sharing()?;
        }
        self.confirm(hash)?;
        let (slots, mut file) = (self.slots()?, self.file);
        file.path.set_file_name(FileName::Object(hash).to_string());
        Ok(Object::of(self.chunking, &slots, file, self.origin.map(Object::into_file)))
    }

    /// Goes on with the leased draft if it has this chunking, and otherwise begins it anew.
    pub(crate) fn open(lease: Lease, chunking: Chunking, base: Option<Digest>) -> Result<Self> {
        let (file, origin, is_doubtful) = {
            let mut catalogue = lease.catalogue.lock();
            let begun = catalogue.open(&lease.file_name()).and_then(Result::ok);
            let (trailer, file) = match begun.map(|file| (file.trailer(), file)) {
                Some((Ok(trailer), file)) if trailer.chunking == chunking && file.slots(chunking).is_ok() => {
                    (trailer, file)
                }
                _ => {
                    let trailer =
                        Trailer { chunking, origin: base.and_then(|base| catalogue.origin_for(base)) };
                    (trailer, catalogue.create(&lease.file_name(), trailer)?)
                }
            };
            catalogue.keep_origin(&lease.file_name(), trailer);
            // A failed call may have let the origin go meanwhile. Unless it can be read and holds all its chunks, the draft
            // stores every chunk itself.
            let read = |hash| Object::read(hash, catalogue.open_origin(hash)?.ok()?, |_| None).ok();
            let is_fit = |origin: &Object| origin.chunking() == chunking && !origin.shares_chunks();
            let origin = trailer.origin.and_then(read).filter(is_fit);
            (file, origin, catalogue.doubtful.contains(&lease.name))
        };
        let (chunks, written_bytes, writing, failed_sync) = Default::default();
        let draft = Self { lease, chunking, file, origin, chunks, written_bytes, writing, failed_sync };
        *draft.chunks.lock() = vec![Chunk::default(); chunking.chunks()];
        for (chunk, slot) in draft.file.slots(chunking)?.into_iter().enumerate() {
            if let Some(slot) = slot {
                draft.take_over(chunk, slot, is_doubtful)?;
            }
        }
        draft.lease.catalogue.lock().doubtful.remove(&draft.lease.name);
        Ok(draft)
    }

    /// Keeps a chunk that the file lists, if it is good. After a power cut, a slot may have reached the disk without its chunk.
    ///
    /// After a failed sync the cache still serves the lost bytes, and no later sync would store them or report the loss. So
    /// each chunk of a doubtful draft is either written again or struck off.
    fn take_over(&self, chunk: usize, slot: Slot, is_doubtful: bool) -> Result<()> {
        match (self.read(chunk, slot), is_doubtful) {
            (Ok(_), false) => self.chunks.lock()[chunk] = Chunk::stored(slot),
            (Err(_), false) => {}
            (Ok(bytes), true) if slot.place == Place::Own => self.write(chunk, &[slot.hash], &bytes)?,
            (Ok(_), true) => self.note(chunk, &[slot])?,
            (Err(_), true) => self.file.clear_slot(self.chunking, chunk)?,
        }
        Ok(())
    }

    /// A new object must not depend on a chunk that has rotted, so this reads it.
    fn origin_has(&self, chunk: usize, hash: &ChunkHash) -> bool {
        self.read(chunk, Slot { place: Place::Origin, hash: *hash }).is_ok()
    }

    fn read(&self, chunk: usize, Slot { place, hash }: Slot) -> Result<Vec<u8>> {
        let has_it = |origin: &&Object| origin.manifest().chunks().get(chunk) == Some(&hash);
        match place {
            Place::Own => self.file.read_chunk(self.chunking, chunk, &hash),
            Place::Origin => self.origin.as_ref().filter(has_it).ok_or(Error::Missing(chunk))?.chunk(chunk),
        }
    }

    /// Checks a chunk that has come. It returns the hash if the bytes must be written.
    fn admit(&self, chunk: usize, bytes: &[u8]) -> Result<Option<ChunkHash>> {
        let hash = self.chunking.hash(chunk, bytes)?;
        {
            let known = &mut self.chunks.lock()[chunk];
            if *known.hash.get_or_insert(hash) != hash {
                return Err(Error::WrongChunk(chunk));
            } else if known.place.is_some() {
                return Ok(None);
            }
        }
        if self.origin_has(chunk, &hash) {
            return self.note(chunk, &[Slot { place: Place::Origin, hash }]).map(|()| None);
        }
        Ok(Some(hash))
    }

    /// Writes the chunks that have these hashes, from the `first` on.
    fn write(&self, first: usize, hashes: &[ChunkHash], bytes: &[u8]) -> Result<()> {
        let slots = Vec::from_iter(hashes.iter().map(|&hash| Slot { place: Place::Own, hash }));
        let writing = self.writing.lock();
        self.file.write_chunk(self.chunking, first, bytes)?;
        self.note(first, &slots)?;
        drop(writing);
        let before = self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        if before % BYTES_BETWEEN_SYNCS + bytes.len() as u64 >= BYTES_BETWEEN_SYNCS {
            self.sync()
        } else {
            Ok(())
        }
    }

    fn note(&self, first: usize, slots: &[Slot]) -> Result<()> {
        self.file.write_slots(self.chunking, first, slots)?;
        for (chunk, slot) in self.chunks.lock()[first..].iter_mut().zip(slots) {
            *chunk = Chunk::stored(*slot);
        }
        Ok(())
    }

    fn slots(&self) -> Result<Vec<Slot>> {
        self.chunks
            .lock()
            .iter()
            .enumerate()
            .map(|(index, chunk)| chunk.slot().ok_or(Error::Missing(index)))
            .collect()
    }

    /// A draft with the very bytes of its origin needs no file of its own. It holds only the chunks that have rotted there.
    fn revive_origin(&self, hash: Digest) -> Result<bool> {
        let Some(origin) = self.origin.as_ref().filter(|origin| origin.hash() == hash) else {
            return Ok(false);
        };
        let slots = self.slots()?;
        // The file under that name may have been replaced since this draft opened it.
        let present = self.lease.catalogue.lock().open_origin(hash);
        let Some(Ok(present)) = present.map(|file| Object::read(hash, file?, |_| None)) else {
            return Ok(false);
        };
        for (chunk, slot) in slots.into_iter().enumerate().filter(|(_, slot)| slot.place == Place::Own) {
            let bytes = self.read(chunk, slot)?;
            [origin, &present].into_iter().try_for_each(|object| object.repair(chunk, &bytes))?;
        }
        self.lease.catalogue.lock().revive(&self.lease.file_name(), hash, self.chunking)
    }

    /// Makes the object's name durable.
    fn confirm(&self, hash: Digest) -> Result<()> {
        let disk = self.lease.catalogue.lock().disk.clone();
        disk.sync_dir()?;
        let mut catalogue = self.lease.catalogue.lock();
        catalogue.confirm(self.lease.file_name(), hash);
        catalogue.sweep()
    }

    fn take_name(&self, hash: Digest) -> Result<bool> {
        let shares = self.slots()?.iter().any(|slot| slot.place == Place::Origin);
        let origin = self.origin.as_ref().filter(|_| shares).map(Object::hash);
        let trailer = Trailer { chunking: self.chunking, origin };
        self.file.write_trailer(trailer)?;
        if !is_planted(Bug::ModelNotSynced) {
            self.sync()?;
        }
        self.lease.catalogue.lock().promote(&self.lease.file_name(), hash, trailer)
    }

    fn stop_sharing(&self) -> Result<()> {
        let disk = self.lease.catalogue.lock().disk.clone();
        for (chunk, slot) in
            self.slots()?.into_iter().enumerate().filter(|(_, slot)| slot.place == Place::Origin)
        {
            check_room(&disk, self.chunking.object_bytes())?;
            self.write(chunk, &[slot.hash], &self.read(chunk, slot)?)?;
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        let mut failed = self.failed_sync.lock();
        if let Some(fault) = *failed {
            return Err(Error::Unsynced(self.file.path.clone(), fault));
        }
        let Err(failure) = self.file.sync() else { return Ok(()) };
        *failed = failure.fault();
        self.lease.catalogue.lock().remove_draft(&self.lease.name)?;
        Err(failure)
    }
}

impl Chunk {
    fn stored(slot: Slot) -> Self {
        Self { hash: Some(slot.hash), place: Some(slot.place) }
    }

    fn slot(&self) -> Option<Slot> {
        Some(Slot { place: self.place?, hash: self.hash? })
    }
}

impl Lease {
    pub fn take(catalogue: &Arc<Mutex<Catalogue>>, leased: &Leased, name: &str) -> Result<Self> {
        let is_free = leased.lock().insert(name.into());
        is_free
            .then(|| Self { name: name.into(), catalogue: catalogue.clone(), leased: leased.clone() })
            .ok_or_else(|| Error::Busy(name.into()))
    }

    pub fn file_name(&self) -> FileName {
        FileName::Draft(self.name.clone())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.leased.lock().remove(&self.name);
    }
}
