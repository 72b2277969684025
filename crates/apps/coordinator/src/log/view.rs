//! The read-only side of the replicated log, which is all that most parts of a node need.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLockReadGuard;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use wardround_identity::{Clock, Digest, Kit, Time};
use wardround_ledger::{BootId, Cursors, Ledger};
use wardround_protocol::{ClusterConfig, RoundId, Stage, Timing};
use wardround_replica::{Replica, Status};

use super::tasks::Tasks;
use crate::log::machine::Machine;
use crate::resources::signals::Signals;

/// What this node knows from the log: its copy of the ledger, and who leads. Its holder can wait for either to change,
/// and can change neither.
pub struct LogView {
    /// This node's id, and the random number that tells this start of it from all others.
    pub boot_id: BootId,
    pub clock: Clock,
    pub timing: Timing,
    pub tasks: Tasks,
    started: Instant,
    pub(super) machine: Arc<Machine>,
    pub(super) replica: Replica<Machine>,
}

impl LogView {
    pub fn new(kit: &Kit, boot_id: BootId, machine: Arc<Machine>, replica: Replica<Machine>) -> Self {
        Self {
            boot_id,
            clock: kit.clock.clone(),
            timing: Timing::of(kit),
            tasks: Tasks::default(),
            started: Instant::now(),
            machine,
            replica,
        }
    }

    /// This node's copy of the ledger, which may lag. Never hold it across an `await`.
    pub fn ledger(&self) -> RwLockReadGuard<'_, Ledger> {
        self.machine.ledger()
    }

    /// The cluster's agreed time. A node never judges or dates anything by its own clock, which may be wrong.
    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// Whether this node keeps every version, as a replica does, or only the newest.
    pub fn keeps_versions(&self) -> bool {
        self.ledger().cluster_config().keeps_versions(self.boot_id.node)
    }

    pub fn is_an_aggregator(&self) -> bool {
        self.ledger().cluster_config().aggregators.contains(&self.boot_id.node)
    }

    /// Whether the log counts this boot's promises to keep bytes.
    pub fn has_joined(&self) -> bool {
        self.ledger().boot_id_of(self.boot_id.node) == Some(self.boot_id)
    }

    /// In a study with hundreds of sites, waits for the next tick of a clock that all callers share.
    ///
    /// A log entry, a barrier, a file of shares and a batch each cost every node far more than one site's part in them
    /// does. Callers that go on at the same moment share one. In a small study this returns at once.
    pub async fn gather(&self, study: Digest) {
        let quorum = self.ledger().studies().get(study).map_or(0, |study| study.settings().quorum);
        let period = self.timing.gathering(quorum).as_micros() as u64;
        if let Some(ticks) = (self.started.elapsed().as_micros() as u64).checked_div(period) {
            sleep_until(self.started + Duration::from_micros((ticks + 1) * period)).await;
        }
    }

    /// The number of the first entry that this node has logged and not applied, if there is one.
    pub fn next_unapplied_entry(&self) -> Option<u64> {
        Some(self.replica.applied_entries()).filter(|&applied| applied < self.replica.logged_entries())
    }

    /// See [`Study::is_quick`](wardround_ledger::Study::is_quick).
    pub fn is_quick(&self, study: Digest) -> bool {
        self.ledger().studies().get(study).is_some_and(|study| study.is_quick(self.timing))
    }

    pub fn in_touch(&self) -> bool {
        self.raft_status().borrow().in_touch
    }

    /// Resolves once this node has been out of touch for longer than an election takes.
    pub async fn cut_off(&self) {
        let mut status = self.raft_status();
        while status.wait_for(|status| !status.in_touch).await.is_ok()
            && self.is_in_touch_within(self.timing.election()).await
        {}
    }

    pub async fn is_in_touch_within(&self, limit: Duration) -> bool {
        let mut status = self.raft_status();
        timeout(limit, status.wait_for(|status| status.in_touch)).await.is_ok_and(|status| status.is_ok())
    }

    /// Who leads and who votes, as far as this node knows.
    pub fn raft_status(&self) -> watch::Receiver<Status> {
        self.replica.status()
    }

    /// The changes of each study, for tasks that must not be woken by the other studies.
    pub fn signals(&self) -> &Signals {
        &self.machine.signals
    }

    /// Changes with every entry.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.machine.changes()
    }

    pub fn cluster_configs(&self) -> watch::Receiver<ClusterConfig> {
        self.machine.cluster_configs()
    }

    pub fn cursors(&self) -> watch::Receiver<Cursors> {
        self.machine.cursors()
    }

    /// Resolves once the ledger has left this stage of this round behind.
    pub async fn past(&self, round: RoundId, stage: Stage) {
        _ = self.cursors().wait_for(|cursors| cursors.is_past(round, stage)).await;
    }

    /// Resolves once the ledger's cluster configuration has a later revision.
    pub async fn past_revision(&self, revision: u64) {
        _ = self.cluster_configs().wait_for(|cluster_config| cluster_config.revision > revision).await;
    }
}
