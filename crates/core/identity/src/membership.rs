//! The root's statement that a key belongs to a member, and the roles that a member can have.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Name, PublicKey, Statement, Time};

/// The key epoch of the cluster key with which an alliance is created.
pub const FIRST_EPOCH: u32 = 1;

/// How long before a membership ends people are told to renew it. The root is offline, and a hospital's change process
/// is slow, so a new membership may take weeks.
pub const RENEWAL_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

/// The offline root's word that a key belongs to a party. Only the root can make one, so a coordinator can invent no site.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub name: Name,
    pub role: Role,
    pub key: PublicKey,
    /// Committees are spread over regions, so that one outage takes few holders.
    pub region: Option<Name>,
    pub not_after: Time,
}

/// What a member may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A hospital, which trains and holds shares.
    Site,
    /// Reads saved models.
    Reader,
    /// Reads the audit log.
    Auditor,
    /// Starts studies and keeps the roster.
    Operator,
    /// One coordinator process.
    Node { id: u64 },
    /// The key that all nodes share, which renews certificates and signs audit checkpoints. Each key that replaces
    /// another has a higher key epoch.
    Cluster { epoch: u32 },
    /// Signs, starts and steers studies of her own, within a mandate from the root.
    Lead,
}

impl Role {
    /// The key epoch, which only a cluster key has.
    pub fn epoch(self) -> Option<u32> {
        if let Self::Cluster { epoch } = self { Some(epoch) } else { None }
    }
}

impl Statement for Membership {
    const DOMAIN: &'static str = "wardround membership v1";
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Site => f.write_str("site"),
            Self::Reader => f.write_str("reader"),
            Self::Auditor => f.write_str("auditor"),
            Self::Operator => f.write_str("operator"),
            Self::Lead => f.write_str("lead"),
            Self::Node { id } => write!(f, "node {id}"),
            Self::Cluster { epoch } => write!(f, "cluster key {epoch}"),
        }
    }
}
