//! The leader's part in `cluster move`: it puts a new address into use once the node has really gone there.
//!
//! Addresses that lead nowhere would cut the replicas off from each other, and no entry could be committed to undo
//! that. Nor is an answer at the new address enough, since a stolen operator's kit could name a relay and switch it
//! off later. So the node must also have stopped answering at the old one.

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wardround_identity::Kit;
use wardround_ledger::{Command, NodeId};
use wardround_protocol::{ClusterConfig, Timing, route};

use crate::log::Log;
use crate::peers::gossip::Gossip;

pub async fn run(log: &Log, gossip: &Gossip, kit: &Kit) {
    let mut cluster_configs = log.cluster_configs();
    loop {
        let cluster_config = cluster_configs.borrow_and_update().clone();
        let moves = cluster_config.moves.iter();
        let moving = join_all(moves.map(|(&id, url)| follow(log, gossip, kit, &cluster_config, id, url)));
        tokio::select! {
            _ = moving, if !cluster_config.moves.is_empty() => {}
            _ = cluster_configs.changed() => {}
        }
    }
}

/// Follows one move until it is dropped. A move may be ordered days ahead, so nothing is tried while the node still
/// reports from its old address.
async fn follow(
    log: &Log,
    gossip: &Gossip,
    kit: &Kit,
    cluster_config: &ClusterConfig,
    id: NodeId,
    url: &str,
) {
    let known = cluster_config.update(&kit.nodes).into_iter().chain(cluster_config.newcomer().cloned());
    let old = known.filter(|known| known.id == id).map(|known| known.url).find(|old| old != url);
    let answers_at_old = async || match &old {
        Some(old) => answers(kit, id, old).await,
        None => false,
    };
    loop {
        gossip.until(|| !old.as_ref().is_some_and(|old| gossip.is_alive_at(id, old))).await;
        // The new address is tried first. A node that is merely restarting then cannot seem to have moved.
        if answers(kit, id, url).await && !answers_at_old().await {
            _ = log.propose(Command::FinishMove { node: id, url: url.into() }).await;
        }
        sleep(log.timing.prompt_answer()).await;
    }
}

/// The handshake proves that it is that node which answers. The wait is long, so that a busy node is not taken to
/// have left its old address.
async fn answers(kit: &Kit, id: NodeId, url: &str) -> bool {
    let client = wardround_net::client(kit, Some(id));
    let request = client.get(format!("{}{}", url.trim_end_matches('/'), route::NODES));
    matches!(timeout(Timing::of(kit).silence(), request.send()).await, Ok(Ok(_)))
}
