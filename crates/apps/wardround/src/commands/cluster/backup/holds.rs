//! Tells the cluster for how long a run needs the versions that its snapshot lists, and how the run has ended.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use wardround_client::Client;
use wardround_coordinator::backup::Snapshot;
use wardround_protocol::{BACKUP_LEASE, Operation};

use crate::session::Session;

#[derive(Default)]
pub struct Holds {
    /// The ids of the requests for a snapshot. Each may have begun a hold, even if it failed.
    ids: RefCell<Vec<u64>>,
    has_progressed: Cell<bool>,
    /// The report of a whole backup, until the cluster has it.
    finish: RefCell<Option<Operation>>,
}

impl Holds {
    pub fn new_id(&self) -> u64 {
        *self.ids.borrow_mut().push_mut(rand::random())
    }

    pub fn note_progress(&self) {
        self.has_progressed.set(true);
    }

    pub fn note_whole(&self, snapshot: &Snapshot) {
        let (taken_at, audit_lines) = (snapshot.taken_at(), snapshot.audit_lines());
        self.finish.replace(Some(Operation::FinishBackup { taken_at, audit_lines }));
    }

    /// Keeps the latest hold from lapsing while the run gets further, so that one which hangs holds up no rule for deleting.
    /// If the hold lapses and a version is deleted, the run takes another snapshot.
    pub async fn prolong(&self, client: &Client) -> Infallible {
        loop {
            sleep(BACKUP_LEASE / 5).await;
            let latest = self.ids.borrow().last().copied();
            if let Some(id) = latest.filter(|_| self.has_progressed.take()) {
                _ = client.operate(&Operation::ProlongBackup(id)).await;
            }
        }
    }

    /// Ends the holds, and reports a whole backup. It does not wait for a cluster that is down, since the holds lapse by
    /// themselves. A later call tells what this one could not.
    pub async fn report(&self, session: &Session) -> Result<()> {
        let (ids, finish) = (self.ids.borrow().clone(), self.finish.borrow().clone());
        if ids.is_empty() && finish.is_none() {
            return Ok(());
        }
        let client = session.client()?.with_timeout(Duration::ZERO);
        if let Some(finish) = finish {
            client.operate(&finish).await?;
            self.finish.take();
        }
        for id in ids.into_iter().rev() {
            client.operate(&Operation::EndBackup(id)).await?;
            self.ids.borrow_mut().pop();
        }
        Ok(())
    }
}
