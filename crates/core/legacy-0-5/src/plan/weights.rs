//! The weights of a set of sites. A site's weight is its number of samples, up to the charter's cap.

use serde::{Deserialize, Serialize};

/// By how many times the heaviest site of a [lopsided](is_lopsided) sum outweighs the sites that hide it.
pub const LOPSIDED_RATIO: u32 = 9;

/// A set of sites, as far as the encoding cares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights {
    pub sites: u32,
    pub total: u64,
    pub heaviest: u32,
}

impl Weights {
    /// Sums up the sites that have these weights.
    pub fn of(weights: impl IntoIterator<Item = u32>) -> Self {
        weights.into_iter().fold(Self::default(), |so_far, weight| Self {
            sites: so_far.sites.saturating_add(1),
            total: so_far.total.saturating_add(weight.into()),
            heaviest: so_far.heaviest.max(weight),
        })
    }
}

/// Whether a sum with these weights would be nearly the heaviest site's update, to one of its sites or to everyone.
///
/// Each site can take its own part off the sum, and the second heaviest gains the most by that. The sum is lopsided if
/// the heaviest has nine tenths of what is then left, as it always has among one or two sites.
pub fn is_lopsided(weights: impl IntoIterator<Item = u32>) -> bool {
    let mut weights = Vec::from_iter(weights.into_iter().map(u64::from));
    weights.sort_unstable();
    match &weights[..] {
        [others @ .., _second, heaviest] => {
            *heaviest >= u64::from(LOPSIDED_RATIO) * others.iter().sum::<u64>()
        }
        _ => true,
    }
}
