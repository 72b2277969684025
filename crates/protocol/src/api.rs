//! The coordinator's routes, and the messages that belong to no round.
//!
//! `POST` bodies and their replies are in the canonical binary encoding. `GET` replies are JSON, or raw bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, Signed, Time};
use wardround_model::Metrics;

use crate::{Charter, NodeChange, Receipt, Refusal, Settings, Stage};

pub mod route {
    /// `POST` a `Poll`, get `News`.
    pub const POLL: &str = "/v1/poll";
    /// `POST` a `SiteMessage`.
    pub const MESSAGE: &str = "/v1/message";
    /// `POST` a `Signed<Upload>`, get an `Offer`.
    pub const OFFER: &str = "/v1/offer";
    /// `PUT` the rest of an offered upload with an `UploadQuery`, get a `Receipt`.
    pub const UPLOAD: &str = "/v1/upload";
    /// `GET` with a `ModelQuery`.
    pub const MODEL: &str = "/v1/model";
    /// `GET` a `Version`, or null, with a `VersionQuery`.
    pub const VERSION: &str = "/v1/version";
    /// `GET` the `Status`.
    pub const STATUS: &str = "/v1/status";
    /// `GET` the answering node's `Health`.
    pub const HEALTH: &str = "/v1/health";
    /// `GET` the newest round's `Progress`, or null.
    pub const ROUND: &str = "/v1/round";
    /// `GET` a `SiteStatus` for every site that was ever enrolled.
    pub const SITES: &str = "/v1/sites";
    /// `GET` JSON lines with an `AuditQuery`.
    pub const AUDIT: &str = "/v1/audit";
    /// `GET` an RFC 6962 consistency proof with a `ConsistencyQuery`.
    pub const CONSISTENCY: &str = "/v1/audit/consistency";
    /// `POST` nothing, get a fresh `Certificate` for the caller's key.
    pub const RENEW: &str = "/v1/renew";
    /// `POST` an `Operation` with an `OperateQuery`.
    pub const OPERATE: &str = "/v1/operate";
    /// `GET` the `Lineup`.
    pub const NODES: &str = "/v1/nodes";
    /// `GET` the `ClusterStatus`.
    pub const CLUSTER: &str = "/v1/cluster";
    /// `POST` a version's number, to archive some of those before it. Get the first that is not archived.
    pub const ARCHIVE: &str = "/v1/archive";
    /// `POST` nothing, get the ledger without its secrets, and the optimizer's state.
    pub const BACKUP: &str = "/v1/backup";
    /// `POST` a `NewStudy`.
    pub const STUDY: &str = "/v1/study";
}

/// A node's answer to a site that has an upload ready.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Offer {
    /// These very bytes were accepted before.
    Accepted(Box<Receipt>),
    /// Send the bytes from this offset on, to this node. It may be their length.
    SendFrom(u64),
    /// The node has no room yet, and has held the request for up to [`OFFER_HOLD_MS`]. Offer again at once, at any node.
    Wait,
}

pub const OFFER_HOLD_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UploadQuery {
    pub round: u64,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ModelQuery {
    pub version: u64,
    /// Ask for the compact step from the version before instead. Only the newest may have one.
    #[serde(default)]
    pub compact: bool,
    #[serde(default)]
    pub offset: u64,
}

/// Without a number: the newest version that the node knows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VersionQuery {
    pub number: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AuditQuery {
    #[serde(default)]
    pub from: u64,
    /// Take the lines as they stand, instead of ending on a checkpoint.
    #[serde(default)]
    pub unsigned: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConsistencyQuery {
    pub old_size: u64,
    pub new_size: u64,
}

/// Drawn at random, and kept when the operation is tried again, so that it takes effect once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OperateQuery {
    pub id: Option<u64>,
}

/// An operator's act. Each is audited, and doing one twice is harmless.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Enrol(Vec<Signed<Membership>>),
    Revoke(Name),
    /// Start no round once this version is saved. The round under way goes on.
    Pause {
        at_version: u64,
    },
    Resume,
    AbortRound {
        round: u64,
    },
    AllowRetry,
    /// End the study now, aborting the round under way.
    Stop,
    /// For the rounds after the one under way, within the same charter.
    Amend(Settings),
    /// Make an earlier version's model the next version, aborting the round under way.
    Restore(Restoration),
    /// Invite this site again, whatever it was convicted of or owes to an inquest.
    Reinstate(Name),
    /// Hold an inquest on the next round that is saved.
    SpotCheck,
    /// The leader carries it out, once the newcomer runs and has caught up.
    ChangeNodes(NodeChange),
    CancelChange(NodeChange),
    MoveNode {
        node: u64,
        url: String,
    },
    /// Marks and signs the place in the audit log that a backup reaches.
    NoteBackup,
}

