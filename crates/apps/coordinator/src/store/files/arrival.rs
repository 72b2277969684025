//! A file on its way to this node's disk. Any number of transfers may add to it at once, so one that stalls holds up none.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, RwLock};
use wardround_chunks::{ChunkStore, Draft, Error, Manifest, Object, check_room};
use wardround_identity::Digest;
use wardround_net::blocking;

use super::{Files, Work, mismatch};
use crate::peers::FileLabel;
use crate::peers::chunk_transfer::{CHUNKS_IN_FLIGHT, ChunkSet, Pieces, Shipment, Source};

pub struct Arrival {
    pub manifest: Manifest,
    missing: Mutex<BTreeSet<usize>>,
    /// It is taken when the arrival ends. Only threads that may block lock it.
    target: RwLock<Option<Target>>,
}

enum Target {
    New(Box<Draft>),
    /// A stored copy, whose damaged chunks are replaced where they lie. That also repairs the files that share them.
    Stored(Box<Object>),
}

impl Files {
    /// Takes a shipment from a node that wants the file kept, and says which chunks are still missing. If none is, the file
    /// is durable.
    pub async fn receive(&self, label: FileLabel, pieces: Pieces) -> io::Result<ChunkSet> {
        let shipment = Shipment::open(label.hash, None, pieces).await?;
        self.promise(label);
        let arrival = self.arrival_of(&shipment.manifest).await?;
        shipment.unload(|chunk, bytes| self.put(&arrival, chunk, bytes)).await?;
        let missing = arrival.missing();
        if missing.is_empty() {
            self.finish(arrival).await?;
        }
        Ok(missing)
    }

    /// Returns once the file is durable. A copy that is here already is checked, since it may have rotted.
    pub(super) async fn write(&self, source: impl Source) -> io::Result<()> {
        let arrival = self.arrival_of(source.manifest()).await?;
        let copy = async |chunk| self.put(&arrival, chunk, source.clone().chunk(chunk).await?).await;
        let missing = Vec::from_iter(arrival.missing().iter());
        stream::iter(missing).map(copy).buffered(CHUNKS_IN_FLIGHT).try_collect::<()>().await?;
        self.finish(arrival).await
    }

    pub(super) async fn arrival_of(&self, manifest: &Manifest) -> io::Result<Arc<Arrival>> {
        let (hash, manifest) = (manifest.hash(), manifest.clone());
        // A manifest of fewer, longer subtrees has the same root. No chunk fits it, so it must not stay for good.
        self.0
            .index
            .lock()
            .arrivals
            .retain(|&known, arrival| known != hash || arrival.manifest.chunking() == manifest.chunking());
        let files = self.clone();
        let begin = move |store: &ChunkStore| match Arrival::of_stored(store, hash) {
            Some(arrival) => Ok(Some(arrival)),
            None => Arrival::of_new(store, manifest, files.head_start_on(hash)).map(Some),
        };
        Ok(self.arrival(hash, begin).await?.expect("it has begun"))
    }

    /// The arrival of a file that is under way, or that is stored and may be damaged.
    pub(super) async fn arrival_begun(&self, hash: Digest) -> io::Result<Option<Arc<Arrival>>> {
        let arrival = self.arrival(hash, move |store| Ok(Arrival::of_stored(store, hash))).await?;
        if let Some(arrival) = arrival.clone() {
            blocking(move || arrival.look_again()).await;
        }
        Ok(arrival)
    }

    pub(super) async fn put(&self, arrival: &Arc<Arrival>, chunk: usize, bytes: Bytes) -> io::Result<()> {
        let (files, arrival) = (self.clone(), arrival.clone());
        self.change(move |_| {
            check_room(&files.0.disk, arrival.manifest.chunking().object_bytes())?;
            arrival.put(chunk, &bytes)
        })
        .await
    }

    /// Makes the file durable, once no chunk is missing.
    pub(super) async fn finish(&self, arrival: Arc<Arrival>) -> io::Result<()> {
        let hash = arrival.manifest.hash();
        self.in_disk_turn(hash, async move |files| {
            let is_under_way = |known: &Arc<Arrival>| Arc::ptr_eq(known, &arrival);
            if files.0.index.lock().arrivals.get(&hash).is_some_and(is_under_way) {
                let finished = files.change(move |store| arrival.finish(store)).await;
                files.0.index.lock().arrivals.remove(&hash);
                finished.inspect(|()| files.note_stored(hash))
            } else if files.has(hash) {
                // Another transfer has finished it.
                Ok(())
            } else {
                Err(io::Error::other("the file has gone again"))
            }
        })
        .await
    }

