//! The order in which a node starts: it opens its store, passes the recovery gate, and only then runs Raft.

use std::convert::Infallible;
use std::sync::Arc;

use openraft::SnapshotPolicy;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use wardround_disk::Disk;

use crate::applier::{Applier, Raft};
use crate::arrivals::{self, Arrival};
use crate::codec::decode;
use crate::machine::ByteMachine;
use crate::node::Node;
use crate::peers::transport::Transport;
use crate::proposals::{self, Proposal};
use crate::store::LogStore;
use crate::timers::Timers;
use crate::{Error, compaction, monitor};

/// What only the running node holds.
pub(crate) struct Parts {
    pub disk: Disk,
    pub witness: Option<Disk>,
    pub machine: Arc<dyn ByteMachine>,
    pub owner: Handle,
    pub queue: mpsc::Receiver<Proposal>,
    pub snapshots: mpsc::Receiver<Arrival>,
}

impl Node {
    /// Runs until it fails or is dropped. Its tasks end with the runtime.
    pub async fn run(self: &Arc<Self>, parts: Parts) -> Result<Infallible, Error> {
        tokio::spawn(proposals::run(self.clone(), parts.queue));
        self.config.check()?;
        let (store, _writer) =
            LogStore::open(parts.disk, parts.witness, &self.config, self.failure.clone()).await?;
        if let Ok(stored) = decode(&store.incarnations()) {
            self.link.learn(&stored).map_err(|_| Error::Replaced)?;
        }
        let store = self.store.get_or_init(|| store);
        self.pass_gate(store, &parts.machine).await?;
        let raft = self.start_raft(store, parts.machine.clone(), parts.owner.clone()).await?;
        let raft = self.raft.get_or_init(|| raft);

        tokio::spawn(monitor::finish_recovery(self.clone(), store.clone()));
        tokio::select! {
            error = monitor::run(self, raft, store) => Err(error),
            Err(fatal) = compaction::run(raft.clone(), store.clone(), &self.compaction_requests, self.config.timers) => {
                Err(Error::Raft(fatal.to_string()))
            }
            error = arrivals::run(parts.snapshots, &parts.machine, &parts.owner) => Err(error),
            never = self.gate.keep_watch(&self.link, store, &parts.machine) => never,
        }
    }

    async fn pass_gate(&self, store: &LogStore, machine: &Arc<dyn ByteMachine>) -> Result<(), Error> {
        let waiting_for = |silent| {
            self.status
                .send_if_modified(|now| std::mem::replace(&mut now.waiting_for, silent) != now.waiting_for);
        };
        self.gate.pass(&self.link, store, machine, waiting_for).await
    }

    async fn start_raft(
        &self,
        store: &LogStore,
        machine: Arc<dyn ByteMachine>,
        owner: Handle,
    ) -> Result<Raft, Error> {
        let applier = Applier {
            machine,
            store: store.clone(),
            owner,
            reached: Default::default(),
            applied_index: self.applied_index.clone(),
            failure: self.failure.clone(),
        };
        let timers = self.config.timers;
        let transport = Transport {
            link: self.link.clone(),
            store: store.clone(),
            timers,
            election_timer: self.election_timer.clone(),
        };
        let raft =
            Raft::new(self.config.id, Arc::new(raft_config(timers)), transport, store.clone(), applier).await;
        raft.map_err(|fatal| Error::Raft(fatal.to_string()))
    }
}

fn raft_config(timers: Timers) -> openraft::Config {
    openraft::Config {
        cluster_name: "wardround".to_owned(),
        heartbeat_interval: timers.heartbeat_interval().as_millis() as u64,
        backoff: Some("50ms".to_owned()),
        // `elections` decides when to stand. The longest timeout still sets the lease that `lease` overrules.
        enable_elect: false,
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        election_timeout_min: timers.lease().as_millis() as u64,
        election_timeout_max: timers.proposing().as_millis() as u64,
        // The gate makes it safe for a follower's log to go backwards.
        allow_log_reversion: Some(true),
        // Proposers bound the backlog, and a slow machine must not hold heartbeats up.
        enable_unbounded_state_machine_buffer: Some(true),
        // `compaction` decides when to snapshot and to purge.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Default::default()
    }
}
