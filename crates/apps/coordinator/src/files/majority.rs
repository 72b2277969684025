//! Puts files on the disks of a majority, which must come before any entry that names them.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use wardround_ledger::BootId;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::ClusterConfig;

use super::Files;
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread;
use crate::peers::{FileLabel, Peer};

/// Returns the boots in which a majority of the replicas have all of `files` on disk.
pub async fn keep_on_majority(
    log: &LogView,
    gossip: &Gossip,
    store: &Files,
    files: &[(FileLabel, Bytes)],
) -> io::Result<Vec<BootId>> {
    let here = async {
        for (label, bytes) in files {
            store.keep(*label, bytes.clone()).await?;
        }
        Ok(())
    };
    let elsewhere = async {
        loop {
            let cluster_config = log.ledger().cluster_config().clone();
            tokio::select! {
                storing_nodes = keep_elsewhere(log, gossip, &cluster_config, files) => return Ok(storing_nodes),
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
    files: &[(FileLabel, Bytes)],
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
        storing_nodes.extend(spread(gossip, &others, needed, |peer| keep_at(peer, files)).await);
    }
    storing_nodes
}

async fn keep_at(peer: &Peer, files: &[(FileLabel, Bytes)]) -> io::Result<BootId> {
    let mut boot_ids = BTreeSet::new();
    for (label, bytes) in files {
        boot_ids.insert(peer.keep_file(*label, bytes.clone()).await?);
    }
    boot_ids
        .pop_first()
        .filter(|_| boot_ids.is_empty())
        .ok_or_else(|| io::Error::other("it restarted meanwhile"))
}
