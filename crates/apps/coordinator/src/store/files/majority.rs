//! Puts a first model, or one from the archive, on the disks of a majority, which must come before any entry that names it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_ledger::{BootId, NodeId};
use wardround_net::StallTimer;
use wardround_protocol::ClusterConfig;

use super::{Content, Files};
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread;
use crate::peers::{FileLabel, Peer, time_to_push};

/// Is told how many of a file's bytes a peer has, or has been sent.
type OnProgress = Arc<dyn Fn(NodeId, usize) + Send + Sync>;

/// Returns the boots in which a majority of the replicas have the file on disk.
/// It gives up once no peer has got further than before for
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
    timer.run(keep(log, gossip, store, &(label, content), Arc::new(on_progress))).await?
}

async fn keep(
    log: &LogView,
    gossip: &Gossip,
    store: &Files,
    file: &(FileLabel, Content),
    on_progress: OnProgress,
) -> io::Result<Vec<BootId>> {
    let here = store.keep(file.0, file.1.clone());
    let elsewhere = async {
        loop {
            let cluster_config = log.ledger().cluster_config().clone();
            tokio::select! {
                storing_nodes = keep_elsewhere(log, gossip, &cluster_config, file, &on_progress) => return Ok(storing_nodes),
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
    file: &(FileLabel, Content),
    on_progress: &OnProgress,
) -> Vec<BootId> {
    let mut storing_nodes: Vec<BootId> = Vec::new();
    for replicas in cluster_config.electorates() {
        let has_it =
            |id| id == log.boot_id.node || storing_nodes.iter().any(|storing_node| storing_node.node == id);
        let needed =
            (replicas.len() / 2 + 1).saturating_sub(replicas.iter().filter(|&&id| has_it(id)).count());
        let others: Vec<_> =
            gossip.peers.all().filter(|peer| replicas.contains(&peer.id) && !has_it(peer.id)).collect();
        storing_nodes.extend(spread(gossip, &others, needed, |peer| keep_at(peer, file, on_progress)).await);
    }
    storing_nodes
}

async fn keep_at(peer: &Peer, file: &(FileLabel, Content), on_progress: &OnProgress) -> io::Result<BootId> {
    let (id, on_progress) = (peer.id, on_progress.clone());
    peer.keep_file(file.0, &file.1, move |sent| on_progress(id, sent)).await
}
