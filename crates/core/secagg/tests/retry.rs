//! The retry rule, on stories and against brute force.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use wardround_secagg::retry::{OpenedUpdates, Rule, SiteSet, UpdateSums, Updates, is_safe};

type Set = BTreeSet<u32>;

fn set(sites: impl IntoIterator<Item = u32>) -> Set {
    sites.into_iter().collect()
}

fn random_set(rng: &mut StdRng, sites: u32, density: f64) -> Set {
    (0..sites).filter(|_| rng.random_bool(density)).collect()
}

/// The rule for a step that these sites have saved, while all keep their weights.
fn after_saving(opened: Set, weights: &BTreeMap<u32, u32>) -> Rule<u32> {
    let sum = Updates::new(opened.iter().map(|site| (*site, weights[site])).collect(), Some(0));
    let sums = UpdateSums::new([OpenedUpdates::Known(Updates { is_repeated: true, ..sum })], false);
    Rule::new([opened], BTreeSet::new()).after_saving(1).weighing(sums, weights.clone(), None)
}

fn rank(sets: &[Set], sites: u32) -> usize {
    let mut rows: Vec<Vec<i128>> =
        sets.iter().map(|set| (0..sites).map(|site| set.contains(&site).into()).collect()).collect();
    let mut rank = 0;
    while let Some(row) = rows.pop() {
        let Some(pivot) = row.iter().position(|&weight| weight != 0) else { continue };
        for other in &mut rows {
            *other =
                other.iter().zip(&row).map(|(own, less)| own * row[pivot] - less * other[pivot]).collect();
        }
        rank += 1;
    }
    rank
}

/// The dimension of the combinations that are zero outside `pair`: the rank that is lost with those two sites.
fn exposure(sets: &[Set], pair: &Set, sites: u32) -> usize {
    rank(sets, sites) - rank(&sets.iter().map(|set| set - pair).collect::<Vec<_>>(), sites)
}

#[test]
fn the_rule_agrees_with_trying_every_pair_of_sites() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut verdicts = [0, 0];
    for _ in 0..5000 {
        let (sites, density) = (rng.random_range(2..=14), rng.random_range(0.3..0.9));
        let sets: Vec<_> =
            (0..rng.random_range(2..=6)).map(|_| random_set(&mut rng, sites, density)).collect();
        let (candidate, opened) = sets.split_last().unwrap();
        let mut pairs = (0..sites).flat_map(|a| (0..a).map(move |b| set([a, b])));
        let safe = pairs.all(|pair| exposure(&sets, &pair, sites) == exposure(opened, &pair, sites));
        assert_eq!(is_safe(opened, candidate), safe, "{opened:?} then {candidate:?}");
        verdicts[usize::from(safe)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 1000), "too one-sided to show much: {verdicts:?}");
}

#[test]
fn the_first_set_and_a_repeated_set_are_safe() {
    for sites in [set([1]), set(0..200)] {
        assert!(is_safe(&[], &sites));
        assert!(is_safe(std::slice::from_ref(&sites), &sites));
    }
}

#[test]
fn a_retry_must_differ_by_at_least_three_sites() {
    let opened = [set(0..200)];
    for too_close in [set(0..199), set(0..198), set(0..202), set(1..201)] {
        assert!(!is_safe(&opened, &too_close));
    }
    assert!(is_safe(&opened, &set(0..197)));
    assert!(is_safe(&opened, &set(1..202)));
}

#[test]
fn three_sets_can_isolate_a_site_though_no_two_do() {
    let (a, b, c) = (set(0..10), set(10..20), set(0..21));
    assert!(is_safe(std::slice::from_ref(&a), &c) && is_safe(std::slice::from_ref(&b), &c));
    assert!(!is_safe(&[a, b], &c));
}

#[test]
fn sets_that_already_expose_a_site_do_not_block_later_ones() {
    let opened = [set(0..200), set(0..199)];
    assert!(is_safe(&opened, &set(10..210)));
    assert!(!is_safe(&opened, &set(0..198)));
}

