//! Random histories, attacked from outside: every sum that is opened on one model is kept, and solved for each site.
//!
//! The attacker knows nothing of the retry rule. It reads each site's term off the integers that the site has sent, and takes
//! the sites' updates for unrelated. Uploads are encoded and reviewed for real, but not masked or proven.
//!
//! Some histories have an [operator] who gives orders at random, and their [promises] are checked after each entry.
//!
//! `HISTORIES=10000` plays more of them, and `--nocapture` shows how often studies waited for the root.

mod operator;
mod promises;
mod ranking;
mod solver;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::prelude::*;
use rayon::prelude::*;
use wardround_encoding::{Exposure, MARK_WIDTH, Repeat, Review};
use wardround_fixtures::CurrentStudy;
use wardround_identity::Name;
use wardround_ledger::{Decision, Study};
use wardround_plan::{ClipNorm, Forecast};
use wardround_protocol::{AbortReason, ChangedTerms, Charter, RetryWait, SiteMessage, Stage, Steering};
use wardround_secagg::Pass;
use wardround_words::Words;

use self::operator::Operator;
use self::promises::{Promise, Promises};
use self::solver::is_isolated;
use crate::gate::set_rounds;
use crate::retries::restore;
use crate::rig::*;

const SIZES: [usize; 3] = [3, 5, 12];
const ROUNDS: usize = 12;
const USUAL_UPDATE: f32 = 1e-4;

#[test]
fn no_history_lets_a_reader_solve_for_a_site_that_no_waiver_names() {
    attack_all(count_or(60), History::play);
}

#[test]
fn nor_does_one_under_a_fixed_norm_in_which_going_back_changes_the_learning_rate() {
    attack_all(count_or(30), with_a_falling_rate);
}

#[test]
fn nor_does_one_in_which_waived_sites_repeat_their_sum_under_another_rate() {
    assert_eq!(with_a_falling_rate(1006).leak, None);
}

fn with_a_falling_rate(seed: u64) -> History {
    let history = History::new(seed, |charter, _| charter.limits.clip_norm = ClipNorm::Fixed(0.01));
    History { rate_after_going_back: 0.5, ..history }.played()
}

/// It comes back to a lost sum after two restores, when another site is the idle one.
#[test]
fn nor_does_the_one_history_of_ten_thousand_that_once_did() {
    assert_eq!(History::play(6344).leak, None);
}

fn attack_all(count: u64, play: impl Fn(u64) -> History + Send + Sync) {
    let seeds = operator::traced_seed().map_or(0..count, |seed| seed..seed + 1);
    let histories: Vec<_> = seeds.into_par_iter().map(play).collect();
    for sites in SIZES {
        let of_size = || histories.iter().filter(|it| it.weights.len() == sites);
        let total = |count: fn(&History) -> usize| of_size().map(count).sum::<usize>();
        println!(
            "{sites} sites: {} histories saved {} versions and opened {} further sums on a model; {} waited for \
             --same-sites, and {} for a waiver with names",
            of_size().count(),
            total(|it| it.eras.len() - 1),
            total(|it| it.sums.values().map(|sums| sums.len() - 1).sum()),
            total(|it| it.waited_for_the_same_sites.into()),
            total(|it| it.waited_for_names.is_some().into()),
        );
        let mut causes: BTreeMap<String, (usize, usize)> = BTreeMap::new();
        for (cause, history) in of_size().filter_map(|it| Some((it.waited_for_names?, it))) {
            let (waited, shown) = causes.entry(format!("{cause:?}")).or_default();
            (*waited, *shown) = (*waited + 1, *shown + usize::from(history.needed_names));
        }
        println!(
            "  By cause, how many waited for names, and how many of those then showed a named site: {causes:?}"
        );
    }
    let leaks = Vec::from_iter(histories.iter().filter_map(|history| history.leak.as_ref()));
    assert!(leaks.is_empty(), "{} histories leak, such as {}", leaks.len(), leaks[0]);
    let retries = histories.iter().flat_map(|it| it.sums.values()).filter(|sums| sums.len() > 1).count();
    assert!(retries as u64 > count / 2, "only {retries} models had several sums");
}

