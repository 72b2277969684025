//! Finds out which number formats a trainer's new values, or its updates, fill.
//!
//! The coordinator can time a site's masking. So every element costs the same work here, whether or not it moved, and no
//! search ends early.

use std::hint::select_unpredictable;

use multiversion::multiversion;
use wardround_plan::{Extent, Format, LIMIT_TOLERANCE, Terms, power_of_two};
use zeroize::Zeroizing;

use crate::error::UpdateError;
use crate::floats::{greater, lesser, nearest, peak, power_of_two_in};
use crate::scan::{CHUNK, Chunk, Trained, for_each_tensor};

/// The formats in which a trainer may compute although the file has a finer one, coarsest first.
pub(crate) const COARSE_FORMATS: [Format; 3] = [Format::Bfloat16, Format::Float16, Format::Float32];

/// The formats in which a trainer may work out its update, and then add that to the file's finer values. Coarsest first.
pub(crate) const HALF_FORMATS: [Format; 2] = [Format::Bfloat16, Format::Float16];

/// An update shows a format's step only if that is this many times the rounding to float32. Finer steps would fit by chance.
const CLEAR_STEP: f64 = 1024.0;

/// The relative step of a float32 and its remainder in float32, in which some trainers hand over a float64 tensor's update.
pub(crate) const PAIR_EPSILON: f64 = power_of_two(-48);

/// A step times this is a float whose last bit is worth that step.
const SHIFT: f64 = power_of_two(52);

/// The elements that are read at a time. A read of the model is a system call, which costs as much as surveying a thousand.
const BLOCK: usize = 4 * CHUNK;

/// Bounds what is held of tensors that have been read and not yet judged.
const TENSORS_AT_ONCE: usize = 4096;

/// What the elements of a tensor that moved have in common.
#[derive(Clone, Copy, Default)]
#[cfg_attr(test, derive(Debug, PartialEq))]
pub(crate) struct Survey {
    /// For each of the [`COARSE_FORMATS`] that is coarser than the file's.
    pub fits: [Fit; 3],
    /// For each of the [`HALF_FORMATS`], if the file's is finer: how the update fits as a difference of two of its numbers, and
    /// how it fits as one of them.
    pub update_fits: [[Fit; 2]; 2],
    /// For a float64 tensor, whether some step is no float32, some new value is none, and some step is no sum of two.
    fine_digits: [bool; 3],
}

/// How some values fit one format.
#[derive(Clone, Copy, Default)]
#[cfg_attr(test, derive(Debug, PartialEq))]
pub(crate) struct Fit {
    /// Some value is no number of that format.
    pub has_misfit: bool,
    /// A bit for each [odd ending](odd_ending) that some value has.
    pub endings: u64,
}

/// The distance between neighbouring numbers of a format.
#[derive(Clone, Copy)]
pub(crate) struct Spacing {
    /// The gap between neighbouring values from 1 to 2. It doubles with each power of two.
    pub at_one: f64,
    /// The smallest gap, which is that of the values near zero.
    pub least: f64,
}

impl Survey {
    pub fn of_each(extents: &[Extent], trained: Trained) -> Vec<Self> {
        for_each_tensor(extents, |tensor, extent| {
            let blocks = trained.scan_by(BLOCK, tensor, extent.len, |block| Self::of(block, extent.format));
            blocks.into_iter().fold(Self::default(), Self::and)
        })
    }

