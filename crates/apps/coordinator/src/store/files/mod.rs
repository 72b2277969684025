//! Models, optimizer states and compact steps in the chunk store, named by their hashes.
//!
//! The store knows nothing of versions. Clients reach a file only through the ledger, so one that is not saved is
//! never seen. No chunk leaves the disk without being checked against the file's name.

mod arrival;
mod cache;
mod fetch;
mod head_start;
mod headers;
mod model_file;
mod new_file;
mod reading;
mod steps;
#[cfg(test)]
pub mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::Instant;
use tracing::warn;
use wardround_chunks::{ChunkStore, Draft, Error, Object};
use wardround_disk::{Disk, Fault};
use wardround_identity::Digest;
use wardround_ledger::Cursors;
use wardround_net::blocking;
use wardround_protocol::RoundId;

use self::arrival::Arrival;
use self::cache::ChunkCache;
use self::fetch::FindNewest;
pub use self::fetch::Newest;
pub use self::head_start::HeadStart;
use self::headers::Headers;
pub use self::model_file::{ModelFile, Unusable};
pub use self::new_file::{CHUNKS_PER_FILL, Fill, NewFile};
pub use self::reading::Content;
use self::steps::Step;
use crate::peers::chunk_transfer::Pieces;
use crate::peers::{FileLabel, FileList, Peers};
use crate::resources::budget::Budget;

/// How many files are fetched from peers at once. Each fetch takes a connection.
const PARALLEL_RESTORES: usize = 4;

/// How many files stay open for their readers. Each takes up to two descriptors, and the hashes of its chunks.
const MOST_OPEN: usize = 16;
/// What a new study's first model must leave free, unless it is shorter itself.
const SPARE_BYTES: u64 = 64 << 20;

/// Gives the length and the bytes of the file with this hash, if it is an archived version.
pub type FromArchive = Box<dyn Fn(Digest) -> BoxFuture<'static, Option<(u64, Pieces)>> + Send + Sync>;

#[derive(Clone)]
pub struct Files(Arc<Shared>);

struct Shared {
    disk: Disk,
    /// Every call to it blocks.
    store: ChunkStore,
    peers: Peers,
    find_newest: FindNewest,
    from_archive: FromArchive,
    budget: Budget,
    index: Mutex<Index>,
    cache: Mutex<ChunkCache>,
    headers: Headers,
    restoring: Semaphore,
    /// A lock for each file and kind of work. With it, 300 sites that ask at once cause one read, and a file is never
    /// removed while it is being written.
    turns: Mutex<BTreeMap<(Digest, Work), Weak<Turn>>>,
    /// The number of the next new file's draft. It is above those that an earlier process has left.
    new_files: AtomicU64,
    failure: watch::Sender<Option<String>>,
    changes: watch::Sender<()>,
}

/// The right to do one kind of work on one file. It holds the time at which a fetch last failed, for those who waited.
type Turn = tokio::sync::Mutex<Option<Instant>>;
type TurnGuard = tokio::sync::OwnedMutexGuard<Option<Instant>>;

#[derive(Default)]
struct Index {
    /// The files that are durable, less those that were found damaged.
    on_disk: BTreeSet<Digest>,
    /// The files that have joined or left `on_disk` since [`Files::take_changed`].
    changed: BTreeSet<Digest>,
    /// The files that are in the store but not in `on_disk`, because they are damaged or their removal has failed.
    damaged: BTreeSet<Digest>,
    /// The files that were read last, with the newest at the end. A slow reader holds none open by itself.
    open: VecDeque<Arc<Object>>,
    arrivals: BTreeMap<Digest, Arc<Arrival>>,
    /// The files on which this node has a [`HeadStart`]. Dropping the sender ends the wait for a transfer.
    head_starts: BTreeMap<Digest, (Draft, oneshot::Sender<()>)>,
    steps: BTreeMap<Digest, Step>,
    /// Files that the log may yet name.
    promised: BTreeSet<FileLabel>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Disk,
    Make,
    Restore,
}

