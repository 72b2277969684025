//! Frees what a round no longer needs.

use std::sync::Arc;

use wardround_ledger::{Cursors, Ledger, Round};
use wardround_protocol::Stage;
use wardround_replica::Replica;

use crate::files::Files;
use crate::intake::Intake;
use crate::log::LogView;
use crate::machine::Machine;

/// Erases a round's uploads when they can no longer count, and its shares when it ends. While a round is open, it sets
/// memory aside for the round's sites.
pub async fn run(log: Arc<LogView>, replica: Replica<Machine>, intake: Arc<Intake>, files: Files) {
    let mut cursors = log.cursors();
    let mut before = Cursors::default();
    let mut _memory_for_sites;
    while cursors.changed().await.is_ok() {
        let now = cursors.borrow_and_update().clone();
        let invited = log.ledger().open_rounds().map(Round::invited).sum();
        _memory_for_sites = intake.pool.budget().claim_for_sites(invited);
        now.iter().for_each(|(study, cursor)| intake.staging.close_before(study, cursor));
        if now.open_rounds().all(|(_, stage)| stage > Stage::Upload) {
            // Unmasking needs several more buffers, which would otherwise come on top of staging's.
            intake.pool.drain();
        }
        forget_earlier_versions(&log.ledger(), &files);
        // A whole round may have passed between two looks, so any other round or an end calls for compaction.
        let rounds = |cursors: &Cursors| Vec::from_iter(cursors.open_rounds().map(|(round, _)| round));
        if now.open_rounds().next().is_none() || rounds(&now) != rounds(&before) {
            replica.compact();
        }
        before = now;
    }
}

/// Drops a study's earlier models from the cache while it takes uploads. Those need the memory, and no new version is
/// on its way while they come. A study that is no longer in use keeps nothing there.
fn forget_earlier_versions(ledger: &Ledger, files: &Files) {
    files.cache().retain(|study, hash| {
        // A study that this node has not heard of is being started.
        let Some(study) = ledger.studies().get(study) else { return true };
        if study.round().is_some_and(|round| round.stage() == Stage::Upload) {
            [Some(study.newest().hash), study.compact_step, study.optimizer_state].contains(&Some(hash))
        } else {
            ledger.studies().in_use().any(|in_use| in_use.digest == study.digest)
        }
    });
}
