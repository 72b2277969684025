//! Stopping without costing an election or a batch.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use super::readiness;
use crate::node::{Node, RETRY_PAUSE};

/// Below the 30 s that container platforms allow before they kill.
const PATIENCE: Duration = Duration::from_secs(25);
/// A handover is an election, and a failed one ends in an ordinary election.
const HANDOVER: Duration = Duration::from_secs(2);

/// Sends clients elsewhere, and returns once the others lead and have copied this node's batches.
pub async fn gracefully(node: &Node) {
    info!("node {} is stopping", node.life.node);
    node.upkeep.leaving.send_replace(true);
    let unburden = async {
        while node.in_touch() && (hand_over(node).await || !readiness::batches_are_safe(node)) {
            sleep(RETRY_PAUSE).await;
        }
    };
    if timeout(PATIENCE, unburden).await.is_err() {
        warn!("the other nodes have not taken everything over in {PATIENCE:?}; stopping all the same");
    }
}

/// For a node that was removed. It still tells callers where the others are.
pub async fn retire(node: &Node) {
    node.upkeep.leaving.send_replace(true);
    node.replica.shutdown().await;
    warn!(
        "node {} was removed from the cluster, and only gives out the others' addresses; stop it once every site \
         has been online since, destroy its kit and its data, and rotate the cluster key",
        node.life.node
    );
}

/// If this node leads, has a ready replica take over. Returns whether it tried.
pub async fn hand_over(node: &Node) -> bool {
    let mut status = node.replica.status();
    if status.borrow().leader != Some(node.life.node) {
        return false;
    }
    let heirs = node.gossip.statuses().iter().filter(|peer| peer.ready).map(|peer| peer.id).collect();
    if let Err(trouble) = node.replica.hand_over(&heirs).await {
        debug!("cannot hand over: {trouble}");
        return false;
    }
    // The heir may need this node's vote, and then its acknowledgement.
    _ = timeout(HANDOVER, status.wait_for(|status| status.in_touch && status.leader != Some(node.life.node)))
        .await;
    true
}
