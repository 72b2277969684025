//! Warns while there is still time to archive or to grow the disk. A node whose disk is full stops.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::warn;
use wardround_disk::Disk;
use wardround_ledger::Study;
use wardround_net::blocking;

use crate::chunk_transfer;
use crate::log::LogView;

/// The least free space that a node wants for its logs, which grow whatever the model's size.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const REMINDER: Duration = Duration::from_secs(3600);

/// Measures the room that is left on this node's disk.
pub struct Gauge {
    disk: Disk,
    log: Arc<LogView>,
    warn_below_versions: u64,
    /// The free space as of the last check. Asking each time would let a network volume that hangs stop every report
    /// and health check.
    free_bytes: Mutex<Option<u64>>,
}

#[derive(Clone, Copy)]
pub struct Space {
    pub free_bytes: u64,
    pub versions_left: Option<u64>,
    pub is_low: bool,
}

impl Gauge {
    pub fn new(disk: Disk, log: Arc<LogView>, warn_below_versions: u64) -> Self {
        Self { free_bytes: Mutex::new(disk.free_bytes().ok()), disk, log, warn_below_versions }
    }

    /// `None` if the file system does not say.
    pub fn measure(&self) -> Option<Space> {
        let free_bytes = (*self.free_bytes.lock())?;
        // A further version of each study.
        let version_bytes = self.log.ledger().studies().in_use().map(bytes_of_a_further_version).sum();
        let versions_left = free_bytes.checked_div(version_bytes).filter(|_| self.log.keeps_versions());
        let has_few_left = versions_left.is_some_and(|left| left < self.warn_below_versions);
        Some(Space { free_bytes, versions_left, is_low: has_few_left || free_bytes < LEAST_FREE_BYTES })
    }

    pub async fn watch(self: Arc<Self>) {
        let mut next_warning = Instant::now();
        loop {
            sleep(self.log.timing.suspicion()).await;
            let disk = self.disk.clone();
            let free_bytes = blocking(move || disk.free_bytes().ok()).await;
            *self.free_bytes.lock() = free_bytes;
            if let Some(Space { free_bytes, versions_left, is_low: true }) = self.measure()
                && Instant::now() >= next_warning
            {
                warn!(
                    free_bytes,
                    versions_left, "the disk is filling; grow it, or see `wardround cluster archive --help`"
                );
                next_warning = Instant::now() + REMINDER;
            }
        }
    }
}

/// The chunks in a model's fixed part are stored only once.
fn bytes_of_a_further_version(study: &Study) -> u64 {
    let (bytes, fixed_bytes) = (study.newest().bytes, study.charter.body.tensors.fixed_bytes);
    chunk_transfer::chunking(bytes).map_or(bytes, |chunking| chunking.bytes_beyond(fixed_bytes))
}
