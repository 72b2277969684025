//! Finds out which number formats a trainer's new values, or its updates, fill.
//!
//! The coordinator can time a site's masking. So every element costs the same work here, whether or not it moved, and no
//! search ends early.

use std::hint::select_unpredictable;

use multiversion::multiversion;
use wardround_plan::{Extent, Format, power_of_two};

use crate::floats::{greater, lesser, nearest, power_of_two_in};
use crate::scan::{Chunk, Trained};

/// The formats in which a trainer may compute although the file has a finer one, coarsest first.
pub(crate) const COARSE_FORMATS: [Format; 3] = [Format::Bfloat16, Format::Float16, Format::Float32];

/// The formats in which a trainer may work out its update, and then add that to the file's finer values. Coarsest first.
pub(crate) const HALF_FORMATS: [Format; 2] = [Format::Bfloat16, Format::Float16];

/// An update shows a format's step only if that is this many times the rounding to float32. Finer steps would fit by chance.
const CLEAR_STEP: f64 = 1024.0;

/// The relative step of a float32 and its remainder in float32, in which some trainers hand over a float64 tensor's update.
pub(crate) const PAIR_EPSILON: f64 = power_of_two(-48);

/// What the elements of a tensor that moved have in common.
#[derive(Clone, Copy, Default)]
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
        let of_tensor = |(tensor, extent): (usize, &Extent)| {
            let chunks = trained.scan(tensor, extent.len, |chunk| Self::of(chunk, extent.format));
            chunks.into_iter().fold(Self::default(), Self::and)
        };
        extents.iter().enumerate().map(of_tensor).collect()
    }

    /// `format` is the file's.
    pub fn of(Chunk { update, old, .. }: &Chunk, format: Format) -> Self {
        let fit_of = |coarse: Spacing| {
            let is_coarser = format != Format::Integer && coarse.at_one > Spacing::of(format).at_one;
            if is_coarser { fit(update, old, coarse) } else { Fit::default() }
        };
        let fine_digits = if format == Format::Float64 { fine_digits(update, old) } else { [false; 3] };
        let update_fits = match format {
            Format::Float32 | Format::Float64 => {
                HALF_FORMATS.map(|it| fit_update(update, old, Spacing::of(it)))
            }
            _ => Default::default(),
        };
        Self { fits: COARSE_FORMATS.map(Spacing::of).map(fit_of), update_fits, fine_digits }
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

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fit(update: &[f64], old: &[f64], coarse: Spacing) -> Fit {
    let (mut misfits, mut endings) = (0, 0);
    for (&update, &old) in update.iter().zip(old) {
        // Zero fits every format, and has no odd ending.
        let new = select_unpredictable(update == 0.0, 0.0, old + update);
        let step = coarse.near(new);
        let (steps, whole) = in_steps(new, step);
        misfits |= u64::from((new.abs() - whole * step).abs() > own_rounding(update));
        endings |= odd_ending(steps);
    }
    Fit { has_misfit: misfits != 0, endings }
}

/// The endings are those of the update in whole steps. So a constant has only one, and whole numbers, which are counts, have none.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fit_update(update: &[f64], old: &[f64], half: Spacing) -> [Fit; 2] {
    let (mut misfits, mut endings) = ([0; 2], [0; 2]);
    for (&update, &old) in update.iter().zip(old) {
        let rounding = Spacing::of(Format::Float32).near(old + update) + own_rounding(update);
        // The trainer has rounded the old value, so its own new value may be that much nearer to zero.
        let nearest_to_zero = greater(lesser(old.abs(), (old + update).abs() - half.near(old)), 0.0);
        for (at, step) in [half.near(nearest_to_zero), half.near(update)].into_iter().enumerate() {
            let update = select_unpredictable(step >= CLEAR_STEP * rounding, update, 0.0);
            let (steps, whole) = in_steps(update, step);
            misfits[at] |= u64::from((update.abs() - whole * step).abs() > rounding);
            endings[at] |= select_unpredictable(step < 1.0, odd_ending(steps), 0);
        }
    }
    [0, 1].map(|at| Fit { has_misfit: misfits[at] != 0, endings: endings[at] })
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
