//! The trainer's turn in a study with differential privacy.
//!
//! Whatever the trainer does, the site has noised words at a moment that was fixed before the trainer began. A crafted
//! model could make a crash, a NaN or a delay depend on one patient, so none of them may show.

use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout_at};
use tracing::{info, warn};
use wardround_protocol::privacy::{Noise, Noised, Privacy};
use wardround_threads::{blocking, spawn_blocking};
use wardround_trainer::{Task, Trainer};

use crate::budget::Allowance;

/// Draws each round's noise while the trainer works.
#[derive(Default)]
pub struct NoiseSource {
    /// The noise that is being drawn. If a round ends early, the next takes over its unused noise. So aborted rounds
    /// cannot pile up draws.
    drawing: Option<JoinHandle<Noise>>,
}

/// The share of the time left that the trainer is asked to keep to.
const TRAINING_SHARE: f64 = 0.9;
/// A trainer may overrun by this share of its time. As much again is set aside for adding the update to the noise.
const MARGIN_SHARE: f64 = 0.05;
/// Several times what it takes to clip, round and add one value.
const TIME_PER_VALUE: Duration = Duration::from_nanos(50);

impl NoiseSource {
    pub async fn train(
        &mut self,
        trainer: &mut impl Trainer,
        mut task: Task,
        terms: Privacy,
        allowance: Allowance,
    ) -> Noised {
        let drawing = self.drawing.get_or_insert_with(|| spawn_blocking(move || Noise::draw(&terms)));
        task.time_left = Some(task.time_left.unwrap_or_default().mul_f64(TRAINING_SHARE));
        let time = task.time_allowed(Duration::ZERO).unwrap_or_default();
        let margin = time.mul_f64(MARGIN_SHARE);
        let cut_off = Instant::now() + time + margin;
        let update = match allowance {
            Allowance::Update => Some(update_or_none(trainer, task, cut_off).await.unwrap_or_default()),
            Allowance::NoiseAlone => {
                info!(
                    "this site has made all {} uploads that the study allows, and sends only noise",
                    terms.uploads
                );
                None
            }
        };
        sleep_until(cut_off).await;
        let noise = drawing.await.expect("drawing noise does not panic");
        self.drawing = None;

        let release = Instant::now() + margin.max(TIME_PER_VALUE.mul_f64(terms.values as f64));
        let noised = blocking(move || match update {
            Some(update) => noise.add(&update, &mut rand::rng()),
            None => noise.alone(),
        });
        let (noised, ()) = tokio::join!(noised, sleep_until(release));
        noised
    }
}

async fn update_or_none(trainer: &mut impl Trainer, task: Task, cut_off: Instant) -> Option<Vec<f32>> {
    let (round, layout) = (task.round, task.model.layout().clone());
    let why = match timeout_at(cut_off, trainer.train(task)).await {
        Ok(Ok(trained)) => return Some(layout.without_counters(trained.update)),
        Ok(Err(failure)) => failure.to_string(),
        Err(_) => "the trainer did not submit in time; stop training when task.should_stop says so".into(),
    };
    // `wardround dev` recognizes a failure by the field `cause`.
    warn!(round, cause = %"SentZeros", "sending zeros with the noise, which costs as much as an update: {why}");
    None
}
