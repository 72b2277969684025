use std::sync::Arc;

use parking_lot::Mutex;
use wardround_disk::Disk;
use wardround_identity::Digest;

use crate::catalogue::{Catalogue, FileName};
use crate::chunking::Chunking;
use crate::draft::{Draft, Lease};
use crate::error::Result;
use crate::object::Object;

/// The objects and drafts in one folder. Clones share it, and there must be no other store on that folder.
#[derive(Clone, Debug)]
pub struct ChunkStore {
    catalogue: Arc<Mutex<Catalogue>>,
}

impl ChunkStore {
    pub fn open(disk: Disk) -> Result<Self> {
        Ok(Self { catalogue: Arc::new(Mutex::new(Catalogue::read(disk)?)) })
    }

    /// Begins the draft of this name, or goes on with its good chunks if it was begun with the same chunking.
    ///
    /// The name must say what the bytes are, or else [`Draft::expect`] must. The draft shares the chunks that are equal in
    /// `base` and in the object with which `base` shares its own. A base that is not stored is passed over.
    pub fn draft(&self, name: &str, chunking: Chunking, base: Option<Digest>) -> Result<Draft> {
        Draft::open(Lease::take(&self.catalogue, name)?, chunking, base)
    }

    /// Opens an object, if it is stored.
    pub fn get(&self, hash: Digest) -> Result<Option<Object>> {
        let catalogue = self.catalogue.lock();
        let file = catalogue.objects().get(&hash).and_then(|_| catalogue.open(&FileName::Object(hash)));
        file.map(|file| Object::read(hash, file?, &catalogue)).transpose()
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
        let _lease = Lease::take(&self.catalogue, name)?;
        self.catalogue.lock().remove_draft(name)
    }
}
