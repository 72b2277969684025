//! Rounds a tensor once, in its update's own memory.
//!
//! Masking and proving read every row four times or more. Most tensors' integers fit in the 32 bits that their floats had,
//! so they can be kept at no cost, and the model need not be read again.

use multiversion::multiversion;
use rayon::prelude::*;
use wardround_plan::Tensors;

use super::Measured;
use crate::Encoding;
use crate::scan::{CHUNK, CHUNKS_PER_THREAD, Chunk, Trained};

impl Encoding {
    /// Takes the values of one tensor's `update`, and keeps their integers in `measured`. It leaves them where they are if the
    /// plan makes those integers too long. The upload's rows are the same either way.
    pub fn round_in_place(
        &self,
        measured: &mut Measured,
        tensor: usize,
        update: &mut Vec<f32>,
        base: &dyn Tensors,
    ) {
        let grid = &self.grids.arrays[tensor];
        if grid.depth > 0 || grid.true_width.bits() > i32::BITS as usize {
            return;
        }
        let mut values: Vec<i32> = bytemuck::cast_vec(std::mem::take(update));
        let round = |(chunk, integers): &mut (Chunk, Vec<i64>), (index, values): (usize, &mut [i32])| {
            let update = &|_, _, wide: &mut [f64]| widen_floats(bytemuck::cast_slice(values), wide);
            Trained { update, base }.load(tensor, index * CHUNK..index * CHUNK + values.len(), chunk);
            integers.resize(values.len(), 0);
            measured.round(tensor, 0, chunk, integers);
            narrow(integers, values);
        };
        let chunks = values.par_chunks_mut(CHUNK).enumerate().with_min_len(CHUNKS_PER_THREAD);
        chunks.for_each_init(Default::default, round);
        measured.rounded[tensor] = Some(values);
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(super) fn widen(narrow: &[i32], wide: &mut [i64]) {
    wide.iter_mut().zip(narrow).for_each(|(wide, &narrow)| *wide = narrow.into());
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn widen_floats(narrow: &[f32], wide: &mut [f64]) {
    wide.iter_mut().zip(narrow).for_each(|(wide, &narrow)| *wide = narrow.into());
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn narrow(wide: &[i64], narrow: &mut [i32]) {
    let mut lost_bits = 0;
    for (narrow, &wide) in narrow.iter_mut().zip(wide) {
        *narrow = wide as i32;
        lost_bits |= wide ^ i64::from(*narrow);
    }
    assert!(lost_bits == 0, "an update within its limits has integers of the true width");
}
