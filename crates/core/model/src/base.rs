//! The version that a site trains on. It may be far larger than memory, so it is only ever read in pieces.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use bytes::Bytes;
use wardround_plan::Tensors;

use crate::{Header, Layout, Model, ModelError, ReadRange, Tensor};

/// Bytes that never change, in memory or in a file.
pub trait Stored: Send + Sync {
    fn size(&self) -> u64;

    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Gives a range to `visit`, in pieces whose length every number format divides.
    fn visit(&self, range: Range<u64>, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let mut room = vec![0; PIECE_BYTES.min(range.end.saturating_sub(range.start)) as usize];
        for start in range.clone().step_by(PIECE_BYTES as usize) {
            let piece = &mut room[..PIECE_BYTES.min(range.end - start) as usize];
            self.read_at(start, piece)?;
            visit(piece);
        }
        Ok(())
    }
}

/// A stored safetensors file. Like a [`Model`], it may be a view that lists only some of its tensors.
#[derive(Clone)]
pub struct Base {
    file: Arc<dyn Stored>,
    layout: Layout,
    /// Where each tensor lies in the file, in layout order.
    ranges: Vec<Range<u64>>,
    left_out: Vec<(String, Range<u64>)>,
    failure: Arc<OnceLock<String>>,
}

/// Why a stored file is not a model.
#[derive(Debug, thiserror::Error)]
pub enum BaseError {
    #[error(transparent)]
    Malformed(#[from] ModelError),
    #[error(transparent)]
    Unreadable(#[from] io::Error),
}

/// A piece stays in a core's cache.
const PIECE_BYTES: u64 = 1 << 17;

impl Base {
    /// Reads the header, and checks it against the file's length.
    pub fn open(file: Arc<dyn Stored>) -> Result<Self, BaseError> {
        let Header { layout, ranges, .. } = Header::read(&mut &*file, file.size() as usize)?;
        let ranges = ranges.into_iter().map(|range| range.start as u64..range.end as u64).collect();
        Ok(Self { file, layout, ranges, left_out: Vec::new(), failure: Arc::default() })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The whole file.
    pub fn file(&self) -> &Arc<dyn Stored> {
        &self.file
    }

    /// Each tensor with its place in the file, in layout order.
    pub fn tensors(&self) -> impl Iterator<Item = (&Tensor, Range<u64>)> {
        self.layout.tensors().iter().zip(self.ranges.iter().cloned())
    }

    /// A view of the same file with only the tensors that are `wanted`.
    pub fn only(self, wanted: impl Fn(&Tensor) -> bool) -> Self {
        let Self { file, layout, ranges, mut left_out, failure } = self;
        let (kept, others): (Vec<_>, Vec<_>) =
            layout.tensors().iter().zip(ranges).partition(|(tensor, _)| wanted(tensor));
        left_out.extend(others.into_iter().map(|(tensor, range)| (tensor.name.clone(), range)));
        let ranges = kept.into_iter().map(|(_, range)| range).collect();
        Self { file, layout: layout.only(wanted), ranges, left_out, failure }
    }

    /// The names and places of the file's tensors that are not in this view.
    pub fn left_out(&self) -> &[(String, Range<u64>)] {
        &self.left_out
    }

    /// Reads the tensors of this view into a model of their own.
    pub fn load(&self) -> Result<Model, BaseError> {
        let read = |(tensor, range): (&Tensor, Range<u64>)| {
            Ok((tensor.clone(), ReadRange::read(&mut &*self.file, range.start as usize..range.end as usize)?))
        };
        Ok(Model::from_tensors(self.tensors().map(read).collect::<Result<Vec<_>, BaseError>>()?)?)
    }

    /// The same, but the tensors of `other` replace those of the same name. `None` if one of them does not fit.
    pub fn with_tensors_of(self, other: &Model) -> Option<Self> {
        let patch = |(tensor, values): (&Tensor, &[u8])| {
            let index =
                self.layout.position(&tensor.name).filter(|&it| self.layout.tensors()[it] == *tensor)?;
            Some((self.ranges[index].start, other.bytes().slice_ref(values)))
        };
        let patches = other.tensors().map(patch).collect::<Option<_>>()?;
        Some(Self { file: Arc::new(Patched { under: self.file, patches }), ..self })
    }

    /// [`Tensors::read`] cannot fail, and gives zeros for what it cannot read. So call this before using its results.
    pub fn check_reads(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |error| Err(io::Error::other(error.clone())))
    }
}

impl From<Model> for Base {
    fn from(model: Model) -> Self {
        let whole = Self::open(Arc::new(model.bytes().clone())).expect("the file was parsed before");
        whole.only(|tensor| model.layout().position(&tensor.name).is_some())
    }
}

/// The weights of the tensors in this view. See [`Base::check_reads`].
impl Tensors for Base {
    fn read(&self, tensor: usize, first: usize, mut values: &mut [f64]) {
        let dtype = self.layout.tensors()[tensor].dtype;
        let start = self.ranges[tensor].start + (first * dtype.size()) as u64;
        let read = self.file.visit(start..start + (values.len() * dtype.size()) as u64, &mut |bytes| {
            dtype.read(bytes, values.split_off_mut(..bytes.len() / dtype.size()).unwrap_or_default());
        });
        if let Err(error) = read {
            values.fill(0.0);
            _ = self.failure.set(error.to_string());
        }
    }
}

impl fmt::Debug for Base {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Base").field("layout", &self.layout).finish_non_exhaustive()
    }
}

impl Stored for Bytes {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

impl<T: Stored + ?Sized> Stored for Arc<T> {
    fn size(&self) -> u64 {
        T::size(self)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        T::read_at(self, offset, buffer)
    }
}

/// The whole file, whatever the view.
impl Stored for Base {
    fn size(&self) -> u64 {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }
}

impl ReadRange for &dyn Stored {
    type Error = BaseError;

    fn read(&mut self, range: Range<usize>) -> Result<Vec<u8>, BaseError> {
        let mut bytes = vec![0; range.len()];
        self.read_at(range.start as u64, &mut bytes)?;
        Ok(bytes)
    }
}

/// A file with other bytes at some offsets.
struct Patched {
    under: Arc<dyn Stored>,
    patches: Vec<(u64, Bytes)>,
}

impl Stored for Patched {
    fn size(&self) -> u64 {
        self.under.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.under.read_at(offset, buffer)?;
        for (at, patch) in &self.patches {
            let (start, end) = (offset.max(*at), (offset + buffer.len() as u64).min(at + patch.size()));
            if start < end {
                patch.read_at(start - at, &mut buffer[(start - offset) as usize..(end - offset) as usize])?;
            }
        }
        Ok(())
    }
}
