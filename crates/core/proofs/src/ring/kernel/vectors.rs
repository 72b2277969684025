//! Integers in memory, and their way into vectors of floats and back.

use crate::Stopped;
use bytemuck::{Pod, Zeroable};
use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use crate::bands::{COLUMNS, LINES, Tile};
use crate::ring::values::Values;

/// One integer for each column of a band. The kernels take magnitudes of up to 2^23.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub [i32; COLUMNS]);

/// Room for one tile.
pub(crate) struct TileBuffer(pub Vec<Line>);

/// A float within 2^51 of this number is an integer, and its bits count up with it. Not every set of instructions can
/// convert floats to 64-bit integers, so sums begin here and are then read as bits.
pub(super) const ORIGIN: f64 = (3u64 << 51) as f64;

impl TileBuffer {
    pub fn new() -> Self {
        Self(vec![Line::zeroed(); LINES])
    }

    pub fn read(&mut self, source: &dyn Values, tile: &Tile) -> Result<&mut [i32], Stopped> {
        let (values, padding) = bytemuck::cast_slice_mut(&mut self.0).split_at_mut(tile.len);
        padding.fill(0);
        source.read(tile.first, values)?;
        Ok(values)
    }

    /// Reads a tile, and clamps it to so many signed bits. Returns whether that changed a value.
    pub fn read_clamped(
        &mut self,
        simd: impl Simd,
        source: &dyn Values,
        tile: &Tile,
        bits: u8,
    ) -> Result<bool, Stopped> {
        self.read(source, tile).map(|values| clamp(simd, values, bits))
    }
}

/// Digit `index` of `count` signed ones. None has a magnitude above `2^(bits - 1)`, if the value has `count × bits` signed bits.
#[inline(always)]
pub(crate) fn signed_digit(bits: u32, count: u32, index: u32) -> impl Fn(i128) -> i32 {
    let half = 1i128 << (bits - 1);
    let raise: i128 = (0..=index).map(|lower| half << (bits * lower)).sum();
    let mask = if index + 1 == count { -1 } else { 2 * half - 1 };
    move |value| (((value + raise) >> (bits * index) & mask) - half) as i32
}

#[simd]
fn clamp<S: Simd>(_: S, values: &mut [i32], bits: u8) -> bool {
    let (least, most, mut changes) = (-1 << (bits - 1), (1 << (bits - 1)) - 1, 0);
    for value in values {
        let clamped = (*value).max(least).min(most);
        changes |= clamped ^ *value;
        *value = clamped;
    }
    changes != 0
}

/// A vector of the first integers.
#[inline(always)]
pub(super) fn floats<S: Simd>(simd: S, integers: &[i32]) -> S::f64s {
    let integers = &integers[..S::f64s::LEN];
    S::f64s::from_fn(
        simd,
        #[inline(always)]
        |lane| f64::from(integers[lane]),
    )
}

/// How far each lane is from [`ORIGIN`].
#[inline(always)]
pub(super) fn from_origin<S: Simd>(sums: S::f64s) -> S::i64s {
    sums.bitcast::<S::i64s>() - ORIGIN.to_bits().cast_signed()
}
