//! A site's side: clip, scale and round an update in place.

use std::fmt;

use multiversion::multiversion;

use super::Encoding;
use super::census::Census;
use super::grid::{Grid, LOW_BITS};
use crate::masks::{Mask, Masks};

/// An update as words, ready to be masked.
#[derive(Clone, PartialEq, Eq)]
pub struct Encoded {
    pub words: Vec<u32>,
    pub clipped: Clipped,
}

/// The tensors, by index, that did not fit. The site should tell its own operator; the coordinator learns
/// only how many sites had any.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Clipped {
    /// The norm exceeded the learned bound, and the tensor was scaled down. This is no reason to withdraw:
    /// if it happens to many sites, their uploads are what makes the study recalibrate.
    pub to_norm: Vec<usize>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum EncodeError {
    #[error("the update has {found} values but the model has {expected}; submit every tensor, in its shape")]
    Length { expected: usize, found: usize },
    #[error("there are {found} extra words, not {expected}; run the same release as the coordinator")]
    ExtraWords { expected: usize, found: usize },
    #[error(
        "the weight {weight} exceeds the cohort's heaviest, {heaviest}; use the weight that was declared"
    )]
    Weight { weight: u32, heaviest: u32 },
    #[error("tensor {tensor} of the update holds NaN or infinity; check the records and the learning rate")]
    NotFinite { tensor: usize },
    #[error(
        "tensor {tensor} of the update moved by {largest}, beyond its limit; raise `max_abs_update` for it"
    )]
    BeyondLimit { tensor: usize, largest: f32 },
}

impl Encoding {
    /// Turns `update` into words in the same buffer, which need not move if its capacity is
    /// [`words`](Self::words). The same arguments always give the same words.
    ///
    /// `seed` goes into the rounding's key. It need not be secret, but it must differ between the sites of a
    /// round, or the rounding errors of equal updates would add up instead of cancelling.
    pub fn encode(
        &self,
        update: Vec<f32>,
        weight: u32,
        extra: &[u32],
        seed: u32,
    ) -> Result<Encoded, EncodeError> {
        self.check(update.len(), weight, extra.len())?;
        let mut words: Vec<u32> = bytemuck::cast_vec(update);
        words.reserve_exact(self.words() - words.len());
        words.resize(self.value_words(), 0);
        words.extend(extra);
        let surveys: Vec<_> =
            self.grids.iter().map(|grid| survey(&words[grid.slot.high.clone()], grid.slot.limit)).collect();
        let (mut clipped, dither) = (Clipped::default(), dither(seed, &surveys));
        let stretch = self.cohort.stretch(weight);
        for (tensor, (grid, survey)) in self.grids.iter().zip(surveys).enumerate() {
            let slot = &grid.slot;
            if !survey.largest.is_finite() {
                return Err(EncodeError::NotFinite { tensor });
            }
            let class = slot.class_of(survey.norm);
            let mut scale = grid.scale * self.cohort.share(weight.into());
            if survey.largest > slot.limit * LIMIT_TOLERANCE {
                return Err(EncodeError::BeyondLimit { tensor, largest: survey.largest });
            }
            let bound = grid.norm_bound() * stretch;
            if class > grid.bound && survey.norm > bound {
                clipped.to_norm.push(tensor);
                scale *= bound / survey.norm;
            }
            round(grid, scale, &mut words, &dither);
            words.extend(Census::entry(class, survey.nonzero, slot.len()));
        }
        words.push(clipped.any().into());
        Ok(Encoded { words, clipped })
    }

    fn check(&self, parameters: usize, weight: u32, extra_words: usize) -> Result<(), EncodeError> {
        if parameters != self.parameters() {
            Err(EncodeError::Length { expected: self.parameters(), found: parameters })
        } else if extra_words != self.extra_words {
            Err(EncodeError::ExtraWords { expected: self.extra_words, found: extra_words })
        } else if weight > self.cohort.heaviest {
            Err(EncodeError::Weight { weight, heaviest: self.cohort.heaviest })
        } else {
            Ok(())
        }
    }
}

impl Clipped {
    pub fn any(&self) -> bool {
        !self.to_norm.is_empty()
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Encoded(redacted)")
    }
}

