//! An operator who gives orders at random, between rounds and within them, under a charter with random terms.
//!
//! The root signs whatever the operator asks for, and the ledger rejects some of it. `SEED=7` plays only that history, and
//! prints its audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::prelude::*;
use wardround_fixtures::CurrentStudy;
use wardround_identity::{Membership, Time};
use wardround_ledger::{Backup, Command, Decision, Ledger, Outcome};
use wardround_model::{Decay, Metrics, Schedule, Vote};
use wardround_protocol::{
    BACKUP_LEASE, BestRule, Charter, Exposed, Graph, Mode, Operation, RestoreWaiver, RetryWait, Revision,
    Risk, RoundLimits, Settings, Steering,
};

use super::History;
use super::promises::{Promise, Promises};
use crate::choosing::loss;
use crate::deletion::{begin_backup, retain};
use crate::rig::*;

const ROUNDS: usize = 24;
/// The rounds within which a study must succeed, once it is left in peace and given all that it asks for.
const CALM_ROUNDS: usize = 8;
const YEAR: Duration = Duration::from_secs(365 * 86_400);

type Act = fn(&mut History);

/// Each act, and how often it is drawn.
const ACTS: &[(Act, u32)] = &[
    (|it| (0..2).for_each(|_| it.go_back()), 2),
    (History::amend, 5),
    (History::revise, 3),
    (History::go_back, 6),
    (History::keep_fewer, 3),
    (History::pause, 1),
    (History::stop, 1),
    (|it| _ = it.rig.steer(Steering::StopAfterRound), 1),
    (|it| it.stop_and_keep_the_last(1), 1),
    (History::back_up, 4),
    (History::follow_a_backup, 2),
    (History::restore_the_cluster, 2),
    (History::begin_a_history_of_the_log, 1),
    (History::archive, 1),
    (History::renew, 1),
    (History::revoke, 1),
    (History::let_time_pass, 1),
    (|it| _ = it.rig.steer(Steering::Resume), 1),
    (|it| _ = it.rig.steer(Steering::AbortRound { round: it.rig.round() }), 1),
    (|it| it.rig.ledger = Ledger::from_snapshot(&it.rig.snapshot()).unwrap(), 2),
];

pub struct Operator {
    rng: StdRng,
    backups: Vec<Moment>,
}

/// A backup, and what the checkers knew when it was taken.
#[derive(Clone)]
struct Moment {
    id: u64,
    backup: Backup,
    lines: Vec<String>,
    promises: Promises,
    eras: Vec<usize>,
    idle: BTreeSet<usize>,
}

pub fn traced_seed() -> Option<u64> {
    std::env::var("SEED").ok().map(|seed| seed.parse().unwrap())
}

impl Operator {
    /// What a round's sites report of the version that they received, and how they vote on it.
    pub fn figures(&mut self) -> (Option<Metrics>, Option<Vote>) {
        let figure = self.rng.random_ratio(7, 8).then(|| self.rng.random::<f64>());
        // The last digits decide the vote, so that it does not follow from the figure.
        (
            figure.map(loss),
            figure.and_then(|it| {
                [None, Some(Vote::Won), Some(Vote::Lost), Some(Vote::Lost)][(it * 1e9) as usize % 4]
            }),
        )
    }
}

impl History {
    /// Plays a history with an operator, and returns the promises that it broke.
    pub fn operated(seed: u64) -> BTreeMap<Promise, String> {
        let mut rng = StdRng::seed_from_u64(!seed);
        let mut history = Self::new(seed, |it, sites| draw_terms(it, sites, &mut rng));

        history.operator = Some(Operator { rng, backups: Vec::new() });
        history.watch_promises();
        history.renew();
        history.go_on();
        if seed.is_multiple_of(2) {
            history.keep_fewer();
        }
        for _ in 0..ROUNDS {
            history.let_sites_change();
            while history.rng.random() {
                history.act();
            }
            if history.rng.random_ratio(3, 4) {
                history.end_the_waits();
            }
            history.play_a_round();
        }
        history.demand_progress();
        // A restore of the cluster would forget a revocation, since the rig has no kits.
        history.end_the_mandate(|it| if it.rng.random() { it.let_the_lead_act() } else { it.amend() });
        history.stop_and_keep_the_last(seed % 2);
        (0..12).for_each(|_| history.act());
        history.verify_the_log();
        history.promises.lock().unwrap().broken.clone()
    }

    /// Returns `None` if the round is over afterwards.
    pub fn meddle_in_the_round(&mut self) -> Option<()> {
        if self.operator.is_some() && self.strikes(if self.study().is_scoring() { 2 } else { 8 }) {
            self.act();
        }
        self.rig.ledger.round().map(drop)
    }

