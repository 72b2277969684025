//! Holders help to unmask one set per round, and only a safe one that a threshold of them confirmed.
//!
//! With shares for two sets, a coordinator would hold the mask key and a seed of a site that is in just one of them.
//! Holders give the shares that open the updates only in a round that the log has opened.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::record::{Counted, Reply, Request, Secret};
use crate::rounds::{self, Round, Rounds};

pub fn check(run: &Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    thresholds(run, &rounds, found);
    confirmed_sets(run, &rounds, found);
    releases(run, &rounds, found);
    opened_secrets(run, found);
}

fn thresholds(run: &Run, rounds: &Rounds, found: &mut Findings) {
    for (_, cohort) in rounds.values().filter_map(|round| round.cohort) {
        require!(
            found,
            "holders.threshold",
            cohort.threshold > cohort.holders.midpoint(run.colluders()),
            "round {} has a threshold of only {} among {} holders",
            cohort.round,
            cohort.threshold,
            cohort.holders
        );
    }
}

fn confirmed_sets(run: &Run, rounds: &Rounds, found: &mut Findings) {
    let shown = run.exchanges().filter_map(|(_, exchange)| match &exchange.reply {
        Reply::SiteEvents { cursor, sealed: Some(seal), counted: Some(set), .. } => {
            Some(((cursor.round, seal), set))
        }
        _ => None,
    });
    let (shown, mut first): (BTreeMap<_, _>, _) = (shown.collect(), BTreeMap::new());
    for (_, party, request) in run.sent() {
        let Request::Confirm { round: number, context, seal, .. } = request else { continue };
        if let Some(earlier) = first.insert(number, (context, seal)) {
            let same = earlier == (context, seal);
            require!(found, "holders.one_set", same, "{party} confirmed a second set in round {number}");
            continue;
        }
        match (rounds.get(number), shown.get(&(*number, seal))) {
            (Some(round), Some(set)) if is_logged(round, set) => require!(
                found,
                "holders.window_rule",
                keeps_window_rule(round, set, run.colluders()),
                "colluders could split the set that {party} confirmed in round {number}: {}",
                set.ring_indices
            ),
            _ => found.add(
                "holders.logged_set",
                format!("{party} confirmed a set that round {number} did not seal"),
            ),
        }
    }
}

fn is_logged(round: &Round, set: &Counted) -> bool {
    round.seals.iter().any(|(_, sites)| {
        let names = Vec::from_iter(BTreeSet::from_iter(sites.iter().map(String::as_str)));
        blake3::hash(names.join("\n").as_bytes()).to_hex().as_str() == set.sites
    })
}

/// Any two disjoint runs of half the neighbours' number of places hold more than `colluders` counted sites.
fn keeps_window_rule(round: &Round, set: &Counted, colluders: usize) -> bool {
    let (counted, ring_indices) = (set.ring_indices.as_bytes(), set.ring_indices.len());
    let in_run = |start, length| {
        (start..start + length).filter(|ring_index| counted[ring_index % ring_indices] == b'1').count()
    };
    let neighbours = round.cohort.map_or(0, |(_, cohort)| cohort.neighbours);
    if neighbours >= ring_indices.saturating_sub(1) {
        return in_run(0, ring_indices) > colluders;
    }
    let reach = neighbours / 2;
    let runs: Vec<_> = (0..ring_indices).map(|start| in_run(start, reach)).collect();
    (0..ring_indices)
        .all(|a| (a + reach..=a + ring_indices - reach).all(|b| runs[a] + runs[b % ring_indices] > colluders))
}

fn releases(run: &Run, rounds: &Rounds, found: &mut Findings) {
    let (mut confirmers, mut released) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
    for (_, party, request) in run.sent() {
        match request {
            Request::Confirm { round, context, .. } => {
                confirmers.entry((round, context)).or_default().insert(party);
            }
            Request::Release { round, context, secret, shares, .. } => {
                let confirmed = confirmers.get(&(round, context)).map_or(0, BTreeSet::len);
                let logged = rounds.get(round);
                require!(
                    found,
                    "holders.confirmed_first",
                    logged
                        .filter(|round| round.confirmed.is_some())
                        .and_then(|round| round.cohort)
                        .is_some_and(|(_, cohort)| confirmed >= cohort.threshold),
                    "{party} released shares in round {round}, which {confirmed} confirmations had not endorsed"
                );
                require!(
                    found,
                    "holders.opened_first",
                    *secret != Secret::SelfSeed || logged.is_some_and(|round| round.opened.is_some()),
                    "{party} released shares of self seeds in round {round}, which the log never opened"
                );
                let same = *released.entry((party, round, secret)).or_insert(shares) == shares;
                require!(
                    found,
                    "holders.one_release",
                    same,
                    "{party} released two sets of shares of {secret:?} in round {round}"
                );
            }
            _ => {}
        }
    }
}

/// Seeds are for the sites that the round's seal counts, and mask keys for the others.
fn opened_secrets(run: &Run, found: &mut Findings) {
    let shown = run.exchanges().filter_map(|(_, exchange)| match &exchange.reply {
        Reply::SiteEvents { cursor, counted: Some(set), .. } => Some((cursor.round, set)),
        _ => None,
    });
    let sealed: BTreeMap<_, _> = shown.collect();
    for (_, party, request) in run.sent() {
        let (round, secret, ring_indices) = match request {
            Request::Confirm { round, ring_indices, .. } => (round, Secret::ReportSeed, ring_indices),
            Request::Release { round, secret, ring_indices, .. } => (round, *secret, ring_indices),
            _ => continue,
        };
        let due = if secret == Secret::MaskKey { b'0' } else { b'1' };
        let counted = |ring_index| sealed.get(round)?.ring_indices.as_bytes().get(ring_index).copied();
        let wrong = ring_indices
            .match_indices('1')
            .map(|(ring_index, _)| ring_index)
            .find(|&ring_index| counted(ring_index) != Some(due));
        require!(
            found,
            "holders.one_kind_of_secret",
            wrong.is_none(),
            "{party} released a share of the {secret:?} at place {wrong:?}, which round {round}'s seal does not open"
        );
    }
}
