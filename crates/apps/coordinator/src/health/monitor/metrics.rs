//! Prometheus metrics. Gauges are read from the node at each scrape, so none can drift from the state.
//!
//! The only label whose values come from outside is `study`, and the root signs each study. So the number of series does
//! not grow with rounds. It grows with sites only if the operator has asked for the names of those that are failing.
//!
//! A new gauge is one row in `of_node`, or in `of_study` if each study has its own. A counter goes into [`Tallies`],
//! and `chronicle` adds to it for each audit line. `python/tests/test_monitoring.py` reads them from a running cluster.

use std::collections::BTreeMap;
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
use wardround_protocol::{
    BackupStatus, EncodingStatus, FailingSite, Health, SicknessCause, SiteFailure, Stage, StartFailure,
    Status,
};

use super::health::Monitor;
use crate::intake::Effort;

/// What has happened since this process started. Each method takes a study's name, which is empty for a refusal that
/// is about none.
pub struct Tallies {
    pub aborts: ByReason,
    pub refusals: ByReason,
    pub withdrawals: ByReason,
    pub repeats: ByReason,
    inquests: Family<Labels<1>, Counter>,
    nodes_at_fault: Family<Labels<1>, Counter>,
    accepted: Family<Labels<1>, Counter>,
    counted: Family<Labels<1>, Counter>,
    clipped: Family<Labels<1>, Counter>,
    round_seconds: Family<Labels<1>, Histogram, fn() -> Histogram>,
    started: Instant,
    waiting_since: Mutex<BTreeMap<String, Instant>>,
}

#[derive(Default)]
pub struct ByReason(Family<Labels<2>, Counter>);

type Labels<const N: usize> = [(&'static str, String); N];

pub fn encode(monitor: &Monitor, tallies: &Tallies) -> String {
    let mut registry = Registry::with_prefix("wardround");
    let mut gauges = of_node(monitor, &monitor.health());
    // Until then its ledger is from the past, and would set off alerts about the studies.
    if monitor.lifecycle.is_caught_up() {
        gauges.extend(of_roster(&monitor.log.ledger(), monitor.log.now()));
        gauges.extend(of_backups(monitor.log.ledger().backup_status(), monitor.log.now()));
        register_studies(monitor, tallies, &mut registry);
    }
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register("sick_node", "1 if that node has stepped aside for that cause", sick_nodes(monitor));
    tallies.register(&mut registry);
    let Effort { proofs, verifying_seconds, own_faults } = &monitor.intake.effort;
    registry.register("node_proofs_checked", "Uploads whose proofs this node has checked", proofs.clone());
    registry.register("node_verifying_seconds", "The time that those checks took", verifying_seconds.clone());
    registry.register("node_miscomputations", "Wrong results that were a node's fault", own_faults.clone());
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

/// A variant's name as the audit log spells it.
pub fn name_of(variant: &impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|name| name.as_str().map(String::from)).unwrap_or_default()
}

impl ByReason {
    pub fn add(&self, study: &str, reason: &impl Serialize, count: u64) {
        self.0.get_or_create(&[("study", study.into()), ("reason", name_of(reason))]).inc_by(count);
    }
}

impl Default for Tallies {
    fn default() -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.25, 2.0, 17));
        Self {
            aborts: ByReason::default(),
            refusals: ByReason::default(),
            withdrawals: ByReason::default(),
            inquests: Family::default(),
            repeats: ByReason::default(),
            nodes_at_fault: Family::default(),
            accepted: Family::default(),
            counted: Family::default(),
            clipped: Family::default(),
            round_seconds: Family::new_with_constructor(histogram),
            started: Instant::now(),
            waiting_since: Mutex::default(),
        }
    }
}

impl Tallies {
    pub fn note_accepted(&self, study: &str) {
        self.accepted.get_or_create(&[("study", study.into())]).inc();
    }

    pub fn note_inquest(&self, study: &str) {
        self.inquests.get_or_create(&[("study", study.into())]).inc();
    }

    pub fn note_node_at_fault(&self, study: &str) {
        self.nodes_at_fault.get_or_create(&[("study", study.into())]).inc();
    }

    pub fn note_saved(&self, study: &str, seconds: f64, sites: usize, clipped_sites: u32) {
        let label = [("study", study.into())];
        self.round_seconds.get_or_create(&label).observe(seconds);
        self.counted.get_or_create(&label).inc_by(sites as u64);
        self.clipped.get_or_create(&label).inc_by(clipped_sites.into());
        // A counter must exist before its first event, or a query for its increase misses that one.
        for rare in [&self.inquests, &self.nodes_at_fault] {
            _ = rare.get_or_create(&label);
        }
        self.restart_wait(study);
    }

