//! The agent's handle on a trainer that runs as a child process.

use std::ffi::OsString;
use std::io;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::Instrument;

use crate::job::Job;
use crate::supervisor::{Declared, Supervisor};
use crate::{Failure, StartFailure, Task, Timeouts, Trained, Trainer};

/// The longest that the agent waits for a trainer to ask for its next task.
const AFTER_A_TASK: Duration = Duration::from_secs(60);

/// Runs a hospital's command, and keeps it running. Dropping this kills it.
pub struct ChildTrainer {
    /// Closed to say that the study is over.
    jobs: Option<mpsc::Sender<Job>>,
    declared: watch::Receiver<Declared>,
    has_task: watch::Receiver<bool>,
    start_failure: watch::Receiver<Option<StartFailure>>,
    supervisor: JoinSet<()>,
    samples: Samples,
}

/// Whether the count that the trainer last declared can be expected to hold for its next task.
#[derive(PartialEq)]
enum Samples {
    Steady,
    /// A change has cost the site a round. The trainer has declared its count since its last task.
    Changing,
    /// Likewise, but the trainer has yet to declare it. The first wait for that sets the deadline, since a wait may be dropped.
    Awaited {
        before: Declared,
        deadline: Option<Instant>,
    },
}

impl ChildTrainer {
    /// Starts `command`, a program and its arguments. Must be called inside a Tokio runtime.
    pub fn spawn(command: &[impl Into<OsString> + Clone], timeout: Timeouts) -> io::Result<Self> {
        Self::spawn_with(command, Vec::new(), timeout)
    }

    /// Like [`Self::spawn`], with further variables in the command's environment.
    pub fn spawn_with(
        command: &[impl Into<OsString> + Clone],
        variables: Vec<(&'static str, String)>,
        timeout: Timeouts,
    ) -> io::Result<Self> {
        let mut words = command.iter().cloned().map(Into::into);
        let program = words.next().ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, "no trainer; add one, as in `-- python train.py`")
        })?;
        let (jobs, queue) = mpsc::channel(1);
        let (report, declared) = watch::channel(None);
        let state = Supervisor::new(program, words.collect(), variables, timeout, queue, report);
        let (first, has_task) = (state.spawn()?, state.has_task.subscribe());
        let start_failure = state.start_failure.subscribe();
        let mut supervisor = JoinSet::new();
        supervisor.spawn(state.run(first).in_current_span());
        Ok(Self { jobs: Some(jobs), declared, has_task, start_failure, supervisor, samples: Samples::Steady })
    }

    /// Lets the script return to its loop. It often saves a checkpoint just after it submits.
    pub async fn until_idle(&mut self) {
        _ = timeout(AFTER_A_TASK, self.has_task.wait_for(|has_task| !has_task)).await;
    }

    /// Kills the trainer, and all that it started. Unlike dropping it, this returns only once they have been sent the signal.
    pub async fn kill(mut self) {
        self.supervisor.shutdown().await;
    }
}

impl Trainer for ChildTrainer {
    async fn samples(&mut self) -> Result<u64, Failure> {
        if let Samples::Awaited { before, deadline } = &mut self.samples {
            _ = timeout_at(*deadline.get_or_insert(Instant::now() + AFTER_A_TASK), self.declared.changed())
                .await;
            self.samples =
                if *self.declared.borrow() == *before { Samples::Steady } else { Samples::Changing };
        }
        if let Some(Ok(samples)) = *self.declared.borrow() {
            return Ok(samples);
        }
        self.declared.changed().await.map_err(|_| stopped())?;
        self.declared.borrow_and_update().clone().ok_or_else(stopped)?
    }

    fn start_failure(&self) -> Option<StartFailure> {
        *self.start_failure.borrow()
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        let (reply, mut result) = mpsc::channel(1);
        let job = Job { task, given: Instant::now(), reply };
        if self.samples != Samples::Steady {
            self.samples =
                Samples::Awaited { before: self.declared.borrow_and_update().clone(), deadline: None };
        }
        self.jobs.as_ref().ok_or_else(stopped)?.send(job).await.map_err(|_| stopped())?;
        let result = result.recv().await.ok_or_else(stopped)?;
        if matches!(result, Err(Failure::SamplesChanged)) {
            self.samples = Samples::Changing;
        }
        result
    }

    async fn finish(&mut self) {
        self.jobs = None;
        self.supervisor.join_next().await;
    }
}

fn stopped() -> Failure {
    Failure::Crashed("has been stopped".into())
}
