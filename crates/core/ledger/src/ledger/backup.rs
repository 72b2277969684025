//! The ledger without its secrets, and a new cluster's ledger made from that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Rotation, Signed};
use wardround_merkle::Frontier;
use wardround_protocol::Event;

use crate::{Applied, Authority, Ledger, NodeId, Outcome, Study};

/// The round under way and the open inquests are left out, since they hold shares and what came of shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    ledger: Ledger,
    open_round: Option<u64>,
}

impl Backup {
    pub fn of(ledger: &Ledger) -> Self {
        let mut ledger = ledger.clone();
        let open_round = ledger.study.as_mut().and_then(Study::strip_for_backup);
        Self { ledger, open_round }
    }

    pub fn study(&self) -> Option<&Study> {
        self.ledger.study()
    }

    pub fn rotation(&self) -> Option<&Signed<Rotation>> {
        self.ledger.rotation()
    }

    /// The nodes that were removed or revoked.
    pub fn removed_nodes(&self) -> &BTreeSet<NodeId> {
        &self.ledger.lineup().removed
    }

    pub fn audit_frontier(&self) -> &Frontier {
        self.ledger.audit_frontier()
    }

    /// The same on any machine and at any time, so its lines repeat the time of the backup's last.
    pub fn restore(self, authority: &Authority) -> (Ledger, Vec<String>) {
        let Self { mut ledger, open_round } = self;
        let at = ledger.audit.last_at;
        let Applied { lines, .. } = ledger.audited(at, |ledger, audit| {
            let version = ledger.study().map(|study| study.newest().number);
            audit.record(Event::ClusterRestored { version });
            // The new cluster's terms start afresh.
            (ledger.nodes, ledger.term) = (ledger.nodes.of_a_new_cluster(), 0);
            if let Some(study) = &mut ledger.study {
                study.resume_from_backup(open_round, audit);
            }
            audit.checkpoint(authority);
            Outcome::Done
        });
        (ledger, lines)
    }
}
