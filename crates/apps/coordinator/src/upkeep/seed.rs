//! What `wardround migrate` needs to give a stopped node's folder a new log, and to convert its models.

use std::collections::BTreeSet;

use anyhow::Result;
use tracing::warn;
use wardround_chunks::{ChunkStore, Error};
use wardround_disk::Disk;
use wardround_identity::Kit;
use wardround_ledger::NodeId;

use crate::log;
pub use crate::log::machine::authority;
use crate::peers::chunk_transfer::chunking;
use crate::startup::cluster_id::ClusterId;
pub use crate::startup::format::MIGRATING;
pub use crate::startup::milestone::MIGRATION;

/// Puts the ordinary files in which old releases kept models into the chunk store. It replaces one file at a time, so it
/// needs room for one more, and if it is cut short it can be done again. `progress` is told how many of all are done.
pub fn convert_models(disk: &Disk, progress: impl Fn(u64, u64)) -> Result<()> {
    let store = ChunkStore::open(disk.sub("models")?)?;
    let hashes = store.objects();
    for (done, &hash) in (0..).zip(&hashes) {
        progress(done, hashes.len() as u64);
        match store.get(hash).map(drop).or_else(|_| store.adopt(hash, chunking).map(drop)) {
            Ok(()) => {}
            Err(Error::Disk(unwritable)) => return Err(unwritable.into()),
            Err(error) => {
                warn!("the model file {hash} is damaged ({error}); the node will fetch it from a peer")
            }
        }
    }
    Ok(())
}

/// Erases the folder's log and all that it held for rounds, and begins a log that is nothing but the ledger's
/// `snapshot`. If that is cut short, it can be done again.
///
/// The cluster id follows from the snapshot, so nodes that were given different ones never talk to each other. A node
/// that does not vote is left with an empty log, which the leader fills.
pub async fn replace_log(
    kit: &Kit,
    disk: &Disk,
    snapshot: &[u8],
    voters: &BTreeSet<NodeId>,
    learners: &BTreeSet<NodeId>,
) -> Result<()> {
    for name in ["log", "shares", "batches"] {
        let folder = disk.sub(name)?;
        folder.list()?.iter().try_for_each(|file| folder.remove(file))?;
        folder.sync_dir()?;
    }
    ClusterId::derive_for(disk, kit, snapshot)?;
    let raft = wardround_replica::Config {
        voters: voters.iter().copied().collect(),
        learners: learners.iter().copied().collect(),
        ..log::founding(kit, false)?
    };
    if voters.contains(&raft.id) {
        wardround_replica::seed(&raft, disk.sub("log")?, snapshot.to_vec(), 1).await?;
    }
    Ok(())
}
