//! Decides when a node that has started does its full share, so that the cluster can spare another node.

use std::sync::Arc;

use tracing::info;

use crate::intake::replication::BatchReplication;
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::peers::gossip::Gossip;
use crate::store::shares::Shares;

pub async fn settle(
    log: Arc<LogView>,
    gossip: Arc<Gossip>,
    replication: BatchReplication,
    shares: Arc<Shares>,
    lifecycle: Arc<Lifecycle>,
) {
    lifecycle.until_stocked().await;
    shares.until_safe().await;
    replication.until_safe_and(|| votes_if_it_should(&log) && hears_a_majority(&log, &gossip)).await;
    lifecycle.set_settled();
    info!("node {} is ready", log.boot_id.node);
    std::future::pending().await
}

fn votes_if_it_should(log: &LogView) -> bool {
    !log.keeps_versions() || log.raft_status().borrow().may_vote
}

/// Whether this node hears enough replicas for a majority. Before the first reports come in, this node would think that
/// it is the only one to hold batches.
fn hears_a_majority(log: &LogView, gossip: &Gossip) -> bool {
    let heard = gossip.statuses().iter().map(|peer| peer.id).collect();
    log.raft_status().borrow().members.make_a_majority(log.boot_id.node, &heard)
}
