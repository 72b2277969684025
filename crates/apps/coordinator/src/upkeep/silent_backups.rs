//! Frees the versions that a killed backup held, in a cluster which logs nothing else.

use std::sync::Arc;

use tokio::time::sleep;
use wardround_ledger::Command;

use crate::log::Log;

/// The ledger has no clock, so it ends such a backup only at an entry. Any entry will do.
pub async fn run(log: Arc<Log>) {
    loop {
        sleep(log.timing.give_up()).await;
        let is_due = log.ledger().studies().iter().any(|study| study.versions().has_silent_backup(log.now()));
        if is_due && log.raft_status().borrow().is_leader {
            _ = log.propose(Command::Checkpoint).await;
        }
    }
}
