//! Models and optimizer states on disk, named by their hashes.
//!
//! The store knows nothing of versions. Clients reach a file only through the ledger, so one that is not saved is
//! never seen. Nothing leaves the disk without being checked against its name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_net::blocking;

use crate::peers::{FileLabel, Peers};

/// A base model and its successor, an optimizer's state and a compact step.
const CACHED_FILES: usize = 4;
const CACHED_PIECE_BYTES: u64 = 1 << 20;
const READ_PIECE_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Files(Arc<Shared>);

struct Shared {
    disk: Disk,
    peers: Peers,
    index: Mutex<Index>,
    /// Most recently used last.
    cache: Mutex<VecDeque<(Digest, Bytes)>>,
    /// So that 300 sites that ask at once cause one read, and a file is never removed while it is being kept.
    turns: Mutex<BTreeMap<(Digest, Work), Weak<Turn>>>,
    /// Old versions are checked one at a time, so that their readers cannot keep the disk and the cores busy.
    checking: Arc<Turn>,
    failure: watch::Sender<Option<String>>,
}

type Turn = tokio::sync::Mutex<()>;

#[derive(Default)]
struct Index {
    on_disk: BTreeSet<Digest>,
    /// Files that the log may yet name, each with the last round that made it.
    promised: BTreeMap<Digest, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Disk,
    Fetch,
}

impl Files {
    pub fn open(disk: Disk, peers: Peers) -> io::Result<Self> {
        let on_disk = disk.list()?.iter().filter_map(|name| name.parse().ok()).collect();
        let index = Mutex::new(Index { on_disk, ..Index::default() });
        let (cache, turns, checking, failure) = Default::default();
        Ok(Self(Arc::new(Shared { disk, peers, index, cache, turns, checking, failure })))
    }

    pub fn on_disk(&self) -> BTreeSet<Digest> {
        self.0.index.lock().on_disk.clone()
    }

    /// Resolves when a write fails. A node that cannot keep models must not go on voting.
    pub async fn failed(&self) -> String {
        let mut failure = self.0.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.map(|failure| failure.clone());
        failure.ok().flatten().expect("the store holds the sender")
    }

    /// Returns once the file is durable. It stays until its round is over, and then if the log names it.
    pub async fn keep(&self, FileLabel { hash, round }: FileLabel, bytes: Bytes) -> io::Result<()> {
        self.0.index.lock().promised.entry(hash).and_modify(|last| *last = round.max(*last)).or_insert(round);
        self.remember(hash, bytes.clone());
        self.write(hash, bytes).await
    }

    /// From memory, from disk, or else from a peer.
    pub async fn load(&self, hash: Digest) -> io::Result<Bytes> {
        if let Some(bytes) = self.cached(hash) {
            return Ok(bytes);
        }
        let _turn = self.turn(hash, Work::Fetch).await;
        let bytes = match self.load_local(hash).await {
            Some(bytes) => bytes,
            None => self.fetch(hash).await?,
        };
        self.remember(hash, bytes.clone());
        Ok(bytes)
    }

    /// Takes a file into memory alone. Whoever wants it meanwhile waits for it, and does not fetch it too.
    pub async fn expect(
        &self,
        hash: Digest,
        arrival: impl Future<Output = io::Result<Vec<u8>>>,
    ) -> io::Result<()> {
        let _turn = self.turn(hash, Work::Fetch).await;
        let bytes = arrival.await?;
        self.remember(hash, blocking(move || checked(hash, bytes)).await?);
        Ok(())
    }

    /// For old versions, which must not push the newest out of memory.
    pub async fn load_uncached(&self, hash: Digest) -> io::Result<Bytes> {
        match self.read(hash).await {
            Some(bytes) => Ok(bytes),
            None => self.fetch(hash).await,
        }
    }

