//! Rounds a turned update for one attempt. Nothing is stored: each read works out the same integers again.

use std::fmt;
use std::ops::Range;

use multiversion::multiversion;
use wardround_encoding::noise::Noise;
use wardround_encoding::rounding::{Elements, Random, round, rounded, stream_of};
use wardround_plan::Format;
use wardround_words::Stream;

use crate::attempt::Attempt;
use crate::hadamard::BLOCK;
use crate::turned::{Float, Floats, Turned};

/// A float32 has this many significant bits. In words that are no wider, the rounding alone hides the gaps between such floats.
const NARROW_BITS: usize = f32::MANTISSA_DIGITS as usize;

/// One site's integers in one attempt. They may be read in any order, and from any thread.
pub struct Upload<'a> {
    attempt: &'a Attempt<'a>,
    turned: &'a Turned,
    /// What the update is multiplied by, for its clipping and its weight.
    multiplier: f64,
    /// Each has a row for each piece. The noise of the turned floats is the same in every attempt.
    noise_words: Stream,
    rounding_words: Stream,
}

impl Turned {
    /// `clipping` is the factor that brings the whole update within the attempt's bound, and `weight` is the site's.
    pub fn upload<'a>(&'a self, attempt: &'a Attempt, clipping: f64, weight: u32) -> Upload<'a> {
        let (mut hasher, multiplier) = (self.hasher.clone(), clipping * attempt.cohort.share(weight.into()));
        let noise_words = stream_of(&hasher);
        // With the same offsets under many units, the points at which a sum jumps would show one site's values.
        let units = (0..attempt.cut.pieces().len()).map(|piece| attempt.unit(piece));
        for number in units.chain([attempt.proof_unit(), multiplier]) {
            hasher.update(&number.to_le_bytes());
        }
        Upload { attempt, turned: self, multiplier, noise_words, rounding_words: stream_of(&hasher) }
    }
}

