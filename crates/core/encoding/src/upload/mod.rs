//! A site's side: check an update, choose its noise, clip it and report its size. Its rows are then made on demand.

mod rows;

use std::fmt;
use std::sync::Arc;

use multiversion::multiversion;
use wardround_plan::LIFT;
use wardround_plan::classes::Class;
use wardround_words::{Stream, Width, Words};
use zeroize::Zeroizing;

use crate::encoding::Encoding;
use crate::error::UpdateError;
use crate::floats::{peak, squares};
use crate::grid::place_of_digit;
use crate::noise::{self, Noise, Sizes};
use crate::rounding::{Random, offset_of, random_words, stream_of};
use crate::scan::{Chunk, Trained};
use crate::survey::Survey;

/// The width of a [move mark](Upload::marks).
pub const MARK_WIDTH: Width = Width::new(32).unwrap();

/// What one site brings to a round.
#[derive(Clone, Copy)]
pub struct Contribution<'a> {
    pub trained: Trained<'a>,
    /// The values of each named sum.
    pub sums: &'a [Vec<f64>],
    pub weight: u32,
    /// It need not be secret, but it must differ between the sites of a round, or the rounding errors of equal updates would
    /// add up instead of cancelling.
    pub seed: u32,
}

/// One site's integers, as [`Rows`](wardround_proofs::Rows). It holds a few numbers for each tensor, and works out a row
/// whenever it is asked. The same contribution and encoding always give the same integers.
pub struct Upload<'a> {
    encoding: &'a Encoding,
    contribution: Contribution<'a>,
    measured: Arc<Measured>,
}

/// All that [`Encoding::encode`] learned by reading an update. It borrows nothing, and is as secret as the update.
pub struct Measured {
    tensors: Vec<Prepared>,
    /// The words of the format noise, with a row for each tensor.
    noise_words: Stream,
    /// The words of the rounding, with a row for each tensor.
    rounding_words: Stream,
    /// The same for the named sums. Those may be random, and must not change how a tensor is rounded.
    sum_words: Stream,
    class: Class,
    clipped: Clipped,
}

/// How an update was clipped. The site should tell its own staff, since the coordinator learns only totals.
///
/// This is no reason to withdraw. If the charter does not allow it, the size reports have the round repeated.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Clipped {
    /// What the floating-point tensors were multiplied by. It is 1 if the update was within the round's bound, and 0 in an
    /// attempt that only measures the median.
    pub factor: f64,
    /// The update exceeded the learned bound, and not a norm that the charter sets for all sites.
    pub is_outlier: bool,
}

#[derive(Clone, Copy)]
struct Prepared {
    noise: Noise,
    /// The units in 1 of the update, after weighting and clipping. It is 0 if the tensor did not move.
    scale: f64,
    /// The element that is rounded away from zero, so that not all are rounded to it.
    forced: Option<usize>,
}

