//! Secret noise that hides a site's digits in the weighted sum.
//!
//! An update is a whole number of steps of the trainer's number format, and the sites' weights are public. If all other
//! sites weigh the cap, the exact sum modulo the cap leaves one lighter site's steps. So each value that moved gets
//! uniform noise of half a step either way, which fills the gaps between the steps. A value that did not move gets
//! none, or frozen weights would drift.

use std::hint::select_unpredictable;

use wardround_plan::{Extent, Format, power_of_two};

use crate::error::UpdateError;
use crate::floats::{centred, greater, lesser, power_of_two_in};
use crate::scan::{Chunk, Trained};

/// The noise for one tensor of one update.
#[derive(Clone, Copy)]
pub(crate) struct Noise {
    spacing: Spacing,
    reach: f64,
    /// The relative step of the format in which the trainer gave the update itself.
    own_epsilon: f64,
}

/// The distance between neighbouring numbers of a format.
#[derive(Clone, Copy)]
struct Spacing {
    /// The gap between neighbouring values from 1 to 2. It doubles with each power of two.
    at_one: f64,
    /// The smallest gap, which is that of the values near zero.
    least: f64,
}

/// A trainer may compute in a coarser format than the file has. That is believed once its new values show this many
/// different odd endings in that format. One value fits by chance now and then, and round numbers such as 0.375 always do.
const CONVINCING_ENDINGS: u32 = 4;

/// Noise above this share of a tensor's update would spoil a mean of counts.
const SPOILING_NOISE: f64 = 9.5e-4;

/// The relative step of a float32 and its remainder in float32, in which some trainers hand over a float64 tensor's update.
const PAIR_EPSILON: f64 = power_of_two(-48);

/// The noise for each tensor: that of the coarsest format which its new values fill.
pub(crate) fn for_update(extents: &[Extent], trained: Trained) -> Vec<Noise> {
    let own_epsilon = |tensor: usize| match extents[tensor].format {
        Format::Float64 => own_epsilon(trained, tensor, extents[tensor].len),
        _ => f32::EPSILON.into(),
    };
    with_own_epsilons(extents, trained, own_epsilon)
}

/// The same, as if every tensor's update had been handed over in float32.
pub(crate) fn for_float32_update(extents: &[Extent], trained: Trained) -> Vec<Noise> {
    with_own_epsilons(extents, trained, |_| f32::EPSILON.into())
        .into_iter()
        .map(Noise::in_range_of_float32)
        .collect()
}

fn with_own_epsilons(extents: &[Extent], trained: Trained, own_epsilon: impl Fn(usize) -> f64) -> Vec<Noise> {
    let of_file = |(tensor, extent): (usize, &Extent)| {
        let noise = Noise {
            spacing: Spacing::of(extent.format),
            reach: extent.reach(),
            own_epsilon: own_epsilon(tensor),
        };
        if noise.own_epsilon == PAIR_EPSILON { noise.in_range_of_float32() } else { noise }
    };
    let mut noises: Vec<Noise> = extents.iter().enumerate().map(of_file).collect();
    for coarse in [Format::Bfloat16, Format::Float16, Format::Float32].map(Spacing::of) {
        let (mut fitting, mut endings) = (Vec::new(), 0);
        for (tensor, (extent, noise)) in extents.iter().zip(&noises).enumerate() {
            if !extent.is_real() || noise.is_fine() || noise.spacing.at_one >= coarse.at_one {
                continue;
            }
            if let Some(found) = trained.try_scan(tensor, extent.len, |chunk| coarse.odd_endings(chunk)) {
                fitting.push(tensor);
                endings = found.into_iter().fold(endings, |endings, found| endings | found);
            }
        }
        if endings.count_ones() >= CONVINCING_ENDINGS {
            for tensor in fitting {
                let least = noises[tensor].spacing.least.max(coarse.least);
                noises[tensor].spacing = Spacing { least, ..coarse };
            }
        }
    }
    noises
}

/// The relative step of a float64 tensor's update. If its new values or its steps are all float32 numbers, they need that
/// format's noise. If its steps are all the sum of two, the digits below those must be filled.
fn own_epsilon(trained: Trained, tensor: usize, len: usize) -> f64 {
    let remainder = |value: f64| value - f64::from(value as f32);
    let of_chunk = |chunk: &mut Chunk| {
        let mut found = [false; 3];
        for (update, old) in moved(chunk) {
            let slack = 2.0 * Spacing::of(Format::Float64).near(old.abs() + update.abs())
                + PAIR_EPSILON * update.abs();
            found[0] |= remainder(update).abs() > slack;
            found[1] |= remainder(old + update).abs() > slack;
            found[2] |= remainder(remainder(update)) != 0.0;
        }
        found
    };
    let found = trained.scan(tensor, len, of_chunk);
    let [has_fine_steps, has_fine_values, is_finer_than_pairs] =
        [0, 1, 2].map(|at| found.iter().any(|it| it[at]));
    match (has_fine_steps && has_fine_values, is_finer_than_pairs) {
        (false, _) => f32::EPSILON.into(),
        (true, false) => PAIR_EPSILON,
        (true, true) => f64::EPSILON,
    }
}

