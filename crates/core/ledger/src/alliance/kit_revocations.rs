//! The members that a replica's kit lists as revoked, although this ledger has no operator's revocation of them.
//!
//! That happens after a restore, a forced start or a start from nothing. The log takes the node's word, so that the member
//! stays refused when that kit is away, and so that the audit log says why. No operator has signed that word. So it changes
//! nobody's place in the roster, it never shuts a node out, and it is void once the node that gave it is revoked.

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Role};
use wardround_protocol::Refusal;

use crate::NodeId;

/// One entry of a kit's list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KitRevocation {
    SiteKey(PublicKey),
    Staff(Role, Name),
    Node(NodeId),
}

impl KitRevocation {
    /// The entry that would shut this member out, and the refusal that it would get.
    pub fn of(member: &Membership) -> Option<(Self, Refusal)> {
        match member.role {
            // Its agent must stop, and its hospital needs a new key, as after any revocation.
            Role::Site => Some((Self::SiteKey(member.key), Refusal::Revoked)),
            Role::Operator | Role::Auditor | Role::Reader | Role::Lead => {
                Some((Self::Staff(member.role, member.name.clone()), Refusal::RevokedInKit))
            }
            Role::Node { .. } | Role::Cluster { .. } => None,
        }
    }
}
