//! Runs a range of seeds on all cores, or tells the story of one.

use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::Parser;
use wardround_dst::{Bug, Plan, simulate, sweep};

/// Simulates whole studies under faults, in virtual time, and checks each against the promises.
#[derive(Parser)]
struct Arguments {
    /// From A up to, but not with, B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = range)]
    seeds: Range<u64>,
    /// Run only this seed, and print its plan, its faults and its log
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    replay: Option<u64>,
    /// Break something on purpose, to see the checkers catch it
    #[arg(long)]
    plant: Option<Bug>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let Arguments { seeds, replay, plant, threads } = Arguments::parse();
    let passed = if let Some(seed) = replay {
        let plan = Plan { bug: plant, narrate: true, ..Plan::draw(seed) };
        println!("{plan:#?}");
        let run = simulate(plan);
        run.story.iter().for_each(|line| println!("{line}"));
        run.violations.iter().for_each(|violation| println!("{violation}"));
        run.violations.is_empty()
    } else {
        let threads = threads.or(available_parallelism().ok()).map_or(1, NonZero::get);
        let began = Instant::now();
        let summary = sweep(seeds, plant, threads);
        println!("{summary}, in {:.1?} on {threads} threads", began.elapsed());
        summary.failures.is_empty()
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn range(text: &str) -> Result<Range<u64>, &'static str> {
    let ends = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    ends.filter(|range| !range.is_empty()).ok_or("give two rising numbers, such as 0..1000")
}