/// Refuses an update whose noise would be more than the rounding of its trainer's own number format.
///
/// That is so if the file is in half precision and the trainer's steps are far finer. It is also so if only whole numbers
/// fill a coarser format than the file's. Those are counts, and not the work of a trainer in that format.
pub(crate) fn check(extents: &[Extent], noises: &[Noise], trained: Trained) -> Result<(), UpdateError> {
    let (mut in_half_precision, mut coarser_than_file) = (Vec::new(), Vec::new());
    for (tensor, (extent, noise)) in extents.iter().zip(noises).enumerate() {
        if noise.spacing.at_one > Spacing::of(extent.format).at_one {
            coarser_than_file.push((tensor, noise.sizes(trained, tensor, extent.len)));
        } else if matches!(extent.format, Format::Bfloat16 | Format::Float16) {
            in_half_precision.push((extent.limit, noise.sizes(trained, tensor, extent.len)));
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

/// The expected norm of the noise in an update's floating-point tensors, over their own norm. It is `None` if none of them
/// moved.
pub fn relative_size(extents: &[Extent], trained: Trained) -> Option<f64> {
    let noises = for_update(extents, trained);
    let mut total = Sizes::default();
    for (tensor, (extent, noise)) in extents.iter().zip(noises).enumerate() {
        if extent.is_real() {
            let sizes = noise.sizes(trained, tensor, extent.len);
            total.update += sizes.update;
            total.noise += sizes.noise;
        }
    }
    (total.update > 0.0).then(|| (total.noise / total.update).sqrt())
}

/// The sums of the squares of one tensor's update and of its likely noise.
#[derive(Default)]
struct Sizes {
    update: f64,
    noise: f64,
    /// The [odd endings](Spacing::odd_endings) of the values that moved, and are no whole numbers now.
    endings_of_fractions: u64,
}

impl Noise {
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

    fn sizes(self, trained: Trained, tensor: usize, len: usize) -> Sizes {
        let of_chunk = |chunk: &mut Chunk| {
            let mut sizes = Sizes::default();
            for (update, old) in moved(chunk) {
                let (new, step) = (old + update, self.spacing.near(old + update));
                sizes.update += update * update;
                sizes.noise += step * step / 12.0;
                let is_needed = sizes.endings_of_fractions.count_ones() < CONVINCING_ENDINGS;
                if is_needed && (new - new.round()).abs() > own_rounding(update) {
                    sizes.endings_of_fractions |= odd_ending((new.abs() / step + 0.5) as u32);
                }
            }
            sizes
        };
        trained.scan(tensor, len, of_chunk).into_iter().fold(Sizes::default(), |sum, it| Sizes {
            update: sum.update + it.update,
            noise: sum.noise + it.noise,
            endings_of_fractions: sum.endings_of_fractions | it.endings_of_fractions,
        })
    }
}

impl Spacing {
    fn of(format: Format) -> Self {
        match format {
            Format::Bfloat16 => Self { at_one: power_of_two(-7), least: power_of_two(-133) },
            Format::Float16 => Self { at_one: power_of_two(-10), least: power_of_two(-24) },
            Format::Float32 => Self { at_one: power_of_two(-23), least: power_of_two(-149) },
            Format::Float64 => Self { at_one: power_of_two(-52), least: f64::from_bits(1) },
            Format::Integer => Self { at_one: 0.0, least: 1.0 },
        }
    }

    #[inline(always)]
    fn near(self, value: f64) -> f64 {
        greater(power_of_two_in(value) * self.at_one, self.least)
    }

    /// `None` if a value that moved is no number of this format. Otherwise a bit for each odd ending that some have,
    /// where an ending is a number of steps modulo 128.
    fn odd_endings(self, chunk: &Chunk) -> Option<u64> {
        let mut endings = 0;
        for (update, old) in moved(chunk) {
            let (new, step) = (old + update, self.near(old + update));
            let steps = (new.abs() / step + 0.5) as u32;
            if (new.abs() - f64::from(steps) * step).abs() > own_rounding(update) {
                return None;
            }
            endings |= odd_ending(steps);
        }
        Some(endings)
    }
}

fn odd_ending(steps: u32) -> u64 {
    u64::from(steps % 2) << (steps % 128 / 2)
}

/// The update and the old value of each element that moved.
fn moved(chunk: &Chunk) -> impl Iterator<Item = (f64, f64)> {
    chunk.update.iter().copied().zip(chunk.old.iter().copied()).filter(|&(update, _)| update != 0.0)
}

/// The step of the update itself, if the trainer has rounded it to float32.
#[inline(always)]
fn own_rounding(update: f64) -> f64 {
    power_of_two_in(update) * f64::from(f32::EPSILON)
}