/// A trainer that keeps to the limit can still pass it by the rounding of `new - old`. A value up to this
/// many times the limit is therefore encoded as the limit, which is well within the promised error.
pub const LIMIT_TOLERANCE: f32 = 1.0001;

/// Separate sums for each lane let the compiler use vector instructions without reordering anything.
const LANES: usize = 8;

/// Offsets are made for this many elements at a time, which stay in the cache.
const DITHER_WORDS: usize = 1 << 14;

/// A first pass over a tensor whose words still hold floats.
struct Survey {
    /// After cutting each element to the limit.
    norm: f64,
    /// The largest magnitude before cutting; not finite if any element is not.
    largest: f32,
    nonzero: usize,
    squares: [f64; LANES],
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn survey(floats: &[u32], limit: f32) -> Survey {
    let (mut squares, mut largest, mut nonzero) = ([0.0; LANES], 0, 0);
    for block in floats.chunks(512 * LANES) {
        // Without their signs, floats order as integers do, with NaN above infinity.
        let magnitudes = block.iter().map(|bits| bits.cast_signed() & i32::MAX);
        largest = magnitudes.clone().fold(largest, i32::max);
        nonzero += magnitudes.map(|magnitude| u32::from(magnitude != 0)).sum::<u32>() as usize;
        let mut add = |row: &[u32]| {
            squares.iter_mut().zip(row).for_each(|(sum, &bits)| *sum += cut(bits, limit) * cut(bits, limit))
        };
        let (rows, rest) = block.as_chunks::<LANES>();
        rows.iter().for_each(|row| add(row));
        add(rest);
    }
    let norm = squares.iter().sum::<f64>().sqrt();
    Survey { norm, largest: f32::from_bits(largest.cast_unsigned()), nonzero, squares }
}

/// A random word for each element. Added before rounding, they make it unbiased, so even equal updates have errors
/// that grow only with the root of the sites.
///
/// They must be secret and have no pattern. At a coarse scale a site's word is non-zero only where its own offset is
/// near a half, so a coordinator that knew where would read that site's signs from the sum. The key comes from the
/// update's own sums of squares: they are as secret as the update, and the same update always gives the same words.
fn dither(seed: u32, surveys: &[Survey]) -> Masks {
    let squares: Vec<u8> =
        surveys.iter().flat_map(|survey| survey.squares).flat_map(f64::to_le_bytes).collect();
    Masks(vec![Mask::dither(seed, &squares)])
}

/// Replaces a tensor's floats by whole numbers of steps.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round(grid: &Grid, scale: f64, words: &mut [u32], dither: &Masks) {
    let (slot, mut offsets) = (&grid.slot, Vec::new());
    let steps = |bits: u32, offset: u32| nearest(cut(bits, slot.limit) * scale, offset);
    for first in slot.high.clone().step_by(DITHER_WORDS) {
        offsets.clear();
        offsets.resize(DITHER_WORDS.min(slot.high.end - first), 0);
        dither.apply(first, &mut offsets);
        let Some(low) = &slot.low else {
            words[first..]
                .iter_mut()
                .zip(&offsets)
                .for_each(|(word, &offset)| *word = steps(*word, offset) as u32);
            continue;
        };
        for (high, &offset) in (first..).zip(&offsets) {
            let (steps, low) = (steps(words[high], offset), low.start + high - slot.high.start);
            let carried = (steps + (1 << (LOW_BITS - 1))) >> LOW_BITS;
            (words[high], words[low]) = (carried as u32, (steps - (carried << LOW_BITS)) as u32);
        }
    }
}

/// `value`, which is below 2^51, plus an offset, to the nearest integer. An odd offset never reaches -1/2, so zero
/// stays zero.
fn nearest(value: f64, offset: u32) -> i64 {
    // Adding this leaves the rounded value in the low bits. Unlike a cast, it uses vector instructions.
    const SHIFTER: f64 = (3u64 << 51) as f64;
    let offset = f64::from((offset | 1).cast_signed()) / (1u64 << 32) as f64;
    (value + offset + SHIFTER).to_bits().wrapping_sub(SHIFTER.to_bits()).cast_signed()
}

fn cut(bits: u32, limit: f32) -> f64 {
    let value = f32::from_bits(bits);
    let value = if value < limit { value } else { limit };
    f64::from(if value > -limit { value } else { -limit })
}