    fn operator(&mut self) -> &mut Operator {
        self.operator.as_mut().unwrap()
    }

    fn watch_promises(&mut self) {
        *self.promises.lock().unwrap() = Promises::of(self.study());
        let promises = self.promises.clone();
        self.rig.watcher = Some(Box::new(move |ledger, entry, events| {
            promises.lock().unwrap().check(ledger, entry, events)
        }));
    }

    fn act(&mut self) {
        if self.study().lead().is_some() && self.rng.random() {
            return self.let_the_lead_act();
        }
        ACTS.choose_weighted(&mut self.rng, |(_, often)| *often).unwrap().0(self);
    }

    fn some_version(&mut self) -> u64 {
        let index = self.rng.random_range(0..self.eras.len());
        self.study().versions()[index].number
    }

    fn amend(&mut self) {
        let (mut settings, step) = (self.study().settings().clone(), self.study().newest().step());
        let quorums = self.study().charter.body.least_quorum..=self.sites_left() as u32;
        match self.rng.random_range(0..6) {
            0 | 1 => settings.rounds = step + self.rng.random_range(0..8),
            2 => settings.quorum = self.rng.random_range(quorums),
            3 | 4 => settings.target.loss_millionths = Some(self.rng.random_range(0..500_000)),
            _ => settings.graph = if settings.graph == Graph::Ring { Graph::Complete } else { Graph::Ring },
        }
        self.rig.steer(Steering::Amend(settings));
    }

    fn revise(&mut self) {
        // Otherwise the root would take nearly every lead's study over.
        if self.study().charter.body.lead().is_some() && self.rng.random_ratio(3, 4) {
            return;
        }
        let (choice, cap) = (self.rng.random_range(0..4), self.rng.random_range(300..20_000));
        let code = wardround_identity::Digest::of(&u32::to_le_bytes(cap));
        if choice == 1 {
            self.rig.apply(Command::KeepCode { code, storing_nodes: boot_ids(&[0, 1]), lead: None });
        }
        self.revise_with(|charter, revision| match choice {
            0 => charter.max_weight = cap,
            1 => {
                revision.settings.rounds += 3;
                let terms =
                    wardround_protocol::TrainerTerms { code, command: Vec::new(), packages: Vec::new() };
                charter.trainer = Some(terms.into());
            }
            2 => (charter.max_rounds, revision.exposes) = (charter.max_rounds - 1, Exposed::NOBODY),
            _ => revision.renews_teams = true,
        });
    }

    /// Every hospital approves it, in any order.
    fn revise_with(&mut self, edit: impl FnOnce(&mut Charter, &mut Revision)) {
        let revision = self.rig.revision(edit);
        self.rig.propose(&revision);
        let mut sites = Vec::from_iter(0..self.sites_left());
        sites.shuffle(&mut self.rng);
        sites.into_iter().for_each(|site| _ = self.rig.approve(&revision, site, self.weights[site]));
        // The rig's spare site takes no part.
        self.rig.approve(&revision, self.weights.len(), 0);
    }

    /// Gives the study more rounds.
    fn go_on(&mut self) {
        let settings = self.study().settings().clone();
        let rounds = settings.rounds.max(self.study().newest().step()) + 6;
        self.rig.steer(Steering::Amend(Settings { rounds, ..settings }));
    }

    /// To the first version, to any, or to one of the last. That also undoes an earlier return.
    fn go_back(&mut self) {
        let count = self.eras.len();
        let choices = [0..1, 0..count, count.saturating_sub(3)..count, count.saturating_sub(3)..count];
        let indices = choices.choose(&mut self.rng).unwrap().clone();
        let index = self.rng.random_range(indices);
        let version = self.study().versions()[index];
        if self.study().versions().is_archived(version) && self.rng.random() {
            let (study, storing_nodes) = (self.rig.study(), boot_ids(&[0, 1]));
            self.rig.apply(Command::Recall {
                study,
                version: version.number,
                storing_nodes,
                until: u64::MAX,
            });
        }
        self.rig.steer(Steering::Restore(self.rig.restoration(version.number)));
        self.eras.resize(self.study().versions().len(), self.eras[index]);
    }

    fn keep_fewer(&mut self) {
        self.rig.now = self.rig.now + Duration::from_secs(1);
        let (now, named, rng) = (self.rig.now, self.rig.version(), &mut self.rng);
        retain(&mut self.rig, |rule| {
            (rule.signed_at, rule.last) = (now, rng.random_range(2..5));
            rule.every = rng.random::<bool>().then(|| rng.random_range(2..5));
            rule.versions = [named + rng.random_range(0..4), named + rng.random_range(4..9)].into();
        });
    }

