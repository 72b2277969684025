//! Puts files on the disks of a majority, which must come before any entry that names them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use wardround_ledger::{BootId, NodeId};
use wardround_net::StallTimer;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::ClusterConfig;

use super::{Content, Files};
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread;
use crate::peers::{FileLabel, Peer, time_to_push};

/// Is told how many of a file's bytes a peer has, or has been sent.
type OnProgress = Arc<dyn Fn(NodeId, usize) + Send + Sync>;

/// Returns the boots in which a majority of the replicas have all of `files` on disk. It never gives up.
pub async fn keep_on_majority(
    log: &LogView,
    gossip: &Gossip,
    store: &Files,
    files: &[(FileLabel, Bytes)],
) -> io::Result<Vec<BootId>> {
    let mut contents = Vec::new();
    for (label, bytes) in files {
        contents.push((*label, Content::of(bytes.clone()).await?));
    }
    keep_contents_on_majority(log, gossip, store, &contents).await
}

/// Like [`keep_on_majority`], for files that need not be in memory, such as those from [`Files::create`].
pub async fn keep_contents_on_majority(
    log: &LogView,
    gossip: &Gossip,
    store: &Files,
    files: &[(FileLabel, Content)],
) -> io::Result<Vec<BootId>> {
    keep(log, gossip, store, files, Arc::new(|_, _| {})).await
}

/// Like [`keep_on_majority`], for a caller that is waiting. It gives up once no peer has got further than before for
/// longer than a push may stall, so transfers that keep breaking do not pass for progress.
pub async fn keep_on_majority_unless_stalled(
    log: &LogView,
    gossip: &Gossip,
    store: &Files,
    label: FileLabel,
    content: Content,
) -> io::Result<Vec<BootId>> {
    let timer = StallTimer::start(time_to_push(content.len() as usize, log.timing) + log.timing.silence());
    let (moving, furthest) = (timer.clone(), Mutex::new(BTreeMap::new()));
    let on_progress = move |peer, sent| {
        let mut furthest = furthest.lock();
        if furthest.get(&peer) < Some(&sent) {
            furthest.insert(peer, sent);
            moving.note_progress();
        }
    };
    timer.run(keep(log, gossip, store, &[(label, content)], Arc::new(on_progress))).await?
}

async fn keep(
    log: &LogView,
    gossip: &Gossip,
    store: &Files,
    files: &[(FileLabel, Content)],
    on_progress: OnProgress,
) -> io::Result<Vec<BootId>> {
    let here = async {
        for (label, content) in files {
            store.keep(*label, content.clone()).await?;
        }
        Ok(())
    };
    let elsewhere = async {
        loop {
            let cluster_config = log.ledger().cluster_config().clone();
            tokio::select! {
                storing_nodes = keep_elsewhere(log, gossip, &cluster_config, files, &on_progress) => return Ok(storing_nodes),
                () = log.past_revision(cluster_config.revision) => {}
            }
        }
    };
    let ((), mut storing_nodes) = tokio::try_join!(here, elsewhere).map_err(|error: io::Error| error)?;
    storing_nodes.push(log.boot_id);
    Ok(storing_nodes)
}

async fn keep_elsewhere(
    log: &LogView,
    gossip: &Gossip,
    cluster_config: &ClusterConfig,
    files: &[(FileLabel, Content)],
    on_progress: &OnProgress,
) -> Vec<BootId> {
    if is_planted(Bug::OneCopy) && log.ledger().studies().iter().next().is_some() {
        let ledger = log.ledger();
        return cluster_config.nodes().iter().filter_map(|&id| ledger.boot_id_of(id)).collect();
    }
    let mut storing_nodes: Vec<BootId> = Vec::new();
    for replicas in cluster_config.electorates() {
        let has_it =
            |id| id == log.boot_id.node || storing_nodes.iter().any(|storing_node| storing_node.node == id);
        let needed =
            (replicas.len() / 2 + 1).saturating_sub(replicas.iter().filter(|&&id| has_it(id)).count());
        let others: Vec<_> =
            gossip.peers.all().filter(|peer| replicas.contains(&peer.id) && !has_it(peer.id)).collect();
        storing_nodes.extend(spread(gossip, &others, needed, |peer| keep_at(peer, files, on_progress)).await);
    }
    storing_nodes
}

async fn keep_at(
    peer: &Peer,
    files: &[(FileLabel, Content)],
    on_progress: &OnProgress,
) -> io::Result<BootId> {
    let mut boot_ids = BTreeSet::new();
    for (label, content) in files {
        let (id, on_progress) = (peer.id, on_progress.clone());
        boot_ids.insert(peer.keep_file(*label, content, move |sent| on_progress(id, sent)).await?);
    }
    boot_ids
        .pop_first()
        .filter(|_| boot_ids.is_empty())
        .ok_or_else(|| io::Error::other("it restarted meanwhile"))
}
