//! The coordinator's routes, and their queries.
//!
//! `POST` bodies and their replies are in the canonical binary encoding. `GET` replies are JSON, or raw bytes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed};

use crate::{Receipt, RoundId, Upload};

pub mod route {
    /// `POST` a `Poll`, get `SiteEvents`.
    pub const POLL: &str = "/v1/poll";
    /// `POST` a `SiteMessage`.
    pub const MESSAGE: &str = "/v1/message";
    /// `POST` an `AgentReport`.
    pub const AGENT_REPORT: &str = "/v1/agent-report";
    /// `POST` a `Signed<Upload>`, get an `Offer`.
    pub const OFFER: &str = "/v1/offer";
    /// `PUT` the rest of an offered upload with an `UploadQuery`, get a `Receipt`.
    pub const UPLOAD: &str = "/v1/upload";
    /// `POST` any bytes, get a `SpeedTest`.
    pub const SPEED_TEST: &str = "/v1/speed-test";
    /// `GET` with a `ModelQuery`.
    pub const MODEL: &str = "/v1/model";
    /// `GET` a `Version`, or null, with a `VersionQuery`.
    pub const VERSION: &str = "/v1/version";
    /// `GET` a `ListedVersion` for each of a study's versions, oldest first. A `VersionQuery` asks for only one.
    pub const VERSIONS: &str = "/v1/versions";
    /// `GET` a `Status` for each study that the caller belongs to, in the order of their starts.
    pub const STUDIES: &str = "/v1/studies";
    /// `GET` the `Charters` of each of the caller's studies.
    pub const CHARTERS: &str = "/v1/charters";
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
    /// `GET` the origin that an operator's `Order` must name, or `null` until the cluster has formed.
    pub const ORIGIN: &str = "/v1/origin";
    /// `POST` an `Operation`. Like every act of an operator, it takes an `OrderQuery`.
    pub const OPERATE: &str = "/v1/operate";
    /// `GET` the `ClusterConfig`.
    pub const NODES: &str = "/v1/nodes";
    /// `GET` this node's `Recovery`.
    pub const RECOVERY: &str = "/v1/recovery";
    /// `POST` nothing, to let nodes with empty folders found a cluster. It succeeds once a cluster has formed.
    pub const FOUND: &str = "/v1/found";
    /// `GET` the `ClusterStatus`.
    pub const CLUSTER: &str = "/v1/cluster";
    /// `POST` a version's number, to archive some of those before it. Get the first that is not archived.
    pub const ARCHIVE: &str = "/v1/archive";
    /// `POST` nothing, get the ledger without its secrets, and the optimizer's state.
    pub const BACKUP: &str = "/v1/backup";
    /// `POST` a `NewStudy`.
    pub const STUDY: &str = "/v1/study";
    /// `POST` a `NewStudy` with the archive of its code in place of the model, or `GET` an archive with a `CodeQuery`.
    pub const CODE: &str = "/v1/code";
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CodeQuery {
    pub digest: Digest,
}

/// A node's answer to a site that has an upload ready.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Offer {
    /// These very bytes were accepted before.
    Accepted(Box<Receipt>),
    /// Send the bytes from this offset on, to this node. It may be their length.
    SendFrom(u64),
    /// The node has no room yet, and has held the request for up to [`OFFER_HOLD`]. Or it knows that a
    /// peer has a part of these bytes. Offer again at once, at the next node.
    Wait,
    /// A node has all the bytes and has verified them, and keeps them until the site's mates have delivered too. That is no
    /// receipt. Offer again at once, at this node, which holds each offer for up to [`OFFER_HOLD`].
    Parked,
}

pub const OFFER_HOLD: Duration = Duration::from_secs(2);

/// An upload of up to this length spends most of its time waiting for round trips, and not for its bytes. No aggregator takes it.
pub const SMALL_UPLOAD_BYTES: usize = 4 << 20;

/// A header that only makes a poll larger than a packet. The node sends it back with its answer.
///
/// A path can begin to drop large packets alone, and would then carry polls but no update. A padded poll fails there,
/// so the site leaves that node. Routers pad their hello packets for the same reason (RFC 3719, section 6).
pub const PADDING_HEADER: &str = "wardround-padding";
/// The length of that header's value, which is the largest packet of an ordinary network.
pub const PADDING_BYTES: usize = 1500;

/// How fast a body reached a node: so many bytes followed its first TLS record, in so many microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpeedTest {
    pub bytes: u64,
    pub micros: u64,
}

/// A request with this header may be answered with 202 while the node waits for a slow transfer. The body then has a
/// [`HEARTBEAT`] about once a second, then the real status in three digits, and then the real body.
pub const HEARTBEATS_HEADER: &str = "wardround-heartbeats";
pub const HEARTBEAT: u8 = b'\n';

pub const MAX_SPEED_TEST_BYTES: usize = 8 << 20;

/// Says which study a request for a model, a version, the status, the round, the sites or archiving is about.
///
/// Without a name, it is about the caller's study that was started last, an unfinished one if there is any. While
/// several are unfinished, only the status, the round and the sites are answered without a name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StudyQuery {
    pub study: Option<Name>,
}

/// Says how old the answer to a request for the status, or for the studies, may be.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StatusQuery {
    /// Whether it must show all that was committed before the request. That needs a majority of the replicas.
    #[serde(default)]
    pub current: bool,
}

/// What a site says about itself with an offer, so that a node with many uploads can choose their order. A lie changes
/// only when the site's own upload is taken.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct OfferQuery {
    /// Whether the site is still making the upload's proof.
    pub proving: bool,
    /// How long the site's own link needs for the upload, or 0 if it does not know.
    pub link_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UploadQuery {
    /// The digest of the study's charter.
    pub study: Digest,
    pub round: u64,
    pub offset: u64,
    /// The rest of the signed upload, if the site sends its bytes without an offer.
    context: Option<Digest>,
    hash: Option<Digest>,
    signature: Option<wardround_identity::Signature>,
}

impl UploadQuery {
    pub fn new(study: Digest, round: u64, offset: u64) -> Self {
        Self { study, round, offset, context: None, hash: None, signature: None }
    }

    /// The query that offers an upload and sends it in one request.
    pub fn offering(upload: &Signed<Upload>) -> Self {
        let Upload { study, round, context, hash, .. } = upload.body;
        Self {
            study,
            round,
            offset: 0,
            context: Some(context),
            hash: Some(hash),
            signature: Some(upload.signature),
        }
    }

    /// The upload that this site offers with its bytes, if any.
    pub fn offer_by(&self, site: Name) -> Option<Signed<Upload>> {
        let body =
            Upload { study: self.study, round: self.round, site, context: self.context?, hash: self.hash? };
        Some(Signed { body, signature: self.signature? })
    }

    pub fn round_id(&self) -> RoundId {
        RoundId { study: self.study, number: self.round }
    }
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

/// Asks for the version with this number, or without one for the newest that the node knows.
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
