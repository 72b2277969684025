//! Gets enough peers to keep or to give something, whichever of them are slow or gone.

use std::collections::BTreeMap;
use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};
use tracing::debug;
use wardround_ledger::NodeId;

use super::Peer;
use super::gossip::Gossip;

/// Calls `send` on the first of `candidates` that seem alive, until `needed` of them have succeeded.
///
/// A transfer to a peer that goes quiet is left running while another starts, since that peer may only be busy.
/// So is one that takes long, since another peer may have a faster link.
/// A peer that has stepped aside is called last, and is not counted on.
/// It never gives up, so drop it when the copies are no longer wanted.
pub async fn spread<'a, T, F>(
    gossip: &Gossip,
    candidates: &[&'a Peer],
    needed: usize,
    send: impl Fn(&'a Peer) -> F,
) -> Vec<T>
where
    F: Future<Output = io::Result<T>>,
{
    let mut done = BTreeMap::<NodeId, T>::new();
    // For each transfer under way, the time until which it is counted on.
    let mut sending = BTreeMap::<NodeId, Instant>::new();
    let mut retry_at = BTreeMap::<NodeId, Instant>::new();
    let mut transfers = FuturesUnordered::new();
    let mut reports = gossip.changes();
    while done.len() < needed {
        let now = Instant::now();
        let next_look = retry_at.values().chain(sending.values()).copied().filter(|at| *at > now).min();
        let promising =
            sending.iter().filter(|&(&peer, &until)| gossip.is_working(peer) && now < until).count();
        let mut idle: Vec<_> = (candidates.iter().copied())
            .filter(|peer| gossip.is_alive(peer.id) && !sending.contains_key(&peer.id))
            .filter(|peer| !done.contains_key(&peer.id))
            .filter(|peer| retry_at.get(&peer.id).is_none_or(|at| *at <= now))
            .collect();
        idle.sort_by_key(|peer| (retry_at.get(&peer.id).copied(), !gossip.is_working(peer.id)));
        for peer in idle.into_iter().take(needed.saturating_sub(done.len() + promising)) {
            sending.insert(peer.id, now + gossip.peers.timing().give_up());
            let transfer = send(peer);
            transfers.push(async move { (peer.id, transfer.await) });
        }
        tokio::select! {
            Some((peer, result)) = transfers.next() => {
                sending.remove(&peer);
                match result {
                    Ok(answer) => _ = done.insert(peer, answer),
                    Err(error) => {
                        debug!("a transfer with node {peer} failed: {error}");
                        retry_at.insert(peer, Instant::now() + gossip.peers.timing().retry_pause());
                    }
                }
            }
            _ = reports.changed() => {}
            () = sleep_until(next_look.unwrap_or(now)), if next_look.is_some() => {}
        }
    }
    done.into_values().collect()
}
