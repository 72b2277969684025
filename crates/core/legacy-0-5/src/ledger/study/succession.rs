//! How a study goes on from a backup or from an earlier release, without using a number twice.

use crate::protocol::Event;
use crate::protocol::numbering::version_after_restore;
use wardround_identity::Time;

use super::Study;
use crate::ledger::alliance::audit::Audit;
use crate::ledger::alliance::shared::Shared;
use crate::ledger::study::calibration::Calibration;
use crate::ledger::study::course::Course;
use crate::ledger::study::rounds::Rounds;
use crate::ledger::study::scores::Scores;
use crate::ledger::{Suspicions, Versions, format::import};

impl Study {
    pub fn import(old: import::Study, audit: &mut Audit) -> Self {
        let mut study = Self {
            course: Course::import(&old),
            versions: Versions::import(&old),
            rounds: Rounds::import(&old),
            calibration: Calibration::import(&old),
            scores: Scores::import(&old),
            suspicions: Suspicions::import(old.implicated),
            opened_sums: old.opened_sums.into(),
            digest: old.charter.body.digest(),
            charter: old.charter,
        };
        for (site, round) in old.suspects.into_iter().filter(|_| !old.finished) {
            audit.record(Event::Excused { round, site });
        }
        if old.has_open_round {
            study.rounds.abort_stripped(old.last_round, audit);
            study.between_rounds(audit);
        }
        study
    }

    /// Gives each of the study's `Since9` fields its value, from what format 8 has kept.
    pub fn begin_format_9(&mut self, shared: &mut Shared) {
        self.course.begin_format_9();
        self.suspicions.restart_clock(&self.charter.body, shared.audit);
        let is_restored = self.opened_sums.restored_at().is_some();
        self.versions.begin_format_9(self.is_finished(), is_restored, shared.audit.at);
        if self.has_patience_run_out() && self.course.has_amendment() {
            self.scores.renew_patience();
        }
        self.scores.begin_format_9(&self.charter.body, self.newest().number, |version| {
            let sites =
                self.versions.index_of(version).and_then(|index| self.opened_sums.opened_on(index).last());
            let counted =
                shared.roster.sites().filter(|(_, site)| sites.is_some_and(|it| it.contains(site.number)));
            counted.map(|(name, _)| name.clone()).collect()
        });
        let trainer_settings = self.settings().trainer_settings.clone();
        let is_scored = self.scores.has_scored(self.newest().number);
        self.opened_sums.begin_format_9(
            self.calibration.clipping(),
            is_scored,
            &trainer_settings,
            &self.charter.body,
        );
        self.opened_sums.note_keys(&self.charter.body, shared.roster);
    }

    pub fn remember_target(&mut self, version: u64) {
        self.course.remember_target(version);
    }

    /// A backup begins, and the versions that it will fetch must not be deleted meanwhile.
    pub fn begin_backup(&mut self, id: u64, audit: &Audit) {
        self.versions.begin_backup(id, &self.needs(), audit);
    }

    pub fn prolong_backup(&mut self, id: u64, at: Time) {
        self.versions.prolong_backup(id, at);
    }

    pub fn end_backup(&mut self, id: u64) {
        self.versions.end_backup(id);
    }

    /// Drops what only serves the next round, and takes much room in every snapshot.
    pub fn put_away(&mut self) {
        self.calibration.forget_sizes();
    }

    pub fn suspend_keep_rule(&mut self) {
        self.versions.suspend_rule();
    }

    /// Goes on in a new cluster. `open_round` was under way when the backup was made.
    ///
    /// Sums may have been opened on the newest model after the backup, and the retry rule cannot know which. So no
    /// round starts until the root has signed a waiver.
    pub fn resume_from_backup(&mut self, open_round: Option<u64>, audit: &mut Audit) {
        if !audit.format.is_8() {
            self.versions.resume_from_backup(&self.needs(), audit);
        }
        if let Some(round) = open_round {
            self.rounds.abort_stripped(round, audit);
            self.between_rounds(audit);
        }
        self.opened_sums.note_cluster_restored(audit.at);
        self.rounds.skip_for_restore();
    }

    /// The restored cluster has formed at this time, which the root's waiver must name.
    pub fn note_restored_cluster_formed(&mut self, at: Time) {
        self.opened_sums.note_cluster_restored(at);
        self.rounds.skip_all_before(at);
    }

    /// Gives the newest model a number above every version that was saved before this time.
    ///
    /// A study of the backup does so only with the root's waiver, so that one which never goes on keeps the number of
    /// its last version.
    pub fn skip_lost_numbers(&mut self, restored_at: Time, audit: &mut Audit) {
        // The study may have been started since the cluster formed.
        self.rounds.skip_all_before(restored_at);
        let newest = self.newest();
        // A study that has no step left is given no waiver.
        let Some(number) = version_after_restore(newest.number, restored_at) else { return };
        audit.record(Event::VersionsLost { after: newest.number, version: number });
        self.versions.renumber_newest(number);
        self.make_up_for_undone_versions(audit.format);
        self.opened_sums.note_renumbered(audit.format);
    }
}
