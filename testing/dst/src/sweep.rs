//! Many seeds side by side, each in a process of its own.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::sync::mpsc;
use std::time::Duration;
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
    /// A seed that takes longer is ended, and fails. It has a task that spins, or a thread that waits for ever.
    pub longest_run: Duration,
}

/// The same for any number of threads.
#[derive(Default)]
pub struct Summary {
    pub seeds: u64,
    pub coverage: Coverage,
    pub virtual_ms: Ms,
    /// By seed.
    pub failures: BTreeMap<u64, Vec<Violation>>,
}

const SEEDS_SHOWN: usize = 20;

impl Runner {
    pub fn new(program: PathBuf) -> Self {
        Self { program, bug: None, script: None, longest_run: Duration::from_secs(600) }
    }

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
        let failure =
            |promise, detail| Run { violations: vec![Violation { promise, detail }], ..Run::default() };
        let Some(output) = output_within(command, self.longest_run) else {
            return failure(
                Promise::Progress,
                format!("the seed hangs; it was ended after {:?}", self.longest_run),
            );
        };
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
            let stderr = String::from_utf8_lossy(&output.stderr);
            failure(Promise::NoPanic, format!("{}: {}", output.status, stderr.trim()))
        })
    }

    pub fn sweep(&self, seeds: impl Iterator<Item = u64> + Send, threads: usize) -> Summary {
        let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
        let next = || seeds.lock().next();
        let work = || {
            while let Some(seed) = next() {
                let run = self.run(seed, false);
                if self.bug.is_none() {
                    // A sweep that is broken off has then still named its failures.
                    run.violations.iter().for_each(|violation| eprintln!("--replay {seed}: {violation}"));
                }
                summary.lock().add(seed, run);
            }
        };
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        summary.into_inner()
    }
}

/// Runs a program to its end. If that takes longer than `limit`, it kills the program and returns `None`.
fn output_within(mut command: Command, limit: Duration) -> Option<Output> {
    let spawned = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = spawned.expect("the program can be started");
    let stdout = read_in_background(child.stdout.take().expect("it is piped"));
    let stderr = read_in_background(child.stderr.take().expect("it is piped"));
    let stdout = stdout.recv_timeout(limit).inspect_err(|_| _ = child.kill());
    let status = child.wait().expect("the program was started");
    Some(Output { status, stdout: stdout.ok()?, stderr: stderr.recv().unwrap_or_default() })
}

fn read_in_background(mut pipe: impl Read + Send + 'static) -> mpsc::Receiver<Vec<u8>> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut bytes = Vec::new();
        _ = pipe.read_to_end(&mut bytes);
        _ = sender.send(bytes);
    });
    receiver
}

impl Summary {
    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.virtual_ms += run.virtual_ms;
        self.coverage.add(run.coverage);
        if !run.violations.is_empty() {
            self.failures.insert(seed, run.violations);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.coverage)?;
        for (seed, violations) in self.failures.iter().take(SEEDS_SHOWN) {
            violations.iter().try_for_each(|violation| writeln!(f, "--replay {seed}: {violation}"))?;
        }
        let failed = self.failures.len() as u64;
        write!(
            f,
            "{failed} of {} seeds failed, and {} kept every promise, over {} s of virtual time",
            self.seeds,
            self.seeds - failed,
            self.virtual_ms / 1_000
        )
    }
}
