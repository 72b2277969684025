//! Finds the updates that the noise cannot hide: those with only a few distinct values, such as signs, and those that
//! lead to only a few, such as quantised weights.
//!
//! Their values lie much further apart than a step of the number format, so one site's part can still be read from the
//! last digits of a weighted sum. Only the trainer can change that, so the site withdraws unless the charter accepts the risk.

use wardround_plan::Extent;

use crate::noise;
use crate::scan::{Chunk, Trained, chunks, for_each_tensor};

/// A tensor is judged by its first values that moved.
const SAMPLE: usize = 512;

/// The most magnitudes that count as few in a full sample. Quantising to 8 bits leaves at most that many.
const FEW: usize = 128;

/// A smaller sample has few if there are this many values for each magnitude. So signs are found from 16 values on.
pub const VALUES_PER_MAGNITUDE: usize = 16;

/// Magnitudes are the same if they agree in this many bits after the leading one, which is about three digits.
const BITS: u32 = 10;

/// The floating-point tensors, by index, in which the update or the new weights have few values even with their noise.
pub fn few_valued_tensors(extents: &[Extent], trained: Trained) -> Vec<usize> {
    let samples = for_each_tensor(extents, |tensor, extent| sample(trained, tensor, extent.len));
    let (update, old): (Vec<Vec<f64>>, Vec<Vec<f64>>) = samples.into_iter().unzip();
    let extents =
        Vec::from_iter(extents.iter().zip(&update).map(|(&it, sample)| Extent { len: sample.len(), ..it }));
    let noises = noise::for_float32_update(&extents, Trained { update: &update, base: &old });
    let is_few_valued = |tensor: usize, extent: &Extent| {
        let (values, old) = (&update[tensor], &old[tensor]);
        // Any evenly spread words will do here, since nothing is sent.
        let random = (0u32..).map(|index| index.wrapping_mul(0x9e37_79b9));
        let noisy = values.iter().zip(old).zip(random);
        let noisy: Vec<f64> =
            noisy.map(|((&value, &old), random)| noises[tensor].add(value, old, random)).collect();
        let few = if values.len() == SAMPLE { FEW } else { values.len() / VALUES_PER_MAGNITUDE };
        let is_judged = extent.is_real() && few > 0;
        is_judged && magnitudes(&noisy).min(new_magnitudes(&noisy, old)) <= few
    };
    let verdicts = for_each_tensor(&extents, is_few_valued);
    (0..extents.len()).filter(|&tensor| verdicts[tensor]).collect()
}

/// The update and the old values of a tensor's first elements that moved. It looks at all of the update, or its time would
/// show where the first of those lies.
fn sample(trained: Trained, tensor: usize, len: usize) -> (Vec<f64>, Vec<f64>) {
    let without_base = Trained { base: &|_, _, _: &mut [f64]| (), ..trained };
    let moves = without_base.scan(tensor, len, |chunk| has_moved(&chunk.update));
    let elements = chunks(0..len).zip(moves).filter(|&(_, has_moved)| has_moved).flat_map(|(elements, _)| {
        let mut chunk = Chunk::default();
        trained.load(tensor, elements, &mut chunk);
        chunk.update.into_iter().zip(chunk.old)
    });
    elements.filter(|&(update, _)| update != 0.0).take(SAMPLE).unzip()
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn has_moved(update: &[f64]) -> bool {
    update.iter().fold(0, |bits, value| bits | value.abs().to_bits()) != 0
}

/// How many different magnitudes an update has.
fn magnitudes(update: &[f64]) -> usize {
    count_distinct(update.iter().map(|value| value.abs().to_bits() >> (52 - BITS)).collect())
}

/// How many different magnitudes the new weights have. They are told apart as finely as the update's median is, since
/// ordinary weights can all be near 1.
fn new_magnitudes(update: &[f64], old: &[f64]) -> usize {
    let mut sizes: Vec<f64> = update.iter().map(|value| value.abs()).collect();
    let width = *sizes.select_nth_unstable_by(update.len() / 2, f64::total_cmp).1 / f64::from(1 << BITS);
    let new = old.iter().zip(update).map(|(old, value)| ((old + value).abs() / width).round().to_bits());
    count_distinct(new.collect())
}

fn count_distinct(mut words: Vec<u64>) -> usize {
    words.sort_unstable();
    words.dedup();
    words.len()
}
