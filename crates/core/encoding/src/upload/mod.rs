//! A site's side: prepare an update once, and then clip it and report its size for each attempt. Its rows are made on demand.

mod pieces;
mod prepared;
mod rows;

use std::fmt;
use std::sync::Arc;

pub use prepared::{Prepared, Surveyed};
use wardround_plan::classes::Class;
use wardround_words::{Stream, Width, Words};
use zeroize::Zeroizing;

use crate::encoding::Encoding;
use crate::error::UpdateError;
use crate::floats::peak;
use crate::measure::Measure;
use crate::role::Role;
use crate::rounding::stream_of;
use crate::scan::Trained;

/// The width of the [samples](Upload::samples).
pub const SAMPLE_WIDTH: Width = Width::new(64).unwrap();

/// What one site brings to a round.
#[derive(Clone, Copy)]
pub struct Contribution<'a> {
    pub trained: Trained<'a>,
    /// The values of each named sum.
    pub sums: &'a [Vec<f64>],
    pub weight: u32,
    /// See [`Encoding::survey`].
    pub seed: u32,
}

/// One site's integers, as [`Rows`](wardround_proofs::Rows). It works out a row whenever it is asked.
/// The same contribution and encoding always give the same integers.
pub struct Upload<'a> {
    encoding: &'a Encoding,
    contribution: Contribution<'a>,
    measured: Arc<Measured>,
}

/// A prepared update, with how one attempt scales and rounds it. It borrows nothing, and is as secret as the update.
pub struct Measured {
    prepared: Arc<Prepared>,
    /// The words of the rounding, with a row for each array, and then one for each piece's samples.
    rounding_words: Stream,
    /// The same for the named sums. Those may be random, and must not change how a tensor is rounded.
    sum_words: Stream,
    /// The site's share of the cohort's weight.
    share: f64,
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

impl Encoding {
    /// [Prepares a copy](Self::prepare_copy) of an update, and makes its upload.
    pub fn encode<'a>(&'a self, contribution: Contribution<'a>) -> Result<Upload<'a>, UpdateError> {
        self.upload(contribution, self.prepare_copy(contribution.trained, contribution.seed)?.into())
    }

    /// A site's upload in this attempt. `prepared` is that of the very same update, from any attempt with this rotation.
    pub fn upload<'a>(
        &'a self,
        contribution: Contribution<'a>,
        prepared: Arc<Prepared>,
    ) -> Result<Upload<'a>, UpdateError> {
        let (weight, heaviest) = (contribution.weight, self.cohort.heaviest);
        if weight > heaviest {
            return Err(UpdateError::Weight { weight, heaviest });
        }
        let (mut hasher, share) = (prepared.surveyed.hasher.clone(), self.cohort.share(weight.into()));
        self.hash_units(share, &mut hasher);
        let rounding_words = stream_of(&hasher);
        self.check_and_hash_sums(contribution.sums, &mut hasher)?;
        let sum_words = stream_of(&hasher);
        let (class, clipped) = self.clip_and_report(&prepared.surveyed.measures);
        if weight == 0 && class > 0 {
            return Err(UpdateError::MovedWithoutWeight);
        }
        Ok(self.resume(
            contribution,
            Measured { prepared, rounding_words, sum_words, share, class, clipped }.into(),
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
    fn hash_units(&self, share: f64, hasher: &mut blake3::Hasher) {
        hasher.update(self.layout().digest());
        let units = self.grids.arrays.iter().map(|grid| grid.finest_unit());
        for number in units.chain([self.grids.proof_unit, self.bound, share]) {
            hasher.update(&number.to_le_bytes());
        }
    }

    fn clip_and_report(&self, measures: &[Measure]) -> (Class, Clipped) {
        let real = || self.terms.tensors.iter().zip(measures).filter(|(extent, _)| extent.is_real());
        let norms = real().map(|(extent, it)| it.squares.sqrt() * self.terms.default_limit / extent.limit);
        // No element is beyond its limit, so only the rounding of this sum could take it past the top class.
        let norm = norms.map(|norm| norm * norm).sum::<f64>().sqrt().min(self.terms.largest_norm());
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

    /// The row that is masked and summed beside the others, and is not committed to. It has a *move mark* for each tensor,
    /// and then the samples of each piece. `key` is secret, and new in each round.
    ///
    /// A mark is a random word if the site moved a tensor without pieces, and otherwise 0. A sum of zeros may be a tensor that
    /// nobody moved, or a step that was rounded away. The marks tell those apart, and nobody can cancel a word that they do
    /// not know. A false mark does no more than a tiny step would.
    pub fn samples(&self, key: &[u8; 32]) -> Words {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("wardround encoding v1 move marks"));
        let (mut room, measures) = (Zeroizing::new(Vec::new()), &self.measured.prepared.surveyed.measures);
        let random = stream_of(hasher.update(key)).words(0, 0, 2 * measures.len(), &mut room);
        let mark = |(tensor, &word): (usize, &[u8; 8])| {
            let is_wide = self.encoding.grids.arrays[tensor].role == Role::Wide;
            i64::from_le_bytes(word)
                * i64::from(is_wide & (measures[tensor].peak > 0.0) & (self.multiplier() > 0.0))
        };
        let mut words = Zeroizing::new(Vec::with_capacity(self.encoding.samples()));
        words.extend(random.as_flattened().as_chunks().0.iter().enumerate().map(mark));
        (0..self.encoding.cut.pieces().len()).for_each(|index| self.sample(index, &mut words));
        Words::from_signed(SAMPLE_WIDTH, &words)
    }

    /// What the floating-point tensors are multiplied by, for their clipping and the site's weight.
    fn multiplier(&self) -> f64 {
        self.measured.clipped.factor * self.measured.share
    }
}

impl fmt::Debug for Upload<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Upload(redacted)")
    }
}
