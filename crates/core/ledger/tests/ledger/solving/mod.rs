//! What can be solved for from all the sums that seeded histories open, across versions, restores and studies.
//!
//! The [observer] reads the audit lines of every cluster that there ever was, and knows which sites were idle. It takes each
//! site's update to be the same in all sums, which is the worst case. It shares no code with the rule that it checks.
//!
//! `HISTORIES=10000` plays more of them, `FIRST_SEED=10000` plays others, and `SEED=7` plays only that one and prints its lines.

mod acts;
mod algebra;
mod observer;
mod rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

use rand::prelude::*;
use rayon::prelude::*;
use wardround_fixtures::CurrentStudy;
use wardround_identity::Signed;
use wardround_ledger::{Backup, Study};
use wardround_protocol::{Charter, Risk};

use self::observer::{Findings, Observer};
use crate::rig::*;

/// Each of these must happen in some history, and be followed by an opened sum.
const EVENTS: &[&str] = &[
    "dropout",
    "left out",
    "parked upload accepted",
    "parked upload left out",
    "broken team kept from the seal",
    "retry after an opened sum",
    "rejected model",
    "update sent again after a seal",
    "sealed update lost",
    "going back",
    "restore",
    "restore from before a team",
    "latecomers' team",
    "conviction",
    "revocation",
    "new key",
    "idle site withdrew",
    "idle site counted",
    "shown site counted",
    "named sums",
    "scoring round",
    "continued study",
    "revision that exposes",
    "revision that exposes nobody",
];

#[test]
fn no_combination_of_opened_sums_separates_a_site_from_its_team() {
    solve(90, false, EVENTS);
}

#[test]
fn nor_does_one_of_the_sums_of_related_studies_that_take_turns() {
    solve(30, true, &["return to an earlier study", "continued study", "revision that exposes"]);
}

fn solve(count: u64, changes_studies: bool, events: &[&str]) {
    let count = std::env::var("HISTORIES").map_or(count, |count| count.parse().unwrap());
    let first: u64 = std::env::var("FIRST_SEED").map_or(0, |first| first.parse().unwrap());
    let seeds = crate::histories::traced_seed().map_or(first..first + count, |seed| seed..seed + 1);
    let plan = |seed| Plan::new(seed, if seed % 1000 == 999 { 300 } else { [3, 5, 12][seed as usize % 3] });
    let summary = Summary::of(seeds.map(|seed| Plan { changes_studies, ..plan(seed) }).collect());
    println!("{summary:#?}");
    assert_eq!(summary.broken, BTreeMap::new());
    let missed = Vec::from_iter(events.iter().filter(|&it| !summary.reached.contains_key(it)));
    assert!(missed.is_empty(), "no history reached {missed:?}");
}

#[test]
fn with_teams_of_one_the_same_histories_show_exact_updates() {
    let plan = |seed| Plan { has_teams: false, ..Plan::new(seed, [3, 5, 12][seed as usize % 3]) };
    let summary = Summary::of((0..12).map(plan).collect());
    println!("{summary:#?}");
    assert!(
        summary.broken.contains_key(observer::SEPARATED) && summary.broken.contains_key(observer::SOLVED)
    );
}

#[derive(Clone, Copy)]
struct Plan {
    seed: u64,
    /// Those that are there from the start.
    sites: usize,
    attempts: usize,
    has_teams: bool,
    /// Whether studies of one family take turns.
    changes_studies: bool,
}

impl Plan {
    fn new(seed: u64, sites: usize) -> Self {
        Self { seed, sites, attempts: 14, has_teams: true, changes_studies: false }
    }
}

#[derive(Debug, Default)]
struct Summary {
    /// By the number of sites: how many histories there were, and how many sums they opened.
    sums: BTreeMap<usize, (usize, usize)>,
    /// The sites that were in some sum, and those of them that no revision named.
    sites: (usize, usize),
    /// In how many histories a sum followed each event.
    reached: BTreeMap<&'static str, usize>,
    /// How many histories broke each promise, and what the first few saw.
    broken: BTreeMap<&'static str, (usize, Vec<String>)>,
}

