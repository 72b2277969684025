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
use wardround_model::Model;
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
    /// Every upload's length in words and its shape, with the first version of the study that they were measured for.
    format: Mutex<Option<(u64, (usize, Shape))>>,
}

impl Intake {
    pub fn open(disk: &Disk, budget: Budget, throttle: Arc<Throttle>) -> io::Result<Self> {
        let (pool, batches, spills) = (Pool::new(budget), Batches::default(), disk.sub("scratch")?);
        let store = Arc::new(Store::open(disk.sub("batches")?, &pool, &batches)?);
        let scratch = spills.path().to_owned();
        let staging = Staging::new(pool.clone(), Scratch::new(spills), throttle);
        Ok(Self { staging, batches, store, pool, scratch, format: Mutex::default() })
    }
}

/// The length of every upload and every sum of the study.
pub async fn upload_words(node: &Node) -> io::Result<usize> {
    Ok(upload_format(node).await?.0)
}

async fn upload_format(node: &Node) -> io::Result<(usize, Shape)> {
    let versions = node.ledger().study().map(|study| (study.first_version, study.newest()));
    let (study, newest) = versions.ok_or_else(|| io::Error::other("no study has started"))?;
    if let Some((_, format)) = node.intake.format.lock().filter(|&(measured, _)| measured == study) {
        return Ok(format);
    }
    let model = Model::parse(node.files.load(newest.hash).await?).map_err(io::Error::other)?;
    Ok(node
        .intake
        .format
        .lock()
        .insert((study, (model.layout().upload_words(), model.layout().upload_shape())))
        .1)
}
