//! Starts the real coordinator, and keeps what the faults and the checkers need to know of each node.

use std::net::Ipv4Addr;

use axum::Router;
use wardround_coordinator::simulation::{self, Inspector, Observer, RaftStatus};
use wardround_coordinator::{Config, UpkeepConfig};
use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{Applied, BootId, Entry, Ledger, NodeId};

use crate::Promise;
use crate::cast::CERTIFICATE_LIFETIME;
use crate::env::{self, Env};
use crate::platform::disk::MemoryDisk;

#[derive(Default)]
pub struct Node {
    pub disk: MemoryDisk,
    /// Earlier states of the disk, to which it can be rolled back.
    pub backups: Vec<MemoryDisk>,
    /// From losing the disk's contents until the node has made that good. The node itself cannot tell.
    pub is_damaged: bool,
    /// How often the disk was wiped or rolled back, or lost a file.
    pub losses: u32,
    /// `None` while it is down.
    pub process: Option<Process>,
}

/// One boot of a node.
pub struct Process {
    pub inspector: Inspector,
    pub router: Router,
    /// The digest of its ledger, once it has applied an entry or restored a snapshot.
    pub ledger: Option<Digest>,
}

struct Reporter(NodeId);

/// Starts the node on the current runtime.
pub fn start(id: NodeId) {
    let config = env::with(|env| Config {
        kit: env.cast.node_kits[&id].clone(),
        disk: env.node(id).disk.mount(),
        listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
        monitor: None,
        trust_disk: false,
        validate: None,
        certificate_lifetime: CERTIFICATE_LIFETIME,
        upkeep: UpkeepConfig::default(),
    });
    let stopped = move |why| {
        env::with(|env| {
            if !env.node(id).disk.has_failed() {
                env.violate(Promise::NoPanic, format!("node {id} stopped: {why}"));
            }
        });
    };
    match simulation::start(config, Box::new(Reporter(id))) {
        Ok((inspector, running)) => {
            tokio::spawn(async move { stopped(format!("{:?}", running.await)) });
            let process = Process { router: inspector.router(), inspector, ledger: None };
            env::with(|env| env.node(id).process = Some(process));
        }
        Err(error) => stopped(format!("{error:?}")),
    }
}

impl Node {
    pub fn boot_id(&self) -> Option<BootId> {
        self.process.as_ref().map(|process| process.inspector.boot_id())
    }

    pub fn is_ready(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.inspector.is_ready())
    }

    pub fn back_up(&mut self) {
        self.backups.push(self.disk.after_power_cut());
    }
}

impl Env {
    /// Notes which nodes have made good the loss of their disks.
    pub fn note_repairs(&mut self) {
        let files = || self.log.ledger.study().into_iter().flat_map(|study| study.files());
        for node in self.nodes.values_mut().filter(|node| node.is_damaged && node.is_ready()) {
            node.is_damaged = !files().all(|hash| node.disk.durable_model(&hash).is_some());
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

    fn raft_statuses(&self) -> impl Iterator<Item = RaftStatus> {
        self.nodes.values().filter_map(|node| Some(node.process.as_ref()?.inspector.raft_status()))
    }
}

impl Observer for Reporter {
    fn applied(&self, index: u64, entry: Entry, applied: &Applied, ledger: &Ledger) {
        env::with(|env| env.node_applied(self.0, index, entry, applied, ledger));
    }

    fn restored(&self, ledger: &Ledger) {
        env::with(|env| env.node_restored(self.0, ledger));
    }
}
