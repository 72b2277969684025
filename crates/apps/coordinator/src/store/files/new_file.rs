//! A file that is made on this node a chunk at a time, and whose hash may be known only at its end.

use std::collections::BTreeMap;
use std::future::ready;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tracing::warn;
use wardround_chunks::{ChunkStore, Chunking, Draft, Error, check_room};
use wardround_identity::Digest;
use wardround_model::StepError;
use wardround_net::blocking;

use super::{Content, Files, ModelFile, mismatch};
use crate::peers::FileLabel;
use crate::peers::chunk_transfer::{self, ChunkSet, Pieces, Reader};
use crate::resources::buffers::{Buffer, Buffers};

/// If it is dropped, it is soon erased.
pub struct NewFile {
    files: Files,
    /// It is taken when the file is finished.
    draft: Option<Arc<Draft>>,
    /// How many of its first chunks a stream has filled.
    arrived: watch::Sender<usize>,
}

/// Some whole chunks of a new file, with the work that makes their bytes. That may block.
pub struct Fill {
    pub(super) range: Range<usize>,
    work: Box<FillBuffer>,
}

/// Overwrites all of a buffer.
type FillBuffer = dyn FnOnce(&mut [u8]) -> Result<(), StepError> + Send;

/// How many chunks one thread makes and writes at a time.
pub const CHUNKS_PER_FILL: usize = 8;
const PREFIX: &str = "new-";
/// How many threads make and write one file.
pub(super) const FILLS_AT_ONCE: usize = 8;

/// A number that no draft of a new file has in this store.
pub(super) fn next_number(store: &ChunkStore) -> u64 {
    let numbers =
        store.drafts().into_iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse::<u32>().ok());
    numbers.max().map_or(0, |last| u64::from(last) + 1)
}

/// A file's chunks, in runs of as many as a fill has.
pub(super) fn runs_of(chunking: Chunking) -> impl Iterator<Item = Range<usize>> + use<> {
    (0..chunking.chunks())
        .step_by(CHUNKS_PER_FILL)
        .map(move |first| first..chunking.chunks().min(first + CHUNKS_PER_FILL))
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
        Ok(NewFile { files: self.clone(), draft: Some(draft.into()), arrived: watch::Sender::new(0) })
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
        let buffers = Buffers::default();
        let filling = fills.map(|fill| file.fill(fill, buffers.take()));
        filling.buffer_unordered(FILLS_AT_ONCE).boxed().try_collect::<()>().await?;
        Ok(file)
    }

    /// A new file with all the bytes from a stream. It fails unless they have this hash.
    pub async fn create_from(&self, hash: Digest, len: u64, pieces: Pieces) -> io::Result<NewFile> {
        let file = self.new_file_like_newest(len).await?;
        file.fill_from(hash, pieces).await.map(|()| file)
    }

    /// An empty file, which will share chunks with the newest file of its length.
    pub async fn new_file_like_newest(&self, len: u64) -> io::Result<NewFile> {
        self.create(len, ChunkStore::newest_like).await
    }
}

impl Fill {
    pub fn new(
        range: Range<usize>,
        work: impl FnOnce(&mut [u8]) -> Result<(), StepError> + Send + 'static,
    ) -> Self {
        Self { range, work: Box::new(work) }
    }

    /// Makes the bytes in new memory.
    pub(super) fn into_bytes(self) -> io::Result<Bytes> {
        let mut bytes = vec![0; self.range.len()];
        (self.work)(&mut bytes).map_err(io::Error::other)?;
        Ok(bytes.into())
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

    /// Takes all its bytes from a stream. It fails unless they have this hash.
    pub async fn fill_from(&self, hash: Digest, pieces: Pieces) -> io::Result<()> {
        let mut rest = Reader::new(pieces);
        self.fill_while_they_come(&mut rest).await?;
        if *self.arrived.borrow() < self.chunking().chunks() {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "its bytes end early"));
        }
        if rest.has_ended().await? && self.hash().await? == hash { Ok(()) } else { Err(mismatch()) }
    }

    /// Takes its bytes from a stream, which may end after any [run](runs_of) of chunks.
    pub(super) async fn fill_while_they_come(&self, rest: &mut Reader) -> io::Result<()> {
        let (chunking, buffers) = (self.chunking(), &Buffers::default());
        let runs = stream::try_unfold((rest, runs_of(chunking)), move |(rest, mut runs)| async move {
            let Some(run) = runs.next() else { return Ok(None) };
            let len = run.clone().map(|chunk| chunking.len_of(chunk)).sum();
            if len > 0 && rest.has_ended().await? {
                return Ok(None);
            }
            let mut buffer = buffers.take();
            rest.take_into(len, &mut buffer.bytes).await?;
            io::Result::Ok(Some(((run, buffer), (rest, runs))))
        });
        let write = |(run, buffer): (Range<usize>, Buffer)| async move {
            self.write(run.start, move || Ok(buffer)).await.map(|()| run)
        };
        let (mut written, mut arrived) = (BTreeMap::new(), 0);
        let note = |run: Range<usize>| {
            written.insert(run.start, run.end);
            while let Some(end) = written.remove(&arrived) {
                arrived = end;
            }
            self.arrived.send_replace(arrived);
            ready(Ok(()))
        };
        runs.map_ok(write).try_buffer_unordered(FILLS_AT_ONCE).boxed().try_for_each(note).await
    }

    pub(super) fn arrived(&self) -> watch::Receiver<usize> {
        self.arrived.subscribe()
    }

    /// It is `None` while a chunk is still being written.
    pub(super) fn into_draft(mut self) -> Option<Draft> {
        self.draft.take().and_then(Arc::into_inner)
    }

    pub(super) fn missing(&self) -> ChunkSet {
        self.draft().missing().into_iter().collect()
    }

    /// The whole file, without making it durable. It is erased some time after the last clone has been dropped.
    pub(super) fn unfinished(self) -> io::Result<Content> {
        Ok(Content::Unfinished(self.draft().manifest()?.into(), self.draft()))
    }

    async fn fill(&self, fill: Fill, mut buffer: Buffer) -> io::Result<()> {
        let first = fill.range.start / self.chunking().chunk_bytes() as usize;
        let make = move || {
            buffer.bytes.resize(fill.range.len(), 0);
            (fill.work)(&mut buffer.bytes).map(|()| buffer)
        };
        self.write(first, make).await
    }

    /// Writes the chunks that `make` gives, from the `first` on.
    async fn write(
        &self,
        first: usize,
        make: impl FnOnce() -> Result<Buffer, StepError> + Send + 'static,
    ) -> io::Result<()> {
        let (files, draft) = (self.files.clone(), self.draft());
        let write = move |_: &ChunkStore| {
            let buffer = make().map_err(|error| Error::Source(io::Error::other(error)))?;
            check_room(&files.0.disk, draft.chunking().object_bytes())?;
            match buffer.as_ref() {
                [] => draft.put(first, &[]),
                bytes => draft.put_run(first, bytes),
            }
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
        ModelFile::new(self.chunking(), move |chunk, bytes| {
            draft.chunk(chunk).map(|it| bytes.copy_from_slice(&it))
        })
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

    pub(super) fn draft(&self) -> Arc<Draft> {
        self.draft.clone().expect("only `finish` takes it")
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        self.files.0.changes.send_replace(());
    }
}
