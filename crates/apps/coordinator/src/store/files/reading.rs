//! Reading a file, a chunk at a time. Every chunk from the disk is checked, and a damaged file is struck off, so
//! that it is restored.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tracing::{info, warn};
use wardround_chunks::{Draft, Error, Manifest, Object};
use wardround_disk::Fault;
use wardround_identity::Digest;
use wardround_net::blocking;

use super::Files;
use crate::peers::chunk_transfer::{self, CHUNKS_IN_FLIGHT, Pieces, Source};

/// The bytes of one file, wherever this node has them.
#[derive(Clone)]
pub enum Content {
    /// It has each chunk.
    InMemory(Arc<Manifest>, Arc<[Bytes]>),
    /// It can still be read after the file's removal.
    OnDisk(Files, Arc<Object>),
    /// It is whole, but not durable.
    Unfinished(Arc<Manifest>, Arc<Draft>),
}

/// A stream of a file's bytes. For a quick reader, the next chunk is put in the cache while the last one is sent.
struct Reading {
    files: Files,
    hash: Digest,
    offset: u64,
    /// How many pieces in a row the reader has taken quickly.
    quick_pieces: usize,
    given_at: Instant,
    ahead: Option<JoinHandle<()>>,
}

/// A slower reader gains little, and with hundreds of them its chunk would leave the cache before it was wanted.
const QUICK: Duration = Duration::from_millis(2);
/// A socket's buffer takes the first pieces quickly, however slow its reader is.
const LEAST_QUICK_PIECES: usize = 16;

impl Reading {
    async fn next(mut self) -> io::Result<Option<(Bytes, Self)>> {
        if self.given_at.elapsed() > QUICK {
            // One pause is no sign of a slow link.
            self.quick_pieces /= 2;
        }
        OptionFuture::from(self.ahead.take()).await;
        let piece = self.files.piece(self.hash, self.offset).await?;
        self.offset += piece.len() as u64;
        self.quick_pieces = (self.quick_pieces + 1).min(4 * LEAST_QUICK_PIECES);
        if self.quick_pieces >= LEAST_QUICK_PIECES {
            let (files, hash, offset) = (self.files.clone(), self.hash, self.offset);
            self.ahead = Some(tokio::spawn(async move {
                if let Some(object) = files.object(hash).await {
                    _ = files.piece_of(Content::OnDisk(files.clone(), object), offset).await;
                }
            }));
        }
        self.given_at = Instant::now();
        Ok((!piece.is_empty()).then_some((piece, self)))
    }
}

impl Content {
    /// Every span but the last must be whole chunks.
    pub async fn of_spans(spans: Vec<Bytes>) -> io::Result<Self> {
        let chunking = chunk_transfer::chunking(spans.iter().map(|span| span.len() as u64).sum())?;
        let mut chunks = Vec::new();
        for span in &spans {
            chunks.extend(span.chunks(chunking.chunk_bytes() as usize).map(|chunk| span.slice_ref(chunk)));
        }
        chunks.resize(chunking.chunks(), Bytes::new());
        let hash = move || {
            Self::InMemory(Manifest::of_chunks(chunking, |chunk| &chunks[chunk]).into(), chunks.into())
        };
        Ok(if chunking.chunks() == 1 { hash() } else { blocking(hash).await })
    }

    pub fn len(&self) -> u64 {
        self.manifest().chunking().object_bytes()
    }

    /// All the bytes, in order.
    pub fn pieces(&self) -> Pieces {
        let (content, chunks) = (self.clone(), 0..self.manifest().chunking().chunks());
        stream::iter(chunks).map(move |chunk| content.clone().chunk(chunk)).buffered(CHUNKS_IN_FLIGHT).boxed()
    }
}

impl Source for Content {
    fn manifest(&self) -> &Manifest {
        match self {
            Self::InMemory(manifest, _) | Self::Unfinished(manifest, _) => manifest,
            Self::OnDisk(_, object) => object.manifest(),
        }
    }

    async fn chunk(self, chunk: usize) -> io::Result<Bytes> {
        match self {
            Self::InMemory(_, chunks) => Ok(chunks[chunk].clone()),
            Self::Unfinished(_, draft) => Ok(blocking(move || draft.chunk(chunk)).await?.into()),
            Self::OnDisk(files, object) => {
                let hash = object.hash();
                let read = blocking(move || object.chunk(chunk)).await.map_err(io::Error::from);
                read.map(Bytes::from).inspect_err(|error| files.strike(hash, error))
            }
        }
    }
}

impl Files {
    /// A file's bytes from `offset` on. A file that is missing or damaged is restored on the way.
    ///
    /// The first piece is read at once, so that a caller hears of most trouble before it begins to answer.
    pub async fn stream(&self, hash: Digest, offset: u64) -> io::Result<Pieces> {
        let reading = Reading {
            files: self.clone(),
            hash,
            offset,
            quick_pieces: 0,
            given_at: Instant::now(),
            ahead: None,
        };
        let Some((first, reading)) = reading.next().await? else {
            return Ok(stream::empty().boxed());
        };
        Ok(stream::iter([Ok(first)]).chain(stream::try_unfold(reading, Reading::next)).boxed())
    }

