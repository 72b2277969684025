//! Whether two pooled figures of one model may both be shown, or their difference would be that of a few sites or records.

use std::collections::BTreeMap;

use crate::LEAST_TEAM;

/// The weights by which a pooled loss was averaged, by the sites' numbers.
#[derive(Clone, Copy)]
pub struct LossWeights<'a> {
    pub of_sites: &'a BTreeMap<u32, u32>,
    /// The study's `max_samples`.
    pub cap: u32,
}

/// Whether a difference in so many sites is too small to hide them.
pub fn are_few_sites(sites: usize) -> bool {
    (1..LEAST_TEAM).contains(&sites)
}

/// The same for records, if their number is known.
pub fn are_few_records(records: Option<u64>, least_cell: u32) -> bool {
    records.is_some_and(|it| (1..u64::from(least_cell)).contains(&it))
}

/// Takes how many sites each of two rounds has that the other lacks, and how many of its sites were `silent`.
///
/// Nobody knows which sites were silent, and are missing from a figure. If two rounds have the same sites and as many silent
/// ones, those are taken to be the same, as when a hospital never runs some test.
pub fn may_differ_in_few_sites(own_sites: [u32; 2], silent: [u32; 2]) -> bool {
    let by_names = (own_sites[0] + own_sites[1]).saturating_sub(silent[0].saturating_add(silent[1]));
    let by_numbers = own_sites[0].saturating_add(silent[1]).abs_diff(own_sites[1].saturating_add(silent[0]));
    let are_same = own_sites == [0; 2] && by_numbers == 0;
    !are_same && (by_names.max(by_numbers) as usize) < LEAST_TEAM
}

/// Whether two losses of the same sites may weigh only one or two of them differently. A loss without weights is a mean over
/// records, which differs from one by weights at least where those are capped.
pub fn may_weigh_few_sites_otherwise(losses: [Option<LossWeights>; 2]) -> bool {
    are_few_sites(match losses {
        [Some(one), Some(other)] => one
            .of_sites
            .iter()
            .filter(|&(site, weight)| other.of_sites.get(site).is_some_and(|it| it != weight))
            .count(),
        [Some(one), None] | [None, Some(one)] => one.of_sites.values().filter(|&&it| it >= one.cap).count(),
        [None, None] => 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_losses_may_not_differ_in_a_cap_that_only_one_or_two_sites_reach() {
        let samples = [10, 20, 30, 40, 50];
        for (caps, is_hidden) in [
            ([Some(45), Some(45)], false),
            ([Some(45), Some(99)], true),
            ([Some(25), Some(99)], false),
            ([Some(35), None], true),
            ([None, Some(25)], false),
            ([None, Some(99)], false),
        ] {
            let weights =
                caps.map(|cap| cap.map(|cap| ((0..).zip(samples.map(|it| cap.min(it))).collect(), cap)));
            let losses = weights
                .each_ref()
                .map(|it| it.as_ref().map(|(of_sites, cap)| LossWeights { of_sites, cap: *cap }));
            assert_eq!(may_weigh_few_sites_otherwise(losses), is_hidden, "{caps:?}");
        }
    }
}
