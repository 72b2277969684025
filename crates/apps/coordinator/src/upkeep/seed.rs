//! What `wardround migrate` needs to give a stopped node's folder a new log.

use std::collections::BTreeSet;

use anyhow::Result;
use wardround_disk::Disk;
use wardround_identity::Kit;
use wardround_ledger::NodeId;

use crate::cluster_id::ClusterId;
pub use crate::format::MIGRATING;
use crate::log;
pub use crate::machine::authority;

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
