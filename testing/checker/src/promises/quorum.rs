//! A model is saved only with at least Q distinct sites, each counted exactly once, and a round ends whole or not at all.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::rounds::{self, Round};

pub fn check(run: &Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    for (number, round) in &rounds {
        accepted_once(*number, round, found);
        sealed_as_accepted(run, *number, round, found);
    }
    for (line, saved) in run.log.saves() {
        let (round, version) = (&rounds[&saved.round], saved.version);
        enough_distinct(run, &saved.sites, &format!("version {version}"), found);
        let as_sealed = round.seals.iter().any(|(seq, sites)| {
            sorted(sites) == sorted(&saved.sites)
                && round.opened.is_some_and(|opened| *seq < opened && opened < line.seq)
        });
        require!(
            found,
            "quorum.saved_as_sealed",
            as_sealed,
            "version {version} is not of a sealed and opened set"
        );
    }
    one_round_at_a_time(run, found);
    weighed_as_declared(run, found);
}

fn accepted_once(number: u64, round: &Round, found: &mut Findings) {
    let mut latest = BTreeMap::new();
    for (seq, upload) in &round.accepted {
        let site = &upload.site;
        if let Some(earlier) = latest.insert(site, *seq) {
            require!(
                found,
                "quorum.counted_once",
                round.was_voided(site, earlier..*seq),
                "round {number} accepted {site} at both lines {earlier} and {seq}"
            );
        }
    }
}

fn sealed_as_accepted(run: &Run, number: u64, round: &Round, found: &mut Findings) {
    require!(found, "quorum.one_seal", round.seals.len() < 2, "round {number} was sealed more than once");
    for (seq, sites) in &round.seals {
        enough_distinct(run, sites, &format!("the seal of round {number}"), found);
        let standing: BTreeSet<_> = round.standing(usize::MAX).map(|upload| &upload.site).collect();
        let sealed: BTreeSet<_> = sites.iter().collect();
        let differing: Vec<_> = standing.symmetric_difference(&sealed).take(5).collect();
        require!(
            found,
            "quorum.sealed_as_accepted",
            differing.is_empty(),
            "the seal at line {seq} and round {number}'s acceptances differ in {differing:?}"
        );
    }
}

fn enough_distinct(run: &Run, sites: &[String], what: &str, found: &mut Findings) {
    let (distinct, quorum) = (BTreeSet::from_iter(sites).len(), run.alliance.quorum);
    require!(found, "quorum.counted_once", distinct == sites.len(), "{what} names a site twice");
    require!(found, "quorum.reached", distinct >= quorum, "{what} has {distinct} sites, and Q is {quorum}");
}

/// So no accepted update is left in a round that is neither saved nor aborted, unless the run was cut short.
fn one_round_at_a_time(run: &Run, found: &mut Findings) {
    let (mut open, mut newest) = (None, None);
    for line in &run.log.lines {
        let in_turn = match &line.event {
            Event::Invited { round, .. } => {
                let rises = newest.replace(*round) < Some(*round);
                open.replace(*round).is_none() && rises
            }
            Event::Saved(saved) => open.take() == Some(saved.round),
            Event::Measured { round } | Event::Aborted { round, .. } => open.take() == Some(*round),
            Event::StudyFinished => open.is_none(),
            _ => true,
        };
        require!(found, "quorum.rounds_end_once", in_turn, "this line is out of turn: {:.120}", line.text);
    }
}

fn weighed_as_declared(run: &Run, found: &mut Findings) {
    let declared = super::weights::declared(run);
    for (line, acceptance) in run.log.acceptances() {
        let (site, weight) = (acceptance.upload.site.as_str(), acceptance.weight);
        require!(
            found,
            "quorum.weight",
            declared.contains(&(acceptance.upload.round, site, weight)),
            "line {} gives {site} a weight of {weight}, which it did not declare",
            line.seq
        );
    }
}

fn sorted(sites: &[String]) -> Vec<&String> {
    let mut sites = Vec::from_iter(sites);
    sites.sort();
    sites
}
