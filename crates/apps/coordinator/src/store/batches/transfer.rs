//! How an upload or a sum travels between replicas, in either direction.
//!
//! A blob is sent while it still grows, so it has no manifest yet. Each chunk follows its own hash instead, which the
//! receiver checks. Chunks go in order, so one number says where a broken transfer goes on.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use wardround_chunks::{Chunk, Error, Spool};
use wardround_identity::Digest;
use wardround_ledger::{Batch, BootId};
use wardround_net::blocking;

use super::BatchStore;
use super::appender::{Appender, RUN_CHUNKS};
use super::blob::Blob;
use crate::log::LogView;
use crate::peers::chunk_transfer::{Pieces, Reader};
use crate::peers::gossip::Gossip;
use crate::peers::{Copied, CopyLabel, Peer, time_to_push};
use crate::store::copies::{self, Enough};

const HASH_BYTES: usize = 32;
/// One run of chunks is read while the one before it is sent.
const RUNS_IN_FLIGHT: usize = 2;

impl CopyLabel {
    /// The label of a copy about which the peer promises nothing.
    pub fn of(blob: &Blob) -> Self {
        let (study, round, key, len) = (blob.round.study, blob.round.number, blob.key, blob.len());
        Self { study, round, key, len, ..Self::default() }
    }
}

/// Has this node and enough peers keep the blob as this batch. It is copied while `making` still fills it.
pub async fn keep_batch(
    log: &LogView,
    gossip: &Gossip,
    store: &Arc<BatchStore>,
    batch: &Batch,
    blob: &Arc<Blob>,
    making: impl Future<Output = io::Result<()>>,
) -> io::Result<Vec<BootId>> {
    let (id, &Batch { maker, serial, .. }) = (batch.id(), batch);
    let label = CopyLabel {
        is_for_a_batch: true,
        batch: Some(id),
        maker_nonce: maker.nonce,
        serial,
        ..CopyLabel::of(blob)
    };
    let (is_sum, tried, refused) = (blob.key == id, Mutex::new(Vec::new()), SetOnce::new());
    let there = async |peer: &Peer| {
        let is_new_there = is_sum && !tried.lock().contains(&peer.id);
        tried.lock().extend(is_new_there.then_some(peer.id));
        let kept = push_all(peer, label, blob, is_new_there).await;
        // This is the peer's answer to a chunk that is damaged, which may be because this node's own is.
        if kept.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            && !(is_sum && blob.is_sound().await)
        {
            _ = refused.set(());
        }
        kept
    };
    let here = async {
        making.await?;
        store.keep(id, blob.clone(), Some((maker, serial))).await
    };
    let patience = log.timing.give_up().max(time_to_push(blob.len(), log.timing));
    tokio::select! {
        kept = copies::keep(log, gossip, Enough::ToOutlastAMinority, patience, here, there) => kept,
        _ = refused.wait() => Err(io::Error::other("a peer has found other bytes in it")),
    }
}

/// Sends these chunks to the peer. With none, it only asks how many the peer has.
pub async fn push(
    peer: &Peer,
    label: CopyLabel,
    blob: &Arc<Blob>,
    chunks: Range<usize>,
) -> io::Result<Copied> {
    let hash = blob.spool.is_whole().then(|| blob.spool.hash_of_start(blob.len() as u64)).transpose()?;
    peer.keep_copy(
        CopyLabel { first: chunks.start, end: chunks.end, hash, ..label },
        send(blob, chunks, Spool::unchecked_chunk),
    )
    .await
}

/// Sends the peer what it lacks, as soon as that is here, until it promises to keep the label's batch.
async fn push_all(peer: &Peer, label: CopyLabel, blob: &Arc<Blob>, is_new_there: bool) -> io::Result<BootId> {
    let mut copied = if is_new_there {
        Copied { chunks: 0, kept_by: None }
    } else {
        push(peer, label, blob, 0..0).await?
    };
    loop {
        if let Some(boot_id) = copied.kept_by {
            return Ok(boot_id);
        }
        blob.until_longer_than(copied.chunks).await;
        copied = push(peer, label, blob, copied.chunks..blob.spool.chunks()).await?;
    }
}

/// Fetches what the peer has of a batch or an upload. It goes on with the blob that is `begun`, or has one of the right length
/// made. [`Error::Disk`] is about this node's disk.
pub async fn pull(
    peer: &Peer,
    key: Digest,
    begun: Option<Arc<Blob>>,
    begin: impl FnOnce(usize) -> io::Result<Arc<Blob>>,
) -> Result<Arc<Blob>, Error> {
    if let Some(blob) = &begun {
        blob.take_over().await?;
    }
    let first = begun.as_ref().map_or(0, |blob| blob.spool.chunks());
    let mut rest = Reader::new(peer.copy(key, first).await.map_err(Error::Source)?);
    let len = rest.take(size_of::<u64>()).await.map_err(Error::Source)?.get_u64_le();
    let blob = begun.map_or_else(|| begin(len as usize), Ok).map_err(Error::Source)?;
    if blob.len() as u64 != len {
        return Err(Error::WrongManifest);
    }
    receive(&blob, first, &mut rest).await.map(|()| blob)
}

/// The answer to a [`pull`]: the blob's length, and its chunks from the `first` on.
pub fn answer(blob: &Arc<Blob>, first: usize) -> Pieces {
    let len = Bytes::copy_from_slice(&(blob.len() as u64).to_le_bytes());
    stream::iter([Ok(len)]).chain(send(blob, first..blob.spool.chunks(), Spool::checked_chunk)).boxed()
}

fn send(blob: &Arc<Blob>, chunks: Range<usize>, read: fn(&Spool, usize) -> Result<Chunk, Error>) -> Pieces {
    let blob = blob.clone();
    let (end, firsts) = (chunks.end, chunks.step_by(RUN_CHUNKS));
    let read = move |first: usize| {
        let blob = blob.clone();
        blocking(move || {
            let pieces =
                (first..end.min(first + RUN_CHUNKS)).flat_map(|number| match read(&blob.spool, number) {
                    Ok(Chunk { hash, bytes }) => vec![Ok(Bytes::copy_from_slice(&hash)), Ok(bytes)],
                    Err(error) => vec![Err(error.into())],
                });
            stream::iter(Vec::from_iter(pieces))
        })
    };
    stream::iter(firsts).map(read).buffered(RUNS_IN_FLIGHT).flatten().boxed()
}

/// The length of these chunks on their way.
pub fn len_of(blob: &Blob, chunks: Range<usize>) -> usize {
    chunks.map(|number| HASH_BYTES + blob.spool.chunking().len_of(number)).sum()
}

/// Adds the chunks from the `first` on. [`Error::WrongChunk`] means that one is damaged, or is not what `blob` has there.
pub async fn receive(blob: &Arc<Blob>, first: usize, rest: &mut Reader) -> Result<(), Error> {
    let (chunking, appender) = (blob.spool.chunking(), Appender::new(blob.clone(), RUN_CHUNKS));
    let reading = async {
        for number in first.. {
            if rest.has_ended().await.map_err(Error::Source)? {
                break;
            }
            // A copy, so that it does not keep the connection's whole buffer.
            let mut hash = [0; HASH_BYTES];
            rest.take(HASH_BYTES).await.map_err(Error::Source)?.copy_to_slice(&mut hash);
            let bytes = rest.take(chunking.len_of(number)).await.map_err(Error::Source)?;
            appender.push(number, bytes, Some(hash)).await?;
        }
        Ok(())
    };
    let read = reading.await;
    appender.finish().await.and(read)
}
