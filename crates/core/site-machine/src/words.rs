//! An upload's masked words. A plan can make them many times as long as the model, so only short ones are held whole.
//!
//! They are made once, a window at a time, to be hashed and spooled. Whoever sends them reads the spool. Without one, any
//! rows can be masked again from the update, and give the same bytes.

use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use wardround_identity::Digest;
use wardround_model::Stored;
use wardround_protocol::UploadFormat;

use crate::body::in_parallel;

/// What can mask any rows of one upload, and gives the same bytes each time.
pub(crate) trait Source: Send + Sync {
    fn format(&self) -> &UploadFormat;

    /// Fills `bytes` with the masked words of these rows.
    fn mask(&self, rows: Range<usize>, bytes: &mut [u8]) -> io::Result<()>;
}

/// A file that takes an upload's words as they are made.
pub trait Spool: Stored {
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
}

/// Where a [`MaskJob`](crate::MaskJob) leaves its words.
pub struct Keeping {
    pub spool: Option<Arc<dyn Spool>>,
    /// Words of up to this many bytes also stay in memory. Longer ones are made in windows of this size.
    pub most_in_memory: u64,
}

/// The words of an upload that the site has signed. Reading them may block.
#[derive(Clone)]
pub struct MaskedWords {
    size: u64,
    kept: Option<Arc<dyn Stored>>,
    source: Option<Arc<dyn Source>>,
}

impl Default for Keeping {
    fn default() -> Self {
        Self { spool: None, most_in_memory: 8 << 20 }
    }
}

impl MaskedWords {
    /// About so many bytes from `offset` on, which is before their end.
    pub fn piece_at(&self, offset: u64, about_bytes: u64) -> io::Result<Bytes> {
        let mut failure = io::Error::other("the site no longer has the words of its upload");
        if let Some(kept) = &self.kept {
            let mut bytes = vec![0; about_bytes.min(self.size - offset) as usize];
            match kept.read_at(offset, &mut bytes) {
                Ok(()) => return Ok(bytes.into()),
                Err(error) => failure = error,
            }
        }
        let source = self.source.as_ref().ok_or(failure)?;
        let rows = source.format().rows_with(offset..self.size.min(offset + about_bytes));
        let place = source.format().bytes_of(rows.clone());
        let mut bytes = vec![0; (place.end - place.start) as usize];
        source.mask(rows, &mut bytes)?;
        Ok(Bytes::from(bytes).slice((offset - place.start) as usize..))
    }

    /// The same words, made from the update if the site still has it. That is for when the spool may have been spoiled.
    pub fn without_spool(self) -> Self {
        Self { kept: self.kept.filter(|_| self.source.is_none()), ..self }
    }

    /// The same words, which keep the update in memory only if they are nowhere else.
    pub(crate) fn without_update(self) -> Self {
        Self { source: self.source.filter(|_| self.kept.is_none()), ..self }
    }

    /// The first `size` bytes of a file.
    pub(crate) fn in_file(file: Arc<dyn Stored>, size: u64) -> Self {
        Self { size, kept: Some(file), source: None }
    }

    /// Masks each window while the one before is hashed and spooled. A spool that fails is left behind.
    pub(crate) fn make(source: Arc<dyn Source>, keeping: Keeping) -> io::Result<(Self, Digest)> {
        let (Keeping { mut spool, most_in_memory }, format) = (keeping, source.format());
        let (mut hasher, mut done, mut next) = (blake3::Hasher::new(), Vec::new(), Vec::new());
        let mut keep = |bytes: &[u8]| {
            let write = || spool.take_if(|spool| spool.append(bytes).is_err());
            both(bytes.len(), || _ = hasher.update(bytes), write);
        };
        for rows in format.split(format.rows(), most_in_memory.saturating_add(1)) {
            let place = format.bytes_of(rows.clone());
            next.resize((place.end - place.start) as usize, 0);
            let mask = || in_parallel(format, rows, &mut next, |rows, bytes| source.mask(rows, bytes));
            both(done.len(), || keep(&done), mask).1?;
            mem::swap(&mut done, &mut next);
        }
        keep(&done);
        let size = format.word_bytes();
        let kept = if size <= most_in_memory {
            Some(Arc::new(Bytes::from(done)) as _)
        } else {
            spool.map(|it| it as _)
        };
        Ok((Self { size, kept, source: Some(source) }, hasher.finalize().into()))
    }
}

impl Stored for MaskedWords {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.size.saturating_sub(offset).min(buffer.len() as u64) {
            0 => Bytes::new().read_at(0, buffer),
            len => self.piece_at(offset, len)?.read_at(0, buffer),
        }
    }
}

/// Runs two jobs side by side, if their work on so many bytes repays another thread.
fn both<A: Send, B: Send>(
    bytes: usize,
    a: impl FnOnce() -> A + Send,
    b: impl FnOnce() -> B + Send,
) -> (A, B) {
    if bytes < 1 << 20 { (a(), b()) } else { rayon::join(a, b) }
}
