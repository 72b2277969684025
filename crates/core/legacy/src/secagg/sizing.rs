//! How far a ring must reach for a round to be sealed as soon as it has its quorum.
//!
//! Privacy does not rest on this estimate, since holders check the window rule itself. But every site and replica
//! must get the same answer, so it uses exact integers.

use num_bigint::BigUint;

/// The window rule may fail in one round of this many.
const ROUNDS_PER_FAILURE: u32 = 1000;
/// A pair of windows that fails usually still fails when either is shifted a little, so counting pairs overstates
/// the risk by about this factor or more. `journal/ring.md` compares the result with simulation.
const PAIRS_PER_FAILURE: u32 = 4;
/// Bounds the search's work whatever the arguments.
const MAX_REACH: u32 = 512;

/// The least reach that is enough, if there is one short of the complete graph.
pub fn least_reach(size: u32, quorum: u32, colluders: u32) -> Option<u32> {
    let reaches: Vec<_> = (1..(size / 2).min(MAX_REACH + 1)).collect();
    let too_short = reaches.partition_point(|&reach| !is_enough(size, quorum.min(size), colluders, reach));
    reaches.get(too_short).copied()
}

/// The counted sites in one pair of windows are hypergeometric; multiply their tail by the number of pairs.
fn is_enough(size: u32, quorum: u32, colluders: u32, reach: u32) -> bool {
    let width = 2 * reach;
    if colluders >= width.min(quorum) {
        return false;
    }
    let (counted, absent) = (binomials(quorum, colluders), binomials(size - quorum, width));
    let failing: BigUint =
        counted.iter().zip(absent.iter().rev()).map(|(counted, absent)| counted * absent).sum();
    let pairs = u64::from(size) * u64::from(size - width + 1) / 2;
    failing * pairs * ROUNDS_PER_FAILURE <= &binomials(size, width)[width as usize] * PAIRS_PER_FAILURE
}

/// `n` choose `k`, for each `k` from 0 to `last`.
fn binomials(n: u32, last: u32) -> Vec<BigUint> {
    let mut row = vec![BigUint::from(1u32)];
    for k in 0..last {
        row.push(&row[k as usize] * n.saturating_sub(k) / (k + 1));
    }
    row
}
