//! The ways in which a hidden count can still be worked out.

use wardround_model::{Figure, MetricKind};

use crate::round::{CENSUS, column, sum};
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

#[test]
#[should_panic(expected = "known issue: other-counts-show")]
fn two_rounds_do_not_show_one_new_case() {
    let cases =
        |last: f64| CENSUS.pool(&[sum(&[20.0, 20.0, last])]).named["0"].as_ref().and_then(Figure::value);
    let more = cases(21.0).zip(cases(20.0)).map(|(after, before)| after - before);
    assert!(more != Some(1.0), "known issue: other-counts-show: the difference of two rounds is one patient");
}

/// The codes are 3 and 9, and the sites report their means as single numbers.
#[test]
#[should_panic(expected = "known issue: other-counts-show")]
fn a_mean_without_its_values_hides_three_patients_of_any_code() {
    let values = vec![[vec![9.0], vec![3.0; 99]].concat(); 3];
    let shown = &CENSUS.pool(&[column(MetricKind::Mean, &values)]).named["0"];
    assert!(shown.is_none(), "known issue: other-counts-show: {shown:?} is three patients");
}
