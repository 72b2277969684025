//! Mends the logs of stopped nodes from each other. `journal/bug-logs-damaged-in-different-records.md` has the argument.
//!
//! A bad record is guessed from the votes, entries and snapshots in all the files. A guess counts only if it has the
//! checksum that the bad record still carries. So a mended file is the very one that its node wrote, whatever the
//! other files hold.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use bytes::Bytes;
use serde::Serialize;
use wardround_disk::Disk;

use super::file::{CURRENT, DAMAGED, Record, replay};
use super::image::Head;
use super::loss;
use super::seal::{PAGE_BYTES, seal, unseal};
use crate::codec::encode;
use crate::types::{Entry, LogId, NOBODY, SnapshotMeta, Vote, term_of};

/// The most that a record's format, its first index and its count of entries add to the length of its other parts.
const MAX_FRAME_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mending {
    /// The log is sound, or the node has begun another.
    NotNeeded,
    Mended,
    /// The folder is left as it was.
    Failed,
}

/// Takes the folders of the logs, and says what became of each.
pub fn mend_logs(disks: &[Disk]) -> io::Result<Vec<Mending>> {
    let mut parts = Parts::default();
    for disk in disks {
        for name in [DAMAGED, CURRENT] {
            parts.gather(&read(disk, name)?.unwrap_or_default());
        }
    }
    disks.iter().map(|disk| mend_log(disk, &parts)).collect()
}

fn mend_log(disk: &Disk, parts: &Parts) -> io::Result<Mending> {
    let Some(current) = read(disk, CURRENT)? else { return Ok(Mending::Failed) };
    let (damaged, was_set_aside) = match replay(&current)? {
        None => (current, false),
        // A node that has stored anything since may have made promises on it.
        Some((image, _)) if image.head.vote.is_some() || image.position().last.is_some() => {
            return Ok(Mending::NotNeeded);
        }
        // The file may be from an earlier loss, or from a refill that was not finished. It would then be an old disk.
        Some(_) if !loss::is_only_the_damaged_file(disk)? => return Ok(Mending::Failed),
        Some(_) => match read(disk, DAMAGED)? {
            Some(damaged) => (damaged, true),
            None => return Ok(Mending::Failed),
        },
    };
    let Some(mended) = parts.mend(damaged)? else { return Ok(Mending::Failed) };
    disk.write_atomically(CURRENT, &mended)?;
    if was_set_aside {
        disk.remove(DAMAGED)?;
        loss::clear(disk)?;
    }
    Ok(Mending::Mended)
}

fn read(disk: &Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    match disk.read(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

/// What guesses are made of. None of it is trusted.
#[derive(Default)]
struct Parts {
    votes: Vec<Vote>,
    purged: BTreeSet<LogId>,
    snapshots: Vec<(SnapshotMeta, Bytes)>,
    /// For each file, the entries that it stored last at each index.
    logs: Vec<BTreeMap<u64, Entry>>,
}

impl Parts {
    fn gather(&mut self, file: &[u8]) {
        let (mut log, mut at) = (BTreeMap::new(), PAGE_BYTES);
        while let Some(rest) = file.get(at..) {
            let Ok(Some((record, room))) = unseal::<Record>(rest) else {
                at += PAGE_BYTES;
                continue;
            };
            at += room;
            // Another node may have voted in that term before it heard the winner, or have entered it at the gate.
            let alike = |vote| [vote, Vote { committed: false, ..vote }, Vote::new(term_of(&vote), NOBODY)];
            for vote in record.head.vote.into_iter().flat_map(alike) {
                if !self.votes.contains(&vote) {
                    self.votes.push(vote);
                }
            }
            self.purged.extend(record.head.purged);
            self.snapshots.extend(record.snapshot);
            log.extend(record.entries.into_iter().map(|entry| (entry.log_id.index, entry)));
        }
        self.logs.push(log);
    }

    /// `None` unless every record up to the mark is whole in the end.
    fn mend(&self, mut file: Vec<u8>) -> io::Result<Option<Vec<u8>>> {
        let Some((mark, mut at)) = unseal::<u64>(&file)? else { return Ok(None) };
        while (at as u64) < mark {
            let rest = file.get(at..).unwrap_or_default();
            at += match unseal::<Record>(rest)? {
                Some((_, room)) => room,
                None => {
                    let Some(sealed) = self.guess(rest)? else { return Ok(None) };
                    file.resize(file.len().max(at + sealed.len()), 0);
                    file[at..][..sealed.len()].copy_from_slice(&sealed);
                    sealed.len()
                }
            };
        }
        Ok(Some(file))
    }

    /// The sealed record that has the checksum and the length with which `bad` starts.
    fn guess(&self, bad: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let Some((checksum, rest)) = bad.split_first_chunk::<{ blake3::OUT_LEN }>() else { return Ok(None) };
        let Some(len) = rest.first_chunk().map(|len| u64::from_le_bytes(*len) as usize) else {
            return Ok(None);
        };
        for log in &self.logs {
            let entries = self.fill_gaps(log);
            // The length of the entries before each place, by which few runs of them are worth a guess.
            let mut offsets = vec![0];
            for entry in &entries {
                offsets.push(offsets[offsets.len() - 1] + encode(entry)?.len());
            }
            for mut record in self.records_without_entries() {
                let Some(most) = len.checked_sub(encode(&record)?.len()) else { continue };
                let least = most.saturating_sub(MAX_FRAME_BYTES);
                let runs = (0..offsets.len()).flat_map(|start| {
                    let ends = offsets.partition_point(|&end| end - offsets[start].min(end) < least)
                        ..offsets.partition_point(|&end| end - offsets[start].min(end) <= most);
                    // One empty run is enough.
                    ends.filter(move |&end| end > start || (start, end) == (0, 0)).map(move |end| start..end)
                });
                for run in runs {
                    record.entries = entries[run].iter().copied().cloned().collect();
                    // The record that follows a purge replaces all entries.
                    for from in [record.entries.first().map(|entry| entry.log_id.index), Some(0)] {
                        record.from = from;
                        let sealed = seal(&record)?;
                        if sealed.starts_with(checksum) {
                            return Ok(Some(sealed));
                        }
                    }
                }
            }
        }
        Ok(None)
    }

    /// The entries of `log`, and those of the other files where it has none.
    fn fill_gaps<'a>(&'a self, log: &'a BTreeMap<u64, Entry>) -> Vec<&'a Entry> {
        let mut filled = BTreeMap::new();
        filled.extend(self.logs.iter().flatten().chain(log));
        filled.into_values().collect()
    }

    fn records_without_entries(&self) -> impl Iterator<Item = Record> {
        let heads = or_none(&self.votes)
            .flat_map(|vote| or_none(&self.purged).map(move |purged| Head { vote, purged }));
        heads.flat_map(|head| {
            or_none(&self.snapshots).map(move |snapshot| Record {
                head,
                from: None,
                entries: Vec::new(),
                snapshot,
            })
        })
    }
}

fn or_none<'a, T: Clone + 'a>(values: impl IntoIterator<Item = &'a T>) -> impl Iterator<Item = Option<T>> {
    values.into_iter().cloned().map(Some).chain([None])
}