#[test]
fn no_order_of_an_operators_acts_breaks_a_promise() {
    let broken = broken_promises(count_or(120));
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
fn broken_promises(count: u64) -> BTreeMap<Promise, (usize, String)> {
    let seeds = operator::traced_seed().map_or(0..count, |seed| seed..seed + 1);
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
    /// What all updates but an outlier's are multiplied by, and what going back multiplies that by.
    rate: f32,
    rate_after_going_back: f32,
    idle: BTreeSet<usize>,
    /// Whether a site has stopped or begun to move since the last version. Two that swap within a step would go unnoticed.
    has_switched: bool,
    /// The era of each version.
    eras: Vec<usize>,
    /// For each era, the [terms](Self::uploads) of each opened sum.
    sums: BTreeMap<usize, Vec<Vec<(f64, f64)>>>,
    /// The eras and the sites that a waiver covers. It ends for an era once a version is saved there.
    waived: BTreeSet<(usize, usize)>,
    waited_for_the_same_sites: bool,
    /// The cause that `status` gave when the study first needed a waiver with names, with all its sites online.
    waited_for_names: Option<Option<ChangedTerms>>,
    /// Whether the sums have shown a site that a waiver had named.
    needed_names: bool,
    leak: Option<String>,
    operator: Option<Operator>,
    promises: Arc<Mutex<Promises>>,
    /// From now on every site delivers, the leader is careful, and no sum is rejected.
    is_calm: bool,
}

impl History {
    fn play(seed: u64) -> Self {
        Self::new(seed, |_, _| {}).played()
    }

    fn played(mut self) -> Self {
        set_rounds(&mut self.rig, 999);
        for _ in 0..ROUNDS {
            self.let_sites_change();
            self.go_back_now_and_then();
            self.play_a_round();
        }
        self
    }

    /// `edit` also takes the number of sites.
    fn new(seed: u64, edit: impl FnOnce(&mut Charter, usize)) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let sites = SIZES[seed as usize % SIZES.len()];
        let quorum = rng.random_range((sites / 2).max(3)..=sites);
        let clip_norm = if rng.random_ratio(1, 4) { ClipNorm::MEDIAN } else { ClipNorm::Outliers };
        let terms = |charter: &mut Charter| {
            (charter.max_weight, charter.scores_last, charter.limits.clip_norm) = (20_000, true, clip_norm);
            edit(charter, sites);
        };

        let mut history = Self {
            rig: Rig::signed(sites, quorum, terms),
            weights: (0..sites).map(|_| (100.0 * 30f64.powf(rng.random())) as u32).collect(),
            rng,
            seed,
            quorum,
            rate: 1.0,
            rate_after_going_back: 1.0,
            idle: BTreeSet::new(),
            has_switched: false,
            eras: vec![0],
            sums: BTreeMap::new(),
            waived: BTreeSet::new(),
            waited_for_the_same_sites: false,
            waited_for_names: None,
            needed_names: false,
            leak: None,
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

    fn go_back_now_and_then(&mut self) {
        if self.rig.version() > 0 && self.rng.random_ratio(1, 6) {
            if self.rng.random_ratio(1, 3) {
                self.score();
            }
            let to = self.rng.random_range(0..self.eras.len());
            restore(&mut self.rig, to as u64);
            self.eras.push(self.eras[to]);
            self.rate *= self.rate_after_going_back;
        }
    }

    /// The study ends with a scoring round, and is amended to go on.
    fn score(&mut self) {
        let (rig, sites) = (&mut self.rig, self.weights.len());
        set_rounds(rig, rig.version());
        if rig.ledger.study().unwrap().is_scoring() {
            crate::gate::deal(rig, &self.weights);
            if crate::retries::seals(rig, 0..sites) {
                rig.play_until(Stage::Unmask);
                rig.send_releases(0..sites).order(Decision::Score(None));
            } else {
                rig.order(Decision::Abort(AbortReason::RetryRule));
            }
        }
        set_rounds(rig, 999);
    }

    /// Returns `None` unless the round ends with a version or a score.
    fn play_a_round(&mut self) -> Option<()> {
        let (sites, era) = (self.sites_left(), *self.eras.last().unwrap());
        self.quorum = self.study().settings().quorum as usize;
        let absent = if self.strikes(3) { self.rng.random_range(0..=sites - self.quorum) } else { 0 };
        self.sign_what_status_asks_for(sites - absent);
        // A site's records, and so its update, go by the model alone.
        let of_model = &mut StdRng::seed_from_u64(self.seed << 16 | era as u64);
        self.rig.update = self.rate * USUAL_UPDATE * of_model.random_range(1.0..8.0);
        self.rig.updates = of_model
            .random_ratio(1, 3)
            .then(|| (of_model.random_range(0..self.weights.len()), 0.5))
            .into_iter()
            .collect();
        self.rig.updates.extend(self.idle.iter().map(|&site| (site, 0.0)));

        let rig = &mut self.rig;
        rig.decide(Decision::Invite((0..sites).map(name).collect()));
        rig.ledger.round()?;
        rig.send_keys(0..self.quorum.max(sites * 2 / 3)).order(Decision::FormCommittee);
        self.meddle_in_the_round()?;
        let rig = &mut self.rig;
        for (site, &weight) in self.weights[..sites].iter().enumerate() {
            rig.send(site, SiteMessage::Deal(rig.deal(site, |dealing| dealing.weight = weight)));
        }
        rig.order(Decision::FormCohort);
        rig.send_withdrawals(sites - absent..sites);
        let mut counted = Vec::from_iter(0..sites - absent);
        counted.iter().for_each(|&site| _ = rig.accept([site]));
        self.meddle_in_the_round()?;
        let is_careless = self.strikes(4) || self.rig.ledger.format() == Some(8);
        let rig = &mut self.rig;
        if is_careless {
            // This leader is careless, so only the replicas stand in its way.
            counted.shuffle(&mut self.rng);
            let left_out =
                counted.split_off(self.rng.random_range(self.quorum..=counted.len() + 2).min(counted.len()));
            rig.decide(Decision::LeaveOut(left_out.into_iter().map(name).collect()));
        } else if let Some((_, decision @ Decision::LeaveOut(_))) =
            Leader::new(0..sites - absent).within(Duration::from_secs(1), rig)
        {
            rig.order(decision);
        }
        rig.decide(Decision::Close);
        boot_ids(&[0, 1]).into_iter().for_each(|node| _ = rig.store(node));
        if rig.ledger.cursor().stage != Stage::Confirm {
            rig.order(Decision::Abort(AbortReason::RetryRule));
            return None;
        }
        if self.study().is_scoring() {
            return self.end_the_scoring_round();
        }
        let (terms, reports) = self.uploads();
        let learned = self.review(&reports)?;
        self.attack(era, terms);
        self.meddle_in_the_round()?;
        if self.strikes(4) {
            self.rig.order(Decision::Abort(AbortReason::RejectedByValidation));
            return None;
        }
        self.send_shares_until(Study::can_unmask, Rig::send_releases);
        let mut new = self.rig.numbered_version();
        (new.forecast, new.metrics) = (learned, self.operator.as_mut().and_then(Operator::figures));
        self.rig.order(Decision::Save(new));
        self.eras.push(era + 1);
        self.waived.retain(|&(of, _)| of != era);
        self.has_switched = false;
        Some(())
    }

    fn end_the_scoring_round(&mut self) -> Option<()> {
        self.send_shares_until(Study::can_review, Rig::send_confirmations);
        self.send_shares_until(Study::can_review, Rig::send_mask_keys);
        let (study, round) = (self.study(), self.rig.ledger.round().unwrap());
        let weights = round.progress().accepted.into_iter().filter_map(|site| round.weight_of(&site));
        if study.charter.body.is_lopsided(study.weight_cap(), weights) {
            self.rig.order(Decision::Abort(AbortReason::OneSiteOutweighs));
        } else {
            self.rig.open();
            // This sum has no updates, but a waiver covers its era from now on.
            self.sums.entry(*self.eras.last().unwrap()).or_default();
        }
        self.meddle_in_the_round()?;
        self.send_shares_until(Study::can_unmask, Rig::send_releases);
        self.rig.order(Decision::Score(self.operator.as_mut().and_then(Operator::figures)));
        Some(())
    }

    /// The root helps only if the study would wait even with all its sites online, or else now and then.
    fn sign_what_status_asks_for(&mut self, online: usize) {
        let sites = self.weights.len();
        let online = if self.strikes(4) { online } else { sites };
        let wait = |rig: &Rig| crate::retries::wait(rig, 0..online as u32);
        if wait(&self.rig).is_some_and(|wait| wait.to_string().contains("--same-sites")) {
            self.waited_for_the_same_sites |= online == sites;
            self.rig.steer(Steering::AllowRetry(self.rig.waiver(&[])));
        }
        if let Some(RetryWait::Sites { exposed, failing, changed_terms, .. }) = wait(&self.rig)
            && failing.is_empty()
        {
            let named = Vec::from_iter((0..sites).filter(|&site| exposed.contains(&name(site))));
            self.waited_for_names = self.waited_for_names.or((online == sites).then_some(changed_terms));
            self.waive(&named);
            // Such a waiver gives up the next step, even if the only sum on this model so far has scored it.
            let era = *self.eras.last().unwrap();
            self.waived.extend(named.iter().map(|&site| (era, site)));
        }
    }

    fn waive(&mut self, named: &[usize]) {
        self.rig.steer(Steering::AllowRetry(self.rig.waiver(named)));
        let era = *self.eras.last().unwrap();
        // With named sums, a waiver is needed even before a model's first sum.
        let own = self.study().charter.body.keeps_its_sites().then_some(era);
        let eras = self.sums.range(era..).map(|(&era, _)| era).chain(own);
        self.waived.extend(eras.flat_map(|era| named.iter().map(move |&site| (era, site))));
    }

    /// What each site counts for in the sealed sum and how much of its update it has sent, and the sum of the size reports.
    fn uploads(&self) -> (Vec<(f64, f64)>, Vec<i64>) {
        let (rig, format) = (&self.rig, self.rig.format());
        let round = rig.ledger.round().unwrap();
        let (counted, mut reports): (Vec<Name>, _) = (round.progress().accepted, vec![0; 96]);
        let term = |(site, &declared): (usize, &u32)| {
            if !counted.contains(&name(site)) {
                return (0.0, 0.0);
            }
            let (weight, sent) = (round.context().unwrap().capped(declared), rig.encode(site).0);
            reports
                .iter_mut()
                .zip(&sent[format.layout().values() as usize..])
                .for_each(|(sum, it)| *sum += it);
            (weight.into(), format.planned().unwrap().site_update(&sent, weight).unwrap().mean[0][0])
        };
        (self.weights.iter().enumerate().map(term).collect(), reports)
    }

    /// Decides as the leader does. If the sum is then opened, it returns what the study learns by saving it.
    fn review(&mut self, reports: &[i64]) -> Option<Forecast> {
        self.send_shares_until(Study::can_review, Rig::send_confirmations);
        self.send_shares_until(Study::can_review, Rig::send_mask_keys);
        let (rig, format) = (&self.rig, self.rig.format());
        let (study, round) = (rig.ledger.study().unwrap(), rig.ledger.round().unwrap());
        let context = round.context().unwrap();
        let weight = |site: &Name| context.capped(round.weight_of(site).unwrap());
        let weights = Vec::from_iter(round.progress().accepted.iter().map(weight));
        let forecast = Forecast { plan: context.plan.clone(), ..study.forecast().clone() };
        let (decision, learned) = match format.planned().unwrap().review(&forecast, reports, &weights, 1) {
            Review::Open(opening) => {
                let (forecast, idle_sites) = (opening.forecast().clone(), opening.idle_sites());
                let learned =
                    opening.judge(&[], &Words::from_signed(MARK_WIDTH, &[0]), &rig.model, &[]).unwrap().next;
                (Decision::OpenSum { forecast, idle_sites, clipped: opening.clipped_sites() }, Some(learned))
            }
            Review::Repeat(Repeat { cause, next }) => {
                (Decision::Repeat { after: Pass::Reports, cause, next, inquiry: None }, None)
            }
            Review::KeepClosed(Exposure::OneSiteOutweighs) => {
                (Decision::Abort(AbortReason::OneSiteOutweighs), None)
            }
            Review::KeepClosed(Exposure::TooFewMoved) => (Decision::Abort(AbortReason::TooFewMoved), None),
            Review::Malformed => panic!("the reports are honest"),
        };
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

    fn attack(&mut self, era: usize, terms: Vec<(f64, f64)>) {
        let sums = self.sums.entry(era).or_default();
        // Scaling a whole sum changes nothing that it shows. But a site that joins at a lower rate must not seem larger for that.
        sums.push(terms.into_iter().map(|(weight, sent)| (weight, sent / f64::from(self.rate))).collect());
        // An update that dwarfs the others shows in any sum, which is a known issue. So each is measured by the most that
        // clipping has left of it.
        let most_left = |site: usize| sums.iter().map(|sum| sum[site].1).fold(f64::MIN_POSITIVE, f64::max);
        let measure = |(site, &(weight, left)): (usize, &(f64, f64))| weight * left / most_left(site);
        let sums = Vec::from_iter(sums.iter().map(|sum| Vec::from_iter(sum.iter().enumerate().map(measure))));
        for site in 0..self.weights.len() {
            if is_isolated(&sums, site) && !is_isolated(&sums[..sums.len() - 1], site) && sums.len() > 1 {
                if self.waived.contains(&(era, site)) {
                    self.needed_names = true;
                } else {
                    self.leak
                        .get_or_insert(format!("seed {}, era {era}: site {site} in {sums:?}", self.seed));
                }
            }
        }
    }
}
