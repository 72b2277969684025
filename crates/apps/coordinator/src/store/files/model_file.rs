//! Looks into a model on the disk, a few chunks at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use wardround_chunks::{Chunking, Error};
use wardround_identity::Digest;
use wardround_model::{Header, ModelError, ReadRange};
use wardround_net::blocking;

use super::Files;

/// Every call blocks. Clones are cheap, and can read side by side.
#[derive(Clone)]
pub struct ModelFile {
    chunking: Chunking,
    read_chunk: Arc<dyn Fn(usize) -> Result<Vec<u8>, Error> + Send + Sync>,
    /// The chunk that was read last, which may hold many small tensors.
    last: Option<(usize, Bytes)>,
}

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
        Ok(ModelFile::new(object.chunking(), move |chunk| {
            let read = object.chunk(chunk).map_err(io::Error::from);
            read.inspect_err(|error| files.strike(hash, error)).map_err(Error::Source)
        }))
    }

    /// Like [`Self::reader`], with the model's header.
    pub async fn model(&self, hash: Digest) -> io::Result<(ModelFile, Header)> {
        let open = async || {
            let mut file = self.reader(hash).await?;
            io::Result::Ok(blocking(move || file.header().map(|header| (file, header))).await)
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
        read: impl Fn(usize) -> Result<Vec<u8>, Error> + Send + Sync + 'static,
    ) -> Self {
        Self { chunking, read_chunk: Arc::new(read), last: None }
    }
}

impl ReadRange for ModelFile {
    type Error = Unusable;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, Unusable> {
        let mut bytes = Vec::with_capacity(range.len());
        while bytes.len() < range.len() {
            let (at, size) = (range.start + bytes.len(), self.chunking.chunk_bytes() as usize);
            let chunk = match self.last.take() {
                Some((number, chunk)) if number == at / size => chunk,
                _ => (self.read_chunk)(at / size)?.into(),
            };
            bytes.extend_from_slice(&chunk[at % size..size.min(at % size + range.end - at)]);
            self.last = Some((at / size, chunk));
        }
        Ok(bytes)
    }
}
