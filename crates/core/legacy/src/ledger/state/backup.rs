//! The ledger without its secrets, and a new cluster's ledger made from that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Time};

use crate::protocol::AllianceEvent;

use crate::ledger::audit::Audit;
use crate::ledger::{Applied, Authority, Ledger, Outcome, Study};

/// The rounds under way and the open inquests are left out, since they hold shares and what came of shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    pub ledger: Ledger,
    /// By study, the number of the round that was under way.
    open_rounds: BTreeMap<Digest, u64>,
}

impl Backup {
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
            // In format 6, only a study can remember a restore. Without that, a lost study would get its old numbers again.
            if ledger.studies.iter().next().is_none() {
                ledger.raise_format(7, &"cluster-restore".parse().expect("the name is valid"), audit);
            }
            audit.checkpoint(authority);
            Outcome::Done
        });
        (ledger, lines)
    }
}

impl Ledger {
    /// Format 6 has no field for that time. There, only the studies that wait for their waiver know it.
    pub(super) fn last_restore(&self) -> Option<Time> {
        self.restored_at.or_else(|| self.studies.iter().filter_map(|it| it.opened_sums.restored_at).max())
    }

    /// Records when a restored cluster formed. One backup can be restored twice, to the same state, and this time tells
    /// the two apart for the root's waiver.
    pub(super) fn note_restored_cluster_formed(&mut self, audit: &mut Audit) {
        for study in self.studies.iter_mut() {
            study.opened_sums.restored_at = Some(audit.at);
            study.skip_lost_rounds(audit.at);
        }
        if self.has_format_7() {
            self.restored_at = Some(audit.at);
        }
        if self.has_format_7() || self.studies.iter().next().is_some() {
            audit.record(AllianceEvent::RestoredClusterFormed);
            self.set_origin(audit);
        }
    }

    /// A study that was signed before the restore may have been started after the backup, and have given out numbers.
    pub(super) fn skip_numbers_of_a_lost_start(&self, new: &mut Study, audit: &mut Audit) {
        if let Some(restored_at) = self.restored_at.filter(|&at| new.charter.body.signed_at < at) {
            let name = new.name().clone();
            audit.about(Some(&name), |audit| new.skip_lost_numbers(restored_at, audit));
        }
    }
}
