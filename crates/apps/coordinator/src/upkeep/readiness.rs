//! Whether the cluster can spare another node.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::time::sleep;
use tracing::info;
use wardround_ledger::Kept;

use crate::node::{Node, RETRY_PAUSE};

/// Whether this node serves, and has made good what its absence cost.
pub fn is_ready(node: &Node) -> bool {
    node.upkeep.settled.load(Ordering::Acquire) && node.in_touch() && !node.upkeep.is_leaving()
}

/// Whether each accepted batch has all its copies on nodes that are staying, or is on all of those.
pub fn batches_are_safe(node: &Node) -> bool {
    let mut inventories = node.gossip.inventories();
    inventories.insert(node.life, node.intake.batches.ids());
    let leavers = leavers(node);
    let ledger = node.ledger();
    let staying = || inventories.iter().filter(|(life, _)| !leavers.contains(&life.node));
    let needed = ledger.lineup().copies().min(staying().count());
    let is_safe = |(id, kept): (_, &Kept)| {
        staying().filter(|(life, batches)| batches.contains(id) || kept.keepers.contains(life)).count()
            >= needed
    };
    ledger.round().is_none_or(|round| round.batches().all(is_safe))
}

/// The nodes whose copies will soon be gone.
pub fn leavers(node: &Node) -> Vec<u64> {
    let stopping = node.gossip.statuses().into_iter().filter(|peer| peer.leaving).map(|peer| peer.id);
    let this = node.upkeep.is_leaving().then_some(node.life.node);
    stopping.chain(this).chain(node.ledger().lineup().leaver()).collect()
}

pub async fn settle(node: Arc<Node>) {
    node.until_caught_up().await;
    while !(votes_if_it_should(&node) && hears_a_majority(&node) && batches_are_safe(&node)) {
        sleep(RETRY_PAUSE).await;
    }
    node.upkeep.settled.store(true, Ordering::Release);
    info!("node {} is ready", node.life.node);
    std::future::pending().await
}

fn votes_if_it_should(node: &Node) -> bool {
    !node.keeps_versions() || node.replica.status().borrow().may_vote
}

/// Before the first reports come in, this node would think that it is the only one to hold batches.
fn hears_a_majority(node: &Node) -> bool {
    let heard = node.gossip.statuses().iter().map(|peer| peer.id).collect();
    node.replica.status().borrow().members.make_a_majority(node.life.node, &heard)
}
