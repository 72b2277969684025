//! Snapshots, and the purges that follow them.

use std::time::Duration;

use openraft::errors::Fatal;
use tokio::sync::Notify;
use tokio::time::Instant;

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
/// A snapshot has the whole state, however little has changed. So those that the owner asks for are spaced out to this rate.
const ASKED_BYTES_PER_S: f64 = 256e3;
/// The same for the bytes on the shelf, which are encoded and compared, but not written again.
const SHELVED_BYTES_PER_S: f64 = 2e6;
/// The owner asks in order to erase secrets, which must not wait longer than this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(crate) async fn run(
    raft: Raft,
    store: LogStore,
    requests: &Notify,
    timers: Timers,
) -> Result<(), Fatal<Types>> {
    let (mut is_asked, mut taken_at) = (false, None::<Instant>);
    loop {
        is_asked |= tokio::time::timeout(CHECK_INTERVAL, requests.notified()).await.is_ok();
        // A large snapshot is worth writing again only once the log has outgrown it.
        let snapshot_bytes = store.snapshot().map_or(0, |snapshot| snapshot.snapshot.len());
        let is_large = store.log_bytes() > MAX_LOG_BYTES.max(snapshot_bytes)
            || store.padding_bytes() > MAX_PADDING_BYTES.max(snapshot_bytes);
        let shelved_bytes = store.shelved_bytes().min(snapshot_bytes);
        let pause_s = (snapshot_bytes - shelved_bytes) as f64 / ASKED_BYTES_PER_S
            + shelved_bytes as f64 / SHELVED_BYTES_PER_S;
        let pause = Duration::from_secs_f64(pause_s).min(LONGEST_PAUSE);
        if is_large || (is_asked && taken_at.is_none_or(|at| at.elapsed() >= pause)) {
            (is_asked, taken_at) = (false, Some(Instant::now()));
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
