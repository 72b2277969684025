//! Runs a range of seeds on all cores, or tells the story of one.

#[cfg(target_os = "linux")]
mod interpose;

use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::Parser;
use wardround_dst::{Plan, Run, Runner, Script, simulate};
use wardround_planted::Bug;

/// Simulates whole studies under faults, in virtual time, and checks each against the promises.
#[derive(Parser)]
struct Arguments {
    /// From A up to, but not with, B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = range)]
    seeds: Range<u64>,
    /// Of those seeds, run only the ones whose study has differential privacy
    #[arg(long, conflicts_with_all = ["replay", "script"])]
    only_noise: bool,
    /// Run only this seed, and print its plan, its faults and its log
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    replay: Option<u64>,
    /// Print the replayed run as JSON
    #[arg(long, requires = "replay")]
    json: bool,
    /// Leave the faults and the log out of the replayed run
    #[arg(long, requires = "replay")]
    no_story: bool,
    /// Switch a planted bug on, to see the checkers catch it. It needs `--features planted-bugs`
    #[arg(long)]
    plant: Option<Bug>,
    /// Play this one fault in place of each seed's storm
    #[arg(long)]
    script: Option<Script>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let Arguments { seeds, only_noise, replay, json, no_story, plant, script, threads } = Arguments::parse();
    let passed = if let Some(seed) = replay {
        let plan = script.map_or_else(|| Plan::draw(seed), |script| script.plan(seed));
        let plan = Plan { bug: plant, narrate: !no_story, ..plan };
        let run = simulate(plan.clone());
        if json {
            println!("{}", serde_json::to_string(&run).expect("a run is only text and numbers"));
        } else {
            print(&plan, &run);
        }
        run.violations.is_empty()
    } else {
        let threads = threads.or(available_parallelism().ok()).map_or(1, NonZero::get);
        let began = Instant::now();
        let program = std::env::current_exe().expect("this program knows its path");
        let seeds = seeds.filter(|&seed| !only_noise || Plan::has_noise(seed));
        let summary = Runner { bug: plant, script, ..Runner::new(program) }.sweep(seeds, threads);
        println!("{summary}, in {:.1?} on {threads} threads", began.elapsed());
        summary.failures.is_empty()
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print(plan: &Plan, run: &Run) {
    println!("{plan:#?}");
    run.story.iter().for_each(|line| println!("{line}"));
    run.violations.iter().for_each(|violation| println!("{violation}"));
}

fn range(text: &str) -> Result<Range<u64>, &'static str> {
    let ends = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    ends.filter(|range| !range.is_empty()).ok_or("give two rising numbers, such as 0..1000")
}
