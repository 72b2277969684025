//! The leader's part in `cluster move`: it puts a new address into use once the node has really gone there.
//!
//! Addresses that lead nowhere would cut the replicas off from each other, and no entry could be committed to undo
//! that. Nor is an answer at the new address enough, since a stolen operator's kit could name a relay and switch it
//! off later. So the node must also have stopped answering at the old one.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wardround_identity::Kit;
use wardround_ledger::{Command, NodeId};
use wardround_protocol::{Lineup, route};

use crate::log::Log;

const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// Long enough that a busy node is not taken to have left its old address.
const ANSWER_TIME: Duration = Duration::from_secs(5);

pub async fn run(log: &Log, kit: &Kit) {
    loop {
        let lineup = log.ledger().lineup().clone();
        join_all(lineup.moves.iter().map(|(&id, url)| finish_if_moved(log, kit, &lineup, id, url))).await;
        sleep(BETWEEN_LOOKS).await;
    }
}

async fn finish_if_moved(log: &Log, kit: &Kit, lineup: &Lineup, id: NodeId, url: &str) {
    let known = lineup.update(&kit.nodes).into_iter().chain(lineup.newcomer().cloned());
    let old = known.filter(|known| known.id == id).map(|known| known.url).find(|old| old != url);
    // The new address is tried first. A node that is merely restarting then cannot seem to have moved.
    if !answers(kit, id, url).await {
        return;
    }
    if let Some(old) = old
        && answers(kit, id, &old).await
    {
        return;
    }
    _ = log.propose(Command::FinishMove { node: id, url: url.into() }).await;
}

/// The handshake proves that it is that node which answers.
async fn answers(kit: &Kit, id: NodeId, url: &str) -> bool {
    let client = wardround_net::client(kit, Some(id));
    let request = client.get(format!("{}{}", url.trim_end_matches('/'), route::NODES));
    matches!(timeout(ANSWER_TIME, request.send()).await, Ok(Ok(_)))
}
