//! Models and optimizer states on disk, named by their hashes.
//!
//! The store knows nothing of versions. Clients reach a file only through the ledger, so one that is not saved is
//! never seen. Nothing leaves the disk without being checked against its name.

mod cache;
mod fetch;
pub mod majority;
pub mod relay;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_ledger::Cursors;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::RoundId;

use self::cache::Cache;
use self::fetch::NewestLength;
use crate::budget::Budget;
use crate::peers::{FileLabel, FileList, Peers};

const PIECE_BYTES: u64 = 256 << 10;
/// How many files are fetched from peers at once. Each fetch holds a whole file in memory, and a connection.
const PARALLEL_RESTORES: usize = 4;

/// Reads the file with this hash from the archive, if it is an archived version.
pub type FromArchive = Box<dyn Fn(Digest) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

#[derive(Clone)]
pub struct Files(Arc<Shared>);

struct Shared {
    disk: Disk,
    peers: Peers,
    newest_length: NewestLength,
    from_archive: FromArchive,
    index: Mutex<Index>,
    cache: Cache,
    restoring: Semaphore,
    /// A lock for each file and kind of work. With it, 300 sites that ask at once cause one read, and a file is never
    /// removed while it is being written.
    turns: Mutex<BTreeMap<(Digest, Work), Weak<Turn>>>,
    /// Old versions are checked one at a time, so that their readers cannot keep the disk and the cores busy.
    checking: Arc<Turn>,
    failure: watch::Sender<Option<String>>,
    changes: watch::Sender<()>,
}

/// The right to do one kind of work on one file. It holds the time at which a fetch last failed, for those who waited.
type Turn = tokio::sync::Mutex<Option<Instant>>;

#[derive(Default)]
struct Index {
    on_disk: BTreeSet<Digest>,
    /// Files that the log may yet name, each with a round that made it.
    promised: BTreeSet<(Digest, RoundId)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Disk,
    Fetch,
    Restore,
}

impl Files {
    pub fn open(
        disk: Disk,
        peers: Peers,
        newest_length: NewestLength,
        from_archive: FromArchive,
        budget: Budget,
    ) -> io::Result<Self> {
        let on_disk = disk.list()?.iter().filter_map(|name| name.parse().ok()).collect();
        let index = Mutex::new(Index { on_disk, ..Index::default() });
        let (turns, checking, failure, changes) = Default::default();
        let (cache, restoring) = (Cache::new(budget), Semaphore::new(PARALLEL_RESTORES));
        Ok(Self(Arc::new(Shared {
            disk,
            peers,
            newest_length,
            from_archive,
            index,
            cache,
            restoring,
            turns,
            checking,
            failure,
            changes,
        })))
    }

    pub fn on_disk(&self) -> BTreeSet<Digest> {
        self.0.index.lock().on_disk.clone()
    }

    /// What this node tells a peer that asks for its files. `may_vote` is read first, since the files come before the vote.
    pub fn list(&self, may_vote: bool) -> FileList {
        FileList { is_complete: may_vote, files: self.on_disk(), removed: self.0.peers.removed() }
    }

