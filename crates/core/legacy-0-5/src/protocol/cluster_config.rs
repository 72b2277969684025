//! Which nodes make up the coordinator, and how each is doing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, NodeAddress};

/// The nodes, as the log has them. It is empty until the cluster has formed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// Grows with each step of each change, and is 0 while the founders are as they were.
    pub revision: u64,
    #[serde(rename = "voters")]
    pub replicas: BTreeSet<u64>,
    pub aggregators: BTreeSet<u64>,
    /// The addresses that an operator gave. Each party reaches the founding nodes as its own kit says.
    pub addresses: BTreeMap<u64, String>,
    /// The addresses to which nodes are about to move. Nobody uses one until its node has been found there.
    pub moves: BTreeMap<u64, String>,
    /// An id is never used again, so that a removed node's kit and disk count for nothing.
    pub removed: BTreeSet<u64>,
    /// One at a time.
    pub change: Option<NodeChange>,
    /// The newcomer has caught up, and the change can no longer be cancelled.
    pub committed: bool,
    /// The replicas that an operator has revoked, in that order. Each is voted out first, and then shut out. They go
    /// ahead of a change that is not committed, since that may wait for hours.
    pub revoking: Vec<NodeRevocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRevocation {
    pub node: u64,
    pub by: Name,
}

/// An order to add a node, to remove one, or with both to replace one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeChange {
    pub add: Option<NodeAddress>,
    pub remove: Option<u64>,
}

impl ClusterConfig {
    pub fn newcomer(&self) -> Option<&NodeAddress> {
        self.change.as_ref()?.add.as_ref()
    }

    /// The revoked replica that is being voted out now.
    pub fn expelled(&self) -> Option<u64> {
        self.revoking.first().filter(|_| !self.committed).map(|revocation| revocation.node)
    }

    /// Whether the leader is going over to the next replicas, and there is no way back.
    pub fn is_changing_over(&self) -> bool {
        self.committed || self.expelled().is_some()
    }

    /// Whether an operator has revoked or removed the node, even if that is not complete.
    pub fn is_unwanted(&self, node: u64) -> bool {
        self.removed.contains(&node) || self.revoking.iter().any(|revocation| revocation.node == node)
    }

    /// Whether the node is among the replicas, or among the next ones if those may be voting already.
    pub fn may_vote(&self, node: u64) -> bool {
        self.electorates().iter().any(|replicas| replicas.contains(&node))
    }

    /// All nodes that follow the log, including one that is joining.
    pub fn nodes(&self) -> BTreeSet<u64> {
        self.replicas
            .iter()
            .chain(&self.aggregators)
            .copied()
            .chain(self.newcomer().map(|new| new.id))
            .collect()
    }

    /// The replicas once the revoked one is voted out, or else once the change is made.
    pub fn next_replicas(&self) -> BTreeSet<u64> {
        if let Some(expelled) = self.expelled() {
            return &self.replicas - &[expelled].into();
        }
        let leaver = self.change.as_ref().and_then(|change| change.remove);
        let newcomer = self.newcomer().filter(|new| new.voter).map(|new| new.id);
        self.replicas.iter().copied().filter(|&id| Some(id) != leaver).chain(newcomer).collect()
    }

    /// Whether the nodes that are `able`, and still wanted, are a majority of each electorate.
    pub fn has_majority_of(&self, able: impl Fn(u64) -> bool) -> bool {
        self.electorates().iter().all(|replicas| {
            replicas.iter().filter(|&&id| able(id) && !self.is_unwanted(id)).count() > replicas.len() / 2
        })
    }

    /// A model is saved once a majority of each of these has it, since either may be voting by then.
    pub fn electorates(&self) -> Vec<BTreeSet<u64>> {
        [self.replicas.clone()]
            .into_iter()
            .chain(self.is_changing_over().then(|| self.next_replicas()))
            .collect()
    }

    /// How many nodes keep each batch: one more than may fail.
    pub fn copies(&self) -> usize {
        self.electorates().iter().map(|replicas| replicas.len().div_ceil(2)).fold(1, usize::max)
    }

    /// Whether the node votes or is about to, and so keeps every version.
    pub fn keeps_versions(&self, node: u64) -> bool {
        self.replicas.contains(&node) || self.newcomer().is_some_and(|new| new.id == node && new.voter)
    }
}
