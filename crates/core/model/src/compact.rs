//! A version as a compact step from the one before, for sites on thin links.
//!
//! The low bits of a float32 step are noise, and no lossless coder removes noise. So the step is rounded to 15 bits
//! *before* it is applied: the saved version is defined as its parent plus the rounded step, and whoever has both
//! gets the very same bits. The rounding moves a tensor's step by about 1e-4 of its norm in practice, and by at most
//! 5e-4. See `journal/compact-steps.md`.

use bytes::Bytes;
use multiversion::multiversion;
use rayon::prelude::*;

use crate::{DType, Layout, Model, Tensor};

const LANES: usize = 16;
/// Elements that share a scale.
const BLOCK: usize = LANES * LANES;
/// A float32 scale, then 15 rows of 16-bit words. The 16th row's values lie in the other rows' lowest bits.
const PACKED_BYTES: usize = 4 + 2 * (BLOCK - LANES);
const LARGEST: f32 = 16_383.0;
const ZERO: i32 = 16_384;
/// The smallest tensor whose step is rounded. Smaller ones, such as biases and norms, go as they are: they cost little,
/// and each element may matter.
const LEAST_ELEMENTS: usize = 16_384;

impl Layout {
    /// The length of every compact step. `None` if it would save too little to be worth the rounding.
    pub fn compact_step_len(&self) -> Option<usize> {
        let total = |len: fn(&Tensor) -> usize| self.tensors().iter().map(len).sum::<usize>();
        Some(total(packed_len)).filter(|&len| 4 * len < 3 * total(Tensor::byte_len))
    }
}

impl Model {
    /// Rounds `next`, the file that the optimizer made of this one, and returns the step that leads to it exactly.
    pub fn compact_step_to(&self, next: &mut [u8]) -> Option<Vec<u8>> {
        let mut step = vec![0; self.layout().compact_step_len()?];
        let mut rest = step.as_mut_slice();
        for ((tensor, old), new) in self.tensors().zip(self.lay_out(next)) {
            let packed = rest.split_off_mut(..packed_len(tensor))?;
            if is_rounded(tensor) {
                let blocks = old.par_chunks(4 * BLOCK).zip(new.par_chunks_mut(4 * BLOCK));
                let blocks = blocks.zip(packed.as_chunks_mut().0).with_min_len(64);
                blocks.for_each(|((old, new), packed)| round_block(old, new, packed));
            } else {
                packed.copy_from_slice(new);
            }
        }
        Some(step)
    }

    /// The next version's file, made in this one's memory if nothing else shares it. Check it against its hash.
    pub fn after_compact_step(self, mut step: &[u8]) -> Option<Bytes> {
        let (bytes, layout, ranges) = self.into_parts();
        if layout.compact_step_len() != Some(step.len()) {
            return None;
        }
        let mut file = bytes.try_into_mut().unwrap_or_else(|shared| shared[..].into());
        for (tensor, range) in layout.tensors().iter().zip(ranges) {
            let (packed, values) = (step.split_off(..packed_len(tensor))?, &mut file[range]);
            if is_rounded(tensor) {
                let blocks = values.chunks_mut(4 * BLOCK).zip(packed.as_chunks().0);
                blocks.for_each(|(values, packed)| apply_block(values, packed));
            } else {
                values.copy_from_slice(packed);
            }
        }
        Some(file.freeze())
    }
}

fn is_rounded(tensor: &Tensor) -> bool {
    let is_weights = tensor.is_trained() && !tensor.needs_exact_elements();
    tensor.dtype == DType::F32 && is_weights && tensor.elements() >= LEAST_ELEMENTS
}

fn packed_len(tensor: &Tensor) -> usize {
    if is_rounded(tensor) { tensor.elements().div_ceil(BLOCK) * PACKED_BYTES } else { tensor.byte_len() }
}

#[multiversion(targets("x86_64+avx2"))]
fn round_block(old: &[u8], new: &mut [u8], packed: &mut [u8; PACKED_BYTES]) {
    let mut changes = [0f32; BLOCK];
    for ((change, old), new) in changes.iter_mut().zip(old.as_chunks().0).zip(new.as_chunks().0) {
        *change = (f32::from_le_bytes(*new) - f32::from_le_bytes(*old)).clamp(f32::MIN, f32::MAX);
    }
    let largest = changes.iter().fold(0f32, |largest, change| largest.max(change.abs()));
    let scale = (largest / LARGEST).max(f32::from_bits(1));
    // Adding a half to a positive number and cutting off its fraction rounds it, in a way that vectorizes everywhere.
    let codes =
        changes.map(|change| ((change / scale).clamp(-LARGEST, LARGEST) + (ZERO as f32 + 0.5)) as u16);
    let (header, rows) = packed.split_at_mut(4);
    header.copy_from_slice(&scale.to_le_bytes());
    for (index, word) in rows.as_chunks_mut().0.iter_mut().enumerate() {
        let borrowed_bit = (codes[BLOCK - LANES + index % LANES] >> (index / LANES)) & 1;
        *word = (codes[index] << 1 | borrowed_bit).to_le_bytes();
    }
    new.copy_from_slice(old);
    apply_block(new, packed);
}

/// One rounded product and one rounded sum, which every IEEE 754 machine gets alike. A weight that would overflow stays,
/// and one that does not move keeps its bits, which adding zero to -0.0 would change.
#[multiversion(targets("x86_64+avx2"))]
fn apply_block(values: &mut [u8], packed: &[u8; PACKED_BYTES]) {
    let ([scale], rows) = (packed[..4].as_chunks().0, packed[4..].as_chunks::<{ 2 * LANES }>().0) else {
        return;
    };
    let (scale, mut codes, mut last_row) = (f32::from_le_bytes(*scale), [0u16; BLOCK], [0u16; LANES]);
    for (bit, (row, codes)) in rows.iter().zip(codes.as_chunks_mut::<LANES>().0).enumerate() {
        for ((word, code), last) in row.as_chunks().0.iter().zip(codes).zip(&mut last_row) {
            let word = u16::from_le_bytes(*word);
            (*code, *last) = (word >> 1, *last | (word & 1) << bit);
        }
    }
    codes[BLOCK - LANES..].copy_from_slice(&last_row);
    for (value, code) in values.as_chunks_mut().0.iter_mut().zip(codes) {
        let old = f32::from_le_bytes(*value);
        let new = old + (i32::from(code) - ZERO) as f32 * scale;
        *value = if new.is_finite() && new != old { new } else { old }.to_le_bytes();
    }
}
