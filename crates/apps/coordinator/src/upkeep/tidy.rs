//! Frees what a round no longer needs.

use std::sync::Arc;

use wardround_ledger::{Cursors, Round};
use wardround_replica::Replica;

use crate::intake::Intake;
use crate::log::LogView;
use crate::log::machine::Machine;
use crate::unmask::Parts;

/// Erases a round's uploads when they can no longer count, and its shares when it ends. While a round is open, it sets
/// memory aside for the round's sites.
pub async fn run(log: Arc<LogView>, replica: Replica<Machine>, intake: Arc<Intake>, parts: Arc<Parts>) {
    let mut cursors = log.cursors();
    let mut before = Cursors::default();
    let mut _memory_for_sites;
    while cursors.changed().await.is_ok() {
        let now = cursors.borrow_and_update().clone();
        let invited = log.ledger().open_rounds().map(Round::invited).sum();
        _memory_for_sites = intake.staging.rooms.budget.claim_for_sites(invited);
        now.iter().for_each(|(study, cursor)| intake.staging.close_before(study, cursor));
        intake.relays.forget_ended(&now);
        forget_sums_and_steps(&log, &parts);
        // A whole round may have passed between two looks, so any other round or an end calls for compaction.
        let rounds = |cursors: &Cursors| Vec::from_iter(cursors.open_rounds().map(|(round, _)| round));
        if now.open_rounds().next().is_none() || rounds(&now) != rounds(&before) {
            replica.compact();
        }
        before = now;
    }
}

/// Drops the sums of rounds that have ended, and every compact step but the newest of each study that is in use.
fn forget_sums_and_steps(log: &LogView, parts: &Parts) {
    let (steps, cursors) = {
        let ledger = log.ledger();
        (
            Vec::from_iter(ledger.studies().in_use().filter_map(|study| study.versions().compact_step())),
            ledger.studies().cursors(),
        )
    };
    parts.forget_ended(&cursors);
    parts.node.files.forget_steps(&steps, &cursors);
}
