//! What of a study a backup holds, and how the study goes on from that without using a number twice.

use wardround_identity::Time;
use wardround_protocol::numbering::{LAST_STEP_AFTER_A_RESTORE, round_after_restore, version_after_restore};
use wardround_protocol::{AbortReason, Event};

use super::Study;
use crate::audit::Audit;

/// How far a restore moves the round number at once. It then moves further by the clock.
const ROUNDS_SKIPPED: u64 = 1_000_000;

impl Study {
    /// The number of the version with which the study ends.
    pub fn last_version(&self) -> u64 {
        self.last_version_after(self.settings.rounds)
    }

    /// Whether this number lies in a gap that a restore has left.
    pub fn is_lost(&self, number: u64) -> bool {
        number < self.newest().number && self.version(number).is_none()
    }

    /// The number of the last version, if the study is to make this many in all.
    pub(super) fn last_version_after(&self, rounds: u64) -> u64 {
        match self.newest().number - self.newest().step() {
            0 => rounds,
            first => first + rounds.min(LAST_STEP_AFTER_A_RESTORE),
        }
    }

    /// Drops what no backup holds, and returns the number of the round that was under way. That round and the open
    /// inquests are left out because they hold shares, and what came of shares.
    pub(crate) fn strip_for_backup(&mut self) -> Option<u64> {
        (self.compact_step, self.recalled, self.inquests) = Default::default();
        self.round.take().map(|round| round.number())
    }

    /// Goes on in a new cluster. `open_round` was under way when the backup was made.
    ///
    /// Sums may have been opened on the newest model after the backup, and the retry rule cannot know which. So no
    /// round starts until the root has signed a waiver.
    pub(crate) fn resume_from_backup(&mut self, open_round: Option<u64>, audit: &mut Audit) {
        if let Some(round) = open_round {
            audit.record(Event::Aborted { round, reason: AbortReason::Operator });
            self.participation.count_uploads_of(round);
            self.between_rounds(audit);
        }
        self.opened_sums.restored_at = Some(audit.at);
        self.last_round += ROUNDS_SKIPPED;
    }

    /// Goes on above every round that was played before this time, also in an earlier restore of the same backup.
    pub(crate) fn skip_lost_rounds(&mut self, restored_at: Time) {
        self.last_round = round_after_restore(self.last_round, restored_at);
    }

    /// Gives the newest model a number above every version that was saved before this time.
    ///
    /// A study of the backup does so only with the root's waiver, so that one which never goes on keeps the number of
    /// its last version.
    pub(crate) fn skip_lost_numbers(&mut self, restored_at: Time, audit: &mut Audit) {
        // The study may have been started since the cluster formed.
        self.skip_lost_rounds(restored_at);
        let newest = self.newest();
        // A study that has no step left is given no waiver.
        let Some(number) = version_after_restore(newest.number, restored_at) else { return };
        audit.record(Event::VersionsLost { after: newest.number, version: number });
        self.versions.add_copy(newest, number);
        self.opened_sums.note_renumbered();
    }
}
