//! The calls that move a file's chunks. See [`crate::peers::chunk_transfer`].

use std::collections::BTreeSet;
use std::io;

use futures::TryStreamExt;
use tokio::time::timeout;
use wardround_identity::{Digest, codec};
use wardround_ledger::{BootId, NodeId};
use wardround_net::reqwest::{Body, Method};
use wardround_net::{StallTimer, with_watched_body};

use super::transfer::decode;
use super::{Arriving, FileLabel, Peer, Peers, Wanted, route, time_to_push};
use crate::peers::chunk_transfer::{self, ChunkSet, Pieces, Received, Shipment, Source};

impl Peers {
    /// The opening of a model or an optimizer state, from whichever replica first has it, apart from those `asked` before.
    pub async fn opening(&self, hash: Digest, asked: &BTreeSet<NodeId>) -> io::Result<(&Peer, Shipment)> {
        let unasked = self.trusted().into_iter().filter(|peer| !asked.contains(&peer.id)).collect();
        self.first(unasked, |peer| async move {
            Ok((peer, Shipment::open(hash, None, peer.chunks(hash, None).await?).await?))
        })
        .await
    }
}

impl Peer {
    /// A shipment of these chunks of a file, or else its opening.
    pub async fn chunks(&self, hash: Digest, chunks: Option<&ChunkSet>) -> io::Result<Pieces> {
        let request = match chunks {
            None => self.request(Method::GET, route::FILE),
            Some(chunks) => self.request(Method::POST, route::FILE).body(codec::encode(chunks)),
        };
        let asking = self.send(&self.http, request.query(&Wanted { id: hash }));
        Ok(timeout(self.timing.silence(), asking).await??.into_pieces())
    }

    /// Returns the boot in which the peer has the file on disk. `on_progress` is told how many of its bytes the peer has,
    /// or has been sent.
    pub async fn keep_file(
        &self,
        label: FileLabel,
        source: &impl Source,
        on_progress: impl Fn(usize) + Clone + Send + Sync + 'static,
    ) -> io::Result<BootId> {
        chunk_transfer::push(|chunks| self.ship(route::FILE, &label, source, chunks, on_progress.clone()))
            .await
    }

    /// Sends the first bytes of a file, and returns once the peer holds them. It has no limit on its time.
    pub async fn give_head_start(&self, id: Digest, len: u64, pieces: Pieces) -> io::Result<()> {
        let request = self.request(Method::PUT, route::HEAD_START).query(&Arriving { id, len });
        decode(self.send(&self.http, request.body(Body::wrap_stream(pieces))).await?).await
    }

    async fn ship(
        &self,
        route: &str,
        label: &FileLabel,
        source: &impl Source,
        chunks: Option<ChunkSet>,
        on_progress: impl Fn(usize) + Send + 'static,
    ) -> io::Result<Received<BootId>> {
        let chunking = source.manifest().chunking();
        // Even an opening takes longer for a longer file, since the peer reads the chunks that it has already.
        let timer = StallTimer::start(time_to_push(chunking.object_bytes() as usize, self.timing));
        let (moving, request) = (timer.clone(), self.request(Method::PUT, route).query(label));
        let note = move |bytes| {
            moving.note_progress();
            on_progress(bytes);
        };
        let request = match chunks {
            None => with_watched_body(request, chunk_transfer::opening(source).await, note),
            Some(chunks) => {
                let mut sent =
                    chunking.chunks().saturating_sub(chunks.len()) * chunking.chunk_bytes() as usize;
                request.body(Body::wrap_stream(chunk_transfer::ship(source, &chunks).inspect_ok(
                    move |piece| {
                        sent += piece.len();
                        note(sent);
                    },
                )))
            }
        };
        decode(timer.run(self.send(&self.http, request)).await??).await
    }
}
