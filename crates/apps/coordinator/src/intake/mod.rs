//! Uploads, from their first byte to the batch that the log accepts: group commit for vectors.

pub mod accumulate;
pub mod batches;
pub mod draft;
pub mod replication;
pub mod scratch;
pub mod shapes;
pub mod slot;
pub mod staging;
pub mod standby;
pub mod standby_copier;
pub mod store;
pub mod words;

use std::io;
use std::sync::Arc;

use wardround_disk::Disk;
use wardround_protocol::Timing;

use self::batches::Batches;
use self::scratch::Scratch;
use self::shapes::Shapes;
use self::staging::Staging;
use self::store::Store;
use self::words::Pool;
use crate::budget::Budget;
use crate::throttle::Throttle;

pub struct Intake {
    pub staging: Staging,
    pub batches: Batches,
    pub store: Arc<Store>,
    pub pool: Pool,
    /// The folder for files that need not outlast the process.
    pub scratch: Disk,
    pub shapes: Shapes,
}

impl Intake {
    pub fn open(
        disk: &Disk,
        budget: Budget,
        throttle: Arc<Throttle>,
        shapes: Shapes,
        timing: Timing,
    ) -> io::Result<Self> {
        let (pool, batches, spills) = (Pool::new(budget), Batches::default(), disk.sub("scratch")?);
        let store = Arc::new(Store::open(disk.sub("batches")?, &pool, &batches)?);
        let scratch = spills.clone();
        let staging = Staging::new(pool.clone(), Scratch::new(spills), throttle, timing);
        Ok(Self { staging, batches, store, pool, scratch, shapes })
    }
}
