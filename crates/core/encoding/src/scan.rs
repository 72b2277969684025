//! Goes through one tensor of an update beside the model that it was trained on, a chunk at a time.

use std::ops::Range;

use rayon::prelude::*;
use wardround_plan::Tensors;

/// Values are read this many at a time, which stay in the cache. It is fixed, so that sums of floats keep their order.
pub(crate) const CHUNK: usize = 4096;

/// The fewest chunks that are worth waking another thread for.
pub(crate) const CHUNKS_PER_THREAD: usize = 32;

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
        let visit = |chunk: &mut Chunk, index: usize| {
            self.load(tensor, index * CHUNK..len.min((index + 1) * CHUNK), chunk);
            visit(chunk)
        };
        let (indices, mut chunk) = (0..len.div_ceil(CHUNK), Chunk::default());
        if indices.len() < 2 * CHUNKS_PER_THREAD {
            return indices.map(|index| visit(&mut chunk, index)).collect();
        }
        indices.into_par_iter().with_min_len(CHUNKS_PER_THREAD).map_init(Chunk::default, visit).collect()
    }
}

/// Cuts elements into chunks.
pub(crate) fn chunks(elements: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let end = elements.end;
    elements.step_by(CHUNK).map(move |first| first..end.min(first + CHUNK))
}