    /// Surveys each tensor, checks it against its limit and hashes it, all in one reading.
    ///
    /// The noise and the rounding must be secret, or a coordinator could take them off again. So their keys are hashes of
    /// the update, and as secret as it is. The noise goes by nothing else, so no plan draws a second sample of it.
    pub fn of_update(
        terms: &Terms,
        trained: Trained,
        seed: u32,
    ) -> Result<(Zeroizing<blake3::Hasher>, Vec<Self>), UpdateError> {
        let tensors = terms.tensors.chunks(TENSORS_AT_ONCE).enumerate().flat_map(|(batch, extents)| {
            for_each_tensor(extents, |index, &Extent { len, format, .. }| {
                let tensor = batch * TENSORS_AT_ONCE + index;
                trained.scan_by(BLOCK, tensor, len, |it| (Self::of(it, format), peak_and_hashes(it, format)))
            })
        });
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("wardround encoding v1 dither"));
        hasher.update(&seed.to_le_bytes());
        let mut surveys = Vec::new();
        for (tensor, blocks) in tensors.enumerate() {
            let (mut survey, mut largest) = (Self::default(), 0.0);
            for (part, (own_peak, hashes)) in &blocks {
                (survey, largest) = (survey.and(*part), peak(&[largest, *own_peak]));
                hasher.update(hashes.as_flattened());
            }
            if !largest.is_finite() {
                return Err(UpdateError::NotFinite { tensor });
            } else if largest > terms.largest_value(tensor) * f64::from(LIMIT_TOLERANCE) {
                return Err(UpdateError::BeyondLimit { tensor, largest });
            }
            surveys.push(survey);
        }
        Ok((hasher, surveys))
    }

    /// `format` is the file's.
    pub fn of(Chunk { update, old, .. }: &Chunk, format: Format) -> Self {
        let fit_of = |coarse| fit(update, old, Spacing::of(coarse));
        let mut survey = Self::default();
        if matches!(format, Format::Float32 | Format::Float64) {
            for (at, [new, difference, own]) in fit_halves(update, old).into_iter().enumerate() {
                (survey.fits[at], survey.update_fits[at]) = (new, [difference, own]);
            }
        }
        match format {
            Format::Float16 => survey.fits[0] = fit_of(Format::Bfloat16),
            Format::Float64 => {
                (survey.fits[2], survey.fine_digits) = (fit_of(Format::Float32), fine_digits(update, old))
            }
            Format::Bfloat16 | Format::Float32 | Format::Integer => {}
        }
        survey
    }

    pub fn and(self, other: Self) -> Self {
        let both =
            |a: Fit, b: Fit| Fit { has_misfit: a.has_misfit | b.has_misfit, endings: a.endings | b.endings };
        Self {
            fits: [0, 1, 2].map(|at| both(self.fits[at], other.fits[at])),
            update_fits: [0, 1]
                .map(|at| [0, 1].map(|it| both(self.update_fits[at][it], other.update_fits[at][it]))),
            fine_digits: [0, 1, 2].map(|at| self.fine_digits[at] | other.fine_digits[at]),
        }
    }

    /// The relative step of the update itself. If a float64 tensor's new values or its steps are all float32 numbers, they
    /// need that format's noise. If its steps are all the sum of two, the digits below those must be filled.
    pub fn own_epsilon(self) -> f64 {
        match self.fine_digits {
            [true, true, true] => f64::EPSILON,
            [true, true, false] => PAIR_EPSILON,
            _ => f32::EPSILON.into(),
        }
    }

    /// The same, as if the update had been worked out and handed over in float32.
    pub fn as_float32_update(self) -> Self {
        Self { fits: self.fits, ..Self::default() }
    }
}

impl Spacing {
    #[inline(always)]
    pub fn of(format: Format) -> Self {
        match format {
            Format::Bfloat16 => Self { at_one: power_of_two(-7), least: power_of_two(-133) },
            Format::Float16 => Self { at_one: power_of_two(-10), least: power_of_two(-24) },
            Format::Float32 => Self { at_one: power_of_two(-23), least: power_of_two(-149) },
            Format::Float64 => Self { at_one: power_of_two(-52), least: f64::from_bits(1) },
            Format::Integer => Self { at_one: 0.0, least: 1.0 },
        }
    }

    #[inline(always)]
    pub fn near(self, value: f64) -> f64 {
        greater(power_of_two_in(value) * self.at_one, self.least)
    }

    /// The gap near `value`, times [`SHIFT`].
    #[inline(always)]
    fn shifter_near(self, value: f64) -> f64 {
        Self { at_one: self.at_one * SHIFT, least: self.least * SHIFT }.near(value)
    }
}

/// The magnitude of `value` in whole steps, as an integer and as a float. `step` is a power of two, and not subnormal.
#[inline(always)]
pub(crate) fn in_steps(value: f64, step: f64) -> (i64, f64) {
    let reciprocal = f64::from_bits((2 * 1f64.to_bits()).wrapping_sub(step.to_bits()));
    nearest(value.abs() * reciprocal)
}

