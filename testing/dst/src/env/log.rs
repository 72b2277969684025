//! What is known of the one true log. `crate::log` adds to it.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Digest, Name};
use wardround_ledger::{BootId, Ledger, NodeId, Round, Study};
use wardround_protocol::Cursor;

#[derive(Default)]
pub struct Log {
    /// By index.
    pub entries: BTreeMap<u64, Committed>,
    pub ledger: Ledger,
    pub in_view: Option<Name>,
    /// The batch that was last proposed, and the node that made it.
    pub last_batch: Option<(Digest, NodeId)>,
    /// Every node that has been an aggregator.
    pub aggregators: BTreeSet<NodeId>,
    pub boots: Boots,
}

/// Digests of an entry, and of all that came of it.
#[derive(Clone, Copy, PartialEq)]
pub struct Committed {
    pub entry: Digest,
    pub outcome_and_lines: Digest,
    pub ledger: Digest,
}

#[derive(Default)]
pub struct Boots {
    /// Each node's last boot that the log took, and all that it ever took.
    pub current: BTreeMap<NodeId, BootId>,
    pub all: BTreeSet<BootId>,
    /// By batch, the boots that have said that it is on their disk.
    pub stored: BTreeMap<Digest, BTreeSet<BootId>>,
}

/// These are about the study in view.
impl Log {
    pub fn of(study: &Name) -> Self {
        Self { in_view: Some(study.clone()), ..Self::default() }
    }

    pub fn study(&self) -> Option<&Study> {
        self.ledger.studies().named(self.in_view.as_ref()?)
    }

    pub fn round(&self) -> Option<&Round> {
        self.study()?.round()
    }

    pub fn cursor(&self) -> Cursor {
        self.study().map(Study::cursor).unwrap_or_default()
    }
}