impl Encoding {
    /// Prepares a site's upload. It reads the update twice, on all cores if it is large. Its work does not depend on the values.
    pub fn encode<'a>(&'a self, contribution: Contribution<'a>) -> Result<Upload<'a>, UpdateError> {
        let Contribution { trained, weight, .. } = contribution;
        let (extents, heaviest) = (&self.terms.tensors, self.cohort.heaviest);
        if weight > heaviest {
            return Err(UpdateError::Weight { weight, heaviest });
        }
        let (mut hasher, surveys) = Survey::of_update(&self.terms, trained, contribution.seed)?;
        let noise_words = stream_of(&hasher);
        self.hash_units(weight, &mut hasher);
        let rounding_words = stream_of(&hasher);
        self.check_and_hash_sums(contribution.sums, &mut hasher)?;
        let sum_words = stream_of(&hasher);
        let noises = noise::for_update(extents, &surveys);

        let measure = |(tensor, &noise): (usize, &Noise)| {
            let words = random_words(self.grids.arrays[tensor].depth);
            let chunks = trained.scan(tensor, extents[tensor].len, |chunk| {
                let Chunk { first, update, old, rooms: [for_noise, for_rounding], spare } = chunk;
                let sizes = noise.sizes(update, old, spare);
                let random = noise_words.words(tensor, *first, old.len(), for_noise);
                let (squares, peak) = measure_with_noise(update, old, random, noise);
                let random = rounding_words.words(tensor, *first * words, old.len() * words, for_rounding);
                let (nearness, index) = match words {
                    1 => nearest_to_rounding_up(update, random, old),
                    _ => nearest_to_rounding_up(
                        update,
                        &Vec::from_iter(random.iter().step_by(words).copied()),
                        old,
                    ),
                };
                Measure { sizes, squares, peak, nearness, nearest: *first + index }
            });
            chunks.into_iter().fold(Measure::default(), Measure::and)
        };
        let measures = Vec::from_iter(noises.iter().enumerate().map(measure));
        noise::check(extents, &noises, &Vec::from_iter(measures.iter().map(|it| it.sizes)))?;
        let (class, clipped) = self.clip_and_report(&measures);
        if weight == 0 && class > 0 {
            return Err(UpdateError::MovedWithoutWeight);
        }
        let prepare = |(tensor, noise): (usize, Noise)| {
            let factor = if extents[tensor].is_real() { clipped.factor } else { 1.0 };
            let scale = factor * self.cohort.share(weight.into()) / self.grids.arrays[tensor].unit;
            let Measure { peak, nearest, .. } = measures[tensor];
            let scale = if peak > 0.0 { scale } else { 0.0 };
            let is_below_unit =
                peak * (scale * LIFT) <= 1.001 * place_of_digit(self.grids.arrays[tensor].depth);
            Prepared { noise, scale, forced: (scale > 0.0 && is_below_unit).then_some(nearest) }
        };
        let tensors = noises.into_iter().enumerate().map(prepare).collect();
        Ok(self.resume(
            contribution,
            Measured { tensors, noise_words, rounding_words, sum_words, class, clipped }.into(),
        ))
    }

    /// The upload that this encoding made of this very contribution before, without reading the update again.
    pub fn resume<'a>(&'a self, contribution: Contribution<'a>, measured: Arc<Measured>) -> Upload<'a> {
        Upload { encoding: self, contribution, measured }
    }

    fn check_and_hash_sums(&self, sums: &[Vec<f64>], hasher: &mut blake3::Hasher) -> Result<(), UpdateError> {
        if !sums.iter().map(Vec::len).eq(self.terms.sums.iter().map(|sum| sum.len)) {
            return Err(UpdateError::SumShapes);
        }
        for (sum, values) in sums.iter().enumerate() {
            let largest = peak(values);
            if largest.is_nan() || largest > self.terms.sums[sum].limit {
                return Err(UpdateError::SumBeyondLimit { sum, largest });
            }
            for chunk in values.chunks(crate::scan::CHUNK) {
                hasher.update(
                    Zeroizing::new(Vec::from_iter(chunk.iter().map(|it| it.to_le_bytes()))).as_flattened(),
                );
            }
        }
        Ok(())
    }

    /// The rounding also goes by all that scales the update. With the same offsets under many units, the points at which a
    /// sum jumps would show one site's values.
    fn hash_units(&self, weight: u32, hasher: &mut blake3::Hasher) {
        hasher.update(self.layout().digest());
        let units = self.grids.arrays.iter().map(|grid| grid.finest_unit());
        for number in units.chain([self.bound, self.cohort.share(weight.into())]) {
            hasher.update(&number.to_le_bytes());
        }
    }

    fn clip_and_report(&self, measures: &[Measure]) -> (Class, Clipped) {
        let real = || self.terms.tensors.iter().zip(measures).filter(|(extent, _)| extent.is_real());
        let norms = real().map(|(extent, it)| it.squares.sqrt() * self.terms.default_limit / extent.limit);
        // No element is beyond its limit, so only the rounding of this sum could take it past the top class.
        let norm = norms.map(|norm| norm * norm).sum::<f64>().sqrt().min(self.classes.top);
        // Integers have no part in the norm, and the squares of a tiny float64 step are zero. But class 0 says that nothing moved.
        let class = self.classes.of(norm).max(measures.iter().any(|it| it.peak > 0.0).into());
        let factor = match self.bound {
            0.0 => 0.0,
            bound => (bound / norm.abs()).min(1.0),
        };
        (class, Clipped { factor, is_outlier: class > self.outlier_class })
    }
}