#[test]
fn one_site_is_found_behind_a_dozen_sets_of_thousands() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut opened: Vec<_> = (0..11).map(|_| random_set(&mut rng, 3000, 0.67)).collect();
    opened.push(&set(0..3000) - &opened[3]);
    assert!(is_safe(&opened, &set(3..3000)));
    assert!(!is_safe(&opened, &set(1..3000)));
}

#[test]
fn the_search_finds_an_allowed_subset_whenever_one_exists() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut verdicts = [0, 0];
    for _ in 0..1000 {
        let sites = rng.random_range(4..=9);
        let opened: Vec<_> = (0..rng.random_range(1..=3)).map(|_| random_set(&mut rng, sites, 0.8)).collect();
        let (exempt, online) = (random_set(&mut rng, sites, 0.1), random_set(&mut rng, sites, 0.85));
        let (rule, quorum) = (Rule::new(opened, exempt), rng.random_range(3..sites) as usize);
        let fits =
            |set: &Set| set.len() >= quorum && set.is_subset(&online) && rule.allows(set.iter().copied());
        let every = (0..1 << sites).map(|bits: u32| set((0..sites).filter(|site| bits >> site & 1 == 1)));
        let largest = every.filter(fits).map(|set| set.len()).max();

        let found: Vec<_> =
            rule.allowed_subsets(Vec::from_iter(online.clone()), quorum, usize::MAX).collect();
        assert!(found.iter().all(fits));
        assert_eq!(found.first().map(Set::len), largest);
        verdicts[usize::from(largest.is_some())] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 100), "too one-sided to show much: {verdicts:?}");
}

#[test]
fn the_exemptions_that_the_rule_asks_for_are_enough() {
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..1000 {
        let opened: Vec<_> = (0..rng.random_range(1..=3)).map(|_| random_set(&mut rng, 12, 0.85)).collect();
        let rule = Rule::new(opened, random_set(&mut rng, 12, 0.05));
        let online = Vec::from_iter(random_set(&mut rng, 12, 0.85));
        let quorum = online.len() - rng.random_range(0..=1);
        let needed = rule.exemptions_needed(&online, quorum, 12);
        assert!(rule.exempting(needed).allowed_subsets(online, quorum, 12).next().is_some());
    }
}

#[test]
fn a_waiver_for_most_sites_of_a_sum_does_not_expose_the_rest() {
    let rule = Rule::new([set(0..5)], set(0..4));
    assert!(!rule.allows(0..4));
    assert!(rule.allows(0..5) && rule.exempting([4]).allows(0..4));
}

#[test]
fn a_repeated_step_opens_no_combination_of_the_sets_from_before_the_restore() {
    let opened = [set(0..3), set(3..6), set(3..12)];
    let rule = Rule::new(opened, set([])).after_saving(2);
    for sites in [0..3, 3..6, 0..6, 0..12, 6..12] {
        assert!(!rule.allows(sites.clone()), "{sites:?}");
    }
    assert!(rule.allows(3..12) && rule.allows(3..9));
}

#[test]
fn the_exemptions_that_a_repeated_step_asks_for_are_enough() {
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..300 {
        let opened: Vec<_> = (0..rng.random_range(1..=3)).map(|_| random_set(&mut rng, 8, 0.85)).collect();
        let outdated = rng.random_range(1..=opened.len());
        let rule = Rule::new(opened, random_set(&mut rng, 8, 0.05)).after_saving(outdated);
        let online = Vec::from_iter(random_set(&mut rng, 8, 0.85));
        let quorum = online.len() - rng.random_range(0..=1);
        let needed = rule.exemptions_needed(&online, quorum, quorum);
        assert!(rule.exempting(needed).allowed_subsets(online, quorum, quorum).next().is_some());
    }
}

#[test]
fn a_stored_set_takes_one_bit_for_each_site() {
    let stored: SiteSet = (0..400).filter(|site| site % 4 != 0).collect();
    assert!((0..500).all(|site| stored.contains(site) == (site < 400 && site % 4 != 0)));
    assert_eq!(postcard::to_allocvec(&stored).unwrap().len(), 51);
}

