//! Fetches a new cluster key that this node has missed.
//!
//! Once the other nodes have a new key, they do not send the log to a node that lacks it. So a node that was down, or
//! merely a moment behind, cannot wait for the log to bring it. It asks every peer that does not answer its reports.

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;
use wardround_identity::{Kit, Rotation, Signed};
use wardround_ledger::{Ledger, NodeId};
use wardround_net::blocking;
use wardround_protocol::Timing;

use crate::peers::Peer;
use crate::peers::gossip::Gossip;

pub async fn run(kit: Kit, gossip: Arc<Gossip>) {
    let mut has_warned = false;
    let silent = || gossip.peers.all().filter(|peer| !gossip.is_alive(peer.id));
    loop {
        gossip.until(|| silent().next().is_some()).await;
        let answered = join_all(silent().map(|peer| ask(&kit, peer))).await.contains(&true);
        let lacks_key = kit.cluster_key().is_none();
        if lacks_key && answered && !has_warned {
            warn!(
                "the cluster key was rotated, and no peer has offered this node a copy of it; if that lasts, issue \
                 this node a new kit from the root"
            );
        }
        has_warned = lacks_key && (has_warned || answered);
        sleep(Timing::of(&kit).retry_pause()).await;
    }
}

/// The newest rotation here that has a copy for `peer`. The kit has it even before the log is replayed.
pub fn for_peer(kit: &Kit, ledger: &Ledger, peer: NodeId) -> Option<Signed<Rotation>> {
    let in_kit = kit.cluster.as_ref().and_then(|keyring| keyring.rotation());
    let known = [in_kit, ledger.rotation().cloned()].into_iter().flatten();
    known
        .filter(|rotation| rotation.body.nodes().contains(&peer))
        .max_by_key(|rotation| rotation.body.epoch())
}

/// Returns whether the peer answered.
async fn ask(kit: &Kit, peer: &Peer) -> bool {
    let Ok(Ok(answer)) = timeout(Timing::of(kit).suspicion(), peer.rotation()).await else { return false };
    let kit = kit.clone();
    if let Some(rotation) = answer
        && let Err(error) = blocking(move || kit.accept_rotation(&rotation)).await
    {
        warn!("cannot use the cluster key that node {} offers: {error}", peer.id);
    }
    true
}