impl Upload<'_> {
    /// What [`Encoding::resume`] needs.
    pub fn into_measured(self) -> Arc<Measured> {
        self.measured
    }

    pub fn clipped(&self) -> Clipped {
        self.measured.clipped
    }

    /// The size class of the whole update before clipping, which the last row reports. It is as secret as the update.
    pub fn class(&self) -> Class {
        self.measured.class
    }

    /// The *move marks*: for each tensor a random word if the site moved it, and otherwise 0. They are masked and summed
    /// beside the rows, and are not committed to. `key` is secret, and new in each round.
    ///
    /// A sum of zeros may be a tensor that nobody moved, or a step that was rounded away. The marks tell those apart, and
    /// nobody can cancel a word that they do not know. A false mark does no more than a tiny step would.
    pub fn marks(&self, key: &[u8; 32]) -> Words {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("wardround encoding v1 move marks"));
        let mut room = Zeroizing::new(Vec::new());
        let random = stream_of(hasher.update(key)).words(0, 0, self.measured.tensors.len(), &mut room);
        let mark = |(tensor, &word): (&Prepared, &Random)| {
            if tensor.scale > 0.0 { i64::from(u32::from_le_bytes(word)) } else { 0 }
        };
        Words::from_signed(MARK_WIDTH, &Vec::from_iter(self.measured.tensors.iter().zip(random).map(mark)))
    }
}

impl fmt::Debug for Upload<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Upload(redacted)")
    }
}

/// The sum of the squares and the largest magnitude of a tensor with its noise. In a slow half-precision trainer the noise is
/// a good part of both, so they are what the clipping must go by.
#[derive(Clone, Copy, Default)]
struct Measure {
    /// Those from before the noise was added.
    sizes: Sizes,
    squares: f64,
    peak: f64,
    /// The element that is [nearest to being rounded away from zero](nearest_to_rounding_up), and how near.
    nearest: usize,
    nearness: f64,
}

impl Measure {
    fn and(self, other: Self) -> Self {
        let nearer = if other.nearness > self.nearness { other } else { self };
        Self {
            sizes: self.sizes.and(other.sizes),
            squares: self.squares + other.squares,
            peak: self.peak.max(other.peak),
            ..nearer
        }
    }
}

/// Adds the noise, and returns the sum of the squares and the largest magnitude.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn measure_with_noise(update: &mut [f64], old: &[f64], random: &[Random], noise: Noise) -> (f64, f64) {
    for (value, (&old, &random)) in update.iter_mut().zip(old.iter().zip(random)) {
        *value = noise.add(*value, old, u32::from_le_bytes(random));
    }
    (squares(update, 1.0), peak(update))
}

/// Among values that are all below one unit, how near the nearest is to being rounded away from zero, and its index. If any is
/// rounded so, this one is, and forcing it changes nothing. Otherwise it is a random choice that favours large values as the
/// rounding does. Taking the largest would show where that is.
///
/// It is sought in every tensor, or the time would tell a coordinator whether a tensor is below the unit that it chose.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn nearest_to_rounding_up(values: &[f64], offsets: &[Random], scratch: &mut [f64]) -> (f64, usize) {
    for (nearness, (&value, &offset)) in scratch.iter_mut().zip(values.iter().zip(offsets)) {
        *nearness = value.abs() * LIFT / (0.5 - 1f64.copysign(value) * offset_of(offset));
    }
    let most = peak(scratch);
    let index_if_most =
        |(index, &nearness): (usize, &f64)| if nearness == most { index as u32 } else { u32::MAX };
    (most, scratch.iter().enumerate().map(index_if_most).fold(u32::MAX, u32::min) as usize)
}