/// Sites 4 and 5 are gone. The first set lacks only one of them, though it is not the last that was opened.
#[test]
fn the_rule_does_not_ask_to_exempt_every_site_if_one_is_enough_to_repeat_an_earlier_set() {
    let opened = [set([0, 1, 2, 3, 5, 6, 7]), set([1, 2, 4, 5, 6, 7]), set([0, 1, 3, 4, 7])];
    assert_eq!(Rule::new(opened, set([])).exemptions_needed(&[0, 1, 2, 3, 6, 7], 5, 8), set([5]));
}

/// The leader and `status` list the sites in different orders, and must agree on whether the study can go on.
#[test]
fn the_search_finds_the_largest_allowed_set_of_unequal_sites_in_any_order() {
    let mut rng = SmallRng::seed_from_u64(8);
    for _ in 0..300 {
        let weights =
            BTreeMap::from_iter((0..8u32).map(|site| (site, [3, 40, 1200][rng.random_range(0..3)])));
        let opened = BTreeSet::from_iter((0..8).filter(|_| rng.random_bool(0.9)));
        let rule = after_saving(opened, &weights);
        let mut online = Vec::from_iter((0..8).filter(|_| rng.random_bool(0.9)));
        online.shuffle(&mut rng);
        let subset = |bits: u32| Vec::from_iter(online.iter().copied().filter(|site| bits >> site & 1 == 1));
        let allowed = (0..256).map(subset).filter(|set| set.len() >= 4 && rule.allows(set.iter().copied()));
        let allowed =
            allowed.filter(|set| !wardround_plan::is_lopsided(set.iter().map(|site| weights[site])));
        let found = rule.allowed_subsets(online.clone(), 4, 8).next();
        assert_eq!(found.map(|set| set.len()), allowed.map(|set| set.len()).max());
    }
}

#[test]
fn the_search_finds_an_allowed_set_among_twelve_sites_whose_weights_change_whenever_one_exists() {
    let (mut rng, mut verdicts) = (StdRng::seed_from_u64(10), [0, 0]);
    for _ in 0..150 {
        let mut weights = BTreeMap::from_iter((0..12).map(|site| (site, 3000f64.powf(rng.random()) as u32)));
        let (opened, idle) = (random_set(&mut rng, 12, 0.95), Some(rng.random_range(0..2)));
        let sum = Updates::new(opened.iter().map(|site| (*site, weights[site])).collect(), idle);
        let sums = UpdateSums::new([OpenedUpdates::Known(Updates { is_repeated: true, ..sum })], false);
        *weights.get_mut(&rng.random_range(0..12)).unwrap() *= rng.random_range(1..4);
        let rule = Rule::new([opened], set([])).after_saving(1).weighing(sums, weights.clone(), None);
        let (online, quorum) = (Vec::from_iter(random_set(&mut rng, 12, 0.92)), rng.random_range(7..10));
        let subset = |bits: u32| Vec::from_iter(online.iter().copied().filter(|site| bits >> site & 1 == 1));
        let is_balanced = |set: &Vec<u32>| !wardround_plan::is_lopsided(set.iter().map(|site| weights[site]));
        let sets = BTreeSet::from_iter((0..1 << 12).map(subset).filter(|set| set.len() >= quorum));
        let largest =
            sets.iter().filter(|set| is_balanced(set) && rule.allows(set.to_vec())).map(Vec::len).max();
        assert_eq!(rule.allowed_subsets(online, quorum, 12).next().map(|set| set.len()), largest);
        verdicts[usize::from(largest.is_some())] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 20), "too one-sided to show much: {verdicts:?}");
}

