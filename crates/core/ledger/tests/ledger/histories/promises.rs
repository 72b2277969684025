//! What the manual promises of a study's versions and course, checked after each entry.
//!
//! The checker keeps its own account, from the audit lines and the operator's orders, and compares the ledger with that.

use std::collections::{BTreeMap, BTreeSet};

use wardround_disclosure::Team;
use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Name, Time};
use wardround_ledger::{Command, Decision, Entry, Ledger, Study};
use wardround_plan::{ClipNorm, Clipping};
use wardround_protocol::numbering::step_of;
use wardround_protocol::{
    AbortReason, AllianceEvent, BACKUP_LEASE, Event, Line, MOST_SEALS, Operation, Retention,
};

use super::ranking::Ranking;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    NoPanic,
    /// Each version is built on the newest, by a quorum, and no number is used twice.
    Chain,
    /// No round begins while the study is paused, has finished, or lacks the waiver after a restore.
    StandsStill,
    /// A study ends only when it is stopped, or has run out of rounds or of patience. An amendment renews the patience.
    EndsForAReason,
    /// A study that is given all that it asks for saves a version.
    GoesOn,
    LogVerifies,
    /// A round goes on only with the last round's training, on its version, before a fifth seal and not after a rejection.
    OneTraining,
    /// No site is in two teams, each has three sites or more, and every sealed set is whole teams with their weights. A
    /// revision names all sites of each team that it changes.
    WholeTeams,
    /// Once a sum has clipped an outlier, every sum on that model has its bound.
    ClippedAlike,
    /// Only a step from the first model may lack a bound on outliers.
    Bounded,
    /// The best version is the last winner of a vote among those that were not given up.
    Best,
    KeepsWhatTheRuleKeeps,
    KeepsTheBest,
    KeepsTheTarget,
    KeepsWhatABackupLists,
    /// Under a rule, a version stays only while there is a reason.
    KeepsNothingElse,
    /// No entry makes a version of a model that the nodes have given up.
    VersionsHaveBytes,
}

#[derive(Clone, Default)]
pub struct Promises {
    /// What was seen when each was first broken.
    pub broken: BTreeMap<Promise, String>,
    versions: BTreeMap<u64, Version>,
    /// The highest numbers that any cluster has used, even one that was lost.
    last_round: u64,
    /// The round that began the training that may go on, its version, and its seals.
    training: Option<(u64, u64, u32)>,
    last_saved: u64,
    eras: BTreeMap<usize, Era>,
    teams: Vec<BTreeMap<Name, u32>>,
    course: Course,
    keeping: Keeping,
    ranking: Ranking,
}

#[derive(Clone, Default)]
struct Version {
    hash: Digest,
    era: usize,
    has_met_a_target: bool,
    is_deleted: bool,
}

#[derive(Clone, Default)]
struct Era {
    /// That of a sum which has clipped an outlier.
    clipping: Option<Clipping>,
}

#[derive(Clone, Default)]
struct Course {
    rounds: u64,
    proposed_rounds: u64,
    is_stopped: bool,
    is_finished: bool,
    pause_at: Option<u64>,
    lacks_a_waiver: bool,
}

#[derive(Clone, Default)]
struct Keeping {
    rule: Option<Retention>,
    /// The versions before this one were not among the rule's last when it was last applied. It is `None` while no rule is in force.
    judged_before: Option<u64>,
    /// When each running backup was last heard from, and the versions that it lists.
    backups: BTreeMap<u64, (Time, BTreeSet<u64>)>,
    /// What the nodes had to keep before this entry.
    files: BTreeSet<Digest>,
}

impl Promises {
    /// For a study that has just started.
    pub fn of(study: &Study) -> Self {
        Self {
            versions: [(0, Version { hash: study.charter.body.first_model, ..Version::default() })].into(),
            course: Course { rounds: study.settings().rounds, ..Course::default() },
            ..Self::default()
        }
    }

    pub fn require(&mut self, promise: Promise, holds: bool, seen: impl FnOnce() -> String) {
        if !holds {
            self.broken.entry(promise).or_insert_with(seen);
        }
    }

