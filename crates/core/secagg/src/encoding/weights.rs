//! The weights of a set of sites. A site's weight is its number of samples, up to the charter's cap.

use serde::{Deserialize, Serialize};

use super::Encoding;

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

    pub(super) fn is_possible(self) -> bool {
        let heaviest = u64::from(self.heaviest);
        self.sites <= Encoding::MAX_SITES
            && heaviest > 0
            && (heaviest..=heaviest * u64::from(self.sites)).contains(&self.total)
    }

    /// The share of the weight that is likely to be counted even if the heaviest sites are not. Scales are fixed
    /// before anyone drops out, and a sum that lacks most of the weight is that much coarser.
    pub(super) fn dependable_share(self) -> f64 {
        let rest = 1.0 - self.heaviest_share();
        (rest * rest * rest).max(1.0 / 64.0)
    }

    pub(super) fn heaviest_share(self) -> f64 {
        self.share(self.heaviest.into())
    }

    pub(super) fn share(self, weight: u64) -> f64 {
        weight as f64 / self.total as f64
    }
}