/// The rule looks at few combinations. No other may be more lopsided than those.
#[test]
fn no_combination_of_allowed_sums_is_lopsided() {
    let (mut rng, mut longest) = (StdRng::seed_from_u64(11), 0);
    for _ in 0..300 {
        let mut weights = Vec::from_iter((0..10).map(|_| 100f64.powf(rng.random()) as u32));
        let mut opened: Vec<Updates<u32>> = Vec::new();
        for _ in 0..12 {
            weights[rng.random_range(0..10)] += rng.random_range(0..2);
            let sites = random_set(&mut rng, 10, 0.7).into_iter();
            let next = Updates::new(sites.map(|site| (site, weights[site as usize])).collect(), Some(0));
            let sums = UpdateSums::new(opened.iter().cloned().map(OpenedUpdates::Known), false);
            if !wardround_plan::is_lopsided(next.weights.values().copied())
                && !sums.expose_a_site(&next, &set([]))
            {
                opened.push(next);
            }
        }
        longest = longest.max(opened.len());
        for _ in 0..2000 {
            let factors = Vec::from_iter(opened.iter().map(|_| rng.random_range(-3..=3i64)));
            let part = |site, (sum, factor): (&Updates<u32>, &i64)| {
                factor * i64::from(*sum.weights.get(&site).unwrap_or(&0))
            };
            let term = |site| {
                opened.iter().zip(&factors).map(|it| part(site, it)).sum::<i64>().unsigned_abs() as u32
            };
            let terms = Vec::from_iter((0..10).map(term));
            assert!(terms == [0; 10] || !wardround_plan::is_lopsided(terms), "{factors:?} of {opened:?}");
        }
    }
    assert!(longest >= 4, "{longest}");
}

#[test]
fn a_repeated_step_does_without_three_light_sites_rather_than_leave_one_heavy_site_alone() {
    for sites in [8u32, 300] {
        let weights = BTreeMap::from_iter((0..sites).map(|site| (site, if site < 4 { 20_000 } else { 3 })));
        let rule = after_saving((0..sites).collect(), &weights);
        for heavy_last in 0..=4 {
            let order = (heavy_last..sites).chain(0..heavy_last).collect();
            let found = rule.allowed_subsets(order, 4, usize::MAX).next().unwrap();
            assert_eq!((found.len() as u32, found.range(..4).count()), (sites - 3, 4));
        }
    }
}

#[test]
fn with_shown_sites_the_search_finds_the_largest_allowed_set_and_a_waiver_always_helps() {
    let mut rng = StdRng::seed_from_u64(9);
    let mut refused_for_figures = 0;
    for _ in 0..300 {
        let opened: Vec<_> = (0..rng.random_range(1..=2)).map(|_| random_set(&mut rng, 8, 0.85)).collect();
        let (shown, online) = (random_set(&mut rng, 8, 0.3), Vec::from_iter(random_set(&mut rng, 8, 0.9)));
        let plain = Rule::new(opened.clone(), set([])).after_saving(rng.random_range(0..=1));
        let rule = plain.clone().showing(shown.clone());
        let subset = |bits: u32| set(online.iter().copied().filter(|site| bits >> site & 1 == 1));
        let candidates = (0..256).map(subset).filter(|set| set.len() >= 4 && plain.allows(set.clone()));
        let (allowed, refused): (Vec<_>, Vec<_>) = candidates.partition(|set| rule.allows(set.clone()));
        refused_for_figures += refused.len();
        for candidate in &allowed {
            let pooled = Vec::from_iter(opened.iter().chain([candidate]).map(|set| set - &shown));
            let mut pairs = (0..8).flat_map(|a| (0..a).map(move |b| set([a, b])));
            assert!(
                pairs.all(|pair| exposure(&pooled, &pair, 8) == exposure(&pooled[..opened.len()], &pair, 8))
            );
        }
        let found = rule.allowed_subsets(online.clone(), 4, 8).next();
        assert_eq!(found.map(|set| set.len()), allowed.iter().map(Set::len).max());
        let (least, needed) = (online.len(), rule.exemptions_needed(&online, online.len(), 8));
        assert!(rule.exempting(needed).allowed_subsets(online, least, 8).next().is_some());
    }
    assert!(refused_for_figures > 1000, "too few to show much: {refused_for_figures}");
}

#[test]
fn a_study_that_shows_every_site_may_repeat_a_saved_step_without_three_of_them() {
    assert!(Rule::new([set(0..8)], set([])).after_saving(1).showing(0..8).allows(0..5));
}

