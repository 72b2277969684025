//! A site's side: add the noise, clip, scale and round an update in place, and report its size.

use std::fmt;
use std::ops::Range;

use multiversion::multiversion;
use zeroize::Zeroizing;

use super::Encoding;
use super::classes::Class;
use super::error::EncodeError;
use super::grid::Grid;
use super::histograms::{append_report, mark_as_clipped};
use super::noise::{self, BaseModel, Noise, centred, greater};
use super::terms::LIMIT_TOLERANCE;
use crate::checks::{CHECK_WORDS, Lanes, add_to_lanes, check_words_of_lanes};
use crate::histogram_rows::ROW_WORDS;
use crate::inquest::Shape;
use crate::masks::{Mask, Masks};

/// An update as words, ready to be masked.
#[derive(Clone, PartialEq)]
pub struct Encoded {
    pub words: Vec<u32>,
    pub clipped: Clipped,
}

/// How an update was clipped. The site should tell its own staff, since the coordinator learns only totals.
///
/// This is no reason to withdraw. If the charter does not allow it, the size histograms have the round repeated.
#[derive(Clone, Debug, PartialEq)]
pub struct Clipped {
    /// What the whole update was multiplied by. It is 1 if the update was within the round's norm, and 0 in an attempt
    /// that only measures the median.
    pub factor: f64,
    /// The update exceeded the learned bound, and not a norm that the charter sets for all sites.
    pub is_outlier: bool,
    /// The tensors, by index, that overflowed their packing and were scaled down further.
    pub tensors: Vec<usize>,
}

/// The randomness with which a site turns its values into words.
#[derive(Clone)]
pub struct Rounding {
    /// The seed of the random rounding. It need not be secret, but it must differ between the sites of a round, or the
    /// rounding errors of equal updates would add up instead of cancelling. The same update and seed always give the
    /// same mean.
    pub seed: u32,
    /// Secret, and new in each round. It decides how a value is split into a high word and a low limb, which has no
    /// effect on the mean. It also gives the bits of the clip mark and the move marks.
    pub split_key: Zeroizing<[u8; 32]>,
}

impl Encoding {
    /// Turns `update`, which was trained on `base`, into words in the same buffer. That need not move if its capacity is
    /// [`words`](Self::words). The same arguments always give the same words.
    pub fn encode(
        &self,
        update: Vec<f32>,
        base: &impl BaseModel,
        weight: u32,
        extra: &[u32],
        rounding: &Rounding,
    ) -> Result<Encoded, EncodeError> {
        self.check(update.len(), weight, extra.len())?;
        let mut words: Vec<u32> = bytemuck::cast_vec(update);
        let extents: Vec<_> = self.grids.iter().map(|grid| grid.extent).collect();
        let noises = noise::for_update(&extents, &words, base);
        let mut inputs = Inputs::new(base, rounding, &words);
        let measure = |(tensor, grid)| inputs.measure(tensor, grid, noises[tensor], &words);
        let measures: Vec<Measure> = self.grids.iter().enumerate().map(measure).collect();
        self.check_limits(&measures)?;
        noise::check(&extents, &noises, &words, base)?;
        let (factors, reports, clipped) = self.clip_and_report(&measures);

        words.reserve_exact(self.words() - words.len());
        words.resize(self.value_words(), 0);
        let mut lanes = [0; CHECK_WORDS];
        for (tensor, grid) in self.grids.iter().enumerate() {
            let scale = grid.scale * self.scales.cohort.share(weight.into()) * factors[tensor];
            inputs.round(tensor, grid, noises[tensor], scale, &mut words, &mut lanes);
        }
        words.extend(check_words_of_lanes(lanes, self.value_words()));
        words.extend(extra);
        words.resize(self.move_marks().end, 0);
        let marks = &mut words[self.move_marks()];
        inputs.split.apply(self.move_marks().start, marks);
        for (mark, _) in marks.iter_mut().zip(&measures).filter(|(_, it)| it.largest_without_noise == 0.0) {
            *mark = 0;
        }
        reports.into_iter().for_each(|class| append_report(class, &mut words));
        if clipped.is_outlier || !clipped.tensors.is_empty() {
            let mut secret = vec![0; if clipped.is_outlier { ROW_WORDS } else { 2 * ROW_WORDS }];
            inputs.split.apply(self.histogram_words().start, &mut secret);
            mark_as_clipped(&mut words[self.histogram_words()], &secret);
        }
        Ok(Encoded { words, clipped })
    }

