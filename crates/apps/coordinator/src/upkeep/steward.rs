//! The leader's part in a change of nodes. It keeps nothing, so the next leader takes a change up where it stands.
//!
//! The newcomer first follows the log, and fetches every model. Then the ledger commits to the change, and from there on
//! saves models on the next replicas too. Once those also have the older ones, Raft goes over to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::sleep;
use tracing::info;
use wardround_identity::{Digest, Kit};
use wardround_ledger::{Command, NodeId};
use wardround_protocol::Lineup;
use wardround_replica::Unavailable;

use super::report::Reporter;
use super::{leave, moves};
use crate::files::Files;
use crate::intake::custody::Custody;
use crate::log::Log;
use crate::peers::gossip::Gossip;

/// Carries out changes of nodes while this node leads.
pub struct Steward {
    pub kit: Kit,
    pub log: Arc<Log>,
    pub gossip: Arc<Gossip>,
    pub files: Files,
    pub custody: Custody,
    pub reporter: Reporter,
}

impl Steward {
    pub async fn run(&self, term: u64) {
        tokio::join!(self.change_nodes(term), moves::run(&self.log, &self.kit));
    }

    async fn change_nodes(&self, term: u64) {
        loop {
            let lineup = self.log.ledger().lineup().clone();
            tokio::select! {
                stepped = self.step(term, &lineup) => if let Err(trouble) = stepped {
                    info!("the change of nodes is held up: {trouble}");
                },
                () = self.log.machine.past_revision(lineup.revision) => continue,
            }
            sleep(self.log.timing.report_interval()).await;
        }
    }

    async fn step(&self, term: u64, lineup: &Lineup) -> Result<(), Unavailable> {
        self.log.replica.set_nodes(term, lineup.nodes()).await?;
        if lineup.change.is_none() {
            self.log.machine.past_revision(lineup.revision).await;
            return Ok(());
        }
        if !lineup.committed {
            while !self.may_commit(lineup).await {
                sleep(self.log.timing.report_interval()).await;
            }
        } else if lineup.leaver() == Some(self.log.life.node) {
            leave::hand_over(&self.log, &self.gossip).await;
            return Ok(());
        } else {
            if lineup.next_replicas() != lineup.replicas {
                self.until_stocked(lineup).await;
                self.log.replica.set_voters(term, lineup.next_replicas()).await?;
            }
            self.custody.until_safe_and(|| true).await;
        }
        self.log.propose(Command::AdvanceChange { revision: lineup.revision }).await.map(drop)
    }

    /// A newcomer is ready only once it has every model. A change that too few could carry out stays open to cancelling.
    async fn may_commit(&self, lineup: &Lineup) -> bool {
        let ready: BTreeSet<_> =
            self.reporter.statuses().await.iter().filter(|node| node.ready).map(|node| node.id).collect();
        let replicas = lineup.next_replicas();
        lineup.newcomer().is_none_or(|new| ready.contains(&new.id))
            && replicas.intersection(&ready).count() > replicas.len() / 2
    }

    /// Until a majority of the next replicas has each file that was saved before the commitment.
    async fn until_stocked(&self, lineup: &Lineup) {
        let (next, earlier) = (lineup.next_replicas(), self.saved_files());
        loop {
            let shelves = self.shelves(&(&lineup.replicas | &next)).await;
            let heard_a_majority = lineup.replicas.iter().filter(|id| shelves.contains_key(id)).count()
                > lineup.replicas.len() / 2;
            let is_safe = |file: &Digest| {
                let holders: BTreeSet<_> =
                    shelves.iter().filter(|(_, files)| files.contains(file)).map(|(&id, _)| id).collect();
                // One that is lost already must not keep a dead node from being replaced.
                holders.intersection(&next).count() > next.len() / 2
                    || (holders.is_empty() && heard_a_majority)
            };
            if earlier.intersection(&self.saved_files()).all(is_safe) {
                return;
            }
            sleep(self.log.timing.report_interval()).await;
        }
    }

    fn saved_files(&self) -> BTreeSet<Digest> {
        self.log.ledger().studies().files().collect()
    }

    /// The files of this node, and of those among `nodes` that answer.
    async fn shelves(&self, nodes: &BTreeSet<NodeId>) -> BTreeMap<NodeId, BTreeSet<Digest>> {
        let peers = self.gossip.live_peers().filter(|peer| nodes.contains(&peer.id));
        let lists = join_all(
            peers.map(|peer| async { Some((peer.id, peer.files().await.ok()?.into_iter().collect())) }),
        )
        .await;
        lists.into_iter().flatten().chain([(self.log.life.node, self.files.on_disk())]).collect()
    }
}
