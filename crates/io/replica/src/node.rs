//! One life of a node: its parts, and the order in which they start and stop.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};

use openraft::SnapshotPolicy;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use wardround_disk::Disk;

use crate::applier::Applier;
use crate::elections::ElectionTimer;
use crate::error::Failure;
use crate::machine::ByteMachine;
use crate::monitor::{self, Contact};
use crate::peers::link::Link;
use crate::peers::transport::Transport;
use crate::proposals::{self, Proposal};
use crate::recovery::gate::Gate;
use crate::store::Store;
use crate::timers::Timers;
use crate::types::Raft;
use crate::{Config, Error, Network, Status, compaction};

/// What a replica's tasks share. It holds neither the disk nor the machine, so both are let go at shutdown.
pub(crate) struct Node {
    pub config: Config,
    pub link: Arc<Link>,
    pub gate: Gate,
    pub store: OnceLock<Store>,
    /// Set only once the gate is passed. Until then, nothing is there to vote or to acknowledge.
    pub raft: OnceLock<Raft>,
    pub election_timer: Mutex<ElectionTimer>,
    pub contact: Mutex<Option<Contact>>,
    pub applied_index: watch::Sender<Option<u64>>,
    pub status: watch::Sender<Status>,
    pub compaction_requests: Notify,
    pub failure: Failure,
}

/// What only the running node holds.
pub(crate) struct Parts {
    pub disk: Disk,
    pub machine: Arc<dyn ByteMachine>,
    pub owner: Handle,
    pub queue: mpsc::Receiver<Proposal>,
}

impl Node {
    pub fn new(config: Config, network: impl Network) -> Self {
        Self {
            link: Arc::new(Link::new(config.id, network)),
            gate: Gate::new(config.clone()),
            election_timer: Mutex::new(ElectionTimer::new(config.timers)),
            config,
            store: OnceLock::new(),
            raft: OnceLock::new(),
            contact: Mutex::default(),
            applied_index: watch::Sender::default(),
            status: watch::Sender::new(Status::not_running()),
            compaction_requests: Notify::new(),
            failure: Failure::default(),
        }
    }

    /// Runs until it fails or is dropped. Its tasks end with the runtime.
    pub async fn run(self: &Arc<Self>, parts: Parts) -> Result<Infallible, Error> {
        tokio::spawn(proposals::run(self.clone(), parts.queue));
        self.config.check()?;
        let (store, _writer) =
            Store::open(parts.disk, self.config.voters.len(), self.failure.clone()).await?;
        let store = self.store.get_or_init(|| store);
        self.pass_gate(store).await?;
        let raft = self.start_raft(store, parts.machine, parts.owner).await?;
        let raft = self.raft.get_or_init(|| raft);

        tokio::spawn(monitor::finish_recovery(self.clone()));
        tokio::select! {
            error = monitor::run(self, raft, store) => Err(error),
            Err(fatal) = compaction::run(raft.clone(), store.clone(), &self.compaction_requests, self.config.timers) => {
                Err(Error::Raft(fatal.to_string()))
            }
            never = self.gate.keep_watch(&self.link, store) => never,
        }
    }

    async fn pass_gate(&self, store: &Store) -> Result<(), Error> {
        let waiting_for = |silent| {
            self.status
                .send_if_modified(|now| std::mem::replace(&mut now.waiting_for, silent) != now.waiting_for);
        };
        self.gate
            .pass(&self.link, store, waiting_for)
            .await
            .map_err(|error| Error::Storage(error.to_string()))
    }

    async fn start_raft(
        &self,
        store: &Store,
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
        let transport = Transport { link: self.link.clone(), store: store.clone(), timers };
        let raft =
            Raft::new(self.config.id, Arc::new(raft_config(timers)), transport, store.clone(), applier).await;
        raft.map_err(|fatal| Error::Raft(fatal.to_string()))
    }
}

fn raft_config(timers: Timers) -> openraft::Config {
    let lease_ms = timers.lease().as_millis() as u64;
    openraft::Config {
        cluster_name: "wardround".to_owned(),
        heartbeat_interval: timers.heartbeat_interval().as_millis() as u64,
        backoff: Some("50ms".to_owned()),
        // `elections` decides when to stand. The longest timeout still sets the lease.
        enable_elect: false,
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        election_timeout_min: lease_ms - 1,
        election_timeout_max: lease_ms,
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
