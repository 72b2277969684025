//! The ledger without its secrets, and a new cluster's ledger made from that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Rotation, Signed};
use wardround_merkle::Frontier;
use wardround_protocol::{AbortReason, Event};

use crate::{Applied, Authority, Ledger, NodeId, Outcome, Study};

/// Sites that outlived the backup joined rounds that it does not know of, and a number is never used twice.
const ROUNDS_SKIPPED: u64 = 1_000_000;

/// The round under way and the open inquests are left out, since they hold shares and what came of shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    ledger: Ledger,
    open_round: Option<u64>,
}

impl Backup {
    pub fn of(ledger: &Ledger) -> Self {
        let mut ledger = ledger.clone();
        let open_round = ledger.round.take().map(|round| round.number());
        ledger.inquests = Default::default();
        ledger.study.iter_mut().for_each(Study::forget_what_is_not_backed_up);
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
    ///
    /// Sums may have been opened on the newest model after the backup, and the retry rule cannot know which. So no
    /// round starts until the root has signed a waiver.
    pub fn restore(self, authority: &Authority) -> (Ledger, Vec<String>) {
        let Self { mut ledger, open_round } = self;
        let at = ledger.last_audited_at();
        let Applied { lines, .. } = ledger.audited(at, |ledger, audit| {
            let version = ledger.study().map(|study| study.newest().number);
            audit.record(Event::ClusterRestored { version });
            ledger.forget_the_nodes();
            if let Some(study) = &mut ledger.study {
                if let Some(round) = open_round {
                    audit.record(Event::Aborted { round, reason: AbortReason::Operator });
                    study.between_rounds(audit);
                }
                study.opened_sums.restored_at = Some(at);
            }
            ledger.last_round += ROUNDS_SKIPPED;
            audit.checkpoint(authority);
            Outcome::Done
        });
        (ledger, lines)
    }
}
