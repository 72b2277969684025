//! What the hospitals, the operator and the root do between attempts. The root signs whatever it is asked to, except that it
//! accepts no risk.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::prelude::*;
use wardround_identity::{Name, Signed};
use wardround_ledger::{Backup, Command, Ledger, Outcome};
use wardround_protocol::{
    Charter, Exposed, Operation, Restoration, RestoreWaiver, RetryWait, Settings, Steering,
};

use super::Alliance;
use crate::rig::*;

type Act = fn(&mut Alliance);

/// Each act, and how often it is drawn.
const ACTS: &[(Act, u32)] = &[
    (Alliance::start_some_agents, 4),
    (Alliance::change_samples, 2),
    (Alliance::restart_an_agent, 4),
    (Alliance::switch_idleness, 3),
    (Alliance::act_on_a_member, 2),
    (Alliance::go_back, 2),
    (Alliance::back_up, 2),
    (Alliance::restore_the_cluster, 2),
    (Alliance::revise, 5),
    (Alliance::continue_in_another_study, 2),
    (|it| it.set_rounds(it.study().newest().step() + 1), 1),
    (|it| it.rig.ledger = Ledger::from_snapshot(&it.rig.snapshot()).unwrap(), 1),
];

impl Alliance {
    pub fn act(&mut self) {
        self.rig.now = self.rig.now + Duration::from_secs(1);
        ACTS.choose_weighted(&mut self.rng, |(_, often)| *often).unwrap().0(self);
        self.observer.read(&self.rig.lines, &self.idle);
    }

    /// Starts a further study of the family, or takes an earlier one up again. Revisions are likely right afterwards.
    pub fn change_studies(&mut self) {
        let studies = Vec::from_iter(self.rig.ledger.studies().iter().filter(|it| it.is_finished()));
        match studies.choose(&mut self.rng).map(|&it| it.clone()) {
            Some(earlier) if self.rng.random_ratio(2, 3) => {
                self.rig.steer(Steering::Stop);
                // A later study may have trained on its last version, so it also goes back.
                let (from_version, version) = (earlier.versions()[0].number, earlier.newest().number + 1);
                let back = root().sign(Restoration { study: earlier.digest, from_version, version });
                let settings =
                    Settings { rounds: self.rng.random_range(100..900), ..earlier.settings().clone() };
                for act in [Steering::Restore(back), Steering::Amend(settings)] {
                    self.rig.operate(Operation::Steer { study: earlier.name().clone(), act });
                }
                if self.rig.study() == earlier.digest && !self.study().is_finished() {
                    self.observer.read(&self.rig.lines, &self.idle);
                    self.observer.note_return();
                }
            }
            _ => self.continue_in_another_study(),
        }
        if self.rng.random() {
            self.revise();
        }
        self.observer.read(&self.rig.lines, &self.idle);
    }

    pub fn act_on_a_member(&mut self) {
        let site = self.some_site();
        if self.rng.random() {
            self.rig.operate(Operation::Revoke(name(site)));
        } else {
            self.replace_key(site);
        }
    }

    pub fn back_up(&mut self) {
        self.observer.read(&self.rig.lines, &self.idle);
        self.backups.push((Backup::of(&self.rig.ledger), self.observer.formings));
    }

    /// Does some of what would let a study go on.
    pub fn end_the_waits(&mut self) {
        for site in 0..self.samples.len() {
            if !self.is_heard(site) && self.rng.random_ratio(1, 3) {
                self.rig.operate(Operation::Reinstate(name(site)));
                self.replace_key(site);
            }
        }
        if self.rng.random_ratio(1, 4) {
            self.idle.retain(|&site| site == 1);
        }
        if self.study().is_finished() {
            self.set_rounds(self.study().settings().rounds.max(self.study().newest().step()).min(900) + 50);
        }
        if let Some(RetryWait::WaiverAfterBackup { restored_at }) = wait(&self.rig, 0..u32::MAX) {
            self.waive_the_restore(restored_at);
        }
        if self.study().teams().is_empty() && self.rig.round() > 0 && self.rng.random() {
            let revision = self.rig.revision(|_, revision| revision.renews_teams = true);
            self.give(&revision);
        }
    }

    fn some_site(&mut self) -> usize {
        self.rng.random_range(0..self.samples.len())
    }

    fn some_sites(&mut self) -> Vec<usize> {
        match self.rng.random() {
            true => self.rig.teams().choose(&mut self.rng).cloned().unwrap_or_default(),
            false => (0..self.rng.random_range(1..4)).map(|_| self.some_site()).collect(),
        }
    }

    /// Its trainer makes another update, which it tries to pass off even after a seal.
    fn restart_an_agent(&mut self) {
        let site = self.some_site();
        self.rig.train_again(site);
    }

    fn start_some_agents(&mut self) {
        self.arrived.extend((0..self.samples.len()).filter(|_| self.rng.random_ratio(3, 4)));
    }

    fn change_samples(&mut self) {
        let site = self.some_site();
        self.samples[site] = (f64::from(self.samples[site]) * self.rng.random_range(0.5..2.0)) as u32;
    }

