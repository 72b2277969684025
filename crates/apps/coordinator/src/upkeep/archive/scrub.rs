//! Finds rot in archived versions that nobody reads, while the other store still has a good copy.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tracing::error;
use wardround_identity::Name;
use wardround_protocol::Version;

use super::Archive;
use crate::log::LogView;

/// A pass reads all of both stores, which a cloud charges for. So it is rarer than that of a node's own disk.
const INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);

/// Checks the archive when this node first leads, and then once in each interval if it leads. It rests for as long as it
/// works.
pub async fn run(log: Arc<LogView>, archive: Archive) {
    loop {
        _ = log.raft_status().wait_for(|status| status.is_leader).await;
        // A node that has just started may lead before it has applied the entries that archived the latest versions.
        _ = log.changes().wait_for(|()| log.has_joined()).await;
        for (study, Version { number, hash, .. }) in archived_versions(&log) {
            let began = Instant::now();
            if let Err(error) = archive.mend(hash).await {
                error!(
                    "the archive lacks two sound copies of version {number} of {study} ({error}). See \"Archive old \
                     versions\" in docs/operations.md"
                );
            }
            sleep(began.elapsed()).await;
        }
        sleep(INTERVAL).await;
    }
}

fn archived_versions(log: &LogView) -> Vec<(Name, Version)> {
    let mut archived = Vec::new();
    for study in log.ledger().studies().iter() {
        let versions =
            study.versions().iter().filter(|version| study.versions().is_in_archive(version.number));
        archived.extend(versions.map(|&version| (study.name().clone(), version)));
    }
    archived
}
