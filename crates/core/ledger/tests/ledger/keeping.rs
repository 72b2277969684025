//! Whatever an operator does under a rule for deleting, a version is kept exactly while a reason names it.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_fixtures::CurrentStudy;
use wardround_identity::Time;
use wardround_ledger::{Backup, Decision, Ledger, Outcome, Study};
use wardround_model::Vote;
use wardround_protocol::{BestRule, Event, Mode, Operation, Settings, Stage, Steering, Target};

use crate::choosing::loss;
use crate::deletion::{begin_backup, retain};
use crate::histories::ranking::Ranking;
use crate::restores::{restore, waive};
use crate::rig::*;

const LAST: usize = 3;
const NAMED_STEP: u64 = 4;

#[test]
fn a_version_is_kept_exactly_while_a_reason_names_it() {
    for seed in 0..8 {
        let (mut rng, mut world) = (StdRng::seed_from_u64(seed), World::new());
        for _ in 0..40 {
            world.act(&mut rng);
            world.check(seed);
        }
    }
}

struct World {
    rig: Rig,
    /// The versions that each running backup lists, by its id.
    backups: BTreeMap<u64, BTreeSet<u64>>,
    ranking: Ranking,
    /// The first of the last versions, as of the latest save. Going back adds a version and deletes none for that.
    first_of_the_last: u64,
}

impl World {
    fn new() -> Self {
        let rule =
            BestRule { metric: "loss".into(), site: None, mode: Mode::Min, patience: None, min_delta: 0.0 };
        let mut rig = Rig::signed(INVITED, QUORUM, |charter| charter.best = Some(rule));
        let target = Target { loss_millionths: Some(100_000), ..Target::default() };
        rig.steer(Steering::Amend(Settings { rounds: 999, target, ..study(&rig).settings().clone() }));
        let mut world =
            Self { rig, backups: BTreeMap::new(), ranking: Ranking::default(), first_of_the_last: 0 };
        world.give_the_rule();
        world
    }

    fn act(&mut self, rng: &mut StdRng) {
        match rng.random_range(0..12) {
            0 | 1 => {
                let id = begin_backup(&mut self.rig);
                self.backups.insert(id, listed(&Backup::of(&self.rig.ledger)));
            }
            2 | 3 => {
                if let Some((id, _)) = self.backups.pop_first() {
                    self.rig.operate(Operation::EndBackup(id));
                }
            }
            4 => {
                let kept = Vec::from_iter(kept(&self.rig));
                let earlier = kept[rng.random_range(0..kept.len())];
                self.ranking.go_back(self.rig.version(), earlier, |it| kept.contains(&it));
                assert_eq!(self.rig.steer(Steering::Restore(self.rig.restoration(earlier))), Outcome::Done);
            }
            5 => {
                self.ranking.leave(self.rig.version());
                let backup = Backup::of(&self.rig.ledger);
                restore(&mut self.rig, &backup);
                assert_eq!(kept(&self.rig), listed(&backup));
                self.backups.clear();
                waive(&mut self.rig);
                self.give_the_rule();
            }
            6 => self.rig.ledger = Ledger::from_snapshot(&self.rig.snapshot()).unwrap(),
            _ => self.save(rng.random_range(0.0..1.0)),
        }
    }

    fn save(&mut self, figure: f64) {
        let (vote, kept) = (if figure < 0.3 { Vote::Won } else { Vote::Lost }, kept(&self.rig));
        self.ranking.note_vote(self.rig.version(), vote, true, |it| kept.contains(&it));
        self.ranking.given_up.clear();
        self.rig.play_until(Stage::Unmask);
        self.rig.send_releases(0..INVITED);
        let new = edited(self.rig.numbered_version(), |it| {
            (it.metrics, it.vote) = (Some(loss(figure)), Some(vote))
        });
        self.rig.order(Decision::Save(new));
        self.rig.steer(Steering::Resume);
        self.note_the_last();
    }

    fn give_the_rule(&mut self) {
        let outcome = retain(&mut self.rig, |it| {
            (it.last, it.versions, it.signed_at) = (LAST as u64, [NAMED_STEP].into(), Time(1));
        });
        assert_eq!(outcome, Outcome::Done);
        self.note_the_last();
    }

    fn note_the_last(&mut self) {
        let versions = study(&self.rig).versions();
        self.first_of_the_last = versions[versions.len().saturating_sub(LAST)].number;
    }

    fn check(&self, seed: u64) {
        let (study, kept) = (study(&self.rig), kept(&self.rig));
        let best = self.ranking.best(|it| kept.contains(&it));
        assert_eq!(study.best().map(|best| best.version), best, "seed {seed}");

        let by_the_rule = study
            .versions()
            .iter()
            .filter(|it| it.number >= self.first_of_the_last || it.step() == NAMED_STEP);
        let at_target = self.rig.events.iter().filter_map(|event| match *event {
            Event::TargetReached { version } => Some(version),
            _ => None,
        });
        let mut reasons = BTreeSet::from_iter(
            by_the_rule
                .map(|it| it.number)
                .chain(self.ranking.rival(|it| kept.contains(&it)))
                .chain(at_target),
        );
        reasons.extend(self.backups.values().flatten().chain(&self.ranking.given_up));
        assert!(reasons.is_subset(&kept), "seed {seed}: {reasons:?} are needed, and {kept:?} are kept");
        // A backup also holds the version after those that it lists, in case its snapshot is taken late.
        assert!(kept.len() <= reasons.len() + self.backups.len(), "seed {seed}: {kept:?} for {reasons:?}");
    }
}

fn study(rig: &Rig) -> &Study {
    rig.ledger.study().unwrap()
}

fn kept(rig: &Rig) -> BTreeSet<u64> {
    not_deleted(study(rig))
}

fn listed(backup: &Backup) -> BTreeSet<u64> {
    let study = backup.studies().iter().next().unwrap();
    &not_deleted(study) - &backup.given_up(study)
}

fn not_deleted(study: &Study) -> BTreeSet<u64> {
    study.versions().iter().map(|it| it.number).filter(|&it| !study.versions().is_deleted(it)).collect()
}
