//! Puts files on the disks of a majority, which must come before any entry that names them.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use wardround_ledger::Life;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::Lineup;

use super::Files;
use crate::log::Log;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread;
use crate::peers::{FileLabel, Peer};

/// Returns the lives in which a majority of the replicas have all of `files` on disk.
pub async fn keep_on_majority(
    log: &Log,
    gossip: &Gossip,
    store: &Files,
    files: &[(FileLabel, Bytes)],
) -> io::Result<Vec<Life>> {
    let here = async {
        for (label, bytes) in files {
            store.keep(*label, bytes.clone()).await?;
        }
        Ok(())
    };
    let elsewhere = async {
        loop {
            let lineup = log.ledger().lineup().clone();
            tokio::select! {
                keepers = keep_elsewhere(log, gossip, &lineup, files) => return Ok(keepers),
                () = log.machine.past_revision(lineup.revision) => {}
            }
        }
    };
    let ((), mut keepers) = tokio::try_join!(here, elsewhere).map_err(|error: io::Error| error)?;
    keepers.push(log.life);
    Ok(keepers)
}

async fn keep_elsewhere(
    log: &Log,
    gossip: &Gossip,
    lineup: &Lineup,
    files: &[(FileLabel, Bytes)],
) -> Vec<Life> {
    if is_planted(Bug::OneCopy) && log.ledger().study().is_some() {
        let ledger = log.ledger();
        return lineup.nodes().iter().filter_map(|&id| ledger.life_of(id)).collect();
    }
    let mut keepers: Vec<Life> = Vec::new();
    for replicas in lineup.electorates() {
        let has_it = |id| id == log.life.node || keepers.iter().any(|keeper| keeper.node == id);
        let needed =
            (replicas.len() / 2 + 1).saturating_sub(replicas.iter().filter(|&&id| has_it(id)).count());
        let others: Vec<_> =
            gossip.peers.all().filter(|peer| replicas.contains(&peer.id) && !has_it(peer.id)).collect();
        keepers.extend(spread(gossip, &others, needed, |peer| keep_at(peer, files)).await);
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
