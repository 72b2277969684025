//! How far the latest whole backup reaches, and what has happened since.

use serde::{Deserialize, Serialize};
use wardround_identity::Time;
use wardround_protocol::{AllianceEvent, BackupStatus, Event};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BackupRecord {
    pub status: BackupStatus,
    /// The number of audit lines in that backup.
    lines_saved: u64,
}

impl BackupRecord {
    /// Takes note of an audit line other than a checkpoint.
    pub fn note_line(&mut self, seq: u64, event: &Event, at: Time) {
        // A backup that follows the cluster would otherwise chase its own lines for ever.
        if matches!(event, Event::Alliance(AllianceEvent::BackedUp { .. })) {
            return;
        }
        self.status.lines_due = seq + 1;
        self.status.behind_since.get_or_insert(at);
        if !can_wait(event) {
            self.status.urgent_lines = seq + 1;
        }
    }

    /// A report of an earlier backup than the latest changes nothing, and so neither does a repeated one.
    pub fn note_backup(&mut self, taken_at: Time, lines: u64) {
        if lines > self.lines_saved {
            self.lines_saved = lines;
            self.status.taken_at = Some(taken_at);
            self.status.behind_since = (lines < self.status.lines_due).then_some(taken_at);
        }
    }
}

/// Whether a restore needs nothing of this line. There are hundreds of these in a round, and each backup fetches every
/// study's optimizer state.
fn can_wait(event: &Event) -> bool {
    matches!(
        event,
        Event::Invited { .. }
            | Event::CohortFormed { .. }
            | Event::Withdrew { .. }
            | Event::Accepted { .. }
            | Event::Refused { .. }
            | Event::LeftOut { .. }
            | Event::Sealed { .. }
            | Event::Confirmed { .. }
            | Event::Opened { .. }
    )
}
