//! A file that is made on this node a chunk at a time, and whose hash may be known only at its end.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tracing::warn;
use wardround_chunks::{ChunkStore, Chunking, Draft, Error, check_room};
use wardround_identity::Digest;
use wardround_model::StepError;
use wardround_net::blocking;

use super::{Content, Files, ModelFile, mismatch};
use crate::peers::FileLabel;
use crate::peers::chunk_transfer::{self, CHUNKS_IN_FLIGHT, ChunkSet, Pieces, Reader};

/// If it is dropped, it is soon erased.
pub struct NewFile {
    files: Files,
    /// It is taken when the file is finished.
    draft: Option<Arc<Draft>>,
}

/// Some whole chunks of a new file, with the work that makes their bytes. That may block.
pub struct Fill {
    pub(super) range: Range<usize>,
    pub(super) bytes: Box<dyn FnOnce() -> io::Result<Vec<u8>> + Send>,
}

const PREFIX: &str = "new-";
/// How many threads make and write one file.
pub(super) const FILLS_AT_ONCE: usize = 8;

/// A number that no draft of a new file has in this store.
pub(super) fn next_number(store: &ChunkStore) -> u64 {
    let numbers =
        store.drafts().into_iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse::<u32>().ok());
    numbers.max().map_or(0, |last| u64::from(last) + 1)
}

impl Files {
    /// `like` picks a stored file. The new one stores only the chunks in which it differs from that.
    pub(super) async fn create(
        &self,
        len: u64,
        like: impl FnOnce(&ChunkStore, Chunking) -> Option<Digest> + Send + 'static,
    ) -> io::Result<NewFile> {
        let chunking = chunk_transfer::chunking(len)?;
        let name = format!("{PREFIX}{}", self.0.new_files.fetch_add(1, Relaxed));
        let draft = self.change(move |store| store.draft(&name, chunking, like(store, chunking))).await?;
        Ok(NewFile { files: self.clone(), draft: Some(draft.into()) })
    }

    /// Sees to it that new files can share the first `bytes` of this one.
    ///
    /// A study's first model may share only some of its frozen tensors with another study's. Its versions could then not
    /// share the others, so it is stored once more, whole.
    pub async fn let_others_share(&self, hash: Digest, bytes: u64) {
        let store = self.0.store.clone();
        if !blocking(move || store.hides_chunks(hash, bytes)).await {
            return;
        }
        let storing = self.in_disk_turn(hash, async move |files| {
            files.change(move |store| store.make_origin(hash)).await?;
            let mut index = files.0.index.lock();
            index.close(hash);
            index.arrivals.remove(&hash);
            Ok(())
        });
        if let Err(error) = storing.await {
            warn!("the next version must store some of its frozen tensors again: {error}");
        }
    }

    /// A new file with these bytes, which shares the chunks that the stored file `like` has too.
    pub async fn create_with(
        &self,
        len: u64,
        like: Option<Digest>,
        fills: BoxStream<'static, Fill>,
    ) -> io::Result<NewFile> {
        let file = self.create(len, move |_, _| like).await?;
        let filling = fills.map(|fill| file.fill(fill));
        filling.buffer_unordered(FILLS_AT_ONCE).boxed().try_collect::<()>().await?;
        Ok(file)
    }

    /// A new file with all the bytes from a stream, which shares chunks with the newest file of its length.
    /// It fails unless they have this hash.
    pub async fn create_from(&self, hash: Digest, len: u64, pieces: Pieces) -> io::Result<NewFile> {
        let file = self.create(len, ChunkStore::newest_like).await?;
        let chunking = file.chunking();
        let chunks = stream::try_unfold((Reader::new(pieces), 0), move |(mut rest, chunk)| async move {
            if chunk < chunking.chunks() {
                Ok(Some(((chunk, rest.take(chunking.len_of(chunk)).await?), (rest, chunk + 1))))
            } else if rest.has_ended().await? {
                Ok(None)
            } else {
                Err(mismatch())
            }
        });
        let putting = chunks.map_ok(|(chunk, bytes)| file.put(chunk, bytes));
        putting.try_buffered(CHUNKS_IN_FLIGHT).boxed().try_collect::<()>().await?;
        if file.hash().await? == hash { Ok(file) } else { Err(mismatch()) }
    }
}

impl Fill {
    pub fn new(
        range: Range<usize>,
        bytes: impl FnOnce() -> Result<Vec<u8>, StepError> + Send + 'static,
    ) -> Self {
        Self { range, bytes: Box::new(|| bytes().map_err(io::Error::other)) }
    }
}

impl NewFile {
    pub fn chunking(&self) -> Chunking {
        self.draft().chunking()
    }

    /// Chunks may come in any order, and several at once.
    pub async fn put(&self, chunk: usize, bytes: Bytes) -> io::Result<()> {
        let (files, draft) = (self.files.clone(), self.draft());
        self.files
            .change(move |_| {
                check_room(&files.0.disk, draft.chunking().object_bytes())?;
                draft.put(chunk, &bytes)
            })
            .await
    }

    pub(super) fn missing(&self) -> ChunkSet {
        self.draft().missing().into_iter().collect()
    }

    /// The whole file, without making it durable. It is erased some time after the last clone has been dropped.
    pub(super) fn unfinished(self) -> io::Result<Content> {
        Ok(Content::Unfinished(self.draft().manifest()?.into(), self.draft()))
    }

    async fn fill(&self, fill: Fill) -> io::Result<()> {
        let (files, draft, chunking) = (self.files.clone(), self.draft(), self.chunking());
        let write = move |_: &ChunkStore| {
            let first = fill.range.start / chunking.chunk_bytes() as usize;
            let bytes = (fill.bytes)().map_err(Error::Source)?;
            check_room(&files.0.disk, chunking.object_bytes())?;
            draft.put_run(first, &bytes)
        };
        self.files.change(write).await
    }

    /// It fails while a chunk is missing.
    pub async fn hash(&self) -> io::Result<Digest> {
        let draft = self.draft();
        Ok(blocking(move || draft.hash()).await?)
    }

    /// Reads the file as a model. Drop that before the file is kept.
    pub fn as_model(&self) -> ModelFile {
        let draft = self.draft();
        ModelFile::new(self.chunking(), move |chunk| draft.chunk(chunk))
    }

    /// Returns once the file is durable. It stays until the round is over, and then if the log names it.
    pub async fn keep(self, study: Digest, round: u64) -> io::Result<(FileLabel, Content)> {
        let label = FileLabel::of_round(self.hash().await?, study, round);
        self.files.promise(label);
        Ok((label, self.finish().await?))
    }

    /// Returns once the file is durable. It stays only if it is promised, or if the log names it.
    pub async fn finish(mut self) -> io::Result<Content> {
        let hash = self.hash().await?;
        let draft = self.draft.take().and_then(Arc::into_inner);
        let draft = draft.ok_or_else(|| io::Error::other("a chunk is still being written"))?;
        let finishing = self.files.in_disk_turn(hash, async move |files| {
            let object = files.change(move |_| draft.finish()).await?;
            // A repair that is under way would go on in the file that this one has replaced.
            files.0.index.lock().arrivals.remove(&hash);
            files.note_stored(hash);
            Ok(Content::OnDisk(files, object.into()))
        });
        finishing.await
    }

    fn draft(&self) -> Arc<Draft> {
        self.draft.clone().expect("only `finish` takes it")
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        self.files.0.changes.send_replace(());
    }
}