    /// The file on this node's disk, where it is put first if it is missing or known to be damaged.
    pub async fn content(&self, hash: Digest) -> io::Result<Content> {
        Ok(Content::OnDisk(self.clone(), self.open_or_restore(hash).await?))
    }

    /// Like [`Self::content`], but it checks the whole file first.
    pub async fn sound_content(&self, hash: Digest) -> io::Result<Content> {
        self.is_sound(hash).await;
        self.content(hash).await
    }

    /// What this node can give a peer. That includes the good chunks of a damaged file, since the other copies may be
    /// damaged elsewhere.
    pub async fn content_for_peer(&self, hash: Digest) -> Option<Content> {
        if let Some(step) = self.step(hash) {
            return Some(step);
        }
        let object = match self.object(hash).await {
            Some(object) => object,
            None if !self.0.index.lock().damaged.contains(&hash) => return None,
            None => {
                let store = self.0.store.clone();
                blocking(move || store.get(hash)).await.ok()??.into()
            }
        };
        Some(Content::OnDisk(self.clone(), object))
    }

    /// Asks the disk itself.
    pub async fn is_sound(&self, hash: Digest) -> bool {
        self.0.index.lock().close(hash);
        let Some(object) = self.object(hash).await else { return false };
        self.examine(hash, move || object.pieces(0..u64::MAX).try_for_each(|piece| piece.map(drop)))
            .await
            .is_some()
    }

    /// Some bytes from `offset` on, or none at the end. The file is looked for each time, so that a slow reader keeps none open.
    async fn piece(&self, hash: Digest, offset: u64) -> io::Result<Bytes> {
        match self.piece_of(self.content(hash).await?, offset).await {
            Err(_) => self.piece_of(self.content(hash).await?, offset).await,
            read => read,
        }
    }

    pub(super) async fn piece_of(&self, content: Content, offset: u64) -> io::Result<Bytes> {
        if offset >= content.len() {
            return Ok(Bytes::new());
        }
        let size = content.manifest().chunking().chunk_bytes();
        let key = (content.manifest().hash(), (offset / size) as usize);
        let cached = match &content {
            Content::InMemory(_, chunks) => Some(chunks[key.1].clone()),
            _ => self.0.cache.lock().get(key),
        };
        let chunk = match cached {
            Some(chunk) => chunk,
            None => {
                content.chunk(key.1).await.inspect(|chunk| self.0.cache.lock().insert(key, chunk.clone()))?
            }
        };
        Ok(chunk.slice((offset % size) as usize..))
    }

    pub(super) async fn open_or_restore(&self, hash: Digest) -> io::Result<Arc<Object>> {
        if let Some(object) = self.object(hash).await {
            return Ok(object);
        }
        self.restore(hash).await?;
        self.object(hash).await.ok_or_else(|| io::Error::other("the file cannot be read just now"))
    }

    /// Opens a file that is not known to be damaged.
    pub(super) async fn object(&self, hash: Digest) -> Option<Arc<Object>> {
        if let Some(object) = self.0.index.lock().opened(hash) {
            return Some(object);
        }
        let opening = self.in_disk_turn(hash, async move |files| {
            let known = files.0.index.lock().opened(hash);
            if known.is_some() || !files.has(hash) {
                return Ok(known);
            }
            let store = files.0.store.clone();
            let open = move || match store.get(hash) {
                // An operator puts a lost version back as an ordinary file, and a damaged trailer can be worked out.
                Err(damage @ Error::Damaged(_)) => match store.adopt(hash, chunk_transfer::chunking) {
                    Ok(object) => {
                        info!("the model file {hash} was taken into the store");
                        Ok(object)
                    }
                    Err(Error::WrongHash) => Err(damage),
                    Err(error) => Err(error),
                },
                found => found?.ok_or(Error::Missing(0)),
            };
            let object = files.examine(hash, open).await.map(Arc::new);
            object.iter().for_each(|object| files.0.index.lock().note_opened(object.clone()));
            Ok(object)
        });
        opening.await.ok()?
    }

    async fn examine<T: Send + 'static>(
        &self,
        hash: Digest,
        read: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Option<T> {
        blocking(read).await.map_err(|error| self.strike(hash, &error.into())).ok()
    }

    pub(super) fn strike(&self, hash: Digest, error: &io::Error) {
        if Fault::of(error) == Fault::Shortage {
            return warn!("the model file {hash} cannot be read just now: {error}");
        }
        let mut index = self.0.index.lock();
        if index.strike(hash) {
            index.damaged.insert(hash);
            warn!("the model file {hash} is damaged ({error}); it will be fetched from a peer");
            self.0.changes.send_replace(());
        }
    }
}
