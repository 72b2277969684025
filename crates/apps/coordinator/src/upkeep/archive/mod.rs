//! Two stores for old versions, which all nodes share and which are outside their disks.
//!
//! A version leaves the nodes only once both stores have it. A copy that is found damaged or missing is made again from
//! the other.

pub mod scrub;
mod store;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tracing::warn;
use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_protocol::Timing;

use self::store::ArchiveStore;
use crate::UpkeepConfig;
use crate::log::machine::Machine;
use crate::peers::chunk_transfer::Pieces;
use crate::store::files::FromArchive;

#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    node: NodeId,
    /// Those that this node was started with. Reading needs one, and archiving two.
    stores: Vec<ArchiveStore>,
    /// The store that last gave a sound copy. It is asked first, so that readers need not all wait for one that hangs.
    helpful: AtomicUsize,
    /// One version is mended at a time.
    mending: tokio::sync::Mutex<()>,
    /// The files that were read, and wait for their turn to have the other copy checked.
    to_check: parking_lot::Mutex<BTreeSet<Digest>>,
}

impl Archive {
    pub fn open(config: &UpkeepConfig, node: NodeId, timing: Timing) -> Result<Self> {
        let locations = config.archive.iter().chain(&config.second_archive);
        let stores = locations.map(|location| ArchiveStore::open(location, timing)).collect::<Result<_>>()?;
        let (helpful, mending, to_check) = Default::default();
        Ok(Self(Arc::new(Shared { node, stores, helpful, mending, to_check })))
    }

    /// The stores' locations, for the audit log.
    pub fn location(&self) -> String {
        Vec::from_iter(self.0.stores.iter().map(|store| store.location.as_str())).join(" and ")
    }

    /// Fails unless this node has two stores that are not one under two names.
    pub async fn check_that_it_keeps_two_copies(&self) -> io::Result<()> {
        let [first, second] = self.both_stores()?;
        if first.is_the_same_as(second).await? {
            let both = self.location();
            return Err(io::Error::other(format!("{both} are one store; give --second-archive another")));
        }
        Ok(())
    }

    /// Succeeds only once the file has been read back whole from both stores. `read` gives its bytes, once for each.
    pub async fn put(&self, hash: Digest, len: u64, read: impl Fn() -> Pieces) -> io::Result<()> {
        try_join_all(self.both_stores()?.iter().map(|store| store.put(hash, len, read()))).await.map(drop)
    }

    pub async fn has_two_copies(&self, hash: Digest) -> io::Result<()> {
        try_join_all(self.both_stores()?.iter().map(|store| store.len(hash))).await.map(drop)
    }

    /// Lets a node's own store turn to the archive, but only for what the ledger says is there.
    pub fn as_source_of_files(&self, machine: Arc<Machine>) -> FromArchive {
        let archive = self.clone();
        Box::new(move |hash| {
            let has_it = machine.ledger().studies().iter().any(|study| study.versions().has_in_archive(hash));
            let archive = archive.clone();
            Box::pin(async move { if has_it { archive.open_copy(hash, 0).await.ok() } else { None } })
        })
    }

    /// The bytes from `offset` on, of a copy that has just been checked. It is read twice, so that the node need not hold it.
    pub async fn stream(&self, hash: Digest, offset: u64) -> io::Result<Pieces> {
        Ok(self.open_copy(hash, offset).await?.1)
    }

    /// Like [`Self::stream`], and gives the whole file's length too.
    async fn open_copy(&self, hash: Digest, offset: u64) -> io::Result<(u64, Pieces)> {
        self.read(
            hash,
            |store| async move { Ok((store.check(hash).await?, store.stream(hash, offset).await?)) },
        )
        .await
    }

    /// Checks each copy, and makes a lost one again from the other.
    pub async fn mend(&self, hash: Digest) -> io::Result<()> {
        let _only_one = self.0.mending.lock().await;
        self.mend_in_turn(hash).await
    }

    async fn mend_in_turn(&self, hash: Digest) -> io::Result<()> {
        let stores = &self.0.stores;
        let checks = join_all(stores.iter().map(|store| store.check(hash))).await;
        let sound =
            stores.iter().zip(&checks).find_map(|(store, check)| Some((store, *check.as_ref().ok()?)));
        for (store, check) in stores.iter().zip(checks) {
            match (check, sound) {
                (Err(error), Some((sound, len))) if is_loss(&error) => {
                    store.put(hash, len, sound.stream(hash, 0).await?).await?;
                    warn!(
                        "the archive had lost a copy of {hash} ({error}); it was made again from the other"
                    );
                }
                (check, _) => _ = check?,
            }
        }
        Ok(())
    }

    /// Tries each store until one has a sound copy.
    async fn read<'a, T, F>(&'a self, hash: Digest, read: impl Fn(&'a ArchiveStore) -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let Shared { node, stores, helpful, .. } = &*self.0;
        if stores.is_empty() {
            return Err(io::Error::other(format!(
                "node {node} has no archive; start every node with --archive"
            )));
        }
        let (first, mut errors) = (helpful.load(Ordering::Relaxed), Vec::new());
        for index in (first..stores.len()).chain(0..first) {
            match read(&stores[index]).await {
                Ok(found) => {
                    helpful.store(index, Ordering::Relaxed);
                    if errors.iter().all(is_loss) {
                        self.check_other_copy(hash, index);
                    }
                    return Ok(found);
                }
                Err(error) => errors.push(error),
            }
        }
        Err(io::Error::other(Vec::from_iter(errors.iter().map(io::Error::to_string)).join("; ")))
    }

    /// Checks the copy that a reader did not get, after that of the store `sound`. A file waits for its turn only once, so
    /// readers cannot pile work up.
    fn check_other_copy(&self, hash: Digest, sound: usize) {
        if self.0.stores.len() < 2 || !self.0.to_check.lock().insert(hash) {
            return;
        }
        let archive = self.clone();
        tokio::spawn(async move {
            let Shared { stores, mending, to_check, .. } = &*archive.0;
            let _only_one = mending.lock().await;
            to_check.lock().remove(&hash);
            if stores[1 - sound].check(hash).await.is_err_and(|error| is_loss(&error))
                && let Err(error) = archive.mend_in_turn(hash).await
            {
                warn!("the archive has lost a copy of {hash}, and it cannot be made again yet: {error}");
            }
        });
    }

    fn both_stores(&self) -> io::Result<&[ArchiveStore; 2]> {
        self.0.stores[..].try_into().map_err(|_| {
            io::Error::other(format!(
                "node {} does not have two stores; start every node with --archive and --second-archive",
                self.0.node
            ))
        })
    }
}

/// Whether a new copy may help. It does if the copy is missing or damaged, and also if it cannot be read: a bad sector, or
/// rot on a file system with checksums, shows only as an I/O error. A store that hangs would just take more threads.
fn is_loss(error: &io::Error) -> bool {
    error.kind() != io::ErrorKind::TimedOut
}
