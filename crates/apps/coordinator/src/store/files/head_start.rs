//! Sends a first model on to other replicas while it is still arriving, so that the copy to a majority has little left to do.
//!
//! Such a *head start* promises nothing, and may fail or break off at any point. Its receiver holds the chunks for a short
//! while. The usual transfer then keeps those that match the model's hash, and sends the rest.

use std::collections::BTreeSet;
use std::future::ready;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::debug;
use wardround_chunks::{Chunking, Draft};
use wardround_identity::Digest;
use wardround_ledger::NodeId;
use wardround_net::blocking;

use super::new_file::runs_of;
use super::{Files, NewFile};
use crate::peers::chunk_transfer::{self, CHUNKS_IN_FLIGHT, Pieces};
use crate::peers::gossip::Gossip;

/// The slowest that a node is expected to check a model. The chunks are held that long.
const CHECKED_BYTES_PER_S: u64 = 100 << 20;

/// The transfers of one file. If it is dropped they break off, and the receivers erase what they have.
pub struct HeadStart {
    /// The transfers read the file through this, until it is taken.
    draft: Arc<RwLock<Option<Weak<Draft>>>>,
    stop: watch::Sender<()>,
    transfers: JoinSet<()>,
    patience: Duration,
}

impl HeadStart {
    /// A small file gets none. Neither does one that is like a stored one, since the replicas may have most of it.
    pub fn begin(gossip: &Arc<Gossip>, peers: BTreeSet<NodeId>, hash: Digest, file: &NewFile) -> Self {
        let (draft, chunking) = (Arc::new(RwLock::new(Some(Arc::downgrade(&file.draft())))), file.chunking());
        let (stop, mut transfers) = (watch::Sender::new(()), JoinSet::new());
        let is_worth_it = !chunk_transfer::is_small(chunking) && !file.draft().may_share();
        for id in peers.into_iter().filter(|_| is_worth_it) {
            let (gossip, pieces) =
                (gossip.clone(), pieces_of(draft.clone(), chunking, file.arrived(), stop.subscribe()));
            transfers.spawn(async move {
                let Some(peer) = gossip.peers.get(id) else { return };
                tokio::select! {
                    () = gossip.until(|| !gossip.is_working(id)) => {}
                    sent = peer.give_head_start(hash, chunking.object_bytes(), pieces) => {
                        _ = sent.inspect_err(|error| debug!("node {id} has no head start on a model: {error}"));
                    }
                }
            });
        }
        Self { draft, stop, transfers, patience: gossip.peers.timing().silence() }
    }

    /// Sends no more, and waits until the receivers hold what was sent. The file can then be finished.
    pub async fn end(mut self) {
        self.stop.send_replace(());
        _ = timeout(self.patience, async { while self.transfers.join_next().await.is_some() {} }).await;
        let draft = self.draft.clone();
        blocking(move || draft.write().take()).await;
    }
}

impl Files {
    /// Stores the first chunks of a file of `len` bytes, and holds them for a transfer of the file with this hash.
    pub async fn take_head_start(&self, hash: Digest, len: u64, pieces: Pieces) -> io::Result<()> {
        if !self.has_room_for(len).await {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = self.new_file_like_newest(len).await?;
        file.fill_while_they_come(&mut chunk_transfer::Reader::new(pieces)).await?;
        let draft = file.into_draft().ok_or_else(|| io::Error::other("a chunk is still being written"))?;
        let (files, (held, let_go)) = (self.clone(), oneshot::channel::<()>());
        let patience = self.0.peers.timing().silence() + Duration::from_secs(len / CHECKED_BYTES_PER_S);
        self.0.index.lock().head_starts.insert(hash, (draft, held));
        tokio::spawn(async move {
            tokio::select! {
                           biased;
                           _ = let_go => {}
                           () = sleep(patience) => {
            drop(files.head_start_on(hash));
            files.0.changes.send_replace(());
            }
                       }
        });
        Ok(())
    }

    /// Takes the chunks that are held for this file. Nothing has checked them.
    pub(super) fn head_start_on(&self, hash: Digest) -> Option<Draft> {
        self.0.index.lock().head_starts.remove(&hash).map(|(draft, _)| draft)
    }
}

/// The file's chunks in order, as they arrive. They end early if told to `stop`.
fn pieces_of(
    draft: Arc<RwLock<Option<Weak<Draft>>>>,
    chunking: Chunking,
    arrived: watch::Receiver<usize>,
    stop: watch::Receiver<()>,
) -> Pieces {
    let read = move |run: Range<usize>| {
        let (draft, mut arrived) = (draft.clone(), arrived.clone());
        async move {
            arrived.wait_for(|&chunks| chunks >= run.end).await.map(drop).map_err(io::Error::other)?;
            let chunks = blocking(move || {
                let lent = draft.read();
                let draft = lent.as_ref().and_then(Weak::upgrade).ok_or(io::ErrorKind::NotFound)?;
                run.map(|chunk| Ok(Bytes::from(draft.chunk(chunk)?))).collect::<io::Result<Vec<_>>>()
            });
            io::Result::Ok(stream::iter(chunks.await?).map(Ok))
        }
    };
    // A head start that was dropped ends with an error, so that its receiver holds nothing.
    let goes_on = move |run| match stop.has_changed() {
        Ok(is_stopped) => ready((!is_stopped).then_some(Ok(run))),
        Err(dropped) => ready(Some(Err(io::Error::other(dropped)))),
    };
    let runs = stream::iter(runs_of(chunking)).filter_map(goes_on);
    runs.map_ok(read).try_buffered(CHUNKS_IN_FLIGHT).try_flatten().boxed()
}
