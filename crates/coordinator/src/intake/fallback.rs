//! Batches on disk, for the retries of a version that has already lost one.
//!
//! Memory is enough against any minority, and saves most of a node's writes. But if whatever took a batch's keepers
//! down after the seal strikes every attempt, no version would ever be saved.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;

use super::batches::Batches;
use super::words::{Pool, Words};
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
            let Some((round, id)) = parse(&name) else { continue };
            let bytes = disk.read(&name)?;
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
}

/// Keeps a batch that is about to be proposed. No promise rests on the file, so failing to write it is no error.
pub async fn keep(node: &Node, label: &BatchLabel, sum: Arc<Words>) {
    node.intake.batches.keep_proposed(label, sum.clone());
    if !node.ledger().study().is_some_and(|study| study.has_lost_a_batch()) {
        return;
    }
    let (fallback, id) = (node.intake.fallback.clone(), label.id);
    let name = format!("{}-{id}", label.round);
    let store = move || match fallback.disk.write_atomically(&name, sum.bytes()) {
        Ok(()) => _ = fallback.stored.lock().insert(id, name),
        Err(error) => warn!("cannot write batch {id} to disk, so it is kept in memory only: {error}"),
    };
    let _ = spawn_blocking(store).await;
}

fn parse(name: &str) -> Option<(u64, Digest)> {
    let (round, id) = name.split_once('-')?;
    Some((round.parse().ok()?, id.parse().ok()?))
}
