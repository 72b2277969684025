//! What an agent needs of the machine that it runs on.

use std::path::PathBuf;

use anyhow::Result;
use wardround_client::Node;
use wardround_client::failover::Link;
use wardround_trainer::Trainer;

use super::recipe::Recipe;

/// Starts trainers, and makes the links to the nodes.
pub trait Host: Send + Sync + 'static {
    type Trainer: Trainer;
    type Link: Link;

    /// Fails if this trainer could not be started. Any signed code must have been unpacked.
    fn check(&self, recipe: &Recipe) -> impl Future<Output = Result<()>> + Send;

    fn start(&self, recipe: &Recipe) -> Result<Started<Self::Trainer>>;

    /// Ends a trainer between two tasks. With `lets_it_return` it may first finish what it does after submitting.
    fn stop(&self, trainer: Self::Trainer, lets_it_return: bool) -> impl Future<Output = ()> + Send;

    fn link(&self, node: Node) -> Self::Link;
}

pub struct Started<T> {
    pub trainer: T,
    /// The folders that it cannot reach, or `None` if it is not confined.
    pub hidden: Option<Vec<PathBuf>>,
}