    pub fn restart_wait(&self, study: &str) {
        self.waiting_since.lock().insert(study.into(), Instant::now());
    }

    fn register(&self, registry: &mut Registry) {
        registry.register(
            "saved_round_seconds",
            "From invitation to saved version",
            self.round_seconds.clone(),
        );
        registry.register("updates_accepted", "Masked updates accepted", self.accepted.clone());
        registry.register("updates_counted", "Masked updates in saved versions", self.counted.clone());
        registry.register("updates_clipped", "Those of them that were outliers", self.clipped.clone());
        registry.register("repeats", "Rounds repeated for their encoding", self.repeats.0.clone());
        registry.register("aborts", "Rounds that ended without a version", self.aborts.0.clone());
        registry.register("refusals", "Requests refused, at any node", self.refusals.0.clone());
        registry.register("withdrawals", "Sites that left a round", self.withdrawals.0.clone());
        registry.register("inquests", "Inquests opened", self.inquests.clone());
        registry.register(
            "inquests_blaming_nodes",
            "Those that found a node at fault",
            self.nodes_at_fault.clone(),
        );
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
        (
            "node_term",
            "The Raft term, which rises with each election and leaps at a forced start",
            health.term as f64,
        ),
        ("node_silent_peers", "Other nodes that do not answer this one", silent as f64),
        ("node_disk_free_bytes", "Room left for the data folder", free),
        (
            "node_lacking_files",
            "Files of the newest versions that the node could not fetch",
            monitor.lifecycle.lacking().len() as f64,
        ),
        ("node_bytes_to_come", "What the studies' remaining versions will take", health.bytes_to_come as f64),
        ("node_membership_end_seconds", "When its own or the cluster key's ends", seconds(membership_ends)),
        ("node_clock_seconds", "The time by this node's clock", seconds(health.clock)),
        (
            "node_uploads_unverified",
            "Whole uploads that wait for their proofs' check",
            monitor.intake.staging.unverified() as f64,
        ),
        ("audit_lines", "The length of this node's audit log", health.audit_lines as f64),
    ]
}

/// The gauges of each study that is unfinished or was started last.
fn register_studies(monitor: &Monitor, tallies: &Tallies, registry: &mut Registry) {
    let mut families = BTreeMap::new();
    let stages = Family::<Labels<2>, Gauge<u64, AtomicU64>>::default();
    let failing = Family::<Vec<(&str, String)>, Gauge<u64, AtomicU64>>::default();
    let in_use = Vec::from_iter(monitor.log.ledger().studies().in_use().map(|study| study.digest));
    for digest in in_use {
        let (status, ledger) = (monitor.status(Some(digest)), monitor.log.ledger());
        let Some(study) = ledger.studies().get(digest) else { continue };
        let label = || ("study", study.name().to_string());
        let gauges =
            [of_study(&status, study, tallies), of_encoding(&status.encoding), of_round(study.round())];
        for (name, help, value) in gauges.concat() {
            let family: &Family<Labels<1>, Gauge<f64, AtomicU64>> = families.entry((name, help)).or_default();
            family.get_or_create(&[label()]).set(value);
        }
        // The metric must exist before the first failure, or a dashboard could not tell it from a mistyped one.
        _ = failing.get_or_create(&vec![label(), ("cause", name_of(&StartFailure::TrainerFailed))]);
        for FailingSite { site, failure } in status.failing_sites.iter().filter(|it| it.failure.is_lasting())
        {
            let cause = match failure {
                SiteFailure::Start { cause } => name_of(cause),
                SiteFailure::Round { cause, .. } => name_of(cause),
            };
            let mut labels = vec![label(), ("cause", cause)];
            labels.extend(monitor.names_sites.then(|| ("site", site.to_string())));
            failing.get_or_create(&labels).inc();
        }
        for stage in STAGES {
            stages.get_or_create(&[label(), ("stage", name_of(&stage))]).set((stage == status.stage).into());
        }
    }
    families.into_iter().for_each(|((name, help), family)| registry.register(name, help, family));
    registry.register(
        "sites_failing",
        "Sites that cannot start, or keep withdrawing, for that cause",
        failing,
    );
    registry.register("round_stage", "1 for the stage that the round is in", stages);
}

