//! Secret noise that hides a site's digits in the weighted sum.
//!
//! An update is a whole number of steps of the trainer's number format, and the sites' weights are public. If all other
//! sites weigh the cap, the exact sum modulo the cap leaves one lighter site's steps. So each value that moved gets
//! uniform noise of half a step either way, which fills the gaps between the steps. A value that did not move gets
//! none, or frozen weights would drift.

use std::hint::select_unpredictable;

use multiversion::multiversion;
use wardround_plan::{Extent, Format};

use crate::error::UpdateError;
use crate::floats::{centred, greater, lesser, power_of_two_in, squares};
use crate::scan::Trained;
use crate::survey::{
    COARSE_FORMATS, HALF_FORMATS, PAIR_EPSILON, Spacing, Survey, in_steps, odd_ending, own_rounding,
};

/// The noise for one tensor of one update.
#[derive(Clone, Copy)]
pub struct Noise {
    spacing: Spacing,
    /// Values are held within this magnitude.
    pub(crate) reach: f64,
    /// The relative step of the format in which the trainer gave the update itself.
    own_epsilon: f64,
}

/// A trainer may compute in a coarser format than the file has. That is believed once its new values show this many
/// different odd endings in that format. One value fits by chance now and then, and round numbers such as 0.375 always do.
const CONVINCING_ENDINGS: u32 = 4;

/// Noise above this share of a tensor's update would spoil a mean of counts.
const SPOILING_NOISE: f64 = 9.5e-4;

/// The noise for each tensor of an update.
pub fn of_each(extents: &[Extent], trained: Trained) -> Vec<Noise> {
    for_update(extents, &Survey::of_each(extents, trained))
}

/// The noise for each tensor: that of the coarsest format which its new values fill.
pub(crate) fn for_update(extents: &[Extent], surveys: &[Survey]) -> Vec<Noise> {
    let of_file = |(extent, survey): (&Extent, &Survey)| {
        let (spacing, own_epsilon) = (Spacing::of(extent.format), survey.own_epsilon());
        let noise = Noise { spacing, reach: extent.reach(), own_epsilon };
        if own_epsilon == PAIR_EPSILON { noise.in_range_of_float32() } else { noise }
    };
    let mut noises: Vec<Noise> = extents.iter().zip(surveys).map(of_file).collect();
    for (index, coarse) in COARSE_FORMATS.map(Spacing::of).into_iter().enumerate() {
        let fits = |&tensor: &usize| {
            let may_fit = !noises[tensor].is_fine() && noises[tensor].spacing.at_one < coarse.at_one;
            extents[tensor].is_real() && may_fit && !surveys[tensor].fits[index].has_misfit
        };
        let fitting = Vec::from_iter((0..extents.len()).filter(fits));
        let endings =
            fitting.iter().fold(0, |endings, &tensor| endings | surveys[tensor].fits[index].endings);
        if endings.count_ones() >= CONVINCING_ENDINGS {
            for tensor in fitting {
                let least = noises[tensor].spacing.least.max(coarse.least);
                noises[tensor].spacing = Spacing { least, ..coarse };
            }
        }
    }
    cover_half_precision_updates(&mut noises, surveys);
    noises
}

/// Widens the noise if the trainer has worked out its update in half precision, and added it to the file's values. The new
/// values then fill no coarser format, though the update is a whole number of its steps.
fn cover_half_precision_updates(noises: &mut [Noise], surveys: &[Survey]) {
    for (index, half) in HALF_FORMATS.map(Spacing::of).into_iter().enumerate() {
        for (kind, is_difference) in [true, false].into_iter().enumerate() {
            let fit = |tensor: usize| surveys[tensor].update_fits[index][kind];
            let fits = |&tensor: &usize| {
                noises[tensor].spacing.at_one < half.at_one
                    && !fit(tensor).has_misfit
                    && fit(tensor).endings != 0
            };
            let fitting = Vec::from_iter((0..noises.len()).filter(fits));
            let endings = fitting.iter().fold(0, |endings, &tensor| endings | fit(tensor).endings);
            for tensor in fitting.into_iter().filter(|_| endings.count_ones() >= CONVINCING_ENDINGS) {
                let Noise { spacing, own_epsilon, .. } = &mut noises[tensor];
                *own_epsilon = own_epsilon.max(half.at_one);
                spacing.least = spacing.least.max(half.least);
                if is_difference {
                    spacing.at_one = half.at_one;
                }
            }
        }
    }
}

/// The same, as if every tensor's update had been worked out and handed over in float32.
pub(crate) fn for_float32_update(extents: &[Extent], trained: Trained) -> Vec<Noise> {
    let surveys =
        Vec::from_iter(Survey::of_each(extents, trained).into_iter().map(Survey::as_float32_update));
    for_update(extents, &surveys).into_iter().map(Noise::in_range_of_float32).collect()
}

