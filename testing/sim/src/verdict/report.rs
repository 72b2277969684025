//! What `--report` writes. Outside checks rely on these names.

use std::collections::BTreeMap;

use serde::Serialize;
use wardround_protocol::Sickness;

use super::{Auroc, Growth, KindCost};
use crate::runner::{Footprint, Outcome};
use crate::scenario::FaultAction;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub violations: Vec<String>,
    pub not_run: Vec<String>,
    /// What would be violations, had the simulator itself not failed. That failure may have caused them.
    pub unconfirmed: Vec<String>,
    /// How this run differed from the real thing, where it did.
    pub notes: Vec<String>,
    pub saved_versions: u64,
    pub aborted_rounds: usize,
    pub measuring_rounds: usize,
    /// The aborted rounds that were repeated for their encoding, by cause.
    pub repeated_rounds: BTreeMap<String, usize>,
    /// Saved versions in which a site was clipped as an outlier.
    pub clipped_versions: usize,
    pub trainings_repeated: usize,
    /// Those of them that their own site lost in a restart.
    pub trainings_repeated_after_own_restart: usize,
    pub trainings_lost: usize,
    pub trainings_lost_by_region: BTreeMap<String, usize>,
    /// `None` unless the trainers can stop early.
    pub training_kept: Option<f64>,
    pub training_kept_by_region: BTreeMap<String, f64>,
    pub sums_discarded: usize,
    pub max_rel_l2_error: f64,
    /// With a `[task]`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub auroc: Option<Auroc>,
    pub wall_s: f64,
    pub stretch: Option<f64>,
    pub ideal_s: f64,
    pub by_study: Vec<StudyReport>,
    /// Of the first study. The others' are in `by_study`.
    pub versions: Vec<VersionReport>,
    pub faults: Vec<FaultReport>,
    /// By the action of a coordinator fault, or the blow to a site.
    pub fault_costs: BTreeMap<String, KindCost>,
    /// The changes of leader that no injected fault explains.
    pub elections: usize,
    /// Each time that a node stepped aside, in order.
    pub stepped_aside: Vec<Sickness>,
    pub coordinator: CoordinatorReport,
    pub site: SiteReport,
    pub footprints: Vec<Footprint>,
    pub node_growth: Option<Growth>,
    pub records_counted: f64,
    pub heaviest_counted: Vec<Option<f64>>,
    pub counted_share_by_region: BTreeMap<String, f64>,
    pub sites_never_counted: usize,
    pub convicted: Vec<String>,
    pub suspended: Vec<String>,
    pub honest_sites_convicted: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct StudyReport {
    pub study: String,
    pub saved_versions: u64,
    pub aborted_rounds: usize,
    pub wall_s: f64,
    pub stretch: Option<f64>,
    pub ideal_s: f64,
    pub training_kept: Option<f64>,
    pub records_counted: f64,
    /// The `seconds` of each version.
    pub seconds: Vec<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct VersionReport {
    pub version: u64,
    pub seconds: f64,
    /// The longest among its counted sites.
    pub training_s: f64,
    pub overhead_s: f64,
    pub ideal_s: f64,
    pub close_to_saved_s: f64,
    pub counted: usize,
    pub training_kept: Option<f64>,
    pub training_kept_by_region: BTreeMap<String, f64>,
    pub trainings_repeated: usize,
    /// In the aborted attempts at this version.
    pub trainings_lost: usize,
    pub records_counted: f64,
    /// The attempts at this version that were repeated for their encoding.
    pub repeated_rounds: usize,
    /// For each parameter and counted site: its whole upload, and its download of the version before.
    pub bits_up: f64,
    pub bits_down: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    /// As in the scenario: the version being made.
    pub round: u64,
    pub action: FaultAction,
    pub at: String,
    pub nodes: Vec<u64>,
    pub stalled_s: f64,
    pub accepted_uploads_resent: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct CoordinatorReport {
    pub cpu_s: f64,
    pub unmask_cpu_s: f64,
    pub peak_rss_mb: f64,
    pub peak_scratch_mb: f64,
    pub disk_written_mb: f64,
    pub between_nodes_mb: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SiteReport {
    pub cpu_s_per_round: f64,
    pub prove_cpu_s_per_round: Option<f64>,
    pub peak_rss_mb: f64,
    pub up_mb_per_round: f64,
    pub down_mb_per_round: f64,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.not_run.is_empty()
    }
}

impl CoordinatorReport {
    pub(super) fn of(outcome: &Outcome, between_nodes_mb: Option<f64>) -> Self {
        Self {
            between_nodes_mb,
            cpu_s: outcome.coordinator.cpu_s,
            unmask_cpu_s: outcome.unmask_cpu_s,
            peak_rss_mb: outcome.coordinator.peak_rss_mb,
            peak_scratch_mb: outcome.peak_scratch_mb,
            disk_written_mb: outcome.coordinator.disk_written_mb,
        }
    }
}