fn of_study(status: &Status, study: &Study, tallies: &Tallies) -> Gauges {
    let running = !status.finished && !status.paused && !status.retry_blocked;
    let time_box_ms = study.settings().expected_training_ms;
    let coverage = status.coverage.as_ref();
    let aborts = status.aborts.as_ref().map_or(0, |aborts| aborts.rounds);
    let wait = tallies.waiting_since.lock().get(study.name().as_str()).unwrap_or(&tallies.started).elapsed();
    vec![
        ("study_running", "1 if the study should be saving versions", running.into()),
        ("study_retry_blocked", "1 if the next step cannot be taken safely", status.retry_blocked.into()),
        (
            "study_keep_rule_suspended",
            "1 if the rule for deleting waits to be given again",
            status.keep_rule_suspended.into(),
        ),
        ("study_version", "The newest saved version", status.version as f64),
        ("study_last_version", "The version with which the study ends", status.rounds as f64),
        (
            "study_has_noise",
            "1 if the study has differential privacy",
            study.charter.body.privacy.is_some().into(),
        ),
        ("study_quorum", "The fewest sites in a version", status.quorum.into()),
        ("study_time_box_seconds", "The expected training time", time_box_ms as f64 / 1e3),
        ("study_aborts_in_a_row", "Rounds aborted since the newest version", aborts.into()),
        (
            "study_wait_seconds",
            "Since the last version, resumption or start of this node",
            wait.as_secs_f64(),
        ),
        ("sites_enrolled", "The study's sites that are in good standing", status.sites_enrolled.into()),
        ("sites_online", "Those of them that poll any node for it", status.sites_online.into()),
        (
            "sites_suspended",
            "Sites that owe an inquest their answer",
            study.suspicions().suspended().len() as f64,
        ),
        (
            "sites_left_out",
            "Online sites that keep being too late to be counted",
            coverage.map_or(0, |coverage| coverage.left_out.len()) as f64,
        ),
        (
            "study_records_counted_ratio",
            "The counted sites' share of the last saved round's records",
            coverage.map_or(f64::NAN, |coverage| coverage.records_counted),
        ),
        (
            "study_training_kept_ratio",
            "The share of what sites could have trained in their last rounds that was saved",
            coverage.and_then(|coverage| coverage.training_kept).unwrap_or(f64::NAN),
        ),
    ]
}

fn of_encoding(encoding: &EncodingStatus) -> Gauges {
    let planned = encoding.upload.filter(|upload| upload.parameters > wardround_plan::SMALL_MODEL as u64);
    let upload_bits = planned.map_or(0.0, |upload| 8.0 * upload.bytes as f64 / upload.parameters as f64);
    let upload_bytes = encoding.upload.map_or(0, |upload| upload.bytes);
    vec![
        ("study_clipped_sites", "Outliers that the last version clipped", encoding.clipped_sites.into()),
        (
            "study_recently_clipped_versions",
            "How many of the last ten versions clipped an outlier",
            encoding.recently_clipped_versions.into(),
        ),
        (
            "study_upload_bits",
            "The bits for each parameter in the last version's uploads, or 0 for a small model",
            upload_bits,
        ),
        ("study_upload_bytes", "What each site sent for the last version", upload_bytes as f64),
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

fn of_roster(ledger: &Ledger, now: Time) -> Gauges {
    let ends = ledger.roster().in_good_standing(now).map(|(_, site)| site.membership.body.not_after);
    vec![
        (
            "sites_convicted",
            "Sites shut out by their own signed words",
            ledger.roster().convicted().len() as f64,
        ),
        (
            "sites_membership_end_seconds",
            "When the first one ends",
            ends.min().map_or(f64::INFINITY, seconds),
        ),
    ]
}

fn of_backups(backup: BackupStatus, now: Time) -> Gauges {
    let since = |time| now.since(time).as_secs_f64();
    vec![
        (
            "backup_age_seconds",
            "Since the latest whole backup was taken, or +Inf if there has been none",
            backup.taken_at.map_or(f64::INFINITY, since),
        ),
        (
            "backup_behind_seconds",
            "Since the first change that no backup has, or 0 if there is none",
            backup.behind_since.map_or(0.0, since),
        ),
    ]
}

const STAGES: [Stage; 7] =
    [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask, Stage::Ended];

/// Every node tells of every other, since whatever ails a node may also keep it from being scraped.
fn sick_nodes(monitor: &Monitor) -> Family<Labels<2>, Gauge<u64, AtomicU64>> {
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
