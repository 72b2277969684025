//! Prometheus metrics. Gauges are read from the node at each scrape, so none can drift from the state.
//!
//! No label takes a value from outside, so the number of series does not grow with sites or rounds.

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::Serialize;
use wardround_identity::Time;
use wardround_ledger::{Ledger, Round, Study};
use wardround_protocol::{Health, SicknessCause, Stage, Status};

use super::health::Monitor;

/// What has happened since this process started.
pub struct Tallies {
    pub accepted: Counter,
    pub aborts: ByReason,
    pub refusals: ByReason,
    pub withdrawals: ByReason,
    pub inquests: ByReason,
    round_seconds: Histogram,
    counted: Counter,
    waiting_since: Mutex<Instant>,
}

#[derive(Default)]
pub struct ByReason(Family<[(&'static str, String); 1], Counter>);

pub fn encode(monitor: &Monitor, tallies: &Tallies) -> String {
    let mut registry = Registry::with_prefix("wardround");
    let study = monitor.log.ledger().studies().current().map(|study| study.digest);
    let status = monitor.status(study);
    let mut gauges = of_node(monitor, &monitor.health());
    // Until then its ledger is from the past, and would set off alerts about the study.
    if monitor.lifecycle.is_caught_up() {
        let ledger = monitor.log.ledger();
        let study = study.and_then(|digest| ledger.studies().get(digest));
        gauges.extend(of_study(&status, study, tallies));
        gauges.extend(of_round(study.and_then(Study::round)));
        gauges.extend(of_sites(&status, &ledger, study, monitor.log.now()));
        registry.register("round_stage", "1 for the stage that the round is in", stages(status.stage));
    }
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register("sick_node", "1 if that node has stepped aside for that cause", sick_nodes(monitor));
    tallies.register(&mut registry);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

/// A variant's name as the audit log spells it.
pub fn name_of(variant: &impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|name| name.as_str().map(String::from)).unwrap_or_default()
}

impl ByReason {
    pub fn add(&self, reason: &impl Serialize, count: u64) {
        self.0.get_or_create(&[("reason", name_of(reason))]).inc_by(count);
    }
}

impl Default for Tallies {
    fn default() -> Self {
        let (accepted, counted, aborts, refusals, withdrawals, inquests) = Default::default();
        let round_seconds = Histogram::new(exponential_buckets(0.25, 2.0, 17));
        let waiting_since = Mutex::new(Instant::now());
        Self { accepted, aborts, refusals, withdrawals, inquests, round_seconds, counted, waiting_since }
    }
}

impl Tallies {
    pub fn note_saved(&self, seconds: f64, sites: usize) {
        self.round_seconds.observe(seconds);
        self.counted.inc_by(sites as u64);
        self.restart_wait();
    }

    pub fn restart_wait(&self) {
        *self.waiting_since.lock() = Instant::now();
    }

    fn register(&self, registry: &mut Registry) {
        registry.register(
            "saved_round_seconds",
            "From invitation to saved version",
            self.round_seconds.clone(),
        );
        registry.register("updates_accepted", "Masked updates accepted", self.accepted.clone());
        registry.register("updates_counted", "Masked updates in saved versions", self.counted.clone());
        registry.register("aborts", "Rounds that ended without a version", self.aborts.0.clone());
        registry.register("refusals", "Requests refused, at any node", self.refusals.0.clone());
        registry.register("withdrawals", "Sites that left a round", self.withdrawals.0.clone());
        registry.register("inquests", "Inquests opened", self.inquests.0.clone());
    }
}

/// Name, help and value.
type Gauges = Vec<(&'static str, &'static str, f64)>;

fn of_node(monitor: &Monitor, health: &Health) -> Gauges {
    let silent = health.peers.iter().filter(|peer| !peer.answers).count();
    let free = health.disk_free_bytes.map_or(f64::NAN, |bytes| bytes as f64);
    let membership_ends = health.membership_not_after.min(health.cluster_key_not_after);
    vec![
        (
            "node_ready",
            "1 if the node serves clients",
            (monitor.lifecycle.is_caught_up() && health.in_touch && monitor.lifecycle.sickness().is_none())
                .into(),
        ),
        ("node_leads", "1 if the node is the leader", health.leads.into()),
        ("node_term", "The Raft term, which rises with each election", health.term as f64),
        ("node_silent_peers", "Other nodes that do not answer this one", silent as f64),
        ("node_disk_free_bytes", "Room left for the data folder", free),
        ("node_bytes_to_come", "What the study's remaining versions will take", health.bytes_to_come as f64),
        ("node_membership_end_seconds", "When its own or the cluster key's ends", seconds(membership_ends)),
        ("node_clock_seconds", "The time by this node's clock", seconds(health.clock)),
        ("audit_lines", "The length of this node's audit log", health.audit_lines as f64),
    ]
}

fn of_study(status: &Status, study: Option<&Study>, tallies: &Tallies) -> Gauges {
    let running = status.study.is_some() && !status.finished && !status.paused && !status.retry_blocked;
    let time_box_ms = study.map_or(0, |study| study.settings.expected_training_ms);
    let aborts = status.aborts.as_ref().map_or(0, |aborts| aborts.rounds);
    let wait = tallies.waiting_since.lock().elapsed();
    vec![
        ("study_running", "1 if the study should be saving versions", running.into()),
        ("study_retry_blocked", "1 if the retry rule lets no round start", status.retry_blocked.into()),
        ("study_version", "The newest saved version", status.version as f64),
        ("study_last_version", "The version with which the study ends", status.rounds as f64),
        ("study_quorum", "The fewest sites in a version", status.quorum.into()),
        ("study_time_box_seconds", "The expected training time", time_box_ms as f64 / 1e3),
        ("study_aborts_in_a_row", "Rounds aborted since the newest version", aborts.into()),
        (
            "study_wait_seconds",
            "Since the last version, resumption or start of this node",
            wait.as_secs_f64(),
        ),
    ]
}

fn of_round(round: Option<&Round>) -> Gauges {
    let (arrived, needed) = round.map_or((0, 0), Round::count);
    vec![
        ("round_invited", "Sites invited to the round under way", round.map_or(0, Round::invited) as f64),
        ("round_arrived", "Answers that its present stage has had", arrived as f64),
        ("round_needed", "The fewest with which that stage can end", needed as f64),
    ]
}

fn of_sites(status: &Status, ledger: &Ledger, study: Option<&Study>, now: Time) -> Gauges {
    let suspended = study.map_or(0, |study| study.suspended().len());
    let ends = ledger.roster().in_good_standing(now).map(|(_, site)| site.membership.body.not_after);
    vec![
        ("sites_enrolled", "Sites in good standing", status.sites_enrolled.into()),
        ("sites_online", "Those of them that poll any node", status.sites_online.into()),
        (
            "sites_convicted",
            "Sites shut out by their own signed words",
            ledger.roster().convicted().len() as f64,
        ),
        ("sites_suspended", "Sites that owe an inquest their answer", suspended as f64),
        (
            "sites_membership_end_seconds",
            "When the first one ends",
            ends.min().map_or(f64::INFINITY, seconds),
        ),
    ]
}

fn stages(now: Stage) -> Family<[(&'static str, String); 1], Gauge<u64, AtomicU64>> {
    let stages = Family::<_, Gauge<u64, AtomicU64>>::default();
    for stage in [
        Stage::Keys,
        Stage::Deal,
        Stage::Upload,
        Stage::Confirm,
        Stage::Histograms,
        Stage::Unmask,
        Stage::Ended,
    ] {
        stages.get_or_create(&[("stage", name_of(&stage))]).set((stage == now).into());
    }
    stages
}

/// Every node tells of every other, since whatever ails a node may also keep it from being scraped.
fn sick_nodes(monitor: &Monitor) -> Family<[(&'static str, String); 2], Gauge<u64, AtomicU64>> {
    let nodes = Family::<_, Gauge<u64, AtomicU64>>::default();
    let (sick, all) = (monitor.gossip.vitals.sick_nodes(), monitor.log.ledger().cluster_config().nodes());
    for (node, cause) in all.into_iter().flat_map(|node| SicknessCause::ALL.map(|cause| (node, cause))) {
        let is_sick = sick.iter().any(|sick| (sick.node, sick.cause) == (node, cause));
        nodes.get_or_create(&[("node", node.to_string()), ("cause", name_of(&cause))]).set(is_sick.into());
    }
    nodes
}

fn seconds(time: Time) -> f64 {
    time.0 as f64 / 1e3
}
