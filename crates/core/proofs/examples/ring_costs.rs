//! The processor time and the bytes of an upload in ring rows, in turn with the same upload with a commitment to each row.
//!
//! `cargo run --release -p wardround-proofs --example ring_costs -- VALUES [INSTRUCTIONS] [WORD_BITS] [PAIRS] [alone]`
//!
//! The upload has 40 weights, a thousandth of its values in 64-bit words, and a size report. Its values are as large as a
//! turned update's among ten sites. They are read from memory, and the sum is that of one site. `alone` leaves out the
//! other prover, so that the peak memory, less 4 bytes for each stored value, is that of ring rows.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Duration;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};
use fearless_simd_macros::simd;
use rand::RngExt;
use wardround_proofs::*;

const WEIGHTS: usize = 40;
const CLASSES: usize = 96;
/// Later values repeat the first, which no cache holds.
const MOST_STORED: u64 = 1 << 27;

/// For each step, the processor's milliseconds in each run.
#[derive(Default)]
struct Times(BTreeMap<String, Vec<f64>>);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |index: usize| std::env::args().nth(index);
    let count: usize = argument(1).ok_or("give the number of values")?.parse()?;
    let name = argument(2).unwrap_or(Instructions::fastest().name().into());
    let instructions = Instructions::available()
        .into_iter()
        .find(|it| it.name() == name)
        .ok_or("no such instructions here")?;
    let engine = Engine::available()
        .into_iter()
        .find(|it| it.name() == name.replace("avx512", "ifma"))
        .unwrap_or(Engine::portable());
    let word_bits: u8 = argument(3).map_or(Ok(17), |text| text.parse())?;
    let (pairs, is_alone): (u8, _) = (argument(4).map_or(Ok(5), |text| text.parse())?, argument(5).is_some());
    let rng = &mut rand::rng();

    let each = (count / WEIGHTS).next_multiple_of(1024);
    let weights = Vec::from_iter((0..WEIGHTS as u64).map(|index| (8 + index % 8) << (16 + index / 8)));
    let narrow_values = (each * WEIGHTS) as u64;
    let largest = 1 << (word_bits - 5);
    let stored = Vec::from_iter(
        (0..narrow_values.min(MOST_STORED + (1 << 16))).map(|_| rng.random_range(-largest..largest)),
    );
    let wide = Vec::from_iter((0..count / 1000).map(|_| i64::from(rng.random::<i32>())));

    // A site's bound is four times a usual norm.
    let limit = 16
        * weights
            .iter()
            .map(|&weight| each as u128 * (u128::from(weight) * largest as u128).pow(2) / 3)
            .sum::<u128>();
    let limits = Limits::Reported {
        classes: (0..CLASSES).rev().map(|below| limit >> below).collect(),
        further: Vec::new(),
    };
    let narrow_run =
        |&weight: &u64| Run { values: each as u64, word_bits, value_bits: word_bits + 2, weight };
    let wide_run = Run { values: wide.len() as u64, word_bits: 64, value_bits: 64, weight: 1 };
    let parts = [weights.iter().map(narrow_run).chain([wide_run]).collect()];
    let mut statements = Vec::new();
    for (name, runs) in
        [("ring rows", WEIGHTS), ("other rows", 0)].into_iter().take(2 - usize::from(is_alone))
    {
        statements
            .push((name, Statement::new(&Layout::with_ring_rows(&parts, CLASSES, runs)?, limits.clone())?));
    }
    let source = Source { narrow: stored, narrow_values, wide };

    let mut times = Times::default();
    // The first pair builds the tables that a process keeps, and is not counted.
    for pair in 0..=pairs {
        let (context, class) = ([pair; 32], Some(CLASSES - 1));
        let seeds = Seeds::new(context, 0).with_self_mask([0; 16]).with_report_mask([255; 16]);
        let opened = [(1..10).fold(seeds, |seeds, other| seeds.with_pair_mask(other, [other as u8; 16]))];
        for (name, statement) in &statements {
            let Proven { commitments, proof } = &times.of(format!("{name}: site"), |times| {
                let prover = times.of(format!("{name}: site, prepare"), |_| {
                    Prover::prepare_with(engine, instructions, statement, rng)
                });
                prover.prove(&opened[0], class, &&source, rng)
            })?;
            let upload = Upload { statement, context, ring_index: 0, pledge: None, commitments, proof };
            let mut total = Total::new(statement.layout(), context);
            total.add(&times.of(format!("{name}: verify"), |_| upload.verify())?)?;
            let ten = times.of(format!("{name}: verify ten"), |_| verify_batch(&[upload; 10]));
            assert!(ten.iter().all(Result::is_ok));
            times.of(format!("{name}: check the sum"), |_| {
                total.check(statement.layout().value_rows(), &source, &opened, rng)
            })?;
        }
        times.of("floor: 100 multiplications a value".into(), |_| multiply(&name, 100 * narrow_values));
        if pair == 0 {
            times = Times::default();
        }
    }
    println!("{narrow_values} values in words of {word_bits} bits, {name} and {}", engine.name());
    for (name, statement) in &statements {
        println!(
            "commitments and proof: {} bytes in {name}",
            statement.commitment_bytes() + statement.proof_bytes()
        );
    }
    times.print(narrow_values);
    let status = std::fs::read_to_string("/proc/self/status")?;
    status
        .lines()
        .filter_map(|line| line.strip_prefix("VmHWM:"))
        .for_each(|peak| println!("peak memory {}", peak.trim()));
    Ok(())
}

