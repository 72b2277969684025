//! Runs the `--validate` command on one model, and times it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::process::Command;
use tokio::time::{Instant, timeout};
use wardround_disk::Disk;
use wardround_identity::Name;
use wardround_net::blocking;
use wardround_protocol::Timing;
use wardround_trainer::Watchdog;

use crate::peers::vitals::Lag;
use crate::store::files::Content;

const TIME_LIMIT: Duration = Duration::from_secs(3600);
/// A run is late once it has taken this many times as long as the study's longest on this node.
const ALLOWANCE_PER_LONGEST: u32 = 10;
/// How long a study's first run on this node may take before another replica is tried. If it is broken off then, the next
/// has the whole time limit, so a slow command loses at most one run on each node.
const FIRST_ALLOWANCE: Duration = Duration::from_secs(TIME_LIMIT.as_secs() / ALLOWANCE_PER_LONGEST as u64);
/// The exit codes with which a shell says that a program cannot be executed or was not found.
const NOT_RUN: [i32; 2] = [126, 127];
/// The exit codes of a program that was ended from outside by SIGHUP, SIGINT, SIGKILL or SIGTERM. A service manager sends
/// those, and so does a kernel that lacks memory.
const KILLED: [i32; 4] = [129, 130, 137, 143];

pub struct Runner {
    program: String,
    arguments: Vec<String>,
    /// A folder for the file that the command is given.
    scratch: Disk,
    timing: Timing,
    studies: Mutex<BTreeMap<Name, Times>>,
}

/// Why a model did not pass.
pub enum Trouble {
    /// The command did not start. That says nothing about the model.
    NotRun(String),
    /// The command was ended from outside, which is seldom the model's fault.
    Killed(String),
    /// The command failed or never ended, which may be the model's fault or its own.
    Failed(String),
}

/// How long one study's runs take on this node.
#[derive(Default)]
struct Times {
    under_way_since: Option<Instant>,
    /// `None` until the command has been tried. One that was broken off counts too, so a command that has become slow on
    /// every node gets ten times as long with each leader's turn, and finishes in the end.
    longest: Option<Duration>,
    /// Whether a run has hung, and none has come to its end since.
    has_hung: bool,
}

/// Times one run, until it is dropped.
struct Stopwatch<'a>(&'a Runner, &'a Name);

impl Runner {
    /// `None` if the command is empty.
    pub fn new(command: &[String], scratch: Disk, timing: Timing) -> Option<Self> {
        let (program, arguments) = command.split_first()?;
        Some(Self {
            program: program.clone(),
            arguments: arguments.to_vec(),
            scratch,
            timing,
            studies: Mutex::default(),
        })
    }

    pub(super) async fn run(&self, study: &Name, version: u64, model: Content) -> Result<(), Trouble> {
        let stopwatch = Stopwatch::start(self, study);
        let Ok(status) = timeout(TIME_LIMIT, self.status(study, version, model)).await else {
            stopwatch.discard();
            return Err(Trouble::Failed(format!("it has not ended in {TIME_LIMIT:?}")));
        };
        stopwatch.finish();
        let status = status.map_err(|error| Trouble::NotRun(error.to_string()))?;
        match status.code().or(status.signal().map(|signal| 128 + signal)) {
            Some(0) => Ok(()),
            Some(code) if NOT_RUN.contains(&code) => Err(Trouble::NotRun(status.to_string())),
            Some(code) if KILLED.contains(&code) => Err(Trouble::Killed(status.to_string())),
            _ => Err(Trouble::Failed(status.to_string())),
        }
    }

    /// The worst lag of the runs under way. A study's first on this node has none.
    pub(super) fn lag(&self) -> Lag {
        self.studies.lock().values().filter_map(|times| self.lag_of(times)).fold(Lag::default(), Lag::max)
    }

    /// Whether a run has been late for so long that this node would have stepped aside, unless the others need it.
    /// A first run may only be slow, so it makes no node sick. But the next replica gets its turn in the end.
    pub(super) fn hangs_on(&self, study: &Name) -> bool {
        let first_lag = |times: &Times| Some(Lag::new(times.under_way_since?.elapsed(), FIRST_ALLOWANCE));
        let lag = self.studies.lock().get(study).and_then(|times| self.lag_of(times).or(first_lag(times)));
        lag.is_some_and(|lag| lag.ratio > 1.0 && lag.waited > 2 * self.timing.failover())
    }

    pub(super) fn has_hung_on(&self, study: &Name) -> bool {
        self.studies.lock().get(study).is_some_and(|times| times.has_hung)
    }

    fn lag_of(&self, times: &Times) -> Option<Lag> {
        let allowance = (times.longest? * ALLOWANCE_PER_LONGEST).max(self.timing.suspicion());
        Some(Lag::new(times.under_way_since?.elapsed(), allowance))
    }

    async fn status(&self, study: &Name, version: u64, model: Content) -> io::Result<ExitStatus> {
        let path = self.scratch.path().join(format!("{study}-{version}.safetensors"));
        let path = tempfile::TempPath::try_from_path(path)?;
        let scratch = self.scratch.clone();
        let create = move || scratch.timed(0, || File::create(&path)).map(|file| (file, path));
        let ((mut file, path), mut pieces) = (blocking(create).await?, model.pieces());
        while let Some(piece) = pieces.try_next().await? {
            let scratch = self.scratch.clone();
            file = blocking(move || scratch.timed(piece.len(), || file.write_all(&piece)).map(|()| file))
                .await?;
        }
        // A run that is broken off must take along whatever the command has started.
        let (group, mut command) = (Watchdog::start()?, Command::new(&self.program));
        command
            .args(&self.arguments)
            .arg(&path)
            .env("WARDROUND_STUDY", study.as_str())
            .env("WARDROUND_VERSION", version.to_string())
            .stdin(Stdio::null());
        group.spawn(&mut command)?.wait().await
    }
}

