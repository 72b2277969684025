//! The weights of a set of sites. A site's weight is its number of samples, up to the charter's cap.

use serde::{Deserialize, Serialize};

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
