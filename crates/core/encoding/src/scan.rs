//! Goes through one tensor of an update beside the model that it was trained on, a chunk at a time.

use std::ops::Range;

use rayon::prelude::*;
use wardround_plan::{Extent, Tensors};

/// Values are read this many at a time, which stay in the cache. It is fixed, so that sums of floats keep their order.
pub(crate) const CHUNK: usize = 4096;

/// The fewest chunks that are worth waking another thread for.
pub(crate) const CHUNKS_PER_THREAD: usize = 32;

/// Smaller tensors stay on one thread. What is made of them outweighs their values, and would swell each thread's heap.
const LEAST_MEAN_LEN: usize = 256;

/// An update, and the model on which it was trained.
#[derive(Clone, Copy)]
pub struct Trained<'a> {
    pub update: &'a dyn Tensors,
    pub base: &'a dyn Tensors,
}

/// The values of one chunk, and scratch space for its random words and for floats.
#[derive(Default)]
pub(crate) struct Chunk {
    pub first: usize,
    pub update: Vec<f64>,
    pub old: Vec<f64>,
    pub rooms: [Vec<u8>; 2],
    pub spare: Vec<f64>,
}

impl Trained<'_> {
    pub(crate) fn load(self, tensor: usize, elements: Range<usize>, chunk: &mut Chunk) {
        chunk.first = elements.start;
        for (source, values) in [(self.update, &mut chunk.update), (self.base, &mut chunk.old)] {
            values.resize(elements.len(), 0.0);
            source.read(tensor, elements.start, values);
        }
    }

    /// What `visit` makes of each chunk of a tensor, in order.
    pub(crate) fn scan<T: Send>(
        self,
        tensor: usize,
        len: usize,
        visit: impl Fn(&mut Chunk) -> T + Sync,
    ) -> Vec<T> {
        self.scan_by(CHUNK, tensor, len, visit)
    }

    /// The same in chunks of another length.
    pub(crate) fn scan_by<T: Send>(
        self,
        chunk_len: usize,
        tensor: usize,
        len: usize,
        visit: impl Fn(&mut Chunk) -> T + Sync,
    ) -> Vec<T> {
        let visit = |chunk: &mut Chunk, index: usize| {
            self.load(tensor, index * chunk_len..len.min((index + 1) * chunk_len), chunk);
            visit(chunk)
        };
        let (indices, mut chunk) = (0..len.div_ceil(chunk_len), Chunk::default());
        let per_thread = CHUNKS_PER_THREAD * CHUNK / chunk_len;
        if indices.len() < 2 * per_thread {
            return indices.map(|index| visit(&mut chunk, index)).collect();
        }
        indices.into_par_iter().with_min_len(per_thread).map_init(Chunk::default, visit).collect()
    }
}

/// What `visit` makes of each tensor, in order. The tensors of a large model share the threads, so that many small ones take
/// no longer than a few large ones.
pub(crate) fn for_each_tensor<T: Send>(
    extents: &[Extent],
    visit: impl Fn(usize, &Extent) -> T + Sync,
) -> Vec<T> {
    let visit = |(tensor, extent)| visit(tensor, extent);
    let values: usize = extents.iter().map(|it| it.len).sum();
    if values < (2 * CHUNKS_PER_THREAD * CHUNK).max(LEAST_MEAN_LEN * extents.len()) {
        return extents.iter().enumerate().map(visit).collect();
    }
    extents.par_iter().enumerate().map(visit).collect()
}

/// Cuts elements into chunks.
pub(crate) fn chunks(elements: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let end = elements.end;
    elements.step_by(CHUNK).map(move |first| first..end.min(first + CHUNK))
}
