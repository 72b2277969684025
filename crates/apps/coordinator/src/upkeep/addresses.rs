//! Keeps this node's list of peers, and its kit, up with the cluster configuration.
//!
//! A node with an old or empty disk must reach the present replicas before it can have the log that names them. So
//! while it is out of touch, it asks the nodes that it does know.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use wardround_identity::{Kit, NodeAddress};
use wardround_ledger::NodeId;
use wardround_net::blocking;
use wardround_protocol::ClusterConfig;

use crate::lifecycle::Lifecycle;
use crate::log::Log;
use crate::peers::Peers;

/// The task that follows the cluster configuration.
pub struct Addresses {
    pub kit: Kit,
    pub log: Arc<Log>,
    pub lifecycle: Arc<Lifecycle>,
    pub peers: Peers,
}

impl Addresses {
    pub async fn run(self) {
        tokio::join!(self.ask_peers(), self.follow());
    }

    async fn ask_peers(&self) {
        let mut status = self.log.replica.status();
        while status.wait_for(|status| !status.in_touch).await.is_ok() {
            let mut asking: FuturesUnordered<_> =
                self.peers.all().map(|peer| peer.cluster_config()).collect();
            while let Some(answer) = asking.next().await {
                answer.iter().for_each(|cluster_config| self.peers.hear(cluster_config));
            }
            sleep(self.log.timing.round_trips(5)).await;
        }
    }

    async fn follow(&self) {
        let (kit, mut cluster_configs) = (&self.kit, self.peers.known_cluster_config());
        loop {
            let cluster_config = cluster_configs.borrow_and_update().clone();
            let mut nodes = cluster_config.update(&kit.nodes);
            nodes.extend(cluster_config.newcomer().cloned());
            if kit.is_pinned() {
                // It must still reach the nodes that its kit does not list.
                nodes.extend(
                    kit.nodes.iter().filter(|node| !cluster_config.removed.contains(&node.id)).cloned(),
                );
            }
            self.peers.set(nodes);
            if cluster_config.leaver() == Some(self.log.boot_id.node) {
                self.lifecycle.set_leaving();
            }
            // While an old disk replays its log, the kit is the newer of the two.
            if self.lifecycle.is_caught_up() && cluster_config.nodes().contains(&self.log.boot_id.node) {
                let kit = kit.clone();
                blocking(move || kit.store_addresses(|known| for_the_next_start(&cluster_config, known)))
                    .await;
            }
            tokio::select! {
                _ = cluster_configs.changed() => {}
                () = self.lifecycle.until_caught_up(), if !self.lifecycle.is_caught_up() => {}
            }
        }
    }
}

/// A node's kit also lists the newcomer of a change that is under way. The newcomer may have its vote by the next start,
/// and the recovery gate must then hear it before the node applies the entry that has its address.
fn for_the_next_start(cluster_config: &ClusterConfig, known: &[NodeAddress]) -> Vec<NodeAddress> {
    let (members, newcomer) = (cluster_config.nodes(), cluster_config.newcomer());
    let mut nodes = cluster_config.update(known);
    // The newcomer of a cancelled change is not among the removed, so `update` would keep it.
    nodes.retain(|node| members.contains(&node.id) && newcomer.is_none_or(|new| new.id != node.id));
    nodes.extend(newcomer.map(|new| NodeAddress { voter: false, ..new.clone() }));
    nodes
}

/// Resolves once the cluster is known to have removed this node.
pub async fn until_removed(peers: &Peers, this_node: NodeId) {
    _ = peers
        .known_cluster_config()
        .wait_for(|cluster_config| cluster_config.removed.contains(&this_node))
        .await;
}
