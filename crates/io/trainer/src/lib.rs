//! What the site agent knows of training: a [`Task`] goes in, and an update comes out.
//!
//! [`ChildTrainer`] runs a hospital's script as a child process, which can crash, hang or be cancelled while
//! the agent goes on holding shares. The child sees models and settings, and never a key. A [`Confinement`] keeps it
//! from fetching one for itself.

mod child;
mod confinement;
mod failure;
mod job;
mod link_key;
mod model_stream;
mod output;
mod process;
mod supervisor;
mod watchdog;
mod wire;

pub use child::ChildTrainer;
pub use confinement::{Confinement, Method};
pub use failure::Failure;
pub use supervisor::Timeouts;
pub use wardround_model::{Task, Trained};
pub use watchdog::Watchdog;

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
