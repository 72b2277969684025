//! Versions advance one at a time. Every reader sees them in order, and never one that is not saved.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::{Exchange, Fact, Reply, Request};

pub fn check(run: &Run, found: &mut Findings) {
    one_at_a_time(run, found);
    only_saved_versions(run, found);
    nodes_go_forward(run, found);
    restarted_nodes_catch_up(run, found);
    readers_go_forward(run, found);
}

/// The version that a reply showed, and its hash if the client learned it.
pub fn shown(exchange: &Exchange) -> Option<(u64, Option<&String>)> {
    match (&exchange.request, &exchange.reply) {
        (_, Reply::Version { version: Some(version) } | Reply::SiteEvents { base: Some(version), .. }) => {
            Some((version.number, Some(&version.hash)))
        }
        (Request::Model { version, .. }, Reply::Model { hash }) => Some((*version, hash.as_ref())),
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

/// A node may be stale, but it never forgets, even if it restarts on an old disk. This also catches a model that is
/// served too early.
fn nodes_go_forward(run: &Run, found: &mut Findings) {
    let mut by_node: BTreeMap<u64, Highest> = BTreeMap::new();
    for (at_us, exchange) in run.exchanges() {
        let Some((version, _)) = shown(exchange) else { continue };
        let (node, highest) = (exchange.node, by_node.entry(exchange.node).or_default());
        if let Request::Version { number: None } = exchange.request {
            let before = highest.before(exchange.sent_us);
            require!(
                found,
                "versions.node_goes_forward",
                before <= version,
                "node {node} showed version {before}, and then called version {version} its newest"
            );
        }
        highest.note(at_us, version);
    }
}

/// A node catches up before it answers, so it has every version that any node had shown when it was started.
fn restarted_nodes_catch_up(run: &Run, found: &mut Findings) {
    let mut highest = Highest::default();
    for (at_us, exchange) in run.exchanges() {
        let Some((version, _)) = shown(exchange) else { continue };
        if let Request::Version { number: None } = exchange.request
            && let Some(started_us) = run.faults.last_restart_us(exchange.node, exchange.sent_us)
        {
            let (node, before) = (exchange.node, highest.before(started_us));
            require!(
                found,
                "versions.restart_catches_up",
                before <= version,
                "node {node} restarted after version {before} was shown, and then called version {version} its newest"
            );
        }
        highest.note(at_us, version);
    }
}

/// The highest version shown so far, as the times at which it rose and what it rose to.
#[derive(Default)]
struct Highest(Vec<(u64, u64)>);

impl Highest {
    fn note(&mut self, at_us: u64, version: u64) {
        if version > self.before(u64::MAX) {
            self.0.push((at_us, version));
        }
    }

    fn before(&self, time_us: u64) -> u64 {
        self.0.iter().rfind(|(at_us, _)| *at_us < time_us).map_or(0, |(_, version)| *version)
    }
}

/// What a reader or a site acts on is the downloads that it begins, and the versions that it trains on. A site may finish
/// an older file that it had begun, to apply the newer steps to it. A rebooted site may hear an old round from a stale node.
fn readers_go_forward(run: &Run, found: &mut Findings) {
    let mut downloads = Vec::from_iter(run.exchanges().filter_map(|(_, exchange)| match exchange {
        Exchange { request: Request::Model { version, offset }, reply: Reply::Model { .. }, .. } => {
            Some((exchange.sent_us, &exchange.party, *version, *offset))
        }
        _ => None,
    }));
    downloads.sort();
    let mut begun = BTreeSet::new();
    let beginnings = downloads
        .into_iter()
        .filter(|&(_, party, version, offset)| begun.insert((party, version)) || offset == 0)
        .map(|(sent_us, party, version, _)| (sent_us, party, version));
    never_go_back(run, beginnings, found);
    let trainings = run.record.iter().filter_map(|entry| match &entry.fact {
        Fact::BeganTraining { site, version, .. } => Some((entry.at_us, site, *version)),
        _ => None,
    });
    never_go_back(run, trainings, found);
}

/// `uses` are the times at which parties turned to a version, earliest first.
fn never_go_back<'a>(run: &Run, uses: impl Iterator<Item = (u64, &'a String, u64)>, found: &mut Findings) {
    let mut latest = BTreeMap::new();
    for (at_us, party, version) in uses {
        if let Some((earlier_us, before)) = latest.insert(party, (at_us, version)) {
            require!(
                found,
                "versions.reader_goes_forward",
                before <= version || run.rebooted(party, earlier_us..at_us),
                "{party} went back from version {before} to {version}"
            );
        }
    }
}