    /// Changes when a file has been written, or found damaged.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    pub fn cache(&self) -> &Cache {
        &self.0.cache
    }

    /// A file that this round has made. Only [`Bug::ModelServedBeforeSaved`] uses it.
    pub fn draft(&self, round: RoundId) -> Option<Bytes> {
        let hash = self.0.index.lock().promised.iter().find(|(_, made_in)| *made_in == round)?.0;
        self.0.cache.get(hash)
    }

    /// Resolves when a write fails. A node that cannot keep models must not go on voting.
    pub async fn failed(&self) -> String {
        let mut failure = self.0.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.map(|failure| failure.clone());
        failure.ok().flatten().expect("the store holds the sender")
    }

    /// Returns once the file is durable. It stays until its round is over, and then if the log names it.
    pub async fn keep(&self, FileLabel { hash, study, round }: FileLabel, bytes: Bytes) -> io::Result<()> {
        self.0.index.lock().promised.insert((hash, RoundId { study, number: round }));
        self.0.cache.insert(study, hash, bytes.clone());
        self.write(hash, bytes).await
    }

    /// Loads a file from memory, from disk, or else from a peer.
    ///
    /// Callers that waited for a fetch share its failure. With a silent peer each fetch takes seconds to fail, and
    /// hundreds of sites would otherwise wait for one each, in a row.
    pub async fn load(&self, study: Digest, hash: Digest) -> io::Result<Bytes> {
        if let Some(bytes) = self.0.cache.get(hash) {
            return Ok(bytes);
        }
        let asked_at = Instant::now();
        let mut failed_at = self.turn(hash, Work::Fetch).await;
        let bytes = match self.load_local(hash).await {
            Some(bytes) => bytes,
            None if *failed_at > Some(asked_at) => return Err(io::Error::other("no peer has sent the file")),
            None => self.fetch(hash).await.inspect_err(|_| *failed_at = Some(Instant::now()))?,
        };
        self.0.cache.insert(study, hash, bytes.clone());
        Ok(bytes)
    }

    /// Takes a file into memory alone. Whoever wants it meanwhile waits for it, and does not fetch it too.
    pub async fn expect(
        &self,
        study: Digest,
        hash: Digest,
        arrival: impl Future<Output = io::Result<Vec<u8>>>,
    ) -> io::Result<()> {
        let _turn = self.turn(hash, Work::Fetch).await;
        let bytes = arrival.await?;
        self.0.cache.insert(study, hash, blocking(move || checked(hash, bytes)).await?);
        Ok(())
    }

    /// Loads a file without caching it, so that readers of old versions do not push the newest out of memory.
    pub async fn load_uncached(&self, hash: Digest) -> io::Result<Bytes> {
        match self.read(hash).await {
            Some(bytes) => Ok(bytes),
            None => self.fetch(hash).await,
        }
    }

    async fn load_local(&self, hash: Digest) -> Option<Bytes> {
        match self.0.cache.get(hash) {
            Some(bytes) => Some(bytes),
            None => self.read(hash).await,
        }
    }

    /// Sees to it that the file is sound on disk, without giving it a place in the cache.
    pub async fn check(&self, hash: Digest) -> io::Result<()> {
        let files = self.clone();
        let turn = self.0.checking.clone().lock_owned().await;
        // The turn must outlast a caller that hangs up, as the read does.
        let checking = tokio::spawn(async move {
            let _turn = turn;
            if files.is_sound(hash).await {
                Ok(())
            } else if files.0.index.lock().on_disk.contains(&hash) {
                Err(io::Error::other("the file cannot be read just now"))
            } else {
                files.restore(hash).await
            }
        });
        checking.await?
    }

    /// The length of a file that is in memory, or sound on disk.
    pub async fn local_len(&self, hash: Digest) -> Option<u64> {
        match self.0.cache.peek(hash) {
            Some(bytes) => Some(bytes.len() as u64),
            None => self.examine(hash, check_in_pieces).await,
        }
    }

    /// Asks the disk itself, a piece at a time.
    pub async fn is_sound(&self, hash: Digest) -> bool {
        self.examine(hash, check_in_pieces).await.is_some()
    }

    /// The beginning of `range`, in a file that has just been loaded or checked.
    pub async fn piece(&self, hash: Digest, Range { start, end }: Range<u64>) -> io::Result<Bytes> {
        if let Some(bytes) = self.0.cache.peek(hash) {
            return Ok(bytes.slice(start as usize..end.min(start + PIECE_BYTES) as usize));
        }
        let (disk, mut piece) = (self.0.disk.clone(), vec![0; (end - start).min(PIECE_BYTES) as usize]);
        blocking(move || disk.open_file(&hash.to_string())?.read_at(start, &mut piece).map(|()| piece.into()))
            .await
    }

    /// Tries once to restore each of these files that is missing, and says whether all are here now.
    pub async fn restore_all(&self, wanted: &BTreeSet<Digest>) -> bool {
        let missing = Vec::from_iter(wanted.difference(&self.on_disk()).copied());
        let restores =
            stream::iter(missing).map(|hash| self.restore(hash)).buffer_unordered(PARALLEL_RESTORES);
        restores.fold(true, |all, restored| async move { all && restored.is_ok() }).await
    }

    /// Puts a file that is missing here, or was found damaged, back on disk.
    async fn restore(&self, hash: Digest) -> io::Result<()> {
        let _only_one = self.turn(hash, Work::Restore).await;
        // The file may be on its way to the disk already, and then needs no fetch.
        drop(self.turn(hash, Work::Disk).await);
        if self.0.index.lock().on_disk.contains(&hash) {
            return Ok(());
        }
        let _room = self.0.restoring.acquire().await.map_err(io::Error::other)?;
        let turn = self.turn(hash, Work::Fetch).await;
        let bytes = match self.0.cache.get(hash) {
            Some(bytes) => bytes,
            None => self.fetch(hash).await?,
        };
        drop(turn);
        self.write(hash, bytes).await
    }

    /// All files but `wanted` and those of rounds that have not ended.
    pub fn surplus(&self, wanted: &BTreeSet<Digest>, cursors: &Cursors) -> Vec<Digest> {
        let Index { on_disk, promised } = &mut *self.0.index.lock();
        promised.retain(|&(_, round)| !cursors.has_ended(round));
        let is_promised = |hash: &Digest| promised.iter().any(|(promised, _)| promised == hash);
        on_disk.difference(wanted).filter(|hash| !is_promised(hash)).copied().collect()
    }

    /// Removes a surplus file, unless a round has made it again meanwhile.
    pub async fn remove(&self, hash: Digest) -> io::Result<()> {
        let _turn = self.turn(hash, Work::Disk).await;
        if !self.0.index.lock().strike_unless_promised(&hash) {
            return Ok(());
        }
        let disk = self.0.disk.clone();
        blocking(move || disk.remove(&hash.to_string())).await
    }

    /// Like [`Self::remove`], but leaves the file on the disk under another name, for an operator to find.
    pub async fn set_aside(&self, hash: Digest) -> io::Result<()> {
        let _turn = self.turn(hash, Work::Disk).await;
        if !self.0.index.lock().strike_unless_promised(&hash) {
            return Ok(());
        }
        let (disk, name) = (self.0.disk.clone(), format!("set-aside-{hash}"));
        warn!("the cluster has forgotten a saved model; it is kept as {}", disk.path().join(&name).display());
        blocking(move || disk.rename(&hash.to_string(), &name).and_then(|()| disk.sync_dir())).await
    }

    async fn read(&self, hash: Digest) -> Option<Bytes> {
        self.examine(hash, |disk, hash| checked(hash, disk.read(&hash.to_string())?)).await
    }

    /// A damaged file is struck off, so that [`Self::restore`] is called for it.
    async fn examine<T: Send + 'static>(
        &self,
        hash: Digest,
        read: fn(&Disk, Digest) -> io::Result<T>,
    ) -> Option<T> {
        let _turn = self.turn(hash, Work::Disk).await;
        if !self.0.index.lock().on_disk.contains(&hash) {
            return None;
        }
        let disk = self.0.disk.clone();
        let strike = |error: &io::Error| {
            if is_shortage(error) {
                return warn!("the model file {hash} cannot be read just now: {error}");
            }
            warn!("the model file {hash} is damaged ({error}); it will be fetched from a peer");
            self.0.index.lock().on_disk.remove(&hash);
            self.0.changes.send_replace(());
        };
        blocking(move || read(&disk, hash)).await.inspect_err(strike).ok()
    }

    /// A study that went back has a version with the bytes of an earlier one, so the archive may have the last copies.
    async fn fetch(&self, hash: Digest) -> io::Result<Bytes> {
        match fetch::from_peers(&self.0.peers, hash, &self.0.newest_length).await {
            Err(error) => (self.0.from_archive)(hash).await.ok_or(error),
            bytes => bytes,
        }
    }

    /// Runs to its end even if the caller goes away, so that the index always matches the disk.
    async fn write(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        let files = self.clone();
        let writing = tokio::spawn(async move {
            let _turn = files.turn(hash, Work::Disk).await;
            // Even a file that is here is written again, since it may have rotted or never been synced.
            let disk = files.0.disk.clone();
            let write = move || {
                if is_planted(Bug::ModelNotSynced) {
                    disk.open_or_create(&hash.to_string())?.write_at(0, &bytes)?;
                    return disk.sync_dir();
                }
                disk.write_atomically(&hash.to_string(), &bytes)
            };
            let written = blocking(write).await;
            match &written {
                Ok(()) => _ = files.0.index.lock().on_disk.insert(hash),
                Err(error) => _ = files.0.failure.send_replace(Some(error.to_string())),
            }
            files.0.changes.send_replace(());
            written
        });
        writing.await?
    }

    async fn turn(&self, hash: Digest, work: Work) -> tokio::sync::OwnedMutexGuard<Option<Instant>> {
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
    fn strike_unless_promised(&mut self, hash: &Digest) -> bool {
        self.promised.iter().all(|(promised, _)| promised != hash) && self.on_disk.remove(hash)
    }
}

