//! Uploads, from their first byte to the batch that the log accepts: group commit for vectors.

pub mod batches;
pub mod custody;
pub mod fold;
pub mod scratch;
pub mod slot;
pub mod staging;
pub mod store;
pub mod words;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_disk::Disk;
use wardround_model::{Layout, Model};
use wardround_secagg::inquest::Shape;

use self::batches::Batches;
use self::scratch::Scratch;
use self::staging::Staging;
use self::store::Store;
use self::words::Pool;
use crate::budget::Budget;
use crate::node::Node;
use crate::throttle::Throttle;

pub struct Intake {
    pub staging: Staging,
    pub batches: Batches,
    pub store: Arc<Store>,
    pub pool: Pool,
    /// For files that need not outlast the process.
    pub scratch: PathBuf,
    /// The layout of a study's model, with the number of that study's first version.
    layout: Mutex<Option<(u64, Layout)>>,
    /// The shape of a round's uploads, with that round's number.
    shape: Mutex<Option<(u64, Shape)>>,
}

impl Intake {
    pub fn open(disk: &Disk, budget: Budget, throttle: Arc<Throttle>) -> io::Result<Self> {
        let (pool, batches, spills) = (Pool::new(budget), Batches::default(), disk.sub("scratch")?);
        let store = Arc::new(Store::open(disk.sub("batches")?, &pool, &batches)?);
        let scratch = spills.path().to_owned();
        let staging = Staging::new(pool.clone(), Scratch::new(spills), throttle);
        Ok(Self { staging, batches, store, pool, scratch, layout: Mutex::default(), shape: Mutex::default() })
    }
}

/// The shape of every upload and every sum of this round, which gives their length. It is an error if the round is not
/// under way or has no cohort yet.
pub async fn upload_shape(node: &Node, round: u64) -> io::Result<Shape> {
    if let Some((_, shape)) = node.intake.shape.lock().filter(|&(known, _)| known == round) {
        return Ok(shape);
    }
    let layout = layout(node).await?;
    let encoding =
        node.ledger().round().filter(|open| open.number() == round).and_then(|it| it.encoding(&layout));
    let shape = encoding.ok_or_else(|| io::Error::other(format!("round {round} takes no uploads")))?.shape();
    *node.intake.shape.lock() = Some((round, shape));
    Ok(shape)
}

/// The layout of the study's model. All its versions have the same, so a node reads a model for it only once.
async fn layout(node: &Node) -> io::Result<Layout> {
    let versions = node.ledger().study().map(|study| (study.first_version, study.newest()));
    let (study, newest) = versions.ok_or_else(|| io::Error::other("no study has started"))?;
    if let Some((_, layout)) = node.intake.layout.lock().as_ref().filter(|(known, _)| *known == study) {
        return Ok(layout.clone());
    }
    let model = Model::parse(node.files.load(newest.hash).await?).map_err(io::Error::other)?;
    *node.intake.layout.lock() = Some((study, model.layout().clone()));
    Ok(model.layout().clone())
}
