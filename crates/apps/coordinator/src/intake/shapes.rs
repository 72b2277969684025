//! Works out the length and layout of a round's uploads from the study's model, and remembers them.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_model::{Layout, Model};
use wardround_secagg::inquest::Shape;

use crate::files::Files;
use crate::machine::Machine;

pub struct Shapes {
    machine: Arc<Machine>,
    files: Files,
    /// The layout of a study's model, with the number of that study's first version.
    layout: Mutex<Option<(u64, Layout)>>,
    /// The shape of a round's uploads, with that round's number.
    shape: Mutex<Option<(u64, Shape)>>,
}

impl Shapes {
    pub fn new(machine: Arc<Machine>, files: Files) -> Self {
        Self { machine, files, layout: Mutex::default(), shape: Mutex::default() }
    }

    /// The shape of every upload and every sum of this round, which gives their length. It is an error if the round is not
    /// under way or has no cohort yet.
    pub async fn of_round(&self, round: u64) -> io::Result<Shape> {
        if let Some((_, shape)) = self.shape.lock().filter(|&(known, _)| known == round) {
            return Ok(shape);
        }
        let layout = self.layout().await?;
        let encoding = self
            .machine
            .ledger()
            .round()
            .filter(|open| open.number() == round)
            .and_then(|it| it.encoding(&layout));
        let shape =
            encoding.ok_or_else(|| io::Error::other(format!("round {round} takes no uploads")))?.shape();
        *self.shape.lock() = Some((round, shape));
        Ok(shape)
    }

    /// The layout of the study's model. All its versions have the same, so a node reads a model for it only once.
    async fn layout(&self) -> io::Result<Layout> {
        let versions = self.machine.ledger().study().map(|study| (study.first_version, study.newest()));
        let (study, newest) = versions.ok_or_else(|| io::Error::other("no study has started"))?;
        if let Some((_, layout)) = self.layout.lock().as_ref().filter(|(known, _)| *known == study) {
            return Ok(layout.clone());
        }
        let model = Model::parse(self.files.load(newest.hash).await?).map_err(io::Error::other)?;
        *self.layout.lock() = Some((study, model.layout().clone()));
        Ok(model.layout().clone())
    }
}
