//! The processor time of proving what a site really uploads, in a study's first attempts. The first and the third have only samples.
//!
//! Usage: `proving_costs VALUES [ENGINE] [RUNS] [ATTEMPTS]`. The model has four tensors with steps of different sizes, and
//! twelve sites of one weight send the same update. The statement and the rows are the encoding's own, so the time of
//! working out the rows for each of the prover's passes is counted. `RAYON_NUM_THREADS` sets the threads.

use std::env;
use std::error::Error;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Normal};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use wardround_encoding::{Contribution, Encoding, IdleRows, Mean, Review, SAMPLE_WIDTH, Trained, Upload};
use wardround_plan::{Forecast, Tensors, Terms, Weights};
use wardround_proofs::{self as proofs, Engine, Instructions, Prover, Row, Rows, Seeds};
use wardround_words::Words;

const WEIGHTS: [u32; 12] = [100; 12];
/// Each tensor's thousandths of the model, and the deviation of its steps.
const TENSORS: [(usize, f32); 4] = [(200, 6e-4), (270, 3e-4), (529, 2e-4), (1, 1e-3)];
const CONTEXT: [u8; 32] = [7; 32];
const STEPS: [&str; 4] = ["prepare", "encode", "prove", "verify"];

type Outcome<T> = Result<T, Box<dyn Error>>;

fn main() -> Outcome<()> {
    let argument = |index: usize| env::args().nth(index);
    let count: usize =
        argument(1).ok_or("usage: proving_costs VALUES [ENGINE] [RUNS] [ATTEMPTS]")?.parse()?;
    let name = argument(2).unwrap_or(Engine::fastest().name().into());
    let engine = Engine::available().into_iter().find(|it| it.name() == name).ok_or("no such engine here")?;
    let runs = argument(3).map_or(Ok(if count > 1 << 20 { 3 } else { 101 }), |it| it.parse())?;
    let attempts = argument(4).unwrap_or("1,5".into());
    let attempts: Vec<usize> = attempts.split(',').map(str::parse).collect::<Result<_, _>>()?;

    let lengths = TENSORS.map(|(share, _)| count * share / 1000);
    let draws = |seed, deviation: fn(f32) -> f32| -> Outcome<Vec<Vec<f32>>> {
        let mut rng = StdRng::seed_from_u64(seed);
        let tensor = |(len, (_, step)): (usize, (usize, f32))| {
            Ok(Normal::new(0.0, deviation(step))?.sample_iter(&mut rng).take(len).collect())
        };
        lengths.into_iter().zip(TENSORS).map(tensor).collect()
    };
    let (update, base) = (draws(1, |step| step)?, draws(2, |_| 0.02)?);
    let contribution =
        Contribution { trained: Trained { update: &update, base: &base }, sums: &[], weight: 100, seed: 0 };

    println!("{count} values, engine {name}: milliseconds of processor time, as median (least, wall)");
    let (terms, mut forecast) = (Terms::uniform(lengths, 1.0), Forecast::default());
    for attempt in 1..=attempts.iter().copied().fold(0, usize::max) {
        let encoding = Encoding::new(&terms, &forecast.plan, Weights::of(WEIGHTS))?;
        if attempts.contains(&attempt) {
            let mut shapes =
                Vec::from_iter(encoding.layout().rows().map(|row| (row.run, row.word_bits, row.value_bits)));
            shapes.dedup();
            let shapes = Vec::from_iter(shapes.iter().map(|(_, words, values)| format!("{words}/{values}")));
            println!("attempt {attempt}, bits of words/values: {}", shapes.join(" "));
            measure(engine, &encoding, contribution, runs)?;
        }
        forecast = next_forecast(&encoding, &forecast, &encoding.encode(contribution)?, &base)?;
    }
    Ok(())
}

fn measure(engine: Engine, encoding: &Encoding, contribution: Contribution, runs: usize) -> Outcome<()> {
    let (statement, rng) = (&encoding.statement(contribution.weight), &mut rand::rng());
    let seeds = Seeds::new(CONTEXT, 0).with_self_mask([0; 16]).with_report_mask([255; 16]);
    let seeds = (1..WEIGHTS.len() as u8).fold(seeds, |seeds, it| seeds.with_pair_mask(it.into(), [it; 16]));
    let (mut first, mut times) = (Vec::new(), STEPS.map(|_| Vec::new()));
    timed(&mut first, || Prover::prepare_with(engine, Instructions::fastest(), statement, rng));
    for _ in 0..runs {
        let prover =
            timed(&mut times[0], || Prover::prepare_with(engine, Instructions::fastest(), statement, rng));
        let upload = timed(&mut times[1], || encoding.encode(contribution))?;
        let proven =
            timed(&mut times[2], || prover.prove(&seeds, Some(upload.class().into()), &upload, rng))?;
        let (commitments, proof) = (&proven.commitments[..], &proven.proof[..]);
        let upload =
            proofs::Upload { statement, context: CONTEXT, ring_index: 0, pledge: None, commitments, proof };
        timed(&mut times[3], || upload.verify())?;
    }
    for (step, runs) in [("with any new tables", &first)].into_iter().chain(STEPS.into_iter().zip(&times)) {
        let [processor, wall] = [0, 1].map(|clock| {
            let mut times = Vec::from_iter(runs.iter().map(|run| run[clock]));
            times.sort_by(f64::total_cmp);
            times
        });
        let middle = runs.len() / 2;
        println!("  {step:20}{:10.2} ({:.2}, {:.2})", processor[middle], processor[0], wall[middle]);
    }
    Ok(())
}

/// The forecast after a round in which every site sent this upload.
fn next_forecast(
    encoding: &Encoding,
    forecast: &Forecast,
    upload: &Upload,
    base: &dyn Tensors,
) -> Outcome<Forecast> {
    let sum = |row: &Row, integers: &mut [i64]| {
        upload.read(row, integers)?;
        integers.iter_mut().for_each(|integer| *integer *= WEIGHTS.len() as i64);
        Ok(())
    };
    let rows = Vec::from_iter(encoding.layout().rows());
    let mut reports = vec![0; encoding.layout().classes()];
    sum(&rows[rows.len() - 1], &mut reports)?;
    let Review::Open(opening) = encoding.review(forecast, &reports, &WEIGHTS, 1) else {
        return Err("the sum stayed closed".into());
    };
    let mean = encoding.mean(Weights::of(WEIGHTS), &sum, IdleRows::Kept);
    let strips = (0..encoding.strips()).into_par_iter();
    let sizes: Vec<_> = strips.map(|strip| mean.read(strip, &mut |_, _, _| ())).collect::<Result<_, _>>()?;
    let mut samples = Words::zeros(SAMPLE_WIDTH, encoding.samples());
    WEIGHTS.iter().for_each(|_| samples.add(&upload.samples(&[0; 32])));
    Ok(opening.judge(&sizes.concat(), &samples, base, &[]).map_or_else(|repeat| repeat.next, |it| it.next))
}

/// Records the processor time of all threads, and the wall time, in milliseconds.
fn timed<T>(times: &mut Vec<[f64; 2]>, work: impl FnOnce() -> T) -> T {
    let processor = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (before, began) = (processor(), Instant::now());
    let result = work();
    times.push([processor() - before, began.elapsed()].map(|time| time.as_secs_f64() * 1e3));
    result
}
