//! Finds the sites whose figures follow from adding and subtracting the pooled figures of several sets of sites.
//!
//! Each set is a row of zeros and ones. After Gauss-Jordan elimination, a combination of the rows with only one or two
//! sites is either a row, or the difference of two rows that are proportional apart from their pivots.

use std::collections::{BTreeMap, BTreeSet};

/// The arithmetic is modulo this prime, so that it is exact and the same on every replica.
const PRIME: u64 = (1 << 31) - 1;

/// Whether a figure of the `new` set gives that of one or two sites, which the `earlier` ones did not give.
pub fn exposes_more(earlier: &[BTreeSet<u32>], new: &BTreeSet<u32>) -> bool {
    !earlier.contains(new) && !exposed(earlier.iter().chain([new])).is_subset(&exposed(earlier.iter()))
}

/// If the `new` set follows from `earlier` ones, by how much its number of records differs from what follows for that.
/// Where the earlier ones disagree among themselves, the first of them count.
pub fn unexplained_records(earlier: &[(BTreeSet<u32>, u64)], new: &(BTreeSet<u32>, u64)) -> Option<u64> {
    let sites = BTreeSet::from_iter(earlier.iter().chain([new]).flat_map(|(set, _)| set));
    let row = |(set, records): &(BTreeSet<u32>, u64)| {
        Vec::from_iter(sites.iter().map(|site| set.contains(site).into()).chain([records % PRIME]))
    };
    let mut rest = row(new);
    for (pivot, other) in eliminated(earlier.iter().map(row), sites.len()) {
        clear(&mut rest, pivot, &other);
    }
    let records = rest.pop()?;
    rest.iter().all(|&it| it == 0).then(|| records.min(PRIME - records))
}

/// The sites that are in some combination of these sets with at most one other site.
pub fn exposed<'a>(sets: impl Iterator<Item = &'a BTreeSet<u32>> + Clone) -> BTreeSet<u32> {
    let sites = Vec::from_iter(BTreeSet::from_iter(sets.clone().flatten().copied()));
    let rows = sets.map(|set| sites.iter().map(|site| set.contains(site).into()).collect());
    let (mut exposed, mut by_rest) = (BTreeSet::new(), BTreeMap::new());
    for (pivot, mut rest) in eliminated(rows, sites.len()) {
        rest[pivot] = 0;
        let others = Vec::from_iter((0..sites.len()).filter(|&column| rest[column] != 0));
        if others.len() < 2 {
            exposed.extend(others.into_iter().chain([pivot]));
        } else if let Some(other) = by_rest.insert(with_one_at(others[0], rest), pivot) {
            exposed.extend([pivot, other]);
        }
    }
    exposed.into_iter().map(|column| sites[column]).collect()
}

/// The independent rows by their pivots, which lie in the first `columns`. Each has 1 at its own pivot, and 0 at the others'.
fn eliminated(rows: impl Iterator<Item = Vec<u64>>, columns: usize) -> BTreeMap<usize, Vec<u64>> {
    let mut done = BTreeMap::<usize, Vec<u64>>::new();
    for mut row in rows {
        done.iter().for_each(|(&pivot, other)| clear(&mut row, pivot, other));
        let Some(pivot) = row[..columns].iter().position(|&value| value != 0) else { continue };
        let row = with_one_at(pivot, row);
        done.values_mut().for_each(|other| clear(other, pivot, &row));
        done.insert(pivot, row);
    }
    done
}

/// Subtracts the multiple of `other` that leaves 0 at its `pivot`.
fn clear(row: &mut [u64], pivot: usize, other: &[u64]) {
    let factor = PRIME - row[pivot];
    row.iter_mut().zip(other).for_each(|(value, other)| *value = (*value + factor * other) % PRIME);
}

fn with_one_at(column: usize, row: Vec<u64>) -> Vec<u64> {
    // By Fermat's little theorem, this power is the inverse.
    let inverse = (0..31).rev().fold(1, |power: u64, bit| {
        let square = power * power % PRIME;
        if (PRIME - 2) >> bit & 1 == 1 { square * row[column] % PRIME } else { square }
    });
    row.into_iter().map(|value| value * inverse % PRIME).collect()
}
