//! The batches of a closed round, on this node's disk.
//!
//! While uploads arrive, batches live only in memory, because each is soon superseded and sites can send again. Once
//! the round is closed, each storing node writes its batches and tells the log, which seals the round when all are on enough
//! disks. A node reads them back as it starts, so a sealed round outlasts a power cut of all nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_ledger::Command;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::RoundId;

use super::batches::Batches;
use super::words::{Pool, Words};
use crate::files;
use crate::log::{Log, LogView};
use crate::signals::StudySignals;

pub struct Store {
    disk: Disk,
    /// The files' names, by batch.
    names: Mutex<BTreeMap<Digest, String>>,
}

/// A batch of a closed round that this node has, and that the log does not know to be on this node's disk.
pub struct Unstored {
    id: Digest,
    round: RoundId,
    sum: Arc<Words>,
}

/// Runs until the disk fails. The node must then stop, so that others take its batches over.
pub async fn run(log: &Arc<Log>, store: &Arc<Store>, batches: &Batches) -> io::Error {
    let store_batches = |signals: Arc<StudySignals>| {
        let (log, store, batches) = (log.clone(), store.clone(), batches.clone());
        async move { store_for_study(&signals, &log, &store, &batches).await }
    };
    log.signals().for_each_study(store_batches).await
}

async fn store_for_study(
    signals: &StudySignals,
    log: &Log,
    store: &Arc<Store>,
    batches: &Batches,
) -> io::Error {
    let (study, mut keeping, mut held) = (signals.study, signals.keeping(), batches.changes());
    loop {
        if let Err(error) = store_and_tell(log, study, store, batches).await
            && !files::is_shortage(&error)
        {
            return error;
        }
        let unwanted = store.forget_all_but(batches);
        if !unwanted.is_empty() {
            let store = store.clone();
            blocking(move || store.remove(&unwanted)).await;
        }
        let must_retry = !unstored(log, study, batches).is_empty();
        tokio::select! {
            _ = keeping.changed() => {}
            _ = held.changed() => {}
            () = sleep(log.timing.retry_pause()), if must_retry => {}
        }
    }
}

pub fn unstored(log: &LogView, study: Digest, batches: &Batches) -> Vec<Unstored> {
    let ledger = log.ledger();
    let Some(round) = ledger.round_of(study).filter(|round| round.is_closed()) else { return Vec::new() };
    let untold = round.batches().filter(|(_, kept)| !kept.stored_by.contains(&log.boot_id));
    let at_hand = |id| Some(Unstored { id, round: round.id(), sum: batches.get(&id)? });
    untold.filter_map(|(id, _)| at_hand(*id)).collect()
}

async fn store_and_tell(log: &Log, study: Digest, store: &Arc<Store>, batches: &Batches) -> io::Result<()> {
    let unstored = unstored(log, study, batches);
    if unstored.is_empty() {
        return Ok(());
    }
    let writes = unstored.into_iter().map(|Unstored { id, round, sum }| {
        let store = store.clone();
        blocking(move || store.write(round, id, sum.bytes()).map(|()| id))
    });
    let batches = try_join_all(writes).await?;
    // If this does not reach the log, the batches are still unstored at the next look.
    _ = log.propose(Command::Stored { study, storing_node: log.boot_id, batches }).await;
    Ok(())
}

impl Store {
    /// Puts what an earlier boot stored back among the `batches`.
    pub fn open(disk: Disk, pool: &Pool, batches: &Batches) -> io::Result<Self> {
        let mut names = BTreeMap::new();
        for name in disk.list()? {
            let Some((round, id, hash)) = parse(&name) else { continue };
            let bytes = match disk.read(&name).and_then(|bytes| files::checked(hash, bytes)) {
                Ok(bytes) => bytes,
                Err(error) if files::is_shortage(&error) => return Err(error),
                Err(error) => {
                    warn!("batch {id} is damaged on disk, so it is dropped: {error}");
                    disk.remove(&name)?;
                    continue;
                }
            };
            let mut sum = pool.take(bytes.len() / 4);
            sum.bytes_mut().copy_from_slice(bytes.as_chunks::<4>().0.as_flattened());
            batches.keep_accepted(id, round, Arc::new(sum));
            names.insert(id, name);
        }
        // The earlier boot may have been killed before it made a file's name durable.
        disk.sync_dir()?;
        Ok(Self { disk, names: Mutex::new(names) })
    }

    /// Makes the batch durable, unless it is so already. The file's name holds a hash of the sum, because a batch's id
    /// says nothing of its bytes and a flipped low bit would pass for a sound mean.
    fn write(&self, round: RoundId, id: Digest, sum: &[u8]) -> io::Result<()> {
        if is_planted(Bug::BatchNotWritten) {
            return Ok(());
        }
        if !self.names.lock().contains_key(&id) {
            let name = format!("{}-{}-{id}-{}", round.study, round.number, Digest::of_large(sum));
            self.disk.write_atomically(&name, sum)?;
            self.names.lock().insert(id, name);
        }
        Ok(())
    }

    /// Returns the names of the files whose batches are no longer kept.
    fn forget_all_but(&self, kept: &Batches) -> Vec<String> {
        self.names.lock().extract_if(.., |id, _| kept.get(id).is_none()).map(|(_, name)| name).collect()
    }

    fn remove(&self, names: &[String]) {
        for error in names.iter().filter_map(|name| self.disk.remove(name).err()) {
            warn!("a batch that is no longer needed stays on disk until the next start: {error}");
        }
    }
}

/// The round, the batch's id and the hash of its sum, from a file's name.
fn parse(name: &str) -> Option<(RoundId, Digest, Digest)> {
    let [study, number, id, hash] = name.split('-').collect::<Vec<_>>().try_into().ok()?;
    let round = RoundId { study: study.parse().ok()?, number: number.parse().ok()? };
    Some((round, id.parse().ok()?, hash.parse().ok()?))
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
        [sound, damaged]
            .into_iter()
            .for_each(|id| store.write(RoundId { study: id, number: 1 }, id, &[0; 8]).unwrap());
        std::fs::write(folder.path().join(&store.names.lock()[&damaged]), [1, 0, 0, 0, 0, 0, 0, 0]).unwrap();
        drop(store);
        open(&after).unwrap();
        assert_eq!(after.ids(), [sound].into());
    }
}
