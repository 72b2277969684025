//! Why release 0.4.0 kept a version that the root's rule would have deleted.

use std::ops::Range;
use std::time::Duration;

use crate::protocol::Retention;
use serde::{Deserialize, Serialize};
use wardround_identity::Time;

const BACKUP_TIME: Duration = Duration::from_secs(24 * 3600);

/// When the last backup began, and the one range of versions that it held.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastBackup(Option<(Time, Range<u64>)>);

impl LastBackup {
    /// `first` is the first of the last versions that the rule keeps.
    pub fn note(&mut self, at: Time, first: u64, needed: &[u64], newest: u64) {
        self.0 = Some((at, needed.iter().copied().fold(first, u64::min)..newest + 2));
    }

    pub fn holds(&self, version: u64, rule: &Retention, now: Time) -> bool {
        let holds = |(began, versions): &(Time, Range<u64>)| {
            now.since(*began) < BACKUP_TIME && versions.contains(&version)
        };
        rule.finished_at.is_none() && self.0.iter().any(holds)
    }

    /// Forgets the backup, and returns the number at which its versions ended.
    pub fn take(&mut self) -> Option<u64> {
        self.0.take().map(|(_, versions)| versions.end)
    }
}
