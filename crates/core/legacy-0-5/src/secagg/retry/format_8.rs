//! How release 0.4.0 weighed a retry. Entries and audit lines of its format are still judged so.

use std::collections::{BTreeMap, BTreeSet};

use super::{Rule, Weighing};
use crate::plan::is_lopsided;

impl<T: Ord + Copy> Rule<T> {
    /// The same rule as format 8 had it. `opened_weights` has each site's weight in the last opened sum that had it.
    pub fn weighing_as_format_8(
        self,
        opened_weights: BTreeMap<T, u32>,
        next_weights: BTreeMap<T, u32>,
    ) -> Self {
        Self { weighing: Weighing::Format8 { opened_weights }, next_weights, ..self }
    }

    /// Whether the sites by which this set differs from an opened one are lopsided. Differences of one or two sites are
    /// left to `is_safe`.
    pub fn has_lopsided_difference(&self, set: &BTreeSet<T>, opened_weights: &BTreeMap<T, u32>) -> bool {
        let is_lopsided_beside = |opened: &BTreeSet<T>| {
            let left = opened.difference(set).map(|site| opened_weights.get(site).copied());
            let joined = set.difference(opened).map(|site| self.next_weights.get(site).copied());
            let weights: Option<Vec<u32>> = left.chain(joined).collect();
            weights.is_some_and(|weights| weights.len() > 2 && is_lopsided(weights))
        };
        !self.opened.contains(set) && self.opened.iter().any(is_lopsided_beside)
    }
}