    fn check(&self, parameters: usize, weight: u32, extra_words: usize) -> Result<(), EncodeError> {
        let heaviest = self.scales.cohort.heaviest;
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

    fn check_limits(&self, measures: &[Measure]) -> Result<(), EncodeError> {
        let check = |(tensor, grid): (usize, &Grid)| match measures[tensor].largest_without_noise {
            largest if !largest.is_finite() => Err(EncodeError::NotFinite { tensor }),
            largest if largest > grid.extent.limit as f32 * LIMIT_TOLERANCE => {
                Err(EncodeError::BeyondLimit { tensor, largest })
            }
            _ => Ok(()),
        };
        self.grids.iter().enumerate().try_for_each(check)
    }

    /// Returns what each tensor is multiplied by, and the report for each histogram row.
    fn clip_and_report(&self, measures: &[Measure]) -> (Vec<f64>, Vec<Class>, Clipped) {
        let tensors = || self.grids.iter().zip(measures);
        let real = tensors().filter(|(grid, _)| grid.extent.is_real());
        let in_units = real.map(|(grid, measure)| measure.norm / grid.unit);
        let norm = in_units.map(|norm| norm * norm).sum::<f64>().sqrt();
        let (most, class) = (self.clip.unwrap_or(self.outlier_bound()), self.whole.of(norm));
        let mut clipped = Clipped {
            factor: if norm > most { most / norm } else { 1.0 },
            is_outlier: class > self.bound,
            tensors: Vec::new(),
        };

        let (mut factors, mut reports) = (Vec::new(), vec![class]);
        for (tensor, (grid, measure)) in tensors().enumerate() {
            let mut factor = if grid.extent.is_real() { clipped.factor } else { 1.0 };
            if let Some(packing) = grid.packing {
                let size = factor * grid.size(measure.norm, measure.largest);
                let class = grid.classes().of(size);
                // This applies to every site. If it cut only outliers, a coordinator could call all sites but the smallest
                // outliers, and cut them to nothing.
                if class > packing.bound {
                    factor *= grid.classes().edge(packing.bound) / size;
                    clipped.tensors.push(tensor);
                }
                // An outlier has no say in the packing, or one broken trainer would double everyone's uploads.
                reports.push(if clipped.is_outlier { 0 } else { class });
            }
            factors.push(factor);
        }
        (factors, reports, clipped)
    }
}

impl Clipped {
    /// There is nothing to tell the site's staff.
    pub const NOTHING: Self = Self { factor: 1.0, is_outlier: false, tensors: Vec::new() };
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Encoded(redacted)")
    }
}

/// Separate sums for each lane let the compiler use vector instructions without reordering anything.
const LANES: usize = 8;

/// The norm and the largest magnitude of a tensor with its noise. In a slow half-precision trainer the noise is a good
/// part of both, so they are what the clipping must go by.
struct Measure {
    norm: f64,
    largest: f64,
    /// What the signed limit applies to. If it is not finite, the other two mean nothing.
    largest_without_noise: f32,
}

/// What encoding needs beside each element: the old value and the random words. They are made a piece at a time.
struct Inputs<'a, B> {
    base: &'a B,
    dither: Masks,
    split: Masks,
    old: Vec<f64>,
    random: Vec<u32>,
}

impl<'a, B: BaseModel> Inputs<'a, B> {
    /// Each element gets one random word, for its noise and for the offset that makes its rounding unbiased.
    ///
    /// These words must be secret and have no pattern. A coordinator that knew them could take the noise off again. And at a
    /// coarse scale a site's word is non-zero only where its offset is near a half, so it could read that site's signs. The
    /// key is a hash of the whole update: it is as secret as the update, and the same update always gives the same words, so
    /// a retry offers no second sample of the noise.
    fn new(base: &'a B, rounding: &Rounding, floats: &[u32]) -> Self {
        Self {
            base,
            dither: Masks(vec![Mask::dither(rounding.seed, bytemuck::cast_slice(floats))]),
            split: Masks(vec![Mask::split(&rounding.split_key)]),
            old: Vec::new(),
            random: Vec::new(),
        }
    }

