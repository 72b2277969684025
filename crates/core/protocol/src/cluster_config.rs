//! Which nodes make up the coordinator, and how each is doing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, NodeAddress, Role, Time};
use wardround_planted::{Bug, is_planted};

use crate::release::Supported;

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

/// What a node says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: u64,
    pub release: String,
    /// The formats in which that release can run the cluster.
    pub formats: Supported,
    /// The key epoch of the cluster key that the node uses.
    pub key_epoch: u32,
    /// Whether the node serves, votes if it should, and has its share of what is kept, so that another node may be
    /// stopped.
    pub ready: bool,
    /// Whether the node is being stopped or removed.
    pub leaving: bool,
    /// Why it has stepped aside, if it has.
    pub sickness: Option<crate::Sickness>,
    pub free_bytes: Option<u64>,
    /// How many more versions like the newest fit. An aggregator keeps only one.
    pub versions_left: Option<u64>,
    pub low_on_space: bool,
}

/// What nodes and commands say while [`Recovery::unfounded`] holds.
pub const UNFOUNDED: &str = "every replica's data folder is empty, and only an operator founds a cluster. If these nodes \
    have never had one, run `wardround cluster found`. Otherwise mount their volumes and restart them, or restore a backup";

/// What keeps a node that has restarted from taking part again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub node: u64,
    /// The silent replicas that it must hear first, in case its own disk is old. Empty once it has heard enough.
    pub waiting_for: Vec<u64>,
    /// The replicas that it cannot hear because their data folders and its own belong to different clusters.
    #[serde(default)]
    pub foreign: Vec<u64>,
    /// The nodes whose kits record that the log went further than any log that this node has heard of.
    #[serde(default)]
    pub kits_ahead: Vec<u64>,
    /// The nodes, of a majority with empty folders, whose kits cannot show that the other logs lack nothing.
    #[serde(default)]
    pub kits_unsure: Vec<u64>,
    /// The nodes whose kits have served another cluster than that of the data folders, or have a damaged milestone.
    #[serde(default)]
    pub kits_foreign: Vec<u64>,
    /// Whether every folder is empty, and no operator has asked for a new cluster.
    #[serde(default)]
    pub unfounded: bool,
    /// The replicas, as far as it knows.
    #[serde(default)]
    pub replicas: Vec<u64>,
    /// The files that it does not have, although it has tried to fetch what it needs.
    #[serde(default)]
    pub lacks: Vec<NewestFile>,
}

/// What the latest whole backup lacks. A backup's own audit lines and checkpoints never count, so an idle cluster's stays current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// When the latest was taken, of those that have reported their end.
    pub taken_at: Option<Time>,
    /// Since when there have been audit lines that it lacks.
    pub behind_since: Option<Time>,
    /// How many audit lines a backup needs in order to lack nothing.
    pub lines_due: u64,
    /// How many it needs in order to lack only refusals, and the course of the rounds under way.
    pub urgent_lines: u64,
}

/// A member whom a node's kit lists as revoked, although no operator of this cluster has revoked it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedInKit {
    pub node: u64,
    pub role: Role,
    pub name: Name,
}

/// A file that a study needs for its next round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewestFile {
    pub study: Name,
    pub version: u64,
    /// Otherwise it is that version's model.
    pub is_optimizer_state: bool,
    /// Also its name in a node's folder `models`.
    pub hash: Digest,
}

impl fmt::Display for NewestFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { study, version, is_optimizer_state, hash } = self;
        let part = if *is_optimizer_state { "the optimizer's state for " } else { "" };
        write!(f, "{part}version {version} of {study} (file {hash})")
    }
}

/// One node's view of them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The format in which the cluster works, or `None` until it has formed.
    pub format: Option<u32>,
    pub cluster_config: ClusterConfig,
    pub leader: Option<u64>,
    /// Those that answer.
    pub nodes: Vec<NodeStatus>,
    /// For each study that has archived versions, the version that archiving has reached. An operator may have
    /// kept some earlier ones on the nodes.
    pub archived_before: BTreeMap<Name, u64>,
}

impl ClusterStatus {}

impl ClusterConfig {
    pub fn newcomer(&self) -> Option<&NodeAddress> {
        self.change.as_ref()?.add.as_ref()
    }

    /// The revoked replica that is being voted out now.
    pub fn expelled(&self) -> Option<u64> {
        self.revoking.first().filter(|_| !self.committed).map(|revocation| revocation.node)
    }

    /// Whether the leader is going over to the [next replicas](Self::next_replicas), and there is no way back.
    pub fn is_changing_over(&self) -> bool {
        self.committed || self.expelled().is_some()
    }

    /// The node that is on its way out, once that is certain.
    pub fn leaver(&self) -> Option<u64> {
        self.expelled().or(self.change.as_ref().filter(|_| self.committed).and_then(|change| change.remove))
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
        if is_planted(Bug::BatchWithoutCopies) {
            return 1;
        }
        self.electorates().iter().map(|replicas| replicas.len().div_ceil(2)).fold(1, usize::max)
    }

    /// Whether the node votes or is about to, and so keeps every version.
    pub fn keeps_versions(&self, node: u64) -> bool {
        self.replicas.contains(&node) || self.newcomer().is_some_and(|new| new.id == node && new.voter)
    }

    /// Brings a kit's list up to date. Nobody is sent to a newcomer before it has joined.
    pub fn update(&self, known: &[NodeAddress]) -> Vec<NodeAddress> {
        if self.revision == 0 {
            return known.to_vec();
        }
        let mut urls: BTreeMap<_, _> = known.iter().map(|node| (node.id, &node.url)).collect();
        urls.extend(self.addresses.iter().map(|(&id, url)| (id, url)));
        let address = |(id, url): (u64, &String)| NodeAddress {
            id,
            url: url.clone(),
            voter: self.replicas.contains(&id),
        };
        urls.into_iter().filter(|(id, _)| !self.removed.contains(id)).map(address).collect()
    }
}
