//! No small cell of a seeded random table follows from a line of the log.

use rand::prelude::*;

use crate::round::{CENSUS, Round};
use crate::solver::Metric::{self, Count, Rate, Stage, Table};
use crate::solver::{Cells, Equation, equations, follows, total_of};

const TABLES: usize = 300;

/// A kind of study. Each table is reported by `always` and by a random choice of `perhaps`.
struct Study {
    cells: usize,
    /// The totals that the reader knows from elsewhere, such as from an earlier round.
    known: Vec<Cells>,
    always: Vec<Metric>,
    perhaps: Vec<Metric>,
}

impl Study {
    fn hides_every_small_cell(self) {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut small, mut simply_solved, mut solved) = (0, 0, Vec::new());
        for _ in 0..TABLES {
            // Counts near the least cell are the likeliest to be pinned down.
            let count = |_| {
                let range = [0..5, 5..8, 8..60, 8..60, 60..600].choose(&mut rng).unwrap().clone();
                rng.random_range(range)
            };
            let table: Vec<i64> = (0..self.cells).map(count).collect();
            let chosen = self.perhaps.iter().filter(|_| rng.random_bool(0.4));
            let metrics = Vec::from_iter(self.always.iter().chain(chosen).cloned());
            let line = |least_cell, table: &[i64]| {
                let round = Round { least_cell, weight: table.iter().sum::<i64>() as u64, ..CENSUS };
                round.pool(&Vec::from_iter(metrics.iter().map(|metric| metric.reports(table))))
            };
            let total =
                |cells: &Cells| (total_of(cells, self.cells), cells.iter().map(|&cell| table[cell]).sum());
            let known: Vec<Equation> = self.known.iter().map(total).collect();
            let logged = line(5, &table);
            let told = [equations(&metrics, &logged, self.cells), known.clone()].concat();
            // For comparison, a log that only leaves out each number below 5.
            let mut simple = equations(&metrics, &line(1, &table), self.cells);
            simple.retain(|&(_, sum)| sum >= 5);
            simple.extend(known.clone());

            for cell in (0..self.cells).filter(|&cell| (1..5).contains(&table[cell])) {
                if follows(&table, cell, &known, &|_| true) {
                    continue;
                }
                small += 1;
                simply_solved += usize::from(follows(&table, cell, &simple, &|_| true));
                // The reader also has our program, and rules out each table for which it would log anything else.
                if follows(&table, cell, &told, &|guess| {
                    equations(&metrics, &line(5, guess), self.cells) == told[..told.len() - known.len()]
                }) {
                    solved.push(format!("cell {cell} of {table:?} with {metrics:?}: {:?}", logged.named));
                }
            }
        }
        println!(
            "of {small} small cells, {simply_solved} follow if only they are left out, and {} here",
            solved.len()
        );
        assert!(solved.is_empty(), "{}", solved.join("\n"));
        assert!(simply_solved > small / 5, "the solver is too weak to show anything");
    }
}

fn table(shape: &[u32], cells: impl IntoIterator<Item = usize>) -> Metric {
    Table(shape.into(), cells.into_iter().map(|cell| vec![cell]).collect())
}

fn rate(hits: &[usize], among: impl IntoIterator<Item = usize>, scale: f64) -> Metric {
    Rate { hits: hits.into(), among: among.into_iter().collect(), scale }
}

fn rows_and_columns(rows: usize, columns: usize) -> Vec<Cells> {
    let row = |row| Vec::from_iter(row * columns..(row + 1) * columns);
    let column = |column| Vec::from_iter((column..rows * columns).step_by(columns));
    (0..rows).map(row).chain((0..columns).map(column)).collect()
}

#[test]
fn a_histogram_beside_its_total_and_other_groupings() {
    let perhaps = vec![
        table(&[6], 0..6),
        table(&[6], (0..6).rev()),
        Table(vec![3], vec![vec![0, 1], vec![2, 3], vec![4, 5]]),
        rate(&[3, 4, 5], 0..6, 1.0),
        Count(vec![0, 2]),
    ];
    Study { cells: 6, known: vec![(0..6).collect()], always: vec![table(&[6], 0..6)], perhaps }
        .hides_every_small_cell();
}

#[test]
fn a_table_whose_row_and_column_totals_are_known() {
    let known = rows_and_columns(3, 3);
    let perhaps = vec![Table(vec![3], known[..3].into()), rate(&[0, 4, 8], 0..9, 1.0), table(&[3], 3..6)];
    Study { cells: 9, known, always: vec![table(&[3, 3], 0..9)], perhaps }.hides_every_small_cell();
}

#[test]
fn a_table_of_three_axes_whose_sums_along_each_are_known() {
    let pairs = (0..6)
        .flat_map(|pair| [vec![2 * pair, 2 * pair + 1], vec![pair + pair / 2 * 2, pair + pair / 2 * 2 + 2]]);
    let known = pairs.chain((0..4).map(|cell| vec![cell, cell + 4, cell + 8])).collect();
    Study { cells: 12, known, always: vec![table(&[3, 2, 2], 0..12)], perhaps: vec![] }
        .hides_every_small_cell();
}

#[test]
fn a_confusion_matrix_beside_its_rates() {
    let perhaps = vec![
        rate(&[0, 3], 0..4, 1.0),
        rate(&[0, 3], 0..4, 100.0),
        rate(&[2, 3], 0..4, 1.0),
        rate(&[3], [2, 3], 1.0),
        rate(&[0], [0, 1], 1.0),
        Count(vec![1, 3]),
        Count(vec![3]),
        table(&[2, 2], [0, 2, 1, 3]),
    ];
    Study { cells: 4, known: rows_and_columns(2, 2), always: vec![table(&[2, 2], 0..4)], perhaps }
        .hides_every_small_cell();
}

#[test]
fn sums_that_add_up_to_the_sites_weights() {
    let always = (0..4).map(|cell| Count(vec![cell])).collect();
    let perhaps = vec![Count(vec![2, 3]), Count((0..4).collect()), rate(&[0, 3], 0..4, 1.0)];
    Study { cells: 4, known: vec![(0..4).collect()], always, perhaps }.hides_every_small_cell();
}

#[test]
fn a_stage_beside_its_mean_and_variance() {
    for step in [1.0, 0.1, 10.0] {
        let perhaps = vec![Stage { step, bins: false }, rate(&[2, 3, 4], 0..5, 1.0), table(&[5], 0..5)];
        let always = vec![Stage { step, bins: true }];
        Study { cells: 5, known: vec![(0..5).collect()], always, perhaps }.hides_every_small_cell();
    }
}

#[test]
fn two_subgroups_beside_all_the_patients() {
    let known = rows_and_columns(2, 4);
    let always = vec![table(&[4], 0..4), table(&[4], 4..8), Table(vec![4], known[2..].into())];
    Study { cells: 8, known: known[..2].into(), always, perhaps: vec![] }.hides_every_small_cell();
}
