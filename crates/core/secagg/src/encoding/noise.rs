//! Secret noise that hides a site's digits in the weighted sum.
//!
//! An update is a whole number of steps of the trainer's number format, and the sites' weights are public. If all other
//! sites weigh the cap, the exact sum modulo the cap leaves one lighter site's steps. So each value that moved gets
//! uniform noise of half a step either way, which fills the gaps between the steps. A value that did not move gets
//! none, or frozen weights would drift.

use std::ops::Range;

use super::EncodeError;
use super::learn::TOLERATED_ERROR;
use super::terms::{Extent, Format};

/// The model on which an update was trained. A format's steps depend on the size of the new values.
pub trait BaseModel {
    /// Fills `values` with those of the tensor that has this index, from its element `first` on.
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]);

    /// What rounding to float32 took off each element of the update of this tensor, if it is in float64 and the trainer
    /// has said. Near convergence the sites' updates cancel, and these digits are much of their mean.
    fn remainders(&self, _tensor: usize) -> Option<&[f32]> {
        None
    }
}

/// A model of zeros, for tests and measurements that have an update and no model.
pub struct ZeroModel;

impl BaseModel for ZeroModel {
    fn read(&self, _: usize, _: usize, values: &mut [f64]) {
        values.fill(0.0);
    }
}

/// The noise for one tensor of one update.
#[derive(Clone, Copy)]
pub(super) struct Noise {
    spacing: Spacing,
    reach: f64,
    /// The update includes its [remainders](BaseModel::remainders).
    has_remainders: bool,
}

/// The distance between neighbouring numbers of a format.
#[derive(Clone, Copy)]
struct Spacing {
    /// The gap between neighbouring values from 1 to 2. It doubles with each power of two.
    at_one: f64,
    /// The smallest gap, which is that of the values near zero.
    least: f64,
}

/// Elements are read this many at a time, which stay in the cache.
const PIECE: usize = 1 << 14;

/// A trainer may compute in a coarser format than the file has. That is believed once its new values show this many
/// different odd endings in that format. One value fits by chance now and then, and round numbers such as 0.375 always do.
const CONVINCING_ENDINGS: u32 = 4;

