//! What a ledger can be started from, in place of a log: plain data of all that outlives a round.
//!
//! `wardround migrate` fills these in from an earlier release's ledger, and calls `Ledger::import`.
//! Whatever a ledger holds beyond them starts as it does in a new study.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::Metrics;
use crate::plan::Clipping;
use crate::protocol::{Charter, ClusterConfig, EncodingStatus, Participation, Return, Settings, Version};
use crate::secagg::retry::SiteSet;
use wardround_identity::{Digest, Name, PublicKey, Role, Rotation, Signed, Time};
use wardround_merkle::Frontier;

/// The whole ledger.
pub struct Alliance {
    /// The format that these data were stored in.
    pub from_format: u32,
    pub roster: Roster,
    /// It names no replica if the data come from a backup.
    pub cluster_config: ClusterConfig,
    pub rotation: Option<Signed<Rotation>>,
    pub requires_validation: bool,
    /// When the cluster formed, if it was restored from a backup.
    pub restored_at: Option<Time>,
    /// The audit log so far, which the new lines continue.
    pub audit_frontier: Frontier,
    pub last_line_at: Time,
    /// In the order in which they were started.
    pub studies: Vec<Study>,
}

/// Who may take part, and who may not.
pub struct Roster {
    /// The sites' present memberships, in the order of first enrolment. A `SiteSet` names them by their places here.
    pub sites: Vec<Signed<wardround_identity::Membership>>,
    /// Every key that was ever enrolled.
    pub keys: BTreeSet<PublicKey>,
    pub revoked_sites: BTreeSet<Name>,
    pub convicted_sites: BTreeSet<Name>,
    pub revoked_staff: BTreeSet<(Role, Name)>,
    pub revoked_nodes: BTreeSet<u64>,
}

/// One study. The parts of `crate::ledger::Study` explain the fields that they have too.
pub struct Study {
    pub charter: Signed<Charter>,
    /// The settings for the next round.
    pub settings: Settings,
    /// There is at least the first model.
    pub versions: Vec<Version>,
    pub returns: Vec<Return>,
    pub archived_before: u64,
    pub kept_on_nodes: BTreeSet<u64>,
    pub optimizer_state: Option<Digest>,
    /// How the next round is to clip. The forecast of units and widths starts anew.
    pub clipping: Clipping,
    pub encoding_status: EncodingStatus,
    pub metrics: Option<Metrics>,
    pub records_counted_thousandths: Option<u32>,
    pub recent_rounds_ms: [u64; 2],
    pub finished: bool,
    pub pause_at_version: Option<u64>,
    pub target_reached_by: Option<u64>,
    pub last_round: u64,
    /// Whether the last round was under way. The import aborts it.
    pub has_open_round: bool,
    pub opened_sums: OpenedSums,
    pub sites: BTreeMap<Name, SiteRecord>,
    /// The sites that owed an answer to an inquest into sabotage, each with its round. They can no longer give one, and
    /// their uploads are proven from now on, so the import excuses them.
    pub suspects: BTreeMap<Name, u64>,
    pub implicated: Implicated,
    /// By version.
    pub spoiled_versions: BTreeMap<u64, Spoiled>,
}

/// The retry rule's record. It includes the sum of a round under way, if the holders had been asked to open it.
pub struct OpenedSums {
    /// For each of the study's versions, its index in `eras`.
    pub lineage: Vec<u32>,
    pub eras: Vec<Era>,
    /// Set while the study waits for the root's waiver after a restore from a backup.
    pub restored_at: Option<Time>,
}

/// The sums that were opened on the models which lie equally many saved rounds from the first.
pub struct Era {
    pub opened: Vec<SiteSet>,
    /// How many of those may not be repeated.
    pub outdated: u32,
    /// The sites' weights in the others, by their places in the roster.
    pub weights: BTreeMap<u32, u32>,
    /// How the last of the sums was clipped.
    pub clipping: Option<Clipping>,
    /// The sites that the root's waivers name.
    pub exempt: SiteSet,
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
