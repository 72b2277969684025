//! What the site agent knows of training: a [`Task`] goes in, and an update comes out.
//!
//! [`ChildTrainer`] runs a hospital's script as a child process, which can crash, hang or be cancelled while
//! the agent goes on holding shares. The child sees models and settings, and never a key. A [`Confinement`] keeps it
//! from fetching one for itself.

mod child;
mod confinement;
mod diagnosis;
mod failure;
mod job;
mod link_key;
mod model_stream;
mod output;
mod process;
mod shared_memory;
mod supervisor;
mod watchdog;
mod wire;

use std::time::Duration;

pub use child::ChildTrainer;
pub use confinement::{Confinement, Method};
pub use failure::Failure;
pub use supervisor::Timeouts;
pub use wardround_model::{Task, Trained};
pub use wardround_protocol::StartFailure;
pub use watchdog::Watchdog;

/// Turns a saved version into one site's update.
pub trait Trainer: Send + 'static {
    /// How many samples this site trains on. Waits until the trainer has connected for the first time.
    ///
    /// After a failure to start, calling again waits for the next attempt.
    fn samples(&mut self) -> impl Future<Output = Result<u64, Failure>> + Send;

    /// The cause of its failures to start, if it has never started and they show one.
    fn start_failure(&self) -> Option<StartFailure> {
        None
    }

    /// Whether it may have to wait for the trainers of other studies.
    fn takes_turns(&self) -> bool {
        false
    }

    /// Waits until this trainer may use the machine, which it may share with those of other studies. Keep the result while
    /// it trains.
    fn take_turn(&mut self) -> impl Future<Output = Turn> + Send {
        async { Turn::new((), Duration::ZERO) }
    }

    /// Trains once. Dropping the future cancels the work, and its result never reaches a later call.
    fn train(&mut self, task: Task) -> impl Future<Output = Result<Trained, Failure>> + Send;

    /// Says that the study is over, and waits a bounded time for the trainer to wind up.
    fn finish(&mut self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

/// A trainer's turn on the machine, which ends when this is dropped.
pub struct Turn {
    /// How long the trainer had to wait for it.
    pub waited: Duration,
    _guard: Box<dyn Send + Sync>,
}

impl Turn {
    pub fn new(guard: impl Send + Sync + 'static, waited: Duration) -> Self {
        Self { waited, _guard: Box::new(guard) }
    }
}
