//! Keeps this node's list of peers, and its kit, up with the lineup.
//!
//! A node with an old or empty disk must reach the present replicas before it can have the log that names them. So
//! while it is out of touch, it asks the nodes that it does know.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use wardround_net::blocking;
use wardround_protocol::Lineup;

use crate::node::{Node, RETRY_PAUSE};

const ASKING_INTERVAL: Duration = Duration::from_millis(500);

pub async fn run(node: Arc<Node>) {
    tokio::join!(read_the_ledger(&node), ask_peers(&node), follow(&node));
}

/// Resolves once the cluster is known to have removed this node.
pub async fn until_removed(node: &Node) {
    _ = node.upkeep.lineup.subscribe().wait_for(|lineup| lineup.removed.contains(&node.life.node)).await;
}

async fn read_the_ledger(node: &Node) {
    loop {
        hear(node, node.ledger().lineup());
        sleep(RETRY_PAUSE).await;
    }
}

async fn ask_peers(node: &Node) {
    loop {
        if !node.in_touch() {
            let mut asking: FuturesUnordered<_> = node.peers.all().map(|peer| peer.lineup()).collect();
            while let Some(answer) = asking.next().await {
                answer.iter().for_each(|lineup| hear(node, lineup));
            }
        }
        sleep(ASKING_INTERVAL).await;
    }
}

fn hear(node: &Node, heard: &Lineup) {
    node.upkeep.lineup.send_if_modified(|known| {
        let age = |lineup: &Lineup| (lineup.revision, !lineup.replicas.is_empty());
        let is_newer = age(heard) > age(known);
        if is_newer {
            known.clone_from(heard);
        }
        is_newer
    });
}

async fn follow(node: &Node) {
    let (kit, mut lineups) = (&node.config.kit, node.upkeep.lineup.subscribe());
    loop {
        let lineup = lineups.borrow_and_update().clone();
        let mut nodes = lineup.update(&kit.nodes);
        nodes.extend(lineup.newcomer().cloned());
        if kit.is_pinned() {
            // It must still reach the nodes that its kit does not list.
            nodes.extend(kit.nodes.iter().filter(|node| !lineup.removed.contains(&node.id)).cloned());
        }
        node.peers.set(nodes);
        if lineup.leaver() == Some(node.life.node) {
            node.upkeep.leaving.send_replace(true);
        }
        // While an old disk replays its log, the kit is the newer of the two.
        if node.is_caught_up() && lineup.nodes().contains(&node.life.node) {
            let kit = kit.clone();
            blocking(move || kit.store_addresses(|known| lineup.update(known))).await;
        }
        tokio::select! {
            _ = lineups.changed() => {}
            () = node.until_caught_up(), if !node.is_caught_up() => {}
        }
    }
}
