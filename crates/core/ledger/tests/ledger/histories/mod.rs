//! Random histories of a study, with an [operator] who gives orders at random. Their [promises] are checked after each entry.
//!
//! Uploads are encoded and reviewed for real, but not masked or proven. `HISTORIES=10000` plays more of them.

mod lead;
mod operator;
mod promises;
pub mod ranking;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::prelude::*;
use rayon::prelude::*;
use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Command, Decision, Round, Study};
use wardround_plan::{ClipNorm, Forecast};
use wardround_protocol::{AbortReason, Charter, Risk, SiteMessage, Stage};

use self::operator::Operator;
pub use self::operator::traced_seed;
use self::promises::{Promise, Promises};
use crate::rig::*;

const SIZES: [usize; 3] = [3, 5, 12];
const USUAL_UPDATE: f32 = 1e-4;
/// From this seed on, the studies count whole teams. The earlier ones count whoever delivers.
const FIRST_SEED_WITH_TEAMS: u64 = 1 << 32;
/// From this one on, a lead has signed the study, and acts too.
const FIRST_SEED_WITH_A_LEAD: u64 = 2 << 32;

#[test]
fn no_order_of_an_operators_acts_breaks_a_promise() {
    let broken = broken_promises(0..count_or(120));
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn no_order_of_an_operators_acts_breaks_a_promise_of_a_study_with_teams() {
    let broken = broken_promises(FIRST_SEED_WITH_TEAMS..FIRST_SEED_WITH_TEAMS + count_or(120));
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn no_order_of_a_leads_and_an_operators_acts_breaks_a_promise() {
    let broken = broken_promises(FIRST_SEED_WITH_A_LEAD..FIRST_SEED_WITH_A_LEAD + count_or(24));
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_log_verifies_where_a_scoring_rounds_set_is_opened_again_after_a_training_round() {
    assert_eq!(History::operated(1382).get(&Promise::LogVerifies), None);
}

#[test]
fn the_absence_of_a_shown_site_leaves_the_sites_of_a_pooled_figure_the_same() {
    assert_eq!(History::operated(1271), BTreeMap::new());
}

fn count_or(usual: u64) -> u64 {
    std::env::var("HISTORIES").map_or(usual, |count| count.parse().unwrap())
}

/// For each broken promise, how many histories broke it and what the first of them saw.
fn broken_promises(seeds: Range<u64>) -> BTreeMap<Promise, (usize, String)> {
    let seeds = operator::traced_seed().map_or(seeds, |seed| seed..seed + 1);
    let panicked = |_| [(Promise::NoPanic, "see above".into())].into();
    let play = |seed| (seed, catch_unwind(|| History::operated(seed)).unwrap_or_else(panicked));
    let found: Vec<_> = seeds.into_par_iter().map(play).collect();
    let mut broken = BTreeMap::new();
    for (seed, of_one_history) in found {
        for (promise, seen) in of_one_history {
            broken.entry(promise).or_insert((0, format!("seed {seed}: {seen}"))).0 += 1;
        }
    }
    broken
}

struct History {
    rig: Rig,
    rng: StdRng,
    seed: u64,
    weights: Vec<u32>,
    quorum: usize,
    idle: BTreeSet<usize>,
    /// Whether a site has stopped or begun to move since the last version. Two that swap within a step would go unnoticed.
    has_switched: bool,
    /// The era of each version.
    eras: Vec<usize>,
    operator: Option<Operator>,
    promises: Arc<Mutex<Promises>>,
    /// From now on every site delivers, the leader is careful, and no sum is rejected.
    is_calm: bool,
}

impl History {
    /// `edit` also takes the number of sites.
    fn new(seed: u64, edit: impl FnOnce(&mut Charter, usize)) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let sites = SIZES[seed as usize % SIZES.len()];
        let quorum = rng.random_range((sites / 2).max(3)..=sites);
        let clip_norm = if rng.random_ratio(1, 4) { ClipNorm::MEDIAN } else { ClipNorm::Outliers };
        let terms = |charter: &mut Charter| {
            (charter.max_weight, charter.scores_last, charter.limits.clip_norm) = (20_000, true, clip_norm);
            edit(charter, sites);
            if seed >= FIRST_SEED_WITH_TEAMS {
                charter.accepted_risks.remove(&Risk::ChangingSites);
            }
            if seed >= FIRST_SEED_WITH_A_LEAD {
                lead::put_under_a_mandate(charter, sites);
            }
        };

        let mut history = Self {
            rig: Rig::signed(sites, quorum, terms),
            weights: (0..sites).map(|_| (100.0 * 30f64.powf(rng.random())) as u32).collect(),
            rng,
            seed,
            quorum,
            idle: BTreeSet::new(),
            has_switched: false,
            eras: vec![0],
            operator: None,
            promises: Arc::default(),
            is_calm: false,
        };
        history.rig.proves = false;
        history
    }

    fn study(&self) -> &Study {
        self.rig.ledger.study().unwrap()
    }

    /// How many sites have not been revoked. They are the first ones.
    fn sites_left(&self) -> usize {
        let is_left = |&site: &usize| self.rig.ledger.roster().authorize(&name(site), self.rig.now).is_ok();
        (0..self.weights.len()).filter(is_left).count()
    }

    /// Whether a mishap strikes that comes once in so many times.
    fn strikes(&mut self, once_in: u32) -> bool {
        self.rng.random_ratio(1, once_in) && !self.is_calm
    }

    fn let_sites_change(&mut self) {
        let (sites, site) = (self.weights.len(), self.rng.random_range(0..self.weights.len()));
        if self.rng.random_ratio(1, 8) {
            self.weights[site] = (f64::from(self.weights[site]) * self.rng.random_range(0.8..2.0)) as u32;
            self.weights[site] = self.study().charter.body.weight_of(self.weights[site].into());
        }
        if sites > 3 && !self.has_switched && self.rng.random_ratio(1, 8) {
            self.has_switched = true;
            let wakes = self.idle.len() + 3 >= sites || self.rng.random();
            if !(wakes && self.idle.pop_first().is_some()) {
                self.idle.insert(site);
            }
        }
    }

    /// Returns `None` unless the round ends with a version or a score.
    fn play_a_round(&mut self) -> Option<()> {
        let (sites, era) = (self.sites_left(), *self.eras.last().unwrap());
        self.quorum = self.study().settings().quorum as usize;
        let absent = if self.strikes(3) { self.rng.random_range(0..=sites - self.quorum) } else { 0 };
        // A site's records, and so its update, go by the model alone.
        let of_model = &mut StdRng::seed_from_u64(self.seed << 16 | era as u64);
        self.rig.update = USUAL_UPDATE * of_model.random_range(1.0..8.0);
        self.rig.updates = of_model
            .random_ratio(1, 3)
            .then(|| (of_model.random_range(0..self.weights.len()), 0.5))
            .into_iter()
            .collect();
        self.rig.updates.extend(self.idle.iter().map(|&site| (site, 0.0)));

        let rig = &mut self.rig;
        // The last site may come late for its team.
        let is_late = rig.ledger.study().unwrap().charter.body.has_teams() && self.rng.random_ratio(1, 8);
        rig.decide(Decision::FormTeams(weighing(
            &self.weights[..sites - usize::from(is_late && !self.is_calm)],
        )));
        rig.decide(Decision::Invite((0..sites).map(name).collect()));
        rig.ledger.round()?;
        let invited = rig.invited_sites();
        for &site in invited.iter().take(self.quorum.max(sites * 2 / 3)) {
            rig.send_keys(site..site + 1);
        }
        rig.order(Decision::FormCommittee);
        self.meddle_in_the_round()?;
        let rig = &mut self.rig;
        for &site in &invited {
            let study = rig.ledger.study().unwrap();
            let own = study.charter.body.weight_of(self.weights[site].into());
            let weight = study.teams().weight_of(&name(site)).unwrap_or(own);
            rig.send(site, SiteMessage::Deal(rig.deal(site, |dealing| dealing.weight = weight)));
        }
        rig.decide(Decision::FormCohort);
        rig.ledger.round()?;
        let mut counted = Vec::new();
        for site in invited {
            if site >= sites - absent {
                rig.send_withdrawals(site..site + 1);
            } else if self.idle.contains(&site) && rig.must_move(site) {
                rig.withdraw_as_idle(site);
            } else if rig.welcomes(site) {
                if rig.ledger.round().is_some_and(Round::parks_uploads) {
                    rig.apply(Command::Park(rig.upload(site, |_| {})));
                }
                rig.accept([site]);
                counted.push(site);
            }
        }
        self.meddle_in_the_round()?;
        let is_careless = self.strikes(4) || self.rig.ledger.format() == Some(8);
        let rig = &mut self.rig;
        if is_careless {
            // This leader is careless, so only the replicas stand in its way.
            counted.shuffle(&mut self.rng);
            let left_out = counted.split_off(
                self.rng.random_range(self.quorum.min(counted.len())..=counted.len() + 2).min(counted.len()),
            );
            rig.decide(Decision::LeaveOut(left_out.into_iter().map(name).collect()));
        } else if let Some((_, decision @ Decision::LeaveOut(_))) =
            Leader::new(0..sites - absent).within(Duration::from_secs(1), rig)
        {
            rig.order(decision);
        }
        rig.decide(Decision::Close);
        boot_ids(&[0, 1]).into_iter().for_each(|node| _ = rig.store(node));
        if rig.ledger.cursor().stage != Stage::Confirm {
            rig.order(Decision::Abort(AbortReason::TooFewUploads));
            return None;
        }
        if self.study().is_scoring() {
            return self.end_the_scoring_round();
        }
        let reports = self.rig.plain_reports();
        let learned = self.review(&reports)?;
        self.meddle_in_the_round()?;
        if self.strikes(4) {
            self.rig.order(Decision::Abort(AbortReason::RejectedByValidation));
            return None;
        }
        self.send_shares_until(Study::can_unmask, Rig::send_releases);
        let mut new = self.rig.numbered_version();
        new.forecast = learned;
        (new.metrics, new.vote) = self.operator.as_mut().map(Operator::figures).unwrap_or_default();
        self.rig.order(Decision::Save(new));
        self.eras.push(era + 1);
        self.has_switched = false;
        Some(())
    }

    fn end_the_scoring_round(&mut self) -> Option<()> {
        self.send_shares_until(Study::can_review, Rig::send_confirmations);
        self.send_shares_until(Study::can_review, Rig::send_mask_keys);
        let (study, round) = (self.study(), self.rig.ledger.round().unwrap());
        let weights = round.progress().accepted.into_iter().filter_map(|site| round.weight_of(&site));
        if study.charter.body.is_lopsided(weights) {
            self.rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
        } else {
            self.rig.open();
        }
        self.meddle_in_the_round()?;
        self.send_shares_until(Study::can_unmask, Rig::send_releases);
        let (metrics, vote) = self.operator.as_mut().map(Operator::figures).unwrap_or_default();
        self.rig.order(Decision::Score(metrics, vote));
        Some(())
    }

    /// Decides as the leader does. If the sum is then opened, it returns what the study learns by saving it.
    fn review(&mut self, reports: &[i64]) -> Option<Forecast> {
        self.send_shares_until(Study::can_review, Rig::send_confirmations);
        self.send_shares_until(Study::can_review, Rig::send_mask_keys);
        let (decision, learned) = self.rig.decision_from(reports);
        self.rig.order(decision);
        learned.filter(|_| self.rig.ledger.round().is_some())
    }

    fn send_shares_until(
        &mut self,
        is_done: fn(&Study) -> bool,
        send: fn(&mut Rig, Range<usize>) -> &mut Rig,
    ) {
        for site in self.rig.holders() {
            if !is_done(self.rig.ledger.study().unwrap()) {
                send(&mut self.rig, site..site + 1);
            }
        }
    }
}
