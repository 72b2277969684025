//! Keeps one trainer alive: starts it, hands it tasks, and replaces it when it crashes or will not stop.

use std::ffi::OsString;
use std::future::pending;
use std::io;
use std::time::Duration;

use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};
use wardround_privacy::Unit;

use crate::job::{Inbox, Job, StudyOver};
use crate::model_stream::ModelStream;
use crate::process::Process;
use crate::shared_memory::{LEAST_BYTES, SharedMemory};
use crate::wire::{Answer, Reader, Writer};
use crate::{Failure, StartFailure};

/// How long the agent waits for a trainer before it gives up on that process.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// The time allowed for the first start. Later starts get ten times what the last took, and at least a minute.
    /// That doubles after each start that runs out of time, until it reaches this.
    pub first_start: Duration,
    /// The least that cancelled work may run on. It gets as long as a restart would take, if that is more:
    /// waiting first and restarting then costs at most twice what the better choice would have.
    pub least_grace: Duration,
    /// The pause after a crash, which doubles until an update is submitted, up to 64 times this.
    pub first_pause: Duration,
    /// The time allowed for the script to exit once the study is over.
    pub wind_up: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            first_start: Duration::from_secs(3600),
            least_grace: Duration::from_secs(2),
            first_pause: Duration::from_millis(250),
            wind_up: Duration::from_secs(10),
        }
    }
}

/// The samples that the trainer last declared or, if it never has, why it last failed to start.
pub(crate) type Declared = Option<Result<u64, Failure>>;

