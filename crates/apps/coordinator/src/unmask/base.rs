//! What a round's next version is made from, besides its sum.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::Digest;
use wardround_model::{Header, Optimizer, Parent, ServerStep, StepError};
use wardround_plan::Tensors;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Charter, RoundId, Version};

use super::{RangeUnmasker, Setback};
use crate::store::files::ModelFile;

/// The version that the sites trained on and its optimizer's state, open on this node's disk.
pub struct Base {
    pub version: Version,
    pub state_hash: Option<Digest>,
    pub step: ServerStep,
    pub(super) model: ModelFile,
    pub(super) state: Option<ModelFile>,
}

/// The base's weights. A reader that has failed is dropped.
struct Weights<'a>(&'a Header, Mutex<Option<ModelFile>>);

impl RangeUnmasker {
    /// Waits until this round is under way. A file that this node lacks is fetched first.
    pub async fn base_of(&self, round: RoundId) -> Result<Arc<Base>, Setback> {
        let (mut version, state, optimizer, charter, is_scoring) = self
            .until(round, |it| {
                Some((
                    it.newest(),
                    it.versions().optimizer_state(),
                    it.optimizer(),
                    it.charter.body.clone(),
                    it.is_scoring(),
                ))
            })
            .await;
        if is_planted(Bug::StaleBase) {
            version.hash = charter.first_model;
        }
        // A scoring round steps no tensor, so it has no use for the optimizer's state.
        self.open_base(&charter, version, state.filter(|_| !is_scoring), optimizer, is_scoring).await
    }

    /// The same for a round that may have ended.
    pub(super) async fn open_base(
        &self,
        charter: &Charter,
        version: Version,
        state_hash: Option<Digest>,
        optimizer: Optimizer,
        is_scoring: bool,
    ) -> Result<Arc<Base>, Setback> {
        let (model, header) = self.files.model(version.hash).await?;
        let state = match state_hash {
            Some(hash) => Some(self.files.reader(hash).await?),
            None => None,
        };
        let header = if charter.is_v1() { header.with_numbered_variances() } else { header };
        let header = if is_scoring { header.only(|_| false) } else { charter.tensors.stepped_header(header) };
        let step = ServerStep::new(optimizer, header, state.as_ref().map(ModelFile::len))?
            .after_version(version.number);
        Ok(Arc::new(Base { version, state_hash, step, model, state }))
    }
}

impl Base {
    pub fn parent(&self) -> Parent<ModelFile> {
        Parent { model: self.model.clone(), state: self.state.clone() }
    }

    /// Lets `work` read the averaged tensors. It blocks, and fails if any read did.
    pub fn with_weights<T>(&self, work: impl FnOnce(&dyn Tensors) -> T) -> io::Result<T> {
        let weights = Weights(self.step.averaged(), Some(self.model.clone()).into());
        let done = work(&weights);
        weights.1.into_inner().map(|_| done).ok_or_else(|| io::Error::other(StepError::Unreadable))
    }
}

impl Tensors for Weights<'_> {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        self.1.lock().take_if(|file| self.0.read_values(file, tensor, first, values).is_err());
    }
}
