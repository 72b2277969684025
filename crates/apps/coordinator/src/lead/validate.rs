//! The operator's own check on a model before it is saved.
//!
//! Only the leader runs the command, and a command can be broken on one machine alone. So a command that cannot be run,
//! or takes far longer than it ever has, is a lag of its node. The node then steps aside, and the next leader runs its own.

use std::collections::BTreeMap;
use std::io;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Name;
use wardround_net::blocking;
use wardround_protocol::Timing;

use crate::peers::vitals::Lag;

const TIME_LIMIT: Duration = Duration::from_secs(3600);
/// A validation is late once it has taken this many times as long as the study's longest on this node.
const ALLOWANCE_PER_LONGEST: u32 = 10;
/// The exit codes with which a shell says that a program cannot be executed, or was not found.
const NOT_RUN: [i32; 2] = [126, 127];

/// Runs the operator's command, if there is one.
pub struct Validator {
    command: Option<Vec<String>>,
    /// A folder for the file that the command is given.
    scratch: Disk,
    timing: Timing,
    studies: Mutex<BTreeMap<Name, Times>>,
}

/// How long one study's validations take on this node.
#[derive(Default)]
struct Times {
    under_way_since: Option<Instant>,
    /// `None` until the command has been tried. One that was broken off counts too, so a command that has become slow on
    /// every node gets ten times as long with each leader's turn, and finishes in the end.
    longest: Option<Duration>,
}

/// Times one validation, until it is dropped.
struct Stopwatch<'a>(&'a Validator, &'a Name);

impl Validator {
    pub fn new(command: Option<Vec<String>>, scratch: Disk, timing: Timing) -> Self {
        Self { command, scratch, timing, studies: Mutex::default() }
    }

    /// A command that cannot be run says nothing about the model, so it is tried until it can be. One that never ends
    /// rejects the model, because a saved version cannot be withdrawn.
    pub async fn passes(&self, study: &Name, version: u64, model: &Bytes) -> bool {
        let Some((program, arguments)) = self.command.as_deref().and_then(<[_]>::split_first) else {
            return true;
        };
        let stopwatch = Stopwatch::start(self, study);
        let objection = loop {
            let mut command = Command::new(program);
            command
                .args(arguments)
                .env("WARDROUND_STUDY", study.as_str())
                .env("WARDROUND_VERSION", version.to_string())
                .stdin(Stdio::null())
                .kill_on_drop(true);
            match timeout(TIME_LIMIT, self.run(command, study, model.clone())).await {
                Ok(Ok(status)) if status.success() => return true,
                Ok(Ok(status)) => break status.to_string(),
                Ok(Err(error)) => warn!("cannot run --validate on version {version} of {study}: {error}"),
                Err(_) => break format!("it has not ended in {TIME_LIMIT:?}"),
            }
            stopwatch.note_failure();
            sleep(self.timing.suspicion()).await;
        };
        warn!("version {version} of {study} is rejected by `{program}`: {objection}");
        false
    }

    /// The worst lag of the validations under way. A study's first on this node has none, unless it could not be run.
    pub fn lag(&self) -> Lag {
        let lag = |times: &Times| {
            let allowance = (times.longest? * ALLOWANCE_PER_LONGEST).max(self.timing.suspicion());
            Some(Lag::new(times.under_way_since?.elapsed(), allowance))
        };
        self.studies.lock().values().filter_map(lag).fold(Lag::default(), Lag::max)
    }

    async fn run(&self, mut command: Command, study: &Name, model: Bytes) -> io::Result<ExitStatus> {
        let path = self.scratch.path().join(format!("{study}-candidate.safetensors"));
        let path = tempfile::TempPath::try_from_path(path)?;
        let scratch = self.scratch.clone();
        let path =
            blocking(move || scratch.timed(model.len(), || std::fs::write(&path, &model)).map(|()| path))
                .await?;
        let status = command.arg(&path).status().await?;
        let has_run = status.code().is_none_or(|code| !NOT_RUN.contains(&code));
        if has_run { Ok(status) } else { Err(io::Error::other(status.to_string())) }
    }
}

impl<'a> Stopwatch<'a> {
    fn start(validator: &'a Validator, study: &'a Name) -> Self {
        validator.studies.lock().entry(study.clone()).or_default().under_way_since = Some(Instant::now());
        Self(validator, study)
    }

    /// The command could not be run, so how long it usually takes is no excuse.
    fn note_failure(&self) {
        self.0.studies.lock().entry(self.1.clone()).or_default().longest = Some(Duration::ZERO);
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        if let Some(times) = self.0.studies.lock().get_mut(self.1) {
            times.longest = times.longest.max(times.under_way_since.take().map(|since| since.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_validation_is_late_after_ten_times_its_studys_longest_and_one_that_was_broken_off_counts() {
        let folder = tempfile::tempdir().unwrap();
        let validator = Validator::new(None, Disk::open(folder.path()).unwrap(), Timing::default());
        let mut are_late = Vec::new();
        for (study, seconds) in [("a", 2), ("a", 1), ("a", 21), ("a", 200), ("b", 3000)] {
            let study = study.parse().unwrap();
            let _stopwatch = Stopwatch::start(&validator, &study);
            sleep(Duration::from_secs(seconds)).await;
            are_late.push(validator.lag().ratio > 1.0);
        }
        assert_eq!(are_late, [false, false, true, false, false]);
        assert_eq!(validator.lag(), Lag::default());
    }
}
