//! Works out the length and layout of a round's uploads from the study's model, and remembers them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::Digest;
use wardround_model::{Layout, Model};
use wardround_protocol::RoundId;
use wardround_secagg::inquest::Shape;

use crate::files::Files;
use crate::machine::Machine;

pub struct Shapes {
    machine: Arc<Machine>,
    files: Files,
    /// The layout of each study's model.
    layouts: Mutex<BTreeMap<Digest, Layout>>,
    /// The number of each study's latest round, with the shape of that round's uploads.
    shapes: Mutex<BTreeMap<Digest, (u64, Shape)>>,
}

impl Shapes {
    pub fn new(machine: Arc<Machine>, files: Files) -> Self {
        Self { machine, files, layouts: Mutex::default(), shapes: Mutex::default() }
    }

    /// The shape of every upload and every sum of this round, which gives their length. It is an error if the round is not
    /// under way or has no cohort yet.
    pub async fn of_round(&self, round: RoundId) -> io::Result<Shape> {
        if let Some(&(_, shape)) =
            self.shapes.lock().get(&round.study).filter(|(known, _)| *known == round.number)
        {
            return Ok(shape);
        }
        let layout = self.layout(round.study).await?;
        let encoding = self.machine.ledger().open_round(round).and_then(|it| it.encoding(&layout));
        let shape = encoding
            .ok_or_else(|| io::Error::other(format!("round {} takes no uploads", round.number)))?
            .shape();
        self.shapes.lock().insert(round.study, (round.number, shape));
        Ok(shape)
    }

    /// The layout of the study's model. All its versions have the same, so a node reads a model for it only once.
    async fn layout(&self, study: Digest) -> io::Result<Layout> {
        let newest = self.machine.ledger().studies().get(study).map(|study| study.newest());
        let newest = newest.ok_or_else(|| io::Error::other("the study has not started"))?;
        if let Some(layout) = self.layouts.lock().get(&study) {
            return Ok(layout.clone());
        }
        let model = Model::parse(self.files.load(study, newest.hash).await?).map_err(io::Error::other)?;
        self.layouts.lock().insert(study, model.layout().clone());
        Ok(model.layout().clone())
    }
}
