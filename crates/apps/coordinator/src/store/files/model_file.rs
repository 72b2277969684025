//! Looks into a model on the disk, a few chunks at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use wardround_chunks::{Chunking, Error};
use wardround_identity::Digest;
use wardround_model::{Header, ModelError, ReadRange};
use wardround_net::blocking;

use super::Files;

/// Every call blocks. Clones are cheap, and can read side by side.
#[derive(Clone)]
pub struct ModelFile {
    chunking: Chunking,
    read_chunk: Arc<ReadChunk>,
    /// The chunk of which a part was read last. It may hold many small tensors.
    last: Option<(usize, Arc<Vec<u8>>)>,
}

/// Fills a buffer with the chunk of this number, and checks it.
type ReadChunk = dyn Fn(usize, &mut [u8]) -> Result<(), Error> + Send + Sync;

#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Unreadable(#[from] Error),
}

impl Files {
    /// A file on this node's disk, where it is put first if it is missing. If a chunk turns out to be damaged, the next call
    /// restores it.
    pub async fn reader(&self, hash: Digest) -> io::Result<ModelFile> {
        let (object, files) = (self.open_or_restore(hash).await?, self.clone());
        Ok(ModelFile::new(object.chunking(), move |chunk, bytes| {
            let read = object.read_chunk(chunk, bytes).map_err(io::Error::from);
            read.inspect_err(|error| files.strike(hash, error)).map_err(Error::Source)
        }))
    }

    /// Like [`Self::reader`], with the model's header.
    pub async fn model(&self, hash: Digest) -> io::Result<(ModelFile, Header)> {
        let open = async || {
            let (mut file, files) = (self.reader(hash).await?, self.clone());
            io::Result::Ok(blocking(move || files.0.headers.of(&mut file).map(|header| (file, header))).await)
        };
        match open().await? {
            Err(Unusable::Unreadable(_)) => open().await?.map_err(io::Error::other),
            opened => opened.map_err(io::Error::other),
        }
    }

    /// A model on this node's disk. It is checked first, and restored if it is missing or damaged.
    pub async fn model_file(&self, hash: Digest) -> io::Result<ModelFile> {
        self.is_sound(hash).await;
        self.reader(hash).await
    }
}

impl ModelFile {
    pub fn len(&self) -> usize {
        self.chunking.object_bytes() as usize
    }

    pub fn header(&mut self) -> Result<Header, Unusable> {
        Header::read(self, self.len())
    }

    pub(super) fn new(
        chunking: Chunking,
        read: impl Fn(usize, &mut [u8]) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Self {
        Self { chunking, read_chunk: Arc::new(read), last: None }
    }

    fn chunk(&mut self, number: usize) -> Result<&[u8], Error> {
        let (known, mut chunk) = self.last.take().unzip();
        if known != Some(number) {
            let mut bytes = chunk.and_then(Arc::into_inner).unwrap_or_default();
            bytes.resize(self.chunking.len_of(number), 0);
            (self.read_chunk)(number, &mut bytes)?;
            chunk = Some(bytes.into());
        }
        Ok(&self.last.insert((number, chunk.unwrap_or_default())).1)
    }
}

impl ReadRange for ModelFile {
    type Error = Unusable;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, Unusable> {
        let mut bytes = vec![0; range.len()];
        self.read_into(range.start, &mut bytes).map(|()| bytes)
    }

    fn read_into(&mut self, mut at: usize, mut buffer: &mut [u8]) -> Result<(), Unusable> {
        while !buffer.is_empty() {
            let number = at / self.chunking.chunk_bytes() as usize;
            let whole = self.chunking.range_of(number);
            if !whole.contains(&at) {
                return Err(Error::Missing(number).into());
            }
            let (part, rest) = buffer.split_at_mut(buffer.len().min(whole.end - at));
            if part.len() == whole.len() && self.last.as_ref().is_none_or(|(last, _)| *last != number) {
                (self.read_chunk)(number, part)?;
            } else {
                part.copy_from_slice(&self.chunk(number)?[at - whole.start..][..part.len()]);
            }
            (at, buffer) = (at + part.len(), rest);
        }
        Ok(())
    }
}
