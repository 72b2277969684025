//! Mends the logs of stopped nodes from each other. `journal/bugs/logs-damaged-in-different-records.md` has the argument.
//!
//! A log's mark holds its node's vote, and the checksums of its entries and of its snapshot. Those are looked for in all
//! the files, and count only if they have these checksums. Such a log holds exactly what its node had stored,
//! whatever the other files hold. If that fails, the [`Remains`] of the node's cluster may have the same state in another
//! form.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::Serialize;
use wardround_disk::Disk;

use super::file::{CURRENT, DAMAGED, LogFile, SUCCESSOR, remove_damaged};
use super::loss;
use super::mark::{Checksum, Mark, Run, chain, checksum_of};
use super::record::Record;
use super::remains::Remains;
use super::replay::{Pair, WholeLog};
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
    let (mut logs, mut remains) = (Vec::new(), BTreeMap::<String, Remains>::new());
    for disk in disks {
        let (log, cluster) = (Log::read(disk)?, cluster_of(disk)?);
        if let Some(cluster) = &cluster {
            log.add_to(remains.entry(cluster.clone()).or_default(), &parts)?;
        }
        logs.push((log, cluster));
    }
    let mend = |(log, cluster): (Log, Option<String>)| log.mend(&parts, cluster.map(|it| &remains[&it]));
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
        let read = |names| Pair::read(disk, names).map(Option::unwrap_or_default);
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
            Some(Some(_)) if loss::is_only_the_damaged_file(disk)? => (State::SetAside, read(DAMAGED)?),
            // A log that was set aside may be from an earlier loss, or from a refill that was not finished. It would then
            // be an old disk.
            _ => (State::Damaged, Default::default()),
        };
        Ok(Self { disk, state, files })
    }

    fn add_to(&self, remains: &mut Remains, parts: &Parts) -> io::Result<()> {
        self.files.records()?.into_iter().for_each(|record| remains.add(record));
        for mark in self.files.marks().into_iter().flatten() {
            let entries = parts.find_entries(&mark)?.unwrap_or_default();
            remains.add(Record::whole(mark.head, None, entries));
            remains.note_entry(mark.last());
        }
        Ok(())
    }

    fn mend(&self, parts: &Parts, remains: Option<&Remains>) -> io::Result<Mending> {
        if self.state == State::Whole {
            return Ok(Mending::NotNeeded);
        }
        let mut marks = Vec::from_iter(self.files.marks().into_iter().flatten());
        marks.retain(|mark| !self.files.has_gone_beyond(mark));
        marks.sort_by_key(|mark| Reverse((mark.head.purged, mark.end)));
        for mark in marks {
            if let Some(record) = parts.find(&mark)?.or_else(|| remains?.rebuild(&mark)) {
                LogFile::create(self.disk.clone(), WholeLog::of(record)?)?;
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
    fn gather(&mut self, files: &Pair) -> io::Result<()> {
        for record in files.records()? {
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
        Ok(entries.map(|entries| Record::whole(mark.head, snapshot, entries)))
    }

    /// Tries the runs of entries in which the term never falls, the latest terms first, until one has the mark's checksum.
    fn find_entries(&self, mark: &Mark) -> io::Result<Option<Vec<Entry>>> {
        let Some(Run { first_index: first, last, checksum: wanted }) = mark.entries else {
            return Ok(Some(Vec::new()));
        };
        let entries_at = |index| self.entries.get(&index).into_iter().flat_map(BTreeMap::values);
        let mut untried = Vec::from_iter(entries_at(first).map(|entry| (None, entry)));
        let mut run = Vec::new();
        for _ in 0..MAX_TRIES {
            let Some((before, entry)) = untried.pop() else { break };
            let (index, checksum) = (entry.log_id.index, Some(chain(before, entry)?));
            run.truncate((index - first) as usize);
            run.push(entry);
            if index < last.index {
                let next = entries_at(index + 1).filter(|next| next.log_id > entry.log_id);
                untried.extend(next.map(|next| (checksum, next)));
            } else if checksum == Some(wanted) {
                return Ok(Some(run.into_iter().cloned().collect()));
            }
        }
        Ok(None)
    }
}