    fn measure(&mut self, tensor: usize, grid: &Grid, noise: Noise, words: &[u32]) -> Measure {
        let (mut squares, mut largest, mut largest_bits) = (0.0, 0.0, 0);
        for piece in noise::pieces(grid.len()) {
            let floats = &words[grid.high.clone()][piece.clone()];
            self.load(tensor, grid, noise, piece, floats);
            largest_bits = largest_magnitude_bits(floats).max(largest_bits);
            let found = measure(floats, &self.old, &self.random, noise);
            (squares, largest) = (squares + found.0, greater(largest, found.1));
        }
        Measure { norm: squares.sqrt(), largest, largest_without_noise: f32::from_bits(largest_bits) }
    }

    /// Replaces a tensor's floats by words, and adds those to their `lanes` while they are in the cache.
    fn round(
        &mut self,
        tensor: usize,
        grid: &Grid,
        noise: Noise,
        scale: f64,
        words: &mut [u32],
        lanes: &mut Lanes,
    ) {
        let (before, after) = words.split_at_mut(grid.high.end);
        for piece in noise::pieces(grid.len()) {
            let high = &mut before[grid.high.start..][piece.clone()];
            self.load(tensor, grid, noise, piece.clone(), high);
            if let Some(limbs) = grid.low.as_ref().filter(|_| grid.depth > 1) {
                let low = &mut after[limbs.start - grid.high.end..][..limbs.len()];
                self.round_to_many_words(grid, noise, scale, piece.clone(), high, low);
                for first in (0..usize::from(grid.depth)).map(|limb| limb * grid.len() + piece.start) {
                    add_to_lanes(lanes, limbs.start + first, &low[first..][..piece.len()]);
                }
            } else if let Some(limbs) = &grid.low {
                // The limbs are still zero, so they can hold the split's random words meanwhile.
                let low = &mut after[limbs.start - grid.high.end..][piece.clone()];
                self.split.apply(grid.high.start + piece.start, low);
                round_to_two_words(high, low, &self.old, &self.random, noise, scale, grid.limb_bits);
                add_to_lanes(lanes, limbs.start + piece.start, low);
            } else {
                round_to_one_word(high, &self.old, &self.random, noise, scale);
            }
            add_to_lanes(lanes, grid.high.start + piece.start, high);
        }
    }

    /// Rounds a loaded `piece` of a tensor that has several limbs. `limbs` has those of the whole tensor.
    ///
    /// So many words hold more digits than a value has. If those were left zero, the last digits of the sum would be those
    /// of the site whose value is smallest. So they are filled at random. Each word is then split from the next at random,
    /// as in [`round_to_two_words`].
    fn round_to_many_words(
        &self,
        grid: &Grid,
        noise: Noise,
        scale: f64,
        piece: Range<usize>,
        high: &mut [u32],
        limbs: &mut [u32],
    ) {
        let (depth, bits) = (usize::from(grid.depth), grid.limb_bits);
        let steps_per_word = f64::from(1u32 << bits);
        let first = |limb: usize| limb * grid.len() + piece.start;
        let secret_words = |masks: &Masks| {
            let of_limb = |limb| {
                let mut words = vec![0; piece.len()];
                masks.apply(grid.low.as_ref().map_or(0, |low| low.start) + first(limb), &mut words);
                words
            };
            Vec::from_iter((0..depth).map(of_limb))
        };
        let (fills, splits) = (secret_words(&self.dither), secret_words(&self.split));
        for (index, (word, (&old, &random))) in
            high.iter_mut().zip(self.old.iter().zip(&self.random)).enumerate()
        {
            let (mut rest, mut grain) =
                (noise.add(*word, old, random) * scale, noise.grain(*word, old) * scale);
            let mut digits = [0; Shape::MOST_LIMBS as usize + 1];
            for (digit, fill) in digits.iter_mut().zip(&fills) {
                *digit = nearest(rest);
                rest = (rest - f64::from(*digit) + grain.min(1.0) * centred(fill[index])) * steps_per_word;
                grain *= steps_per_word;
            }
            digits[depth] = nearest(rest + offset(random));
            for limb in (0..depth).rev() {
                let carry = (digits[limb + 1] + (splits[limb][index] >> (32 - bits)).cast_signed()) >> bits;
                limbs[first(limb) + index] = (digits[limb + 1] - (carry << bits)).cast_unsigned();
                digits[limb] += carry;
            }
            *word = digits[0].cast_unsigned();
        }
    }

