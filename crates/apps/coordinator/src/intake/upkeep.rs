//! Erases what no round needs any more, and tells the log which batches are on this node's disk.
//!
//! Some batches may have been copied or lost since they were accepted. So once the round is closed, each node says which it
//! has now. The log seals the round when all are on enough disks.

use std::sync::Arc;

use tokio::time::sleep;
use wardround_identity::Digest;
use wardround_ledger::Command;
use wardround_protocol::Stage;

use crate::log::{Log, LogView};
use crate::resources::signals::StudySignals;
use crate::store::batches::BatchStore;

pub async fn run(log: Arc<Log>, store: Arc<BatchStore>) {
    let tell = log.signals().for_each_study(|signals| tell_the_log(signals, log.clone(), store.clone()));
    tokio::join!(
        store.erase(),
        store.check_inherited(),
        sweep_loose(&log, &store),
        sweep_batches(&log, &store),
        tell
    );
}

/// The batches of a closed round that this node has, and that the log does not know to be on this node's disk.
pub fn unstored(log: &LogView, study: Digest, store: &BatchStore) -> Vec<Digest> {
    let ledger = log.ledger();
    let Some(round) = ledger.round_of(study).filter(|round| round.is_closed()) else { return Vec::new() };
    let untold = round.batches().filter(|(_, kept)| !kept.stored_by.contains(&log.boot_id));
    untold.map(|(id, _)| *id).filter(|id| store.batch(id).is_some()).collect()
}

/// A peer may finish a copy after its round has ended.
async fn sweep_batches(log: &LogView, store: &BatchStore) {
    let mut held = store.changes();
    while held.changed().await.is_ok() {
        store.sweep_batches(&log.ledger());
    }
}

async fn sweep_loose(log: &LogView, store: &BatchStore) {
    let mut cursors = log.cursors();
    loop {
        store.until_any_is_loose().await;
        tokio::select! {
            () = sleep(log.timing.suspicion()) => {}
            Ok(()) = cursors.changed() => {}
        }
        store.sweep_loose(&log.ledger());
    }
}

async fn tell_the_log(signals: Arc<StudySignals>, log: Arc<Log>, store: Arc<BatchStore>) {
    let (study, mut keeping, mut held) = (signals.study, signals.keeping(), store.changes());
    let mut milestones = signals.milestones();
    let is_checked =
        |id: &Digest| store.batch(id).is_some_and(|it| !it.spool.is_inherited() && it.spool.is_whole());
    let untold = || Vec::from_iter(unstored(&log, study, &store).into_iter().filter(is_checked));
    loop {
        let batches = untold();
        if !batches.is_empty() {
            // If this does not reach the log, the batches are still untold at the next look.
            _ = log.propose(Command::Stored { study, storing_node: log.boot_id, batches }).await;
        }
        let must_retry = !untold().is_empty();
        // Every study has this task, and most have no round at all.
        let has_round = milestones.borrow_and_update().cursor.stage != Stage::Ended;
        tokio::select! {
            _ = keeping.changed() => {}
            _ = milestones.changed(), if !has_round => {}
            _ = held.changed(), if has_round => {}
            () = sleep(log.timing.retry_pause()), if must_retry => {}
        }
    }
}
