//! Puts files on the disks of a majority, which must come before any entry that names them.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use wardround_ledger::Life;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::Lineup;

use super::spread::spread;
use super::{FileLabel, Peer};
use crate::node::Node;

/// Returns the lives in which a majority of the replicas have all of `files` on disk.
pub async fn keep_on_majority(node: &Node, files: &[(FileLabel, Bytes)]) -> io::Result<Vec<Life>> {
    let here = async {
        for (label, bytes) in files {
            node.files.keep(*label, bytes.clone()).await?;
        }
        Ok(())
    };
    let elsewhere = async {
        loop {
            let lineup = node.ledger().lineup().clone();
            tokio::select! {
                keepers = keep_elsewhere(node, &lineup, files) => return Ok(keepers),
                () = node.machine.past_revision(lineup.revision) => {}
            }
        }
    };
    let ((), mut keepers) = tokio::try_join!(here, elsewhere).map_err(|error: io::Error| error)?;
    keepers.push(node.life);
    Ok(keepers)
}

async fn keep_elsewhere(node: &Node, lineup: &Lineup, files: &[(FileLabel, Bytes)]) -> Vec<Life> {
    if is_planted(Bug::OneCopy) && node.ledger().study().is_some() {
        let ledger = node.ledger();
        return lineup.nodes().iter().filter_map(|&id| ledger.life_of(id)).collect();
    }
    let mut keepers: Vec<Life> = Vec::new();
    for replicas in lineup.electorates() {
        let has_it = |id| id == node.life.node || keepers.iter().any(|keeper| keeper.node == id);
        let needed =
            (replicas.len() / 2 + 1).saturating_sub(replicas.iter().filter(|&&id| has_it(id)).count());
        let others: Vec<_> =
            node.peers.all().filter(|peer| replicas.contains(&peer.id) && !has_it(peer.id)).collect();
        keepers.extend(spread(node, &others, needed, |peer| keep_at(peer, files)).await);
    }
    keepers
}

async fn keep_at(peer: &Peer, files: &[(FileLabel, Bytes)]) -> io::Result<Life> {
    let mut lives = BTreeSet::new();
    for (label, bytes) in files {
        lives.insert(peer.keep_file(*label, bytes.clone()).await?);
    }
    lives.pop_first().filter(|_| lives.is_empty()).ok_or_else(|| io::Error::other("it restarted meanwhile"))
}
