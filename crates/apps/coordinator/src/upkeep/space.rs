//! Warns while there is still time to archive or to grow the disk. A node whose disk is full stops.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tracing::warn;
use wardround_disk::Disk;

use crate::log::Log;

/// For the logs, which grow whatever the model's size.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REMINDER: Duration = Duration::from_secs(3600);

/// Measures the room that is left on this node's disk.
pub struct Gauge {
    pub disk: Disk,
    pub log: Arc<Log>,
    pub warn_below_versions: u64,
}

#[derive(Clone, Copy)]
pub struct Space {
    pub free_bytes: u64,
    pub versions_left: Option<u64>,
    pub is_low: bool,
}

impl Gauge {
    /// `None` if the file system does not say.
    pub fn measure(&self) -> Option<Space> {
        let free_bytes = self.disk.free_bytes().ok()?;
        let version_bytes = self.log.ledger().studies().in_use().map(|study| study.newest().bytes).max();
        let versions_left = version_bytes
            .filter(|_| self.log.keeps_versions())
            .and_then(|bytes| free_bytes.checked_div(bytes));
        let has_few_left = versions_left.is_some_and(|left| left < self.warn_below_versions);
        Some(Space { free_bytes, versions_left, is_low: has_few_left || free_bytes < LEAST_FREE_BYTES })
    }

    pub async fn watch(self) {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(Space { free_bytes, versions_left, is_low: true }) = self.measure() {
                warn!(
                    free_bytes,
                    versions_left, "the disk is filling; grow it, or see `wardround cluster archive --help`"
                );
                sleep(REMINDER).await;
            }
        }
    }
}
