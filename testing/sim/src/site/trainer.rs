//! A trainer that sleeps for its drawn time, and hands in its drawn or trained update.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use wardround_model::{Change, Update};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use super::actor::Actor;
use crate::record::Fact;
use crate::scenario::GarbageKind;
use crate::world::{Network, Part, seconds};

pub struct Sleeper(pub Arc<Actor>);

/// About what making an update takes. It is made in the last of the sleep, so that it neither adds to the training
/// time nor is made for a straggler that will be cancelled.
const MAKING_ONE_VALUE: Duration = Duration::from_nanos(3);

impl Trainer for Sleeper {
    async fn samples(&mut self) -> Result<u64, Failure> {
        let boasts = self.0.state.borrow().part.garbage == Some(GarbageKind::SampleCount2Pow40);
        Ok(if boasts { 1 << 40 } else { self.0.host.world.samples(self.0.site) })
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        let allowed = task.time_allowed(Duration::ZERO);
        let Task { version, round, model, .. } = task;
        // The task names its training's first round, and the record the attempt in which this site began.
        let round = round.max(self.0.state.borrow().playing);
        self.0.host.recorder.note(Fact::BeganTraining { site: self.0.name.clone(), round, version });
        let (actor, part) = (self.0.clone(), self.0.state.borrow().part.clone());
        let (training, world) = (seconds(part.training_s), &actor.host.world);
        let weights = world.scenario.task.as_ref().map(|_| model.load().map_err(|_| Failure::Skipped));
        let base = weights.transpose()?.and_then(|weights| world.network_in(&weights));
        let stop = allowed.filter(|_| actor.host.world.scenario.training.interruptible);
        let training = stop.map_or(training, |stop| stop.min(training));
        let done = Instant::now() + training;
        let making =
            if base.is_some() { training } else { MAKING_ONE_VALUE * model.layout().parameters() as u32 };
        drop(model);
        sleep_until(done - making.min(training)).await;
        let make = move || update(&actor, &part, version + 1, base.as_ref());
        let update = tokio::task::spawn_blocking(make).await.map_err(|_| Failure::Skipped)?;
        sleep_until(done).await;
        self.0.host.recorder.note(Fact::Trained { site: self.0.name.clone(), round });
        Ok(Trained { update, ..Trained::default() })
    }
}

fn update(actor: &Actor, part: &Part, version: u64, base: Option<&Network>) -> Update {
    let world = &actor.host.world;
    let update = actor.host.updates.of(world, actor.site, version).trained(world, base);
    let mut update = update.changed(world, &part.changes).tensors();
    let (len, mut values) = (world.scenario.parameters(), update.iter_mut().flatten());
    match part.garbage {
        // One is enough to spoil a sum, and is the hardest to notice.
        Some(GarbageKind::TrainerNan) => {
            let element = world.draws.of("nan").site(actor.site).at(version).uniform() * len as f64;
            *values.nth(element as usize).expect("the draw is below 1") = f32::NAN;
        }
        Some(kind) => values.for_each(|value| *value *= kind.factor()),
        None => {}
    }
    let update = Update::from_iter(update.into_iter().map(Change::Float32));
    let is_forged = |kind: GarbageKind| kind.is_forged() || kind == GarbageKind::TwoDifferentUpdates;
    let kept = part.garbage.is_some_and(is_forged).then(|| Arc::new(update.clone()));
    actor.state.send_modify(|state| (state.newest.update, state.newest.trained_as) = (kept, part.garbage));
    update
}