impl<'a> Stopwatch<'a> {
    fn start(runner: &'a Runner, study: &'a Name) -> Self {
        runner.studies.lock().entry(study.clone()).or_default().under_way_since = Some(Instant::now());
        Self(runner, study)
    }

    /// The run has come to its end, however late.
    fn finish(self) {
        let (runner, study) = (self.0, self.1);
        drop(self);
        runner.studies.lock().entry(study.clone()).or_default().has_hung = false;
    }

    /// Leaves this run out of the longest. One that hung for its full time must not excuse the next.
    fn discard(self) {
        if let Some(times) = self.0.studies.lock().get_mut(self.1) {
            (times.under_way_since, times.has_hung) = (None, true);
        }
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let hangs = self.0.hangs_on(self.1);
        if let Some(times) = self.0.studies.lock().get_mut(self.1) {
            times.has_hung |= hangs;
            times.longest = times.longest.max(times.under_way_since.take().map(|since| since.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_validation_is_late_after_ten_times_its_studys_longest_and_one_that_was_broken_off_counts() {
        let folder = tempfile::tempdir().unwrap();
        let runner =
            Runner::new(&["true".into()], Disk::open(folder.path()).unwrap(), Timing::default()).unwrap();
        let mut are_late = Vec::new();
        for (study, seconds) in [("a", 2), ("a", 1), ("a", 21), ("a", 200), ("b", 3000)] {
            let study = study.parse().unwrap();
            let _stopwatch = Stopwatch::start(&runner, &study);
            sleep(Duration::from_secs(seconds)).await;
            are_late.push(runner.lag().ratio > 1.0);
        }
        assert_eq!(are_late, [false, false, true, false, false]);
        assert_eq!(runner.lag(), Lag::default());
    }

    #[tokio::test]
    async fn a_run_that_is_broken_off_leaves_no_process_behind() {
        let (folder, study) = (tempfile::tempdir().unwrap(), "a".parse().unwrap());
        let lock = folder.path().join("lock");
        let script = format!("flock {0} sh -c 'touch {0}.held; sleep 60'; true", lock.display());
        let command = ["sh".into(), "-c".into(), script];
        let runner = Runner::new(&command, Disk::open(folder.path()).unwrap(), Timing::default()).unwrap();
        let until = async |holds: &dyn Fn() -> bool| {
            while !holds() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let is_held = || lock.with_extension("held").exists();
        tokio::select! {
            _ = runner.run(&study, 1, Content::of_spans(vec!["model".into()]).await.unwrap()) => unreachable!(),
            () = until(&is_held) => {}
        }
        let is_free = || File::open(&lock).unwrap().try_lock().is_ok();
        timeout(Duration::from_secs(30), until(&is_free)).await.expect("the program still runs");
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_run_that_never_ends_is_noticed_before_its_hour_is_over() {
        let (folder, study) = (tempfile::tempdir().unwrap(), "a".parse().unwrap());
        let runner =
            Runner::new(&["true".into()], Disk::open(folder.path()).unwrap(), Timing::default()).unwrap();
        let _stopwatch = Stopwatch::start(&runner, &study);
        sleep(Duration::from_secs(6 * 60 + 1)).await;
        assert!(runner.hangs_on(&study), "the node keeps the lead");
    }

    #[tokio::test(start_paused = true)]
    async fn a_command_that_needs_most_of_its_hour_is_broken_off_only_once() {
        let (folder, study) = (tempfile::tempdir().unwrap(), "a".parse().unwrap());
        let runner =
            Runner::new(&["true".into()], Disk::open(folder.path()).unwrap(), Timing::default()).unwrap();
        let mut seconds_given = Vec::new();
        for _ in 0..2 {
            let (_stopwatch, began) = (Stopwatch::start(&runner, &study), Instant::now());
            while !runner.hangs_on(&study) && began.elapsed() < TIME_LIMIT {
                sleep(Duration::from_secs(1)).await;
            }
            assert!(runner.lag().ratio <= 1.0, "the node would step aside as sick");
            seconds_given.push(began.elapsed().as_secs());
        }
        assert_eq!(seconds_given, [361, 3600]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_run_that_hung_is_remembered_until_another_comes_to_its_end() {
        let (folder, study) = (tempfile::tempdir().unwrap(), "a".parse().unwrap());
        let runner =
            Runner::new(&["true".into()], Disk::open(folder.path()).unwrap(), Timing::default()).unwrap();
        let mut has_hung = Vec::new();
        for (seconds, ends) in [(1, false), (20, false), (1, false), (300, true)] {
            let stopwatch = Stopwatch::start(&runner, &study);
            sleep(Duration::from_secs(seconds)).await;
            if ends {
                stopwatch.finish()
            } else {
                drop(stopwatch)
            }
            has_hung.push(runner.has_hung_on(&study));
        }
        assert_eq!(has_hung, [false, true, true, false]);
    }
}
