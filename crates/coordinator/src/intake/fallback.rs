//! Batches on disk, for the retries of a version that has already lost one.
//!
//! Memory is enough against any minority, and saves most of a node's writes. But if whatever took a batch's keepers
//! down after the seal strikes every attempt, no version would ever be saved.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_net::blocking;

use super::batches::Batches;
use super::words::{Pool, Words};
use crate::files;
use crate::node::Node;
use crate::peers::BatchLabel;

pub struct Fallback {
    disk: Disk,
    /// The files' names, by batch.
    stored: Mutex<BTreeMap<Digest, String>>,
}

impl Fallback {
    /// Puts what an earlier life stored back among the `batches`.
    pub fn open(disk: Disk, pool: &Pool, batches: &Batches) -> io::Result<Self> {
        let mut stored = BTreeMap::new();
        for name in disk.list()? {
            let Some((round, id, hash)) = parse(&name) else { continue };
            let Ok(bytes) = disk.read(&name).and_then(|bytes| files::checked(hash, bytes)) else {
                warn!("batch {id} is damaged on disk, so it is dropped");
                disk.remove(&name)?;
                continue;
            };
            let mut sum = pool.take(bytes.len() / 4);
            sum.bytes_mut().copy_from_slice(bytes.as_chunks::<4>().0.as_flattened());
            batches.keep_accepted(id, round, Arc::new(sum));
            stored.insert(id, name);
        }
        Ok(Self { disk, stored: Mutex::new(stored) })
    }

    /// Removes the files of batches that are no longer kept.
    pub fn sweep(&self, batches: &Batches) {
        self.stored.lock().retain(|id, name| batches.get(id).is_some() || self.disk.remove(name).is_err());
    }

    /// A batch's id says nothing of its sum, and a flipped low bit would pass for a sound mean. So the name has a hash.
    fn store(&self, round: u64, id: Digest, sum: &[u8]) -> io::Result<()> {
        let name = format!("{round}-{id}-{}", Digest::of_large(sum));
        self.disk.write_atomically(&name, sum)?;
        self.stored.lock().insert(id, name);
        Ok(())
    }
}

/// Keeps a batch that is about to be proposed. No promise rests on the file, so failing to write it is no error.
pub async fn keep(node: &Node, label: &BatchLabel, sum: Arc<Words>) {
    node.intake.batches.keep_proposed(label, sum.clone());
    if !node.ledger().study().is_some_and(|study| study.has_lost_a_batch()) {
        return;
    }
    let (fallback, round, id) = (node.intake.fallback.clone(), label.round, label.id);
    if let Err(error) = blocking(move || fallback.store(round, id, sum.bytes())).await {
        warn!("cannot write batch {id} to disk, so it is kept in memory only: {error}");
    }
}

fn parse(name: &str) -> Option<(u64, Digest, Digest)> {
    let (round, digests) = name.split_once('-')?;
    let (id, hash) = digests.split_once('-')?;
    Some((round.parse().ok()?, id.parse().ok()?, hash.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_was_damaged_on_disk_is_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let open = |batches| Fallback::open(Disk::open(folder.path()).unwrap(), &Pool::default(), batches);
        let ([sound, damaged], [before, after]) = ([b"a", b"b"].map(|id| Digest::of(id)), Default::default());
        let fallback = open(&before).unwrap();
        [sound, damaged].into_iter().for_each(|id| fallback.store(1, id, &[0; 8]).unwrap());
        std::fs::write(folder.path().join(&fallback.stored.lock()[&damaged]), [1, 0, 0, 0, 0, 0, 0, 0])
            .unwrap();
        drop(fallback);
        open(&after).unwrap();
        assert_eq!(after.ids(), [sound].into());
    }
}
