//! Starts a study's trainer when there is work for it, and stops it between two tasks.
//!
//! A trainer is stopped for three reasons. It has been idle for long, and holds a GPU in vain. Or another study's trainer
//! waits for its [seat](super::seats). Or the kit has listed a state folder that it can reach: a confinement cannot be changed
//! once the trainer runs, so it is started again at once, and that folder's agent keeps nothing there until then.

use std::convert::Infallible;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tracing::info;
use wardround_identity::Name;
use wardround_net::blocking;
use wardround_trainer::{Failure, StartFailure, Task, Trained, Trainer, Turn};

use super::failures::Failures;
use super::given_models::GivenModels;
use super::host::{Host, Started};
use super::listed_folders::{self, Seen, StateFolder};
use super::recipe::Recipe;
use super::seats::{Claim, Seats};
use super::signed_code::SignedCode;

/// How often an agent looks at the kit's list of state folders.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A trainer is stopped once it has been idle for so many times as long as it took to start, and for at least this long.
/// Restarts then take little of the time, and only at a site that the last round did not have to wait for.
const IDLE_LIMIT: (u32, Duration) = (10, Duration::from_secs(10));
/// How long a trainer may take to start while another waits for its seat. That doubles each time that it was too short.
const FIRST_TIME_TO_START: Duration = Duration::from_secs(60);
/// The first and the longest pause before a trainer that has never started asks for a seat again.
const PAUSES_AFTER_FAILURE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// The agent's handle on its trainer, whether that is running or not.
pub struct ManagedTrainer<H: Host> {
    shared: Arc<Shared<H>>,
    pause: Duration,
}

/// Where the failures of a study's trainer to start are reported, and what decides how much is said of them.
pub struct Reporting {
    pub study: Name,
    pub failures: Failures,
    pub given_models: GivenModels,
}

struct Shared<H: Host> {
    reporting: Reporting,
    host: Arc<H>,
    recipe: Recipe,
    seats: Seats,
    /// A task holds the lock.
    process: Mutex<Option<H::Trainer>>,
    state: watch::Sender<State>,
    /// Set if a task has found that the signed code is not as it was unpacked. That ends the work.
    changed_code: watch::Sender<Option<anyhow::Error>>,
}

#[derive(Default)]
struct State {
    /// How many turns are under way or are waited for.
    turns: u32,
    /// When the process was started, if there is one.
    spawned: Option<Instant>,
    /// How long it took to ask for its first task, once it has.
    start_took: Option<Duration>,
    /// The count that the trainer last declared, in this process or an earlier one.
    samples: Option<u64>,
    /// Whether its tasks have differential privacy. Nothing may then show how long it works, not even to another study.
    has_noise: bool,
    has_study_ended: bool,
    /// Whether the kit has been told that this trainer gets models.
    has_had_a_task: bool,
    /// The last cause that a failure to start has shown. A new process shows none until it has failed twice.
    start_failure: Option<StartFailure>,
}

/// Keeps the trainer from being stopped for idleness or for its seat.
struct Wanted(watch::Sender<State>);

enum Reason {
    NewFolder,
    Idle,
    SeatWanted { _leaving: Claim },
}

impl<H: Host> ManagedTrainer<H> {
    /// Also returns the work that starts and stops the process. That ends only if it fails, and the agent must then stop.
    pub fn new(
        host: Arc<H>,
        recipe: Recipe,
        seats: Seats,
        reporting: Reporting,
    ) -> (Self, impl Future<Output = Result<Infallible>>) {
        let state = watch::Sender::default();
        let shared = Arc::new(Shared {
            reporting,
            host,
            recipe,
            seats,
            process: Mutex::new(None),
            state,
            changed_code: watch::Sender::new(None),
        });
        (Self { shared: shared.clone(), pause: Duration::ZERO }, async move {
            tokio::select! {
                failed = shared.manage() => failed,
                changed = shared.until_code_has_changed() => Err(changed),
            }
        })
    }

    pub fn handle(&self) -> Self {
        Self { shared: self.shared.clone(), pause: Duration::ZERO }
    }

    pub fn has_ever_started(&self) -> bool {
        self.shared.state.borrow().samples.is_some()
    }

    /// Waits for a process that has asked for a task, or for its failure to start. It does not wait for one that is busy.
    async fn until_started(&self) -> Result<(), Failure> {
        let Shared { process, state, .. } = &*self.shared;
        loop {
            _ = state.subscribe().wait_for(|state| state.spawned.is_some()).await;
            if state.borrow().start_took.is_some() {
                return Ok(());
            }
            // A trainer may take an hour to start, so this lets go of the lock now and then.
            if let Some(trainer) = &mut *process.lock().await
                && let Ok(declared) = timeout(LOOK_EVERY, trainer.samples()).await
            {
                self.shared.report_start(declared.is_ok(), trainer.start_failure());
                let samples = Some(declared?);
                state.send_modify(|now| {
                    (now.samples, now.start_took) = (samples, now.spawned.map(|at| at.elapsed()))
                });
            }
        }
    }
}

