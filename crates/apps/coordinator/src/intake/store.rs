//! The batches that this node has, on its disk.
//!
//! A node writes each batch before it promises to keep it, and reads its batches back as it starts. So an upload with a
//! receipt outlasts a power cut of all nodes. Once the round is closed, each node tells the log which batches it has on
//! disk now, since some may have been copied or lost meanwhile. The log seals the round when all are on enough disks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_ledger::Command;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::RoundId;

use super::batch_bytes::BatchBytes;
use super::batches::Batches;
use super::buffers::Pool;
use crate::files;
use crate::log::{Log, LogView};
use crate::signals::StudySignals;

pub struct Store {
    disk: Disk,
    /// The names of the files that are durable, by batch.
    names: watch::Sender<BTreeMap<Digest, String>>,
}

/// Runs until the disk fails. The node must then stop, so that others take its batches over.
pub async fn run(log: &Arc<Log>, store: &Arc<Store>, batches: &Batches) -> io::Error {
    let tell = |signals| tell_the_log(signals, log.clone(), store.clone(), batches.clone());
    tokio::select! {
        error = follow_memory(log, store, batches) => error,
        never = log.signals().for_each_study(tell) => never,
    }
}

/// The batches of a closed round that this node has, and that the log does not know to be on this node's disk.
pub fn unstored(log: &LogView, study: Digest, batches: &Batches) -> Vec<Digest> {
    let ledger = log.ledger();
    let Some(round) = ledger.round_of(study).filter(|round| round.is_closed()) else { return Vec::new() };
    let untold = round.batches().filter(|(_, kept)| !kept.stored_by.contains(&log.boot_id));
    untold.map(|(id, _)| *id).filter(|id| batches.get(id).is_some()).collect()
}

/// Writes each batch that comes into memory, and removes the file of each that goes. No request does this itself, since
/// its caller may hang up.
async fn follow_memory(log: &LogView, store: &Arc<Store>, batches: &Batches) -> io::Error {
    let (mut held, mut under_way, mut jobs) = (batches.changes(), BTreeSet::new(), FuturesUnordered::new());
    loop {
        let on_disk = BTreeSet::from_iter(store.names.borrow().keys().copied());
        for &id in batches.ids().symmetric_difference(&on_disk).filter(|&&id| under_way.insert(id)) {
            let (store, wanted) = (store.clone(), batches.with_round(&id));
            jobs.push(async move {
                let result = blocking(move || match wanted {
                    Some((round, sum)) => store.write(round, id, &sum),
                    None => {
                        store.remove(id);
                        Ok(())
                    }
                });
                match result.await {
                    Err(error) if files::is_shortage(&error) => sleep(log.timing.retry_pause()).await,
                    other => other?,
                }
                Ok(id)
            });
        }
        tokio::select! {
            Some(ended) = jobs.next() => match ended {
                Ok(id) => _ = under_way.remove(&id),
                Err(error) => return error,
            },
            _ = held.changed() => {}
        }
    }
}

async fn tell_the_log(
    signals: Arc<StudySignals>,
    log: Arc<Log>,
    store: Arc<Store>,
    batches: Batches,
) -> io::Error {
    let (study, mut keeping, mut names) = (signals.study, signals.keeping(), store.names.subscribe());
    let untold = || Vec::from_iter(unstored(&log, study, &batches).into_iter().filter(|id| store.has(id)));
    loop {
        let batches = untold();
        if !batches.is_empty() {
            // If this does not reach the log, the batches are still untold at the next look.
            _ = log.propose(Command::Stored { study, storing_node: log.boot_id, batches }).await;
        }
        let must_retry = !untold().is_empty();
        tokio::select! {
            _ = keeping.changed() => {}
            _ = names.changed() => {}
            () = sleep(log.timing.retry_pause()), if must_retry => {}
        }
    }
}

impl Store {
    /// Puts what an earlier boot stored back among the `batches`.
    pub fn open(disk: Disk, pool: &Pool, batches: &Batches) -> io::Result<Self> {
        let mut names = BTreeMap::new();
        for name in disk.list()? {
            let Some((round, id)) = parse(&name) else { continue };
            match read(&disk, &name, pool) {
                Ok(batch) => batches.keep_accepted(id, round, Arc::new(batch)),
                Err(error) if files::is_shortage(&error) => return Err(error),
                Err(error) => {
                    warn!("batch {id} is damaged on disk, so it is dropped: {error}");
                    disk.remove(&name)?;
                    continue;
                }
            }
            names.insert(id, name);
        }
        // The earlier boot may have been killed before it made a file's name durable.
        disk.sync_dir()?;
        Ok(Self { disk, names: watch::Sender::new(names) })
    }

    /// Waits until this batch is durable, or is no longer among the `batches` because the log has no use for it.
    pub async fn until_written(&self, id: &Digest, batches: &Batches) {
        let (mut names, mut held) = (self.names.subscribe(), batches.changes());
        while !self.has(id) && batches.get(id).is_some() {
            tokio::select! {
                _ = names.changed() => {}
                _ = held.changed() => {}
            }
        }
    }

    /// The copy on the disk, if there is a sound one. It blocks.
    pub fn read(&self, id: Digest, pool: &Pool) -> Option<BatchBytes> {
        let name = self.names.borrow().get(&id)?.clone();
        read(&self.disk, &name, pool).ok()
    }

    fn has(&self, id: &Digest) -> bool {
        self.names.borrow().contains_key(id)
    }

    /// Makes the batch durable.
    fn write(&self, round: RoundId, id: Digest, batch: &BatchBytes) -> io::Result<()> {
        let name = format!("{}-{}-{id}", round.study, round.number);
        if !is_planted(Bug::BatchNotWritten) {
            self.disk.write_atomically(&name, batch.bytes())?;
        }
        self.names.send_modify(|names| _ = names.insert(id, name));
        Ok(())
    }

    fn remove(&self, id: Digest) {
        let mut name = None;
        self.names.send_modify(|names| name = names.remove(&id));
        if let Some(Err(error)) = name.map(|name| self.disk.remove(&name)) {
            warn!("a batch that is no longer needed stays on disk until the next start: {error}");
        }
    }
}

fn read(disk: &Disk, name: &str, pool: &Pool) -> io::Result<BatchBytes> {
    let bytes = disk.read(name)?;
    let mut buffer = pool.take(bytes.len());
    buffer.copy_from_slice(&bytes);
    BatchBytes::checked(buffer).ok_or_else(|| io::Error::other("it does not match its hash"))
}

/// The round and the batch's id, from a file's name.
fn parse(name: &str) -> Option<(RoundId, Digest)> {
    let [study, number, id] = name.split('-').collect::<Vec<_>>().try_into().ok()?;
    Some((RoundId { study: study.parse().ok()?, number: number.parse().ok()? }, id.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_was_damaged_on_disk_is_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let open = |batches| Store::open(Disk::open(folder.path()).unwrap(), &Pool::default(), batches);
        let ([sound, damaged], [before, after]) = ([b"a", b"b"].map(|id| Digest::of(id)), Default::default());
        let store = open(&before).unwrap();
        let batch = BatchBytes::finish(Pool::default().take(40));
        for id in [sound, damaged] {
            store.write(RoundId { study: id, number: 1 }, id, &batch).unwrap();
        }
        let flipped = batch.changed_copy(Pool::default().take(40), |bytes| bytes[0] ^= 1);
        std::fs::write(folder.path().join(&store.names.borrow()[&damaged]), flipped.bytes()).unwrap();
        drop(store);
        open(&after).unwrap();
        assert_eq!(after.ids(), [sound].into());
    }
}
