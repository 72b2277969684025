//! A file which says that this disk has every model that its node ever promised to keep.
//!
//! The log's claim about a disk does not say that. A wiped replica has such a claim as soon as its log has caught up, which
//! may be long before it has its models again. The mark does not say it alone either, since an old copy of the disk has
//! one too. So each start takes the mark away before the log runs, and only the two together count.

use std::io;
use std::sync::OnceLock;

use tracing::warn;
use wardround_disk::Disk;
use wardround_net::blocking;

const NAME: &str = "stocked";

pub struct StockMark {
    disk: Disk,
    was_there: OnceLock<bool>,
}

impl StockMark {
    pub fn in_folder(disk: Disk) -> Self {
        Self { disk, was_there: OnceLock::new() }
    }

    /// Blocks until the mark is durably gone. Once it has succeeded, it does nothing.
    pub fn take(&self) -> io::Result<()> {
        if self.was_there.get().is_none() {
            let was_there = self.disk.list()?.iter().any(|name| name == NAME);
            if was_there {
                self.disk.remove(NAME)?;
                self.disk.sync_dir()?;
            }
            _ = self.was_there.set(was_there);
        }
        Ok(())
    }

    /// Whether this start has taken one away.
    pub fn was_there(&self) -> bool {
        self.was_there.get() == Some(&true)
    }

    pub async fn put(&self) {
        let disk = self.disk.clone();
        if let Err(error) = blocking(move || disk.create(NAME).and_then(|_| disk.sync_dir())).await {
            warn!("the next start will copy every model before it votes: {error}");
        }
    }
}
