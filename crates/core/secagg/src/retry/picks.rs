//! Which sites of each group a search takes, once it has chosen how many. Only their weights can matter.

use std::collections::BTreeSet;

use super::{Rule, is_safe};
use wardround_plan::is_lopsided;

/// With up to this many sites, every pick is tried.
const FEW_SITES: usize = 9;

/// Otherwise the sites that are left out have neighbouring weights. Their place among the weights moves in this many steps.
const STEPS: usize = 16;

impl<T: Ord + Copy> Rule<T> {
    /// An allowed set with so many sites of each group. It prefers one whose own weights let its sum be opened, and then
    /// the first sites of each group.
    pub(super) fn pick(&self, groups: &[Vec<T>], counts: &[usize]) -> Option<BTreeSet<T>> {
        let first = BTreeSet::from_iter(
            groups.iter().zip(counts).flat_map(|(group, &count)| &group[..count]).copied(),
        );
        let is_allowed = |set: &BTreeSet<T>| self.allows(set.iter().copied());
        let is_weighed = !self.next_weights.is_empty() && self.opened.iter().any(|set| !set.is_empty());
        if !is_weighed || !is_safe(&self.opened, &(&first - &self.exempt)) {
            return Some(first).filter(is_allowed);
        }
        let others = (0..=STEPS).map(|step| self.without_neighbours(groups, counts, step));
        let picks = [first].into_iter().chain(others).chain(every_pick(groups, counts));
        let mut allowed =
            picks.filter(|set| !self.has_lopsided_difference(&(set - &self.exempt)) && is_allowed(set));
        let first = allowed.next()?;
        Some(if self.is_balanced(&first) {
            first
        } else {
            allowed.find(|set| self.is_balanced(set)).unwrap_or(first)
        })
    }

    /// Whether this set's own weights would let its sum be opened. Unknown weights count as balanced.
    pub fn is_balanced(&self, set: &BTreeSet<T>) -> bool {
        let weights: Option<Vec<u32>> = set.iter().map(|site| self.next_weights.get(site).copied()).collect();
        !weights.is_some_and(is_lopsided)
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
