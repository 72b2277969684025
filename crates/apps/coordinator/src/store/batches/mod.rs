//! The uploads and batches that this node has, its own and other nodes'.
//!
//! Each [`Blob`] has a file, unless it is in memory. A blob becomes a batch when it is synced and gets a *label*, which is
//! an empty file with the blob's name and then the batch's id. A blob without one is *loose*: nothing is promised about it,
//! but a transfer goes on from where it ends, also after a restart. A file is removed once nothing refers to it.

pub mod appender;
pub mod blob;
pub mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, mpsc, watch};
use tracing::{error, warn};
use wardround_chunks::{Error, Spool};
use wardround_disk::{Disk, Fault};
use wardround_identity::Digest;
use wardround_ledger::{BootId, Ledger};
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Room, RoundId, Stage, Upload};

use self::blob::{Blob, Checks, FileName};
use crate::peers::chunk_transfer::chunking;

/// The length of the part of an upload's key that names its round and its site.
const OWNER_BYTES: usize = 16;

pub struct BatchStore {
    disk: Disk,
    checks: Checks,
    batches: watch::Sender<BTreeMap<Digest, Batch>>,
    loose: Mutex<BTreeMap<Owner, Loose>>,
    begun: Notify,
    eraser: mpsc::UnboundedSender<String>,
    unwanted: tokio::sync::Mutex<mpsc::UnboundedReceiver<String>>,
    failure: SetOnce<String>,
}

pub struct Batch {
    _label: FileName,
    blob: Arc<Blob>,
    /// Unknown for a batch that was fetched or that an earlier boot stored.
    made: Option<Made>,
}

/// A batch's maker and serial.
pub type Made = (BootId, u64);

/// The start of a key. A site has one loose upload in a round, however many it signs.
type Owner = [u8; OWNER_BYTES];

struct Loose {
    round: RoundId,
    blob: Option<Arc<Blob>>,
    /// The key of an upload that did not match its signed hashes. Its copies at the peers are probably wrong alike.
    spoiled: Option<Digest>,
}

/// The name of an upload's bytes on every node.
pub fn key_of(upload: &Upload) -> Digest {
    let owner = Digest::of_value("wardround upload's owner v1", &(upload.round_id(), &upload.site));
    let mut key = *upload.hash.as_bytes();
    key[..OWNER_BYTES].copy_from_slice(&owner_of(owner));
    key.into()
}

impl BatchStore {
    /// Takes over what an earlier boot left. It reads no chunk.
    pub fn open(disk: Disk, checks: Checks) -> io::Result<Self> {
        let ((eraser, unwanted), (batches, loose, begun, failure)) =
            (mpsc::unbounded_channel(), Default::default());
        let store = Self { disk, checks, batches, loose, begun, eraser, unwanted: unwanted.into(), failure };
        let mut labels = BTreeMap::<String, Vec<Digest>>::new();
        for name in store.disk.list()? {
            match name.rsplit_once('-').and_then(|(blob, id)| Some((blob, id.parse().ok()?))) {
                Some((blob, id)) => labels.entry(blob.into()).or_default().push(id),
                None => _ = labels.entry(name).or_default(),
            }
        }
        labels.into_iter().try_for_each(|(name, ids)| store.inherit(name, ids))?;
        // The earlier boot may have been killed before it made a label durable.
        store.disk.sync_dir()?;
        Ok(store)
    }

    /// The batches that are durable here.
    pub fn ids(&self) -> BTreeSet<Digest> {
        self.batches.borrow().keys().copied().collect()
    }

    pub fn batch(&self, id: &Digest) -> Option<Arc<Blob>> {
        self.batches.borrow().get(id).map(|batch| batch.blob.clone())
    }

    /// Changes when a batch comes or goes.
    pub fn changes(&self) -> watch::Receiver<BTreeMap<Digest, Batch>> {
        self.batches.subscribe()
    }

    pub fn loose(&self, key: Digest) -> Option<Arc<Blob>> {
        self.loose.lock().get(&owner_of(key))?.blob.clone().filter(|blob| blob.key == key)
    }

    /// The loose blobs that are worth going on with. One of a single chunk is sent again in a moment.
    pub fn resumable(&self) -> Vec<Arc<Blob>> {
        let is_worth_it = |blob: &&Arc<Blob>| blob.spool.chunking().chunks() > 1 && blob.spool.chunks() > 0;
        self.loose.lock().values().flat_map(|loose| &loose.blob).filter(is_worth_it).cloned().collect()
    }