pub fn checked(hash: Digest, bytes: impl Into<Bytes>) -> io::Result<Bytes> {
    let bytes = bytes.into();
    if Digest::of_large(&bytes) == hash { Ok(bytes) } else { Err(mismatch()) }
}

/// Returns the file's length.
fn check_in_pieces(disk: &Disk, hash: Digest) -> io::Result<u64> {
    let (file, mut hasher) = (disk.open_file(&hash.to_string())?, blake3::Hasher::new());
    let (len, mut piece) = (file.len()?, Vec::new());
    for offset in (0..len).step_by(PIECE_BYTES as usize) {
        piece.resize((len - offset).min(PIECE_BYTES) as usize, 0);
        file.read_at(offset, &mut piece)?;
        hasher.update(&piece);
    }
    if Digest::from(hasher.finalize()) == hash { Ok(len) } else { Err(mismatch()) }
}

/// Whether the error means that the machine is short of a resource. Such an error says nothing about the file, of which
/// there may be no other copy.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::OutOfMemory | io::ErrorKind::ResourceBusy)
}

pub fn mismatch() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its bytes do not match its hash")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use wardround_identity::{NodeAddress, Root, Terms};

    use super::*;

    /// A peer that asks for a missing file holds its turn for a moment, as a write does.
    #[tokio::test]
    async fn a_missing_file_does_not_count_as_restored_while_it_is_being_examined() {
        let alone = NodeAddress { id: 1, url: "https://node-1".into(), voter: true };
        let kit = Root::generate(vec![alone]).node_kit(1, &Terms::default());
        let folder = tempfile::tempdir().unwrap();
        let (disk, peers) = (Disk::open(folder.path()).unwrap(), Peers::new(&kit, 1, Arc::default()));
        let no_archive = Box::new(|_| async { None }.boxed());
        let files = Files::open(disk, peers, Box::new(|_| None), no_archive, Budget::default()).unwrap();
        let hash = Digest::of(b"a model");
        let wanted = BTreeSet::from([hash]);

        let turn = files.turn(hash, Work::Disk).await;
        let (has_all, ()) = tokio::join!(files.restore_all(&wanted), async { drop(turn) });
        assert!(!has_all);

        let turn = files.turn(hash, Work::Disk).await;
        let end_a_write = async {
            files.0.index.lock().on_disk.insert(hash);
            drop(turn);
        };
        let (has_all, ()) = tokio::join!(files.restore_all(&wanted), end_a_write);
        assert!(has_all, "a file that is being written needs no peer");
    }
}
