//! Encodes a text encoder of 109M values at twelve unequal sites, and prints each version's bits and worst error.
//!
//! Usage: `consortium_bits PRECISION [CHANGE]`. From version 4 on, all updates are multiplied by `CHANGE`. The shapes and the
//! updates are those of the scenario `consortium`. Updates are made on demand, and only the packed sum is held.

use std::env;
use std::error::Error;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, StandardNormal, StudentT};
use rayon::prelude::*;
use wardround_encoding::{
    Accepted, Array, Contribution, Encoding, MARK_WIDTH, Opening, Repeat, Review, Trained, Upload, bytes_of,
    compact, width_of,
};
use wardround_plan::{Forecast, Tensors, Terms, Weights};
use wardround_proofs::{Row, Rows};
use wardround_words::Words;

const ROW: usize = 768;
const LENGTHS: [usize; 6] = [31_034 * ROW, 48 * 768 * ROW, 24 * 3072 * ROW, 110 * ROW, 51 * ROW, 12];
const SCALES: [f64; 6] = [2e-3, 3e-4, 2e-4, 5e-4, 1e-3, 0.02];
const WEIGHTS: [u32; 12] = [52_000, 17_000, 12_000, 9800, 8000, 6600, 5500, 4500, 3700, 2900, 2100, 1300];
const POOL: usize = 1 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let precision = env::args().nth(1).ok_or("usage: consortium_bits PRECISION [CHANGE]")?.parse()?;
    let change = env::args().nth(2).map_or(Ok(1.0), |it| it.parse())?;
    let terms = Terms { precision, ..Terms::uniform(LENGTHS, 1.0) };
    let (pools, mut forecast) = (Vec::from_iter((0..LENGTHS.len()).map(pool)), Forecast::default());
    for version in 1..=5 {
        let size = if version >= 4 { change } else { 1.0 };
        let updates =
            Vec::from_iter((1..=WEIGHTS.len()).map(|site| Update { pools: &pools, version, site, size }));
        forecast = loop {
            let encoding = Encoding::new(&terms, &forecast.plan, Weights::of(WEIGHTS))?;
            let widths = Vec::from_iter((0..LENGTHS.len()).map(|it| encoding.unit_and_width(it).1.bits()));
            print!(
                "version {version}: {:.2} bits up {widths:?}, ",
                bits(bytes_of(encoding.layout()) as usize)
            );
            match attempt(&encoding, &forecast, &updates) {
                Ok(next) => break next,
                Err(repeat) => {
                    println!("repeated because {}", repeat.cause);
                    forecast = repeat.next;
                }
            }
        };
    }
    Ok(())
}

fn attempt(encoding: &Encoding, forecast: &Forecast, updates: &[Update]) -> Result<Forecast, Repeat> {
    let base = &|_, _, values: &mut [f64]| values.fill(0.0);
    let mut uploads = Vec::new();
    let mut marks = Words::zeros(MARK_WIDTH, LENGTHS.len());
    for ((update, weight), seed) in updates.iter().zip(WEIGHTS).zip(0..) {
        let contribution = Contribution { trained: Trained { update, base }, sums: &[], weight, seed };
        let upload = encoding.encode(contribution).expect("the update is within its limits");
        marks.add(&upload.marks(&[seed as u8; 32]));
        uploads.push(upload);
    }
    let rows = Vec::from_iter(encoding.layout().rows());
    let totals: Vec<(Words, bool)> = rows.par_iter().map(|row| add(&uploads, row)).collect();
    let opening = match encoding.review(forecast, &totals[rows.len() - 1].0.to_signed(), &WEIGHTS, 1) {
        Review::Open(opening) => opening,
        Review::Repeat(repeat) => return Err(repeat),
        other => panic!("honest sites gave {other:?}"),
    };
    if totals.iter().any(|&(_, has_wrapped)| has_wrapped) {
        return Err(opening.wrapped());
    }
    let sum = |row: &Row, integers: &mut [i64]| {
        totals[row.index].0.read_signed(0, integers);
        Ok(())
    };
    let measure = |row| opening.decode(&sum, row, |_, _, _| ()).expect("the sum is in memory");
    let sizes: Vec<_> = rows.par_iter().flat_map(measure).collect();
    let accepted = opening.judge(&sizes, &marks, base, &[])?;

    let outcomes: Vec<Outcome> =
        rows.par_iter().map(|row| step(&opening, &accepted, &sum, row, updates)).collect();
    let total = |figure: &dyn Fn(&Outcome) -> f64| outcomes.iter().map(figure).sum::<f64>();
    let errors =
        (0..LENGTHS.len()).map(|at| (total(&|it| it.errors[at]) / total(&|it| it.squares[at])).sqrt());
    println!(
        "{:.2} down, worst error {:.2e}",
        bits(outcomes.iter().map(|it| it.bytes).sum()),
        errors.fold(0.0, f64::max)
    );
    Ok(accepted.next)
}

