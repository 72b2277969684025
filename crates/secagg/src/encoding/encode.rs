//! A site's side: clip, scale and round an update in place.

use std::fmt;

use multiversion::multiversion;

use super::Encoding;
use super::census::Census;
use super::grid::{Grid, LOW_BITS};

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
    /// Some element exceeded the signed limit and was cut to it. The trainer or the study's limit is wrong.
    pub to_limit: Vec<usize>,
    /// The norm exceeded the learned bound, and the tensor was scaled down. This is no reason to withdraw:
    /// if it happens to many sites, their uploads are what makes the study recalibrate.
    pub to_norm: Vec<usize>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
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
}

impl Encoding {
    /// Turns `update` into words in the same buffer, which need not move if its capacity is
    /// [`words`](Self::words). The same arguments always give the same words.
    ///
    /// `seed` is for the rounding. It need not be secret, but it must differ between the sites of a round,
    /// or their rounding errors could add up instead of cancelling.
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
        let (mut clipped, mut dither) = (Clipped::default(), Dither::new(seed));
        for (tensor, grid) in self.grids.iter().enumerate() {
            let slot = &grid.slot;
            let survey = survey(&words[slot.high.clone()], slot.limit);
            if !survey.largest.is_finite() {
                return Err(EncodeError::NotFinite { tensor });
            }
            let class = slot.class_of(survey.norm);
            let mut scale = grid.scale * self.cohort.share(weight.into());
            if survey.largest > slot.limit * LIMIT_TOLERANCE {
                clipped.to_limit.push(tensor);
            }
            if class > grid.bound {
                clipped.to_norm.push(tensor);
                scale *= grid.norm_bound() / survey.norm;
            }
            round(grid, scale, &mut words, &mut dither);
            words.extend(Census::entry(class, survey.nonzero, slot.len()));
        }
        words.push(clipped.any().into());
        words.extend(extra);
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
        !self.to_limit.is_empty() || !self.to_norm.is_empty()
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Encoded(redacted)")
    }
}

/// A trainer that keeps to the limit can still pass it by the rounding of `new - old`. That is cut, but is
/// not worth a report.
const LIMIT_TOLERANCE: f32 = 1.0001;

/// A first pass over a tensor whose words still hold floats.
struct Survey {
    /// After cutting each element to the limit.
    norm: f64,
    /// The largest magnitude before cutting; not finite if any element is not.
    largest: f32,
    nonzero: usize,
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn survey(floats: &[u32], limit: f32) -> Survey {
    // Separate sums for each lane let the compiler use vector instructions without reordering anything.
    const LANES: usize = 8;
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
    Survey { norm, largest: f32::from_bits(largest.cast_unsigned()), nonzero }
}

/// Offsets that are spread evenly over (-1/2, 1/2), and independent between sites. Added before rounding,
/// they make it unbiased, so even equal updates have errors that grow only with the root of the sites.
struct Dither {
    phase: u32,
    stride: u32,
}

impl Dither {
    fn new(seed: u32) -> Self {
        let key = blake3::derive_key("wardround 1 rounding dither", &seed.to_le_bytes());
        let word = |index: usize| u32::from_le_bytes(key.as_chunks().0[index]);
        // An odd phase and an even stride never reach -1/2.
        Self { phase: word(0) | 1, stride: word(1) & !1 }
    }

    /// `value`, which is below 2^51, plus the next offset, to the nearest integer. Zero stays zero.
    fn round(&mut self, value: f64) -> i64 {
        // Adding this leaves the rounded value in the low bits. Unlike a cast, it uses vector instructions.
        const SHIFTER: f64 = (3u64 << 51) as f64;
        let offset = f64::from(self.phase.cast_signed()) / (1u64 << 32) as f64;
        self.phase = self.phase.wrapping_add(self.stride);
        (value + offset + SHIFTER).to_bits().wrapping_sub(SHIFTER.to_bits()).cast_signed()
    }
}

/// Replaces a tensor's floats by whole numbers of steps.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round(grid: &Grid, scale: f64, words: &mut [u32], dither: &mut Dither) {
    let limit = grid.slot.limit;
    let mut steps = |bits: u32| dither.round(cut(bits, limit) * scale);
    let Some(low) = grid.slot.low.clone() else {
        return words[grid.slot.high.clone()].iter_mut().for_each(|word| *word = steps(*word) as u32);
    };
    for (high, low) in grid.slot.high.clone().zip(low) {
        let steps = steps(words[high]);
        let carried = (steps + (1 << (LOW_BITS - 1))) >> LOW_BITS;
        (words[high], words[low]) = (carried as u32, (steps - (carried << LOW_BITS)) as u32);
    }
}

fn cut(bits: u32, limit: f32) -> f64 {
    let value = f32::from_bits(bits);
    let value = if value < limit { value } else { limit };
    f64::from(if value > -limit { value } else { -limit })
}