    pub async fn load_local(&self, hash: Digest) -> Option<Bytes> {
        match self.cached(hash) {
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
            let disk = files.0.disk.clone();
            let is_sound = blocking(move || hash_of_file(&disk, hash)).await.is_ok_and(|found| found == hash);
            if is_sound { Ok(()) } else { files.restore(hash).await }
        });
        checking.await?
    }

    pub fn is_cached(&self, hash: Digest) -> bool {
        self.peek(hash).is_some()
    }

    /// The beginning of `range`, in a file that has just been loaded or checked.
    pub async fn piece(&self, hash: Digest, Range { start, end }: Range<u64>) -> io::Result<Bytes> {
        if let Some(bytes) = self.peek(hash) {
            return Ok(bytes.slice(start as usize..end.min(start + CACHED_PIECE_BYTES) as usize));
        }
        let (disk, mut piece) = (self.0.disk.clone(), vec![0; (end - start).min(READ_PIECE_BYTES) as usize]);
        blocking(move || disk.open_file(&hash.to_string())?.read_at(start, &mut piece).map(|()| piece.into()))
            .await
    }

    /// Puts a file that is missing or damaged here back on disk.
    pub async fn restore(&self, hash: Digest) -> io::Result<()> {
        let turn = self.turn(hash, Work::Fetch).await;
        let bytes = match self.cached(hash) {
            Some(bytes) => bytes,
            None => self.fetch(hash).await?,
        };
        drop(turn);
        self.write(hash, bytes).await
    }

    /// Reads from the disk itself. A damaged file is struck off, so that [`Self::restore`] is called for it.
    pub async fn read(&self, hash: Digest) -> Option<Bytes> {
        let _turn = self.turn(hash, Work::Disk).await;
        if !self.0.index.lock().on_disk.contains(&hash) {
            return None;
        }
        let disk = self.0.disk.clone();
        match blocking(move || disk.read(&hash.to_string()).and_then(|bytes| checked(hash, bytes))).await {
            Ok(bytes) => Some(bytes),
            Err(error) => {
                warn!("the model file {hash} is damaged ({error}); it will be fetched from a peer");
                self.0.index.lock().on_disk.remove(&hash);
                None
            }
        }
    }

    /// Whether the file is on its way to the disk, or may still be.
    pub fn is_being_kept(&self, hash: Digest) -> bool {
        self.0.turns.lock().get(&(hash, Work::Disk)).is_some_and(|lock| lock.strong_count() > 0)
    }

    /// Removes all but `wanted` and the files of rounds from `open_round` on.
    pub async fn sweep(&self, wanted: &BTreeSet<Digest>, open_round: u64) {
        self.0.index.lock().promised.retain(|_, round| *round >= open_round);
        for &hash in self.on_disk().difference(wanted) {
            let _turn = self.turn(hash, Work::Disk).await;
            if self.0.index.lock().strike_unless_promised(&hash) {
                let disk = self.0.disk.clone();
                if let Err(error) = blocking(move || disk.remove(&hash.to_string())).await {
                    warn!("a file that is no longer needed stays: {error}");
                }
            }
        }
    }

    async fn fetch(&self, hash: Digest) -> io::Result<Bytes> {
        let bytes = self.0.peers.file(hash).await?;
        blocking(move || checked(hash, bytes)).await
    }

    /// Runs to its end even if the caller goes away, so that the index always matches the disk.
    async fn write(&self, hash: Digest, bytes: Bytes) -> io::Result<()> {
        let files = self.clone();
        let writing = tokio::spawn(async move {
            let _turn = files.turn(hash, Work::Disk).await;
            // Even a file that is here is written again, since it may have rotted or never been synced.
            let disk = files.0.disk.clone();
            let written = blocking(move || disk.write_atomically(&hash.to_string(), &bytes)).await;
            match &written {
                Ok(()) => _ = files.0.index.lock().on_disk.insert(hash),
                Err(error) => _ = files.0.failure.send_replace(Some(error.to_string())),
            }
            written
        });
        writing.await?
    }

    fn cached(&self, hash: Digest) -> Option<Bytes> {
        let mut cache = self.0.cache.lock();
        let position = cache.iter().position(|(cached, _)| *cached == hash)?;
        let entry = cache.remove(position)?;
        cache.push_back(entry.clone());
        Some(entry.1)
    }

    /// Unlike [`Self::cached`], this is no use: readers of an old version must not push out the newest.
    fn peek(&self, hash: Digest) -> Option<Bytes> {
        self.0.cache.lock().iter().find(|(cached, _)| *cached == hash).map(|(_, bytes)| bytes.clone())
    }

    /// In memory only, for as long as it is in use.
    pub fn remember(&self, hash: Digest, bytes: Bytes) {
        let mut cache = self.0.cache.lock();
        cache.retain(|(cached, _)| *cached != hash);
        cache.push_back((hash, bytes));
        if cache.len() > CACHED_FILES {
            cache.pop_front();
        }
    }

    async fn turn(&self, hash: Digest, work: Work) -> tokio::sync::OwnedMutexGuard<()> {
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
        !self.promised.contains_key(hash) && self.on_disk.remove(hash)
    }
}

pub fn checked(hash: Digest, bytes: impl Into<Bytes>) -> io::Result<Bytes> {
    let bytes = bytes.into();
    if Digest::of_large(&bytes) == hash {
        Ok(bytes)
    } else {
        Err(io::Error::new(io::ErrorKind::InvalidData, "its bytes do not match its hash"))
    }
}

/// A piece at a time: the allocator keeps much of what whole files leave behind, once for each thread.
fn hash_of_file(disk: &Disk, name: Digest) -> io::Result<Digest> {
    let (file, mut hasher) = (disk.open_file(&name.to_string())?, blake3::Hasher::new());
    let (len, mut piece) = (file.len()?, Vec::new());
    for offset in (0..len).step_by(READ_PIECE_BYTES as usize) {
        piece.resize((len - offset).min(READ_PIECE_BYTES) as usize, 0);
        file.read_at(offset, &mut piece)?;
        hasher.update(&piece);
    }
    Ok(hasher.finalize().into())
}
