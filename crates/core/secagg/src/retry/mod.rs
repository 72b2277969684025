//! The retry rule: which sets of sites may have their sum opened on a model for which other sums were opened already.
//!
//! A site that trains again from the same model sends nearly the same update, whatever its keys. So the sums of
//! two sets that differ by one site give away that site's update, and longer combinations can do the same.

mod site_set;
mod span;

use std::collections::{BTreeMap, BTreeSet};

pub use self::site_set::SiteSet;
pub use self::span::is_safe;

/// The most sets that one search tries, apart from the opened ones. It covers every subset of nine sites. Larger
/// studies have few opened sets, and so few ways of choosing, or else have an allowed set among the first that are tried.
const MOST_TRIED: usize = 512;

/// The rule as it stands for one model.
pub struct Rule<T> {
    /// The sets of sites whose sums were opened, without the exempt sites.
    opened: Vec<BTreeSet<T>>,
    exempt: BTreeSet<T>,
}

impl<T: Ord + Copy> Rule<T> {
    /// The `exempt` sites are not protected, and hide nobody else: the rule treats them as if they were in no set.
    pub fn new(opened: impl IntoIterator<Item = BTreeSet<T>>, exempt: BTreeSet<T>) -> Self {
        Self { opened: opened.into_iter().map(|set| &set - &exempt).collect(), exempt }
    }

    /// The same rule with more exempt sites.
    pub fn exempting(self, sites: impl IntoIterator<Item = T>) -> Self {
        Self::new(self.opened, self.exempt.into_iter().chain(sites).collect())
    }

    /// Whether any sum was opened. If none was, the rule allows every set.
    pub fn applies(&self) -> bool {
        !self.opened.is_empty()
    }

    /// Whether the site is in an opened sum, and is not exempt.
    pub fn protects(&self, site: T) -> bool {
        self.opened.iter().any(|set| set.contains(&site))
    }

    pub fn allows(&self, sites: impl IntoIterator<Item = T>) -> bool {
        !self.applies()
            || is_safe(&self.opened, &sites.into_iter().filter(|site| !self.exempt.contains(site)).collect())
    }

    /// Subsets of `sites` that the rule allows, of `least` to `most` sites, the largest first.
    ///
    /// The rule cannot tell apart sites that are in the same opened sets. So it is enough to try how many to take from
    /// each such group, and a group's sites are taken in the order given. The opened sets come last, whatever `most`
    /// is: one of those can always be opened again, even if the search had to stop early.
    pub fn allowed_subsets(
        &self,
        sites: Vec<T>,
        least: usize,
        most: usize,
    ) -> impl Iterator<Item = BTreeSet<T>> {
        let groups = self.groups(&sites);
        let (sizes, mut choices) = (Vec::from_iter(groups.iter().map(Vec::len)), Vec::new());
        for total in (least..=most.min(sites.len())).rev() {
            list_choices(&sizes, total, &mut Vec::new(), &mut choices);
        }
        let tried = choices.into_iter().map(move |counts| -> BTreeSet<T> {
            groups.iter().zip(counts).flat_map(|(group, count)| &group[..count]).copied().collect()
        });
        let at_hand = BTreeSet::from_iter(sites);
        let exempt = &at_hand & &self.exempt;
        let repeatable = self.opened.iter().rev().filter(move |opened| opened.is_subset(&at_hand));
        let repeated = repeatable.map(move |opened| opened | &exempt).filter(move |set| set.len() >= least);
        tried.filter(|set| self.allows(set.iter().copied())).chain(repeated)
    }

    /// Sites whose exemption lets `quorum` of `sites` be opened: the members of the last opened set that are not among
    /// them, and as many others as must take their places.
    pub fn exemptions_needed(&self, sites: &[T], quorum: usize) -> BTreeSet<T> {
        let Some(last) = self.opened.last() else { return BTreeSet::new() };
        let (free, newcomers): (BTreeSet<T>, BTreeSet<T>) =
            sites.iter().partition(|site| last.contains(site) || self.exempt.contains(site));
        let stand_ins = newcomers.into_iter().take(quorum.saturating_sub(free.len()));
        last.difference(&free).copied().chain(stand_ins).collect()
    }

    fn groups(&self, sites: &[T]) -> Vec<Vec<T>> {
        let mut groups: BTreeMap<_, Vec<T>> = BTreeMap::new();
        for site in sites {
            let memberships: Vec<bool> = self.opened.iter().map(|set| set.contains(site)).collect();
            groups.entry((memberships, self.exempt.contains(site))).or_default().push(*site);
        }
        groups.into_values().collect()
    }
}

/// Adds to `choices` each way of taking `total` sites from groups of these `sizes`, as a count for each group.
fn list_choices(sizes: &[usize], total: usize, taken: &mut Vec<usize>, choices: &mut Vec<Vec<usize>>) {
    let Some((&size, others)) = sizes.split_first() else { return choices.push(taken.clone()) };
    for count in (total.saturating_sub(others.iter().sum())..=size.min(total)).rev() {
        if choices.len() == MOST_TRIED {
            return;
        }
        taken.push(count);
        list_choices(others, total - count, taken, choices);
        taken.pop();
    }
}
