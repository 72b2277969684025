//! Reading a file, whole or a chunk at a time. Every chunk from the disk is checked, and a damaged file is struck off, so
//! that it is restored.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use tracing::{info, warn};
use wardround_chunks::{Error, Manifest, Object};
use wardround_identity::Digest;
use wardround_net::blocking;

use super::{Files, Work, is_shortage};
use crate::chunk_transfer::{self, CHUNKS_IN_FLIGHT, Pieces, Source};

/// The bytes of one file, wherever this node has them.
#[derive(Clone)]
pub enum Content {
    InMemory(Arc<Manifest>, Bytes),
    /// It can still be read after the file's removal.
    OnDisk(Files, Arc<Object>),
}

/// A longer model is not put in memory just to be served.
pub const MOST_SERVED_FROM_MEMORY: u64 = 128 << 20;
const PIECE_BYTES: usize = 256 << 10;

impl Content {
    pub async fn of(bytes: Bytes) -> io::Result<Self> {
        let chunking = chunk_transfer::chunking(bytes.len() as u64)?;
        let hash = move || Self::InMemory(Manifest::of_bytes(chunking, &bytes).into(), bytes);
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
            Self::InMemory(manifest, _) => manifest,
            Self::OnDisk(_, object) => object.manifest(),
        }
    }

    async fn chunk(self, chunk: usize) -> io::Result<Bytes> {
        match self {
            Self::InMemory(manifest, bytes) => Ok(bytes.slice(manifest.chunking().range_of(chunk))),
            Self::OnDisk(files, object) => {
                let hash = object.hash();
                let read = blocking(move || object.chunk(chunk)).await.map_err(io::Error::from);
                read.map(Bytes::from).inspect_err(|error| files.strike(hash, error))
            }
        }
    }
}

impl Files {
    /// Loads a whole file from memory, from disk, or else from a peer.
    ///
    /// Callers that waited for a fetch share its failure. With a silent peer each fetch takes seconds to fail, and
    /// hundreds of sites would otherwise wait for one each, in a row.
    pub async fn load(&self, study: Digest, hash: Digest) -> io::Result<Bytes> {
        if let Some(bytes) = self.0.cache.get(hash) {
            return Ok(bytes);
        }
        let asked_at = Instant::now();
        let mut failed_at = self.turn(hash, Work::Fetch).await;
        let bytes = match self.load_local(hash).await {
            Some(bytes) => bytes,
            None if *failed_at > Some(asked_at) => return Err(io::Error::other("no peer has sent the file")),
            None => self.fetch_into_memory(hash).await.inspect_err(|_| *failed_at = Some(Instant::now()))?,
        };
        self.0.cache.insert(study, hash, bytes.clone());
        Ok(bytes)
    }

    /// A file's bytes from `offset` on. A file that is missing or damaged is restored on the way.
    ///
    /// The first piece is read at once, so that a caller hears of most trouble before it begins to answer.
    pub async fn stream(&self, hash: Digest, offset: u64) -> io::Result<Pieces> {
        let next = async |files: Self, hash, offset| {
            let piece = files.piece(hash, offset).await?;
            let offset = offset + piece.len() as u64;
            io::Result::Ok((!piece.is_empty()).then_some((piece, (files, offset))))
        };
        let Some((first, state)) = next(self.clone(), hash, offset).await? else {
            return Ok(stream::empty().boxed());
        };
        let rest = stream::try_unfold(state, move |(files, offset)| next(files, hash, offset));
        Ok(stream::iter([Ok(first)]).chain(rest).boxed())
    }

    /// A range of a file that has just been loaded, and is never stored. It breaks off if the file leaves the cache.
    pub fn stream_from_memory(&self, hash: Digest, range: Range<u64>) -> Pieces {
        let (files, end) = (self.clone(), range.end as usize);
        let piece = move |start: u64| {
            let bytes = files.0.cache.peek(hash).ok_or(io::ErrorKind::NotFound)?;
            Ok(bytes.slice(start as usize..end.min(start as usize + PIECE_BYTES)))
        };
        stream::iter(range.step_by(PIECE_BYTES).map(piece)).boxed()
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
        let in_memory = self.0.cache.peek(hash);
        // The disk has the manifest ready, which a long file in memory would have to be hashed for.
        let is_long = |bytes: &Bytes| bytes.len() as u64 > MOST_SERVED_FROM_MEMORY;
        if let Some(bytes) = in_memory.filter(|bytes| !is_long(bytes) || !self.has(hash)) {
            return Content::of(bytes).await.ok();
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

    /// Some bytes from `offset` on, or none at the end. The cache is asked each time, so that a slow reader keeps no file
    /// in memory or open.
    async fn piece(&self, hash: Digest, offset: u64) -> io::Result<Bytes> {
        if let Some(bytes) = self.0.cache.peek(hash) {
            let start = bytes.len().min(offset as usize);
            return Ok(bytes.slice(start..bytes.len().min(start + PIECE_BYTES)));
        }
        let mut may_try_again = true;
        loop {
            let opened = self.open_or_restore(hash).await?;
            if offset >= opened.chunking().object_bytes() {
                return Ok(Bytes::new());
            }
            let chunk = (offset / opened.chunking().chunk_bytes()) as usize;
            let Range { start, .. } = opened.chunking().bytes_of(chunk);
            match Content::OnDisk(self.clone(), opened).chunk(chunk).await {
                Ok(bytes) => return Ok(bytes.slice((offset - start) as usize..)),
                Err(error) if !may_try_again => return Err(error),
                Err(_) => may_try_again = false,
            }
        }
    }

    pub(super) async fn open_or_restore(&self, hash: Digest) -> io::Result<Arc<Object>> {
        if let Some(object) = self.object(hash).await {
            return Ok(object);
        }
        self.restore(hash).await?;
        self.object(hash).await.ok_or_else(|| io::Error::other("the file cannot be read just now"))
    }

    async fn load_local(&self, hash: Digest) -> Option<Bytes> {
        match self.0.cache.get(hash) {
            Some(bytes) => Some(bytes),
            None => self.read(hash).await,
        }
    }

    pub(super) async fn read(&self, hash: Digest) -> Option<Bytes> {
        let content = Content::OnDisk(self.clone(), self.object(hash).await?);
        let whole = Vec::with_capacity(content.len() as usize);
        let append = async |mut whole: Vec<u8>, piece: Bytes| {
            whole.extend_from_slice(&piece);
            Ok(whole)
        };
        content.pieces().try_fold(whole, append).await.ok().map(Bytes::from)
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
                // An operator puts a lost version back as an ordinary file.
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
        if is_shortage(error) {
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
