use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::catalogue::{Catalogue, FileName};
use crate::chunking::Chunking;
use crate::draft::{Draft, Lease, Leased};
use crate::error::{Error, Result};
use crate::manifest::Manifest;
use crate::object::Object;
use crate::room::check_room;
use crate::salvage::Salvage;

/// The objects and drafts in one folder. Clones share it, and there must be no other store on that folder.
#[derive(Clone, Debug)]
pub struct ChunkStore {
    catalogue: Arc<Mutex<Catalogue>>,
    leased: Leased,
}

impl ChunkStore {
    pub fn open(disk: Disk) -> Result<Self> {
        Ok(Self { catalogue: Arc::new(Mutex::new(Catalogue::read(disk)?)), leased: Leased::default() })
    }

    /// Begins the draft of this name, or goes on with its good chunks if it was begun with the same chunking.
    ///
    /// The name must say what the bytes are, or else [`Draft::expect`] must. The draft shares the chunks that are equal in
    /// `base` and in the object with which `base` shares its own. A base that is not stored, or has another chunking, is
    /// passed over.
    pub fn draft(&self, name: &str, chunking: Chunking, base: Option<Digest>) -> Result<Draft> {
        Draft::open(Lease::take(&self.catalogue, &self.leased, name)?, chunking, base)
    }

    /// Begins or goes on with the draft of a known object, which is named by its hash. It lacks only the chunks that the
    /// [best base](Self::base_for) does not have.
    pub fn draft_of(&self, manifest: &Manifest) -> Result<Draft> {
        let base = self.base_for(manifest).map(|(base, _)| base);
        let mut draft = self.draft(&manifest.hash().to_string(), manifest.chunking(), base)?;
        draft.expect(manifest)?;
        Ok(draft)
    }

    /// The stored object whose origin has the most of these chunks, if it has enough, and that origin.
    pub fn base_for(&self, manifest: &Manifest) -> Option<(Digest, Object)> {
        let mut catalogue = self.catalogue.lock();
        let bases = catalogue.likely_bases(manifest).into_iter().filter_map(|base| {
            let hash = catalogue.origin_for(base)?;
            let origin = Object::read(hash, catalogue.open_origin(hash)?.ok()?, |_| None).ok()?;
            Some((manifest.shared_with(origin.manifest()).len(), (base, origin)))
        });
        let (shared, best) = bases.max_by_key(|(shared, _)| *shared)?;
        manifest.chunking().is_worth_sharing(shared).then_some(best)
    }

    /// The newest object of this chunking, unless they have just one chunk.
    pub fn newest_like(&self, chunking: Chunking) -> Option<Digest> {
        self.catalogue.lock().newest_like(chunking)
    }

    /// Stores an ordinary file that should have this hash. `read_at` fills a buffer from an offset in it.
    ///
    /// The file is read twice, so that nothing is written if it is damaged, and only what no stored object has.
    pub fn import(
        &self,
        hash: Digest,
        chunking: Chunking,
        read_at: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    ) -> Result<Object> {
        let read = |chunk| {
            let mut bytes = vec![0; chunking.len_of(chunk)];
            read_at(chunking.bytes_of(chunk).start, &mut bytes).map(|()| bytes).map_err(Error::Source)
        };
        let hashes = (0..chunking.chunks()).map(|chunk| chunking.hash(chunk, &read(chunk)?));
        let manifest = Manifest::of(chunking, hashes.collect::<Result<_>>()?);
        if manifest.hash() != hash {
            return Err(Error::WrongHash);
        }
        let draft = self.draft_of(&manifest)?;
        draft.missing().into_iter().try_for_each(|chunk| draft.put(chunk, &read(chunk)?))?;
        draft.finish()
    }

    /// Converts a file that lies in the store's folder under its hash, and that only a [`Salvage`] can read.
    /// The file keeps its name until the object takes it, so a crash leaves one or the other.
    pub fn adopt(&self, hash: Digest, chunking: impl Fn(u64) -> Result<Chunking>) -> Result<Object> {
        let disk = self.catalogue.lock().disk.clone();
        let salvage = Salvage::find(&disk, hash, chunking)?;
        let draft = self.draft_of(salvage.manifest())?;
        draft.missing().into_iter().try_for_each(|chunk| draft.put(chunk, &salvage.chunk(chunk)?))?;
        draft.finish()
    }

    /// Whether an object that is made from this one, and keeps its first `bytes`, would have to store some of those again.
    ///
    /// That is so if this one has an origin which lacks them, since only an origin's chunks can be shared. A few chunks,
    /// such as those of a header, are not worth another copy of all.
    pub fn hides_chunks(&self, hash: Digest, bytes: u64) -> bool {
        self.get(hash).ok().flatten().is_some_and(|object| {
            let hidden = object.own_among((bytes / object.chunking().chunk_bytes()) as usize);
            object.shares_chunks() && hidden > (object.chunking().chunks() / 64).max(1)
        })
    }

    /// Stores an object again with all its chunks, so that it can be the origin of others.
    pub fn make_origin(&self, hash: Digest) -> Result<()> {
        let (object, disk) = (self.get(hash)?.ok_or(Error::Missing(0))?, self.catalogue.lock().disk.clone());
        let (name, chunking) = (format!("whole-{hash}"), object.chunking());
        let copy = || {
            let draft = self.draft(&name, chunking, None)?;
            for chunk in draft.missing() {
                check_room(&disk, chunking.object_bytes())?;
                draft.put(chunk, &object.chunk(chunk).map_err(|error| Error::Source(error.into()))?)?;
            }
            draft.finish().map(drop)
        };
        copy().inspect_err(|_| _ = self.discard(&name))
    }

    /// Opens an object, if it is stored.
    pub fn get(&self, hash: Digest) -> Result<Option<Object>> {
        let catalogue = self.catalogue.lock();
        let file = catalogue.objects().get(&hash).and_then(|_| catalogue.open(&FileName::Object(hash)));
        file.map(|file| Object::read(hash, file?, |origin| catalogue.open_origin(origin))).transpose()
    }

    pub fn has(&self, hash: Digest) -> bool {
        self.catalogue.lock().objects().contains(&hash)
    }

    pub fn objects(&self) -> Vec<Digest> {
        self.catalogue.lock().objects().iter().copied().collect()
    }

    pub fn drafts(&self) -> Vec<String> {
        self.catalogue.lock().drafts().cloned().collect()
    }

    /// Removes an object, if it is stored. Its file stays while others share its chunks, and a power cut may bring it back.
    pub fn remove(&self, hash: Digest) -> Result<()> {
        self.catalogue.lock().remove_object(hash)
    }

    /// Removes a draft that nobody is writing, if there is one.
    pub fn discard(&self, name: &str) -> Result<()> {
        let _lease = Lease::take(&self.catalogue, &self.leased, name)?;
        self.catalogue.lock().remove_draft(name)
    }
}
