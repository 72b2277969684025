//! Gives `redb` a file of the `Disk`, so that its writes are lost with the power like any others.

use redb::{BackendError, StorageBackend};
use wardround_disk::File;
use wardround_planted::{Bug, is_planted};

#[derive(Debug)]
pub(super) struct Backend(pub File);

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.len()?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_at(offset, out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.0.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if is_planted(Bug::LogNotSynced) {
            return Ok(());
        }
        Ok(self.0.sync()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_at(offset, data)?)
    }
}
