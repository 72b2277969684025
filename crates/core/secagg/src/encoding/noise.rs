//! Applies the [format noise](wardround_encoding::noise) to an update that is held as the bits of float32 values, with
//! remainders for its float64 tensors.

use std::ops::Range;

use wardround_encoding::noise::{self, float64_step, own_rounding};
pub(super) use wardround_encoding::noise::{centred, greater};
use wardround_encoding::{Trained, UpdateError};

use super::EncodeError;
use super::terms::{Extent, Terms};

/// The model on which an update was trained. A format's steps depend on the size of the new values.
pub trait BaseModel: Sync {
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
pub(super) struct Noise(noise::Noise);

/// Elements are read this many at a time, which stay in the cache.
const PIECE: usize = 1 << 14;

impl Terms {
    /// The floating-point tensors, by index, in which `update` or the new weights have few values even with their noise.
    pub fn few_valued_tensors(&self, update: &[f32], base: &impl BaseModel) -> Vec<usize> {
        if update.len() < self.parameters() {
            return Vec::new();
        }
        as_trained(&self.tensors, bytemuck::cast_slice(update), base, |trained, _| {
            wardround_encoding::few_valued_tensors(&self.tensors, trained)
        })
    }

    /// See [`noise::relative_size`].
    pub fn relative_noise(&self, update: &[f32], base: &impl BaseModel) -> Option<f64> {
        let update = bytemuck::cast_slice(update);
        let noises = Vec::from_iter(for_update(&self.tensors, update, base).iter().map(|noise| noise.0));
        as_trained(&self.tensors, update, base, |trained, _| {
            noise::relative_size(&self.tensors, &noises, trained)
        })
    }
}

/// The noise for each tensor of `update`.
pub(super) fn for_update(extents: &[Extent], update: &[u32], base: &impl BaseModel) -> Vec<Noise> {
    let noises = as_trained(extents, update, base, |trained, tensors| {
        noise::for_update(extents, trained, |tensor| is_finer_than_float32(tensor, tensors[tensor], base))
    });
    noises.into_iter().map(|noise| Noise(noise.in_range_of_float32())).collect()
}

/// See [`noise::check`].
pub(super) fn check(
    extents: &[Extent],
    noises: &[Noise],
    update: &[u32],
    base: &impl BaseModel,
) -> Result<(), EncodeError> {
    let noises = Vec::from_iter(noises.iter().map(|noise| noise.0));
    match as_trained(extents, update, base, |trained, _| noise::check(extents, &noises, trained)) {
        Ok(()) => Ok(()),
        Err(UpdateError::WholeNumbers { tensor }) => Err(EncodeError::WholeNumbers { tensor }),
        Err(_) => Err(EncodeError::FinerThanFile),
    }
}

/// Calls `then` with the update and its base, and with the update's bits tensor by tensor.
fn as_trained<T>(
    extents: &[Extent],
    mut update: &[u32],
    base: &impl BaseModel,
    then: impl FnOnce(Trained, &[&[u32]]) -> T,
) -> T {
    let split = |extent: &Extent| update.split_off(..extent.len).expect("the update has every tensor");
    let tensors = Vec::from_iter(extents.iter().map(split));
    let update = |tensor: usize, first: usize, values: &mut [f64]| {
        values.iter_mut().zip(&tensors[tensor][first..]).for_each(|(it, &bits)| *it = value(bits));
    };
    let base = |tensor: usize, first: usize, values: &mut [f64]| base.read(tensor, first, values);
    then(Trained { update: &update, base: &base }, &tensors)
}

/// Whether the trainer really works in float64. If its new values or its steps are float32 numbers, they need that
/// format's noise, which is larger than their remainders.
fn is_finer_than_float32(tensor: usize, update: &[u32], base: &impl BaseModel) -> bool {
    let Some(remainders) = base.remainders(tensor).filter(|it| it.len() == update.len()) else {
        return false;
    };
    let (least, mut old) = (f32::from_bits(1).into(), Vec::new());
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
            let slack =
                2.0 * float64_step(old.abs() + update.abs()).max(least) + rounding_with_remainder(update);
            has_fine_steps |= remainder.abs() > slack;
            has_fine_values |= update != 0.0 && (new - f64::from(new as f32)).abs() > slack;
        }
    }
    has_fine_steps && has_fine_values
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
        if self.0.is_fine() { self.0.shift(update, old) } else { self.0.add(update, old, random) }
    }

    /// A width that covers the gaps between the values which [`Self::add`] can give for this element. It is 0 for one that
    /// did not move, and never as much as the float32 rounding of the update.
    pub fn grain(self, update: u32, old: f64) -> f64 {
        let update = value(update).abs();
        let gap = if self.0.is_fine() { 0.0 } else { self.0.step(update, old.abs()) / f64::from(1u32 << 31) };
        greater(gap, 4.0 * f64::EPSILON * update).min(f64::from(f32::EPSILON) / 4.0 * update)
    }

    /// In a tensor with remainders, replaces each of these `old` values by the element's remainder and noise. So the
    /// loops that all other tensors run need no further input.
    pub fn prepare(self, update: &[u32], remainders: &[f32], random: &[u32], old: &mut [f64]) {
        for ((old, &random), (&bits, &remainder)) in
            old.iter_mut().zip(random).zip(update.iter().zip(remainders))
        {
            let step = greater(self.0.step(value(bits), *old), rounding_with_remainder(value(bits)));
            *old = f64::from(remainder) + centred(random) * step;
        }
    }

    pub fn has_remainders(self) -> bool {
        self.0.is_fine()
    }
}

/// The float whose bits these are.
#[inline(always)]
fn value(bits: u32) -> f64 {
    f32::from_bits(bits).into()
}

/// The step of an update with its remainder, which is a float32 too.
fn rounding_with_remainder(update: f64) -> f64 {
    own_rounding(update) * f64::from(f32::EPSILON)
}
