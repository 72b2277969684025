//! The calls that move uploads and batches. `api::batches` answers them.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::time::timeout;
use wardround_identity::{Digest, codec};
use wardround_net::StallTimer;
use wardround_net::reqwest::{Body, Method};

use super::transfer::{decode, read_all, read_exactly};
use super::{Copied, CopyLabel, PartialSum, Peer, WantedBytes, WantedChunks, WantedSum, route, time_to_push};
use crate::peers::chunk_transfer::Pieces;

impl Peer {
    /// Has the peer add these chunks to its copy. `NotFound` means that they are damaged, or that it had other bytes.
    pub async fn keep_copy(&self, label: CopyLabel, chunks: Pieces) -> io::Result<Copied> {
        let timer = StallTimer::start(time_to_push(label.len, self.timing));
        let moving = timer.clone();
        let body = Body::wrap_stream(chunks.inspect_ok(move |_| moving.note_progress()));
        let request = self.request(Method::PUT, route::COPY).query(&label).body(body);
        decode(timer.run(self.send(&self.http, request)).await??).await
    }

    /// The chunks that the peer has of a batch or an upload, from the `first` on.
    pub async fn copy(&self, key: Digest, first: usize) -> io::Result<Pieces> {
        Ok(self.fetch(route::COPY, &WantedChunks { key, first }).await?.into_pieces())
    }

    /// These bytes of a batch.
    pub async fn batch(&self, id: Digest, Range { start, end }: Range<usize>) -> io::Result<Bytes> {
        let mut bytes = vec![0; end - start];
        read_exactly(self.fetch(route::BATCH, &WantedBytes { id, start, end }).await?, &mut bytes).await?;
        Ok(bytes.into())
    }

    /// The sum of at least one of the wanted batches. Its words have `len` bytes.
    pub async fn partial_sum(&self, wanted: &WantedSum, len: usize) -> io::Result<PartialSum> {
        let question = codec::encode(wanted);
        let max_bytes = question.len() + len;
        let asking = self.send(&self.http, self.request(Method::POST, route::BATCH).body(question));
        let answer = timeout(time_to_push(len * wanted.batches.len(), self.timing), asking).await??;
        let mut words = read_all(answer.of_up_to(max_bytes)).await?;
        let rest = words.get(len..).ok_or(io::ErrorKind::UnexpectedEof)?;
        let batches = codec::decode(rest).map_err(io::Error::other)?;
        words.truncate(len);
        let sum = PartialSum { batches, words: words.into() };
        let fits = !sum.batches.is_empty() && sum.batches.is_subset(&wanted.batches);
        fits.then_some(sum).ok_or_else(|| io::Error::other("it has added up something else"))
    }
}
