//! Turns new audit lines into log lines and counts.
//!
//! Every node thus tells of every round, tells only what is committed, and can tell nothing that an auditor could
//! not read. It starts once the node has caught up, so a restart does not repeat history.

use std::collections::BTreeMap;

use tokio::time::sleep;
use tracing::{error, info, warn};
use wardround_audit::Logged;
use wardround_identity::{Name, Time};
use wardround_protocol::{Event, Line};

use super::metrics::{Tallies, name_of};
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::log::machine::Machine;

const PAGE_BYTES: usize = 256 << 10;

pub async fn follow(log: &LogView, machine: &Machine, lifecycle: &Lifecycle, tallies: &Tallies) {
    let (mut next, mut began) = starting_point(log, lifecycle).await;
    loop {
        let until = log.ledger().audit_frontier().size();
        let page = machine.read_audit(move |store| store.lines(next, until, PAGE_BYTES));
        let page = if next < until { page.await.unwrap_or_default() } else { Vec::new() };
        for line in page.split_inclusive(|&byte| byte == b'\n') {
            next += 1;
            if let Some(line) = Logged::line(line) {
                tell(line, &mut began, tallies);
            }
        }
        if page.is_empty() || next >= until {
            machine.until_audit_has(next + 1).await;
            // Lines are taken in bulk, so that a round's thousands of entries do not each cost a read.
            sleep(log.timing.report_interval()).await;
        }
    }
}

/// The first line to tell of, and when each study's round under way began.
async fn starting_point(log: &LogView, lifecycle: &Lifecycle) -> (u64, BTreeMap<Name, Time>) {
    let mut changes = log.changes();
    loop {
        let point = {
            let ledger = log.ledger();
            let began = ledger
                .studies()
                .iter()
                .filter_map(|study| Some((study.name().clone(), study.round()?.began())));
            (ledger.audit_frontier().size(), began.collect())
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

fn tell(Line { seq, at, study: name, event, .. }: Line, began: &mut BTreeMap<Name, Time>, tallies: &Tallies) {
    let study = name.as_ref().map_or("", Name::as_str);
    let seconds = began.get(study).map_or(0.0, |&began| at.since(began).as_secs_f64());
    match event {
        Event::Invited { .. } => began.extend(name.clone().map(|name| (name, at))),
        Event::Accepted { .. } => tallies.note_accepted(study),
        Event::Refused { reason, count, .. } => tallies.refusals.add(study, &reason, count),
        Event::Withdrew { cause, .. } => tallies.withdrawals.add(study, &cause, 1),
        Event::Saved { round, version, hash, sites, clipped_sites, zeroed_variances, .. } => {
            tallies.note_saved(study, seconds, sites.len(), clipped_sites);
            info!(seq, study, round, version, sites = sites.len(), clipped_sites, zeroed_variances, seconds, %hash, "saved a version");
        }
        Event::Measured { round } => info!(seq, study, round, seconds, "measured the large tensors' steps"),
        Event::Recalibrated { round, cause } => {
            tallies.repeats.add(study, &cause, 1);
            info!(seq, study, round, cause = name_of(&cause), "repeating a round, because {cause}");
        }
        Event::Aborted { round, reason } => {
            tallies.aborts.add(study, &reason, 1);
            warn!(seq, study, round, reason = name_of(&reason), seconds, "aborted a round");
        }
        Event::InquestOpened { round, row } => {
            tallies.note_inquest(study);
            warn!(seq, study, round, row, "opened an inquest");
        }
        Event::AggregatorBarred { round, node: aggregator, false_sum } => {
            tallies.note_node_at_fault(study);
            error!(
                seq,
                study, round, aggregator, false_sum, "an aggregator has not shown that its sum was right"
            );
        }
        Event::InquestClosed { round, node_at_fault: true } => {
            tallies.note_node_at_fault(study);
            error!(
                seq,
                study,
                round,
                "every site's answer holds, so a node spoiled that sum; check the nodes' memory"
            );
        }
        Event::Convicted { site, conviction } => {
            warn!(seq, study, round = conviction.round, %site, "convicted a site")
        }
        Event::VersionsLost { after, version } => {
            info!(seq, study, after, version, "went on above the versions that the backup lacks")
        }
        Event::Revised { revision, .. } => {
            info!(seq, study, revision, "went on under a revision");
            tallies.restart_wait(study)
        }
        Event::TargetReached { version } => info!(seq, study, version, "a version has reached the target"),
        Event::Scored { round, version, .. } => info!(seq, study, round, version, "scored the last version"),
        Event::Voted { version, result, .. } => info!(seq, study, version, ?result, "the sites have voted"),
        Event::PatienceRanOut { version } => info!(seq, study, version, "the study's patience has run out"),
        Event::StudyFinished { version } => info!(seq, study, version, "finished the study"),
        Event::StudyStarted { .. } | Event::Resumed { .. } | Event::RestoreWaived { .. } => {
            tallies.restart_wait(study)
        }
        // These are in the audit log alone. They are listed so that the compiler asks about each new kind.
        Event::Amended { .. }
        | Event::RevisionProposed { .. }
        | Event::Approved { .. }
        | Event::Restored { .. }
        | Event::Stopped { .. }
        | Event::Paused { .. }
        | Event::CohortFormed { .. }
        | Event::LeftOut { .. }
        | Event::Voided { .. }
        | Event::Sealed { .. }
        | Event::Confirmed { .. }
        | Event::Opened { .. }
        | Event::Answered { .. }
        | Event::Suspended { .. }
        | Event::Excused { .. }
        | Event::InquestClosed { .. }
        | Event::Archived { .. }
        | Event::DeletionAllowed { .. }
        | Event::Deleted { .. }
        | Event::KeptOnNodes { .. }
        | Event::TeamsFormed { .. }
        | Event::TeamsOrdered { .. }
        | Event::MandateEnded { .. }
        | Event::Alliance(_) => {}
    }
}
