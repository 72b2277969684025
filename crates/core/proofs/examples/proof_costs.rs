//! The processor time and the bytes of proven uploads.
//!
//! `cargo run --release -p wardround-proofs --example proof_costs -- VALUES [ENGINE] [VALUE_BITS] [RUNS]`
//!
//! The upload has 96 classes and the largest limit there is. Its weight leaves the norm `VALUE_BITS` signed bits, 32 by
//! default. The values are made anew at each reading, so the memory is the prover's own. Every second run proves zeros, to
//! show whether the time tells on the values. The encoding's example `proving_costs` has the bounds and rows of a real upload.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use wardround_proofs::{
    Case, Engine, Instructions, Layout, Limits, MAX_LIMIT, Prover, Question, Row, Run, Seed, Seeds,
    Statement, Stopped, Total, Upload, verify_batch,
};

const CLASSES: usize = 96;
const NEIGHBOURS: u32 = 29;
const CONTEXT: [u8; 32] = [7; 32];

/// For each step in order, the processor time and the wall time of each run.
#[derive(Default)]
struct Times(BTreeMap<(u8, &'static str), Vec<[f64; 2]>>);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |index: usize| std::env::args().nth(index);
    let count: u64 = argument(1).ok_or("give the number of values")?.parse()?;
    let name = argument(2).unwrap_or(Engine::fastest().name().into());
    let engine =
        Engine::available().into_iter().find(|engine| engine.name() == name).ok_or("no such engine here")?;
    let bits: u32 = argument(3).map_or(Ok(32), |text| text.parse())?;
    let runs: usize = argument(4).map_or(Ok(if count > 1 << 20 { 6 } else { 202 }), |text| text.parse())?;

    let weight = 1 << 63u32.saturating_sub(bits);
    let run = Run { values: count, word_bits: 64.min(bits as u8 + 1), value_bits: 64, weight };
    let layout = Layout::new(&[vec![run]], CLASSES)?;
    let classes = (0..CLASSES).rev().map(|below| MAX_LIMIT >> below).collect();
    let statement = Statement::new(&layout, Limits::Reported { classes, further: Vec::new() })?;
    let seeds = Seeds::new(CONTEXT, 0).with_self_mask([0; 16]).with_report_mask([255; 16]);
    let all_seeds =
        (1..=NEIGHBOURS).fold(seeds.clone(), |seeds, other| seeds.with_pair_mask(other, [other as u8; 16]));
    let spare_bits = (64 - bits.min(63) + count.ilog2().div_ceil(2)).min(63);

    let (mut times, rng) = (Times::default(), &mut rand::rng());
    times.of(0, "tables, once in a process", || {
        Prover::prepare_with(engine, Instructions::fastest(), &statement, rng)
    });
    for run in 0..runs {
        let keep = if run % 2 == 0 { -1 } else { 0 };
        let values = |row: &Row, values: &mut [i64]| {
            for (index, value) in (row.first_value..).zip(values) {
                *value = (index.wrapping_mul(index).wrapping_mul(0x9e37_79b9_7f4a_7c15).cast_signed()
                    >> spare_bits)
                    & keep;
            }
            Ok::<_, Stopped>(())
        };
        let prover = times.of(1, "site: prepare", || {
            Prover::prepare_with(engine, Instructions::fastest(), &statement, rng)
        });
        let step = if keep == 0 { "site: the same for zeros" } else { "site: commit, prove and check" };
        let proven = times.of(2, step, || prover.prove(&all_seeds, Some(CLASSES - 1), &values, rng))?;
        let upload = Upload {
            statement: &statement,
            context: CONTEXT,
            ring_index: 0,
            pledge: None,
            commitments: &proven.commitments,
            proof: &proven.proof,
        };
        let verified = times.of(3, "node: verify", || upload.verify())?;
        assert!(times.of(4, "node: verify ten", || verify_batch(&[upload; 10])).iter().all(Result::is_ok));
        let mut total = Total::new(&layout, CONTEXT);
        times.of(5, "node: add", || total.add(&verified))?;
        let opened = [all_seeds.clone()];
        times.of(6, "node: check the sum", || total.check(layout.value_rows(), values, &opened, rng))?;

        // Blame, on a row of zeros.
        if keep == 0 {
            let question = Question::new(&layout, CONTEXT, 0).ok_or("there are no values")?;
            let (mut words, mut mask) = (vec![0u64; question.row().len], vec![0; question.row().len]);
            for seed in 0..=NEIGHBOURS {
                mask_words(&[seed as u8; 16], question.row(), &mut mask);
                words.iter_mut().zip(&mask).for_each(|(word, &mask)| *word = word.wrapping_add(mask));
            }
            let case = Case {
                statement: &statement,
                ring_index: 0,
                commitments: &proven.commitments,
                words: &words,
                opened: question.opened_masks(&seeds, &mask_words).ok_or("a seed is missing")?,
                counted_neighbours: &BTreeSet::from_iter(1..=NEIGHBOURS),
            };
            let answer =
                times.of(7, "blame: answer", || question.answer(&case, &all_seeds, &mask_words, rng))?;
            times.of(8, "blame: judge", || question.judge(&case, &answer.bytes))?;
        }
    }
    println!("{count} values of {bits} bits in rows of {}, engine {name}", layout.columns());
    println!("{} bytes of commitments, {} of proof", statement.commitment_bytes(), statement.proof_bytes());
    times.print();
    let status = std::fs::read_to_string("/proc/self/status")?;
    status
        .lines()
        .filter_map(|line| line.strip_prefix("VmHWM:"))
        .for_each(|peak| println!("peak memory {}", peak.trim()));
    Ok(())
}

fn mask_words(seed: &Seed, _: &Row, words: &mut [u64]) {
    blake3::Hasher::new().update(seed).finalize_xof().fill(bytemuck::cast_slice_mut(words));
}

impl Times {
    fn of<T>(&mut self, order: u8, step: &'static str, work: impl FnOnce() -> T) -> T {
        let processor = || {
            Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime))
                .unwrap_or_default()
        };
        let (before, began) = (processor(), Instant::now());
        let result = work();
        let times = [processor() - before, began.elapsed()].map(|time| time.as_secs_f64() * 1e3);
        self.0.entry((order, step)).or_default().push(times);
        result
    }

    fn print(&self) {
        println!("{:32}{:>12}{:>12}{:>12}", "milliseconds", "CPU, median", "CPU, least", "wall");
        for ((_, step), runs) in &self.0 {
            let [processor, wall] = [0, 1].map(|clock| {
                let mut times = Vec::from_iter(runs.iter().map(|run| run[clock]));
                times.sort_by(f64::total_cmp);
                times
            });
            println!(
                "{step:32}{:12.2}{:12.2}{:12.2}",
                processor[runs.len() / 2],
                processor[0],
                wall[runs.len() / 2]
            );
        }
    }
}
