//! Gives the ledger the cluster key that its last rotation names, and fetches a key that this node has missed.
//!
//! Once the other nodes have a new key, they do not send the log to a node that lacks it. So a node that was down, or
//! merely a moment behind, cannot wait for the log to bring it. It asks every peer that does not answer its reports.

use std::io;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;
use wardround_identity::{ClusterKey, Kit, Rotation, Signed};
use wardround_ledger::{Authority, NodeId};
use wardround_net::blocking;

use crate::node::{Node, RETRY_PAUSE};
use crate::peers::Peer;
use crate::peers::gossip::SUSPICION;

pub async fn run(node: Arc<Node>) {
    let mut has_warned = false;
    loop {
        let silent = node.peers.all().filter(|peer| !node.gossip.is_alive(peer.id));
        let answered = join_all(silent.map(|peer| ask(&node, peer))).await.contains(&true);
        let lacks_key = node.config.kit.cluster_key().is_none();
        if lacks_key && answered && !has_warned {
            warn!(
                "the cluster key was rotated, and no peer has offered this node a copy of it; if that lasts, issue \
                 this node a new kit from the root"
            );
        }
        has_warned = lacks_key && (has_warned || answered);
        sleep(RETRY_PAUSE).await;
    }
}

/// What a ledger whose last rotation is this one must be given. The kit changes over to that key, unless it knows a newer.
pub fn authority(kit: &Kit, rotation: Option<&Signed<Rotation>>) -> io::Result<Authority> {
    let keyring =
        kit.cluster.as_ref().ok_or_else(|| io::Error::other("only a node's kit has cluster keys"))?;
    let ClusterKey { key, membership } = match rotation {
        None => keyring.first().clone(),
        Some(rotation) => {
            kit.accept_rotation(rotation).map_err(io::Error::other)?;
            keyring.key_for(&rotation.body.membership).ok_or_else(|| {
                io::Error::other(format!(
                    "this kit lacks the cluster key of generation {}; issue the node a new kit from the root",
                    rotation.body.generation()
                ))
            })?
        }
    };
    Ok(Authority { root: kit.root, cluster_key: key, cluster_membership: membership })
}

/// The newest rotation here that has a copy for `peer`. The kit has it even before the log is replayed.
pub fn for_peer(node: &Node, peer: NodeId) -> Option<Signed<Rotation>> {
    let in_kit = node.config.kit.cluster.as_ref().and_then(|keyring| keyring.rotation());
    let known = [in_kit, node.ledger().rotation().cloned()].into_iter().flatten();
    known
        .filter(|rotation| rotation.body.nodes().contains(&peer))
        .max_by_key(|rotation| rotation.body.generation())
}

/// Returns whether the peer answered.
async fn ask(node: &Node, peer: &Peer) -> bool {
    let Ok(Ok(answer)) = timeout(SUSPICION, peer.rotation()).await else { return false };
    let kit = node.config.kit.clone();
    if let Some(rotation) = answer
        && let Err(error) = blocking(move || kit.accept_rotation(&rotation)).await
    {
        warn!("cannot use the cluster key that node {} offers: {error}", peer.id);
    }
    true
}
