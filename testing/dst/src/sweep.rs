//! Many seeds, side by side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fmt, thread};

use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;

use crate::{Bug, Coverage, Plan, Run, Violation, simulate};

/// The same for any number of threads.
#[derive(Default)]
pub struct Summary {
    pub seeds: u64,
    pub coverage: Coverage,
    /// By seed.
    pub failures: BTreeMap<u64, Vec<Violation>>,
}

const FAILURES_SHOWN: usize = 20;

pub fn sweep(seeds: Range<u64>, bug: Option<Bug>, threads: usize) -> Summary {
    let (next, summary) = (AtomicU64::new(seeds.start), Mutex::new(Summary::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed)) {
            let run = simulate(Plan { bug, ..Plan::draw(seed) });
            summary.lock().add(seed, run);
        }
    };
    // A pool of one for each thread, since unmasking a tiny model on many cores costs more than it saves.
    let alone = || ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(|| alone().install(work)))));
    summary.into_inner()
}

impl Summary {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.coverage.add(run.coverage);
        if !run.violations.is_empty() {
            self.failures.insert(seed, run.violations);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.coverage)?;
        for (seed, violations) in self.failures.iter().take(FAILURES_SHOWN) {
            violations.iter().try_for_each(|violation| writeln!(f, "--replay {seed}: {violation}"))?;
        }
        write!(f, "{} of {} seeds failed", self.failures.len(), self.seeds)
    }
}
