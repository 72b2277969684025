//! The leader's part in a change of nodes. It keeps nothing, so the next leader takes a change up where it stands.
//!
//! The newcomer first follows the log, and fetches every model. Then the ledger commits to the change, and from there on
//! saves models on the next replicas too. Once those also have the older ones, Raft goes over to them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tracing::info;
use wardround_identity::Digest;
use wardround_ledger::{Command, NodeId};
use wardround_protocol::Lineup;
use wardround_replica::Unavailable;

use super::{leave, moves, readiness, statuses};
use crate::node::Node;

const TICK: Duration = Duration::from_millis(200);

pub async fn run(node: &Node, term: u64) {
    tokio::join!(change_nodes(node, term), moves::run(node));
}

async fn change_nodes(node: &Node, term: u64) {
    loop {
        let lineup = node.ledger().lineup().clone();
        tokio::select! {
            stepped = step(node, term, &lineup) => if let Err(trouble) = stepped {
                info!("the change of nodes is held up: {trouble}");
            },
            () = node.machine.past_revision(lineup.revision) => continue,
        }
        sleep(TICK).await;
    }
}

async fn step(node: &Node, term: u64, lineup: &Lineup) -> Result<(), Unavailable> {
    node.replica.set_nodes(term, lineup.nodes()).await?;
    if lineup.change.is_none() {
        return Ok(());
    }
    if !lineup.committed {
        while !may_commit(node, lineup).await {
            sleep(TICK).await;
        }
    } else if lineup.leaver() == Some(node.life.node) {
        leave::hand_over(node).await;
        return Ok(());
    } else {
        if lineup.next_replicas() != lineup.replicas {
            until_stocked(node, lineup).await;
            node.replica.set_voters(term, lineup.next_replicas()).await?;
        }
        while !readiness::batches_are_safe(node) {
            sleep(TICK).await;
        }
    }
    node.propose(Command::AdvanceChange { revision: lineup.revision }).await.map(drop)
}

/// A newcomer is ready only once it has every model. A change that too few could carry out stays open to cancelling.
async fn may_commit(node: &Node, lineup: &Lineup) -> bool {
    let ready: BTreeSet<_> =
        statuses(node).await.iter().filter(|node| node.ready).map(|node| node.id).collect();
    let replicas = lineup.next_replicas();
    lineup.newcomer().is_none_or(|new| ready.contains(&new.id))
        && replicas.intersection(&ready).count() > replicas.len() / 2
}

/// Until a majority of the next replicas has each file that was saved before the commitment.
async fn until_stocked(node: &Node, lineup: &Lineup) {
    let (next, earlier) = (lineup.next_replicas(), saved_files(node));
    loop {
        let shelves = shelves(node, &(&lineup.replicas | &next)).await;
        let heard_a_majority =
            lineup.replicas.iter().filter(|id| shelves.contains_key(id)).count() > lineup.replicas.len() / 2;
        let is_safe = |file: &Digest| {
            let holders: BTreeSet<_> =
                shelves.iter().filter(|(_, files)| files.contains(file)).map(|(&id, _)| id).collect();
            // One that is lost already must not keep a dead node from being replaced.
            holders.intersection(&next).count() > next.len() / 2 || (holders.is_empty() && heard_a_majority)
        };
        if earlier.intersection(&saved_files(node)).all(is_safe) {
            return;
        }
        sleep(TICK).await;
    }
}

fn saved_files(node: &Node) -> BTreeSet<Digest> {
    node.ledger().study().into_iter().flat_map(|study| study.files()).collect()
}

/// The files of this node, and of those among `nodes` that answer.
async fn shelves(node: &Node, nodes: &BTreeSet<NodeId>) -> BTreeMap<NodeId, BTreeSet<Digest>> {
    let peers = node.live_peers().filter(|peer| nodes.contains(&peer.id));
    let lists =
        join_all(peers.map(|peer| async { Some((peer.id, peer.files().await.ok()?.into_iter().collect())) }))
            .await;
    lists.into_iter().flatten().chain([(node.life.node, node.files.on_disk())]).collect()
}
