//! The hash `Σ_j A_j X_j` modulo `x^2048 + 1` of each row of a band, over the integers.
//!
//! The key is cut into limbs, so that each limb's sum is small enough for the transform to round to it.

use std::array::from_fn;
use std::ops::Range;

use crate::parts::in_ranges;
use fearless_simd::prelude::*;
use fearless_simd_macros::simd;

use super::transform::{Complex, Number, POINTS, ROOTS, backward, forward, outer};
use super::{Line, TileBuffer, signed_digit};
use crate::bands::{DEGREE, LANES, LINES, TILE};

/// The transforms of the limbs of some blocks of a key.
pub(crate) struct Spectra {
    first_block: usize,
    limbs: usize,
    limb_bits: u32,
    /// For each block, by outer point, inner point and limb.
    blocks: Vec<Vec<Number>>,
}

/// The hashes of one band's rows so far.
pub(crate) struct Hasher<'a, S: Simd> {
    key: &'a Spectra,
    /// The key's block for each tile that has had only its outer transforms.
    waiting: Vec<&'a [Number]>,
    /// Those transforms, by tile, part and line.
    halfway: Vec<Halfway<S>>,
    /// By outer point, part, inner point and limb.
    sums: Vec<Complex<S>>,
}

/// A line's outer transform. The spare place keeps the same point of all lines out of one set of the cache.
type Halfway<S> = [Complex<S>; POINTS + 1];

/// The sums are loaded and stored once for this many tiles.
const BATCH: usize = 4;

impl Spectra {
    /// `block` gives the coefficients of a block, which have `key_bits` signed bits.
    pub fn new<S: Simd>(
        simd: S,
        blocks: Range<usize>,
        key_bits: u32,
        most_limb_bits: u32,
        block: impl Fn(usize) -> Vec<i128> + Sync,
    ) -> Self {
        let limbs = key_bits.div_ceil(most_limb_bits.min(24));
        let limb_bits = key_bits.div_ceil(limbs);
        let ranges: Vec<_> = in_ranges(blocks.len().div_ceil(LANES), TILE, |groups| {
            let (mut tile, mut all) = (TileBuffer::new(), Vec::new());
            let mut halfway = vec![[Complex::zero(simd); POINTS + 1]; LINES];
            for group in groups {
                let coefficients: [_; LANES] = from_fn(|lane| block(blocks.start + LANES * group + lane));
                let mut spectra: [_; LANES] = from_fn(|_| vec![[0.0; 2]; POINTS * POINTS * limbs as usize]);
                for limb in 0..limbs {
                    let digit = signed_digit(limb_bits, limbs, limb);
                    for (lane, coefficients) in coefficients.iter().enumerate() {
                        for (power, &coefficient) in coefficients.iter().enumerate() {
                            tile.0[power % LINES].0[power / LINES * LANES + lane] = digit(coefficient);
                        }
                    }
                    transform_limb(simd, &tile.0, &mut halfway, &mut spectra, limb as usize, limbs as usize);
                }
                all.extend(spectra);
            }
            all
        });
        let spectra = ranges.into_iter().flatten().collect();
        Self { first_block: blocks.start, limbs: limbs as usize, limb_bits, blocks: spectra }
    }
}

impl<'a, S: Simd> Hasher<'a, S> {
    pub fn new(simd: S, key: &'a Spectra) -> Self {
        let (zero, parts) = (Complex::zero(simd), Complex::<S>::PARTS);
        let halfway = vec![[zero; POINTS + 1]; BATCH * parts * LINES];
        Self { key, waiting: Vec::new(), halfway, sums: vec![zero; POINTS * parts * POINTS * key.limbs] }
    }

    /// Adds the tile that has this block of each row.
    pub fn add(&mut self, simd: S, block: usize, tile: &[Line]) {
        let parts = self.halfway.chunks_mut(LINES).skip(self.waiting.len() * Complex::<S>::PARTS);
        for (part, halfway) in parts.take(Complex::<S>::PARTS).enumerate() {
            outer_transforms(simd, tile, part, halfway);
        }
        self.waiting.push(&self.key.blocks[block - self.key.first_block]);
        if self.waiting.len() == BATCH {
            self.multiply(simd);
        }
    }

