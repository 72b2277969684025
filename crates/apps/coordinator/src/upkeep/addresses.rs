//! Keeps this node's list of peers, and its kit, up with the lineup.
//!
//! A node with an old or empty disk must reach the present replicas before it can have the log that names them. So
//! while it is out of touch, it asks the nodes that it does know.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use wardround_identity::Kit;
use wardround_ledger::NodeId;
use wardround_net::blocking;

use crate::lifecycle::Lifecycle;
use crate::log::Log;
use crate::peers::Peers;

/// The task that follows the lineup.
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
            let mut asking: FuturesUnordered<_> = self.peers.all().map(|peer| peer.lineup()).collect();
            while let Some(answer) = asking.next().await {
                answer.iter().for_each(|lineup| self.peers.hear(lineup));
            }
            sleep(self.log.timing.round_trips(5)).await;
        }
    }

    async fn follow(&self) {
        let (kit, mut lineups) = (&self.kit, self.peers.known_lineup());
        loop {
            let lineup = lineups.borrow_and_update().clone();
            let mut nodes = lineup.update(&kit.nodes);
            nodes.extend(lineup.newcomer().cloned());
            if kit.is_pinned() {
                // It must still reach the nodes that its kit does not list.
                nodes.extend(kit.nodes.iter().filter(|node| !lineup.removed.contains(&node.id)).cloned());
            }
            self.peers.set(nodes);
            if lineup.leaver() == Some(self.log.life.node) {
                self.lifecycle.set_leaving();
            }
            // While an old disk replays its log, the kit is the newer of the two.
            if self.lifecycle.is_caught_up() && lineup.nodes().contains(&self.log.life.node) {
                let kit = kit.clone();
                blocking(move || kit.store_addresses(|known| lineup.update(known))).await;
            }
            tokio::select! {
                _ = lineups.changed() => {}
                () = self.lifecycle.until_caught_up(), if !self.lifecycle.is_caught_up() => {}
            }
        }
    }
}

/// Resolves once the cluster is known to have removed this node.
pub async fn until_removed(peers: &Peers, this_node: NodeId) {
    _ = peers.known_lineup().wait_for(|lineup| lineup.removed.contains(&this_node)).await;
}
