//! How an upload or a sum travels between replicas, in either direction.
//!
//! A blob is sent while it still grows, so it has no manifest yet. Each chunk follows its own hash instead, which the
//! receiver checks. Chunks go in order, so one number says where a broken transfer goes on.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use wardround_chunks::{Chunk, Error, Spool};
use wardround_identity::Digest;
use wardround_ledger::BootId;
use wardround_net::blocking;

use super::blob::Blob;
use crate::peers::chunk_transfer::{CHUNKS_IN_FLIGHT, Pieces, Reader};
use crate::peers::{Copied, CopyLabel, Peer};

const HASH_BYTES: usize = 32;

impl CopyLabel {
    /// The label of a copy about which the peer promises nothing.
    pub fn of(blob: &Blob) -> Self {
        let (study, round, key, len) = (blob.round.study, blob.round.number, blob.key, blob.len());
        Self { study, round, key, len, ..Self::default() }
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
pub async fn push_all(
    peer: &Peer,
    label: CopyLabel,
    blob: &Arc<Blob>,
    is_new_there: bool,
) -> io::Result<BootId> {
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
    let read = move |number| {
        let blob = blob.clone();
        blocking(move || {
            let Chunk { hash, bytes } = read(&blob.spool, number)?;
            io::Result::Ok(stream::iter([Bytes::copy_from_slice(&hash), bytes].map(Ok)))
        })
    };
    stream::iter(chunks).map(read).buffered(CHUNKS_IN_FLIGHT).try_flatten().boxed()
}

/// The length of these chunks on their way.
pub fn len_of(blob: &Blob, chunks: Range<usize>) -> usize {
    chunks.map(|number| HASH_BYTES + blob.spool.chunking().len_of(number)).sum()
}

/// Adds the chunks from the `first` on. [`Error::WrongChunk`] means that one is damaged, or is not what `blob` has there.
pub async fn receive(blob: &Arc<Blob>, first: usize, rest: &mut Reader) -> Result<(), Error> {
    let chunking = blob.spool.chunking();
    for number in first.. {
        if rest.has_ended().await.map_err(Error::Source)? {
            break;
        }
        let hash = rest.take(HASH_BYTES).await.map_err(Error::Source)?;
        let bytes = rest.take(chunking.len_of(number)).await.map_err(Error::Source)?;
        let chunk = blob.spool.hashed(number, bytes)?;
        if chunk.hash != *hash {
            return Err(Error::WrongChunk(number));
        }
        blob.append(number, chunk).await?;
    }
    Ok(())
}