/// The sum of one row, and whether it wrapped.
fn add(uploads: &[Upload], row: &Row) -> (Words, bool) {
    let (mut total, mut integers) = (vec![0; row.len], vec![0; row.len]);
    for upload in uploads {
        upload.read(row, &mut integers).expect("an upload never stops");
        total.iter_mut().zip(&integers).for_each(|(total, integer)| *total += integer);
    }
    let words = Words::from_signed(width_of(row), &total);
    let has_wrapped = words.to_signed() != total;
    (words, has_wrapped)
}

/// One row's part of the compact step, and of each tensor's squared error and squared true mean.
#[derive(Default)]
struct Outcome {
    bytes: usize,
    errors: [f64; LENGTHS.len()],
    squares: [f64; LENGTHS.len()],
}

fn step(opening: &Opening, accepted: &Accepted, sum: &dyn Rows, row: &Row, updates: &[Update]) -> Outcome {
    let (mut outcome, cohort) = (Outcome::default(), Weights::of(WEIGHTS));
    let compare = |array, first, mean: &[f64]| {
        let Array::Tensor(tensor) = array else { return };
        let (mut step, mut bytes) = (mean.to_vec(), Vec::new());
        compact::round(&mut step, accepted.download_errors[tensor], &mut bytes);
        outcome.bytes += bytes.len();
        let (mut truth, mut values) = (vec![0.0; step.len()], vec![0.0; step.len()]);
        for (update, weight) in updates.iter().zip(WEIGHTS) {
            update.read(tensor, first, &mut values);
            truth
                .iter_mut()
                .zip(&values)
                .for_each(|(sum, value)| *sum += cohort.share(weight.into()) * value);
        }
        for (step, truth) in step.iter().zip(truth) {
            outcome.errors[tensor] += (step - truth).powi(2);
            outcome.squares[tensor] += truth * truth;
        }
    };
    opening.decode(sum, row, compare).expect("the sum is in memory");
    outcome
}

fn bits(bytes: usize) -> f64 {
    8.0 * bytes as f64 / LENGTHS.iter().sum::<usize>() as f64
}

/// Draws with a mean square of 1.
fn pool(tensor: usize) -> Vec<f32> {
    let mut rng = StdRng::seed_from_u64(tensor as u64);
    let student = StudentT::new(3.0f32).expect("three degrees of freedom");
    let draw = |_| match tensor {
        2 => (rng.sample::<f32, _>(Exp1) - rng.sample::<f32, _>(Exp1)) / 2f32.sqrt(),
        3 => rng.sample(student) / 3f32.sqrt(),
        _ => rng.sample(StandardNormal),
    };
    (0..POOL + ROW).map(draw).collect()
}

struct Update<'a> {
    pools: &'a [Vec<f32>],
    version: usize,
    /// From 1. The draws of site 0 are those that all share.
    site: usize,
    size: f64,
}

impl Tensors for Update<'_> {
    fn read(&self, tensor: usize, mut first: usize, mut values: &mut [f64]) {
        while !values.is_empty() {
            let (row, rest) = values.split_at_mut(values.len().min(ROW - first % ROW));
            let mix = |hash: u64, part: usize| {
                (hash.rotate_left(29) ^ part as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
            };
            let draw = |site, purpose| {
                [self.version, site, tensor, first / ROW, purpose].into_iter().fold(1, mix) >> 32
            };
            let cut = |site| &self.pools[tensor][draw(site, 0) as usize % POOL + first % ROW..];
            let is_unused = tensor == 0 && draw(self.site, 1) % 50 != 0;
            let scale = if is_unused { 0.0 } else { (self.size * SCALES[tensor]) as f32 };
            for ((value, shared), own) in row.iter_mut().zip(cut(0)).zip(cut(self.site)) {
                *value = (scale * (0.6 * shared + 0.8 * own)).into();
            }
            (first, values) = (first + row.len(), rest);
        }
    }
}