impl Upload<'_> {
    /// The samples of all pieces, in the order of the cut. They are sent in 64-bit words, under the same masks as the words.
    pub fn samples(&self) -> Vec<i64> {
        let (mut samples, mut room) = (Vec::new(), Vec::new());
        for (index, &piece) in self.attempt.cut.pieces().iter().enumerate() {
            let places = self.turned.rotation.places(index, piece);
            let noise_at = |&place: &usize| self.noise_words.words(index, place, 1, &mut room)[0];
            let noise = Vec::from_iter(places.iter().map(noise_at));
            let random = self.rounding_words.words(index, piece.len, 2 * places.len(), &mut room);
            let (offsets, coins) = random.split_at(places.len());
            let (mut own, scale) = (vec![0; places.len()], self.multiplier / self.attempt.sample_unit(index));
            self.round_finely(index, places.into_iter(), &noise, offsets, scale, &mut own);
            // Samples of zero say that a piece needs no words. But one that moved can be zero in every sampled place.
            let mark = i64::from(self.turned.has_moved[index] & (self.multiplier > 0.0));
            samples.extend(
                own.iter().zip(coins).map(|(sample, coin)| sample + mark * i64::from(coin[0] & 2) - mark),
            );
        }
        samples
    }

    /// Whether [`Self::read_narrow`] may be used. That follows from the attempt's width alone.
    pub fn is_narrow(&self) -> bool {
        self.attempt.width().bits() <= NARROW_BITS
    }

    /// Writes the true integers from the upload's index `first` on. They are sent modulo the width.
    ///
    /// # Panics
    /// If they go past the end of the upload.
    pub fn read(&self, first: u64, integers: &mut [i64]) {
        let mut room = Vec::new();
        self.for_each_block(first, integers, |index, places, offsets, scale, integers| {
            if self.is_narrow() {
                self.round_narrowly(index, places, offsets, scale, integers);
            } else {
                let noise = self.noise_words.words(index, places.start, places.len(), &mut room);
                self.round_finely(index, places, noise, offsets, scale, integers);
            }
        });
    }

    /// The same integers in 32 bits. One that does not fit keeps its word, and is at least `2^30`, so it never looks small.
    ///
    /// # Panics
    /// Also if the upload is not [narrow](Self::is_narrow).
    pub fn read_narrow(&self, first: u64, integers: &mut [i32]) {
        assert!(self.is_narrow(), "wider words need the noise of the turned floats");
        self.for_each_block(first, integers, |index, places, offsets, scale, integers| {
            self.round_narrowly(index, places, offsets, scale, integers);
        });
    }

    /// `visit` gets a piece's index, some places in it, their random offsets, the units in 1 of the update, and their room.
    fn for_each_block<T>(
        &self,
        mut first: u64,
        mut integers: &mut [T],
        mut visit: impl FnMut(usize, Range<usize>, &[Random], f64, &mut [T]),
    ) {
        let (all, mut room) = (self.attempt.sent(), Vec::new());
        while !integers.is_empty() {
            let sent = all[all.partition_point(|it| it.first + it.len as u64 <= first)];
            let start = (first - sent.first) as usize;
            let len = integers.len().min(sent.len - start).min(BLOCK);
            let offsets = self.rounding_words.words(sent.piece, start, len, &mut room);
            let block = integers.split_off_mut(..len).expect("so many are left");
            visit(
                sent.piece,
                start..start + len,
                offsets,
                self.multiplier / self.attempt.unit(sent.piece),
                block,
            );
            first += len as u64;
        }
    }

    fn round_narrowly<I: Integer>(
        &self,
        index: usize,
        places: Range<usize>,
        offsets: &[Random],
        scale: f64,
        to: &mut [I],
    ) {
        let piece = self.attempt.cut.pieces()[index];
        match &self.turned.tensors[piece.tensor] {
            Floats::Single(values) => round_floats(&values[piece.first..][places], offsets, scale, to),
            Floats::Double(values) => round_floats(&values[piece.first..][places], offsets, scale, to),
        }
    }

    /// A fine unit would show the gaps between the turned floats, and through them one site's values. So they get format
    /// noise of their own.
    fn round_finely(
        &self,
        index: usize,
        places: impl Iterator<Item = usize>,
        random: &[Random],
        offsets: &[Random],
        scale: f64,
        integers: &mut [i64],
    ) {
        let piece = self.attempt.cut.pieces()[index];
        let (update, format): (Vec<f64>, _) = match &self.turned.tensors[piece.tensor] {
            Floats::Single(all) => {
                (places.map(|at| f64::from(all[piece.first + at])).collect(), Format::Float32)
            }
            Floats::Double(all) => (places.map(|at| all[piece.first + at]).collect(), Format::Float64),
        };
        let elements =
            Elements { update: &update, old: &[0.0; BLOCK], random, noise: Noise::of_format(format) };
        round(elements, scale, offsets, integers);
    }
}

impl fmt::Debug for Upload<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Upload(redacted)")
    }
}

/// A plan may have units that are far too fine. The word must then still be the true integer's, with all its digits filled.
/// If it were constant for a large site, a lying coordinator could take that site out of the sum and read the others.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn round_floats<T: Float, I: Integer>(values: &[T], offsets: &[Random], scale: f64, integers: &mut [I]) {
    for (integer, (&value, &offset)) in integers.iter_mut().zip(values.iter().zip(offsets)) {
        let value = value.into() * scale;
        *integer = I::holding(rounded(value, T::GRAIN * value.abs(), offset));
    }
}

trait Integer {
    fn holding(integer: i64) -> Self;
}

impl Integer for i64 {
    #[inline(always)]
    fn holding(integer: i64) -> Self {
        integer
    }
}

impl Integer for i32 {
    #[inline(always)]
    fn holding(integer: i64) -> Self {
        let low = integer as i32;
        if i64::from(low) == integer { low } else { low & ((1 << NARROW_BITS) - 1) | 1 << 30 }
    }
}