/// One bit for each odd number of steps modulo 128, and none for an even number.
#[inline(always)]
pub(crate) fn odd_ending(steps: i64) -> u64 {
    (steps.cast_unsigned() & 1) << ((steps >> 1) & 63)
}

/// The step of the update itself, if the trainer has rounded it to float32.
#[inline(always)]
pub(crate) fn own_rounding(update: f64) -> f64 {
    power_of_two_in(update) * f64::from(f32::EPSILON)
}

/// A [`Fit`] as vector instructions collect it: by the OR of two words for each value.
#[derive(Clone, Copy, Default)]
struct FitBits {
    /// The bits of what is left of the tolerance, whose sign is set for a misfit.
    slack: u64,
    endings: u64,
}

impl FitBits {
    /// Adding `shifter` rounds `magnitude` to whole steps, and leaves their number in the low bits.
    #[inline(always)]
    fn of(magnitude: f64, shifter: f64, tolerance: f64) -> Self {
        let shifted = magnitude + shifter;
        let (steps, distance) = (shifted.to_bits(), (magnitude - (shifted - shifter)).abs());
        Self {
            slack: (tolerance - distance).to_bits(),
            endings: (steps & 1).rotate_left((steps >> 1) as u32),
        }
    }

    #[inline(always)]
    fn of_new_value(update: f64, old: f64, coarse: Spacing) -> Self {
        // Zero fits every format, and has no odd ending.
        let new = select_unpredictable(update == 0.0, 0.0, old + update);
        Self::of(new.abs(), coarse.shifter_near(new), own_rounding(update))
    }

    /// The endings are those of the update in whole steps. So a constant has only one, and whole numbers, which are counts,
    /// have none.
    #[inline(always)]
    fn of_update(update: f64, old: f64, shifter: f64) -> Self {
        let rounding = Spacing::of(Format::Float32).near(old + update) + own_rounding(update);
        let magnitude = select_unpredictable(shifter >= CLEAR_STEP * SHIFT * rounding, update.abs(), 0.0);
        let Self { slack, endings } = Self::of(magnitude, shifter, rounding);
        Self { slack, endings: select_unpredictable(shifter < SHIFT, endings, 0) }
    }

    #[inline(always)]
    fn add(&mut self, other: Self) {
        self.slack |= other.slack;
        self.endings |= other.endings;
    }

