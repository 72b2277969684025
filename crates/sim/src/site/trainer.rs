//! A trainer that sleeps for its drawn time, and hands in its drawn update.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use super::actor::Actor;
use crate::record::Fact;
use crate::world::seconds;

pub struct Sleeper(pub Arc<Actor>);

/// About what making an update takes. It is made in the last of the sleep, so that it neither adds to the training
/// time nor is made for a straggler that will be cancelled.
const MAKING_ONE_VALUE: Duration = Duration::from_nanos(3);

impl Trainer for Sleeper {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(self.0.host.world.samples(self.0.site))
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        let Task { version, round, model, time_left, spare_words, .. } = task;
        let (actor, training) = (self.0.clone(), seconds(self.0.state.borrow().part.training_s));
        let stop = time_left.filter(|_| actor.host.world.scenario.training.interruptible);
        let training = stop.map_or(training, |stop| stop.min(training));
        let (done, making) =
            (Instant::now() + training, MAKING_ONE_VALUE * model.layout().parameters() as u32);
        drop(model);
        sleep_until(done - making.min(training)).await;
        let make =
            move || actor.host.updates.of(&actor.host.world, actor.site, version + 1).whole(spare_words);
        let update = tokio::task::spawn_blocking(make).await.map_err(|_| Failure::Skipped)?;
        sleep_until(done).await;
        self.0.host.recorder.note(Fact::Trained { site: self.0.name.clone(), round });
        Ok(Trained { update, evaluation: None })
    }
}
