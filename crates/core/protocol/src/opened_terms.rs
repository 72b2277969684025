//! What is on record of the sites' terms in the sums that were opened on one model, and the retry rule that follows.
//!
//! The ledger and the verifier of the audit log keep the same record, and so ask the same rule.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_secagg::retry::{OpenedUpdates, Rule, UpdateSums, Updates, WeightHistory};

use crate::{Charter, Risk, capped};

/// The terms of one model's opened sums, in the order of their sets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OpenedTerms {
    pub sums: Vec<OpenedSum>,
    /// How many of them had been opened when a version was last saved on this model.
    pub saved: u32,
}

/// What decided each site's term in one sum, as far as the nodes know it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OpenedSum {
    Recorded {
        /// Where its sites' declared weights are in the study's [`WeightHistory`].
        period: u32,
        cap: Option<u32>,
        /// How many of the sites with a weight did not move. In a scoring round that is all of them. Format 8 did not count
        /// them, so a retry's count is taken for that of a sum which it had opened and not saved.
        idle: Option<u32>,
    },
    /// An older release has kept only the set.
    Unrecorded {
        /// Release 0.2.0 or 0.3.0 may have cut one tensor of an outlier, by any amount.
        may_be_cut: bool,
    },
}

/// The next sum on a model, as far as it is known.
pub struct NextSum<T> {
    /// What each site that might be counted has declared.
    pub weights: BTreeMap<T, u32>,
    pub cap: Option<u32>,
    /// `None` until the size reports have shown it.
    pub idle: Option<u32>,
}

impl OpenedTerms {
    /// Adds the weighing of updates to the `rule` for these opened `sets`. `number` gives a site's number in the `history`.
    pub fn weigh<T: Ord + Copy>(
        &self,
        rule: Rule<T>,
        sets: impl Iterator<Item = BTreeSet<T>>,
        (history, number): (&WeightHistory, impl Fn(T) -> Option<u32>),
        next: NextSum<T>,
        charter: &Charter,
    ) -> Rule<T> {
        if !charter.has_exact_updates() {
            return rule;
        }
        let sum = |(index, (terms, sites)): (u32, (&OpenedSum, BTreeSet<T>))| match *terms {
            OpenedSum::Recorded { period, cap, idle } => {
                let weigh = |site| Some((site, capped(history.weight(number(site)?, period)?, cap)));
                let has_new_key =
                    |site: &T| number(*site).is_some_and(|it| history.has_new_key_since(it, period));
                let reblurred = sites
                    .iter()
                    .copied()
                    .filter(|site| !charter.blur.is_empty() && has_new_key(site))
                    .collect();
                let sum = Updates::new(sites.into_iter().filter_map(weigh).collect(), idle);
                let is_repeated = index < self.saved;
                (!sum.is_zero()).then_some(OpenedUpdates::Known(Updates { is_repeated, reblurred, ..sum }))
            }
            OpenedSum::Unrecorded { may_be_cut } => Some(OpenedUpdates::Unknown {
                sites,
                largest_term: (!may_be_cut).then_some(charter.max_weight),
            }),
        };
        let sums = (0..).zip(self.sums.iter().zip(sets)).filter_map(sum);
        let weights =
            next.weights.into_iter().map(|(site, weight)| (site, capped(weight, next.cap))).collect();
        rule.weighing(UpdateSums::new(sums, charter.accepts(Risk::DominantSite)), weights, next.idle)
    }
}

impl Charter {
    /// Whether its sums hold updates that no noise protects.
    pub fn has_exact_updates(&self) -> bool {
        self.trains() && self.privacy.is_none()
    }
}
