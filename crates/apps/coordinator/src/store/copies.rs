//! Copies models, batches and shares to enough replicas, which must come before any entry that names them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wardround_ledger::{BootId, NodeId};
use wardround_net::StallTimer;
use wardround_protocol::{ClusterConfig, RoundId};

use super::files::{Content, Files};
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread_patiently;
use crate::peers::{FileLabel, Peer, time_to_push};

/// How many replicas must keep something.
#[derive(Clone, Copy)]
pub enum Enough {
    /// One more than may be lost, which does for a round's data. An aggregator's copy does not count.
    ToOutlastAMinority,
    /// A majority, which a version needs. While the replicas change, it is one of the old and one of the new.
    Majority,
}

/// Has this node keep something `here` and enough peers keep it `there`, and returns all their boot ids, its own last.
/// A further peer is asked when one has taken longer than `patience`.
///
/// It gives up only if this node fails to keep it, so drop it when the copies are no longer wanted.
pub async fn keep<'a, F>(
    log: &LogView,
    gossip: &'a Gossip,
    enough: Enough,
    patience: Duration,
    here: impl Future<Output = io::Result<()>>,
    there: impl Fn(&'a Peer) -> F,
) -> io::Result<Vec<BootId>>
where
    F: Future<Output = io::Result<BootId>>,
{
    let copy = async |config: &ClusterConfig| {
        let mut boots: Vec<BootId> = Vec::new();
        for (peers, needed) in enough.among(log, gossip, config) {
            let (have, lack): (Vec<_>, Vec<_>) =
                peers.into_iter().partition(|peer| boots.iter().any(|boot| boot.node == peer.id));
            let needed = needed.saturating_sub(have.len());
            boots.extend(spread_patiently(gossip, &lack, needed, Some(patience), &there).await);
        }
        boots
    };
    let elsewhere = async {
        loop {
            let config = log.ledger().cluster_config().clone();
            tokio::select! {
                boots = copy(&config) => return Ok(boots),
                () = log.past_revision(config.revision) => {}
            }
        }
    };
    let (mut storing_nodes, ()) = tokio::try_join!(elsewhere, here)?;
    storing_nodes.push(log.boot_id);
    Ok(storing_nodes)
}

/// [Keeps](keep) a first model, or one from the archive. It gives up once no peer has got further than before for longer
/// than a push may stall, so transfers that keep breaking do not pass for progress.
pub async fn keep_on_majority_unless_stalled(
    log: &LogView,
    gossip: &Gossip,
    files: &Files,
    label: FileLabel,
    content: Content,
) -> io::Result<Vec<BootId>> {
    let timer = StallTimer::start(time_to_push(content.len() as usize, log.timing) + log.timing.silence());
    let furthest = Arc::new(Mutex::new(BTreeMap::new()));
    let there = async |peer: &Peer| {
        let (id, moving, furthest) = (peer.id, timer.clone(), furthest.clone());
        let on_progress = move |sent| {
            let mut furthest = furthest.lock();
            if furthest.get(&id) < Some(&sent) {
                furthest.insert(id, sent);
                moving.note_progress();
            }
        };
        peer.keep_file(label, &content, on_progress).await
    };
    let here = files.keep(label, content.clone());
    timer.clone().run(keep(log, gossip, Enough::Majority, log.timing.give_up(), here, there)).await?
}

/// The peers that a copy to a majority would be sent to first.
pub fn first_for_a_majority(log: &LogView, gossip: &Gossip) -> BTreeSet<NodeId> {
    let config = log.ledger().cluster_config().clone();
    let first = |(peers, needed): (Vec<&Peer>, usize)| {
        Vec::from_iter(peers.iter().map(|peer| peer.id).filter(|&id| gossip.is_working(id)).take(needed))
    };
    Enough::Majority.among(log, gossip, &config).into_iter().flat_map(first).collect()
}

impl Enough {
    /// Some groups of peers, each with how many of them are needed beside this node.
    fn among<'a>(
        self,
        log: &LogView,
        gossip: &'a Gossip,
        config: &ClusterConfig,
    ) -> Vec<(Vec<&'a Peer>, usize)> {
        let own = log.boot_id.node;
        let majority_of = |replicas: BTreeSet<NodeId>| {
            let peers = gossip.peers.all().filter(|peer| replicas.contains(&peer.id)).collect();
            (peers, replicas.len() / 2 + 1 - usize::from(replicas.contains(&own)))
        };
        match self {
            Self::ToOutlastAMinority => {
                vec![(next_replicas(log, gossip), config.copies() - usize::from(config.keeps_versions(own)))]
            }
            Self::Majority => config.electorates().into_iter().map(majority_of).collect(),
        }
    }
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