    pub fn note_backup(&mut self, id: u64, given_up: &BTreeSet<u64>, now: Time) {
        let listed = self.kept().filter(|version| !given_up.contains(version)).collect();
        self.keeping.backups.insert(id, (now, listed));
    }

    /// No version may be deleted until a rule is given again.
    pub fn forget_the_rule(&mut self) {
        (self.keeping.rule, self.keeping.judged_before) = (None, None);
    }

    /// The cluster was restored from the backup of an `earlier` moment, which wrote these lines.
    pub fn go_on_from(&mut self, earlier: Self, ledger: &Ledger, lines: &[String]) {
        let Self { broken, last_round, last_saved, .. } = std::mem::take(self);
        *self = Self { broken, last_round, last_saved, ..earlier };
        self.keeping.backups.clear();
        for text in lines {
            self.follow(&serde_json::from_str::<Line>(text).unwrap().event, ledger.study().unwrap());
        }
        self.keeping.judged_before = None;
    }

    pub fn check(&mut self, ledger: &Ledger, entry: &Entry, events: &[Event]) {
        let (study, backups) = (ledger.study().unwrap(), &mut self.keeping.backups);
        match &entry.command {
            Command::Operate { operation: Operation::EndBackup(id), .. } => _ = backups.remove(id),
            Command::Operate { operation: Operation::ProlongBackup(id), .. } => {
                backups.entry(*id).and_modify(|(heard_at, _)| *heard_at = entry.at);
            }
            Command::Decide { decision: Decision::OpenSum { forecast, .. }, .. } => {
                self.check_clipping(study, forecast.plan.clipping.is_fixed);
            }
            _ => {}
        }
        self.keeping.backups.retain(|_, (heard_at, _)| entry.at.since(*heard_at) < BACKUP_LEASE);
        events.iter().for_each(|event| self.follow(event, study));

        let (best, expected) = (study.best().map(|best| best.version), self.best());
        self.require(Promise::Best, best == expected || study.versions().is_erased(), || {
            format!("the best is {best:?}, not {expected:?}")
        });
        let listed =
            study.versions().iter().map(|it| (it.number, it.hash, study.versions().is_deleted(it.number)));
        let agree = listed.eq(self.versions.iter().map(|(&number, it)| (number, it.hash, it.is_deleted)));
        self.require(Promise::Chain, agree, || "the ledger has other versions than its log".into());
        let has_no_reason = |&version: &u64| {
            self.reason_to_keep(version).is_none() && !study.versions().is_in_archive(version)
        };
        let needless =
            self.kept().take_while(|&version| Some(version) < self.keeping.judged_before).find(has_no_reason);
        // A backup may also hold the version that was being made when it began.
        let holds = needless.is_none() || !self.keeping.backups.is_empty();
        self.require(Promise::KeepsNothingElse, holds, || format!("{needless:?} is kept"));
        self.keeping.files = study.versions().files().collect();
    }

