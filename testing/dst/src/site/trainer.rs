//! A trainer that takes a while and returns random numbers. No two updates that move are alike, so none can pass for another.

use std::time::Duration;

use rand::RngExt;
use wardround_model::{Evaluation, Update};
use wardround_protocol::numbering::step_of;
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::Promise;
use crate::env::studies::{StudyNumber, about};
use crate::env::{self, Env};
use crate::time::TRAINING_MS;

pub struct RandomTrainer {
    pub site: usize,
    pub study: StudyNumber,
    /// The last training in which this agent's trainer has moved the model.
    pub finished: Option<u64>,
}

impl RandomTrainer {
    fn check_second_call(&self, training: u64, env: &mut Env) {
        let name = env.cast.site_kit(self.site).name();
        let mut attempts = env.history.study.rounds.range(training..);
        let has_a_reason =
            attempts.any(|(&round, it)| it.is_overdue || env.history.has_withdrawn(&name, round));
        if !has_a_reason && !env.sites[self.site].disk.has_failed() {
            env.violate(Promise::TrainsOnce, format!("{name} is called again in training {training}"));
        }
    }
}

impl Trainer for RandomTrainer {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(env::with(|env| env.cast.hospitals[self.site].samples))
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        if self.finished == Some(task.round) && !task.is_scoring {
            about(self.study, |env| self.check_second_call(task.round, env));
        }
        let takes = env::with(|env| {
            // With noise, a trainer that is late or fails counts as zeros, so most must be quicker than the time box.
            let usual = if task.privacy.is_some() { TRAINING_MS / 4 } else { 2 * TRAINING_MS };
            let longest = if env.chance(0.2) { 8 * TRAINING_MS } else { usual };
            if task.privacy.is_some() {
                env.sites[self.site].trained.remove(&(self.study, task.round));
            }
            // A liar is quick, so that no round closes without it. Only a quick study's sums go in the log.
            let is_quick =
                env.lie_of(self.site).is_some() || env.plan.script == Some(crate::Script::ThinLinks);
            if is_quick { 1 } else { env.draw(1..longest) }
        });
        tokio::time::sleep(Duration::from_millis(takes)).await;
        env::with(|env| {
            if env.is_stormy() && env.chance(env.plan.storm.trainer_failure) {
                return Err(Failure::Skipped);
            }
            let size = if task.is_scoring { 1.0 } else { update_size(task.version, env) };
            let parameters = 0..task.model.layout().parameters();
            let mut update: Vec<_> = parameters.map(|_| env.rng.random_range(-size..size)).collect();
            if env.plan.stands_still_at(task.version)
                || env.is_stormy() && env.plan.is_idle_at(self.site, task.version)
            {
                update.fill(0.0);
            }
            if !task.is_scoring && update.iter().any(|&value| value != 0.0) {
                self.finished = Some(task.round);
            }
            // A restarted agent may score the best version in a round for which it has already trained.
            let (trained, round) = (&mut env.sites[self.site].trained, (self.study, task.round));
            if !(env.plan.votes && task.is_scoring && trained.contains_key(&round)) {
                trained.insert(round, update.clone());
            }
            // Every site finds the second step the best.
            let loss = step_of(task.version).abs_diff(2) as f64 + 0.123;
            let evaluation = Evaluation::new(100, Some(loss)).ok().filter(|_| env.plan.votes);
            Ok(Trained {
                evaluation,
                update: Update::from_flat(task.model.layout(), &update),
                sums: Vec::from_iter(
                    env.plan.has_sums.then(|| crate::check::sums::part(self.site, task.round).to_vec()),
                ),
                ..Trained::default()
            })
        })
    }
}

/// Now and then one site is far out, which has it clipped or the bound learned again.
fn update_size(base_version: u64, env: &mut Env) -> f32 {
    let usual = env.cast.update_sizes[step_of(base_version) as usize];
    if env.plan.drift && env.is_stormy() && env.chance(0.15) { (100.0 * usual).min(1.0) } else { usual }
}
