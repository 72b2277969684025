//! For a strict round: cuts a sum that is too large down to one that honest sites could have made.

use super::grid::{Grid, LOW_BITS, signed};

/// The norm and the largest magnitude of one tensor's sum, in steps.
#[derive(Clone, Copy, Default)]
pub(super) struct Magnitude {
    pub norm: f64,
    pub largest: f64,
}

/// Brings one tensor of the sum within the range of its limbs, and then within `most`.
pub(super) fn repair(grid: &Grid, sum: &mut [u32], sites: u32, most: Magnitude) {
    let slot = &grid.slot;
    let most_in_a_limb = i64::from(sites) << LOW_BITS;
    for limb in &mut sum[grid.low.clone().unwrap_or_default()] {
        *limb = signed(*limb).clamp(-most_in_a_limb, most_in_a_limb) as u32;
    }
    let cut = |steps: i64| (steps as f64).clamp(-most.largest, most.largest);
    let found = grid.steps(sum, 0..slot.len()).map(|steps| cut(steps) * cut(steps)).sum::<f64>().sqrt();
    let factor = if found > most.norm { most.norm / found } else { 1.0 };
    let repaired = |steps: i64| (cut(steps) * factor) as i64;
    let Some(low) = grid.low.clone() else {
        return sum[slot.high.clone()].iter_mut().for_each(|word| *word = repaired(signed(*word)) as u32);
    };
    for (high, low) in slot.high.clone().zip(low) {
        let steps = repaired((signed(sum[high]) << LOW_BITS) + signed(sum[low]));
        (sum[high], sum[low]) = ((steps >> LOW_BITS) as u32, (steps & ((1 << LOW_BITS) - 1)) as u32);
    }
}
