//! Each study's newest compact step.
//!
//! Sites can do without a step, so it is never made durable. One that fits the budget stays in memory. Any other is a draft in the store
//! that is never finished, and is erased when the next version is saved or the node starts again.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use tokio::time::Instant;
use wardround_chunks::Manifest;
use wardround_identity::Digest;
use wardround_ledger::Cursors;
use wardround_net::blocking;
use wardround_protocol::RoundId;

use super::fetch::Destination;
use super::new_file::FILLS_AT_ONCE;
use super::{Content, Files, Fill, NewFile, Work};
use crate::peers::chunk_transfer::{self, ChunkSet, Pieces, Source};
use crate::resources::budget::{Account, Claim};

pub(super) struct Step {
    pub content: Content,
    /// The round that made it, if that was on this node.
    made_in: Option<RoundId>,
    _room: Option<Claim>,
}

/// A step stays for the whole of the next round, so it may take only so many tenths of the memory for uploads.
const MOST_TENTHS: usize = 3;

struct ToDraft<'a> {
    files: &'a Files,
    file: OnceCell<(Arc<Manifest>, NewFile)>,
}

impl Files {
    /// Keeps a step until its round is over, and then for as long as the log names it. The `fills` are in order.
    pub async fn make_step(&self, round: RoundId, fills: Vec<Fill>) -> io::Result<Digest> {
        let len = fills.iter().map(|fill| fill.range.len()).sum();
        let most = self.0.budget.limit(Account::Uploads) / 10 * MOST_TENTHS;
        let room = (len <= most).then(|| self.0.budget.try_claim(Account::Uploads, len)).flatten();
        let content = if room.is_some() || chunk_transfer::is_small(chunk_transfer::chunking(len as u64)?) {
            let making = stream::iter(fills).map(|fill| blocking(|| fill.into_bytes()));
            let spans: Vec<Bytes> = making.buffered(FILLS_AT_ONCE).boxed().try_collect().await?;
            Content::of_spans(spans).await?
        } else {
            self.create_with(len as u64, None, stream::iter(fills).boxed()).await?.unfinished()?
        };
        let hash = content.manifest().hash();
        self.0.index.lock().steps.insert(hash, Step { content, made_in: Some(round), _room: room });
        Ok(hash)
    }

    /// A step's length, and its bytes from `offset` on. They break off once it is no longer the newest, so that a slow reader
    /// keeps nothing on the disk.
    pub async fn stream_step(&self, hash: Digest, offset: u64) -> io::Result<(u64, Pieces)> {
        if self.step(hash).is_none() {
            // The fetch outlasts a site that gives up on it, so that the next site finds the step here.
            tokio::spawn(self.clone().fetch_step(hash)).await??;
        }
        let next = move |(files, offset): (Self, u64)| async move {
            let read = files.piece_of(files.step(hash).ok_or(io::ErrorKind::NotFound)?, offset).await;
            let piece = read.inspect_err(|_| _ = files.0.index.lock().steps.remove(&hash))?;
            let offset = offset + piece.len() as u64;
            Ok((!piece.is_empty()).then_some((piece, (files, offset))))
        };
        let len = self.step(hash).ok_or(io::ErrorKind::NotFound)?.len();
        Ok((len, stream::try_unfold((self.clone(), offset), next).boxed()))
    }

    /// Drops all steps but the `named` ones, and those of rounds that have not ended.
    pub fn forget_steps(&self, named: &[Digest], cursors: &Cursors) {
        let is_open = |step: &Step| step.made_in.is_some_and(|round| !cursors.has_ended(round));
        self.0.index.lock().steps.retain(|hash, step| named.contains(hash) || is_open(step));
    }

    pub(super) fn step(&self, hash: Digest) -> Option<Content> {
        self.0.index.lock().steps.get(&hash).map(|step| step.content.clone())
    }

    /// Callers that waited for a fetch share its failure. With a silent peer each fetch takes seconds to fail, and hundreds
    /// of sites would otherwise wait for one each, in a row.
    async fn fetch_step(self, hash: Digest) -> io::Result<()> {
        let asked_at = Instant::now();
        self.until_made(hash).await;
        let mut failed_at = self.turn(hash, Work::Restore).await;
        if self.step(hash).is_some() {
            return Ok(());
        } else if *failed_at > Some(asked_at) {
            return Err(io::Error::other("no peer has sent the step"));
        }
        let destination = ToDraft { files: &self, file: OnceCell::new() };
        self.fetch_from_replicas(hash, &destination)
            .await
            .inspect_err(|_| *failed_at = Some(Instant::now()))?;
        let (_, file) = destination.file.into_inner().expect("a fetch has asked what is missing");
        let step = Step { content: file.unfinished()?, made_in: None, _room: None };
        self.0.index.lock().steps.insert(hash, step);
        Ok(())
    }
}

impl Destination for ToDraft<'_> {
    async fn missing(&self, manifest: &Manifest) -> io::Result<ChunkSet> {
        let begin = async || {
            let file = self.files.create(manifest.chunking().object_bytes(), |_, _| None).await?;
            io::Result::Ok((manifest.clone().into(), file))
        };
        Ok(self.file.get_or_try_init(begin).await?.1.missing())
    }

    async fn put(&self, chunk: usize, bytes: Bytes) -> io::Result<()> {
        let (manifest, file) = self.file.get().expect("it has begun");
        let (manifest, copy) = (manifest.clone(), bytes.clone());
        blocking(move || manifest.check(chunk, &copy)).await?;
        file.put(chunk, bytes).await
    }
}
