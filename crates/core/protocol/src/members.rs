//! Which of the alliance's members belong to a study.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, Role};

/// The most names in one of a charter's lists. Every invitation carries the charter, so a longer list would make a
/// round's traffic grow with the square of its sites.
pub const MAX_NAMED_MEMBERS: usize = 1000;

/// The sites that may train in a study and the readers that may fetch its models, as the root signs them.
///
/// `None` stands for all that the root has admitted in that role, now or later. A name need not be enrolled yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub sites: Option<BTreeSet<Name>>,
    pub readers: Option<BTreeSet<Name>>,
}

impl Members {
    pub fn has_site(&self, site: &Name) -> bool {
        self.sites.as_ref().is_none_or(|sites| sites.contains(site))
    }

    /// Whether this member may know of the study. Operators, auditors and nodes serve the whole cluster. A lead is in no
    /// list, and knows only of the studies that she has signed.
    pub fn include(&self, member: &Membership) -> bool {
        match member.role {
            Role::Site => self.has_site(&member.name),
            Role::Reader => self.readers.as_ref().is_none_or(|readers| readers.contains(&member.name)),
            Role::Lead => false,
            Role::Operator | Role::Auditor | Role::Node { .. } | Role::Cluster { .. } => true,
        }
    }
}
