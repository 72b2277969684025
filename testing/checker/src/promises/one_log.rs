//! The audit log is append-only, signed, and identical on all replicas.

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::{Reply, Request};
use crate::rounds;
use crate::run::span_us;

pub fn check(run: &Run, found: &mut Findings) {
    identical(run, found);
    signed(run, found);
    append_only(run, found);
    names_the_study(run, found);
    if run.faults.shifts_a_clock() {
        dated(run, found);
    }
}

/// A minority of wrong clocks does not show in the times of the lines.
fn dated(run: &Run, found: &mut Findings) {
    /// The cluster forms a little before the record begins, and signs its exports a little after it ends.
    const MARGIN_US: u64 = 300_000_000;
    let span_us = span_us(&run.record);
    let plausible = span_us.start.saturating_sub(MARGIN_US)..span_us.end + MARGIN_US;
    for line in &run.log.lines {
        let is_plausible = plausible.contains(&line.proposed_us());
        require!(found, "one_log.dated", is_plausible, "line {} is dated by a wrong clock", line.seq);
    }
}

fn identical(run: &Run, found: &mut Findings) {
    let longest = run.exports.values().max_by_key(|export| export.len());
    for node in run.cluster_config.last_nodes() {
        let Some(export) = run.exports.get(&node) else {
            found.add("one_log.identical", format!("node {node} gave no export"));
            continue;
        };
        let shared = export.lines().zip(&run.log.lines).take_while(|(text, line)| *text == line.text).count();
        require!(
            found,
            "one_log.identical",
            Some(export) == longest,
            "node {node}'s export parts from another's at line {shared}"
        );
    }
}

fn signed(run: &Run, found: &mut Findings) {
    for (seq, line) in run.log.lines.iter().enumerate() {
        let well_formed = line.seq == seq && !matches!(line.event, Event::Unreadable);
        require!(found, "one_log.well_formed", well_formed, "line {seq} is {:.200}", line.text);
        if let Event::Checkpoint { checkpoint, signer } = &line.event {
            let covers =
                checkpoint.body.size == seq && run.log.tree.root(seq).as_ref() == Some(&checkpoint.body.root);
            require!(
                found,
                "one_log.signed",
                covers && checkpoint.is_by_cluster(signer, &run.alliance.root),
                "the checkpoint at line {seq} is not the cluster's signature over the lines above"
            );
        }
    }
    let ends_signed = run.log.lines.last().is_none_or(|line| matches!(line.event, Event::Checkpoint { .. }));
    require!(found, "one_log.signed", ends_signed, "the export does not end on a checkpoint");
}

/// Every line about the study or its rounds names it, and no line names a study that was never started.
fn names_the_study(run: &Run, found: &mut Findings) {
    let name = run.log.charter().map(|charter| &charter.body.name);
    for line in run.log.lines.iter().filter(|line| !line.is_of_another_study) {
        let is_about_it = rounds::round_of(&line.event).is_some()
            || matches!(line.event, Event::StudyStarted { .. } | Event::StudyFinished);
        let is_right = line.study.as_ref() == name || line.study.is_none() && !is_about_it;
        require!(
            found,
            "one_log.names_study",
            is_right,
            "line {} names the study {:?}",
            line.seq,
            line.study
        );
    }
}

/// Whatever any node showed during the run is still there at the end.
fn append_only(run: &Run, found: &mut Findings) {
    for (_, exchange) in run.exchanges() {
        if let (Request::Audit { from }, Reply::Lines { lines }) = (&exchange.request, &exchange.reply) {
            for (seq, shown) in (*from..).zip(lines) {
                require!(
                    found,
                    "one_log.append_only",
                    run.log.lines.get(seq).is_some_and(|line| line.text == *shown),
                    "node {} showed a line {seq} that was later lost or changed: {shown:.200}",
                    exchange.node
                );
            }
        }
    }
}
