//! Training and masking, which take a while. No two trainings give the same update, so none can pass for another.

use rand::RngExt;
use wardround_protocol::{Invitation, Upload, WithdrawalCause};
use wardround_site::machine::{Input, MaskJob};
use wardround_trainer::Trained;

use crate::cast::TRAINING_MS;
use crate::env::{Env, Ms};
use crate::history::Update;

#[derive(Default)]
pub(super) struct Work {
    /// Each with when it will be done.
    training: Option<(Ms, Invitation)>,
    masking: Option<(Ms, MaskJob)>,
    /// The update last trained, until an upload is made of it.
    update: Option<Vec<f32>>,
    /// For the rest of the round.
    stopped: bool,
}

impl Work {
    pub fn train(&mut self, invitation: Invitation, env: &mut Env) {
        let longest = if env.chance(0.2) { 8 * TRAINING_MS } else { 2 * TRAINING_MS };
        self.training = (!self.stopped).then(|| (env.after(1..longest), invitation));
    }

    pub fn mask(&mut self, job: MaskJob, env: &mut Env) {
        self.masking = Some((env.after(1..200), job));
    }

    /// Masking cannot be cancelled, so its result may come in a later round.
    pub fn stop(&mut self) {
        (self.training, self.stopped) = (None, true);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    pub fn begin_next_round(&mut self) {
        self.stopped = false;
    }

    pub fn result(&mut self, env: &mut Env) -> Option<Input> {
        if let Some((_, job)) = self.masking.take_if(|(done, _)| *done <= env.now) {
            return Some(Input::Masked(job.run()));
        }
        let (_, Invitation { round, base, .. }) = self.training.take_if(|(done, _)| *done <= env.now)?;
        if env.is_stormy() && env.chance(env.plan.storm.trainer_failure) {
            return Some(Input::Failed { round, cause: WithdrawalCause::TrainerFailed });
        }
        let (layout, size) = (env.cast.first_model.layout().clone(), update_size(base.number, env));
        let update: Vec<_> = (0..layout.parameters()).map(|_| env.rng.random_range(-size..size)).collect();
        self.update = Some(update.clone());
        Some(Input::Trained { round, layout, trained: Trained { update, evaluation: None } })
    }

    /// Tells the checkers what lies under a new upload's masks.
    pub fn record(&mut self, upload: &Upload, samples: u64, env: &mut Env) {
        if let Some(values) = self.update.take() {
            let updates = &mut env.history.round(upload.round).updates;
            updates.entry(upload.hash).or_insert(Update { upload: upload.clone(), samples, values });
        }
    }
}

/// Now and then one site is far out, which has it clipped or the scales learned again.
fn update_size(base_version: u64, env: &mut Env) -> f32 {
    let usual = env.cast.update_sizes[base_version as usize];
    if env.plan.drift && env.is_stormy() && env.chance(0.15) { (100.0 * usual).min(1.0) } else { usual }
}