    fn follow(&mut self, event: &Event, study: &Study) {
        let (&newest, Version { era, hash: newest_hash, .. }) = self.versions.last_key_value().unwrap();
        let (era, newest_hash, seen) = (*era, *newest_hash, || format!("{event:?}"));
        let patience = study.charter.body.best.as_ref().and_then(|rule| rule.patience);
        let has_run_out = patience.is_some_and(|most| self.ranking.misses >= most);
        match event {
            Event::Sealed { .. } => self.training.iter_mut().for_each(|(_, _, seals)| *seals += 1),
            Event::Aborted { reason: AbortReason::RejectedByValidation, .. }
            | Event::Revised { .. }
            | Event::Alliance(AllianceEvent::ClusterRestored) => self.training = None,
            _ => {}
        }
        match event {
            Event::Invited { round, training, .. } => {
                let may_go_on = self.training.is_some_and(|(first, version, seals)| {
                    (Some(first), version) == (*training, newest) && seals < MOST_SEALS
                });
                self.require(Promise::OneTraining, training.is_none() || may_go_on, seen);
                if training.is_none() {
                    self.training = Some((*round, newest, 0));
                }
                let Course { is_finished, lacks_a_waiver, pause_at, .. } = self.course;
                let is_paused = pause_at.is_some_and(|step| step_of(newest) >= step);
                self.require(Promise::StandsStill, !(is_finished || lacks_a_waiver || is_paused), seen);
                self.require(Promise::Chain, *round > self.last_round, seen);
                self.last_round = *round;
            }
            Event::Saved { version, hash, parent, sites, .. } => {
                let follows = (*version, *parent) == (newest + 1, newest_hash) && *version > self.last_saved;
                self.require(
                    Promise::Chain,
                    follows && sites.len() >= study.charter.body.least_quorum as usize,
                    seen,
                );
                self.last_saved = *version;
                let made = Version { hash: *hash, era: era + 1, ..Version::default() };
                self.versions.insert(*version, made);
                self.ranking.leave(newest);
                self.ranking.given_up.clear();
            }
            Event::TeamsFormed { teams, .. } => {
                for Team(team) in teams {
                    let is_new =
                        self.teams.iter().flat_map(BTreeMap::keys).all(|site| !team.contains_key(site));
                    self.require(Promise::WholeTeams, is_new && team.len() >= 3, seen);
                    self.teams.push(team.clone());
                }
            }
            Event::RevisionProposed { charter, .. } => {
                self.course.proposed_rounds = charter.body.revision.as_ref().unwrap().settings.rounds;
                if std::mem::take(&mut self.course.is_finished) {
                    self.ranking.renew_patience();
                    self.keeping.end_the_rule_of_a_finished_study();
                }
            }
            Event::Revised { teams, exposed, .. } => {
                self.course.rounds = self.course.proposed_rounds;
                let Some(teams) = teams else { return };
                let new = Vec::from_iter(teams.iter().map(|Team(team)| team.clone()));
                let is_kept = |old: &BTreeMap<Name, u32>| {
                    new.iter().any(|team| old.iter().all(|(site, weight)| team.get(site) == Some(weight)))
                };
                let is_told =
                    self.teams.iter().all(|old| is_kept(old) || old.keys().all(|it| exposed.contains(it)));
                self.require(Promise::WholeTeams, is_told, seen);
                self.teams = new;
            }
            Event::Accepted { site, weight, .. } if study.charter.body.has_teams() => self.require(
                Promise::WholeTeams,
                self.teams.iter().any(|it| it.get(site) == Some(weight)),
                seen,
            ),
            Event::Sealed { sites, .. } if study.charter.body.has_teams() => {
                let whole = self.teams.iter().filter(|team| team.keys().all(|site| sites.contains(site)));
                self.require(
                    Promise::WholeTeams,
                    whole.map(BTreeMap::len).sum::<usize>() == sites.len(),
                    seen,
                )
            }
            Event::Scored { .. } => self.ranking.given_up.clear(),
            Event::Voted { version, against, result } => {
                self.require(Promise::Best, *against == self.rival(), seen);
                self.ranking
                    .note_vote(*version, *result, *version < newest, |it| !self.versions[&it].is_deleted);
            }
            Event::Restored { version, from_version, .. } => {
                self.copy(*from_version, *version);
                self.ranking.go_back(newest, *from_version, |it| !self.versions[&it].is_deleted);
                self.course.is_finished &= !has_run_out;
            }
            Event::VersionsLost { after, version } => {
                self.copy(*after, *version);
                self.ranking.leave(*after);
                self.course.lacks_a_waiver = false;
            }
            Event::Alliance(AllianceEvent::ClusterRestored) => self.course.lacks_a_waiver = true,
            Event::TargetReached { version } => {
                self.versions.get_mut(version).unwrap().has_met_a_target = true
            }
            Event::Paused { at_version, .. } => self.course.pause_at = Some(step_of(*at_version)),
            Event::Resumed { .. } => self.course.pause_at = None,
            Event::Stopped { .. } | Event::MandateEnded { .. } => self.course.is_stopped = true,
            Event::Amended { settings, .. } => {
                if std::mem::take(&mut self.course.is_finished) || has_run_out {
                    self.ranking.renew_patience();
                }
                self.course.rounds = settings.rounds;
                self.keeping.end_the_rule_of_a_finished_study();
            }
            Event::StudyFinished { .. } => {
                let is_due =
                    std::mem::take(&mut self.course.is_stopped) || step_of(newest) >= self.course.rounds;
                self.require(Promise::EndsForAReason, is_due || has_run_out, seen);
                self.course.is_finished = true;
            }
            Event::DeletionAllowed { rule, .. } => self.keeping.rule = Some(rule.body.clone()),
            Event::Deleted { from, before } => {
                for version in Vec::from_iter(self.versions.range(from..before).map(|(&number, _)| number)) {
                    if let Some(promise) = self.reason_to_keep(version) {
                        self.require(promise, false, || format!("version {version} is deleted"));
                    }
                    self.versions.get_mut(&version).unwrap().is_deleted = true;
                }
            }
            _ => {}
        }
        let is_standing = self.keeping.judged_before.is_some();
        if matches!(event, Event::DeletionAllowed { .. })
            || (matches!(event, Event::Saved { .. }) && is_standing)
        {
            let last = self.keeping.rule.as_ref().unwrap().last as usize;
            self.keeping.judged_before =
                Some(self.versions.keys().nth_back(last).map_or(0, |version| version + 1));
        }
    }