#[test]
fn the_search_finds_a_set_that_lacks_five_of_the_heaviest_among_many_very_unequal_sites() {
    let declared = [
        2149, 391, 3495, 18, 71, 4, 726, 1, 1496, 1, 53, 3, 19547, 1, 1271, 3, 1335, 127, 181, 2, 248, 1302,
        13,
    ];
    let mut weights = BTreeMap::from_iter((0..).zip(declared));
    let sum = Updates { is_repeated: true, ..Updates::new(weights.clone(), Some(2)) };
    weights.insert(1, 782);
    let sums = UpdateSums::new([OpenedUpdates::Known(sum)], false);
    let rule = Rule::new([set(0..23)], set([])).after_saving(1).weighing(sums, weights, None);
    assert!(rule.allows(&set(0..23) - &set([0, 4, 6, 14, 16, 21])));
    let found = rule.allowed_subsets((0..23).filter(|&site| site != 4).collect(), 17, 23).next();
    assert!(found.is_some(), "it found no set");
}

/// Each has 13 to 39 sites of 1 to 20,000 samples, one of them gone, and often a changed weight or idle sites.
#[test]
#[ignore = "it takes minutes, and only prints what it finds"]
fn how_often_the_search_misses_a_set_that_random_picks_find_in_repeated_steps() {
    let (mut waits, mut missed, mut spent) = (0, Vec::new(), std::time::Duration::ZERO);
    for seed in 0..3000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sites = rng.random_range(13..40);
        let mut weights =
            BTreeMap::from_iter((0..sites).map(|site| (site, 20_000f64.powf(rng.random()) as u32)));
        let sum =
            Updates { is_repeated: true, ..Updates::new(weights.clone(), Some(rng.random_range(0..3))) };
        *weights.get_mut(&1).unwrap() *= rng.random_range(1..3);
        let sums = UpdateSums::new([OpenedUpdates::Known(sum)], false);
        let rule = Rule::new([set(0..sites)], set([])).after_saving(1).weighing(sums, weights.clone(), None);
        let (online, quorum) = (Vec::from_iter(1..sites), sites as usize - rng.random_range(3..8));
        let began = std::time::Instant::now();
        if rule.allowed_subsets(online.clone(), quorum, usize::MAX).next().is_some() {
            continue;
        }
        (waits, spent) = (waits + 1, spent + began.elapsed());
        let is_found = (0..10_000).any(|_| {
            let size = rng.random_range(quorum..=quorum + 1);
            let pick = Vec::from_iter(online.sample(rng, size).copied());
            !wardround_plan::is_lopsided(pick.iter().map(|site| weights[site])) && rule.allows(pick)
        });
        missed.extend(is_found.then_some(seed));
    }
    println!("{waits} studies wait, after {:?} each; these need not: {missed:?}", spent / waits);
}

/// The kept sites and those left out must each hide the heaviest, and both can only if they weigh exactly the same.
#[test]
#[should_panic(expected = "known issue: retry-search-misses")]
fn the_search_finds_an_allowed_set_among_many_very_unequal_sites_whenever_one_exists() {
    let left_out = [143, 1907, 622, 1381, 57, 990, 1764, 431, 1208, 815, 1593, 276];
    let kept = [1850, 88, 709, 1466, 352, 1127, 1675, 204, 943, 561, 1319, 893];
    let sites = left_out.into_iter().chain([2000; 3]).chain(kept).map(|more: u32| 15_000 + more);
    let heaviest = 9 * sites.clone().take(12).sum::<u32>() - 1;
    let weights = BTreeMap::from_iter((0..).zip(sites.chain([heaviest])));
    let sum = Updates { is_repeated: true, ..Updates::new(weights.clone(), Some(1)) };
    let sums = UpdateSums::new([OpenedUpdates::Known(sum)], false);
    let rule = Rule::new([set(0..28)], set([])).after_saving(1).weighing(sums, weights.clone(), Some(0));
    assert!(rule.allows(14..28) && !wardround_plan::is_lopsided(weights.into_values().skip(14)));
    let found = rule.allowed_subsets((0..28).collect(), 14, 28).next();
    assert!(found.is_some(), "known issue: retry-search-misses: it found no set");
}
