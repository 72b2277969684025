//! The signatures that show an operator's act or a site's withdrawal to be its own, and not a node's invention.

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signature, Signed, Statement};
use wardround_merkle::Hash;

use crate::protocol::{Operation, Settings, Withdrawal};

/// What an operator signs for each act.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// The audit log's *origin*: its root hash when its cluster was founded, restored or migrated. So the order
    /// is void in any other cluster, and after a restore.
    pub origin: Hash,
    /// Drawn at random, and kept when the act is tried again. The log takes each once.
    pub id: u64,
    pub act: Act,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Act {
    /// Any operation but an enrolment.
    Operate(Operation),
    /// It has only the digests of the memberships, because a site that is shown the order may not see all of them.
    Enrol(Vec<Digest>),
    StartStudy {
        charter: Digest,
        settings: Settings,
    },
    /// The nodes may archive any of the study's versions before this one.
    Archive {
        study: Name,
        before: u64,
    },
}

/// Shows who asked for a log entry. The audit log has it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Authorship {
    Order {
        operator: Box<Signed<Membership>>,
        order: Box<Signed<Order>>,
    },
    /// The site's signature over its `Withdrawal`.
    Withdrawal(Signature),
}

impl Act {
    pub fn of(operation: &Operation) -> Self {
        match operation {
            Operation::Enrol(memberships) => {
                Self::Enrol(memberships.iter().map(|signed| signed.body.signed_digest()).collect())
            }
            other => Self::Operate(other.clone()),
        }
    }
}

impl Statement for Order {
    const DOMAIN: &'static str = "wardround order v1";
}

impl Statement for Withdrawal {
    const DOMAIN: &'static str = "wardround withdrawal v1";
}
