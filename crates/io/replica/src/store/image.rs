//! The store's contents in memory, and which of them the disk has yet to see.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::shelf::Shelved;
use crate::Members;
use crate::types::{Entry, LogId, Snapshot, Vote, term_of, weight_bytes};

/// How far a node has come.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub last: Option<LogId>,
}

#[derive(Default)]
pub(super) struct Image {
    pub head: Head,
    entries: BTreeMap<u64, Entry>,
    /// Those of `entries` that change the members, since they are asked for at each write.
    memberships: BTreeMap<u64, Members>,
    snapshot: Option<Snapshot>,
    /// The part of that snapshot which belongs on a shelf.
    pub shelved: Option<Shelved>,
    written_head: Head,
    /// Entries from this index on were added or removed.
    changed_from: Option<u64>,
    snapshot_changed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
}

/// What brings the disk up to the image.
#[derive(Default)]
pub(super) struct Changes {
    pub head: Head,
    /// Whether entries were purged. The changes are then the whole image, for a new file.
    pub purges: bool,
    /// `entries` replace all stored entries from this index on.
    pub from: Option<u64>,
    /// The entry that `entries` follow.
    pub before: Option<LogId>,
    pub entries: Vec<Entry>,
    pub snapshot: Option<Snapshot>,
    /// Only a purge uses a shelf.
    pub shelved: Option<Shelved>,
    pub position: Position,
    pub members: Option<Members>,
}

impl Image {
    /// Notes that the disk has all of this image.
    pub fn loaded(self) -> Self {
        Self { written_head: self.head, changed_from: None, snapshot_changed: false, ..self }
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.head.purged)
    }

    /// A snapshot can be ahead of the log, between its arrival and the purge.
    pub fn position(&self) -> Position {
        Position {
            term: self.head.vote.as_ref().map_or(0, term_of),
            last: self.last_log_id().max(self.covered()),
        }
    }

    /// The members at [`Self::position`].
    pub fn members(&self) -> Option<Members> {
        let (covered, is_ahead) = (self.covered(), self.last_log_id() > self.covered());
        let logged = self.memberships.range(covered.map_or(0, |covered| covered.index + 1)..).next_back();
        let in_snapshot = || Some(Members::of(self.snapshot.as_ref()?.meta.last_membership.membership()));
        logged.filter(|_| is_ahead).map(|(_, members)| members.clone()).or_else(in_snapshot)
    }

    pub fn entries(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = &Entry> {
        // `BTreeMap::range` panics on an end before the start, so it gets only the start.
        let from_start = self.entries.range((range.start_bound().cloned(), std::ops::Bound::Unbounded));
        from_start.take_while(move |(index, _)| range.contains(index)).map(|(_, entry)| entry)
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.snapshot.clone()
    }

    /// The size of the entries that no snapshot covers.
    pub fn log_bytes(&self) -> usize {
        self.entries(self.covered().map_or(0, |covered| covered.index + 1)..).map(weight_bytes).sum()
    }

    /// How many entries no snapshot covers.
    pub fn log_entries(&self) -> usize {
        self.entries(self.covered().map_or(0, |covered| covered.index + 1)..).count()
    }

    pub fn append(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            self.change_from(entry.log_id.index);
            match &entry.payload {
                EntryPayload::Membership(new) => {
                    self.memberships.insert(entry.log_id.index, Members::of(new))
                }
                _ => self.memberships.remove(&entry.log_id.index),
            };
            self.entries.insert(entry.log_id.index, entry);
        }
    }

    pub fn truncate_from(&mut self, index: u64) {
        self.change_from(index);
        self.entries.split_off(&index);
        self.memberships.split_off(&index);
    }

    pub fn purge(&mut self, last: LogId) {
        self.head.purged = Some(last);
        self.entries = self.entries.split_off(&(last.index + 1));
        self.memberships = self.memberships.split_off(&(last.index + 1));
    }

    /// An entry that a snapshot covers, and that has a later term than the snapshot's last, was never committed. It goes in
    /// the same write, since after a crash Raft would take a log that ends with it for better than the snapshot.
    pub fn keep_snapshot(&mut self, snapshot: Snapshot) {
        let stale = snapshot.meta.last_log_id.and_then(|covered| {
            self.entries(..=covered.index)
                .find(|entry| entry.log_id > covered)
                .map(|entry| entry.log_id.index)
        });
        stale.into_iter().for_each(|index| self.truncate_from(index));
        self.keep_own_snapshot(snapshot, None);
        self.snapshot_changed = true;
    }

    /// A snapshot that was slow to build must not replace a later one from the leader.
    pub fn keep_own_snapshot(&mut self, snapshot: Snapshot, shelved: Option<Shelved>) {
        if self.snapshot.is_none() || snapshot.meta.last_log_id > self.covered() {
            (self.snapshot, self.shelved) = (Some(snapshot), shelved);
        }
    }

    pub fn take_changes(&mut self) -> Option<Changes> {
        let changed = self.head != self.written_head || self.changed_from.is_some() || self.snapshot_changed;
        changed.then(|| self.take())
    }

    fn take(&mut self) -> Changes {
        let purges = std::mem::replace(&mut self.written_head, self.head).purged != self.head.purged;
        if purges {
            (self.changed_from, self.snapshot_changed) = (Some(0), true);
        }
        let from = self.changed_from.take();
        let entries: Vec<_> = from.map_or_else(Vec::new, |from| self.entries(from..).cloned().collect());
        Changes {
            head: self.head,
            purges,
            from,
            before: entries.first().and_then(|first| self.id_before(first.log_id.index)),
            entries,
            snapshot: std::mem::take(&mut self.snapshot_changed).then(|| self.snapshot()).flatten(),
            shelved: self.shelved.clone().filter(|_| purges),
            position: self.position(),
            members: self.members(),
        }
    }

    fn id_before(&self, index: u64) -> Option<LogId> {
        let logged = self.entries.range(..index).next_back().map(|(_, entry)| entry.log_id);
        logged.or(self.head.purged)
    }

    fn change_from(&mut self, index: u64) {
        self.changed_from = Some(self.changed_from.map_or(index, |from| from.min(index)));
    }

    fn covered(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }
}
