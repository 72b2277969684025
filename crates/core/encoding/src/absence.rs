//! How much finer a unit must be because heavy sites may not upload. A sum without them is smaller, but its rounding is not.
//!
//! Both allowances follow from the public weights alone. `journal/bug-needless-repeats.md` has the measurements.

use wardround_plan::Weights;

/// The heaviest sites are allowed for if they are all absent at once with at least this chance.
const LEAST_CHANCE: f64 = 0.02;

/// The fall that a cohort's heaviest site may cause by itself. It is within the headroom of every plan.
const FALL_WITHIN_HEADROOM: f64 = 8.0;

/// No declared weight can have an allowance cost more than six bits.
const MOST: f64 = 64.0;

/// By how many times the next sum may be smaller than one with these `counted` weights, if sites are absent as often again.
/// It is 1 if the whole cohort was counted, or if all weigh the same.
pub(crate) fn likely_fall(counted: &[u32], cohort: Weights) -> f64 {
    let absent = 1.0 - counted.len() as f64 / f64::from(cohort.sites);
    let chances = std::iter::successors(Some(absent), |chance| Some(chance * absent));
    let missed = chances.take(counted.len() / 2).take_while(|&chance| chance >= LEAST_CHANCE).count();
    let mut lightest_first = counted.to_vec();
    lightest_first.sort_unstable();
    let rest = &lightest_first[..counted.len() - missed];
    // Unrelated updates fall the most, and their sum's norm goes with the root of the squared weights.
    let squares = |weights: &[u32]| weights.iter().map(|&it| u128::from(it).pow(2)).sum::<u128>();
    let (with, without) = (squares(counted) * rest.len() as u128, squares(rest) * counted.len() as u128);
    (with as f64 / without.max(1) as f64).sqrt().clamp(1.0, MOST)
}

/// By how many times a sum without the heaviest site falls further than a plan allows for. A plan is made before its cohort
/// is known. It is 1 unless that site has over seven eighths of the weight.
pub(crate) fn excess_fall(cohort: Weights) -> f64 {
    match cohort.total - u64::from(cohort.heaviest) {
        0 => 1.0,
        rest => (1.0 / (cohort.share(rest) * FALL_WITHIN_HEADROOM)).clamp(1.0, MOST),
    }
}
