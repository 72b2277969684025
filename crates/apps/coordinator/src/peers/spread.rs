//! Gets enough peers to keep or to give something, whichever of them are slow or gone.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use tracing::debug;
use wardround_ledger::NodeId;

use super::Peer;
use super::gossip::Gossip;

const RETRY_PAUSE: std::time::Duration = std::time::Duration::from_millis(100);

/// Calls `send` on the first of `candidates` that seem alive, until `needed` of them have succeeded.
///
/// A transfer to a peer that goes quiet is left running while another starts, since that peer may only be busy.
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
    let mut sending = BTreeSet::<NodeId>::new();
    let mut failed_at = BTreeMap::<NodeId, Instant>::new();
    let mut transfers = FuturesUnordered::new();
    while done.len() < needed {
        let promising = sending.iter().filter(|&&peer| gossip.is_alive(peer)).count();
        let mut idle: Vec<_> = (candidates.iter().copied())
            .filter(|peer| gossip.is_alive(peer.id) && !sending.contains(&peer.id))
            .filter(|peer| !done.contains_key(&peer.id))
            .filter(|peer| failed_at.get(&peer.id).is_none_or(|at| at.elapsed() >= RETRY_PAUSE))
            .collect();
        idle.sort_by_key(|peer| failed_at.get(&peer.id).copied());
        for peer in idle.into_iter().take(needed.saturating_sub(done.len() + promising)) {
            sending.insert(peer.id);
            let transfer = send(peer);
            transfers.push(async move { (peer.id, transfer.await) });
        }
        match timeout(RETRY_PAUSE, transfers.next()).await {
            Ok(Some((peer, result))) => {
                sending.remove(&peer);
                match result {
                    Ok(answer) => _ = done.insert(peer, answer),
                    Err(error) => {
                        debug!("a transfer with node {peer} failed: {error}");
                        failed_at.insert(peer, Instant::now());
                    }
                }
            }
            Ok(None) => tokio::time::sleep(RETRY_PAUSE / 4).await,
            Err(_) => {}
        }
    }
    done.into_values().collect()
}