    fn stop_and_keep_the_last(&mut self, last: u64) {
        self.stop();
        self.rig.now = self.rig.now + Duration::from_secs(1);
        let terms = (self.rig.now, last, Some(self.rig.version()));
        retain(&mut self.rig, |rule| (rule.signed_at, rule.last, rule.finished_at) = terms);
    }

    fn pause(&mut self) {
        let at_version = self.rig.version() + self.rng.random_range(0..3);
        self.rig.steer(Steering::Pause { at_version });
    }

    fn stop(&mut self) {
        self.rig.steer(Steering::Stop);
    }

    fn archive(&mut self) {
        let (study, version, before) = (self.rig.study(), self.some_version(), self.some_version());
        self.rig.steer(Steering::KeepOnNodes { version });
        self.rig.apply(Command::Archive {
            by: self.rig.operator.clone(),
            study,
            before,
            location: "/archive".into(),
        });
    }

    fn renew(&mut self) {
        let not_after = self.rig.now + YEAR;
        self.rig.operator.not_after = not_after;
        let renewed = |site| root().sign(Membership { not_after, ..membership(site, &key(site)).body });
        let memberships = (0..self.sites_left()).map(renewed).collect();
        assert_eq!(self.rig.operate(Operation::Enrol(memberships)), Outcome::Done);
    }

    /// The rig's sites expect to be heard, so none is revoked within a round.
    fn revoke(&mut self) {
        if self.sites_left() > self.study().settings().quorum as usize && self.study().round().is_none() {
            self.rig.operate(Operation::Revoke(name(self.sites_left() - 1)));
        }
    }

    fn let_time_pass(&mut self) {
        self.rig.now = self.rig.now + BACKUP_LEASE * 2 / 3;
        self.rig.apply(Command::Checkpoint);
    }

    fn back_up(&mut self) {
        let (id, backup) = (begin_backup(&mut self.rig), Backup::of(&self.rig.ledger));
        self.promises.lock().unwrap().note_backup(id, &backup.given_up(self.study()), self.rig.now);
        let (lines, promises) = (self.rig.lines.clone(), self.promises.lock().unwrap().clone());
        let moment = Moment { id, backup, lines, promises, eras: self.eras.clone(), idle: self.idle.clone() };
        self.operator().backups.push(moment);
    }

    fn some_backup(&mut self) -> Option<Moment> {
        let Operator { backups, rng, .. } = self.operator();
        backups[backups.len().saturating_sub(2)..].choose(rng).cloned()
    }

    fn follow_a_backup(&mut self) {
        let Some(Moment { id, backup, .. }) = self.some_backup() else { return };
        let (taken_at, audit_lines) = (backup.taken_at(), backup.audit_frontier().size());
        self.rig.operate(match self.rng.random_range(0..5) {
            0 => Operation::FinishBackup { taken_at, audit_lines },
            1 | 2 => Operation::EndBackup(id),
            _ => Operation::ProlongBackup(id),
        });
    }

    /// As after a forced start or a general power cut.
    fn begin_a_history_of_the_log(&mut self) {
        let next = self.rig.ledger.history() + 1;
        self.rig.ledger.enter_history(next);
        self.promises.lock().unwrap().forget_the_rule();
    }

    fn restore_the_cluster(&mut self) {
        let Some(moment) = self.some_backup() else { return };
        self.verify_the_log();

        let (rig, format) = (&mut self.rig, moment.backup.format());
        let (ledger, lines) = moment.backup.restore(&rig.authority);
        self.promises.lock().unwrap().go_on_from(moment.promises, &ledger, &lines);
        (rig.ledger, rig.lines) = (ledger, [moment.lines, lines].concat());
        self.eras = moment.eras;
        (self.idle, self.has_switched) = (moment.idle, true);
        rig.now = rig.now + Duration::from_secs(1);
        rig.apply(Command::Found { format, replicas: [0, 1, 2].into(), aggregators: [].into() });
        for boot_id in boot_ids(&[0, 1, 2]) {
            rig.apply(Command::Join { boot_id, replaces: None });
        }

        // Even a study that does not ask for the waiver may be given it.
        if self.rng.random() {
            self.waive_after_the_backup(self.rig.now);
        }
    }

    fn waive_after_the_backup(&mut self, restored_at: Time) {
        let waiver = RestoreWaiver {
            study: self.rig.study(),
            revision: 0,
            version: self.rig.version(),
            after_backup: restored_at,
        };
        self.rig.steer(Steering::WaiveRestore(root().sign(waiver)));
        self.eras.resize(self.study().versions().len(), *self.eras.last().unwrap());
    }

