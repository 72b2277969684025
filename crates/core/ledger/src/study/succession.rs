//! How a study goes on from a backup or from an earlier release, without using a number twice.

use wardround_identity::{Digest, Time};
use wardround_protocol::Event;
use wardround_protocol::numbering::version_after_restore;

use super::Study;
use crate::alliance::audit::Audit;

use crate::study::calibration::Calibration;
use crate::study::choice::Choice;
use crate::study::course::Course;
use crate::study::local_tensors::LocalTensors;
use crate::study::rounds::Rounds;
use crate::study::scores::Scores;
use crate::{Suspicions, Versions, format::import};

impl Study {
    pub(crate) fn import(old: import::Study, audit: &mut Audit) -> Self {
        let mut study = Self {
            course: Course::import(&old),
            versions: Versions::import(&old),
            rounds: Rounds::import(&old),
            calibration: Calibration::import(&old),
            scores: Scores::import(&old),
            local_tensors: LocalTensors::import(&old),
            choice: Choice::import(&old.scores),
            suspicions: Suspicions::import(&old),
            opened_sums: old.opened_sums.into(),
            teams: Default::default(),
            revisions: Default::default(),
            digest: old.charter.body.digest(),
            charter: old.charter,
        };

        if old.has_open_round {
            study.rounds.abort_stripped(old.last_round, audit);
            study.between_rounds(audit);
        }
        study.import_teams(old.counted, audit);

        study
    }

    /// A backup begins, and the versions that it will fetch must not be deleted meanwhile.
    pub(crate) fn begin_backup(&mut self, id: u64, audit: &Audit) {
        self.versions.begin_backup(id, &self.needs(), audit);
    }

    pub(crate) fn prolong_backup(&mut self, id: u64, at: Time) {
        self.versions.prolong_backup(id, at);
    }

    pub(crate) fn end_backup(&mut self, id: u64) {
        self.versions.end_backup(id);
    }

    /// Drops what only serves the next round, and takes much room in every snapshot.
    pub(crate) fn put_away(&mut self) {
        self.calibration.forget_sizes();
    }

    /// Drops what no backup holds, and returns the number of the round that was under way. That round and the open
    /// inquests are left out because they hold shares, and what came of shares.
    pub(crate) fn strip_for_backup(&mut self) -> Option<u64> {
        self.versions.strip_for_backup();
        *self.suspicions.inquests_mut() = Default::default();
        self.rounds.strip_for_backup()
    }

    pub(crate) fn suspend_keep_rule(&mut self) {
        self.versions.suspend_rule(&self.needs());
    }

    /// Goes on in a new cluster. `open_round` was under way when the backup was made.
    ///
    /// Sums may have been opened on the newest model after the backup, and the study cannot know which. So no
    /// round starts until the root has signed a waiver.
    pub(crate) fn resume_from_backup(&mut self, open_round: Option<u64>, audit: &mut Audit) {
        self.versions.resume_from_backup(&self.needs(), audit);
        if let Some(round) = open_round {
            self.rounds.abort_stripped(round, audit);
            self.between_rounds(audit);
        }
        self.opened_sums.note_cluster_restored(audit.at);
        self.rounds.skip_for_restore();
    }

    pub(crate) fn forget_optimizer_state(&mut self, hash: Digest) {
        self.versions.forget_optimizer_state(hash);
    }

    /// The restored cluster has formed at this time, which the root's waiver must name.
    pub(crate) fn note_restored_cluster_formed(&mut self, at: Time) {
        self.opened_sums.note_cluster_restored(at);
        self.teams.note_cluster_restored();
        self.rounds.skip_all_before(at);
    }

    /// Gives the newest model a number above every version that was saved before this time.
    ///
    /// A study of the backup does so only with the root's waiver, so that one which never goes on keeps the number of
    /// its last version.
    pub(crate) fn skip_lost_numbers(&mut self, restored_at: Time, audit: &mut Audit) {
        // The study may have been started since the cluster formed.
        self.rounds.skip_all_before(restored_at);
        let newest = self.newest();
        // A study that has no step left is given no waiver.
        let Some(number) = version_after_restore(newest.number, restored_at) else { return };
        audit.record(Event::VersionsLost { after: newest.number, version: number });
        self.versions.renumber_newest(number);
        self.make_up_for_undone_versions();
        self.opened_sums.note_renumbered();
    }
}
