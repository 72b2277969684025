//! From an invitation to an update: the download, and the trainer's turn.

mod compact;
mod download;
pub mod time_box;

use std::fmt::Display;
use std::time::Duration;

use tokio::time::Instant;
use tracing::{info, warn};
use wardround_model::{Layout, Model};
use wardround_protocol::{Invitation, Version, WithdrawalCause, Work};
use wardround_trainer::{Failure, Trainer};

use self::download::Download;
use self::time_box::TimeBox;
use crate::agent::network::link::Link;
use crate::agent::network::nodes::Nodes;
use crate::agent::stopped::Stopped;
use crate::machine::{Input, Masked, TrainJob};

/// The trainer, and the model that it was last given.
pub struct Bench<T> {
    pub trainer: T,
    download: Option<Download>,
    time_box: TimeBox,
}

impl<T: Trainer> Bench<T> {
    pub fn new(trainer: T, time_box: TimeBox) -> Self {
        Self { trainer, download: None, time_box }
    }

    pub async fn keep_up(&mut self, nodes: &Nodes<impl Link>, base: Version) -> Result<(), Stopped> {
        Download::step_to(base, &mut self.download, nodes).await
    }

    /// Dropping the future cancels the download or the training.
    pub async fn train(&mut self, nodes: &Nodes<impl Link>, job: TrainJob) -> Result<Input, Stopped> {
        let &Invitation { round, base, expected_training_ms, .. } = job.invitation();
        let invited = Instant::now();
        let bytes = match Download::of(base, &mut self.download) {
            Ok(download) => download.finish(nodes).await?,
            Err(_) => {
                let why = format!("a model of {} bytes does not fit in this machine's memory", base.bytes);
                return Ok(withdraw(round, WithdrawalCause::TrainerFailed, why));
            }
        };
        let model = match Model::parse(bytes) {
            Ok(model) => model,
            Err(why) => return Ok(withdraw(round, WithdrawalCause::CoordinatorMisbehaved, why)),
        };
        nodes.note_work(round, Work::Training);
        let layout = model.layout().clone();
        let time_left =
            self.time_box.time_left(Duration::from_millis(expected_training_ms), invited.elapsed());
        let limits = job.invitation().charter.body.limits.clone();
        let task = match job.into_task(model, time_left) {
            Ok(task) => task,
            Err(lie) => {
                let why = format!("the coordinator broke the protocol: {lie}. Tell the alliance");
                return Ok(withdraw(round, WithdrawalCause::CoordinatorMisbehaved, why));
            }
        };
        let trained = match self.trainer.train(task).await {
            Ok(trained) => trained,
            Err(failure) => return Ok(withdraw(round, cause_of(&failure), failure)),
        };
        // The encoding would refuse it too. Checked here, the withdrawal comes when that for a NaN would, and its time
        // does not depend on which tensor it was.
        Ok(match limits.check(&layout, &trained.update) {
            Ok(()) => Input::Trained { round, layout, trained },
            Err(beyond) => {
                withdraw(round, WithdrawalCause::OutOfRange, format!("{beyond}. {}", beyond.advice()))
            }
        })
    }
}

/// Tells the site's own operator what was done to its update, by tensor names and never by values.
pub fn report(masked: &Masked, layout: &Layout) {
    let clipped = match masked.report() {
        Ok(clipped) => clipped,
        Err(why) => return warn!("withdrawing from the round: {why}"),
    };
    if clipped.as_a_whole {
        info!("the update was longer than the study's clip_norm, and was scaled down to it");
    }
    if !clipped.outliers.is_empty() {
        let tensors = clipped.outliers.iter().filter_map(|&index| layout.tensors().get(index));
        let tensors: Vec<&str> = tensors.map(|tensor| tensor.name.as_str()).collect();
        info!(
            ?tensors,
            "these tensors were far larger than the other sites' have been, and were scaled down"
        );
    }
}

fn withdraw(round: u64, cause: WithdrawalCause, why: impl Display) -> Input {
    // `wardround dev` recognizes a failure by the field `cause`.
    warn!(round, ?cause, "withdrawing from the round: {why}");
    Input::Failed { round, cause }
}

fn cause_of(failure: &Failure) -> WithdrawalCause {
    match failure {
        Failure::WrongShape(_) => WithdrawalCause::WrongShape,
        Failure::NotFinite(_) => WithdrawalCause::OutOfRange,
        Failure::Exception(_) | Failure::Crashed(_) | Failure::Skipped => WithdrawalCause::TrainerFailed,
    }
}
