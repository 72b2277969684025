//! Whether two or three sums on one model combine into little more than one site's update, given the sites' weights and
//! how many of them were idle. This is written apart from the product's rule, and in whole numbers.

use std::collections::{BTreeMap, BTreeSet};

/// An opened sum of updates.
#[derive(Clone, Debug, PartialEq)]
pub struct WeightedSum<'a> {
    /// What each site counted for.
    pub weights: BTreeMap<&'a str, u64>,
    /// How many of them did not move.
    pub idle: usize,
}

/// A site that is not `waived`, and that dominates a combination of `new` with one or two of the `opened` sums.
pub fn dominant_site<'a>(
    opened: &[WeightedSum<'a>],
    new: &WeightedSum<'a>,
    waived: &BTreeSet<&str>,
) -> Option<&'a str> {
    let has_moved = |sum: &&WeightedSum| sum.idle < sum.weights.len();
    if opened.contains(new) || !has_moved(&new) {
        return None;
    }
    let opened = Vec::from_iter(opened.iter().filter(has_moved));
    let with_one = opened.iter().map(|&sum| vec![sum, new]);
    let with_two = (0..opened.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
    let mut families = with_one.chain(with_two.map(|(a, b)| vec![opened[a], opened[b], new]));
    families.find_map(|sums| dominant_in(&sums, waived))
}

fn dominant_in<'a>(sums: &[&WeightedSum<'a>], waived: &BTreeSet<&str>) -> Option<&'a str> {
    let sites = sums.iter().flat_map(|sum| sum.weights.keys().copied()).filter(|site| !waived.contains(site));
    let column =
        |site| Vec::from_iter(sums.iter().map(|sum| sum.weights.get(site).map_or(0, |&it| it.into())));
    let columns: BTreeMap<&str, Vec<i128>> = sites.map(|site| (site, column(site))).collect();
    // Each combination cancels one site of two sums, or two sites of three.
    let in_lowest_terms = |column: &Vec<i128>| {
        let divisor = column.iter().fold(0, |a, &b| common_divisor(a, b)).max(1);
        Vec::from_iter(column.iter().map(|it| it / divisor))
    };
    let kinds = BTreeSet::from_iter(columns.values().map(in_lowest_terms));
    let cancelling = |a: &Vec<i128>, b: &Vec<i128>| match sums.len() {
        2 => vec![a[1], -a[0]],
        _ => (0..3).map(|at| a[(at + 1) % 3] * b[(at + 2) % 3] - a[(at + 2) % 3] * b[(at + 1) % 3]).collect(),
    };
    let combinations = BTreeSet::from_iter(kinds.iter().flat_map(|a| kinds.iter().map(|b| cancelling(a, b))));
    combinations.into_iter().filter(|factors| !factors.contains(&0)).find_map(|factors| {
        let term = |column: &[i128]| column.iter().zip(&factors).map(|(a, b)| a * b).sum::<i128>().abs();
        let mut terms = Vec::from_iter(columns.iter().map(|(&site, column)| (term(column), site)));
        terms.retain(|&(term, _)| term > 0);
        terms.sort_unstable();
        let is_left = |sum: &&&WeightedSum| terms.iter().any(|(_, site)| sum.weights.contains_key(site));
        let idle: usize = sums.iter().filter(is_left).map(|sum| sum.idle).sum();
        let Some((largest, site)) = terms.pop() else {
            // All cancel, unless one has moved in only some of the sums.
            return columns
                .keys()
                .next()
                .copied()
                .filter(|_| sums.iter().any(|sum| sum.idle != sums[0].idle));
        };
        let cover: i128 = terms.iter().rev().skip(1 + idle).map(|&(term, _)| term).sum();
        (largest >= 9 * cover).then_some(site)
    })
}

fn common_divisor(a: i128, b: i128) -> i128 {
    if b == 0 { a } else { common_divisor(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sum is its weights for the sites a, b, c and so on, and its count of idle sites.
    fn dominant(sums: &[(&[u64], usize)]) -> Option<&'static str> {
        let sites = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
        let sum = |&(weights, idle): &(&[u64], usize)| WeightedSum {
            weights: sites.into_iter().zip(weights.iter().copied()).filter(|it| it.1 > 0).collect(),
            idle,
        };
        let sums = Vec::from_iter(sums.iter().map(sum));
        let (new, opened) = sums.split_last().unwrap();
        dominant_site(opened, new, &BTreeSet::new())
    }

    #[test]
    fn a_changed_weight_dominates_unless_enough_others_differ() {
        assert_eq!(dominant(&[(&[3, 3, 3, 3], 0), (&[3, 3, 3, 4], 0)]), Some("d"));
        assert_eq!(dominant(&[(&[20, 40, 40, 40, 1, 1, 1], 0), (&[60, 40, 40, 40], 0)]), Some("a"));
        assert_eq!(dominant(&[(&[20, 40, 40, 40, 9, 9, 9], 0), (&[60, 40, 40, 40], 0)]), None);
    }

    #[test]
    fn idle_sites_hide_nobody() {
        assert!(dominant(&[(&[1; 7], 2), (&[1; 4], 0)]).is_some());
        assert!(dominant(&[(&[1; 9], 2), (&[1; 4], 0)]).is_none());
        assert!(dominant(&[(&[1; 4], 1), (&[1; 4], 0)]).is_some());
    }

    #[test]
    fn three_sums_can_leave_a_site_that_no_two_do() {
        let (first, second, all) = ([9, 9, 9], [0, 0, 0, 9, 9, 9], [9, 9, 9, 9, 9, 9, 1, 1, 9]);
        assert_eq!(dominant(&[(&first, 0), (&all, 0)]), None);
        assert_eq!(dominant(&[(&first, 0), (&second, 0), (&all, 0)]), Some("i"));
    }
}
