//! The ring and its window rule, against brute force.

use rand::prelude::*;
use wardround_secagg::{Ring, RingIndex};

/// Every ring of up to `largest` places, with its reach.
fn small_rings(largest: u32) -> impl Iterator<Item = (Ring, u32)> {
    (1..=largest).flat_map(|size| (0..=size / 2).map(move |reach| (Ring::with_reach(size, reach), reach)))
}

fn flags(ring: Ring, set: u32) -> Vec<bool> {
    (0..ring.size()).map(|ring_index| set >> ring_index & 1 == 1).collect()
}

fn is_connected(ring: Ring, set: u32) -> bool {
    let grow = |reached: u32, _| {
        let ring_indices = (0..ring.size()).filter(|ring_index| reached >> ring_index & 1 == 1);
        ring_indices
            .flat_map(|ring_index| ring.neighbours(RingIndex(ring_index)))
            .fold(reached, |reached, next| reached | (1 << next.0 & set))
    };
    (0..ring.size()).fold(set & set.wrapping_neg(), grow) == set
}

/// For every set of places, the fewest whose removal splits the rest, if any do.
fn vertex_cuts(ring: Ring) -> Vec<Option<u32>> {
    let mut cuts: Vec<Option<u32>> = Vec::new();
    for set in 0..1u32 << ring.size() {
        let smaller =
            (0..ring.size()).map(|ring_index| set & !(1 << ring_index)).filter(|&smaller| smaller != set);
        let after_one = smaller.filter_map(|smaller| cuts[smaller as usize]).min();
        cuts.push(if is_connected(ring, set) { after_one.map(|cut| cut + 1) } else { Some(0) });
    }
    cuts
}

#[test]
fn where_the_window_rule_holds_no_colluders_can_split_the_counted_sites() {
    for (ring, _) in small_rings(13) {
        for (set, cut) in (0..).zip(vertex_cuts(ring)) {
            assert!(
                cut.is_none_or(|cut| !ring.window_rule_holds(&flags(ring, set), cut)),
                "{ring:?} {set:b}"
            );
        }
    }
}

#[test]
fn the_window_rule_is_no_stricter_than_its_definition() {
    for (ring, reach) in small_rings(12).filter(|(ring, reach)| *reach > 0 && !ring.is_complete()) {
        let window =
            |start| (start..start + reach).map(|ring_index| 1u32 << (ring_index % ring.size())).sum();
        let windows: Vec<u32> = (0..ring.size()).map(window).collect();
        let pairs =
            windows.iter().flat_map(|a| windows.iter().filter(move |b| a & *b == 0).map(move |b| a | b));
        for set in 0..1u32 << ring.size() {
            let fewest = pairs.clone().map(|pair| (pair & set).count_ones()).min().unwrap();
            for colluders in 0..=2 * reach {
                assert_eq!(ring.window_rule_holds(&flags(ring, set), colluders), fewest > colluders);
            }
        }
    }
}

#[test]
fn the_complete_graph_only_needs_more_counted_sites_than_colluders() {
    let counted = [true, false, false, true, false, true];
    assert!(Ring::complete(6).window_rule_holds(&counted, 2));
    assert!(!Ring::complete(6).window_rule_holds(&counted, 3));
    assert!(!Ring::complete(7).window_rule_holds(&counted, 2), "the list is for another ring");
}

#[test]
fn neighbours_are_the_ring_indices_within_reach_in_ascending_order() {
    for (ring, reach) in small_rings(20) {
        for ring_index in 0..ring.size() {
            let distance =
                |other: u32| other.abs_diff(ring_index).min(ring.size() - other.abs_diff(ring_index));
            let near: Vec<_> = (0..ring.size())
                .filter(|&other| (1..=reach).contains(&distance(other)))
                .map(RingIndex)
                .collect();
            assert_eq!(ring.neighbours(RingIndex(ring_index)).collect::<Vec<_>>(), near);
            assert_eq!(ring.degree() as usize, near.len());
        }
        assert_eq!(ring.neighbours(RingIndex(ring.size())).count(), 0);
    }
}

#[test]
fn a_ring_sized_for_its_cohort_nearly_always_seals_at_quorum_and_is_not_much_wider_than_that_needs() {
    let mut rng = StdRng::seed_from_u64(1);
    for (size, quorum, colluders) in [(60, 40, 3), (300, 200, 15), (300, 250, 15), (1000, 667, 30)] {
        let ring = Ring::for_cohort(size, quorum, colluders);
        let mut counted: Vec<_> = (0..size).map(|ring_index| ring_index < quorum).collect();
        let mut failures = |ring: Ring| {
            let fails = |_: &u32| {
                counted.shuffle(&mut rng);
                !ring.window_rule_holds(&counted, colluders)
            };
            (0..10_000).filter(fails).count()
        };
        assert!(failures(ring) <= 20, "{ring:?}");
        assert!(failures(Ring::with_reach(size, ring.degree() / 2 - 2)) > 10, "{ring:?}");
    }
}

#[test]
fn a_cohort_too_small_for_a_ring_uses_the_complete_graph() {
    for (size, quorum, colluders) in [(0, 0, 0), (3, 3, 1), (17, 17, 15), (300, 15, 15)] {
        assert_eq!(Ring::for_cohort(size, quorum, colluders), Ring::complete(size));
    }
}

#[test]
fn no_numbers_from_outside_cause_a_panic() {
    let numbers = [0, 1, 2, 3, 7, u32::MAX / 2, u32::MAX - 1, u32::MAX];
    for (a, b, c) in
        numbers.iter().flat_map(|&a| numbers.iter().flat_map(move |&b| numbers.map(|c| (a, b, c))))
    {
        assert_eq!(Ring::for_cohort(a, b, c).size(), a);
        let ring: Ring = postcard::from_bytes(&postcard::to_stdvec(&(a, b)).unwrap()).unwrap();
        assert!(ring.degree() <= a);
        assert!(ring.neighbours(RingIndex(c)).take(10).all(|RingIndex(other)| other < a && other != c));
        assert!(!ring.window_rule_holds(&vec![true; a.min(7) as usize], c) || c < a);
    }
}
