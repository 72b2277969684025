//! The ways in which a hidden count can still be worked out.

use crate::round::CENSUS;
use crate::solver::Metric::{self, Count, Table};
use crate::solver::{Cells, equations, follows, total_of};

/// The first cell is the small one, and the reader knows these totals from elsewhere.
fn assert_stays_hidden(table: &[i64], metrics: &[Metric], known: &[Cells]) {
    let told = |table: &[i64]| {
        let line = CENSUS.pool(&Vec::from_iter(metrics.iter().map(|metric| metric.reports(table))));
        equations(metrics, &line, table.len())
    };
    let total = |cells: &Cells| (total_of(cells, table.len()), cells.iter().map(|&cell| table[cell]).sum());
    let all = Vec::from_iter(known.iter().map(total).chain(told(table)));
    assert!(
        !follows(table, 0, &all, &|guess| told(guess) == told(table)),
        "known issue: hidden-count-follows"
    );
}

#[test]
#[should_panic(expected = "known issue: hidden-count-follows")]
fn a_sum_does_not_follow_from_a_total_that_its_round_lacks() {
    assert_stays_hidden(&[3, 57], &[Count(vec![0]), Count(vec![1])], &[vec![0, 1]]);
}

/// The second histogram's total happens to equal a hidden cell of the first.
#[test]
#[should_panic(expected = "known issue: hidden-count-follows")]
fn a_figure_that_is_hidden_by_chance_gives_nothing_away() {
    let histogram = |first: usize| Table(vec![3], (first..first + 3).map(|cell| vec![cell]).collect());
    assert_stays_hidden(
        &[3, 248, 10, 99, 84, 65],
        &[histogram(0), histogram(3)],
        &[vec![0, 1, 2], vec![3, 4, 5]],
    );
}
