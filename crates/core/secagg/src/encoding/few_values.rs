//! Finds the updates that the noise cannot hide: those with only a few distinct values, such as signs, and those that
//! lead to only a few, such as quantised weights.
//!
//! Their values lie much further apart than a step of the number format, so one site's part can still be read from the
//! last digits of a weighted sum. Only the trainer can change that, so the site withdraws unless the charter accepts the risk.

use std::collections::BTreeSet;

use super::noise::{self, BaseModel};
use super::terms::{Extent, Terms};

/// A tensor is judged by its first values that moved.
const SAMPLE: usize = 512;

/// The most magnitudes that count as few in a full sample. Quantising to 8 bits leaves at most that many.
const FEW: usize = 128;

/// A smaller sample has few if there are this many values for each magnitude. So signs are found from 16 values on.
const VALUES_PER_MAGNITUDE: usize = 16;

/// Magnitudes are the same if they agree in this many bits after the leading one, which is about three digits.
const BITS: u32 = 10;

/// The old values of each tensor's sample.
struct Sampled(Vec<Vec<f64>>);

impl Terms {
    /// The floating-point tensors, by index, in which `update` or the new weights have few values even with their noise.
    pub fn few_valued_tensors(&self, mut update: &[f32], base: &impl BaseModel) -> Vec<usize> {
        let (mut extents, mut sample, mut old) = (Vec::new(), Vec::new(), Sampled(Vec::new()));
        for (tensor, &extent) in self.tensors.iter().enumerate() {
            let values = update.split_off(..extent.len).unwrap_or_default();
            let moved: Vec<usize> = (0..values.len()).filter(|&it| values[it] != 0.0).take(SAMPLE).collect();
            let mut before = vec![0.0; moved.len()];
            moved.iter().zip(before.chunks_mut(1)).for_each(|(&index, it)| base.read(tensor, index, it));
            sample.extend(moved.iter().map(|&index| values[index].to_bits()));
            extents.push(Extent { len: moved.len(), ..extent });
            old.0.push(before);
        }

        let (noises, mut rest) = (noise::for_update(&extents, &sample, &old), &sample[..]);
        let mut is_few_valued = |tensor: usize| {
            let values = rest.split_off(..extents[tensor].len).unwrap_or_default();
            // Any evenly spread words will do here, since nothing is sent.
            let random = (0u32..).map(|index| index.wrapping_mul(0x9e37_79b9));
            let noisy = values.iter().zip(&old.0[tensor]).zip(random);
            let noisy: Vec<f64> =
                noisy.map(|((&value, &old), random)| noises[tensor].add(value, old, random)).collect();
            let few = if values.len() == SAMPLE { FEW } else { values.len() / VALUES_PER_MAGNITUDE };
            let is_judged = extents[tensor].is_real() && few > 0;
            is_judged && magnitudes(&noisy).min(new_magnitudes(&noisy, &old.0[tensor])) <= few
        };
        (0..extents.len()).filter(|&tensor| is_few_valued(tensor)).collect()
    }
}

impl BaseModel for Sampled {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        values.copy_from_slice(&self.0[tensor][first..][..values.len()]);
    }
}

/// How many different magnitudes an update has.
fn magnitudes(update: &[f64]) -> usize {
    BTreeSet::from_iter(update.iter().map(|value| value.abs().to_bits() >> (52 - BITS))).len()
}

/// How many different magnitudes the new weights have. They are told apart as finely as the update's median is, since
/// ordinary weights can all be near 1.
fn new_magnitudes(update: &[f64], old: &[f64]) -> usize {
    let mut sizes: Vec<f64> = update.iter().map(|value| value.abs()).collect();
    sizes.sort_by(f64::total_cmp);
    let width = sizes[sizes.len() / 2] / f64::from(1 << BITS);
    let new = old.iter().zip(update).map(|(old, value)| ((old + value).abs() / width).round().to_bits());
    BTreeSet::from_iter(new).len()
}
