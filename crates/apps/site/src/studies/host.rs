//! What an agent needs of the machine that it runs on.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use wardround_client::Node;
use wardround_client::failover::Link;
use wardround_disk::Disk;
use wardround_identity::{Kit, Name};
use wardround_trainer::Trainer;

use super::recipe::Recipe;
use crate::agent::Storage;

/// Starts trainers, and makes the links to the nodes.
pub trait Host: Send + Sync + 'static {
    type Trainer: Trainer;
    type Link: Link;

    /// Fails if this trainer could not be started. Any signed code must have been unpacked.
    fn check(&self, recipe: &Recipe) -> impl Future<Output = Result<()>> + Send;

    fn start(&self, recipe: &Recipe) -> Result<Started<Self::Trainer>>;

    /// Ends a trainer between two tasks. With `lets_it_return` it may first finish what it does after submitting.
    fn stop(&self, trainer: Self::Trainer, lets_it_return: bool) -> impl Future<Output = ()> + Send;

    /// `study` is `None` for the requests that concern the whole hospital.
    fn link(&self, node: Node, study: Option<&Name>) -> Self::Link;

    fn load_kit(&self, folder: &Path, _study: Option<&Name>) -> Result<Kit> {
        Ok(Kit::load(folder)?)
    }

    /// Opens the folder in which a study's agent is to work.
    fn open_state(&self, folder: &Path) -> io::Result<(Disk, Storage)> {
        Ok((Disk::open(folder)?, Storage::default()))
    }

    /// Hears that the work for one of all studies has failed, and will be tried again.
    fn note_failure(&self, _study: &Name, _error: &anyhow::Error) {}
}

pub struct Started<T> {
    pub trainer: T,
    /// The folders that it cannot reach, or `None` if it is not confined.
    pub hidden: Option<Vec<PathBuf>>,
}