struct Source {
    narrow: Vec<i32>,
    narrow_values: u64,
    wide: Vec<i64>,
}

impl Source {
    fn narrow(&self, row: &Row) -> &[i32] {
        &self.narrow[(row.first_value % MOST_STORED) as usize..][..row.len]
    }
}

impl Rows for &Source {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        match row.first_value.checked_sub(self.narrow_values) {
            Some(first) => values.copy_from_slice(&self.wide[first as usize..][..row.len]),
            None => values.iter_mut().zip(self.narrow(row)).for_each(|(to, &from)| *to = from.into()),
        }
        Ok(())
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        values.copy_from_slice(self.narrow(row));
        Ok(())
    }
}

/// Does nothing but so many multiplications and additions of floats, to show how fast the processor is right now.
fn multiply(instructions: &str, count: u64) {
    #[simd]
    fn in_registers<S: Simd>(simd: S, count: u64) {
        let (mut sums, half) = black_box(([S::f64s::splat(simd, 1.0); 12], S::f64s::splat(simd, 0.5)));
        for _ in 0..count / (12 * S::f64s::LEN as u64) {
            for sum in &mut sums {
                *sum = sum.mul_add(half, half);
            }
        }
        black_box(sums);
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = Level::new().as_avx2().filter(|_| instructions == "avx2") {
        return in_registers(simd, count);
    }
    dispatch!(if instructions == "avx512" { Level::new() } else { Level::baseline() }, simd => in_registers(simd, count));
}

impl Times {
    fn of<T>(&mut self, step: String, work: impl FnOnce(&mut Self) -> T) -> T {
        let now = || {
            Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime))
                .unwrap_or_default()
        };
        let before = now();
        let result = work(self);
        self.0.entry(step).or_default().push((now() - before).as_secs_f64() * 1e3);
        result
    }

    fn print(mut self, values: u64) {
        println!(
            "{:34}{:>10}{:>10}{:>10}{:>14}",
            "processor milliseconds", "median", "least", "most", "ns a value"
        );
        for (step, runs) in &mut self.0 {
            runs.sort_by(f64::total_cmp);
            let [median, least, most] = [runs.len() / 2, 0, runs.len() - 1].map(|index| runs[index]);
            println!("{step:34}{median:10.1}{least:10.1}{most:10.1}{:14.2}", median * 1e6 / values as f64);
        }
    }
}
