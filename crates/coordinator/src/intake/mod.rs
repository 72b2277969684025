//! Uploads, from their first byte to the batch that the log accepts: group commit for vectors.

pub mod batches;
pub mod custody;
pub mod fold;
pub mod slot;
pub mod staging;
pub mod words;

use std::io;
use std::path::PathBuf;

use tokio::sync::OnceCell;
use wardround_model::Model;

use self::batches::Batches;
use self::staging::Staging;
use self::words::Pool;
use crate::node::Node;

pub struct Intake {
    pub staging: Staging,
    pub batches: Batches,
    pub pool: Pool,
    /// For files that need not outlast the process.
    pub scratch: PathBuf,
    upload_words: OnceCell<usize>,
}

impl Intake {
    pub fn new(scratch: PathBuf) -> Self {
        let pool = Pool::default();
        let staging = Staging::new(pool.clone(), scratch.clone());
        Self { staging, batches: Batches::default(), pool, scratch, upload_words: OnceCell::new() }
    }
}

/// The length of every upload and every sum of the study.
pub async fn upload_words(node: &Node) -> io::Result<usize> {
    let measure = || async {
        let newest = node.ledger().study().map(|study| study.newest().hash);
        let model = node.files.load(newest.ok_or_else(|| io::Error::other("no study has started"))?).await?;
        Ok(Model::parse(model).map_err(io::Error::other)?.layout().upload_words())
    };
    node.intake.upload_words.get_or_try_init(measure).await.copied()
}
