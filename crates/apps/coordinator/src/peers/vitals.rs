//! What nodes tell each other about how promptly they work, and how long their calls to each other take.
//!
//! Both the request for a report and the answer carry the sender's [`Condition`]. So a node hears its peers, and they
//! hear it, as long as connections can be made in either direction. [`crate::health::sickness`] draws the conclusions.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_protocol::{CannotFinish, CannotValidate, RoundId, Sickness, Timing};

/// A wait, and how it compares with what such a wait may take in a healthy cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Lag {
    /// The wait over its allowance. It makes waits of different kinds comparable.
    pub ratio: f32,
    pub waited: Duration,
}

/// One node's account of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Condition {
    pub node: NodeId,
    /// Whether the node has caught up, is neither sick nor being stopped, and has not just been paused.
    pub is_working: bool,
    pub sickness: Option<Sickness>,
    /// The ratio of its worst lag.
    pub lag: f32,
    /// The lag within which it sees a majority of the replicas work, if it does.
    pub majority_lag: Option<f32>,
    /// With how many replicas its calls have waited for as long as a peer may be late, in either direction.
    pub late_links: usize,
    /// The lag of its calls to each peer.
    pub calls: BTreeMap<NodeId, Lag>,
    /// The bytes a second at which it can download from each replica, where it has tested that.
    pub speeds: BTreeMap<NodeId, u64>,
    /// Whether its link has just carried so much that a test would say nothing.
    pub is_link_busy: bool,
    /// Whether its disk has kept an operation waiting for as long as a peer may be late.
    pub is_disk_stalled: bool,
    pub applied_entries: u64,
    /// The studies whose models it could not judge now, each with the reason.
    pub cannot_validate: BTreeMap<Digest, String>,
    /// For how many running studies the last run of its `--validate` command hung.
    pub hung_validations: usize,
    /// The studies whose sealed round it has long failed to finish as the leader, each with the last error.
    pub cannot_finish: BTreeMap<Digest, String>,
}

/// The kinds of call that are made all the time, and so can show whether a link works.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Probe {
    /// A request for a report, on a connection that is kept open.
    Report,
    /// A few full packets each way, on a new connection. Transfers need both, and reports show neither.
    Echo,
}

pub struct Vitals {
    timing: Timing,
    own: Mutex<Condition>,
    heard: Mutex<BTreeMap<NodeId, (Instant, Condition)>>,
    calls: Mutex<BTreeMap<(NodeId, Probe), Calls>>,
    failed_finishes: Mutex<BTreeMap<RoundId, FailedFinish>>,
}

/// This node's failures to finish one round.
struct FailedFinish {
    first: Instant,
    last: Instant,
    error: String,
}

#[derive(Default)]
struct Calls {
    /// When the first call since the last success began. A call that fails thus counts as one that goes on.
    unanswered_since: Option<Instant>,
    last_success_took: Duration,
}

impl Lag {
    pub fn new(waited: Duration, allowance: Duration) -> Self {
        Self { ratio: waited.div_duration_f32(allowance), waited }
    }

    pub fn max(self, other: Self) -> Self {
        if other > self { other } else { self }
    }
}

impl Vitals {
    pub fn new(node: NodeId, timing: Timing) -> Self {
        let own = Mutex::new(Condition { node, ..Condition::default() });
        Self {
            timing,
            own,
            heard: Mutex::default(),
            calls: Mutex::default(),
            failed_finishes: Mutex::default(),
        }
    }

    pub fn own(&self) -> Condition {
        self.own.lock().clone()
    }

    pub fn set_own(&self, condition: Condition) {
        *self.own.lock() = condition;
    }

    pub fn hear(&self, condition: Condition) {
        self.heard.lock().insert(condition.node, (Instant::now(), condition));
    }

    /// The conditions of the peers that were heard lately, by id.
    pub fn of_peers(&self) -> Vec<Condition> {
        let mut heard = self.heard.lock();
        heard.retain(|_, (at, _)| at.elapsed() < self.timing.suspicion() + self.timing.report_interval());
        heard.values().map(|(_, condition)| condition.clone()).collect()
    }

    pub fn is_link_busy_with(&self, peer: NodeId) -> bool {
        self.own.lock().is_link_busy || self.heard.lock().get(&peer).is_some_and(|(_, it)| it.is_link_busy)
    }

    /// The nodes that have stepped aside, this one included, by id.
    pub fn sick_nodes(&self) -> Vec<Sickness> {
        let all = self.of_peers().into_iter().chain([self.own()]);
        let mut sick: Vec<_> = all.filter_map(|condition| condition.sickness).collect();
        sick.sort_by_key(|sickness| sickness.node);
        sick
    }

    /// The replicas that cannot validate this study's models, this node included, by id.
    pub fn unable_to_validate(&self, study: Digest) -> Vec<CannotValidate> {
        let unable = |mut condition: Condition| {
            Some(CannotValidate { node: condition.node, reason: condition.cannot_validate.remove(&study)? })
        };
        let mut all = Vec::from_iter(self.of_peers().into_iter().chain([self.own()]).filter_map(unable));
        all.sort_by_key(|unable| unable.node);
        all
    }

    pub fn note_failure_to_finish(&self, round: RoundId, error: String) {
        let (mut all, last) = (self.failed_finishes.lock(), Instant::now());
        let first = all.get(&round).map_or(last, |earlier| earlier.first);
        all.insert(round, FailedFinish { first, last, error });
    }

    /// The value of [`Condition::cannot_finish`]. Failures count once they have gone on for longer than an outage.
    pub fn lasting_failures(&self, has_ended: impl Fn(RoundId) -> bool) -> BTreeMap<Digest, String> {
        let mut all = self.failed_finishes.lock();
        all.retain(|&round, _| !has_ended(round));
        let lasting = all.iter().filter(|(_, it)| it.last - it.first > self.timing.outage());
        lasting.map(|(round, it)| (round.study, it.error.clone())).collect()
    }

    /// The replicas that have long failed to finish this study's round, this node included, by id.
    pub fn unable_to_finish(&self, study: Digest) -> Vec<CannotFinish> {
        let unable =
            |mut it: Condition| Some(CannotFinish { node: it.node, error: it.cannot_finish.remove(&study)? });
        let mut all = Vec::from_iter(self.of_peers().into_iter().chain([self.own()]).filter_map(unable));
        all.sort_by_key(|unable| unable.node);
        all
    }

    /// Makes a call to a peer, and notes how long it takes.
    pub async fn time<T>(
        &self,
        peer: NodeId,
        probe: Probe,
        call: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let began = Instant::now();
        self.calls.lock().entry((peer, probe)).or_default().unanswered_since.get_or_insert(began);
        let answer = call.await?;
        let calls = Calls { unanswered_since: None, last_success_took: began.elapsed() };
        self.calls.lock().insert((peer, probe), calls);
        Ok(answer)
    }

    /// The lag of this node's calls to a peer.
    pub fn calls_to(&self, peer: NodeId) -> Lag {
        let all = self.calls.lock();
        let lag = |probe, allowance| {
            let Some(calls) = all.get(&(peer, probe)) else { return Lag::default() };
            let so_far = calls.unanswered_since.map(|since| since.elapsed()).unwrap_or_default();
            Lag::new(so_far.max(calls.last_success_took), allowance)
        };
        lag(Probe::Report, self.timing.report_interval()).max(lag(Probe::Echo, self.timing.suspicion()))
    }
}