pub(crate) struct Supervisor {
    program: OsString,
    args: Vec<OsString>,
    variables: Vec<(&'static str, String)>,
    timeout: Timeouts,
    inbox: Inbox,
    declared: watch::Sender<Declared>,
    /// True from when a process is given a task until it asks for the next, or ends.
    pub has_task: watch::Sender<bool>,
    /// Why no process has started so far, if that is known.
    pub start_failure: watch::Sender<Option<StartFailure>>,
    /// How long the last successful start took.
    start_took: Option<Duration>,
    /// The time allowed for the next start.
    start_limit: Duration,
    crashes_in_a_row: u32,
    /// With differential privacy, the end of the last task's least training time. No abort has the trainer replaced
    /// before then, because a coordinator could use the restart to make it late for the next task.
    spared_until: Instant,
}

pub(crate) struct Running {
    process: Process,
    reader: Reader,
    writer: Writer,
}

/// Why a process is no longer of use.
enum End {
    StudyOver,
    Unresponsive,
    /// It has left a task unanswered, and its update for that one could not be told from one for the next.
    MayAnswerLate,
    Crashed(Failure),
    FailedToStart(Failure),
}

impl From<StudyOver> for End {
    fn from(_: StudyOver) -> Self {
        Self::StudyOver
    }
}

impl Supervisor {
    pub fn new(
        program: OsString,
        args: Vec<OsString>,
        variables: Vec<(&'static str, String)>,
        timeout: Timeouts,
        jobs: mpsc::Receiver<Job>,
        declared: watch::Sender<Declared>,
    ) -> Self {
        let (inbox, spared_until) = (Inbox::new(jobs), Instant::now());
        Self {
            program,
            args,
            variables,
            timeout,
            inbox,
            declared,
            has_task: watch::Sender::new(false),
            start_failure: watch::Sender::new(None),
            start_took: None,
            start_limit: timeout.first_start,
            crashes_in_a_row: 0,
            spared_until,
        }
    }

    pub fn spawn(&self) -> io::Result<Running> {
        let has_only_failed = self.start_took.is_none() && self.crashes_in_a_row > 0;
        let (process, reader, writer) =
            Process::spawn(&self.program, &self.args, &self.variables, has_only_failed).map_err(|error| {
                let program = self.program.display();
                let message = format!("cannot run `{program}`: {error}; check the command after `--`");
                io::Error::new(error.kind(), message)
            })?;
        Ok(Running { process, reader, writer })
    }

    pub async fn run(mut self, first: Running) {
        let mut running = Ok(first);
        loop {
            let end = match running {
                Ok(running) => self.use_up(running).await,
                Err(error) => End::FailedToStart(Failure::Crashed(format!("did not start ({error})"))),
            };
            let Some(pause) = self.pause_after(end) else { return };
            if self.inbox.during(sleep(pause)).await.is_err() {
                return;
            }
            running = self.spawn();
        }
    }

    /// Reports the end of a process, and says when to start the next, if ever.
    fn pause_after(&mut self, end: End) -> Option<Duration> {
        let pause = self.timeout.first_pause * (1 << self.crashes_in_a_row.min(6));
        match end {
            _ if self.inbox.is_study_over() => return None,
            End::StudyOver => return None,
            End::Unresponsive => {
                info!(
                    "replacing the trainer, which is still busy with an old task; it can watch task.cancelled"
                );
                return Some(Duration::ZERO);
            }
            End::MayAnswerLate => {
                info!(
                    "replacing the trainer, which skipped a task and does not name the round in its messages"
                );
                return Some(Duration::ZERO);
            }
            End::Crashed(failure) => warn!("{failure}; restarting it in {pause:?}"),
            End::FailedToStart(failure) => {
                // `wardround dev` recognizes a failure by the field `cause`, and a repeat by its words. So the unit is fixed.
                let seconds = pause.as_secs_f64();
                warn!(cause = %"FailedToStart", "{failure}; it never reached its loop over wardround.connect(); retrying in {seconds:.2} s");
                self.inbox.fail(&failure);
                if self.start_took.is_none() {
                    self.declared.send_replace(Some(Err(failure)));
                }
            }
        }
        self.crashes_in_a_row = self.crashes_in_a_row.saturating_add(1);
        Some(pause)
    }

    /// Serves jobs with one process for as long as it lasts.
    async fn use_up(&mut self, mut running: Running) -> End {
        let mut step = self.start(&mut running).await;
        let end = loop {
            let samples = match step {
                Ok(samples) => samples,
                Err(end) => break end,
            };
            self.declared.send_replace(Some(Ok(samples)));
            step = self.serve(&mut running, samples).await;
            self.has_task.send_replace(false);
        };
        if matches!(end, End::StudyOver) {
            let wind_up = async {
                let _ = running.writer.finish().await;
                running.process.exit().await
            };
            if timeout(self.timeout.wind_up, wind_up).await.is_err() {
                warn!("the study is over but the trainer has not exited; ending it");
            }
        }
        if matches!(end, End::FailedToStart(_)) && self.start_took.is_none() {
            self.start_failure.send_replace(running.process.diagnose().await);
        }
        end
    }

    /// Waits for a new process to ask for its first task, and returns the samples that it declares.
    async fn start(&mut self, Running { process, reader, .. }: &mut Running) -> Result<u64, End> {
        let (began, limit) = (Instant::now(), self.start_limit);
        let ready = self.inbox.during(timeout(limit, process.during(reader.ready()))).await?;
        if ready.is_err() {
            // A start can become slower for good, as when a cache is lost.
            self.start_limit = limit.saturating_mul(2).min(self.timeout.first_start).max(limit);
        }
        let hung = |_| Err(Failure::Crashed(format!("took more than {limit:?} to start")));
        let samples = match ready.unwrap_or_else(hung) {
            Ok(samples) => samples,
            Err(_) if process.has_succeeded() => {
                return Err(End::FailedToStart(Failure::Crashed(NEVER_ASKED.into())));
            }
            Err(failure) => return Err(End::FailedToStart(failure)),
        };
        let took = began.elapsed();
        (self.start_took, self.start_limit) = (Some(took), (took * 10).max(MINUTE));
        Ok(samples)
    }

    /// Takes one job, and returns the samples that the trainer declares when it asks for the next.
    async fn serve(&mut self, running: &mut Running, samples: u64) -> Result<u64, End> {
        let Job { task, given, reply } = tokio::select! {
            biased;
            exit = running.process.exit() => return Err(End::Crashed(exit)),
            job = self.inbox.next() => job?,
        };
        if !task.samples.contains(&samples) {
            let _ = reply.try_send(Err(Failure::SamplesChanged));
            return Ok(samples);
        }
        self.has_task.send_replace(true);
        if task.privacy.is_some() {
            self.spared_until = Instant::now() + task.least_time;
        }
        let (layout, metrics, sums) = (task.model.layout().clone(), task.metrics.clone(), task.sums.clone());
        let unit = task.privacy.map(|terms| terms.unit);
        let local = task.local.iter().filter_map(|name| layout.position(name));
        let local_bytes = local.map(|index| layout.tensors()[index].byte_len()).sum();
        let has_frozen = running.reader.has_frozen;
        // A trainer cannot hear of a cancellation while its model or its update is on the way.
        let bytes = ModelStream::new(&task.model, has_frozen).bytes() + 4 * layout.parameters() as u64;
        let transfers = Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S);
        // If the system refuses the memory, the socket will do.
        let is_shared = running.reader.shares_memory && bytes >= LEAST_BYTES;
        let (memory, trainers_end) = is_shared.then(SharedMemory::new).and_then(Result::ok).unzip();
        running.reader.slots = memory.as_ref().map(SharedMemory::slots);
        let shared = running.reader.slots.clone().zip(trainers_end);
        let answer = running.reader.answer(task.round, &layout, &metrics, &sums, local_bytes, unit);
        // An answer can come before the task is written. Ending then would cut the task off, and the trainer would read
        // the next one as the rest of this model.
        let written = Notify::new();
        let answer = async {
            let answer = answer.await?;
            written.notified().await;
            Ok(answer)
        };
        let instruct = async {
            // If a write fails, the reading side finds out why.
            let _ = running.writer.task(task, given, has_frozen, shared).await;
            written.notify_one();
            reply.closed().await;
            let _ = running.writer.cancel().await;
            pending().await
        };
        let answer = tokio::select! {
            answer = running.process.during(answer) => answer,
            () = async { reply.closed().await; sleep(transfers).await; self.grace_period().await } => return Err(End::Unresponsive),
            never = instruct => never,
        };
        drop((memory, running.reader.slots.take()));
        let (result, next) = match answer {
            Ok(Answer::Given(result)) => (result, None),
            // With the patient as the unit, a coordinator must not be able to force a restart. See `spared_until`.
            // An update that names no round is never taken there.
            Ok(Answer::Skipped { .. }) if !running.reader.names_rounds && unit != Some(Unit::Patient) => {
                (Err(Failure::Skipped), Some(Err(End::MayAnswerLate)))
            }
            Ok(Answer::Skipped { samples }) => (Err(Failure::Skipped), Some(Ok(samples))),
            Err(failure) => (Err(failure.clone()), Some(Err(End::Crashed(failure)))),
        };
        if result.is_ok() {
            self.crashes_in_a_row = 0;
        }
        let _ = reply.try_send(result);
        // A result that nobody takes lives as long as its channel.
        drop(reply);
        match next {
            // The task may have been cancelled because the study is ending, and then the script should wind up.
            Some(Err(End::MayAnswerLate)) => {
                self.inbox.during(sleep(self.timeout.least_grace)).await?;
                Err(End::MayAnswerLate)
            }
            Some(next) => next,
            None => self.between_tasks(running).await,
        }
    }

