//! The ledger without its secrets, and a new cluster's ledger made from that.

use std::collections::BTreeMap;

use crate::protocol::AllianceEvent;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Rotation, Signed};
use wardround_merkle::Frontier;

use crate::ledger::alliance::audit::Audit;
use crate::ledger::{Applied, Authority, Ledger, Outcome, Study};

/// The rounds under way and the open inquests are left out, since they hold shares and what came of shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    pub ledger: Ledger,
    /// By study, the number of the round that was under way.
    pub open_rounds: BTreeMap<Digest, u64>,
}

impl Backup {
    pub fn rotation(&self) -> Option<&Signed<Rotation>> {
        self.ledger.rotation()
    }

    pub fn audit_frontier(&self) -> &Frontier {
        self.ledger.audit_frontier()
    }

    pub fn signed_audit_size(&self) -> u64 {
        self.ledger.signed_audit_size()
    }

    /// The same on any machine and at any time, so its lines repeat the time of the backup's last.
    pub fn restore(self, authority: &Authority) -> (Ledger, Vec<String>) {
        let Self { mut ledger, open_rounds } = self;
        let at = ledger.audit.last_at;
        let Applied { lines, .. } = ledger.audited(at, authority, |ledger, audit| {
            audit.record(AllianceEvent::ClusterRestored);
            ledger.set_origin(audit);
            // The new cluster's terms start afresh.
            (ledger.nodes, ledger.term) = (ledger.nodes.of_a_new_cluster(), 0);
            ledger.in_each_study(authority, audit, |study, shared| {
                study.resume_from_backup(open_rounds.get(&study.digest).copied(), shared.audit);
            });
            audit.checkpoint(authority);
            Outcome::Done
        });
        (ledger, lines)
    }
}

impl Ledger {
    /// Suspends the rules for deleting if a forced start came between the last decision and one of this term. That start may
    /// have given up a later rule. The terms show it, as `history.rs` of the replica explains.
    pub fn allow_for_a_forced_start(&mut self, term: u64, audit: &Audit) {
        const TERMS_PER_HISTORY: u64 = 1_000_000;
        let is_forced = term % TERMS_PER_HISTORY < TERMS_PER_HISTORY / 2;
        // A founding or a restore may begin with a forced start, which gives nothing up.
        let has_come_since = self.term > 0 && term / TERMS_PER_HISTORY > self.term / TERMS_PER_HISTORY;
        if is_forced && has_come_since && !audit.format.is_8() {
            self.studies.iter_mut().for_each(Study::suspend_keep_rule);
        }
    }

    /// Agents ignore a list of nodes unless its revision is higher than any that they have seen, and the lost cluster's may
    /// have got anywhere. So a restored cluster counts on from its time of forming, in milliseconds.
    pub fn skip_lost_revisions(&mut self) {
        let revision = &mut self.nodes.cluster_config.revision;
        *revision = revision.saturating_add(self.restored_at.map_or(0, |at| at.0));
    }

    /// Records when a restored cluster formed. One backup can be restored twice, to the same state, and this time tells
    /// the two apart for the root's waiver.
    pub fn note_restored_cluster_formed(&mut self, audit: &mut Audit) {
        for study in self.studies.iter_mut() {
            study.note_restored_cluster_formed(audit.at);
        }
        self.restored_at = Some(audit.at);
        if !audit.format.is_8() {
            self.skip_lost_revisions();
        }
        audit.record(AllianceEvent::RestoredClusterFormed);
        self.set_origin(audit);
    }

    /// A study that was signed before the restore may have been started after the backup, and have opened sums and given out
    /// numbers. So it waits for the root's waiver, as the backup's own studies do.
    pub fn allow_for_a_lost_start(&self, new: &mut Study, audit: &mut Audit) {
        if let Some(restored_at) = self.restored_at.filter(|&at| new.charter.body.signed_at < at) {
            if audit.format.is_8() {
                let name = new.name().clone();
                audit.about(Some(&name), |audit| new.skip_lost_numbers(restored_at, audit));
            } else {
                new.note_restored_cluster_formed(restored_at);
            }
        }
    }
}
