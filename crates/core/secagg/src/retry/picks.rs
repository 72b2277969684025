//! Which sites of each group a search takes, once it has chosen how many. Only their weights can matter.

use std::collections::BTreeSet;

use super::{Rule, is_safe};
use wardround_plan::is_lopsided;

/// With up to this many sites, every pick is tried.
const FEW_SITES: usize = 9;

/// Otherwise the sites that are left out have neighbouring weights. Their place among the weights moves in this many steps.
const STEPS: usize = 16;

impl<T: Ord + Copy> Rule<T> {
    /// A set with so many sites of each group whose sum [can be opened](Self::can_open). It prefers the first sites of each.
    pub(super) fn pick(&self, groups: &[Vec<T>], counts: &[usize]) -> Option<BTreeSet<T>> {
        let first = BTreeSet::from_iter(
            groups.iter().zip(counts).flat_map(|(group, &count)| &group[..count]).copied(),
        );
        if !self.is_weighed() || !is_safe(&self.opened, &(&first - &self.exempt)) {
            return Some(first).filter(|set| self.can_open(set));
        }
        let others = (0..=STEPS).map(|step| self.without_neighbours(groups, counts, step));
        let mut picks = [first].into_iter().chain(others).chain(every_pick(groups, counts));
        picks.find(|set| !self.has_lopsided_difference(&(set - &self.exempt)) && self.can_open(set))
    }

    /// Whether the rule allows this set, and its own weights would let its sum be opened. Unknown weights count as balanced.
    ///
    /// A sum that protects a site fixes the cap on weights, so a round for a lopsided set would be aborted every time.
    pub(super) fn can_open(&self, set: &BTreeSet<T>) -> bool {
        let weights: Option<Vec<u32>> = set.iter().map(|site| self.next_weights.get(site).copied()).collect();
        !(self.is_weighed() && weights.is_some_and(is_lopsided)) && self.allows(set.iter().copied())
    }

    fn is_weighed(&self) -> bool {
        !self.next_weights.is_empty() && self.opened.iter().any(|set| !set.is_empty())
    }

    fn without_neighbours(&self, groups: &[Vec<T>], counts: &[usize], step: usize) -> BTreeSet<T> {
        let kept = |(group, &count): (&Vec<T>, &usize)| {
            let (mut sites, lighter) = (group.clone(), count * step / STEPS);
            sites.sort_by_cached_key(|site| self.next_weights.get(site));
            sites.drain(lighter..lighter + group.len() - count);
            sites
        };
        groups.iter().zip(counts).flat_map(kept).collect()
    }
}

/// It gives nothing unless the sites are few.
fn every_pick<T: Ord + Copy>(groups: &[Vec<T>], counts: &[usize]) -> impl Iterator<Item = BTreeSet<T>> {
    let sites = groups.concat();
    let subsets = if sites.len() <= FEW_SITES { 1u32 << sites.len() } else { 0 };
    let has_the_counts = |set: &BTreeSet<T>| {
        let taken = groups.iter().map(|group| group.iter().filter(|site| set.contains(site)).count());
        taken.eq(counts.iter().copied())
    };
    (0..subsets)
        .filter(|bits| bits.count_ones() as usize == counts.iter().sum::<usize>())
        .map(move |bits| (0..sites.len()).filter(|at| bits >> at & 1 == 1).map(|at| sites[at]).collect())
        .filter(has_the_counts)
}