    async fn arrival(
        &self,
        hash: Digest,
        begin: impl FnOnce(&ChunkStore) -> Result<Option<Arrival>, Error> + Send + 'static,
    ) -> io::Result<Option<Arc<Arrival>>> {
        self.in_disk_turn(hash, async move |files| {
            if let Some(known) = files.0.index.lock().arrivals.get(&hash) {
                return Ok(Some(known.clone()));
            }
            let arrival = files.change(begin).await?.map(Arc::new);
            if arrival.as_ref().is_some_and(|arrival| !arrival.missing().is_empty()) {
                files.strike(hash, &mismatch());
            }
            files.0.index.lock().arrivals.extend(arrival.clone().map(|arrival| (hash, arrival)));
            Ok(arrival)
        })
        .await
    }

    /// Erases the files that were begun and are not wanted any more.
    pub async fn discard_unfinished(&self, wanted: &BTreeSet<Digest>) -> io::Result<()> {
        for hash in self.arriving().into_iter().filter(|hash| !wanted.contains(hash)) {
            let _turn = self.turn(hash, Work::Disk).await;
            let mut index = self.0.index.lock();
            let is_idle = index.arrivals.get(&hash).is_some_and(|arrival| Arc::strong_count(arrival) == 1);
            if is_idle && !index.is_promised(hash) {
                index.arrivals.remove(&hash);
            }
        }
        let store = self.0.store.clone();
        for name in blocking(move || store.drafts()).await {
            let hash = name.parse::<Digest>().ok();
            if hash.is_some_and(|hash| wanted.contains(&hash) && !self.has(hash)) {
                continue;
            }
            // The turn keeps a transfer from finding the draft busy.
            let (_turn, store) =
                (self.turn(hash.unwrap_or_default(), Work::Disk).await, self.0.store.clone());
            match blocking(move || store.discard(&name)).await {
                Ok(()) | Err(Error::Busy(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

impl Arrival {
    pub fn missing(&self) -> ChunkSet {
        self.missing.lock().iter().copied().collect()
    }

    fn of_new(store: &ChunkStore, manifest: Manifest, head_start: Option<Draft>) -> Result<Self, Error> {
        let draft = match head_start.filter(|it| it.chunking() == manifest.chunking()) {
            Some(mut draft) => draft.expect(&manifest).map(|()| draft)?,
            None => store.draft_of(&manifest)?,
        };
        let missing = Mutex::new(draft.missing().into_iter().collect());
        Ok(Self { manifest, missing, target: Some(Target::New(draft.into())).into() })
    }

    fn of_stored(store: &ChunkStore, hash: Digest) -> Option<Self> {
        let object = store.get(hash).ok()??;
        let (manifest, missing) = (object.manifest().clone(), Mutex::new(object.damaged_chunks().collect()));
        Some(Self { manifest, missing, target: Some(Target::Stored(object.into())).into() })
    }

    /// A damaged chunk may have been repaired since, for another file that shares it.
    fn look_again(&self) {
        if let Some(Target::Stored(object)) = &*self.target.read() {
            for chunk in self.missing().iter().filter(|chunk| object.chunk(*chunk).is_ok()) {
                self.missing.lock().remove(&chunk);
            }
        }
    }

    fn put(&self, chunk: usize, bytes: &[u8]) -> Result<(), Error> {
        if !self.missing.lock().contains(&chunk) {
            return Ok(());
        }
        match &*self.target.read() {
            Some(Target::New(draft)) => draft.put(chunk, bytes)?,
            Some(Target::Stored(object)) => object.repair(chunk, bytes)?,
            None => return Ok(()),
        }
        self.missing.lock().remove(&chunk);
        Ok(())
    }

    fn finish(&self, store: &ChunkStore) -> Result<(), Error> {
        match self.target.write().take() {
            Some(Target::New(draft)) => draft.finish().map(drop),
            Some(Target::Stored(object)) if store.has(object.hash()) => Ok(()),
            // The file was removed while it was being checked.
            _ => Err(Error::Missing(0)),
        }
    }
}