impl<H: Host> Trainer for ManagedTrainer<H> {
    async fn samples(&mut self) -> Result<u64, Failure> {
        if self.shared.recipe.keeps_running {
            self.until_started().await?;
        } else if self.shared.state.borrow().samples.is_none() {
            sleep(self.pause).await;
            let _wanted = Wanted::new(&self.shared.state);
            self.pause = (2 * self.pause).clamp(PAUSES_AFTER_FAILURE[0], PAUSES_AFTER_FAILURE[1]);
            self.until_started().await?;
        }
        let Shared { process, state, .. } = &*self.shared;
        // A running trainer may be about to declare another count. A stopped one is taken at its last word.
        while state.borrow().start_took.is_some()
            && let Ok(mut process) = process.try_lock()
            && let Some(trainer) = &mut *process
        {
            if let Ok(declared) = timeout(LOOK_EVERY, trainer.samples()).await {
                let samples = Some(declared?);
                state.send_if_modified(|now| std::mem::replace(&mut now.samples, samples) != samples);
                break;
            }
        }
        state.borrow().samples.ok_or_else(stopped)
    }

    fn takes_turns(&self) -> bool {
        self.shared.seats.is_limited
    }

    async fn take_turn(&mut self) -> Turn {
        let (asked, wanted) = (Instant::now(), Wanted::new(&self.shared.state));
        // If it fails to start, so will its task.
        _ = self.until_started().await;
        Turn::new(wanted, if self.shared.seats.is_limited { asked.elapsed() } else { Duration::ZERO })
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        if !self.shared.state.borrow().has_had_a_task {
            let given_models = self.shared.reporting.given_models.clone();
            blocking(move || given_models.note()).await;
        }
        let shared = self.shared.clone();
        if self.shared.recipe.code.is_some()
            && let Err(changed) = blocking(move || shared.check_code()).await
        {
            self.shared.changed_code.send_replace(Some(changed));
            return pending().await;
        }
        let has_noise = task.privacy.is_some();
        self.shared.state.send_modify(|now| (now.has_noise, now.has_had_a_task) = (has_noise, true));
        self.shared.process.lock().await.as_mut().ok_or_else(stopped)?.train(task).await
    }

    async fn finish(&mut self) {
        self.shared.state.send_modify(|now| now.has_study_ended = true);
        let mut process = self.shared.process.lock().await;
        if let Some(mut trainer) = process.take() {
            trainer.finish().await;
        }
    }
}

impl<H: Host> Shared<H> {
    /// Only the starts before the first success are reported. With differential privacy, a later failure must not show.
    fn report_start(&self, has_succeeded: bool, shown: Option<StartFailure>) {
        let Reporting { study, failures, given_models } = &self.reporting;
        if has_succeeded || self.state.borrow().samples.is_some() {
            return failures.clear(study);
        }
        self.state.send_modify(|now| now.start_failure = shown.or(now.start_failure));
        let cause = self.state.borrow().start_failure.filter(|_| given_models.has_had_none());
        failures.note(study, cause.unwrap_or(StartFailure::TrainerFailed));
    }

    fn check_code(&self) -> Result<()> {
        self.recipe.code.as_ref().map_or(Ok(()), SignedCode::check_unchanged)
    }

    async fn until_code_has_changed(&self) -> anyhow::Error {
        _ = self.changed_code.subscribe().wait_for(Option::is_some).await;
        self.changed_code.send_replace(None).expect("only this takes it")
    }

    async fn manage(&self) -> Result<Infallible> {
        let mut time_to_start = FIRST_TIME_TO_START;
        loop {
            self.until(|state| !state.has_study_ended && (state.turns > 0 || self.recipe.keeps_running))
                .await;
            let seat = match self.seats.try_take() {
                Some(seat) => seat,
                None => tokio::select! {
                    seat = self.seats.take() => seat,
                    () = self.until(|state| state.turns == 0 && !self.recipe.keeps_running) => continue,
                },
            };
            let reason = self.run_process(&mut time_to_start).await?;
            drop(seat);
            // The trainer that gets the seat must stop counting as waiting first, or another would leave for it too.
            tokio::task::yield_now().await;
            drop(reason);
        }
    }

