//! Works out the format of a round's uploads from the study's model, and remembers it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::Digest;
use wardround_model::Layout;
use wardround_protocol::{RoundId, UploadFormat};

use crate::log::machine::Machine;
use crate::store::files::Files;

pub struct Formats {
    pub(super) machine: Arc<Machine>,
    files: Files,
    /// The layout of each study's model.
    layouts: Mutex<BTreeMap<Digest, Layout>>,
    /// The number of each study's latest round, with the format of that round's uploads.
    formats: Mutex<BTreeMap<Digest, (u64, Arc<UploadFormat>)>>,
}

impl Formats {
    pub fn new(machine: Arc<Machine>, files: Files) -> Self {
        Self { machine, files, layouts: Mutex::default(), formats: Mutex::default() }
    }

    /// The format of every upload and every sum of this round. It is an error if the round is not under way or has no
    /// cohort yet. The seal of a noised round completes its format, so ask again after the seal to read a sum.
    pub async fn of_round(&self, round: RoundId) -> io::Result<Arc<UploadFormat>> {
        if let Some((_, format)) = self
            .formats
            .lock()
            .get(&round.study)
            .filter(|(known, format)| *known == round.number && !format.lacks_side())
        {
            return Ok(format.clone());
        }
        let layout = self.layout(round.study).await?;
        let format = self.machine.ledger().open_round(round).and_then(|it| it.format(&layout));
        let format = Arc::new(
            format.ok_or_else(|| io::Error::other(format!("round {} takes no uploads", round.number)))?,
        );
        self.formats.lock().insert(round.study, (round.number, format.clone()));
        Ok(format)
    }

    /// The layout of the study's model. All its versions have the same, so a node reads a model for it only once.
    pub async fn layout(&self, study: Digest) -> io::Result<Layout> {
        let newest = self.machine.ledger().studies().get(study).map(|study| study.newest());
        let newest = newest.ok_or_else(|| io::Error::other("the study has not started"))?;
        if let Some(layout) = self.layouts.lock().get(&study) {
            return Ok(layout.clone());
        }
        let layout = self.files.model(newest.hash).await?.1.layout().clone();
        self.layouts.lock().insert(study, layout.clone());
        Ok(layout)
    }
}
