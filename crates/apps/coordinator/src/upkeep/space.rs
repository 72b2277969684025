//! Warns while there is still time to archive or to grow the disk. A node whose disk is full stops.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tracing::warn;

use crate::node::Node;

/// For the logs, which grow whatever the model's size.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REMINDER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
pub struct Space {
    pub free_bytes: u64,
    pub versions_left: Option<u64>,
    pub is_low: bool,
}

/// `None` if the file system does not say.
pub fn measure(node: &Node) -> Option<Space> {
    let free_bytes = node.config.disk.free_bytes().ok()?;
    let version_bytes = node.ledger().study().map(|study| study.newest().bytes);
    let versions_left =
        version_bytes.filter(|_| node.keeps_versions()).and_then(|bytes| free_bytes.checked_div(bytes));
    let has_few_left = versions_left.is_some_and(|left| left < node.config.upkeep.warn_below_versions);
    Some(Space { free_bytes, versions_left, is_low: has_few_left || free_bytes < LEAST_FREE_BYTES })
}

pub async fn watch(node: Arc<Node>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Some(Space { free_bytes, versions_left, is_low: true }) = measure(&node) {
            warn!(
                free_bytes,
                versions_left, "the disk is filling; grow it, or see `wardround cluster archive --help`"
            );
            sleep(REMINDER).await;
        }
    }
}