impl Summary {
    fn of(plans: Vec<Plan>) -> Self {
        let panicked =
            |_| Findings { broken: [("no panic", "see above".into())].into(), ..Findings::default() };
        let play = |plan| (plan, catch_unwind(|| Alliance::play(plan)).unwrap_or_else(panicked));
        let mut summary = Self::default();
        for (plan, found) in plans.into_par_iter().with_max_len(1).map(play).collect::<Vec<_>>() {
            let of_size = summary.sums.entry(plan.sites).or_default();
            *of_size = (of_size.0 + 1, of_size.1 + found.sums);
            summary.sites = (summary.sites.0 + found.sites, summary.sites.1 + found.unnamed_sites);
            found.reached.into_iter().for_each(|event| *summary.reached.entry(event).or_default() += 1);
            for (promise, seen) in found.broken {
                let (count, first) = summary.broken.entry(promise).or_default();
                *count += 1;
                first.extend((*count <= 8).then(|| format!("seed {}: {seen}", plan.seed)));
            }
        }
        summary
    }
}

/// Hospitals, an operator and a root that act at random, and a leader that is often careless.
struct Alliance {
    rig: Rig,
    rng: StdRng,
    observer: Observer,
    /// Each site's samples, newcomers included.
    samples: Vec<u32>,
    /// The sites whose agents have been started.
    arrived: BTreeSet<usize>,
    idle: BTreeSet<usize>,
    /// Each with the number of lines that had formed teams by then.
    backups: Vec<(Backup, usize)>,
    /// The revisions that have taken effect, which the root gives a restored cluster again.
    revisions: Vec<Signed<Charter>>,
}

impl Alliance {
    fn play(plan: Plan) -> Findings {
        let mut alliance = Self::new(plan);
        for _ in 0..plan.attempts {
            while alliance.rng.random_ratio(2, 5) {
                alliance.act();
            }
            if plan.changes_studies && alliance.rng.random_ratio(1, 3) {
                alliance.change_studies();
            }
            alliance.end_the_waits();
            alliance.attempt();
            alliance.observer.read(&alliance.rig.lines, &alliance.idle);
        }
        alliance.observer.findings()
    }

    fn new(plan: Plan) -> Self {
        let mut rng = StdRng::seed_from_u64(plan.seed);
        let all = plan.sites + *[0, 1, 3, 6].choose(&mut rng).unwrap();
        let quorum = if rng.random_ratio(1, 6) { plan.sites } else { (plan.sites / 4).max(3) };
        let listed = *[None, Some(plan.sites), Some(all)].choose(&mut rng).unwrap();
        let mut rig = long_study(all, quorum, |charter| {
            (charter.max_weight, charter.scores_last) = (20_000, true);
            charter.members.sites = listed.map(|count| (0..count).map(name).collect());
            charter.accepted_risks.retain(|&risk| risk != Risk::ChangingSites || !plan.has_teams);
            if rng.random_ratio(1, 8) {
                charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1.0, "shape": []}}"#).unwrap();
            }
            charter.shown_sites.extend((rng.random_ratio(1, 2) && quorum > 3).then(|| name(0)));
        });
        (rig.proves, rig.update) = (false, 1e-4);
        let spread: f64 = if plan.sites < 6 { 12.0 } else { 100.0 };
        let mut alliance = Self {
            rig,
            observer: Observer::default(),
            samples: (0..all).map(|_| (100.0 * spread.powf(rng.random())) as u32).collect(),
            arrived: (0..plan.sites).collect(),
            idle: (plan.sites > 3 && rng.random_ratio(1, 4)).then_some(1).into_iter().collect(),
            backups: Vec::new(),
            revisions: Vec::new(),
            rng,
        };
        if alliance.rng.random_ratio(1, 3) {
            alliance.back_up();
        }
        alliance
    }

    fn study(&self) -> &Study {
        self.rig.ledger.study().unwrap()
    }

    fn is_heard(&self, site: usize) -> bool {
        let member = membership(site, &self.rig.key(site)).body;
        self.rig.ledger.roster().check(&member, self.rig.now).is_ok()
    }
}
