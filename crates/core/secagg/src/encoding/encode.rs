//! A site's side: clip, scale and round an update in place, and vote on its size.

use std::fmt;

use multiversion::multiversion;
use zeroize::Zeroizing;

use super::Encoding;
use super::grid::{Grid, LOW_BITS};
use super::histograms::SiteHistograms;
use crate::masks::{Mask, Masks};

/// An update as words, ready to be masked.
#[derive(Clone, PartialEq, Eq)]
pub struct Encoded {
    pub words: Vec<u32>,
    pub clipped: Clipped,
}

/// How an update was clipped. The site should tell its own staff, since the coordinator learns only totals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Clipped {
    /// The whole update was scaled down to the charter's `clip_norm`.
    pub as_a_whole: bool,
    /// The tensors, by index, that were scaled down to their learned bounds. This is no reason to withdraw: if it
    /// happens to many sites, their size histograms have the round repeated with wider bounds.
    pub outliers: Vec<usize>,
}

/// The randomness with which a site turns its values into words.
#[derive(Clone)]
pub struct Rounding {
    /// It need not be secret, but it must differ between the sites of a round, or the rounding errors of equal
    /// updates would add up instead of cancelling. The same update and seed always give the same mean.
    pub seed: u32,
    /// Secret, and new in each round. It decides how a value is split into a high word and a low limb, which has no
    /// effect on the mean.
    pub split_key: Zeroizing<[u8; 32]>,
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
    #[error("an element of tensor {tensor} moved by {largest}, which is more than `max_abs_update` allows")]
    BeyondLimit { tensor: usize, largest: f32 },
}

impl Encoding {
    /// Turns `update` into words in the same buffer, which need not move if its capacity is
    /// [`words`](Self::words). The same arguments always give the same words.
    pub fn encode(
        &self,
        update: Vec<f32>,
        weight: u32,
        extra: &[u32],
        rounding: &Rounding,
    ) -> Result<Encoded, EncodeError> {
        self.check(update.len(), weight, extra.len())?;
        let mut words: Vec<u32> = bytemuck::cast_vec(update);
        let surveys = self.survey(&words)?;
        let (factors, histogram, clipped) = self.clip_and_histogram(&surveys, weight);

        words.reserve_exact(self.words() - words.len());
        words.resize(self.extra_range().start, 0);
        let (dither, split) =
            (dither(rounding.seed, &surveys), Masks(vec![Mask::split(&rounding.split_key)]));
        for (grid, factor) in self.grids.iter().zip(factors) {
            let scale = grid.scale * self.setting.cohort.share(weight.into()) * factor;
            round(grid, scale, &mut words, &dither, &split);
        }
        self.write_check_words(&mut words);
        words.extend(extra);
        histogram.append_to(&mut words);
        Ok(Encoded { words, clipped })
    }

    fn check(&self, parameters: usize, weight: u32, extra_words: usize) -> Result<(), EncodeError> {
        let heaviest = self.setting.cohort.heaviest;
        if parameters != self.parameters() {
            Err(EncodeError::Length { expected: self.parameters(), found: parameters })
        } else if extra_words != self.extra_words {
            Err(EncodeError::ExtraWords { expected: self.extra_words, found: extra_words })
        } else if weight > heaviest {
            Err(EncodeError::Weight { weight, heaviest })
        } else {
            Ok(())
        }
    }

    fn survey(&self, floats: &[u32]) -> Result<Vec<Survey>, EncodeError> {
        let checked = |(tensor, grid): (usize, &Grid)| match survey(&floats[grid.slot.high.clone()]) {
            Survey { largest, .. } if !largest.is_finite() => Err(EncodeError::NotFinite { tensor }),
            Survey { largest, .. } if largest > grid.slot.limit as f32 * LIMIT_TOLERANCE => {
                Err(EncodeError::BeyondLimit { tensor, largest })
            }
            survey => Ok(survey),
        };
        self.grids.iter().enumerate().map(checked).collect()
    }

