//! Three ways of keeping accepted uploads, chosen by `WARDROUND_KEEP`, to be measured against each other.

use std::sync::Arc;
use std::{env, io};

use wardround_disk::Disk;
use wardround_identity::Digest;

use super::batches::Batches;
use super::words::{Pool, Words};
use crate::node::blocking;

#[derive(Clone, Copy, PartialEq)]
pub enum Keeping {
    /// Batches in the memory of several nodes.
    Memory,
    /// Batches on those nodes' disks too, so that they outlast a power loss of all.
    Fsync,
    /// Each upload on those nodes' disks, and batches in memory. Nothing reads the uploads back, so this is a lower
    /// bound on what the design costs.
    Uploads,
}

#[derive(Clone)]
pub struct Shelf {
    pub keeping: Keeping,
    disk: Disk,
}

impl Shelf {
    /// Takes back the batches that an earlier life left.
    pub fn open(disk: Disk, batches: &Batches, pool: &Pool) -> io::Result<Self> {
        let keeping = match env::var("WARDROUND_KEEP").as_deref() {
            Ok("fsync") => Keeping::Fsync,
            Ok("uploads") => Keeping::Uploads,
            _ => Keeping::Memory,
        };
        for name in disk.list()? {
            if let (Keeping::Fsync, Some((id, round))) = (keeping, parse(&name)) {
                let bytes = disk.read(&name)?;
                let mut sum = pool.take(bytes.len() / 4);
                sum.bytes_mut().copy_from_slice(&bytes);
                batches.keep_accepted(id, round, Arc::new(sum));
            }
        }
        Ok(Self { keeping, disk })
    }

    pub async fn put(&self, id: Digest, round: u64, words: Arc<Words>) -> io::Result<()> {
        let disk = self.disk.clone();
        blocking(move || disk.write_atomically(&format!("{id}.{round}"), words.bytes())).await
    }

    pub async fn sweep(&self, is_needed: impl Fn(&Digest, u64) -> bool + Send + 'static) {
        let disk = self.disk.clone();
        blocking(move || {
            for name in disk.list().unwrap_or_default() {
                if parse(&name).is_some_and(|(id, round)| !is_needed(&id, round)) {
                    _ = disk.remove(&name);
                }
            }
        })
        .await;
    }
}

fn parse(name: &str) -> Option<(Digest, u64)> {
    let (id, round) = name.split_once('.')?;
    Some((id.parse().ok()?, round.parse().ok()?))
}