    /// The loose blob with this key, which is begun if need be. The caller pays for its memory if it is to be held there.
    pub fn begin(
        &self,
        round: RoundId,
        key: Digest,
        len: usize,
        is_in_memory: bool,
    ) -> io::Result<Arc<Blob>> {
        let (chunking, mut all) = (chunking(len as u64)?, self.loose.lock());
        let loose = all.entry(owner_of(key)).or_insert(Loose { round, blob: None, spoiled: None });
        loose.blob.take_if(|blob| (blob.round, blob.key, blob.len()) != (round, key, len));
        self.begun.notify_one();
        let new = || {
            // A file of the same key may be about to be removed.
            let name = format!("{}-{}-{key}-{}", round.study, round.number, rand::random::<u64>());
            let spool = Spool::new(&self.disk, &name, chunking, is_in_memory || chunking.chunks() == 1);
            Arc::new(Blob::new(round, key, spool, self.checks.clone(), self.file(name)))
        };
        Ok(loose.blob.get_or_insert_with(new).clone())
    }

    /// Like [`Self::begin`], for an upload on the disk. There is none if it would not leave the room that a round needs.
    pub async fn begin_if_room(
        &self,
        round: RoundId,
        key: Digest,
        len: usize,
        is_stored: bool,
    ) -> io::Result<Option<Arc<Blob>>> {
        if let Some(blob) = self.loose(key).filter(|blob| blob.len() == len) {
            return Ok(Some(blob));
        }
        self.has_room_for(round, len, is_stored)
            .await?
            .then(|| self.begin(round, key, len, false))
            .transpose()
    }

    /// Whether the disk can hold another upload of this length, beside the rest of those that are arriving.
    pub async fn has_room_for(&self, round: RoundId, len: usize, is_stored: bool) -> io::Result<bool> {
        let disk = self.disk.clone();
        Ok(blocking(move || disk.free_bytes()).await? >= self.room_needed_for(round, len, is_stored))
    }

    /// The free space that [`Self::has_room_for`] wants.
    pub fn room_needed_for(&self, round: RoundId, len: usize, is_stored: bool) -> u64 {
        let batches = self.batches.borrow().values().filter(|batch| batch.blob.round == round).count();
        Room::for_an_upload(len as u64, is_stored, batches as u64).saturating_add(self.unwritten_bytes())
    }

    /// How much of the disk the uploads and batches take now.
    pub fn bytes_on_disk(&self) -> u64 {
        let mut blobs = Vec::from_iter(self.batches.borrow().values().map(|batch| batch.blob.clone()));
        blobs.extend(self.loose.lock().values().filter_map(|loose| loose.blob.clone()));
        let on_disk = blobs.iter().filter(|blob| !blob.spool.is_in_memory());
        BTreeMap::from_iter(on_disk.map(|blob| (&blob.file.name, blob.filled() as u64))).values().sum()
    }

    /// Forgets a loose blob. It stays for as long as it is a batch too.
    pub fn discard(&self, blob: &Arc<Blob>) {
        let (mut all, owner) = (self.loose.lock(), owner_of(blob.key));
        if let Some(loose) = all.get_mut(&owner)
            && loose.blob.take_if(|known| Arc::ptr_eq(known, blob)).is_some()
            && loose.spoiled.is_none()
        {
            all.remove(&owner);
        }
    }

    /// Notes that an upload did not match its signed hashes, so that only its site may send it again.
    pub fn note_spoiled(&self, blob: &Blob) {
        let fresh = Loose { round: blob.round, blob: None, spoiled: None };
        self.loose.lock().entry(owner_of(blob.key)).or_insert(fresh).spoiled = Some(blob.key);
        self.begun.notify_one();
    }

    pub fn is_spoiled(&self, key: Digest) -> bool {
        self.loose.lock().get(&owner_of(key)).is_some_and(|loose| loose.spoiled == Some(key))
    }

    /// Forgets a blob that cannot be read, also as a batch. Peers have the other copies.
    pub fn drop_damaged(&self, blob: &Arc<Blob>) {
        error!("{} is damaged, so it is dropped", self.disk.path().join(&blob.file.name).display());
        self.discard(blob);
        self.batches.send_modify(|batches| batches.retain(|_, batch| !Arc::ptr_eq(&batch.blob, blob)));
    }

    /// Makes a whole blob durable as this batch. Once begun, that goes on even if the caller hangs up.
    pub async fn keep(self: &Arc<Self>, id: Digest, blob: Arc<Blob>, made: Option<Made>) -> io::Result<()> {
        let store = self.clone();
        let keeping = blocking(move || {
            let label = format!("{}-{id}", blob.file.name);
            if !is_planted(Bug::BatchNotWritten) {
                blob.spool.sync()?;
                if !blob.spool.is_whole() {
                    return Err(Error::Missing(blob.spool.chunks()));
                }
                store.disk.open_or_create(&label)?;
                store.disk.sync_dir()?;
            }
            store.note_batch(id, &blob, made);
            Ok(())
        });
        keeping.await.map_err(|error| self.failed_to_write(error))
    }

    /// Stops the node if the disk is why a batch was not written, so that others take its batches over. A disk that is only
    /// full does not stop it, since the cluster may need its vote.
    pub fn failed_to_write(&self, error: Error) -> io::Error {
        if error.fault() == Some(Fault::Broken) {
            _ = self.failure.set(error.to_string());
        }
        error.into()
    }

