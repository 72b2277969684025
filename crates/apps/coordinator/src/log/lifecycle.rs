//! How far this node has come between its start and its stop. Only sickness comes and goes; the other steps are final.

use std::collections::BTreeSet;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_protocol::{Sickness, Timing};

use crate::log::LogView;

#[derive(Default)]
pub struct Lifecycle {
    /// When this node caught up.
    caught_up: watch::Sender<Option<Instant>>,
    unheard: watch::Sender<Vec<NodeId>>,
    copying: watch::Sender<bool>,
    lacking: watch::Sender<BTreeSet<Digest>>,
    settled: watch::Sender<bool>,
    leaving: watch::Sender<bool>,
    sickness: watch::Sender<Option<Sickness>>,
}

impl Lifecycle {
    /// Whether this node has the log up to its start, and the newest models. Until then it serves no client.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up.borrow().is_some()
    }

    pub async fn until_caught_up(&self) {
        _ = self.caught_up.subscribe().wait_for(Option::is_some).await;
    }

    pub fn set_caught_up(&self) {
        self.caught_up.send_replace(Some(Instant::now()));
    }

    /// Whether this node has served for long enough that the sites which want it have found it again.
    pub fn has_its_sites(&self, timing: Timing) -> bool {
        self.caught_up.borrow().is_some_and(|since| since.elapsed() >= timing.delayed_answer())
    }

    pub async fn until_it_has_its_sites(&self, timing: Timing) {
        self.until_caught_up().await;
        let since = self.caught_up.borrow().expect("this step is final");
        sleep_until(since + timing.delayed_answer()).await;
    }

    /// The silent replicas whose lists of models this node needs before it may vote.
    pub fn unheard_replicas(&self) -> Vec<NodeId> {
        self.unheard.borrow().clone()
    }

    pub fn set_unheard_replicas(&self, unheard: Vec<NodeId>) {
        self.unheard.send_replace(unheard);
    }

    /// Notes whether this node takes part although it is still copying the versions that it missed.
    pub fn set_copying(&self, is_copying: bool) {
        self.copying.send_replace(is_copying);
    }

    /// Returns once this node has caught up, and has copied the older versions too.
    pub async fn until_stocked(&self) {
        self.until_caught_up().await;
        _ = self.copying.subscribe().wait_for(|&is_copying| !is_copying).await;
    }

    /// Whether this node may vote, and has the models that it found at its peers.
    pub fn votes_with_its_models(&self, log: &LogView) -> bool {
        // An early vote comes after `copying` is set, so it is read first.
        let may_vote = log.raft_status().borrow().may_vote;
        may_vote && !*self.copying.borrow()
    }

    /// The files of the newest versions that this node did not have after it last tried to fetch what it needs.
    pub fn lacking(&self) -> BTreeSet<Digest> {
        self.lacking.borrow().clone()
    }

    pub fn set_lacking(&self, lacking: BTreeSet<Digest>) {
        self.lacking.send_replace(lacking);
    }

    /// Notes that this node votes if it should, and has made the copies of batches that its absence cost.
    pub fn set_settled(&self) {
        self.settled.send_replace(true);
    }

    /// Whether this node does its full share, so that the cluster can spare another node.
    pub fn is_ready(&self, log: &LogView) -> bool {
        let is_settled = *self.settled.borrow();
        is_settled && log.in_touch() && !self.is_leaving() && self.sickness().is_none()
    }

    /// Why this node has stepped aside, if it has.
    pub fn sickness(&self) -> Option<Sickness> {
        self.sickness.borrow().clone()
    }

    pub async fn until_sick(&self) -> Sickness {
        let mut changes = self.sickness.subscribe();
        loop {
            if let Some(sickness) = self.sickness() {
                return sickness;
            }
            _ = changes.changed().await;
        }
    }

    pub fn set_sickness(&self, sickness: Option<Sickness>) {
        self.sickness.send_if_modified(|before| std::mem::replace(before, sickness) != *before);
    }

    /// Whether this node is being stopped or removed.
    pub fn is_leaving(&self) -> bool {
        *self.leaving.borrow()
    }

    pub async fn until_leaving(&self) {
        _ = self.leaving.subscribe().wait_for(|&leaving| leaving).await;
    }

    pub fn set_leaving(&self) {
        self.leaving.send_replace(true);
    }
}
