//! The few combinations of some sums among which the most lopsided one must be.
//!
//! A combination gives each sum a factor, and so each site a term. How far one term outweighs the others is linear in the
//! factors until some term changes its sign. So the worst case lies where as many terms as possible are zero, just as a
//! least-absolute-deviations fit passes through as many points as it has parameters.

use std::cell::Cell;
use std::collections::BTreeSet;

/// How many more cases a search may look at.
pub struct Budget(Cell<usize>);

impl Budget {
    pub fn new(cases: usize) -> Self {
        Self(Cell::new(cases))
    }

    /// Takes one case, and says whether there was one left.
    pub fn spend(&self) -> bool {
        self.0.replace(self.0.get().saturating_sub(1)) > 0
    }
}

/// Shows `found` each set of `size` numbers below `count`, until it returns true. Returns whether it did.
pub fn for_each_subset(
    count: usize,
    size: usize,
    budget: &Budget,
    found: &mut dyn FnMut(&[usize]) -> bool,
) -> bool {
    let mut members = Vec::from_iter(0..size);
    while size <= count && budget.spend() {
        if found(&members) {
            return true;
        }
        let Some(last_movable) = (0..size).rfind(|&at| members[at] < count - size + at) else { break };
        let first = members[last_movable] + 1;
        members.splice(last_movable.., first..first + size - last_movable);
    }
    false
}

/// Shows `found` the factors of each combination that uses all the `sums` and cancels as many sites as it can, until it
/// returns true. Returns whether it did. Each of the `columns` has one site's weight in every sum.
pub fn for_each_extreme<'a>(
    sums: usize,
    columns: impl Iterator<Item = &'a [u32]>,
    budget: &Budget,
    found: &mut dyn FnMut(&[f64]) -> bool,
) -> bool {
    let directions = Vec::from_iter(BTreeSet::from_iter(columns.filter_map(in_lowest_terms)));
    let each_sum_alone = (0..sums).map(|sum| (0..sums).map(|at| f64::from(at == sum)).collect());
    cancel(&Vec::from_iter(each_sum_alone), 1.0, &directions, budget, found)
}

/// Narrows the `basis` of the combinations that are left to those which also cancel one of the `directions`. Dividing by the
/// last pivot keeps small whole numbers exact, by the method of Bareiss (1968).
fn cancel(
    basis: &[Vec<f64>],
    last_pivot: f64,
    directions: &[Vec<u32>],
    budget: &Budget,
    found: &mut dyn FnMut(&[f64]) -> bool,
) -> bool {
    if let [factors] = basis {
        return !factors.contains(&0.0) && found(factors);
    }
    for (index, direction) in directions.iter().enumerate().take_while(|_| budget.spend()) {
        let term =
            |factors: &Vec<f64>| factors.iter().zip(direction).map(|(it, &by)| it * f64::from(by)).sum();
        let terms: Vec<f64> = basis.iter().map(term).collect();
        let Some(pivot) = terms.iter().position(|&term| term != 0.0) else { continue };
        let without_it = |row: usize| {
            let pairs = basis[row].iter().zip(&basis[pivot]);
            pairs.map(|(own, other)| (own * terms[pivot] - other * terms[row]) / last_pivot).collect()
        };
        let narrowed = Vec::from_iter((0..basis.len()).filter(|&row| row != pivot).map(without_it));
        if cancel(&narrowed, terms[pivot], &directions[index + 1..], budget, found) {
            return true;
        }
    }
    false
}

/// Sites whose weights are in the same proportions are cancelled together. It is `None` for a site that is in no sum.
fn in_lowest_terms(weights: &[u32]) -> Option<Vec<u32>> {
    let divisor = weights.iter().copied().fold(0, greatest_common_divisor);
    (divisor > 0).then(|| weights.iter().map(|weight| weight / divisor).collect())
}

fn greatest_common_divisor(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
