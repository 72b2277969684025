//! Times each pass of the next encoding, in nanoseconds of processor time for each value, beside the work that it cannot avoid.
//!
//! Usage: `turning_costs [VALUES]`, which defaults to 50 million. `RAYON_NUM_THREADS` sets the threads of the turning.

use std::env;
use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use multiversion::multiversion;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Normal};
use rustix::time::{ClockId, clock_gettime};
use wardround_encoding::{Contribution, Encoding, Mean, Trained, noise};
use wardround_plan::{LIFT, Size, Span, Terms, Weights};
use wardround_proofs::Rows;
use wardround_turning::{Attempt, Cut, Floats, Levels, Plan, Rotation, Turned};
use wardround_words::{Stream, Words};

const READ: usize = 1 << 14;

fn main() -> Result<(), Box<dyn Error>> {
    let len = env::args().nth(1).map_or(Ok(50_000_000), |it| it.parse::<usize>())?.next_multiple_of(READ);
    let draws =
        |seed, normal: Normal<f32>| Vec::from_iter(normal.sample_iter(StdRng::seed_from_u64(seed)).take(len));
    let (update, model) = (vec![draws(1, Normal::new(0.0, 3e-4)?)], draws(2, Normal::new(0.0, 0.02)?));
    let base = &|_, first: usize, values: &mut [f64]| widen(&model[first..], values);
    let trained =
        Trained { update: &|_, first: usize, values: &mut [f64]| widen(&update[0][first..], values), base };
    let (terms, cohort) = (Terms::uniform([len], 1.0), Weights::of([1; 10]));
    let (cut, rotation) = (Cut::new(&terms), Rotation::new([1; 32]));
    let noises = noise::of_each(&terms.tensors, trained);
    let turn = |mut values: Vec<f32>| {
        Turned::new(&cut, &rotation, &[2; 32], base, &noises, |_| Floats::Single(std::mem::take(&mut values)))
    };
    let (own, nothing) = (|| update[0].clone(), || ());

    time("floor: read an array from memory", len, nothing, |()| all_bits(&model));
    time("floor: add the model to the update", len, own, |values| add(values, &model));
    let (stream, mut room) = (Stream::new(&[3; 16]), Vec::new());
    time("floor: a random word", len, nothing, |()| {
        (0..len).step_by(2048).for_each(|first| _ = black_box(stream.words(0, first, 2048, &mut room)));
    });

    let (error, peak) = (Size::at_most(2e-8 * (len as f64).sqrt() * LIFT), Size::at_least(0.02 * LIFT));
    let plan = wardround_plan::Plan { tensors: vec![Some(Span { error, peak })], ..Default::default() };
    let today = Encoding::new(&terms, &plan, cohort)?;
    let encode =
        || today.encode(Contribution { trained, sums: &[], weight: 1, seed: 0 }).expect("it is valid");
    time("today: survey, hash and measure", len, nothing, |()| encode());
    let (upload, mut integers) = (encode(), vec![0; today.layout().columns()]);
    time("today: one read", len, nothing, |()| {
        today.layout().rows().try_for_each(|row| upload.read(&row, &mut integers[..row.len]))
    });

    time("site: survey the format, as today", len, nothing, |()| noise::of_each(&terms.tensors, trained));
    time("site: add noise and turn", len, own, turn);
    let (turned, pieces) = (turn(own()), vec![Size::at_least(2e-4 * LIFT); cut.pieces().len()]);
    let attempt = Attempt::new(&cut, &Plan::Forecast(Levels { pieces, extra_bits: 0 }), cohort, 100.0);
    let upload = turned.upload(&attempt, 1.0, 1);
    time("site: samples", len, nothing, |()| upload.samples());
    let (mut narrow, mut wide, starts) = (vec![0; READ], vec![0; READ], || (0..len as u64).step_by(READ));
    time("site: one read in 32 bits", len, nothing, |()| {
        starts().for_each(|at| upload.read_narrow(at, &mut narrow))
    });
    time("site: one read in 64 bits", len, nothing, |()| starts().for_each(|at| upload.read(at, &mut wide)));
    let wide_attempt = Attempt::new(&cut, &Plan::Wide, cohort, 100.0);
    let wide_upload = turned.upload(&wide_attempt, 1.0, 1);
    time("site: one read of wide words", len, nothing, |()| {
        starts().for_each(|at| wide_upload.read(at, &mut wide))
    });

    let rows = Vec::from_iter(starts().map(|at| {
        upload.read(at, &mut wide);
        Words::from_signed(attempt.width(), &wide)
    }));
    let sum = &|first: u64, integers: &mut [i64]| {
        rows[first as usize / READ].read_signed(first as usize % READ, integers);
        Ok(())
    };
    time("floor: unpack the sum", len, nothing, |()| {
        (0..len as u64).step_by(2048).try_for_each(|first| sum(first, black_box(&mut wide[..2048])))
    });
    for (name, row_lens) in
        [("node: unpack and turn back", &[][..]), ("node: the same, and clear rows", &[768])]
    {
        let mean = attempt.mean(&rotation, cohort, sum, row_lens);
        let read = |strip| mean.read(strip, &mut |_, _, values| _ = black_box(values));
        time(name, len, nothing, |()| Vec::from_iter((0..cut.pieces().len()).map(read)));
    }
    Ok(())
}

/// Prints the least and the most of five runs. Neither `prepare` nor the dropping of the result is timed.
fn time<T, R>(name: &str, len: usize, prepare: impl Fn() -> T, mut work: impl FnMut(T) -> R) {
    let now = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let mut runs = [(); 5].map(|()| {
        let (input, began, start) = (prepare(), Instant::now(), now());
        let _result = black_box(work(input));
        ((now() - start) / len as f64, began.elapsed().as_nanos() as f64 / len as f64)
    });
    runs.sort_by(|a, b| a.0.total_cmp(&b.0));
    println!("{name:<36} {:5.2} to {:5.2} ns, and {:5.2} on the clock", runs[0].0, runs[4].0, runs[0].1);
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn widen(narrow: &[f32], wide: &mut [f64]) {
    wide.iter_mut().zip(narrow).for_each(|(wide, &narrow)| *wide = narrow.into());
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn all_bits(values: &[f32]) -> u32 {
    values.iter().fold(0, |bits, value| bits | value.to_bits())
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add(mut values: Vec<f32>, others: &[f32]) -> Vec<f32> {
    values.iter_mut().zip(others).for_each(|(value, other)| *value += other);
    values
}