    fn kept(&self) -> impl Iterator<Item = u64> {
        self.versions.iter().filter(|(_, it)| !it.is_deleted).map(|(&number, _)| number)
    }

    fn best(&self) -> Option<u64> {
        self.ranking.best(|it| !self.versions[&it].is_deleted)
    }

    fn rival(&self) -> Option<u64> {
        self.ranking.rival(|it| !self.versions[&it].is_deleted)
    }

    /// The promise that deleting this version would break.
    fn reason_to_keep(&self, version: u64) -> Option<Promise> {
        let Some(rule) = &self.keeping.rule else { return Some(Promise::KeepsWhatTheRuleKeeps) };
        let is_in_the_rule = self.versions.range(version..).count() as u64 <= rule.last
            || rule.every.is_some_and(|every| step_of(version).is_multiple_of(every))
            || rule.versions.iter().any(|&named| step_of(named) == step_of(version));
        let reasons = [
            (Promise::KeepsWhatTheRuleKeeps, is_in_the_rule),
            (Promise::KeepsTheBest, rule.last > 0 && self.rival() == Some(version)),
            (
                Promise::KeepsTheBest,
                rule.last > 0 && rule.finished_at.is_none() && self.ranking.given_up.contains(&version),
            ),
            (Promise::KeepsTheTarget, rule.last > 0 && self.versions[&version].has_met_a_target),
            (
                Promise::KeepsWhatABackupLists,
                self.keeping.backups.values().any(|(_, listed)| listed.contains(&version)),
            ),
        ];
        reasons.into_iter().find_map(|(promise, applies)| applies.then_some(promise))
    }

    fn copy(&mut self, from: u64, to: u64) {
        let Version { hash, era, .. } = self.versions[&from];
        let has_bytes = self.keeping.files.contains(&hash);
        self.require(Promise::VersionsHaveBytes, has_bytes, || format!("version {to} copies {from}"));
        self.versions.insert(to, Version { hash, era, ..Version::default() });
        self.keeping.end_the_rule_of_a_finished_study();
    }

    /// Looks at the round whose sum the leader has just asked to open.
    fn check_clipping(&mut self, study: &Study, has_clipped: bool) {
        let Some(context) = study.round().and_then(|round| round.context()).filter(|it| !it.is_scoring)
        else {
            return;
        };
        let (number, now) = (self.versions.values().last().unwrap().era, context.plan.clipping);
        let era = self.eras.entry(number).or_default();
        let before = std::mem::replace(&mut era.clipping, has_clipped.then_some(now));
        let is_alike = before.is_none_or(|it| (it.bound, it.median) == (now.bound, now.median));
        let seen = || format!("{:?} has {now:?} after {before:?}", study.cursor());
        self.require(Promise::ClippedAlike, is_alike, seen);
        self.require(
            Promise::Bounded,
            number == 0 || now.bound.is_some() || study.charter.body.limits.clip_norm != ClipNorm::Outliers,
            seen,
        );
    }
}

impl Keeping {
    fn end_the_rule_of_a_finished_study(&mut self) {
        if self.rule.take_if(|rule| rule.finished_at.is_some()).is_some() {
            self.judged_before = None;
        }
    }
}
