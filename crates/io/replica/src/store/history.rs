//! Puts a log together from another snapshot than its own, if its own snapshot or an entry that it needs is lost.
//!
//! No checksum can vouch for such a log, so the argument is Raft's. Within one cluster, an entry's id stands for that
//! entry and all before it, and a snapshot holds only what is committed. Therefore nothing gets into a [`History`] unless
//! a node of that cluster is known to have stored it.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::LogIdOptionExt;

use super::image::Head;
use super::mark::Mark;
use super::outline::Outline;
use super::record::Record;
use super::replay::{from, splice};
use super::seal::{PAGE_BYTES, unseal};
use crate::codec::encode;
use crate::types::{Entry, LogId, NOBODY, SnapshotMeta, Vote, term_of};

/// What is left of the logs of one cluster.
#[derive(Default)]
pub(super) struct History {
    snapshots: BTreeMap<Option<LogId>, (SnapshotMeta, Bytes)>,
    entries: BTreeMap<LogId, Entry>,
    /// The id that precedes the first entry of each term.
    before_term: BTreeMap<LogId, LogId>,
    /// Two different entries have one id, so the logs are not of one history after all.
    is_forked: bool,
}

impl History {
    /// Takes in the whole records of a file. After a bad one, only the outline can tell a record from a command's bytes.
    pub fn add_records(&mut self, file: &[u8], copy: &[u8], outline: Option<&Outline>) {
        let record_in = |bytes: &[u8]| unseal::<Record>(bytes).ok().flatten();
        // The copy may be from before a purge, so a record's checksum must come from this file.
        let spliced =
            |at| splice(file, copy, at).filter(|bytes| from(file, at).starts_with(&bytes[..blake3::OUT_LEN]));
        let mut next = PAGE_BYTES;
        for at in (PAGE_BYTES..file.len()).step_by(PAGE_BYTES) {
            let found = if at == next {
                record_in(from(file, at)).or_else(|| record_in(&spliced(at)?))
            } else {
                outline.filter(|outline| outline.has_record_at(at)).and_then(|_| record_in(from(file, at)))
            };
            if let Some((record, room)) = found {
                next = at + room;
                self.snapshots.extend(record.snapshot.map(|snapshot| (snapshot.0.last_log_id, snapshot)));
                self.add_entries(record.entries);
            }
        }
    }

    pub fn add_entries(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if let Some(known) = self.entries.get(&entry.log_id) {
                self.is_forked |= encode(known).ok() != encode(&entry).ok();
            }
            self.entries.insert(entry.log_id, entry);
        }
    }

    pub fn add_terms(&mut self, mark: &Mark, Outline { term_starts, .. }: &Outline) {
        for (earlier, start) in term_starts.iter().zip(term_starts.iter().skip(1)) {
            self.before_term.insert(*start, LogId::new(earlier.leader_id, start.index - 1));
        }
        if let (Some(first), Some(purged)) = (term_starts.first(), mark.head.purged)
            && first.index == purged.index + 1
        {
            self.before_term.insert(*first, purged);
        }
    }

    /// One record that keeps every promise of the log which the mark and its outline describe.
    pub fn rebuild(&self, mark: &Mark, outline: &Outline) -> Option<Record> {
        if self.is_forked {
            return None;
        }
        let committed = mark.head.purged.max(outline.covered);
        let last_entry = match mark.indexes {
            Some((_, index)) => Some(LogId::new(outline.term_starts.last()?.leader_id, index)),
            None => None,
        };
        // A snapshot can be ahead of the log, between its arrival and the purge.
        let last = if last_entry.next_index() > committed.next_index() { last_entry } else { committed };

        // The nearest snapshot is best, but one that is ahead of the node has it wait for files from its peers.
        let mut bases = Vec::from_iter(self.snapshots.keys().copied().chain([None]));
        bases.sort_by_key(|base| {
            (base.next_index() > last.next_index(), base.next_index().abs_diff(last.next_index()))
        });
        bases.into_iter().find_map(|base| {
            let entries = self.entries_between(base, last)?;
            let covers_more = base > committed && base.next_index() > committed.next_index();
            if !(base == committed || covers_more || entries.iter().any(|it| Some(it.log_id) == committed)) {
                return None;
            }
            let head = Head { vote: vote_beside(base, mark.head.vote), purged: base };
            Some(Record { head, from: Some(0), entries, snapshot: self.snapshots.get(&base).cloned() })
        })
    }

    /// The entries after `base` of the log that ends with `last`, or `None` if one is lost.
    fn entries_between(&self, base: Option<LogId>, last: Option<LogId>) -> Option<Vec<Entry>> {
        let (mut entries, mut at) = (Vec::new(), last);
        while let Some(id) = at.filter(|id| id.index >= base.next_index()) {
            entries.push(self.entries.get(&id)?.clone());
            at = if id.index == 0 { None } else { Some(self.before(id)?) };
        }
        if at != base {
            // The snapshot covers all of the log, or has overruled its last entries, which can then never be committed.
            entries.clear();
        }
        entries.reverse();
        Some(entries)
    }

    /// A leader only appends. So if its term has an entry at the index before, that is the one.
    fn before(&self, id: LogId) -> Option<LogId> {
        let in_term = LogId::new(id.leader_id, id.index - 1);
        let exists = self.entries.contains_key(&in_term) || self.snapshots.contains_key(&Some(in_term));
        self.before_term.get(&id).copied().or(exists.then_some(in_term))
    }
}

/// A node's own vote, unless the snapshot is from a later term. The node then enters that term with its vote spent.
fn vote_beside(base: Option<LogId>, vote: Option<Vote>) -> Option<Vote> {
    let term = base.map(|base| base.leader_id.term);
    if term > vote.as_ref().map(term_of) { term.map(|term| Vote::new(term, NOBODY)) } else { vote }
}