    /// Returns the coefficients of each row's hash, one row after the other, and starts again.
    pub fn take(&mut self, simd: S) -> Vec<i128> {
        if let Some(&any) = self.waiting.first() {
            self.halfway[self.waiting.len() * Complex::<S>::PARTS * LINES..]
                .as_flattened_mut()
                .fill(Complex::zero(simd));
            self.waiting.resize(BATCH, any);
            self.multiply(simd);
        }
        let mut hashes = vec![0; LANES * DEGREE];
        for (part, rows) in hashes.chunks_mut(S::f64s::LEN * DEGREE).enumerate() {
            (0..self.key.limbs).for_each(|limb| self.add_limb(simd, part, limb, rows));
        }
        self.sums.fill(Complex::zero(simd));
        hashes
    }

    /// Finishes the transforms of a whole batch, and adds their products with the key.
    #[simd]
    fn multiply(&mut self, simd: S) {
        let (limbs, parts) = (self.key.limbs, Complex::<S>::PARTS);
        let mut batch = [[Complex::zero(simd); BATCH]; POINTS];
        for (index, sums) in self.sums.chunks_exact_mut(POINTS * limbs).enumerate() {
            let (point, part) = (index / parts % POINTS, index % parts);
            for tile in 0..BATCH {
                let lines = &self.halfway[(tile * parts + part) * LINES..][..LINES];
                forward(
                    simd,
                    &ROOTS.inner[point],
                    #[inline(always)]
                    |line| lines[line][point],
                    #[inline(always)]
                    |inner, number| batch[inner][tile] = number,
                );
            }
            let keys: [_; BATCH] = from_fn(|tile| &self.waiting[tile][point * sums.len()..][..sums.len()]);
            for (inner, numbers) in batch.iter().enumerate() {
                let numbers = *numbers;
                for index in inner * limbs..(inner + 1) * limbs {
                    let mut sum = sums[index];
                    for tile in 0..BATCH {
                        sum = sum.plus_product(numbers[tile], Complex::splat(simd, keys[tile][index]));
                    }
                    sums[index] = sum;
                }
            }
        }
        self.waiting.clear();
    }

    /// Transforms one limb's sums back, and adds them to the hashes of one part's rows.
    #[simd]
    fn add_limb(&mut self, simd: S, part: usize, limb: usize, rows: &mut [i128]) {
        let (limbs, shift) = (self.key.limbs, self.key.limb_bits * limb as u32);
        for (point, sums) in
            self.sums.chunks(POINTS * limbs).skip(part).step_by(Complex::<S>::PARTS).enumerate()
        {
            let mut lines = from_fn(|inner| sums[inner * limbs + limb]);
            backward(simd, &ROOTS.inner[point], &mut lines);
            self.halfway.iter_mut().zip(lines).for_each(|(halfway, number)| halfway[point] = number);
        }
        for (line, halfway) in self.halfway[..LINES].iter().enumerate() {
            let mut steps = from_fn(|point| halfway[point]);
            backward(simd, &ROOTS.outer, &mut steps);
            for (step, number) in steps.iter().enumerate() {
                let [lower, upper] = number.rounded(1.0 / (POINTS * POINTS) as f64);
                for (lane, row) in rows.chunks_exact_mut(DEGREE).enumerate() {
                    row[LINES * step + line] += i128::from(lower[lane]) << shift;
                    row[LINES * (POINTS + step) + line] += i128::from(upper[lane]) << shift;
                }
            }
        }
    }
}

#[simd]
fn outer_transforms<S: Simd>(simd: S, tile: &[Line], part: usize, halfway: &mut [Halfway<S>]) {
    let roots = &ROOTS.outer;
    for (line, halfway) in tile.iter().zip(halfway) {
        outer(
            simd,
            roots,
            line,
            part,
            #[inline(always)]
            |point, number| halfway[point] = number,
        );
    }
}

/// Transforms a tile that has one limb of a block of the key in each row.
#[simd]
fn transform_limb<S: Simd>(
    simd: S,
    tile: &[Line],
    halfway: &mut [Halfway<S>],
    spectra: &mut [Vec<Number>; LANES],
    limb: usize,
    limbs: usize,
) {
    let mut numbers = [Complex::zero(simd); POINTS];
    for (part, spectra) in spectra.chunks_mut(S::f64s::LEN).enumerate() {
        outer_transforms(simd, tile, part, halfway);
        for point in 0..POINTS {
            forward(
                simd,
                &ROOTS.inner[point],
                #[inline(always)]
                |line| halfway[line][point],
                #[inline(always)]
                |inner, number| numbers[inner] = number,
            );
            for (lane, spectrum) in spectra.iter_mut().enumerate() {
                for (to, number) in spectrum[point * POINTS * limbs..].chunks_exact_mut(limbs).zip(&numbers) {
                    to[limb] = [number.re[lane], number.im[lane]];
                }
            }
        }
    }
}
