//! Which of a study's versions the nodes no longer keep, and what of the study a backup holds.

use wardround_identity::Name;
use wardround_protocol::{AbortReason, Event};

use super::Study;
use crate::audit::Audit;
use crate::nodes::Nodes;
use crate::{BootId, Outcome, Rejection};

/// How far a restored study's round numbers jump. Sites that outlived the backup joined rounds that it does not know
/// of, and a number is never used twice.
const ROUNDS_SKIPPED: u64 = 1_000_000;

impl Study {
    pub(crate) fn archive(
        &mut self,
        before: u64,
        location: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if before > self.newest().number {
            return Err(Rejection::NoSuchVersion(before));
        }
        if before > self.archived_before {
            audit.record(Event::Archived { from: self.archived_before, before, location, by: by.clone() });
            self.archived_before = before;
        }
        Ok(())
    }

    pub(crate) fn recall(
        &mut self,
        version: u64,
        storing_nodes: &[BootId],
        until_round: u64,
        nodes: &Nodes,
    ) -> Outcome {
        if nodes.on_majority(storing_nodes).is_none() || self.last_round >= until_round {
            return Outcome::NotKept;
        }
        self.recalled = self.version(version).map(|version| version.hash);
        Outcome::Done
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
            self.between_rounds(audit);
        }
        self.opened_sums.restored_at = Some(audit.at);
        self.last_round += ROUNDS_SKIPPED;
    }
}
