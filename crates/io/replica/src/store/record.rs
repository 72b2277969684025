//! What each write adds to the log's files.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::image::{Changes, Head, Image};
use super::shelf::Shelved;
use crate::types::{Entry, LogId, Snapshot, SnapshotMeta};

/// One write's [`Changes`], as they are stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record {
    pub head: Head,
    pub from: Option<u64>,
    /// The entry that `entries` follow. It places them in the log even if all earlier records are lost.
    pub before: Option<LogId>,
    pub entries: Vec<Entry>,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
    /// The part of the snapshot that the record's pages leave out.
    #[serde(skip)]
    pub shelved: Option<Shelved>,
}

impl Record {
    pub fn of(changes: &Changes) -> Self {
        let snapshot = changes.snapshot.clone().map(|Snapshot { meta, snapshot }| (meta, snapshot));
        let Changes { head, from, before, .. } = *changes;
        Self {
            head,
            from,
            before,
            entries: changes.entries.clone(),
            snapshot,
            shelved: changes.shelved.clone(),
        }
    }

    /// A record that holds a whole log.
    pub fn whole(head: Head, snapshot: Option<(SnapshotMeta, Bytes)>, entries: Vec<Entry>) -> Self {
        Self { head, from: Some(0), before: head.purged, entries, snapshot, shelved: None }
    }

    pub fn apply_to(self, image: &mut Image) {
        image.head = self.head;
        self.from.inspect(|&from| image.truncate_from(from));
        image.append(self.entries);
        if let Some((meta, snapshot)) = self.snapshot {
            image.keep_snapshot(Snapshot { meta, snapshot });
        }
    }
}