    fn load(&mut self, tensor: usize, grid: &Grid, noise: Noise, piece: Range<usize>, floats: &[u32]) {
        self.old.resize(piece.len(), 0.0);
        self.base.read(tensor, piece.start, &mut self.old);
        self.random.clear();
        self.random.resize(piece.len(), 0);
        self.dither.apply(grid.high.start + piece.start, &mut self.random);
        if let Some(remainders) = self.base.remainders(tensor).filter(|_| noise.has_remainders()) {
            noise.prepare(floats, &remainders[piece], &self.random, &mut self.old);
        }
    }
}

/// The bits of the largest magnitude, which is not finite if any element is not.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn largest_magnitude_bits(floats: &[u32]) -> u32 {
    // Without their signs, floats order as integers do, with NaN above infinity.
    let magnitudes = floats.iter().map(|bits| bits.cast_signed() & i32::MAX);
    magnitudes.fold(0, i32::max).cast_unsigned()
}

/// The sum of the squares and the largest magnitude of some elements with their noise.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn measure(floats: &[u32], old: &[f64], random: &[u32], noise: Noise) -> (f64, f64) {
    let (mut squares, mut largest) = ([0.0; LANES], [0.0; LANES]);
    let mut noisy = [0.0; 64 * LANES];
    let (len, inputs) = (noisy.len(), old.chunks(noisy.len()).zip(random.chunks(noisy.len())));
    for (floats, (old, random)) in floats.chunks(len).zip(inputs) {
        noisy[floats.len()..].fill(0.0);
        for (noisy, ((&float, &old), &random)) in noisy.iter_mut().zip(floats.iter().zip(old).zip(random)) {
            *noisy = noise.add(float, old, random).abs();
        }
        for row in noisy.as_chunks::<LANES>().0 {
            squares = std::array::from_fn(|lane| squares[lane] + row[lane] * row[lane]);
            largest = std::array::from_fn(|lane| greater(largest[lane], row[lane]));
        }
    }
    (squares.iter().sum(), largest.into_iter().fold(0.0, greater))
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round_to_one_word(words: &mut [u32], old: &[f64], random: &[u32], noise: Noise, scale: f64) {
    for (word, (&old, &random)) in words.iter_mut().zip(old.iter().zip(random)) {
        *word = nearest(noise.add(*word, old, random) * scale + offset(random)).cast_unsigned();
    }
}

/// `low` holds random words at first.
///
/// The high words and the low limbs are summed separately. If a value were split by plain rounding, only the heaviest
/// site might have high words that are not zero, and their sum would be its update. So the split rounds at random.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round_to_two_words(
    high: &mut [u32],
    low: &mut [u32],
    old: &[f64],
    random: &[u32],
    noise: Noise,
    scale: f64,
    limb_bits: u32,
) {
    let steps_per_word = f64::from(1u32 << limb_bits);
    for ((word, limb), (&old, &random)) in high.iter_mut().zip(low).zip(old.iter().zip(random)) {
        let scaled = noise.add(*word, old, random) * scale;
        let whole = nearest(scaled);
        let steps = nearest((scaled - f64::from(whole)) * steps_per_word + offset(random));
        let carry = (steps + (*limb >> (32 - limb_bits)).cast_signed()) >> limb_bits;
        (*word, *limb) = ((whole + carry).cast_unsigned(), (steps - (carry << limb_bits)).cast_unsigned());
    }
}

/// What is added before rounding, so that even equal updates have errors that grow only with the root of the sites. It
/// never reaches a half, so zero stays zero. The noise is decided by the word's high half, and this by its low half.
#[inline(always)]
fn offset(random: u32) -> f64 {
    centred(random.rotate_left(16))
}

/// The integer nearest to `value`, whose magnitude is below 2^31.
#[inline(always)]
fn nearest(value: f64) -> i32 {
    // Adding this leaves the rounded value in the low bits. Unlike a cast, it uses vector instructions.
    const SHIFTER: f64 = (3u64 << 51) as f64;
    (value + SHIFTER).to_bits() as i32
}
