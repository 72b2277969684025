//! The bytes of one upload or one sum, in memory or in a file of checked chunks.
//!
//! Both begin with words, and go on with commitments. So an upload as it stands is also the batch of that one site.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, mpsc};
use tracing::error;
use wardround_chunks::{Chunk, Error, Spool};
use wardround_identity::Digest;
use wardround_model::Stored;
use wardround_protocol::{RoundId, Slice};
use wardround_threads::{blocking, spawn_blocking};

use crate::config::sum_tap::{SumPlace, SumTap};

/// A blob that will be a batch is synced as it grows. Its last sync, and the log's on the same disk, then wait for little.
const CHUNKS_BETWEEN_SYNCS: usize = 64;

pub struct Blob {
    pub round: RoundId,
    /// A sum's batch id, or an upload's [key](super::key_of).
    pub key: Digest,
    pub spool: Spool,
    /// Whether an earlier boot had made it durable.
    pub was_synced: bool,
    syncs_as_it_grows: AtomicBool,
    is_syncing: AtomicBool,
    grown: Notify,
    checks: Checks,
    /// It is dropped after the spool, so that freeing the file's blocks falls to the thread that removes it.
    pub file: FileName,
}

/// The name of a file that is removed when this is dropped, unless the node has stopped.
pub struct FileName {
    pub name: String,
    pub eraser: mpsc::UnboundedSender<String>,
}

/// What a node needs to check the chunks that it reads.
#[derive(Clone, Default)]
pub struct Checks {
    pub own_faults: Counter,
    pub tap: SumTap,
}

impl Blob {
    pub fn new(round: RoundId, key: Digest, spool: Spool, checks: Checks, file: FileName) -> Self {
        let (syncs_as_it_grows, is_syncing, grown) = Default::default();
        Self { round, key, spool, was_synced: false, syncs_as_it_grows, is_syncing, grown, checks, file }
    }

    /// Its length once it is whole.
    pub fn len(&self) -> usize {
        self.spool.chunking().object_bytes() as usize
    }

    /// The length of the chunks that it has so far.
    pub fn filled(&self) -> usize {
        self.spool.chunking().range_of(self.spool.chunks()).start
    }

    pub fn sync_as_it_grows(&self) {
        self.syncs_as_it_grows.store(true, Relaxed);
    }

    /// Checks what an earlier boot left, so that more can be added.
    pub async fn take_over(self: &Arc<Self>) -> Result<(), Error> {
        if !self.spool.is_inherited() {
            return Ok(());
        }
        let blob = self.clone();
        blocking(move || blob.spool.take_over(blob.was_synced)).await
    }

    pub async fn append(self: &Arc<Self>, number: usize, chunk: Chunk) -> Result<(), Error> {
        if self.spool.append_without_blocking(number, &chunk)? {
            self.grown.notify_waiters();
            return Ok(());
        }
        let blob = self.clone();
        blocking(move || blob.append_blocking(number, &[chunk])).await
    }

    pub fn append_blocking(self: &Arc<Self>, first: usize, chunks: &[Chunk]) -> Result<(), Error> {
        self.spool.append_run(first, chunks)?;
        self.grown.notify_waiters();
        let is_due = first % CHUNKS_BETWEEN_SYNCS + chunks.len() >= CHUNKS_BETWEEN_SYNCS
            && self.syncs_as_it_grows.load(Relaxed);
        if is_due && !self.is_syncing.swap(true, Relaxed) {
            let blob = self.clone();
            // The spool remembers a failure, and reports it at the last sync.
            spawn_blocking(move || blob.is_syncing.store(blob.spool.sync().is_err(), Relaxed));
        }
        Ok(())
    }

    /// Waits until it has more than so many chunks, or all.
    pub async fn until_longer_than(&self, chunks: usize) {
        loop {
            let grown = self.grown.notified();
            if self.spool.chunks() > chunks || self.spool.is_whole() {
                return;
            }
            grown.await;
        }
    }

    /// These bytes, in checked pieces of at most one chunk. It blocks.
    pub fn pieces(&self, bytes: Range<usize>) -> impl Iterator<Item = Result<Bytes, Error>> {
        self.spool.parts_of(bytes).map(|(number, part)| {
            let chunk = self.chunk(number)?;
            chunk.get(part).map(|part| chunk.slice_ref(part)).ok_or(Error::Missing(number))
        })
    }

    /// It blocks.
    pub fn read(&self, bytes: Range<usize>) -> Result<Bytes, Error> {
        let mut pieces = self.pieces(bytes).collect::<Result<Vec<_>, _>>()?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Shows that a range is part of the blob's first `words` bytes. It reads only that range and the last chunk. It blocks.
    pub fn slice(&self, words: u64, range: Range<u64>) -> io::Result<Slice> {
        Slice::cut_knowing(&Start { blob: self, len: words }, range, &|bytes| {
            self.spool.hash_of_subtree(bytes)
        })
    }

    /// Whether all its chunks so far still have their hashes.
    pub async fn is_sound(self: &Arc<Self>) -> bool {
        let blob = self.clone();
        blocking(move || blob.pieces(0..blob.filled()).all(|piece| piece.is_ok())).await
    }

    /// A chunk that does not match its hash may have changed on its way from the disk, so it is read once more.
    fn chunk(&self, number: usize) -> Result<Bytes, Error> {
        let mut chunk = self.spool.unchecked_chunk(number)?;
        if self.checks.tap.0.is_some() && !self.spool.is_in_memory() {
            let mut bytes = Vec::from(chunk.bytes);
            self.checks.tap.show(SumPlace::HeldBatch, &mut bytes);
            chunk.bytes = bytes.into();
        }
        let again = |damage| {
            self.checks.own_faults.inc();
            error!("{damage}; check this node's memory and its disk");
            self.spool.checked_chunk(number)
        };
        Ok(self.spool.checked(number, chunk).or_else(again)?.bytes)
    }
}

/// The first bytes of a blob.
struct Start<'a> {
    blob: &'a Blob,
    len: u64,
}

impl Stored for Start<'_> {
    fn size(&self) -> u64 {
        self.len
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.blob.read(offset as usize..offset as usize + buffer.len())?);
        Ok(())
    }
}

impl Drop for FileName {
    fn drop(&mut self) {
        _ = self.eraser.send(std::mem::take(&mut self.name));
    }
}