impl Files {
    pub fn open(
        disk: Disk,
        peers: Peers,
        find_newest: FindNewest,
        from_archive: FromArchive,
        budget: Budget,
    ) -> io::Result<Self> {
        let store = ChunkStore::open(disk.clone())?;
        let index = Mutex::new(Index { on_disk: store.objects().into_iter().collect(), ..Index::default() });
        let new_files = new_file::next_number(&store).into();
        let (turns, failure, changes, headers) = Default::default();
        let (cache, restoring) = (Mutex::default(), Semaphore::new(PARALLEL_RESTORES));
        Ok(Self(Arc::new(Shared {
            disk,
            store,
            peers,
            find_newest,
            from_archive,
            budget,
            index,
            cache,
            headers,
            restoring,
            turns,
            new_files,
            failure,
            changes,
        })))
    }

    pub fn on_disk(&self) -> BTreeSet<Digest> {
        self.0.index.lock().on_disk.clone()
    }

    /// The files that have come or gone since the last call. Only one task may ask.
    pub fn take_changed(&self) -> BTreeSet<Digest> {
        std::mem::take(&mut self.0.index.lock().changed)
    }

    /// The files that are on their way here.
    pub fn arriving(&self) -> Vec<Digest> {
        self.0.index.lock().arrivals.keys().copied().collect()
    }

    /// What this node tells a peer that asks for its files. `is_complete` is read first, since the files come before it.
    pub fn list(&self, is_complete: bool, audit_lines: u64) -> FileList {
        FileList { is_complete, files: self.on_disk(), removed: self.0.peers.removed(), audit_lines }
    }

    /// Changes when a file has been written, or found damaged.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    /// A file that this round has made. Only the planted bug `ModelServedBeforeSaved` uses it.
    pub fn draft(&self, round: RoundId) -> Option<Digest> {
        let is_its = |label: &&FileLabel| (label.study, label.round) == (round.study, round.number);
        self.0.index.lock().promised.iter().find(is_its).map(|label| label.hash)
    }

    /// Says that this node is making this version of a study. Until the guard is dropped, none of its files is fetched.
    pub async fn making(&self, study: Digest, version: u64) -> TurnGuard {
        self.turn(Digest::of_value("wardround version in the making", &(study, version)), Work::Make).await
    }

    /// Whether a file of this length would leave the disk room for the logs. It would otherwise stop the node.
    pub async fn has_room_for(&self, len: u64) -> bool {
        let disk = self.0.disk.clone();
        blocking(move || disk.free_bytes())
            .await
            .ok()
            .is_none_or(|free| free.saturating_sub(len) >= len.min(SPARE_BYTES))
    }

    /// Resolves when a write fails. A node that cannot keep models must not go on voting.
    pub async fn failed(&self) -> String {
        let mut failure = self.0.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.map(|failure| failure.clone());
        failure.ok().flatten().expect("the store holds the sender")
    }

    /// Returns once the file is durable. It stays until its round is over, and then if the log names it.
    pub async fn keep(&self, label: FileLabel, content: Content) -> io::Result<()> {
        self.promise(label);
        if self.has(label.hash) { Ok(()) } else { self.write(content).await }
    }

    /// Holds a file, whether it is here yet or not, until its label [is over](FileLabel::is_over).
    pub fn promise(&self, label: FileLabel) {
        self.0.index.lock().promised.insert(label);
    }

    /// Those of the `unwanted` files that are here, sound or not, and are no longer promised.
    pub fn surplus(&self, unwanted: &BTreeSet<Digest>, cursors: &Cursors) -> Vec<Digest> {
        let index = &mut *self.0.index.lock();
        index.promised.retain(|label| !label.is_over(cursors));
        let stored = index.on_disk.intersection(unwanted).chain(index.damaged.intersection(unwanted));
        stored.copied().filter(|&hash| !index.is_promised(hash)).collect()
    }

    /// Whether the file takes up room here, even if it is damaged.
    pub fn takes_room(&self, hash: Digest) -> bool {
        let index = self.0.index.lock();
        index.on_disk.contains(&hash) || index.damaged.contains(&hash)
    }

    /// Removes a surplus file, unless a round has made it again meanwhile. The chunks that other files share stay.
    pub async fn remove(&self, hash: Digest) -> io::Result<()> {
        let _turn = self.turn(hash, Work::Disk).await;
        if !self.0.index.lock().begin_removal(hash) {
            return Ok(());
        }
        let store = self.0.store.clone();
        blocking(move || store.remove(hash)).await?;
        self.0.index.lock().damaged.remove(&hash);
        Ok(())
    }