    /// Returns what each tensor is multiplied by. The whole update is clipped first, and then each outlying tensor.
    fn clip_and_histogram(&self, surveys: &[Survey], weight: u32) -> (Vec<f64>, SiteHistograms, Clipped) {
        let tensors = || self.grids.iter().zip(surveys);
        let real = tensors().filter(|(grid, _)| grid.slot.is_real);
        let whole_norm = real.map(|(_, survey)| survey.norm * survey.norm).sum::<f64>().sqrt();
        let whole_factor = self.clip().filter(|&clip| whole_norm > clip).map(|clip| clip / whole_norm);

        let mut clipped = Clipped { as_a_whole: whole_factor.is_some(), outliers: Vec::new() };
        let (mut factors, mut classes) = (Vec::new(), Vec::new());
        for (tensor, (Grid { slot, learned, .. }, survey)) in tensors().enumerate() {
            let mut factor = whole_factor.filter(|_| slot.is_real).unwrap_or(1.0);
            let size = factor * slot.size(survey.norm, survey.largest.into()) / self.stretch(weight);
            let class = slot.classes().of(size);
            if class > learned.bound {
                clipped.outliers.push(tensor);
                factor *= slot.classes().edge(learned.bound) / size;
            }
            factors.push(factor);
            classes.push(class);
        }
        let is_outlier = !clipped.outliers.is_empty();
        (factors, SiteHistograms { tensors: classes, whole: self.whole.of(whole_norm), is_outlier }, clipped)
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Encoded(redacted)")
    }
}

/// A trainer that keeps to the limit can still pass it by the rounding of `new - old`, so this much is allowed.
pub const LIMIT_TOLERANCE: f32 = 1.0001;

/// Separate sums for each lane let the compiler use vector instructions without reordering anything.
const LANES: usize = 8;

/// Random words are made for this many elements at a time, which stay in the cache.
const PIECE_WORDS: usize = 1 << 14;

/// What a first pass finds in a tensor whose words still hold floats.
struct Survey {
    norm: f64,
    /// The largest magnitude. It is not finite if any element is not.
    largest: f32,
    squares: [f64; LANES],
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn survey(floats: &[u32]) -> Survey {
    let (mut squares, mut largest) = ([0.0; LANES], 0);
    for block in floats.chunks(512 * LANES) {
        // Without their signs, floats order as integers do, with NaN above infinity.
        let magnitudes = block.iter().map(|bits| bits.cast_signed() & i32::MAX);
        largest = magnitudes.fold(largest, i32::max);
        let mut add = |row: &[u32]| {
            squares.iter_mut().zip(row).for_each(|(sum, &bits)| *sum += value(bits) * value(bits))
        };
        let (rows, rest) = block.as_chunks::<LANES>();
        rows.iter().for_each(|row| add(row));
        add(rest);
    }
    let norm = squares.iter().sum::<f64>().sqrt();
    Survey { norm, largest: f32::from_bits(largest.cast_unsigned()), squares }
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
///
/// The high words and the low limbs are summed separately. If a value were split by plain rounding, only the heaviest
/// site might have high words that are not zero, and their sum would be its update. So the split rounds at random.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round(grid: &Grid, scale: f64, words: &mut [u32], dither: &Masks, split: &Masks) {
    let (before, after) = words.split_at_mut(grid.slot.high.end);
    let high = before[grid.slot.high.start..].chunks_mut(PIECE_WORDS);
    let limbs =
        grid.low.as_ref().map_or(0..0, |low| low.start - grid.slot.high.end..low.end - grid.slot.high.end);
    let mut low = after[limbs].chunks_mut(PIECE_WORDS);
    let mut offsets = Vec::new();
    for (first, high) in grid.slot.high.clone().step_by(PIECE_WORDS).zip(high) {
        offsets.clear();
        offsets.resize(high.len(), 0);
        dither.apply(first, &mut offsets);
        let elements = high.iter_mut().zip(&offsets);
        let Some(low) = low.next() else {
            elements.for_each(|(word, &offset)| *word = nearest(value(*word) * scale, offset) as u32);
            continue;
        };
        // The limbs are still zero, so they can hold the split's random words meanwhile.
        split.apply(first, low);
        for ((word, &offset), limb) in elements.zip(low) {
            let steps = nearest(value(*word) * scale, offset);
            let carried = (steps + i64::from(*limb >> (32 - LOW_BITS))) >> LOW_BITS;
            (*word, *limb) = (carried as u32, (steps - (carried << LOW_BITS)) as u32);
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

fn value(bits: u32) -> f64 {
    f32::from_bits(bits).into()
}