    fn finish(self) -> Fit {
        Fit { has_misfit: self.slack.cast_signed() < 0, endings: self.endings }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fit(update: &[f64], old: &[f64], coarse: Spacing) -> Fit {
    let mut bits = FitBits::default();
    for (&update, &old) in update.iter().zip(old) {
        bits.add(FitBits::of_new_value(update, old, coarse));
    }
    bits.finish()
}

/// For each of the [`HALF_FORMATS`], the fit of the new values and the two fits of the update. One loop shares their work.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fit_halves(update: &[f64], old: &[f64]) -> [[Fit; 3]; 2] {
    #[inline(always)]
    fn add(bits: &mut [FitBits; 3], update: f64, old: f64, half: Spacing) {
        // The trainer has rounded the old value, so its own new value may be that much nearer to zero.
        let nearest_to_zero = greater(lesser(old.abs(), (old + update).abs() - half.near(old)), 0.0);
        bits[0].add(FitBits::of_new_value(update, old, half));
        bits[1].add(FitBits::of_update(update, old, half.shifter_near(nearest_to_zero)));
        bits[2].add(FitBits::of_update(update, old, half.shifter_near(update)));
    }
    let mut bits = [[FitBits::default(); 3]; 2];
    for (&update, &old) in update.iter().zip(old) {
        add(&mut bits[0], update, old, Spacing::of(HALF_FORMATS[0]));
        add(&mut bits[1], update, old, Spacing::of(HALF_FORMATS[1]));
    }
    bits.map(|bits| bits.map(FitBits::finish))
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fine_digits(update: &[f64], old: &[f64]) -> [bool; 3] {
    let (remainder, mut found) = (|value: f64| value - f64::from(value as f32), 0);
    for (&update, &old) in update.iter().zip(old) {
        let slack =
            2.0 * Spacing::of(Format::Float64).near(old.abs() + update.abs()) + PAIR_EPSILON * update.abs();
        let bits = u64::from(remainder(update).abs() > slack)
            | u64::from(remainder(old + update).abs() > slack) << 1
            | u64::from(remainder(remainder(update)) != 0.0) << 2;
        found |= select_unpredictable(update == 0.0, 0, bits);
    }
    [1, 2, 4].map(|bit| found & bit != 0)
}

/// The largest magnitude, and the hash of each chunk. Only a float64 tensor is hashed in float64, since hashing is slow.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn peak_and_hashes(block: &mut Chunk, format: Format) -> (f64, Zeroizing<Vec<[u8; 32]>>) {
    let (bytes, mut hashes) = (&mut block.rooms[0], Vec::with_capacity(block.update.len().div_ceil(CHUNK)));
    for update in block.update.chunks(CHUNK) {
        if format == Format::Float64 {
            bytes.resize(8 * update.len(), 0);
            bytes.as_chunks_mut().0.iter_mut().zip(update).for_each(|(it, value)| *it = value.to_le_bytes());
        } else {
            bytes.resize(4 * update.len(), 0);
            let floats = bytes.as_chunks_mut().0.iter_mut();
            floats.zip(update).for_each(|(it, &value)| *it = (value as f32).to_le_bytes());
        }
        hashes.push(blake3::hash(bytes).into());
    }
    (peak(&block.update), hashes.into())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The three fits of one element, straight from their definitions.
    fn plain_fits(update: f64, old: f64, half: Spacing) -> [Fit; 3] {
        let fit = |value: f64, step: f64, tolerance: f64| {
            let steps = (value.abs() / step).round_ties_even();
            Fit {
                has_misfit: (value.abs() - steps * step).abs() > tolerance,
                endings: odd_ending(steps as i64),
            }
        };
        let new = if update == 0.0 { 0.0 } else { old + update };
        let rounding = Spacing::of(Format::Float32).near(old + update) + own_rounding(update);
        let nearest_to_zero = old.abs().min((old + update).abs() - half.near(old)).max(0.0);
        let [difference, own] = [half.near(nearest_to_zero), half.near(update)].map(|step| {
            let found = fit(if step >= CLEAR_STEP * rounding { update } else { 0.0 }, step, rounding);
            Fit { endings: if step < 1.0 { found.endings } else { 0 }, ..found }
        });
        [fit(new, half.near(new), own_rounding(update)), difference, own]
    }

    #[test]
    fn the_vector_loop_finds_what_the_definitions_say_of_every_kind_of_value() {
        let mut random = StdRng::seed_from_u64(0);
        let mut draw = |around: i32| {
            let (bits, spread) =
                ([0, 1, 3, 8, 11, 24][random.random_range(0..6)], random.random_range(0..30));
            let whole = f64::from(random.random_range(-(1 << bits)..=1 << bits));
            f64::from((whole * power_of_two(around + random.random_range(-spread..=spread) - bits)) as f32)
        };
        let mut outcomes = std::collections::BTreeSet::new();
        for (case, around) in [-130, -20, -5, 0, 9, 90].into_iter().cycle().take(100_000).enumerate() {
            let (old, other) = (draw(around), draw(around));
            let update = if case % 5 < 2 { other } else { f64::from((other - old) as f32) };
            // The others do not move, so this is all that the survey sees, in a vector or after the last one.
            let (mut updates, olds) = ([0.0; 37], [old; 37]);
            updates[case % 37] = update;
            let expected = HALF_FORMATS.map(|half| plain_fits(update, old, Spacing::of(half)));
            assert_eq!(fit_halves(&updates, &olds), expected, "{old:e} and {update:e}");
            let fits = expected.as_flattened().iter().enumerate();
            outcomes.extend(fits.map(|(at, it)| (at, it.has_misfit, it.endings != 0)));
        }
        assert_eq!(outcomes.len(), 6 * 4, "each fit has had each outcome");
    }
}
