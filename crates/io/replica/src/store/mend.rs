//! Mends the logs of stopped nodes from each other. `journal/bug-logs-damaged-in-different-records.md` has the argument.
//!
//! A log's mark holds its node's vote, and the checksums of its entries and of its snapshot. Those are looked for in all
//! the files, and count only if they have these checksums. Such a log holds exactly what its node had stored,
//! whatever the other files hold. If that fails, the [`History`] of the node's cluster may have the same state in another
//! form.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::Serialize;
use wardround_disk::Disk;

use super::file::{CURRENT, DAMAGED, LogFile, SUCCESSOR, remove_damaged};
use super::history::History;
use super::loss;
use super::mark::{Checksum, Mark, chain, checksum_of};
use super::record::Record;
use super::replay::{Pair, WholeLog, from, splice};
use super::seal::{PAGE_BYTES, unseal};
use crate::types::{Entry, LogId, SnapshotMeta};

/// How many entries the search for one log may try. It needs few more than the log has, unless entries are forged.
const MAX_TRIES: usize = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mending {
    /// The node can start on its log as it is, or has begun another.
    NotNeeded,
    Mended,
    /// The folder is left as it was.
    Failed,
}

/// Takes the folders of the logs, and says what became of each. `cluster_of` names the cluster whose log a folder holds,
/// if that is known. It must differ for any two that were founded or seeded separately.
pub fn mend_logs(
    disks: &[Disk],
    cluster_of: impl Fn(&Disk) -> io::Result<Option<String>>,
) -> io::Result<Vec<Mending>> {
    let mut parts = Parts::default();
    for disk in disks {
        for names in [DAMAGED, CURRENT] {
            if let Some(pair) = Pair::read(disk, names)? {
                parts.gather(&pair)?;
            }
        }
    }
    let (mut logs, mut histories) = (Vec::new(), BTreeMap::<String, History>::new());
    for disk in disks {
        let (log, cluster) = (Log::read(disk)?, cluster_of(disk)?);
        if let Some(cluster) = &cluster {
            log.add_to(histories.entry(cluster.clone()).or_default(), &parts)?;
        }
        logs.push((log, cluster));
    }
    let mend = |(log, cluster): (Log, Option<String>)| log.mend(&parts, cluster.map(|it| &histories[&it]));
    logs.into_iter().map(mend).collect()
}

/// The latest log that a node had.
struct Log<'a> {
    disk: &'a Disk,
    state: State,
    files: Pair,
}

#[derive(PartialEq)]
enum State {
    Whole,
    Damaged,
    SetAside,
}

impl<'a> Log<'a> {
    fn read(disk: &'a Disk) -> io::Result<Self> {
        let read =
            |names| Ok::<_, io::Error>(Pair::read(disk, names)?.map(|pair| pair.0).unwrap_or_default());
        let current = Pair::read(disk, CURRENT)?;
        let (state, files) = match current.as_ref().map(Pair::replay).transpose()? {
            // A node that has stored anything since may have made promises on it.
            Some(Some(WholeLog { image, .. }))
                if image.head.vote.is_some() || image.position().last.is_some() =>
            {
                (State::Whole, read(CURRENT)?)
            }
            // The node crashed while it set the log aside, which it does with one file after the other.
            _ if loss::has(disk, SUCCESSOR)? => {
                let names = match [loss::has(disk, CURRENT[0])?, loss::has(disk, CURRENT[1])?] {
                    [true, _] => CURRENT,
                    [false, true] => [DAMAGED[0], CURRENT[1]],
                    [false, false] => DAMAGED,
                };
                (State::SetAside, read(names)?)
            }
            Some(None) => (State::Damaged, read(CURRENT)?),
            Some(Some(_))
                if !current.is_some_and(|pair| pair.is_of_earlier_release())
                    && loss::is_only_the_damaged_file(disk)? =>
            {
                (State::SetAside, read(DAMAGED)?)
            }
            // A log that was set aside may be from an earlier loss, or from a refill that was not finished. It would then
            // be an old disk.
            _ => (State::Damaged, Default::default()),
        };
        Ok(Self { disk, state, files: Pair(files) })
    }

