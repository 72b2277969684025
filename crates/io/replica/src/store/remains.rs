//! Puts a log together from another snapshot than its own, if its own snapshot or an entry that it needs is lost.
//!
//! No checksum can vouch for such a log, so the argument is Raft's. Within one cluster, an entry's id stands for that
//! entry and all before it. Within one history (see [`crate::history`]), a snapshot also holds only what is committed.
//! Therefore nothing gets into the [`Remains`] unless a node of that cluster is known to have stored it.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::LogIdOptionExt;

use super::image::Head;
use super::mark::Mark;
use super::record::Record;
use crate::codec::encode;
use crate::history::history_of;
use crate::types::{Entry, LogId, NOBODY, SnapshotMeta, Vote, term_of};

/// What is left of the logs of one cluster.
#[derive(Default)]
pub(super) struct Remains {
    snapshots: BTreeMap<Option<LogId>, (SnapshotMeta, Bytes)>,
    /// Each entry, after the id of the one before it.
    entries: BTreeMap<LogId, (Option<LogId>, Entry)>,
    /// The latest entry that any log is known to have had.
    latest: Option<LogId>,
    /// Two different entries have one id, so more disks have gone back in time than the recovery gate allows for.
    is_forked: bool,
}

impl Remains {
    pub fn add(&mut self, Record { mut before, entries, snapshot, .. }: Record) {
        self.note_entry(entries.last().map(|entry| entry.log_id));
        self.snapshots.extend(snapshot.map(|snapshot| (snapshot.0.last_log_id, snapshot)));
        for entry in entries {
            if let Some((_, known)) = self.entries.get(&entry.log_id) {
                self.is_forked |= encode(known).ok() != encode(&entry).ok();
            }
            self.entries.insert(entry.log_id, (before.replace(entry.log_id), entry));
        }
    }

    /// Notes that a log had this entry, even if it is lost.
    pub fn note_entry(&mut self, id: Option<LogId>) {
        self.latest = self.latest.max(id);
    }

    /// One record that keeps every promise of the log which the mark describes.
    pub fn rebuild(&self, mark: &Mark) -> Option<Record> {
        if self.is_forked {
            return None;
        }
        let (committed, last_entry) = (mark.head.purged.max(mark.covered), mark.entries.map(|run| run.last));
        let is_beyond_committed =
            |id: Option<LogId>| id > committed && id.next_index() > committed.next_index();
        // A snapshot can be ahead of the log, between its arrival and the purge.
        let last = if is_beyond_committed(last_entry) { last_entry } else { committed };

        // The nearest snapshot is best, but one that is ahead of the node has it wait for files from its peers.
        let mut bases = Vec::from_iter(self.snapshots.keys().copied().chain([None]));
        bases.sort_by_key(|base| {
            (base.next_index() > last.next_index(), base.next_index().abs_diff(last.next_index()))
        });
        bases.into_iter().find_map(|base| {
            let (reached, mut entries) = self.walk_back(last, base.next_index())?;
            if reached != base {
                // The snapshot covers all of the log, or has overruled its last entries, which can then never be committed.
                if !(is_beyond_committed(base) && self.are_of_the_latest_history(base?, mark)) {
                    return None;
                }
                entries.clear();
            }
            let head = Head { vote: vote_beside(base, mark.head.vote), purged: base };
            Some(Record::whole(head, self.snapshots.get(&base).cloned(), entries))
        })
    }

    /// The entries from `first_index` on of the log that ends with `last`, after the id of the one before them. `None` if
    /// one of them is lost.
    fn walk_back(&self, last: Option<LogId>, first_index: u64) -> Option<(Option<LogId>, Vec<Entry>)> {
        let (mut entries, mut at) = (Vec::new(), last);
        while let Some(id) = at.filter(|id| id.index >= first_index) {
            let (before, entry) =
                self.entries.get(&id).filter(|(before, _)| before.next_index() == id.index)?;
            entries.push(entry.clone());
            at = *before;
        }
        entries.reverse();
        Some((at, entries))
    }

    fn are_of_the_latest_history(&self, snapshot: LogId, mark: &Mark) -> bool {
        let history = history_of(snapshot.leader_id.term);
        history == history_of(mark.term())
            && self.latest.is_none_or(|id| history_of(id.leader_id.term) <= history)
    }
}

/// A node's own vote, unless the snapshot is from a later term. The node then enters that term with its vote spent.
fn vote_beside(base: Option<LogId>, vote: Option<Vote>) -> Option<Vote> {
    let term = base.map(|base| base.leader_id.term);
    if term > vote.as_ref().map(term_of) { term.map(|term| Vote::new(term, NOBODY)) } else { vote }
}
