//! The backups that are running, each of which holds the versions that it lists.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::BACKUP_LEASE;
use serde::{Deserialize, Serialize};
use wardround_identity::Time;

/// Each is known by the id of the order that began it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backups(BTreeMap<u64, Backup>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    /// When it began, or last said that it is still running.
    pub heard_at: Time,
    /// It lists the earlier versions, except for those in `given_up`.
    pub before: u64,
    /// The versions that only other backups held when it began.
    pub given_up: BTreeSet<u64>,
}

impl Backups {
    pub fn begin(&mut self, id: u64, at: Time, before: u64, given_up: BTreeSet<u64>) {
        self.0.insert(id, Backup { heard_at: at, before, given_up });
    }

    pub fn prolong(&mut self, id: u64, at: Time) {
        self.0.entry(id).and_modify(|backup| backup.heard_at = at);
    }

    pub fn end(&mut self, id: u64) {
        self.0.remove(&id);
    }

    /// Ends those whose program must have been killed or cut off.
    pub fn end_silent(&mut self, now: Time) {
        self.0.retain(|_, backup| !backup.is_silent(now));
    }

    pub fn list(&self, version: u64) -> bool {
        self.0.values().any(|backup| version < backup.before && !backup.given_up.contains(&version))
    }
}

impl Backup {
    /// A time in the future counts too, so that clocks which were once ahead do not hold versions for years.
    fn is_silent(&self, now: Time) -> bool {
        now.since(self.heard_at).max(self.heard_at.since(now)) >= BACKUP_LEASE
    }
}
