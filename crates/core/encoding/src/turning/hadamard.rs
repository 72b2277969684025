//! The Walsh-Hadamard transform, without its factor. Done twice, it multiplies the values by their number.
//!
//! Stage `s` replaces each pair of values that lie `2^s` apart with their sum and their difference. Several stages are done
//! in one pass, but always in rising order, so every processor gives the bits of the textbook loop.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x8};

/// The values that are made and transformed while they are in the first-level cache.
pub(crate) const BLOCK: usize = 512;

const LANES: usize = 8;
type Lanes = [f64; LANES];

/// Room for one piece.
#[derive(Default)]
pub(crate) struct Hadamard(Vec<f64>);

impl Hadamard {
    /// Transforms `len` values, which is a power of two and at least a block. `fill` writes each block, and gets its first index.
    pub fn transform(&mut self, len: usize, mut fill: impl FnMut(usize, &mut [f64])) -> &mut [f64] {
        if self.0.len() < len + LANES {
            self.0 = vec![0.0; len + LANES];
        }
        // A vector that lies across two cache lines takes twice as long to store.
        let skipped = self.0.as_ptr().align_offset(size_of::<Lanes>()) % LANES;
        let values = &mut self.0[skipped..][..len];
        for start in (0..len).step_by(BLOCK) {
            let end = start + BLOCK;
            fill(start, &mut values[start..end]);
            finish_block(values[..end].as_chunks_mut().0, len / LANES);
        }
        values
    }
}

/// Does every stage that the last block of `filled` makes possible, so that each pass finds its values in the nearest cache.
fn finish_block(filled: &mut [Lanes], all: usize) {
    dispatch!(Level::new(), simd => stages(simd, filled, all));
}

#[inline(always)]
fn stages<S: Simd>(simd: S, filled: &mut [Lanes], all: usize) {
    let (end, block) = (filled.len(), BLOCK / LANES);
    for group in filled[end - block..].as_chunks_mut().0 {
        first_six_stages(simd, group);
    }
    let mut done = 8;
    while done < all {
        let radix = (all / done).min(8);
        let span = done * radix;
        if !end.is_multiple_of(span) {
            return;
        }
        for group in filled[end - span.max(block)..].chunks_exact_mut(span) {
            match radix {
                2 => pass::<S, 2>(simd, group),
                4 => pass::<S, 4>(simd, group),
                _ => pass::<S, 8>(simd, group),
            }
        }
        done = span;
    }
}

#[inline(always)]
fn first_six_stages<S: Simd>(simd: S, group: &mut [Lanes; 8]) {
    let mut vectors = [f64x8::splat(simd, 0.0); 8];
    for at in [0, 2, 4, 6] {
        let mut pair = (f64x8::load_array(simd, group[at]), f64x8::load_array(simd, group[at + 1]));
        // Each round works on neighbours, and rotates the bits of every index. After four they are back in place.
        for _ in 0..4 {
            let (even, odd) = pair.0.deinterleave(pair.1);
            pair = (even + odd, even - odd);
        }
        (vectors[at], vectors[at + 1]) = pair;
    }
    butterflies(&mut vectors, 2);
    butterflies(&mut vectors, 4);
    for at in 0..8 {
        vectors[at].store_array(&mut group[at]);
    }
}

/// Combines the `RADIX` parts of a group, each of which is transformed already.
#[inline(always)]
fn pass<S: Simd, const RADIX: usize>(simd: S, group: &mut [Lanes]) {
    let len = group.len() / RADIX;
    let mut parts = group.chunks_exact_mut(len);
    let parts: [&mut [Lanes]; RADIX] = std::array::from_fn(|_| parts.next().expect("there are so many"));
    #[expect(clippy::needless_range_loop, reason = "the index is into every part")]
    for at in 0..len {
        let mut vectors = [f64x8::splat(simd, 0.0); RADIX];
        for part in 0..RADIX {
            vectors[part] = f64x8::load_array(simd, parts[part][at]);
        }
        butterflies(&mut vectors, 1);
        butterflies(&mut vectors, 2);
        butterflies(&mut vectors, 4);
        for part in 0..RADIX {
            vectors[part].store_array(&mut parts[part][at]);
        }
    }
}

#[inline(always)]
fn butterflies<S: Simd, const RADIX: usize>(vectors: &mut [f64x8<S>; RADIX], apart: usize) {
    for low in 0..RADIX {
        if apart < RADIX && low & apart == 0 {
            let (a, b) = (vectors[low], vectors[low + apart]);
            (vectors[low], vectors[low + apart]) = (a + b, a - b);
        }
    }
}
