//! Tells the cluster for how long a run needs the versions that its snapshot lists.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use wardround_client::Client;
use wardround_protocol::{BACKUP_LEASE, Operation};

use crate::session::Session;

/// The ids of this run's requests for a snapshot. Each may have begun a hold, even if it failed.
#[derive(Default)]
pub struct Holds(RefCell<Vec<u64>>);

impl Holds {
    pub fn new_id(&self) -> u64 {
        *self.0.borrow_mut().push_mut(rand::random())
    }

    /// Keeps the latest from lapsing. If that fails and a version is deleted, the run takes another snapshot.
    pub async fn prolong(&self, client: &Client) -> Infallible {
        loop {
            sleep(BACKUP_LEASE / 5).await;
            let latest = self.0.borrow().last().copied();
            if let Some(id) = latest {
                _ = client.operate(&Operation::ProlongBackup(id)).await;
            }
        }
    }

    /// It does not wait for a cluster that is down, since the holds lapse by themselves.
    pub async fn end(self, session: &Session) -> Result<()> {
        let client = session.client()?.with_timeout(Duration::ZERO);
        for id in self.0.into_inner().into_iter().rev() {
            client.operate(&Operation::EndBackup(id)).await?;
        }
        Ok(())
    }
}
