//! For a guarded round: cuts a sum that fails the strict checks down to one that honest sites could have made.

use super::grid::{Grid, LOW_BITS, signed};

/// Brings one tensor of the sum within the ranges of its limbs and elements, and then within `norm` steps.
pub(super) fn repair(grid: &Grid, sum: &mut [u32], sites: u32, largest: f64, norm: f64) {
    let slot = &grid.slot;
    let most = i64::from(sites) << (LOW_BITS - 1);
    for limb in &mut sum[slot.low.clone().unwrap_or_default()] {
        *limb = signed(*limb).clamp(-most, most) as u32;
    }
    let cut = |steps: i64| (steps as f64).clamp(-largest, largest);
    let found = slot.steps(sum).map(|steps| cut(steps) * cut(steps)).sum::<f64>().sqrt();
    let factor = if found > norm { norm / found } else { 1.0 };
    let repaired = |steps: i64| (cut(steps) * factor) as i64;
    let Some(low) = slot.low.clone() else {
        return sum[slot.high.clone()].iter_mut().for_each(|word| *word = repaired(signed(*word)) as u32);
    };
    for (high, low) in slot.high.clone().zip(low) {
        let steps = repaired((signed(sum[high]) << LOW_BITS) + signed(sum[low]));
        (sum[high], sum[low]) = ((steps >> LOW_BITS) as u32, (steps & ((1 << LOW_BITS) - 1)) as u32);
    }
}
