//! Which sites of each group a search takes, once it has chosen how many. Only their weights can matter.

use std::collections::BTreeSet;

use super::combinations::{Budget, for_each_subset};
use super::{Rule, Weighing};
use wardround_plan::is_lopsided;

/// How many picks one search tries beyond the likely ones, times the number of its sites. It covers every subset of twelve.
const MOST_PICKED: usize = 12 << 12;

/// In the likely picks, the sites that are left out have neighbouring weights. Their place among the weights moves in this
/// many steps.
const STEPS: usize = 16;

pub(super) fn most_picks(sites: usize) -> usize {
    MOST_PICKED / sites.max(1)
}

impl<T: Ord + Copy> Rule<T> {
    /// A set with so many sites of each group whose sum [can be opened](Self::can_open). It prefers the first sites of each.
    pub(super) fn pick(&self, groups: &[Vec<T>], counts: &[usize], budget: &Budget) -> Option<BTreeSet<T>> {
        let first = BTreeSet::from_iter(
            groups.iter().zip(counts).flat_map(|(group, &count)| &group[..count]).copied(),
        );
        if self.can_open(&first) {
            return Some(first);
        }
        if !self.is_weighed() || !self.allows_set(&first) {
            return None;
        }
        let lightest_first = |group: &Vec<T>| {
            let mut sites = group.clone();
            sites.sort_by_cached_key(|site| (self.next_weights.get(site), *site));
            sites
        };
        let groups = Vec::from_iter(groups.iter().map(lightest_first));
        let mut likely = Vec::from_iter((0..=STEPS).map(|step| without_neighbours(&groups, counts, step)));
        likely.dedup();
        let likely = likely.into_iter().find(|set| self.has_safe_weights(set));
        likely.or_else(|| self.any_pick(&groups, counts, &[], budget))
    }

    /// Whether the rule allows this set, and its own weights would let its sum be opened. Unknown weights count as balanced.
    ///
    /// A sum that protects a site fixes the cap on weights, so a round for a lopsided set would be aborted every time.
    pub(super) fn can_open(&self, set: &BTreeSet<T>) -> bool {
        !self.applies() || self.allows_set(set) && self.has_safe_weights(set)
    }

    fn has_safe_weights(&self, set: &BTreeSet<T>) -> bool {
        let weights: Option<Vec<u32>> = set.iter().map(|site| self.next_weights.get(site).copied()).collect();
        let must_be_balanced = match &self.weighing {
            Weighing::Updates { sums, .. } => self.is_weighed() && !sums.allows_dominant_site,
            Weighing::None => self.is_weighed(),
        };
        let is_exposing = |weights: Vec<u32>| match self.without_idle_sites(&weights) {
            Some(movers) => movers.len() < 3 || must_be_balanced && is_lopsided(movers),
            None => must_be_balanced && is_lopsided(weights),
        };
        !weights.is_some_and(is_exposing) && self.allows_terms(set)
    }

    /// The weights that are left at worst, if some but not all of the sites are expected to be idle.
    fn without_idle_sites(&self, weights: &[u32]) -> Option<Vec<u32>> {
        let Weighing::Updates { next_idle: Some(idle @ 1..), .. } = self.weighing else { return None };
        let mut weights = Vec::from_iter(weights.iter().copied().filter(|&weight| weight > 0));
        weights.sort_unstable();
        let heaviest = weights.pop()?;
        weights.truncate(weights.len().checked_sub(idle as usize)?);
        weights.push(heaviest);
        Some(weights)
    }

    fn is_weighed(&self) -> bool {
        !self.next_weights.is_empty() && self.opened.iter().any(|set| !set.is_empty())
    }

    /// Tries every way to add sites of these groups to those that are `taken`, as far as the budget goes.
    fn any_pick(
        &self,
        groups: &[Vec<T>],
        counts: &[usize],
        taken: &[T],
        budget: &Budget,
    ) -> Option<BTreeSet<T>> {
        let Some((group, others)) = groups.split_first() else {
            return Some(taken.iter().copied().collect()).filter(|set| self.has_safe_weights(set));
        };
        // Only whole picks are charged, and the first that the budget refuses ends the search.
        let (mut pick, free) = (None, Budget::new(usize::MAX));
        for_each_subset(group.len(), counts[0], &free, &mut |members| {
            if budget.is_spent() || others.is_empty() && !budget.spend() {
                return true;
            }
            let taken = Vec::from_iter(taken.iter().copied().chain(members.iter().map(|&at| group[at])));
            pick = self.any_pick(others, &counts[1..], &taken, budget);
            pick.is_some()
        });
        pick
    }
}

/// Each group is in order of weight.
fn without_neighbours<T: Ord + Copy>(groups: &[Vec<T>], counts: &[usize], step: usize) -> BTreeSet<T> {
    let kept = |(group, &count): (&Vec<T>, &usize)| {
        let (mut sites, lighter) = (group.clone(), count * step / STEPS);
        sites.drain(lighter..lighter + group.len() - count);
        sites
    };
    groups.iter().zip(counts).flat_map(kept).collect()
}
