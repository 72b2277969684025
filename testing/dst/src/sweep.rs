//! Many seeds side by side, each in a process of its own.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::{fmt, thread};

use clap::ValueEnum;
use parking_lot::Mutex;
use wardround_planted::Bug;

use crate::env::Ms;
use crate::{Coverage, Promise, Run, Script, Violation};

/// Runs seeds by starting the program `wardround-dst`.
pub struct Runner {
    pub program: PathBuf,
    pub bug: Option<Bug>,
    pub script: Option<Script>,
}

/// The same for any number of threads.
#[derive(Default)]
pub struct Summary {
    pub seeds: u64,
    pub coverage: Coverage,
    pub virtual_ms: Ms,
    /// By seed.
    pub failures: BTreeMap<u64, Vec<Violation>>,
    /// The seeds that broke no rule, but in which the retry's deadline exposed a site or a pair of sites.
    pub exposures: BTreeMap<u64, String>,
}

const SEEDS_SHOWN: usize = 20;

impl Runner {
    /// With `narrate`, the run has its story.
    pub fn run(&self, seed: u64, narrate: bool) -> Run {
        let mut command = Command::new(&self.program);
        command.args(["--json", "--replay", &seed.to_string()]).args((!narrate).then_some("--no-story"));
        if let Ok(serde_json::Value::String(name)) = serde_json::to_value(self.bug) {
            command.args(["--plant", &name]);
        }
        if let Some(script) = self.script.and_then(|script| script.to_possible_value()) {
            command.args(["--script", script.get_name()]);
        }
        let output = command.output().expect("the program can be started");
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
            let detail = format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
            Run { violations: vec![Violation { promise: Promise::NoPanic, detail }], ..Run::default() }
        })
    }

    pub fn sweep(&self, seeds: impl Iterator<Item = u64> + Send, threads: usize) -> Summary {
        let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
        let next = || seeds.lock().next();
        let work = || {
            while let Some(seed) = next() {
                let run = self.run(seed, false);
                summary.lock().add(seed, run);
            }
        };
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        summary.into_inner()
    }
}

impl Summary {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.virtual_ms += run.virtual_ms;
        self.coverage.add(run.coverage);
        if !run.violations.is_empty() {
            self.failures.insert(seed, run.violations);
        } else if let Some(exposure) = run.exposure {
            self.exposures.insert(seed, exposure);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.coverage)?;
        for (seed, exposure) in self.exposures.iter().take(SEEDS_SHOWN) {
            writeln!(f, "--replay {seed}: after the retry's deadline, {exposure}")?;
        }
        for (seed, violations) in self.failures.iter().take(SEEDS_SHOWN) {
            violations.iter().try_for_each(|violation| writeln!(f, "--replay {seed}: {violation}"))?;
        }
        let (failed, exposed) = (self.failures.len() as u64, self.exposures.len() as u64);
        write!(
            f,
            "{failed} of {} seeds failed, {exposed} exposed a site after the retry's deadline, and {} kept every \
             promise, over {} s of virtual time",
            self.seeds,
            self.seeds - failed - exposed,
            self.virtual_ms / 1_000
        )
    }
}
