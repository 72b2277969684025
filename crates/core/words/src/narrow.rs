//! Packs and unpacks words of up to 24 bits as 32-bit integers, eight to a vector instruction.
//!
//! Eight words take as many bytes as one has bits, and each lies within four bytes. So one shuffle of bytes and a shift move
//! them all. No branch or address depends on a word.

use std::array::from_fn;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i32x8, u8x32};
use fearless_simd_macros::simd;

use crate::packing::GROUP;
use crate::vector::{Width, Words};

/// The bytes of a vector.
const VECTOR: usize = 32;

impl Width {
    /// Whether such words can be packed from 32-bit integers, and unpacked to them.
    pub const fn is_narrow(self) -> bool {
        self.bits() <= 24
    }
}

impl Words {
    /// Packs each value modulo `2^width`.
    ///
    /// # Panics
    /// Unless the width is [narrow](Width::is_narrow).
    pub fn from_narrow(width: Width, values: &[i32]) -> Self {
        assert!(width.is_narrow(), "the words must fit in three bytes");
        // More than two such words can share a byte.
        if width.bits() < 8 {
            return Self::from_signed(width, &Vec::from_iter(values.iter().copied().map(i64::from)));
        }
        let mut words = Self::zeros(width, values.len());
        dispatch!(Level::new(), simd => pack(simd, width.bits(), values, words.bytes_with_spare()));
        words
    }
}

/// Fills `values` with the first words of these bytes, read in two's complement.
///
/// # Panics
/// Unless the width is [narrow](Width::is_narrow), and the bytes have so many words.
pub fn read_narrow(width: Width, bytes: &[u8], values: &mut [i32]) {
    assert!(width.is_narrow() && width.bytes(values.len()) <= bytes.len(), "there are no such words");
    dispatch!(Level::new(), simd => unpack(simd, width.bits(), bytes, values));
}

#[simd]
fn pack<S: Simd>(simd: S, bits: usize, values: &[i32], bytes: &mut [u8]) {
    let shifts = i32x8::from_slice(simd, &from_fn::<_, GROUP, _>(|word| (word * bits % 8) as i32));
    // A byte has bits of at most one even word and one odd word. Any index beyond the vector gives zero.
    let [even, odd] = [0, 1].map(|parity| {
        let mut sources = [u8::MAX; VECTOR];
        for word in (parity..GROUP).step_by(2) {
            let own = word * bits / 8..((word + 1) * bits).div_ceil(8);
            sources[own].iter_mut().zip(4 * word as u8..).for_each(|(source, index)| *source = index);
        }
        u8x32::from_slice(simd, &sources)
    });
    let ((groups, rest), mut last) = (values.as_chunks::<GROUP>(), [0; GROUP]);
    last[..rest.len()].copy_from_slice(rest);
    let low_bits = i32x8::splat(simd, (1 << bits) - 1);
    for index in 0..=groups.len() {
        let shifted: u8x32<S> =
            ((i32x8::from_slice(simd, groups.get(index).unwrap_or(&last)) & low_bits) << shifts).bitcast();
        (shifted.swizzle_dyn_precise(even) | shifted.swizzle_dyn_precise(odd))
            .store_slice(&mut bytes[index * bits..][..VECTOR]);
    }
}

#[simd]
fn unpack<S: Simd>(simd: S, bits: usize, bytes: &[u8], values: &mut [i32]) {
    let sources = u8x32::from_slice(simd, &from_fn::<_, VECTOR, _>(|at| (at / 4 * bits / 8 + at % 4) as u8));
    let shifts =
        i32x8::from_slice(simd, &from_fn::<_, GROUP, _>(|word| (32 - bits - word * bits % 8) as i32));
    let whole = (values.len() / GROUP).min(bytes.len().saturating_sub(VECTOR) / bits);
    let (first, rest) = values.split_at_mut(GROUP * whole);
    for (index, group) in first.as_chunks_mut::<GROUP>().0.iter_mut().enumerate() {
        unpacked(simd, &bytes[index * bits..][..VECTOR], sources, shifts, bits).store_slice(group);
    }
    // A vector would reach beyond the bytes here.
    for (group, bytes) in rest.chunks_mut(GROUP).zip(bytes[whole * bits..].chunks(bits)) {
        let mut padded = [0; VECTOR];
        padded[..bytes.len()].copy_from_slice(bytes);
        group.copy_from_slice(&unpacked(simd, &padded, sources, shifts, bits).as_slice()[..group.len()]);
    }
}

#[inline(always)]
fn unpacked<S: Simd>(simd: S, bytes: &[u8], sources: u8x32<S>, shifts: i32x8<S>, bits: usize) -> i32x8<S> {
    let words: i32x8<S> = u8x32::from_slice(simd, bytes).swizzle_dyn(sources).bitcast();
    (words << shifts) >> (32 - bits as u32)
}
