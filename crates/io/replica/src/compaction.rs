//! Snapshots, and the purges that follow them.

use std::time::Duration;

use openraft::errors::Fatal;
use tokio::sync::Notify;

use crate::store::Store;
use crate::types::{Raft, Types};

/// Lets followers that are a moment behind finish from the log, and limits snapshots to one in this time.
const PURGE_DELAY: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The log is held in memory, so it is compacted at this size even if nobody asks.
const MAX_LOG_BYTES: usize = 64 << 20;

pub(crate) async fn run(raft: Raft, store: Store, requests: &Notify) -> Result<(), Fatal<Types>> {
    loop {
        let asked = tokio::time::timeout(CHECK_INTERVAL, requests.notified()).await.is_ok();
        // A large snapshot is worth writing again only once the log has outgrown it.
        let snapshot_bytes = store.snapshot().map_or(0, |snapshot| snapshot.snapshot.len());
        if asked || store.log_bytes() > MAX_LOG_BYTES.max(snapshot_bytes) {
            raft.trigger().snapshot().await?;
            tokio::time::sleep(PURGE_DELAY).await;
        }
        if let Some(covered) = store.snapshot().and_then(|snapshot| snapshot.meta.last_log_id)
            && store.purged() < Some(covered)
        {
            raft.trigger().purge_log(covered.index).await?;
        }
    }
}
