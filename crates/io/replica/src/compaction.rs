//! Snapshots, and the purges that follow them.

use std::time::Duration;

use openraft::errors::Fatal;
use tokio::sync::Notify;

use crate::applier::Raft;
use crate::store::LogStore;
use crate::timers::Timers;
use crate::types::Types;

/// How often the size of the log is checked, and a purge that Raft put off is asked for again.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The log is held in memory, so it is compacted at this size even if nobody asks.
const MAX_LOG_BYTES: usize = 64 << 20;
/// Small entries take far more room in the files than in memory, so it is also compacted once that is this much.
const MAX_PADDING_BYTES: usize = 4 << 20;

pub(crate) async fn run(
    raft: Raft,
    store: LogStore,
    requests: &Notify,
    timers: Timers,
) -> Result<(), Fatal<Types>> {
    loop {
        let asked = tokio::time::timeout(CHECK_INTERVAL, requests.notified()).await.is_ok();
        // A large snapshot is worth writing again only once the log has outgrown it.
        let snapshot_bytes = store.snapshot().map_or(0, |snapshot| snapshot.snapshot.len());
        let is_large = store.log_bytes() > MAX_LOG_BYTES.max(snapshot_bytes)
            || store.padding_bytes() > MAX_PADDING_BYTES.max(snapshot_bytes);
        if asked || is_large {
            raft.trigger().snapshot().await?;
            // Followers that are in touch can meanwhile finish from the log. It also limits how often snapshots are taken.
            tokio::time::sleep(timers.contact()).await;
        }
        if let Some(covered) = store.snapshot().and_then(|snapshot| snapshot.meta.last_log_id)
            && store.purged() < Some(covered)
        {
            raft.trigger().purge_log(covered.index).await?;
        }
    }
}