    pub async fn failed(&self) -> io::Error {
        io::Error::other(self.failure.wait().await.clone())
    }

    /// Reads the batches that an earlier boot stored, and drops those that are damaged.
    pub async fn check_inherited(&self) {
        for blob in self.ids().iter().filter_map(|id| self.batch(id)) {
            if blob.take_over().await.is_err() || !blob.spool.is_whole() {
                self.drop_damaged(&blob);
            }
            self.batches.send_modify(|_| {});
        }
    }

    /// Drops the batches that the log has superseded, voided or turned down, and all of rounds that have ended.
    pub fn sweep_batches(&self, ledger: &Ledger) {
        let cursors = ledger.studies().cursors();
        let is_useless = |id: &Digest, batch: &mut Batch| {
            let round = ledger.open_round(batch.blob.round);
            cursors.has_ended(batch.blob.round)
                || round.is_some_and(|round| round.does_without(id, batch.made))
        };
        self.batches.send_if_modified(|batches| batches.extract_if(.., is_useless).count() > 0);
    }

    /// Drops the loose blobs that can no longer count, and the uploads that count already.
    pub fn sweep_loose(&self, ledger: &Ledger) {
        let cursors = ledger.studies().cursors();
        let accepted =
            BTreeSet::from_iter(ledger.open_rounds().flat_map(|round| round.uploads().map(key_of)));
        self.loose.lock().retain(|_, Loose { round, blob, .. }| {
            let (key, open) =
                (blob.as_ref().map(|blob| blob.key).unwrap_or_default(), ledger.open_round(*round));
            let is_useless = cursors.is_past(*round, Stage::Upload)
                || accepted.contains(&key)
                || open.is_some_and(|round| round.does_without(&key, None));
            !is_useless || open.is_some_and(|round| round.batches().any(|(id, _)| *id == key))
        });
    }

    pub async fn until_any_is_loose(&self) {
        while self.loose.lock().is_empty() {
            self.begun.notified().await;
        }
    }

    /// Removes each file that nothing refers to any more. It never returns.
    pub async fn erase(&self) {
        let (mut unwanted, mut names) = (self.unwanted.lock().await, Vec::new());
        while unwanted.recv_many(&mut names, usize::MAX).await > 0 {
            let (disk, names) = (self.disk.clone(), std::mem::take(&mut names));
            let errors =
                blocking(move || Vec::from_iter(names.iter().filter_map(|name| disk.remove(name).err())));
            for error in errors.await {
                warn!("a file that is no longer needed stays on disk until the next start: {error}");
            }
        }
    }

    /// Any file that is not taken over is removed.
    fn inherit(&self, name: String, ids: Vec<Digest>) -> io::Result<()> {
        let Some((round, key)) = parse(&name) else { return Ok(()) };
        let file = self.file(name.clone());
        match Spool::open(&self.disk, &name) {
            Ok(spool) if ids.is_empty() || spool.is_whole() => {
                let mut blob = Blob::new(round, key, spool, self.checks.clone(), file);
                blob.was_synced = !ids.is_empty();
                let blob = Arc::new(blob);
                self.loose
                    .lock()
                    .insert(owner_of(key), Loose { round, blob: Some(blob.clone()), spoiled: None });
                ids.into_iter().for_each(|id| self.note_batch(id, &blob, None));
            }
            Err(Error::Disk(error)) if Fault::of(&error) == Fault::Shortage => return Err(error),
            _ => {
                for id in ids {
                    warn!("batch {id} is damaged on disk, so it is dropped");
                    drop(self.file(format!("{name}-{id}")));
                }
            }
        }
        Ok(())
    }

    fn note_batch(&self, id: Digest, blob: &Arc<Blob>, made: Option<Made>) {
        self.batches.send_modify(|batches| {
            if batches.get(&id).is_none_or(|known| !Arc::ptr_eq(&known.blob, blob)) {
                let label = self.file(format!("{}-{id}", blob.file.name));
                batches.insert(id, Batch { _label: label, blob: blob.clone(), made });
            }
        });
        // An upload stays loose too, since the log may turn its batch down.
        if blob.key == id {
            self.discard(blob);
        }
    }

    fn unwritten_bytes(&self) -> u64 {
        let all = self.loose.lock();
        let on_disk = all.values().flat_map(|loose| &loose.blob).filter(|blob| !blob.spool.is_in_memory());
        on_disk.map(|blob| (blob.len() - blob.filled()) as u64).sum()
    }

    fn file(&self, name: String) -> FileName {
        FileName { name, eraser: self.eraser.clone() }
    }
}

fn owner_of(key: Digest) -> Owner {
    *key.as_bytes().first_chunk().expect("a digest is longer")
}

/// The round and the key, from a blob's name.
fn parse(name: &str) -> Option<(RoundId, Digest)> {
    let [study, number, key, _] = name.split('-').collect::<Vec<_>>().try_into().ok()?;
    Some((RoundId { study: study.parse().ok()?, number: number.parse().ok()? }, key.parse().ok()?))
}