    /// Keeps a process running until it is no longer needed, and returns once it has been stopped.
    async fn run_process(&self, time_to_start: &mut Duration) -> Result<Reason> {
        let mut cover = self.spawn(&mut *self.process.lock().await)?;
        loop {
            let reason = tokio::select! {
                outdated = cover.until_outdated(&self.recipe.kit) => outdated.map(|()| Reason::NewFolder)?,
                reason = self.until_unneeded(time_to_start), if !self.recipe.keeps_running => reason,
            };
            let mut process = self.process.lock().await;
            let is_in_use = |state: &State| state.turns > 0 && state.start_took.is_some();
            if !matches!(reason, Reason::NewFolder) && is_in_use(&self.state.borrow()) {
                continue;
            }
            let Some(trainer) = process.take() else { return Ok(reason) };
            self.state.send_modify(|now| (now.spawned, now.start_took) = (None, None));
            match reason {
                Reason::NewFolder => {
                    info!("starting the trainer again, to hide the state folder of another agent from it")
                }
                Reason::Idle => info!("stopping the trainer until it has work again"),
                Reason::SeatWanted { .. } => info!("stopping the trainer, since it is another study's turn"),
            }
            let shows_its_time = self.state.borrow().has_noise && !matches!(reason, Reason::NewFolder);
            self.host.stop(trainer, !shows_its_time).await;
            if !matches!(reason, Reason::NewFolder) {
                return Ok(reason);
            }
            cover = self.spawn(&mut process)?;
        }
    }

    fn spawn(&self, process: &mut Option<H::Trainer>) -> Result<Cover> {
        self.check_code()?;
        let seen = Seen::now(&self.recipe.kit)?;
        let lines = listed_folders::in_kit(&self.recipe.kit)?.len();
        let Started { trainer, hidden } = self.host.start(&self.recipe)?;
        *process = Some(trainer);
        self.state.send_modify(|now| now.spawned = Some(Instant::now()));
        Ok(Cover { seen: seen.filter(|_| hidden.is_some()), lines, hidden: hidden.unwrap_or_default() })
    }

    async fn until_unneeded(&self, time_to_start: &mut Duration) -> Reason {
        let mut state = self.state.subscribe();
        loop {
            let (is_wanted, start_took) = {
                let now = state.borrow_and_update();
                (now.turns > 0, now.start_took)
            };
            let reason = async {
                match (is_wanted, start_took) {
                    (true, Some(_)) => pending().await,
                    // A start that hangs must not stop the other studies.
                    (true, None) => {
                        sleep(*time_to_start).await;
                        let _leaving = self.seats.until_wanted().await;
                        *time_to_start = time_to_start.saturating_mul(2);
                        Reason::SeatWanted { _leaving }
                    }
                    (false, took) => {
                        let idle_limit = (took.unwrap_or_default() * IDLE_LIMIT.0).max(IDLE_LIMIT.1);
                        timeout(idle_limit, self.seats.until_wanted())
                            .await
                            .map_or(Reason::Idle, |_leaving| Reason::SeatWanted { _leaving })
                    }
                }
            };
            tokio::select! {
                reason = reason => return reason,
                _ = state.changed() => {}
            }
        }
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        _ = self.state.subscribe().wait_for(holds).await;
    }
}

impl Wanted {
    fn new(state: &watch::Sender<State>) -> Self {
        state.send_modify(|now| now.turns += 1);
        Self(state.clone())
    }
}

impl Drop for Wanted {
    fn drop(&mut self) {
        self.0.send_modify(|now| now.turns -= 1);
    }
}

/// What the running trainer's confinement hides.
struct Cover {
    seen: Option<Seen>,
    /// How many of the list's lines it covers.
    lines: usize,
    hidden: Vec<PathBuf>,
}

impl Cover {
    /// Returns once the kit lists a folder that the trainer can reach. One that lies inside a hidden folder is taken in.
    async fn until_outdated(&mut self, kit: &Path) -> Result<()> {
        while let Some(seen) = &self.seen {
            if !seen.is_outdated()? {
                sleep(LOOK_EVERY).await;
                continue;
            }
            let (seen, listed) = (Seen::now(kit)?, listed_folders::in_kit(kit)?);
            let is_hidden = |new: &StateFolder| {
                self.hidden.iter().any(|hidden| new.folder != *hidden && new.folder.starts_with(hidden))
            };
            if !listed.iter().skip(self.lines).all(is_hidden) {
                return Ok(());
            }
            (self.seen, self.lines) = (seen, listed.len());
        }
        pending().await
    }
}

fn stopped() -> Failure {
    Failure::Crashed("has been stopped".into())
}