/// Nothing is withdrawn: the versions in between stay as they were.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    pub from_version: u64,
    /// The number that it is to have. If another version has taken that meanwhile, nothing happens.
    pub version: u64,
    /// The sets whose sums were opened on that model, from the audit log, for the retry rule.
    pub opened: Vec<Vec<Name>>,
}

/// It may follow a finished study. Version numbers then go on, and its first model takes the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewStudy {
    pub charter: Signed<Charter>,
    pub settings: Settings,
    pub first_model: Bytes,
}

/// One node's view, which may be stale.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub study: Option<Name>,
    /// The newest saved version; 0 before any study too.
    pub version: u64,
    /// The version with which the study ends.
    pub rounds: u64,
    pub round: u64,
    pub stage: Stage,
    pub invited: u32,
    pub accepted: u32,
    pub quorum: u32,
    pub finished: bool,
    pub paused: bool,
    /// The retry rule has stopped the study until the operator decides.
    pub retry_blocked: bool,
    /// The sites' latest evaluation.
    pub metrics: Option<Metrics>,
    pub sites_enrolled: u32,
    pub sites_online: u32,
    /// The node that answered.
    pub node: u64,
    pub leader: Option<u64>,
    /// Whether the node hears from a majority. If not, all the rest may be old.
    pub in_touch: bool,
}

/// One node's own condition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub node: u64,
    pub release: String,
    pub voter: bool,
    pub leads: bool,
    pub in_touch: bool,
    pub term: u64,
    pub clock: Time,
    pub audit_lines: u64,
    pub disk_free_bytes: Option<u64>,
    /// What the study's remaining versions will take on this node's disk.
    pub bytes_to_come: u64,
    pub certificate_not_after: Time,
    pub membership_not_after: Time,
    pub cluster_key_not_after: Time,
    /// All other nodes, including any that the caller cannot reach.
    pub peers: Vec<PeerHealth>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerHealth {
    pub node: u64,
    pub voter: bool,
    pub answers: bool,
}

/// Who has got how far in a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub round: u64,
    pub base_version: u64,
    pub began: Time,
    /// From `began`. It is no deadline: a round that lacks its quorum waits on.
    pub time_box_ms: u64,
    pub stage: Stage,
    /// The answers that this stage has had, and the fewest with which it can end.
    pub arrived: u32,
    pub needed: u32,
    /// The sites whose answer to this stage may yet come.
    pub awaited: Vec<Name>,
    pub invited: Vec<Name>,
    pub holders: Vec<Name>,
    pub dealt: Vec<Name>,
    pub accepted: Vec<Name>,
    pub withdrawn: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteStatus {
    pub membership: Membership,
    /// Why it would be refused, if it is not in good standing.
    pub barred: Option<Refusal>,
    /// It is not invited until it answers an inquest.
    pub suspended: bool,
    pub online: bool,
    pub turnout: Turnout,
}

/// A site's part in the rounds that have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnout {
    pub invited: u64,
    /// In how many saved versions.
    pub counted: u64,
    /// The length of the rounds that it answered and was not counted in: at most this much training was for nothing.
    pub wasted_ms: u64,
    /// The round's number, or 0.
    pub last_invited: u64,
}
