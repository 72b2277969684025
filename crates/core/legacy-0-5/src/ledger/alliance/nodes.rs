//! Which nodes' promises to keep bytes still stand.
//!
//! A node that restarts may have lost its memory and its disk. So a promise names the boot in which it was made,
//! and the log's order decides: an entry before the node's next `Join` is one that it will catch up on, and an
//! entry after it cannot count the old promise.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::ClusterConfig;
use serde::{Deserialize, Serialize};

use crate::ledger::Outcome;
use crate::ledger::alliance::former_replicas::FormerReplicas;

pub type NodeId = u64;

/// One run of one node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootId {
    pub node: NodeId,
    /// Drawn at random at each start, since a counter could be rolled back with the disk.
    pub nonce: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Nodes {
    pub boot_ids: BTreeMap<NodeId, BootId>,
    pub cluster_config: ClusterConfig,
    pub former_replicas: FormerReplicas,
}

/// Shows that a majority of the replicas have some bytes on disk. Only `Nodes::on_majority` makes one.
pub struct OnMajority(());

impl Nodes {
    pub fn boot_id_of(&self, node: NodeId) -> Option<BootId> {
        self.boot_ids.get(&node).copied()
    }

    pub fn join(&mut self, boot_id: BootId, replaces: Option<BootId>) -> Outcome {
        if self.boot_id_of(boot_id.node) == replaces && !self.cluster_config.removed.contains(&boot_id.node) {
            self.boot_ids.insert(boot_id.node, boot_id);
        }
        if self.boot_id_of(boot_id.node) == Some(boot_id) { Outcome::Done } else { Outcome::NoOp }
    }

    /// The nodes of a cluster that is restored from a backup. It has none yet, but those that were removed or revoked
    /// stay shut out.
    pub fn of_a_new_cluster(&self) -> Self {
        let revoked = self.cluster_config.revoking.iter().map(|revocation| revocation.node);
        Self {
            cluster_config: ClusterConfig {
                removed: self.cluster_config.removed.iter().copied().chain(revoked).collect(),
                ..ClusterConfig::default()
            },
            ..Self::default()
        }
    }

    pub fn remove(&mut self, node: NodeId) {
        self.boot_ids.remove(&node);
        self.cluster_config.aggregators.remove(&node);
        self.cluster_config.addresses.remove(&node);
        self.cluster_config.moves.remove(&node);
        self.cluster_config.removed.insert(node);
    }

    pub fn on_majority(&self, storing_nodes: &[BootId]) -> Option<OnMajority> {
        let storing_nodes = self.current(storing_nodes);
        let is_majority =
            |replicas: &BTreeSet<_>| storing_nodes.intersection(replicas).count() > replicas.len() / 2;
        self.cluster_config.electorates().iter().all(is_majority).then_some(OnMajority(()))
    }

    /// Whether a copy would remain after as many failures as the log itself survives. The log survives the loss of every
    /// aggregator, so their copies do not count.
    pub fn outlast_minority(&self, storing_nodes: &[BootId]) -> bool {
        let counts = |node: &NodeId| self.cluster_config.keeps_versions(*node);
        self.current(storing_nodes).into_iter().filter(counts).count() >= self.cluster_config.copies()
    }

    fn current(&self, storing_nodes: &[BootId]) -> BTreeSet<NodeId> {
        storing_nodes
            .iter()
            .filter(|&&boot_id| self.boot_id_of(boot_id.node) == Some(boot_id))
            .map(|boot_id| boot_id.node)
            .collect()
    }
}
