//! What the ledger keeps of who was counted in a sum. The level of a mean depends on that, so the next plan does too.

use serde::{Deserialize, Serialize};

use crate::size::Size;
use crate::weights::Weights;

/// The counted sites of a sum. The default is that of no sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnout {
    pub counted: Weights,
    /// The root of the sum of their squared weights. A sum of unrelated updates grows with it.
    pub weight_norm: Size,
    /// Their share of the cohort's weight.
    pub share: Size,
    /// How many sites in a thousand have lately been in a cohort and not in its sum.
    pub absent_per_mille: u16,
}

/// A sum without absences leaves three quarters of the share of them that is remembered.
const REMEMBERED: (u16, u16) = (3, 4);

impl Turnout {
    /// The turnout of the next sum, which has counted sites of these `weights` from this `cohort`.
    pub fn then(self, weights: &[u32], cohort: Weights) -> Self {
        let counted = Weights::of(weights.iter().copied());
        let absent = cohort.sites.saturating_sub(counted.sites) * 1000 / cohort.sites.max(1);
        Self {
            counted,
            weight_norm: Size::at_least(norm_of_weights(weights)),
            share: Size::at_least(cohort.share(counted.total)),
            absent_per_mille: (absent as u16)
                .max(self.absent_per_mille.min(1000) * REMEMBERED.0 / REMEMBERED.1),
        }
    }
}

/// The root of the sum of the squared weights.
pub fn norm_of_weights(weights: &[u32]) -> f64 {
    (weights.iter().map(|&weight| u128::from(weight).pow(2)).sum::<u128>() as f64).sqrt()
}