    /// Does what the study's status asks of an operator.
    fn end_the_waits(&mut self) {
        if self.study().is_finished() {
            self.go_on();
            if self.strikes(2) {
                self.go_back();
            }
        }
        if self.study().charter.body.has_teams() {
            self.rig.steer(Steering::FormTeams);
        }
        if self.study().paused() {
            self.rig.steer(Steering::Resume);
        }
        if let Some(RetryWait::WaiverAfterBackup { restored_at }) = wait(&self.rig, 0..u32::MAX) {
            self.waive_after_the_backup(restored_at);
        }
    }

    fn demand_progress(&mut self) {
        if self.study().versions().is_erased() {
            return;
        }
        self.is_calm = true;
        let goes_on = self.goes_on() || {
            // No site has fewer samples, so all then weigh alike.
            let lightest = *self.weights.iter().min().unwrap();
            self.revise_with(|charter, revision| {
                (charter.max_weight, revision.renews_teams) = (lightest, true)
            });
            self.goes_on()
        };
        let movers = (0..self.sites_left()).filter(|site| !self.idle.contains(site)).count();
        let has_idle_teams = !self.idle.is_empty() && self.needs_a_revision();
        let seen = || format!("{:?} and {:?}", self.study().aborts(), wait(&self.rig, 0..u32::MAX));
        self.promises.lock().unwrap().require(Promise::GoesOn, goes_on || movers < 3 || has_idle_teams, seen);
    }

    fn goes_on(&mut self) -> bool {
        (0..CALM_ROUNDS).any(|_| {
            self.end_the_waits();
            let (mut leader, charter) = (Leader::new(0..self.weights.len()), &self.study().charter.body);
            leader.weights = self.weights.iter().map(|&it| charter.has_teams().then_some(it)).collect();
            let decision = leader.within(Duration::from_secs(600), &self.rig);
            matches!(decision, Some((_, Decision::Invite(_) | Decision::FormTeams(_))))
                && self.play_a_round().is_some()
        })
    }

    /// Whether the teams that have no revoked or idle site are too few for the quorum, and the status says so.
    fn needs_a_revision(&self) -> bool {
        let is_useful = |site: &usize| *site < self.sites_left() && !self.idle.contains(site);
        let useful = self.rig.teams().into_iter().filter(|team| team.iter().all(is_useful));
        let weights = Vec::from_iter(self.weights.iter().copied().map(Some));
        let online = |site| (site as usize) < weights.len();
        let status = self.study().team_status(self.rig.ledger.roster(), self.rig.now, online, &weights);
        useful.flatten().count() < self.study().settings().quorum as usize
            && status.is_some_and(|status| status.wait().is_some_and(|wait| wait.contains("--revises")))
    }

    fn verify_the_log(&mut self) {
        let flaw = flaw_in_the_log(&mut self.rig);
        if traced_seed().is_some() {
            self.rig.lines.iter().for_each(|line| println!("{}", line.trim_end()));
        }
        self.promises.lock().unwrap().require(Promise::LogVerifies, flaw.is_none(), || format!("{flaw:?}"));
    }
}

/// Draws the terms that the ledger acts on. The rig's sites add no noise, so `privacy` is left to `testing/dst`.
fn draw_terms(charter: &mut Charter, sites: usize, rng: &mut StdRng) {
    charter.scores_last = rng.random_ratio(2, 3);
    charter.best = rng.random_ratio(3, 4).then(|| BestRule {
        metric: "loss".into(),
        site: None,
        mode: if rng.random() { Mode::Min } else { Mode::Max },
        patience: rng.random::<bool>().then(|| rng.random_range(1..4)),
        min_delta: 0.0,
    });
    if rng.random_ratio(1, 3) {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    }
    charter
        .accepted_risks
        .extend([Risk::ChangingSites, Risk::DominantSite].iter().filter(|_| rng.random_ratio(1, 6)));
    charter.shown_sites.extend(rng.random_ratio(1, 4).then(|| name(0)).filter(|_| charter.least_quorum > 3));
    charter.blur.extend(rng.random_ratio(1, 4).then(|| "*".into()));
    charter.members.sites = rng.random::<bool>().then(|| (0..sites).map(name).collect());
    charter.round_limits =
        rng.random::<bool>().then_some(RoundLimits { max_wait_s: Some(60), max_deadline_boxes: 2.0 });
    let schedule = Schedule { warmup_rounds: 2, decay: Decay::Cosine, decay_rounds: None, final_factor: 0.1 };
    charter.schedule = rng.random::<bool>().then_some(schedule);
}
