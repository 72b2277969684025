//! Looks into a model on the disk, a few chunks at a time.

use std::io;
use std::ops::Range;

use wardround_chunks::{Chunking, Error};
use wardround_identity::Digest;
use wardround_model::{Header, Layout, Model, ModelError, ReadRange};
use wardround_net::blocking;
use wardround_protocol::Version;

use super::{Files, MOST_SERVED_FROM_MEMORY};

/// Every call blocks.
pub struct ModelFile {
    chunking: Chunking,
    read_chunk: Box<dyn Fn(usize) -> Result<Vec<u8>, Error> + Send>,
    /// The chunk that was read last, which may hold many small tensors.
    last: Option<(usize, Vec<u8>)>,
}

#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Unreadable(#[from] Error),
}

impl Files {
    /// The layout of a study's newest version. A long model is not loaded for that.
    pub async fn layout(&self, study: Digest, newest: Version) -> io::Result<Layout> {
        if newest.bytes <= MOST_SERVED_FROM_MEMORY {
            let model = Model::parse(self.load(study, newest.hash).await?).map_err(io::Error::other)?;
            return Ok(model.layout().clone());
        }
        let mut file = self.model_file(newest.hash).await?;
        blocking(move || Ok(file.header().map_err(io::Error::other)?.layout().clone())).await
    }

    /// A model on this node's disk. It is checked first, and restored if it is missing or damaged.
    pub async fn model_file(&self, hash: Digest) -> io::Result<ModelFile> {
        self.is_sound(hash).await;
        let object = self.open_or_restore(hash).await?;
        Ok(ModelFile::new(object.chunking(), move |chunk| object.chunk(chunk)))
    }
}

impl ModelFile {
    pub fn header(&mut self) -> Result<Header, Unusable> {
        Header::read(self, self.chunking.object_bytes() as usize)
    }

    pub(super) fn new(
        chunking: Chunking,
        read: impl Fn(usize) -> Result<Vec<u8>, Error> + Send + 'static,
    ) -> Self {
        Self { chunking, read_chunk: Box::new(read), last: None }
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
                _ => (self.read_chunk)(at / size)?,
            };
            bytes.extend_from_slice(&chunk[at % size..size.min(at % size + range.end - at)]);
            self.last = Some((at / size, chunk));
        }
        Ok(bytes)
    }
}
