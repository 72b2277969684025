//! A reader of the log who tries to work out a small cell. It shares no logic with the code that hides them.
//!
//! The reader knows what each metric counts, and some totals from elsewhere. Each number in the log is then an equation
//! in the table's cells. A cell *follows* if no table of whole numbers with another value there fits them all.

use serde_json::{Value, json};
use wardround_model::{MetricKind, Metrics};

use crate::round::{Reports, column, histogram, sum};

pub type Cells = Vec<usize>;

/// A metric, by what it counts of the patients in a table.
#[derive(Clone, Debug)]
pub enum Metric {
    Count(Cells),
    /// `scale` is 1 for a fraction, and 100 for percent.
    Rate {
        hits: Cells,
        among: Cells,
        scale: f64,
    },
    Table(Vec<u32>, Vec<Cells>),
    /// A column that has the value `step * i` for the patients in cell `i`. With `bins`, each value has one.
    Stage {
        step: f64,
        bins: bool,
    },
}

/// The factor of each cell, and the sum.
pub type Equation = (Vec<i64>, i64);

impl Metric {
    /// What three sites report, which share each cell's patients evenly.
    pub fn reports(&self, table: &[i64]) -> Reports {
        let count = |site: i64, cells: &Cells| {
            cells.iter().map(|&cell| ((table[cell] + site) / 3) as u64).sum::<u64>()
        };
        let values = |cells: &Cells, value: &dyn Fn(usize) -> f64| {
            let of_cell = |site, cell| vec![value(cell); count(site, &vec![cell]) as usize];
            [0, 1, 2].map(|site| cells.iter().flat_map(|&cell| of_cell(site, cell)).collect())
        };
        match self {
            Self::Count(cells) => sum(&[0, 1, 2].map(|site| count(site, cells) as f64)),
            Self::Rate { hits, among, scale } => {
                column(MetricKind::Mean, &values(among, &|cell| scale * f64::from(hits.contains(&cell))))
            }
            Self::Table(shape, cells) => histogram(
                shape,
                &[0, 1, 2].map(|site| cells.iter().map(|cells| count(site, cells)).collect()),
            ),
            &Self::Stage { step, bins } => {
                let range = [0.0, step * (table.len() - 1) as f64];
                let kind = MetricKind::Feature { range, bins: if bins { table.len() as u32 } else { 0 } };
                column(kind, &values(&Vec::from_iter(0..table.len()), &|cell| step * cell as f64))
            }
        }
    }
}

pub fn total_of(cells: &Cells, length: usize) -> Vec<i64> {
    (0..length).map(|cell| cells.contains(&cell).into()).collect()
}

/// All that a line's JSON says about a table of this length.
pub fn equations(metrics: &[Metric], line: &Metrics, length: usize) -> Vec<Equation> {
    let mut equations = Vec::new();
    let mut add = |factors, sum: Option<f64>| equations.extend(sum.map(|sum| (factors, sum.round() as i64)));
    let number = |value: &Value| value.as_f64();
    for (index, metric) in metrics.iter().enumerate() {
        let figure = json!(line.named[&index.to_string()]);
        match metric {
            Metric::Count(cells) => add(total_of(cells, length), number(&figure["sum"]["value"])),
            Metric::Rate { hits, among, scale } => {
                let [records, rate] = ["records", "value"].map(|key| number(&figure["mean"][key]));
                add(total_of(among, length), records);
                add(total_of(hits, length), rate.zip(records).map(|(rate, records)| rate * records / scale));
            }
            Metric::Table(_, cells) => {
                for (place, cells) in cells.iter().enumerate() {
                    add(total_of(cells, length), number(&figure["histogram"]["counts"][place]));
                }
            }
            Metric::Stage { step, .. } => {
                let [count, mean, variance] =
                    ["count", "mean", "variance"].map(|key| number(&figure["feature"][key]));
                let square = mean.zip(variance).map(|(mean, variance)| mean * mean + variance);
                for (power, moment) in (0..).zip([Some(1.0), mean, square]) {
                    let sum =
                        moment.zip(count).map(|(moment, count)| moment * count / step.powi(power as i32));
                    add((0..length as i64).map(|cell| cell.pow(power)).collect(), sum);
                }
                for cell in 0..length {
                    add(total_of(&vec![cell], length), number(&figure["feature"]["histogram"][cell]));
                }
            }
        }
    }
    equations
}

/// Whether no table near the true one differs in `cell`, fits the equations and is `plausible`. Looking only nearby can
/// make a cell seem to follow, and never the reverse.
pub fn follows(
    table: &[i64],
    cell: usize,
    equations: &[Equation],
    plausible: &dyn Fn(&[i64]) -> bool,
) -> bool {
    let search = |reach| Search { table, cell, equations, plausible, reach }.completes(&mut Vec::new());
    ![1, 2, 4, 12].into_iter().any(search)
}

struct Search<'a> {
    table: &'a [i64],
    cell: usize,
    equations: &'a [Equation],
    plausible: &'a dyn Fn(&[i64]) -> bool,
    reach: i64,
}

impl Search<'_> {
    fn completes(&self, guess: &mut Vec<i64>) -> bool {
        let next = guess.len();
        let may_hold = |(factors, sum): &Equation| {
            factors[next..].iter().any(|&factor| factor != 0)
                || factors.iter().zip(&*guess).map(|(factor, count)| factor * count).sum::<i64>() == *sum
        };
        if !self.equations.iter().all(may_hold) {
            return false;
        }
        let Some(&truth) = self.table.get(next) else { return (self.plausible)(guess) };
        let mut counts = Vec::from_iter((truth - self.reach).max(0)..=truth + self.reach);
        counts.sort_by_key(|count| count.abs_diff(truth));
        counts.into_iter().skip((next == self.cell).into()).any(|count| {
            guess.truncate(next);
            guess.push(count);
            self.completes(guess)
        })
    }
}