/// Refuses an update whose noise would be more than the rounding of its trainer's own number format.
///
/// That is so if the file is in half precision and the trainer's steps are far finer. It is also so if only whole numbers
/// fill a coarser format than the file's. Those are counts, and not the work of a trainer in that format.
pub(crate) fn check(extents: &[Extent], noises: &[Noise], sizes: &[Sizes]) -> Result<(), UpdateError> {
    let (mut in_half_precision, mut coarser_than_file) = (Vec::new(), Vec::new());
    for (tensor, (extent, noise)) in extents.iter().zip(noises).enumerate() {
        if noise.spacing.at_one > Spacing::of(extent.format).at_one {
            coarser_than_file.push((tensor, sizes[tensor]));
        } else if matches!(extent.format, Format::Bfloat16 | Format::Float16) {
            in_half_precision.push((extent.limit, sizes[tensor]));
        }
    }
    // As in the norm of a whole update, each tensor is measured in units of its limit.
    let excess = in_half_precision.iter().map(|(limit, it)| (it.noise - it.update) / (limit * limit));
    if excess.sum::<f64>() > 0.0 {
        return Err(UpdateError::FinerThanFile);
    }
    let spoiled = coarser_than_file.iter().find(|(_, it)| it.noise > SPOILING_NOISE.powi(2) * it.update);
    let endings = coarser_than_file.iter().fold(0, |endings, (_, it)| endings | it.endings_of_fractions);
    match spoiled {
        Some(&(tensor, _)) if endings.count_ones() < CONVINCING_ENDINGS => {
            Err(UpdateError::WholeNumbers { tensor })
        }
        _ => Ok(()),
    }
}

/// Whether the encoding will refuse this update because of its noise.
pub fn check_update(extents: &[Extent], trained: Trained) -> Result<(), UpdateError> {
    let noises = of_each(extents, trained);
    let sizes = |(tensor, noise): (usize, &Noise)| {
        let sizes =
            trained.scan(tensor, extents[tensor].len, |it| noise.sizes(&it.update, &it.old, &mut it.spare));
        sizes.into_iter().fold(Sizes::default(), Sizes::and)
    };
    check(extents, &noises, &Vec::from_iter(noises.iter().enumerate().map(sizes)))
}

/// The expected norm of the noise in an update's floating-point tensors, over their own norm. It is `None` if none of them
/// moved.
pub fn relative_size(extents: &[Extent], trained: Trained) -> Option<f64> {
    let noises = of_each(extents, trained);
    let mut total = Sizes::default();
    for (tensor, (extent, noise)) in extents.iter().zip(noises).enumerate() {
        if extent.is_real() {
            let sizes =
                trained.scan(tensor, extent.len, |it| noise.sizes(&it.update, &it.old, &mut it.spare));
            total = sizes.into_iter().fold(total, Sizes::and);
        }
    }
    (total.update > 0.0).then(|| (total.noise / total.update).sqrt())
}

/// The sums of the squares of one tensor's update and of its likely noise.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    update: f64,
    noise: f64,
    /// The [odd endings](odd_ending) of the values that moved, and are no whole numbers now.
    endings_of_fractions: u64,
}

impl Noise {
    /// The noise for values that were rounded to this format, and have no limit. Their old values are zeros.
    pub fn of_format(format: Format) -> Self {
        Self { spacing: Spacing::of(format), reach: f64::INFINITY, own_epsilon: 0.0 }
    }

    /// One element of the update, with the noise that the secret word `random` selects. `old` is its old value.
    #[inline(always)]
    pub fn add(self, update: f64, old: f64, random: u32) -> f64 {
        self.shift(update, centred(random) * self.step(update, old))
    }

    /// Adds `noise` to an element that moved, and holds it within its limit.
    #[inline(always)]
    fn shift(self, update: f64, noise: f64) -> f64 {
        select_unpredictable(update == 0.0, 0.0, greater(lesser(update + noise, self.reach), -self.reach))
    }

    /// The width of an element's noise: a step of the format at its new value, or of the update's own if that is more.
    #[inline(always)]
    pub fn step(self, update: f64, old: f64) -> f64 {
        greater(self.spacing.near(old + update), power_of_two_in(update) * self.own_epsilon)
    }

    /// Whether the update has more digits than a float32.
    #[inline(always)]
    fn is_fine(self) -> bool {
        self.own_epsilon < f32::EPSILON.into()
    }

    /// The same noise for an update that was handed over in float32, and so holds nothing smaller than that format does.
    fn in_range_of_float32(mut self) -> Self {
        self.spacing.least = self.spacing.least.max(Spacing::of(Format::Float32).least);
        self
    }

    /// The sizes of some elements. Like a [`Survey`], it does the same work for each. `steps` is scratch space.
    pub(crate) fn sizes(self, update: &[f64], old: &[f64], steps: &mut Vec<f64>) -> Sizes {
        // The noise of a float64 tensor is far too small to matter here, and subnormal numbers are slow.
        sizes(self.in_range_of_float32().spacing, update, old, steps)
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn sizes(spacing: Spacing, update: &[f64], old: &[f64], steps: &mut Vec<f64>) -> Sizes {
    let mut endings_of_fractions = 0;
    steps.resize(update.len(), 0.0);
    for ((&update, &old), step_if_moved) in update.iter().zip(old).zip(steps.iter_mut()) {
        let (new, has_moved) = (old + update, update != 0.0);
        let (step, is_fraction) =
            (spacing.near(new), (new - new.round_ties_even()).abs() > own_rounding(update));
        *step_if_moved = select_unpredictable(has_moved, step, 0.0);
        endings_of_fractions |=
            select_unpredictable(has_moved & is_fraction, odd_ending(in_steps(new, step).0), 0);
    }
    Sizes { update: squares(update, 1.0), noise: squares(steps, 1.0) / 12.0, endings_of_fractions }
}

impl Sizes {
    pub fn and(self, other: Self) -> Self {
        Self {
            update: self.update + other.update,
            noise: self.noise + other.noise,
            endings_of_fractions: self.endings_of_fractions | other.endings_of_fractions,
        }
    }
}
