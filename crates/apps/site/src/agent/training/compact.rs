//! Fetches and applies a compact step, which turns one version into the next for about half the bytes of a file.

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::sync::watch;
use wardround_client::Error;
use wardround_client::failover::{Activity, Link, Nodes, Outcome, Route};
use wardround_identity::Digest;
use wardround_model::{Model, TensorTerms};
use wardround_net::blocking;
use wardround_protocol::{ModelQuery, Version};

use crate::agent::stopped::Stopped;

/// The step that leads to one version from the version before it.
pub struct Step {
    pub to: Version,
    so_far: Vec<u8>,
    has_ended: bool,
}

/// The rough share of a download that has come, from 0 to 1.
pub type Progress = watch::Sender<f64>;

impl Step {
    pub fn to(version: Version) -> Self {
        Self { to: version, so_far: Vec::new(), has_ended: false }
    }

    /// Whether a node has sent all of it, or has said that it has none.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn is_empty(&self) -> bool {
        self.so_far.is_empty()
    }

    pub async fn finish(&mut self, nodes: &Nodes<impl Link>, progress: &Progress) -> Result<(), Stopped> {
        let mut route = Route::new(nodes);
        while !self.has_ended {
            let outcome = route.attempt(|link, activity| self.resume(link, activity, progress)).await?;
            self.has_ended = !matches!(outcome, Outcome::Again);
        }
        Ok(())
    }

    /// The file of the last step's version, if the steps lead from `parent` to its hash.
    pub async fn apply_all(parent: Bytes, steps: Vec<Self>, tensors: TensorTerms) -> Option<Bytes> {
        blocking(move || {
            let hash = steps.last()?.to.hash;
            let apply = |file, step: Self| {
                tensors.averaged(Model::parse(file).ok()?).after_compact_step(&step.so_far)
            };
            steps.into_iter().try_fold(parent, apply).filter(|file| Digest::of(file) == hash)
        })
        .await
    }

    /// An error means that it can be resumed.
    async fn resume(
        &mut self,
        link: &impl Link,
        activity: Activity,
        progress: &Progress,
    ) -> Result<(), Error> {
        let query = ModelQuery { version: self.to.number, offset: self.so_far.len() as u64, compact: true };
        let mut pieces = match link.model(query).await {
            Err(Error::Rejected(_)) => return Ok(()),
            pieces => pieces?,
        };
        // No step is as long as its version's file. Room that is never written takes no memory.
        let most_bytes = self.to.bytes as usize;
        if self.so_far.try_reserve_exact(most_bytes - self.so_far.len()).is_err() {
            return Ok(());
        }
        while let Some(piece) = pieces.try_next().await? {
            if self.so_far.len() + piece.len() > most_bytes {
                break;
            }
            self.so_far.extend_from_slice(&piece);
            activity.reached(self.so_far.len() as u64);
            progress.send_replace(2.0 * self.so_far.len() as f64 / most_bytes as f64);
        }
        Ok(())
    }
}
