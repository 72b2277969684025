//! Starts a new cluster from a machine's snapshot, as from a backup.

use openraft::alias::StoredMembershipOf;
use wardround_disk::Disk;

use crate::error::Failure;
use crate::store::LogStore;
use crate::types::{LogId, NOBODY, Snapshot, SnapshotMeta, Types, Vote};
use crate::{Config, Error};

/// Writes a log that is nothing but `snapshot` into an empty folder.
///
/// One voter is enough: a new cluster waits for all, and the gate lets none lead that is behind it. Should several
/// be given different snapshots, the one with the greatest `age` wins, so equal ages must mean equal snapshots.
pub async fn seed(config: &Config, disk: Disk, snapshot: Vec<u8>, age: u64) -> Result<(), Error> {
    config.check()?;
    let (store, writer) = LogStore::open(disk, None, config, Failure::default()).await?;
    if store.durable().last.is_some() || !config.is_voter() {
        return Err(Error::Config("only a voter with an empty folder can start from a snapshot".into()));
    }
    // No leader has term 0, so the other voters can tell that they cannot have lost anything yet.
    let last = LogId::new_term_index(0, age + 1);
    let last_membership = StoredMembershipOf::<Types>::new(Some(last), config.membership());
    let meta = SnapshotMeta { last_log_id: Some(last), last_membership };
    store.set_vote(Vote::new(1, NOBODY));
    store.keep_snapshot(Snapshot { meta, snapshot: snapshot.into() });
    store.drop_up_to(last);
    let flushed = store.flush().await;
    flushed.and(writer.finish().await).map_err(|error| Error::Storage(error.to_string()))
}
