//! Gets enough peers to keep or to give something, whichever of them are slow or gone.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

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
/// A peer that has stepped aside, or to which the link is bad, is called last, and is not counted on.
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
    spread_patiently(gossip, candidates, needed, Some(gossip.peers.timing().give_up()), send).await
}

/// Like [`spread`], for transfers that may take as long as `patience`, or any time without it.
pub async fn spread_patiently<'a, T, F>(
    gossip: &Gossip,
    candidates: &[&'a Peer],
    needed: usize,
    patience: Option<Duration>,
    send: impl Fn(&'a Peer) -> F,
) -> Vec<T>
where
    F: Future<Output = io::Result<T>>,
{
    let mut done = BTreeMap::<NodeId, T>::new();
    // For each transfer under way, the time until which it is counted on.
    let mut sending = BTreeMap::<NodeId, Option<Instant>>::new();
    let mut retry_at = BTreeMap::<NodeId, Instant>::new();
    let mut transfers = FuturesUnordered::new();
    let mut reports = gossip.changes();
    while done.len() < needed {
        let now = Instant::now();
        let next_look =
            retry_at.values().chain(sending.values().flatten()).copied().filter(|at| *at > now).min();
        let dependable = dependable(gossip, candidates, needed);
        let promising = sending
            .iter()
            .filter(|&(peer, &until)| dependable.contains(peer) && until.is_none_or(|until| now < until))
            .count();
        let mut idle: Vec<_> = (candidates.iter().copied())
            .filter(|peer| gossip.is_alive(peer.id) && !sending.contains_key(&peer.id))
            .filter(|peer| !done.contains_key(&peer.id))
            .filter(|peer| retry_at.get(&peer.id).is_none_or(|at| *at <= now))
            .collect();
        idle.sort_by_key(|peer| (retry_at.get(&peer.id).copied(), !dependable.contains(&peer.id)));
        for peer in idle.into_iter().take(needed.saturating_sub(done.len() + promising)) {
            sending.insert(peer.id, patience.map(|patience| now + patience));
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

/// The candidates that work, less those to which this node's calls get nowhere. A link between two followers may carry
/// reports but no transfers, and neither of them steps aside for that.
///
/// If fewer than `needed` links are prompt, this node's own is probably full, and further transfers would only fill it more.
fn dependable(gossip: &Gossip, candidates: &[&Peer], needed: usize) -> BTreeSet<NodeId> {
    let working = candidates.iter().filter(|peer| gossip.is_working(peer.id));
    let mut links: Vec<_> = working.map(|peer| (peer.id, gossip.vitals.calls_to(peer.id))).collect();
    if links.iter().filter(|(_, lag)| lag.ratio <= 1.0).count() >= needed {
        links.retain(|(_, lag)| lag.waited < gossip.peers.timing().failover());
    }
    links.into_iter().map(|(peer, _)| peer).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::pending;
    use std::sync::Arc;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};
    use wardround_identity::{NodeAddress, Root, Terms};
    use wardround_samples::Maker;

    use super::*;
    use crate::peers::vitals::Probe;
    use crate::peers::{Peers, Report};

    /// Node 1 of three makes two copies in turn, while its links to the `stalled` peers carry only reports. Returns
    /// whom it calls within ten seconds.
    async fn called_beside(stalled: &[NodeId]) -> Vec<NodeId> {
        let address = |id| NodeAddress { id, url: format!("https://node-{id}"), voter: true };
        let kit = Root::generate((1..=3).map(address).collect()).node_kit(1, &Terms::default());
        let gossip = Gossip::new(Peers::new(&kit, 1, Arc::default()));
        let mut report: Report = Maker::default().make();
        report.status.sickness = None;
        let reporting = async {
            loop {
                [2, 3].into_iter().for_each(|peer| gossip.pretend_to_hear(peer, report.clone()));
                sleep(gossip.peers.timing().report_interval()).await;
            }
        };
        let echo = |&peer| gossip.vitals.time(peer, Probe::Echo, pending::<io::Result<()>>());
        let (peers, called) = (Vec::from_iter(gossip.peers.all()), RefCell::new(Vec::new()));
        let send = async |peer: &Peer| {
            called.borrow_mut().push(peer.id);
            if stalled.contains(&peer.id) { pending().await } else { Ok(()) }
        };
        let copying = async {
            for _ in 0..2 {
                spread(&gossip, &peers, 1, &send).await;
            }
        };
        let all = async { tokio::join!(biased; reporting, join_all(stalled.iter().map(echo)), copying) };
        _ = timeout(Duration::from_secs(10), all).await;
        called.take()
    }

    #[tokio::test(start_paused = true)]
    async fn copies_go_round_a_link_that_carries_only_reports() {
        assert_eq!(called_beside(&[]).await, [2, 2]);
        assert_eq!(called_beside(&[2]).await, [2, 3, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_whose_links_are_all_full_makes_no_further_copy() {
        assert_eq!(called_beside(&[2, 3]).await, [2]);
    }
}
