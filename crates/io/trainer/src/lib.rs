//! What the site agent knows of training: a [`Task`] goes in, and an update comes out.
//!
//! [`ChildTrainer`] runs a hospital's script as a child process, which can crash, hang or be cancelled while
//! the agent goes on holding shares. The child sees models and settings, and never a key.

mod child;
mod failure;
mod job;
mod process;
mod supervisor;
mod wire;

use std::time::Duration;

use wardround_model::{Evaluation, Model};

pub use child::ChildTrainer;
pub use failure::Failure;
pub use supervisor::Patience;

/// Turns a saved version into one site's update.
pub trait Trainer: Send + 'static {
    /// How many samples this site trains on. Waits until the trainer has connected for the first time.
    ///
    /// After a failure to start, calling again waits for the next attempt.
    fn samples(&mut self) -> impl Future<Output = Result<u64, Failure>> + Send;

    /// Trains once. Dropping the future cancels the work, and its result never reaches a later call.
    fn train(&mut self, task: Task) -> impl Future<Output = Result<Trained, Failure>> + Send;

    /// Says that the study is over, and waits a bounded time for the trainer to wind up.
    fn finish(&mut self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

/// One round's work.
pub struct Task {
    /// The name of the study.
    pub study: String,
    /// The version that `model` is.
    pub version: u64,
    pub round: u64,
    pub model: Model,
    /// The study's settings for trainers, as a JSON object.
    pub settings_json: String,
    /// What is left of the round's time box, counted from the call to [`Trainer::train`]. See [`Task::time_allowed`].
    pub time_left: Option<Duration>,
    /// The charter's least training time, counted from the moment at which the trainer starts on the task.
    pub least_time: Duration,
    /// Capacity to leave after the update, so that it can be encoded without being copied.
    pub spare_words: usize,
}

impl Task {
    /// How long a trainer may take that starts after the task has `waited` for it. `None` if the round sets no time.
    ///
    /// A coordinator can cause that wait, by keeping the trainer busy with a round that it then aborts.
    pub fn time_allowed(&self, waited: Duration) -> Option<Duration> {
        self.time_left.map(|left| left.saturating_sub(waited).max(self.least_time))
    }
}

/// One site's result, still unmasked. It has no `Debug`, so it cannot end up in a log.
pub struct Trained {
    /// New weights minus old, in layout order. Every value is finite.
    pub update: Vec<f32>,
    /// How the task's model, before training, did on this site's records.
    pub evaluation: Option<Evaluation>,
}