    /// Like [`Self::remove`], but leaves an ordinary file under another name, for an operator to find.
    pub async fn set_aside(&self, hash: Digest) -> io::Result<()> {
        if self.0.index.lock().is_promised(hash) || !self.is_sound(hash).await {
            return Ok(());
        }
        let Some(object) = self.object(hash).await else { return Ok(()) };
        let (disk, name) = (self.0.disk.clone(), format!("set-aside-{hash}"));
        warn!("the cluster has forgotten a saved model; it is kept as {}", disk.path().join(&name).display());
        blocking(move || {
            disk.write_pieces_atomically(&name, object.pieces(0..u64::MAX).map(|piece| Ok(piece?)))
        })
        .await?;
        self.remove(hash).await
    }

    async fn until_made(&self, hash: Digest) {
        if let Some(Newest { study, version }) = (self.0.find_newest)(hash) {
            drop(self.making(study, version.number).await);
        }
    }

    pub fn has(&self, hash: Digest) -> bool {
        self.0.index.lock().on_disk.contains(&hash)
    }

    fn note_stored(&self, hash: Digest) {
        let mut index = self.0.index.lock();
        index.close(hash);
        index.damaged.remove(&hash);
        index.on_disk.insert(hash);
        index.changed.insert(hash);
        self.0.changes.send_replace(());
    }

    /// Does work that writes to the store. If the disk is broken, the node stops.
    async fn change<T: Send + 'static>(
        &self,
        work: impl FnOnce(&ChunkStore) -> Result<T, Error> + Send + 'static,
    ) -> io::Result<T> {
        let files = self.clone();
        blocking(move || {
            work(&files.0.store).map_err(|error| {
                if error.fault() == Some(Fault::Broken) {
                    files.0.failure.send_replace(Some(error.to_string()));
                }
                error.into()
            })
        })
        .await
    }

    /// The work runs to its end even if the caller goes away, so that the index always matches the disk.
    async fn in_disk_turn<T: Send + 'static, F>(
        &self,
        hash: Digest,
        work: impl FnOnce(Self) -> F,
    ) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>> + Send + 'static,
    {
        let (turn, work) = (self.turn(hash, Work::Disk).await, work(self.clone()));
        tokio::spawn(work.inspect(|_| drop(turn))).await?
    }

    async fn turn(&self, hash: Digest, work: Work) -> TurnGuard {
        let lock = {
            let mut turns = self.0.turns.lock();
            turns.retain(|_, lock| lock.strong_count() > 0);
            let lock = turns.get(&(hash, work)).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert((hash, work), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}

impl Index {
    fn is_promised(&self, hash: Digest) -> bool {
        self.promised.iter().any(|label| label.hash == hash)
    }

    fn opened(&mut self, hash: Digest) -> Option<Arc<Object>> {
        let object = self.open.remove(self.open.iter().position(|object| object.hash() == hash)?)?;
        Some(self.open.push_back_mut(object).clone())
    }

    fn note_opened(&mut self, object: Arc<Object>) {
        self.open.push_back(object);
        self.open.drain(..self.open.len().saturating_sub(MOST_OPEN));
    }

    fn close(&mut self, hash: Digest) {
        self.open.retain(|object| object.hash() != hash);
    }

    /// Says whether the file was listed.
    fn strike(&mut self, hash: Digest) -> bool {
        self.close(hash);
        let was_listed = self.on_disk.remove(&hash);
        if was_listed {
            self.changed.insert(hash);
            // It may have found the file sound.
            self.arrivals.remove(&hash);
        }
        was_listed
    }

    /// Says whether the file may be removed. It counts as damaged until that has succeeded, so a failure is tried again.
    fn begin_removal(&mut self, hash: Digest) -> bool {
        if self.is_promised(hash) {
            return false;
        }
        if self.strike(hash) {
            self.damaged.insert(hash);
        }
        // A repair that is under way must not finish in a file that has gone.
        self.arrivals.remove(&hash);
        self.damaged.contains(&hash)
    }
}

pub fn checked(hash: Digest, bytes: impl Into<Bytes>) -> io::Result<Bytes> {
    let bytes = bytes.into();
    if Digest::of_large(&bytes) == hash { Ok(bytes) } else { Err(mismatch()) }
}

pub fn mismatch() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its bytes do not match its hash")
}
