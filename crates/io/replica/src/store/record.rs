//! What each write adds to the log's files.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::image::{Changes, Head, Image};
use crate::types::{Entry, Snapshot, SnapshotMeta};

/// One write's [`Changes`], as they are stored.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub head: Head,
    pub from: Option<u64>,
    pub entries: Vec<Entry>,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
}

impl Record {
    pub fn of(changes: &Changes) -> Self {
        let snapshot = changes.snapshot.clone().map(|Snapshot { meta, snapshot }| (meta, snapshot));
        Self { head: changes.head, from: changes.from, entries: changes.entries.clone(), snapshot }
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