    fn switch_idleness(&mut self) {
        let site = self.some_site();
        if !(self.rng.random_ratio(1, 3) && self.idle.pop_first().is_some()) {
            self.idle.insert(site);
        }
    }

    fn replace_key(&mut self, site: usize) {
        *self.rig.replaced_keys.entry(site).or_default() += 1;
        self.rig.operate(Operation::Enrol(vec![membership(site, &self.rig.key(site))]));
    }

    fn set_rounds(&mut self, rounds: u64) {
        self.rig.steer(Steering::Amend(Settings { rounds, ..self.study().settings().clone() }));
    }

    fn go_back(&mut self) {
        let index = self.rng.random_range(0..self.study().versions().len());
        self.rig.steer(Steering::Restore(self.rig.restoration(self.study().versions()[index].number)));
    }

    fn restore_the_cluster(&mut self) {
        let Some((backup, formings)) = self.backups.choose(&mut self.rng).cloned() else { return };
        if formings < self.observer.formings {
            self.observer.note("restore from before a team");
        }
        let (rig, format) = (&mut self.rig, backup.format());
        let (ledger, lines) = backup.restore(&rig.authority);
        rig.ledger = ledger;
        rig.lines.extend(lines);
        rig.apply(Command::Found { format, replicas: [0, 1, 2].into(), aggregators: [].into() });
        for boot_id in boot_ids(&[0, 1, 2]) {
            rig.apply(Command::Join { boot_id, replaces: None });
        }
    }

    fn waive_the_restore(&mut self, after_backup: wardround_identity::Time) {
        let (study, mut revision) = (self.rig.study(), 0);
        for lost in self.revisions.clone().iter().filter(|it| it.body.digest() == study) {
            self.give(lost);
            revision = lost.body.revision_number();
        }
        let waiver = RestoreWaiver { study, revision, version: self.rig.version(), after_backup };
        self.rig.steer(Steering::WaiveRestore(root().sign(waiver)));
    }

    /// The list of sites with some added or some removed.
    fn other_list(&mut self) -> BTreeSet<Name> {
        let listed = self.study().charter.body.members.sites.clone();
        let mut listed = listed.unwrap_or_else(|| (0..self.samples.len()).map(name).collect());
        match self.rng.random() {
            true => names(&self.some_sites()).iter().for_each(|site| _ = listed.remove(site)),
            false => listed.extend((0..self.samples.len()).filter(|_| self.rng.random_ratio(2, 3)).map(name)),
        }
        listed
    }

    /// It names only the sites that it adds or removes and their teams, or some sites at random, or all.
    fn revise(&mut self) {
        let mut terms = self.study().charter.body.clone();
        let (before, choice) = (terms.members.sites.clone(), self.rng.random_range(0..6));
        match choice {
            0..3 => terms.members.sites = Some(self.other_list()),
            3 => terms.max_weight = self.rng.random_range(300..20_000),
            4 => terms.max_rounds -= 1,
            _ => {}
        }
        let is_listed =
            |list: &Option<BTreeSet<Name>>, site| list.as_ref().is_none_or(|it| it.contains(&name(site)));
        let changes = |&site: &usize| is_listed(&before, site) != is_listed(&terms.members.sites, site);
        let mates = self.rig.teams().into_iter().filter(|team| team.iter().any(changes)).flatten();
        let named = match self.rng.random_range(0..8) {
            0 => Vec::new(),
            1 | 2 => self.some_sites(),
            3 => (0..self.samples.len()).collect(),
            _ => mates.chain((0..self.samples.len()).filter(changes)).collect(),
        };
        let revision = self.rig.revision(|charter, revision| {
            *charter = Charter { signed_at: charter.signed_at, ..terms };
            revision.settings.rounds = revision.settings.rounds.min(charter.max_rounds);
            revision.exposes = Exposed::Sites(names(&named).into_iter().collect());
            revision.renews_teams = choice == 5;
        });
        self.give(&revision);
    }

    /// Every hospital approves it, in any order.
    fn give(&mut self, revision: &Signed<Charter>) {
        let before = self.rig.revision_in_force();
        if self.rig.propose(revision) != Outcome::Done {
            return;
        }
        let mut sites = Vec::from_iter(0..self.samples.len());
        sites.shuffle(&mut self.rng);
        sites.into_iter().for_each(|site| _ = self.rig.approve(revision, site, self.samples[site]));
        if self.rig.revision_in_force() > before && !self.revisions.contains(revision) {
            self.revisions.push(revision.clone());
        }
    }

    fn continue_in_another_study(&mut self) {
        let (earlier, sites) = (self.study().charter.body.clone(), self.other_list());
        let first_model = self.study().newest().hash;
        if first_model == earlier.first_model {
            return;
        }
        self.rig.steer(Steering::Stop);
        let name = format!("study-{}", self.rig.entries.len()).parse().unwrap();
        let mut terms = Charter { name, first_model, signed_at: self.rig.now, revision: None, ..earlier };
        if self.rng.random() {
            terms.members.sites = Some(sites);
        }
        let mut start = self.rig.start_study(&[0, 1]);
        let Command::StartStudy { charter, settings, .. } = &mut start else { unreachable!() };
        (*charter, settings.rounds) = (root().sign(terms), 500);
        self.rig.apply(start);
    }
}
