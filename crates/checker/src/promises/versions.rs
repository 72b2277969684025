//! Versions advance one at a time. Every reader sees them in order, and never one that is not saved.

use std::collections::BTreeMap;

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::{Exchange, Reply, Request};

pub fn check(run: &Run, found: &mut Findings) {
    one_at_a_time(run, found);
    only_saved_versions(run, found);
    nodes_go_forward(run, found);
    readers_go_forward(run, found);
}

/// The version that a reply showed, and its hash if the client learned it.
pub fn shown(exchange: &Exchange) -> Option<(u64, Option<&String>)> {
    match (&exchange.request, &exchange.reply) {
        (_, Reply::Version { version: Some(version) } | Reply::News { base: Some(version), .. }) => {
            Some((version.number, Some(&version.hash)))
        }
        (Request::Model { version }, Reply::Model { hash }) => Some((*version, hash.as_ref())),
        _ => None,
    }
}

fn one_at_a_time(run: &Run, found: &mut Findings) {
    let (mut newest, mut hash) = (0, run.log.charter().map(|charter| &charter.body.first_model));
    for line in &run.log.lines {
        let follows = match &line.event {
            Event::Invited { base_version, .. } => *base_version == newest,
            Event::Saved(saved) => {
                let follows = saved.version.checked_sub(1) == Some(newest) && Some(&saved.parent) == hash;
                (newest, hash) = (saved.version, Some(&saved.hash));
                follows
            }
            _ => true,
        };
        require!(
            found,
            "versions.one_at_a_time",
            follows,
            "line {} does not build on the newest version",
            line.seq
        );
    }
}

fn only_saved_versions(run: &Run, found: &mut Findings) {
    let first = run.log.charter().map(|charter| (0, (&charter.body.first_model, 0)));
    let saves = run.log.saves().map(|(line, saved)| (saved.version, (&saved.hash, line.proposed_us())));
    let saved: BTreeMap<_, _> = first.into_iter().chain(saves).collect();
    for (at_us, exchange) in run.exchanges() {
        let Some((version, hash)) = shown(exchange) else { continue };
        let sighting = || format!("node {} showed {} version {version}", exchange.node, exchange.party);
        let Some(&(saved_hash, proposed_us)) = saved.get(&version) else {
            found.add("versions.never_withdrawn", format!("{}, which the log lacks", sighting()));
            continue;
        };
        let same = hash.is_none_or(|hash| hash == saved_hash);
        require!(found, "versions.one_hash", same, "{} with another hash than the log's", sighting());
        require!(found, "versions.saved_first", proposed_us <= at_us, "{} before it was saved", sighting());
    }
}

/// A node may be stale, but only a restart lets it forget. This also catches a model that is served too early.
fn nodes_go_forward(run: &Run, found: &mut Findings) {
    let mut highest: BTreeMap<u64, Vec<(u64, u64, &Exchange)>> = BTreeMap::new();
    for (at_us, exchange) in run.exchanges() {
        let Some((version, _)) = shown(exchange) else { continue };
        let (node, history) = (exchange.node, highest.entry(exchange.node).or_default());
        let in_this_life = |earlier: &Exchange| !run.faults.restarted(node, earlier.sent_us..at_us);
        if let Request::Version { number: None } = exchange.request
            && let Some((_, before, earlier)) = history.iter().rfind(|(at, ..)| *at < exchange.sent_us)
        {
            require!(
                found,
                "versions.node_goes_forward",
                *before <= version || !in_this_life(earlier),
                "node {node} showed version {before}, and then called version {version} its newest"
            );
        }
        if history.last().is_none_or(|(_, before, earlier)| version > *before || !in_this_life(earlier)) {
            history.push((at_us, version, exchange));
        }
    }
}

/// A download is what a reader or a site acts on. A rebooted site may hear an old round again from a stale node.
fn readers_go_forward(run: &Run, found: &mut Findings) {
    let mut downloads = Vec::from_iter(run.exchanges().filter_map(|(_, exchange)| match exchange {
        Exchange { request: Request::Model { version }, reply: Reply::Model { .. }, .. } => {
            Some((exchange.sent_us, &exchange.party, *version))
        }
        _ => None,
    }));
    downloads.sort();
    let mut latest = BTreeMap::new();
    for (sent_us, party, version) in downloads {
        if let Some((earlier_us, before)) = latest.insert(party, (sent_us, version)) {
            require!(
                found,
                "versions.reader_goes_forward",
                before <= version || run.rebooted(party, earlier_us..sent_us),
                "{party} went back from version {before} to {version}"
            );
        }
    }
}
