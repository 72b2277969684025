//! The ledger without its secrets, and a new cluster's ledger made from that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Role, Rotation, Signed, Time};
use wardround_merkle::Frontier;
use wardround_protocol::{AllianceEvent, BackupStatus};

use crate::alliance::audit::Audit;
use crate::{Applied, Authority, Ledger, NodeId, Outcome, Revocations, Studies, Study};

/// The rounds under way and the open inquests are left out, since they hold shares and what came of shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    ledger: Ledger,
    /// By study, the number of the round that was under way.
    open_rounds: BTreeMap<Digest, u64>,
}

impl Backup {
    pub fn of(ledger: &Ledger) -> Self {
        let mut ledger = ledger.clone();
        let strip = |study: &mut Study| Some((study.digest, study.strip_for_backup()?));
        let open_rounds = ledger.studies.iter_mut().filter_map(strip).collect();
        Self { ledger, open_rounds }
    }

    /// The cluster's format. Only a cluster that has formed makes backups, so it has one.
    pub fn format(&self) -> u32 {
        self.ledger.format().unwrap_or_default()
    }

    pub fn studies(&self) -> &Studies {
        self.ledger.studies()
    }

    /// The versions of this study that the backup does without, because only other backups hold them. Its restore deletes them.
    pub fn given_up(&self, study: &Study) -> BTreeSet<u64> {
        study.versions_given_up()
    }

    pub fn rotation(&self) -> Option<&Signed<Rotation>> {
        self.ledger.rotation()
    }

    /// The nodes that were removed or revoked.
    pub fn removed_nodes(&self) -> &BTreeSet<NodeId> {
        &self.ledger.cluster_config().removed
    }

    pub fn audit_frontier(&self) -> &Frontier {
        self.ledger.audit_frontier()
    }

    /// When it was taken, which is the time of its last audit line.
    pub fn taken_at(&self) -> Time {
        self.ledger.audit.last_at
    }

    /// What the cluster's status said of backups at that moment.
    pub fn backup_status(&self) -> BackupStatus {
        self.ledger.backup_status()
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
    /// Lets a ledger that has just been [restored](Backup::restore) do without a state that its backup has lost.
    pub fn forget_optimizer_state(&mut self, hash: Digest) {
        self.studies.iter_mut().for_each(|study| study.forget_optimizer_state(hash));
    }

    /// Has a ledger that has just been [restored](Backup::restore) shut out whom the lost cluster had. Returns the members
    /// that this revokes, and the audit lines.
    pub fn revoke_again(
        &mut self,
        later: &Revocations,
        authority: &Authority,
    ) -> (Vec<(Role, Name)>, Vec<String>) {
        let mut revoked = Vec::new();
        let Applied { lines, .. } = self.audited(self.audit.last_at, authority, |ledger, audit| {
            revoked = ledger.roster.revoke_again(later, audit);
            later.nodes.iter().for_each(|&node| ledger.nodes.remove(node));
            if !revoked.is_empty() {
                ledger.follow_roster(authority, audit);
                audit.checkpoint(authority);
            }
            Outcome::Done
        });
        (revoked, lines)
    }

    /// The history of the log in which the last entry was made.
    pub fn history(&self) -> u64 {
        self.history
    }

    /// Call it before each entry, with the id of the log's history at that entry.
    ///
    /// A history begins whenever the log may have lost entries, as at a forced start or after a general power cut. A later
    /// rule for deleting may be among those, so a rule acts only in the history in which it was given.
    pub fn enter_history(&mut self, history: u64) {
        if std::mem::replace(&mut self.history, history) != history {
            self.studies.iter_mut().for_each(Study::suspend_keep_rule);
        }
    }

    pub fn backup_status(&self) -> BackupStatus {
        self.audit.backups.status
    }

    /// Agents ignore a list of nodes unless its revision is higher than any that they have seen, and the lost cluster's may
    /// have got anywhere. So a restored cluster counts on from its time of forming, in milliseconds.
    pub(super) fn skip_lost_revisions(&mut self) {
        let revision = &mut self.nodes.cluster_config.revision;
        *revision = revision.saturating_add(self.restored_at.map_or(0, |at| at.0));
    }

    /// Records when a restored cluster formed. One backup can be restored twice, to the same state, and this time tells
    /// the two apart for the root's waiver.
    pub(super) fn note_restored_cluster_formed(&mut self, audit: &mut Audit) {
        for study in self.studies.iter_mut() {
            study.note_restored_cluster_formed(audit.at);
        }
        self.restored_at = Some(audit.at);
        self.skip_lost_revisions();
        audit.record(AllianceEvent::RestoredClusterFormed);
        self.set_origin(audit);
    }

    /// A study that was signed before the restore may have been started after the backup, and have opened sums and given out
    /// numbers. So it waits for the root's waiver, as the backup's own studies do.
    pub(super) fn allow_for_a_lost_start(&self, new: &mut Study) {
        if let Some(restored_at) = self.restored_at.filter(|&at| new.charter.body.signed_at < at) {
            new.note_restored_cluster_formed(restored_at);
        }
    }
}