/// The noise for each tensor of `update`, which holds floats: that of the coarsest format which its new values fill.
pub(super) fn for_update(extents: &[Extent], update: &[u32], base: &impl BaseModel) -> Vec<Noise> {
    let mut rest = update;
    let of_file = |(tensor, extent): (usize, &Extent)| {
        let update = rest.split_off(..extent.len).expect("the update has every tensor");
        let has_remainders = extent.format == Format::Float64 && is_finer_than_float32(tensor, update, base);
        Noise { spacing: Spacing::of(extent.format), reach: extent.reach(), has_remainders }
    };
    let mut noises: Vec<Noise> = extents.iter().enumerate().map(of_file).collect();
    let mut old = Vec::new();
    for coarse in [Format::Bfloat16, Format::Float16, Format::Float32].map(Spacing::of) {
        let (mut fitting, mut endings, mut rest) = (Vec::new(), 0, update);
        for (tensor, extent) in extents.iter().enumerate() {
            let update = rest.split_off(..extent.len).expect("the update has every tensor");
            let Noise { spacing, has_remainders, .. } = noises[tensor];
            if !extent.is_real() || has_remainders || spacing.at_one >= coarse.at_one {
                continue;
            }
            let found = pieces(extent.len).try_fold(0, |found, piece| {
                old.resize(piece.len(), 0.0);
                base.read(tensor, piece.start, &mut old);
                Some(found | coarse.odd_endings(&update[piece], &old)?)
            });
            if let Some(found) = found {
                fitting.push(tensor);
                endings |= found;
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

/// Whether the trainer really works in float64. If its new values or its steps are float32 numbers, they need that
/// format's noise, which is larger than their remainders.
fn is_finer_than_float32(tensor: usize, update: &[u32], base: &impl BaseModel) -> bool {
    let Some(remainders) = base.remainders(tensor).filter(|it| it.len() == update.len()) else {
        return false;
    };
    let (float64, mut old) = (Spacing::of(Format::Float64), Vec::new());
    let (mut has_fine_steps, mut has_fine_values) = (false, false);
    for piece in pieces(update.len()) {
        old.resize(piece.len(), 0.0);
        base.read(tensor, piece.start, &mut old);
        for ((&bits, &remainder), old) in update[piece.clone()].iter().zip(&remainders[piece]).zip(&old) {
            let (update, remainder) = (value(bits), f64::from(remainder));
            if !remainder.is_finite() || remainder.abs() > own_rounding(update) {
                return false;
            }
            let new = old + update + remainder;
            let slack = 2.0 * float64.near(old.abs() + update.abs()) + rounding_with_remainder(update);
            has_fine_steps |= remainder.abs() > slack;
            has_fine_values |= update != 0.0 && (new - f64::from(new as f32)).abs() > slack;
        }
    }
    has_fine_steps && has_fine_values
}

/// Refuses an update whose noise would be more than the rounding of its trainer's own number format.
///
/// That is so if the file is in half precision and the trainer's steps are far finer. It is also so if only whole numbers
/// fill a coarser format than the file's. Those are counts, and not the work of a trainer in that format.
pub(super) fn check(
    extents: &[Extent],
    noises: &[Noise],
    mut update: &[u32],
    base: &impl BaseModel,
) -> Result<(), EncodeError> {
    let (mut in_half_precision, mut coarser_than_file) = (Vec::new(), Vec::new());
    for (tensor, (extent, noise)) in extents.iter().zip(noises).enumerate() {
        let update = update.split_off(..extent.len).expect("the update has every tensor");
        if noise.spacing.at_one > Spacing::of(extent.format).at_one {
            coarser_than_file.push((tensor, noise.sizes(tensor, update, base)));
        } else if matches!(extent.format, Format::Bfloat16 | Format::Float16) {
            in_half_precision.push((extent.limit, noise.sizes(tensor, update, base)));
        }
    }
    // As in the norm of a whole update, each tensor is measured in units of its limit.
    let excess = in_half_precision.iter().map(|(limit, it)| (it.noise - it.update) / (limit * limit));
    if excess.sum::<f64>() > 0.0 {
        return Err(EncodeError::FinerThanFile);
    }
    let spoiled = coarser_than_file.iter().find(|(_, it)| it.noise > TOLERATED_ERROR.powi(2) * it.update);
    let endings = coarser_than_file.iter().fold(0, |endings, (_, it)| endings | it.endings_of_fractions);
    match spoiled {
        Some(&(tensor, _)) if endings.count_ones() < CONVINCING_ENDINGS => {
            Err(EncodeError::WholeNumbers { tensor })
        }
        _ => Ok(()),
    }
}

/// The sums of the squares of one tensor's update and of its likely noise.
#[derive(Default)]
struct Sizes {
    update: f64,
    noise: f64,
    /// The [odd endings](Spacing::odd_endings) of the values that moved, and are no whole numbers now.
    endings_of_fractions: u64,
}

/// Cuts the elements of a tensor into pieces.
pub(super) fn pieces(len: usize) -> impl Iterator<Item = Range<usize>> {
    (0..len).step_by(PIECE).map(move |first| first..len.min(first + PIECE))
}

impl Noise {
    /// One element of the update, given as the bits of a float, with the noise that the secret word `random` selects.
    /// `old` is its old value, after [`Self::prepare`].
    #[inline(always)]
    pub fn add(self, update: u32, old: f64, random: u32) -> f64 {
        let update = value(update);
        let noisy = update + if self.has_remainders { old } else { centred(random) * self.step(update, old) };
        if update == 0.0 { 0.0 } else { -greater(-greater(noisy, -self.reach), -self.reach) }
    }

    /// A width that covers the gaps between the values which [`Self::add`] can give for this element. It is 0 for one that
    /// did not move, and never as much as the float32 rounding of the update.
    pub fn grain(self, update: u32, old: f64) -> f64 {
        let update = value(update).abs();
        let gap =
            if self.has_remainders { 0.0 } else { self.step(update, old.abs()) / f64::from(1u32 << 31) };
        greater(gap, 4.0 * f64::EPSILON * update).min(f64::from(f32::EPSILON) / 4.0 * update)
    }

    /// In a tensor with remainders, replaces each of these `old` values by the element's remainder and noise. So the
    /// loops that all other tensors run need no further input.
    pub fn prepare(self, update: &[u32], remainders: &[f32], random: &[u32], old: &mut [f64]) {
        for ((old, &random), (&bits, &remainder)) in
            old.iter_mut().zip(random).zip(update.iter().zip(remainders))
        {
            let step = greater(self.spacing.near(*old + value(bits)), rounding_with_remainder(value(bits)));
            *old = f64::from(remainder) + centred(random) * step;
        }
    }

    pub fn has_remainders(self) -> bool {
        self.has_remainders
    }

    #[inline(always)]
    fn step(self, update: f64, old: f64) -> f64 {
        greater(self.spacing.near(old + update), own_rounding(update))
    }

    fn sizes(self, tensor: usize, update: &[u32], base: &impl BaseModel) -> Sizes {
        let (mut sizes, mut old) = (Sizes::default(), Vec::new());
        for piece in pieces(update.len()) {
            old.resize(piece.len(), 0.0);
            base.read(tensor, piece.start, &mut old);
            let elements = update[piece].iter().map(|&bits| value(bits)).zip(&old);
            for (update, old) in elements.filter(|(update, _)| *update != 0.0) {
                let (new, step) = (old + update, self.spacing.near(old + update));
                sizes.update += update * update;
                sizes.noise += step * step / 12.0;
                let is_needed = sizes.endings_of_fractions.count_ones() < CONVINCING_ENDINGS;
                if is_needed && (new - new.round()).abs() > own_rounding(update) {
                    sizes.endings_of_fractions |= odd_ending((new.abs() / step + 0.5) as u32);
                }
            }
        }
        sizes
    }
}

impl Spacing {
    fn of(format: Format) -> Self {
        let power = |exponent: i32| f64::from_bits(((1023 + exponent) as u64) << 52);
        match format {
            Format::Bfloat16 => Self { at_one: power(-7), least: power(-133) },
            Format::Float16 => Self { at_one: power(-10), least: power(-24) },
            Format::Float32 => Self { at_one: power(-23), least: power(-149) },
            // An update is a float32, which holds nothing smaller.
            Format::Float64 => Self { at_one: power(-52), least: power(-149) },
            Format::Integer => Self { at_one: 0.0, least: 1.0 },
        }
    }

    #[inline(always)]
    fn near(self, value: f64) -> f64 {
        greater(power_of_two_in(value) * self.at_one, self.least)
    }

    /// `None` if a value that moved is no number of this format. Otherwise a bit for each odd ending that some have,
    /// where an ending is a number of steps modulo 128.
    fn odd_endings(self, update: &[u32], old: &[f64]) -> Option<u64> {
        let mut endings = 0;
        for (update, old) in update.iter().map(|&bits| value(bits)).zip(old).filter(|(it, _)| *it != 0.0) {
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

/// The float whose bits these are.
#[inline(always)]
fn value(bits: u32) -> f64 {
    f32::from_bits(bits).into()
}

/// A random word as a number strictly between -1/2 and 1/2.
#[inline(always)]
pub(super) fn centred(random: u32) -> f64 {
    (f64::from(random.cast_signed()) + 0.5) / (1u64 << 32) as f64
}

/// The greater of two numbers. Unlike `f64::max` this ignores no NaN, so it is one vector instruction.
#[inline(always)]
pub(super) fn greater(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

/// The step of the update itself, which the trainer has rounded to float32.
#[inline(always)]
fn own_rounding(update: f64) -> f64 {
    power_of_two_in(update) * f64::from(f32::EPSILON)
}

/// The same with its remainder, which is a float32 too.
fn rounding_with_remainder(update: f64) -> f64 {
    own_rounding(update) * f64::from(f32::EPSILON)
}

/// The greatest power of two that does not exceed the magnitude of `value`, or 0.
#[inline(always)]
fn power_of_two_in(value: f64) -> f64 {
    f64::from_bits(value.to_bits() & f64::INFINITY.to_bits())
}
