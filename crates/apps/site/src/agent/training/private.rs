//! The trainer's turn in a study with differential privacy.
//!
//! Whatever the trainer does, the site has an update or zeros at a moment that was fixed before the trainer began. A crafted
//! model could make a crash, a NaN or a delay depend on one patient, so none of them may show.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tracing::{info, warn};
use wardround_model::Update;
use wardround_protocol::privacy::Privacy;
use wardround_trainer::{Failure, Task, Timeouts, Trained, Trainer};

use crate::agent::stopped::Stopped;
use crate::budget::Allowance;
use crate::machine::Input;

/// Keeps the trainer to times that do not depend on the records.
#[derive(Default)]
pub struct FixedSchedule {
    /// The time by which a trainer that keeps to the least training time has ended every task that it was given. It is
    /// worked out from the invitations alone, and never from what the trainer does.
    trainer_free_at: Option<Instant>,
    /// How long the trainer gets to exit when the study is over. It is set once the trainer has been given a model.
    time_to_exit: Option<Duration>,
}

/// The share of the time left that the trainer is asked to keep to.
const TRAINING_SHARE: f64 = 0.9;
/// A trainer may overrun by this share of its time. As much again is set aside for rotating and rounding the update.
const MARGIN_SHARE: f64 = 0.05;
/// Several times what it takes to clip, rotate and round one value.
const TIME_PER_VALUE: Duration = Duration::from_nanos(200);

impl FixedSchedule {
    /// `train` does the site's training. It is cut off if it is late. `round` is the one in which it is called.
    pub async fn train<F: Future<Output = Result<Trained, Failure>>>(
        &mut self,
        train: impl FnOnce(Task) -> F,
        round: u64,
        mut task: Task,
        terms: Privacy,
        allowance: Allowance,
    ) -> Result<Input, Stopped> {
        let base = task.model.clone();
        task.time_left = Some(task.time_left.unwrap_or_default().mul_f64(TRAINING_SHARE));
        let time = task.time_allowed(Duration::ZERO).unwrap_or_default();
        let margin = time.mul_f64(MARGIN_SHARE);
        let cut_off = (Instant::now() + time).max(self.allow_for(task.least_time)) + margin;
        self.time_to_exit = Some(Timeouts::default().wind_up);
        let update = match allowance {
            Allowance::Update => Some(update_or_zeros(train, task, cut_off).await?),
            Allowance::NoiseAlone => {
                info!(
                    "this site has made all {} uploads that the study allows, and sends only noise",
                    terms.uploads
                );
                None
            }
        };
        sleep_until(cut_off).await;
        Ok(Input::Noised {
            round,
            base,
            update,
            delay: margin.max(TIME_PER_VALUE.mul_f64(terms.values as f64)),
        })
    }

    /// Lets the trainer wind up. If it has had a model, that takes a fixed time, since the coordinator sees the agent leave.
    pub async fn finish(&self, trainer: &mut impl Trainer) {
        match self.time_to_exit {
            Some(time) => _ = tokio::join!(timeout(time, trainer.finish()), sleep(time)),
            None => trainer.finish().await,
        }
    }

    /// Returns when a task that is given now will have had its `least_time`, even if the trainer first has to end the
    /// task of an aborted round. A coordinator could otherwise choose how much time is left for it.
    fn allow_for(&mut self, least_time: Duration) -> Instant {
        let now = Instant::now();
        let start = self.trainer_free_at.map_or(now, |free_at| free_at.clamp(now, now + least_time));
        *self.trainer_free_at.insert(start + least_time)
    }
}

async fn update_or_zeros<F: Future<Output = Result<Trained, Failure>>>(
    train: impl FnOnce(Task) -> F,
    task: Task,
    cut_off: Instant,
) -> Result<Update, Stopped> {
    // The zeros are made first, so that making them does not show that the trainer failed.
    let (round, layout) = (task.round, task.model.layout().clone());
    let zeros = Update::zeros(&layout);
    let why = match timeout_at(cut_off, train(task)).await {
        Ok(Ok(mut trained)) => {
            layout.drop_copies(&mut trained.update);
            return Ok(trained.update);
        }
        // These follow from the charter, the trainer's code and the number of patients, so no model can bring them about.
        Ok(Err(failure @ (Failure::PatientsDoNotFit(_) | Failure::NamesNoRound))) => {
            return Err(Stopped::UnfitTrainer(failure));
        }
        Ok(Err(failure)) => failure.to_string(),
        Err(_) => "the trainer did not submit in time; stop training when task.should_stop says so".into(),
    };
    // `wardround dev` recognizes a failure by the field `cause`.
    warn!(round, cause = %"SentZeros", "sending zeros with the noise, which costs as much as an update: {why}");
    Ok(zeros)
}
