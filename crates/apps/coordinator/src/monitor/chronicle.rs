//! Turns new audit lines into log lines and counts.
//!
//! Every node thus tells of every round, tells only what is committed, and can tell nothing that an auditor could
//! not read. It starts once the node has caught up, so a restart does not repeat history.

use std::time::Duration;

use tokio::time::sleep;
use tracing::{info, warn};
use wardround_identity::{Name, Time};
use wardround_protocol::{Event, Line};

use super::metrics::{Tallies, name_of};
use crate::lifecycle::Lifecycle;
use crate::log::Log;

/// Lines are taken in bulk, so that a round's thousands of entries do not each cost a read.
const INTERVAL: Duration = Duration::from_millis(200);
const PAGE_BYTES: usize = 256 << 10;

pub async fn follow(log: &Log, lifecycle: &Lifecycle, tallies: &Tallies) {
    let (mut next, mut began) = starting_point(log, lifecycle).await;
    loop {
        let until = log.ledger().audit_frontier().size();
        let page = log.machine.read_audit(move |store| store.lines(next, until, PAGE_BYTES));
        let page = if next < until { page.await.unwrap_or_default() } else { Vec::new() };
        for line in page.split_inclusive(|&byte| byte == b'\n') {
            next += 1;
            if let Ok(line) = serde_json::from_slice(line) {
                tell(line, &mut began, tallies);
            }
        }
        if page.is_empty() || next >= until {
            sleep(INTERVAL).await;
        }
    }
}

/// The first line to tell of, and when the round under way began.
async fn starting_point(log: &Log, lifecycle: &Lifecycle) -> (u64, Time) {
    let mut changes = log.machine.changes();
    loop {
        let point = {
            let ledger = log.ledger();
            (
                ledger.audit_frontier().size(),
                ledger.open_rounds().next().map_or(log.now(), |round| round.began()),
            )
        };
        tokio::select! {
            _ = changes.changed() => {}
            () = lifecycle.until_caught_up() => {}
        }
        if lifecycle.is_caught_up() {
            return point;
        }
    }
}

fn tell(Line { seq, at, study, event }: Line, began: &mut Time, tallies: &Tallies) {
    let study = study.as_ref().map(Name::as_str);
    let seconds = at.since(*began).as_secs_f64();
    match event {
        Event::Invited { .. } => *began = at,
        Event::Accepted { .. } => _ = tallies.accepted.inc(),
        Event::Refused { reason, count, .. } => tallies.refusals.add(&reason, count),
        Event::Withdrew { cause, .. } => tallies.withdrawals.add(&cause, 1),
        Event::Saved { round, version, hash, sites, .. } => {
            tallies.note_saved(seconds, sites.len());
            info!(seq, study, round, version, sites = sites.len(), seconds, %hash, "saved a version");
        }
        Event::Aborted { round, reason } => {
            tallies.aborts.add(&reason, 1);
            warn!(seq, study, round, reason = name_of(&reason), seconds, "aborted a round");
        }
        Event::InquestOpened { round, cause } => {
            tallies.inquests.add(&cause, 1);
            info!(seq, study, round, cause = name_of(&cause), "opened an inquest");
        }
        Event::Convicted { site, conviction } => {
            warn!(seq, study, round = conviction.round, %site, "convicted a site")
        }
        Event::RetryDeadlinePassed { sites } => {
            warn!(
                seq,
                study,
                ?sites,
                "the retry rule no longer protects these sites, since its deadline has passed"
            )
        }
        Event::StudyFinished { version } => info!(seq, study, version, "finished the study"),
        Event::StudyStarted { .. } | Event::Resumed { .. } | Event::RetryAllowed { .. } => {
            tallies.restart_wait()
        }
        _ => {}
    }
}
