//! What a ledger can be started from, in place of a log: plain data of all that outlives a round.
//!
//! The crate `upgrade` fills these in from an earlier release's ledger, and calls [`Ledger::import`](crate::Ledger::import).
//! Whatever a ledger holds beyond them starts as it does in a new study.

use std::collections::{BTreeMap, BTreeSet};

use wardround_disclosure::SiteWeights;
use wardround_identity::{Digest, Name, Rotation, Signed, Time};
use wardround_merkle::Frontier;
use wardround_model::Metrics;
use wardround_plan::Clipping;
use wardround_protocol::{
    Charter, ClusterConfig, EncodingStatus, Participation, Patience, Retention, Return, Settings, TimeSpent,
    Version,
};

pub use crate::alliance::former_replicas::FormerReplicas;
pub use crate::alliance::roster::ImportedRoster as Roster;
pub use crate::disclosure::opened_sums::{ImportedEra as Era, ImportedSums as OpenedSums};
pub use crate::disclosure::shown_figures::ShownFigures;

/// What all studies share.
pub struct Alliance {
    /// The format that these data are in, unless their cluster has not formed.
    pub format: Option<u32>,
    pub roster: Roster,
    /// It names no replica if the data come from a backup.
    pub cluster_config: ClusterConfig,
    pub former_replicas: FormerReplicas,
    pub rotation: Option<Signed<Rotation>>,
    pub requires_validation: bool,
    /// When the cluster formed, if it was restored from a backup.
    pub restored_at: Option<Time>,
    /// Studies, each with the hash of another study's version that has the values of its first model.
    pub same_values: BTreeSet<(Digest, Digest)>,
    /// The audit log so far, which the new lines continue.
    pub audit_frontier: Frontier,
    pub signed_audit_size: u64,
    pub last_line_at: Time,
}

/// One study. The parts of [`crate::Study`] explain the fields that they have too.
pub struct Study {
    pub charter: Signed<Charter>,
    /// The settings for the next round.
    pub settings: Settings,
    /// Its place in the order in which studies take their turns.
    pub turn: Option<u64>,
    /// There is at least the first model.
    pub versions: Vec<Version>,
    pub returns: Vec<Return>,
    pub archived_before: u64,
    pub kept_on_nodes: BTreeSet<u64>,
    pub deletions: Deletions,
    pub optimizer_state: Option<Digest>,
    /// How the next round is to clip. The forecast of units and widths starts anew.
    pub clipping: Clipping,
    pub encoding_status: EncodingStatus,
    pub recently_clipped: u32,
    pub scores: Scores,
    pub records_counted_thousandths: Option<u32>,
    pub recent_rounds_ms: [u64; 2],
    pub time_spent: TimeSpent,
    pub finished: bool,
    pub pause_at_version: Option<u64>,
    pub target_reached_by: Option<u64>,
    pub at_target: BTreeSet<u64>,
    pub undone: u64,
    pub last_round: u64,
    /// Whether the last round was under way. The import aborts it.
    pub has_open_round: bool,
    pub barred_aggregators: BTreeSet<u64>,
    pub opened_sums: OpenedSums,
    pub counted: Counted,
    pub sites: BTreeMap<Name, SiteRecord>,
    /// These two outlast the inquests, which the import ends.
    pub suspensions_served: BTreeMap<Name, u32>,
    pub implicated: Implicated,
    /// By version.
    pub spoiled_versions: BTreeMap<u64, Spoiled>,
}

/// What the root's rule for deleting has done.
pub struct Deletions {
    pub rule: Option<Retention>,
    /// The end of each range of deleted versions, by its start.
    pub deleted: BTreeMap<u64, u64>,
    pub judged_before: u64,
    pub spared: BTreeSet<u64>,
    pub is_suspended: bool,
    pub backed_up_before: u64,
    pub only_in_backups: BTreeMap<u64, u64>,
}

/// The pooled figures so far, and which version is the best.
#[derive(Clone)]
pub struct Scores {
    pub latest: Option<Metrics>,
    pub scored: Option<u64>,
    pub shown: ShownFigures,
    pub patience: Patience,
    /// Each version that was the best in its time, with its figure. The present one is the last.
    pub bests: Vec<(u64, f64)>,
    pub given_up: Vec<u64>,
}

/// Whom a study's sums have counted. This decides whether it can have teams without a revision.
pub enum Counted {
    /// Any teams that it forms now are safe.
    Freely,
    /// Every sum was over these sites, which the quorum needs. Any that can be repeated had these weights.
    Always(SiteWeights),
    Otherwise,
}

/// One site's part in a study.
#[derive(Clone)]
pub struct SiteRecord {
    pub participation: Participation,
    /// The rounds that have ended with its upload accepted. With differential privacy, each has spent budget.
    pub uploads: u64,
    /// Its last accepted upload: the round, the hash, and the `seq` of the audit line.
    pub last_acceptance: Option<(u64, Digest, u64)>,
    /// The last version that counted it.
    pub last_version: Option<u64>,
}

/// The sites that were in every sum that `--validate` rejected.
#[derive(Clone)]
pub struct Implicated {
    pub sites: BTreeSet<Name>,
    /// For how many versions they were last benched.
    pub bench_versions: u64,
    pub until_version: u64,
}

/// A version that has the updates of sites which were then convicted for them.
pub struct Spoiled {
    pub sites: BTreeSet<Name>,
    /// Whether an operator has let the study build on it.
    pub is_accepted: bool,
}