    /// Waits between two tasks. After it submits, a script may do as it likes, until that has cost it a whole round.
    async fn between_tasks(&mut self, Running { process, reader, .. }: &mut Running) -> Result<u64, End> {
        let earliest = self.end_of_grace();
        let give_up = async {
            self.inbox.missed().await?;
            self.inbox.during(sleep_until(earliest)).await?;
            Err(End::Unresponsive)
        };
        tokio::select! {
            ready = process.during(reader.ready()) => ready.map_err(End::Crashed),
            end = give_up => end,
        }
    }

    /// Lasts as long as cancelled work may run on. The study's last task gets longer, as no other is waiting.
    async fn grace_period(&self) {
        sleep_until(self.end_of_grace()).await;
        if self.inbox.is_study_over() {
            sleep(self.timeout.wind_up).await;
        }
    }

    fn end_of_grace(&self) -> Instant {
        let grace = self.start_took.unwrap_or_default().max(self.timeout.least_grace);
        (Instant::now() + grace).max(self.spared_until)
    }
}

/// This is all that the agent sees of a script which trained alone, in a job that another daemon started.
const NEVER_ASKED: &str = "exited with status 0 without asking for a task, so nothing that it trained has reached the \
    study. A launcher must wait for the script, and pass on its standard input, its output and WARDROUND_TRAINER";

/// The slowest that a working trainer is taken to read its model and to write its update.
const LEAST_BYTES_PER_S: f64 = 50e6;

const MINUTE: Duration = Duration::from_secs(60);
