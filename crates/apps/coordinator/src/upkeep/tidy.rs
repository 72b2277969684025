//! Frees what a round no longer needs.

use std::sync::Arc;

use wardround_ledger::Ledger;
use wardround_protocol::Stage;

use crate::files::Files;
use crate::intake::Intake;
use crate::log::Log;

/// Erases a round's uploads when they can no longer count, and its shares when it ends.
pub async fn run(log: Arc<Log>, intake: Arc<Intake>, files: Files) {
    let mut cursors = log.machine.cursor();
    let mut round = 0;
    while cursors.changed().await.is_ok() {
        let cursor = *cursors.borrow_and_update();
        intake.staging.close_before(cursor);
        forget_earlier_versions(&log.ledger(), &files);
        if cursor.stage == Stage::Ended || cursor.round != round {
            log.replica.compact();
        }
        round = cursor.round;
    }
}

/// Drops earlier models from the cache. Uploads need the memory, and no new version is on its way while they come.
fn forget_earlier_versions(ledger: &Ledger, files: &Files) {
    if let Some(study) = ledger.study().filter(|_| ledger.cursor().stage == Stage::Upload) {
        let in_use = [Some(study.newest().hash), study.compact_step, study.optimizer_state];
        files.cache().keep_only(&in_use.into_iter().flatten().collect());
    }
}