    fn add_to(&self, history: &mut History, parts: &Parts) -> io::Result<()> {
        let [first, second] = &self.files.0;
        for ((file, copy), marked) in [(first, second), (second, first)].into_iter().zip(self.files.marks()) {
            history.add_records(file, copy, marked.as_ref().and_then(|(_, outline)| outline.as_ref()));
            if let Some((mark, outline)) = marked {
                history.add_entries(parts.find_entries(&mark)?.unwrap_or_default());
                outline.inspect(|outline| history.add_terms(&mark, outline));
            }
        }
        Ok(())
    }

    fn mend(&self, parts: &Parts, history: Option<&History>) -> io::Result<Mending> {
        if self.state == State::Whole {
            return Ok(Mending::NotNeeded);
        }
        let mut marks = Vec::from_iter(self.files.marks().into_iter().flatten());
        marks.retain(|(mark, outline)| {
            !self.files.has_gone_beyond(mark, outline.as_ref().and_then(|it| mark.last(it)))
        });
        marks.sort_by_key(|(mark, _)| Reverse((mark.head.purged, mark.end)));
        for (mark, outline) in marks {
            if let Some(record) = parts.find(&mark)?.or_else(|| history?.rebuild(&mark, &outline?)) {
                LogFile::create(self.disk.clone(), WholeLog::of(&record)?)?;
                if self.state == State::SetAside {
                    remove_damaged(self.disk)?;
                    loss::clear(self.disk)?;
                }
                return Ok(Mending::Mended);
            }
        }
        Ok(Mending::Failed)
    }
}

/// What logs are put together from. None of it is trusted.
#[derive(Default)]
struct Parts {
    snapshots: BTreeMap<Checksum, (SnapshotMeta, Bytes)>,
    /// The different entries at each index. Leaders may have overwritten each other's.
    entries: BTreeMap<u64, BTreeMap<(LogId, Checksum), Entry>>,
}

impl Parts {
    fn gather(&mut self, Pair([first, second]): &Pair) -> io::Result<()> {
        let record_in = |bytes: &[u8]| unseal::<Record>(bytes).ok().flatten();
        let (mut at, mut follows_a_record) = (PAGE_BYTES, true);
        while at < first.len().max(second.len()) {
            let found = record_in(from(first, at))
                .or_else(|| record_in(from(second, at)))
                .or_else(|| record_in(&follows_a_record.then(|| splice(first, second, at))??));
            follows_a_record = found.is_some();
            let Some((record, room)) = found else {
                at += PAGE_BYTES;
                continue;
            };
            at += room;
            if let Some(snapshot) = record.snapshot {
                self.snapshots.insert(checksum_of(&snapshot)?, snapshot);
            }
            for entry in record.entries {
                let key = (entry.log_id, chain(None, &entry)?);
                self.entries.entry(entry.log_id.index).or_default().insert(key, entry);
            }
        }
        Ok(())
    }

    /// One record with all that the mark describes.
    fn find(&self, mark: &Mark) -> io::Result<Option<Record>> {
        let snapshot = mark.snapshot.and_then(|checksum| self.snapshots.get(&checksum).cloned());
        if snapshot.is_some() != mark.snapshot.is_some() {
            return Ok(None);
        }
        let entries = self.find_entries(mark)?;
        Ok(entries.map(|entries| Record { head: mark.head, from: Some(0), entries, snapshot }))
    }

    /// Tries the runs of entries in which the term never falls, the latest terms first, until one has the mark's checksum.
    fn find_entries(&self, mark: &Mark) -> io::Result<Option<Vec<Entry>>> {
        let Some((first, last)) = mark.indexes else { return Ok(Some(Vec::new())) };
        let entries_at = |index| self.entries.get(&index).into_iter().flat_map(BTreeMap::values);
        let mut untried = Vec::from_iter(entries_at(first).map(|entry| (None, entry)));
        let mut run = Vec::new();
        for _ in 0..MAX_TRIES {
            let Some((before, entry)) = untried.pop() else { break };
            let (index, checksum) = (entry.log_id.index, Some(chain(before, entry)?));
            run.truncate((index - first) as usize);
            run.push(entry);
            if index < last {
                let next = entries_at(index + 1).filter(|next| next.log_id > entry.log_id);
                untried.extend(next.map(|next| (checksum, next)));
            } else if checksum == mark.entries {
                return Ok(Some(run.into_iter().cloned().collect()));
            }
        }
        Ok(None)
    }
}
