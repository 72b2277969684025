//! What the faults and the checkers need to know of each node.

use std::collections::BTreeSet;

use axum::Router;
use wardround_coordinator::simulation::{Inspector, RaftStatus};
use wardround_identity::{Digest, Kit};
use wardround_ledger::{BootId, NodeId};

use super::{Env, Party};
use crate::platform::disk::MemoryDisk;

#[derive(Default)]
pub struct Node {
    pub disk: MemoryDisk,
    /// The machine's memory, which holds the log's witness and outlasts only a crash of the program.
    pub memory: MemoryDisk,
    /// The operator's word on the disk, for the next start.
    pub trust_disk: bool,
    /// Whether the machine has lost its memory since the node was last ready.
    pub has_lost_power: bool,
    /// A newcomer that has never been ready may have no log yet.
    pub was_ever_ready: bool,
    /// Earlier states of the disk, to which it can be rolled back.
    pub backups: Vec<MemoryDisk>,
    /// From losing the disk's contents until the node has made that good. The node itself cannot tell.
    pub is_damaged: bool,
    /// How often the disk was wiped or rolled back, or lost a file.
    pub losses: u32,
    /// The files that a script has taken from the disk. The node is excused for these alone.
    pub lost_files: Vec<Digest>,
    /// `None` while it is down.
    pub process: Option<Process>,
}

/// One boot of a node.
pub struct Process {
    pub inspector: Inspector,
    pub router: Router,
    pub kit: Kit,
    /// The digest of its ledger, once it has applied an entry or restored a snapshot.
    pub ledger: Option<Digest>,
    /// How many audit lines that ledger has written.
    pub audit_lines: u64,
}

impl Node {
    pub fn boot_id(&self) -> Option<BootId> {
        self.process.as_ref().map(|process| process.inspector.boot_id())
    }

    pub fn is_ready(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.inspector.is_ready())
    }

    pub fn lose_memory(&mut self) {
        (self.memory, self.has_lost_power) = (MemoryDisk::default(), true);
    }

    pub fn back_up(&mut self) {
        self.backups.push(self.disk.after_power_cut());
    }
}

impl Env {
    pub fn process(&self, party: Party) -> Option<&Process> {
        let Party::Node(id) = party else { return None };
        self.nodes.get(&id)?.process.as_ref()
    }

    /// The nodes that vote, by the log. It is empty until the cluster has formed.
    pub fn replicas(&self) -> &BTreeSet<NodeId> {
        &self.log.ledger.cluster_config().replicas
    }

    /// The replicas and the aggregators.
    pub fn members(&self) -> BTreeSet<NodeId> {
        self.replicas() | &self.log.ledger.cluster_config().aggregators
    }

    pub fn some_member(&mut self) -> NodeId {
        let members = Vec::from_iter(self.members());
        members[self.draw(0..members.len() as u64) as usize]
    }

    /// How many replicas may fail.
    pub fn minority(&self) -> usize {
        self.replicas().len().saturating_sub(1) / 2
    }

    /// Notes which nodes have made good the loss of their disks. An aggregator owes no copies of the saved files.
    pub fn note_repairs(&mut self) {
        self.nodes
            .values_mut()
            .filter(|node| node.is_ready())
            .for_each(|node| (node.has_lost_power, node.was_ever_ready) = (false, true));
        let ledger = &self.log.ledger;
        let files = || ledger.studies().files();
        for (id, node) in self.nodes.iter_mut().filter(|(_, node)| node.is_damaged && node.is_ready()) {
            let is_whole = files().all(|hash| node.disk.durable_model(&hash).is_some());
            node.is_damaged = !is_whole && !ledger.cluster_config().aggregators.contains(id);
        }
    }

    /// The node that leads a majority, if any does.
    pub fn leader(&self) -> Option<NodeId> {
        let leading = self.raft_statuses().filter(|status| status.is_leader && status.in_touch);
        leading.max_by_key(|status| status.term)?.leader
    }

    /// Whether some node knows of a leader of a later term.
    pub fn is_superseded(&self, term: u64) -> bool {
        self.raft_statuses().any(|status| status.leader.is_some() && status.term > term)
    }

    pub fn raft_statuses(&self) -> impl Iterator<Item = RaftStatus> {
        self.nodes.values().filter_map(|node| Some(node.process.as_ref()?.inspector.raft_status()))
    }
}
