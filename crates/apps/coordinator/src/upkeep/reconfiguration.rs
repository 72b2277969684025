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
use wardround_protocol::ClusterConfig;
use wardround_replica::Unavailable;

use super::report::Reporter;
use super::{leave, moves};
use crate::files::Files;
use crate::intake::replication::BatchReplication;
use crate::log::Log;
use crate::peers::gossip::Gossip;

/// Carries out changes of nodes while this node leads.
pub struct Reconfiguration {
    pub kit: Kit,
    pub log: Arc<Log>,
    pub gossip: Arc<Gossip>,
    pub files: Files,
    pub replication: BatchReplication,
    pub reporter: Reporter,
}

impl Reconfiguration {
    pub async fn run(&self, term: u64) {
        tokio::join!(self.change_nodes(term), moves::run(&self.log, &self.kit));
    }

    async fn change_nodes(&self, term: u64) {
        loop {
            let cluster_config = self.log.ledger().cluster_config().clone();
            tokio::select! {
                stepped = self.step(term, &cluster_config) => if let Err(trouble) = stepped {
                    info!("the change of nodes is held up: {trouble}");
                },
                () = self.log.machine.past_revision(cluster_config.revision) => continue,
            }
            sleep(self.log.timing.report_interval()).await;
        }
    }

    async fn step(&self, term: u64, cluster_config: &ClusterConfig) -> Result<(), Unavailable> {
        self.log.replica.set_nodes(term, cluster_config.nodes()).await?;
        if cluster_config.change.is_none() && cluster_config.revoking.is_empty() {
            self.log.machine.past_revision(cluster_config.revision).await;
            return Ok(());
        }
        if !cluster_config.is_changing_over() {
            while !self.may_commit(cluster_config).await {
                sleep(self.log.timing.report_interval()).await;
            }
        } else if cluster_config.leaver() == Some(self.log.boot_id.node) {
            leave::hand_over(&self.log, &self.gossip).await;
            return Ok(());
        } else {
            if cluster_config.next_replicas() != cluster_config.replicas {
                self.until_stocked(cluster_config).await;
                self.log.replica.set_voters(term, cluster_config.next_replicas()).await?;
            }
            self.replication.until_safe_and(|| true).await;
        }
        self.log.propose(Command::AdvanceChange { revision: cluster_config.revision }).await.map(drop)
    }

    /// A newcomer is ready only once it has every model. A change that too few could carry out stays open to cancelling.
    async fn may_commit(&self, cluster_config: &ClusterConfig) -> bool {
        let ready: BTreeSet<_> =
            self.reporter.statuses().await.iter().filter(|node| node.ready).map(|node| node.id).collect();
        let replicas = cluster_config.next_replicas();
        cluster_config.newcomer().is_none_or(|new| ready.contains(&new.id))
            && replicas.intersection(&ready).count() > replicas.len() / 2
    }

    /// Waits until a majority of the next replicas has each file that was saved before the commitment.
    async fn until_stocked(&self, cluster_config: &ClusterConfig) {
        let (next, earlier) = (cluster_config.next_replicas(), self.saved_files());
        loop {
            let shelves = self.shelves(&(&cluster_config.replicas | &next)).await;
            let heard_a_majority =
                cluster_config.replicas.iter().filter(|id| shelves.contains_key(id)).count()
                    > cluster_config.replicas.len() / 2;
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
        lists.into_iter().flatten().chain([(self.log.boot_id.node, self.files.on_disk())]).collect()
    }
}
