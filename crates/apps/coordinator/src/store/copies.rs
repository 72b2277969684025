//! Copies a round's data to enough replicas that it outlasts the loss of a minority of them, and of every aggregator.

use std::io;

use wardround_ledger::BootId;
use wardround_protocol::RoundId;

use crate::log::LogView;
use crate::peers::Peer;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread;

/// Has enough replicas `keep` something that this node keeps too, and returns their boot ids with its own.
///
/// It never gives up, so drop it when the copies are no longer wanted.
pub async fn copy_to_peers<'a, F>(
    log: &LogView,
    gossip: &'a Gossip,
    keep: impl Fn(&'a Peer) -> F,
) -> Vec<BootId>
where
    F: Future<Output = io::Result<BootId>>,
{
    let peers = next_replicas(log, gossip);
    let own_copy = usize::from(log.keeps_versions());
    let copies = log.ledger().cluster_config().copies() - own_copy;
    let mut storing_nodes = spread(gossip, &peers, copies, keep).await;
    storing_nodes.push(log.boot_id);
    storing_nodes
}

/// Whether a round's shares and sums go in the log, and are not copied beside it. Most simulated studies are quick, so their
/// rounds take turns.
pub fn uses_the_log(log: &LogView, round: RoundId) -> bool {
    let now = log.now();
    log.ledger().studies().get(round.study).is_some_and(|study| study.sends_data_in_the_log(log.timing, now))
        && (!wardround_threads::is_simulated() || !round.number.is_multiple_of(2))
}

/// The other replicas, from the next by id on. Copies go to the first of them, so each carries about as many as it makes.
pub fn next_replicas<'a>(log: &LogView, gossip: &'a Gossip) -> Vec<&'a Peer> {
    let mut peers: Vec<_> = gossip.peers.replicas().collect();
    peers.sort_by_key(|peer| (peer.id < log.boot_id.node, peer.id));
    peers
}
