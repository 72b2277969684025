//! One study, as seven parts that know nothing of each other.
//!
//! Each part keeps its own fields, in a module beside this one. Here is only what needs several of them:
//!
//! - `steps` plays the rounds, `opening` keeps them to the retry rule, and `operate` carries out an operator's acts.
//! - `succession` lets a study go on after a restore from a backup, or a migration.
//! - `waits` says why a study stands still, and `site_events` what a site is told. Neither changes anything.

pub mod calibration;
pub mod course;
pub mod opening;
pub mod operate;
pub mod rounds;
pub mod scores;
pub mod standing;
pub mod steps;
pub mod succession;
pub mod waits;

use std::borrow::Cow;
use std::collections::BTreeMap;

use crate::plan::Forecast;
use crate::protocol::release::Format;
use crate::protocol::{Best, Charter, Cursor, PrivacySpent, Settings, Spoiled, Stage, Standing, Version};
use crate::secagg::retry::SiteSet;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed, Time};

use crate::ledger::alliance::nodes::OnMajority;
use crate::ledger::disclosure::opened_sums::OpenedSums;
use crate::ledger::disclosure::shown_figures::{Occasion, ShownFigures};
use crate::ledger::study::calibration::Calibration;
use crate::ledger::study::course::Course;
use crate::ledger::study::rounds::Rounds;
use crate::ledger::study::scores::Scores;
use crate::ledger::versions::Needs;
use crate::ledger::{Enrolment, Roster, Round, Suspicions, Versions};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Study {
    pub charter: Signed<Charter>,
    /// The digest of the charter, by which sites and log entries name the study.
    pub digest: Digest,
    pub course: Course,
    pub versions: Versions,
    pub rounds: Rounds,
    pub suspicions: Suspicions,
    pub opened_sums: OpenedSums,
    pub calibration: Calibration,
    pub scores: Scores,
}

/// The sites of one sum that was opened on a version.
pub struct Evaluated<'a> {
    pub version: u64,
    pub sites: &'a SiteSet,
}

/// Its terms and its course.
impl Study {
    pub fn name(&self) -> &Name {
        &self.charter.body.name
    }

    pub fn settings(&self) -> &Settings {
        self.course.settings()
    }

    /// The number of the version with which the study ends.
    pub fn last_version(&self) -> u64 {
        self.last_version_with(self.settings())
    }

    pub fn is_finished(&self) -> bool {
        self.course.is_finished()
    }

    pub fn paused(&self) -> bool {
        self.course.pauses_at(self.newest())
            || (self.target_reached_by().is_some() && !self.is_finished() && !self.is_scoring())
    }

    /// The version whose figures met the target. The study is paused for as long as this is set, unless it has finished.
    pub fn target_reached_by(&self) -> Option<u64> {
        self.course.target_reached_by()
    }

    pub fn has_patience_run_out(&self) -> bool {
        self.scores.has_patience_run_out(&self.charter.body)
    }

    /// Whether all that is left is to score the newest version.
    pub fn is_scoring(&self) -> bool {
        // An amendment may renew the patience while that round is under way.
        if let Some(round) = self.round() {
            return round.invitation().is_scoring;
        }
        let is_due = self.charter.body.scores_last && !self.scores.has_scored(self.newest().number);
        is_due && self.has_ended_training() && !self.is_finished()
    }

    /// `bytes` is the size of the charter's first model.
    pub fn new(charter: Signed<Charter>, settings: Settings, bytes: u64, _: OnMajority) -> Self {
        Self {
            course: Course::new(settings),
            versions: Versions::new(Version { number: 0, hash: charter.body.first_model, bytes }),
            rounds: Rounds::default(),
            suspicions: Suspicions::default(),
            opened_sums: OpenedSums::new(),
            calibration: Calibration::default(),
            scores: Scores::default(),
            digest: charter.body.digest(),
            charter,
        }
    }

    pub fn wants_round(&self) -> bool {
        let needs_operator = self.opened_sums.restored_at().is_some() || self.rests_on_undecided_version();
        !(self.is_finished() || self.paused() || needs_operator)
    }

    /// The quorum that a new round would have.
    pub fn next_quorum(&self) -> usize {
        self.course.next_settings().quorum as usize
    }

    fn last_version_with(&self, settings: &Settings) -> u64 {
        self.course.last_version(self.newest(), settings.rounds, self.charter.body.max_rounds)
    }

    /// Call this after an earlier model has become the newest. An algorithm with named sums, such as a forest, has its
    /// result only after all its steps. So such a study makes up for the versions that were undone.
    fn make_up_for_undone_versions(&mut self, format: Format) {
        if !self.charter.body.sums.is_empty() && !format.is_8() {
            self.course.set_undone(self.versions.undone());
        }
    }

    fn has_ended_training(&self) -> bool {
        self.newest().number >= self.last_version() || self.has_patience_run_out()
    }
}

/// Its versions.
impl Study {
    pub fn versions(&self) -> &Versions {
        &self.versions
    }

    pub fn newest(&self) -> Version {
        self.versions.newest()
    }

    pub fn version(&self, number: u64) -> Option<Version> {
        self.versions.numbered(number)
    }

    /// `None` if the charter has no rule for it, or if no version has had that rule's figure.
    pub fn best(&self) -> Option<Best> {
        self.scores.best(&self.charter.body)
    }

    /// Set if the newest version is spoiled, or was built on one that is. Only a migrated study can have such a version.
    pub fn spoiled(&self) -> Option<Spoiled> {
        let spoiled = self.versions.spoiled()?;
        Some(Spoiled { waits: spoiled.waits && !self.is_finished(), ..spoiled })
    }

    /// Each sum that was opened on a model with such a hash, if its figures may be in the audit log.
    ///
    /// `is_own` says that the model is this study's newest. Repeated steps make that again under another hash, and the retry
    /// rule does not keep the new round apart from a scoring round. So its whole era then counts.
    pub fn evaluations_of(
        &self,
        is_the_model: impl Fn(Digest) -> bool,
        is_own: bool,
    ) -> impl Iterator<Item = Evaluated<'_>> {
        let has_figures =
            move |it: &Version| it.number != self.newest().number || self.scores.has_scored(it.number);
        let was_scored = move |index| is_own && self.opened_sums.was_scored_in_newest_era(index);
        let is_unmasking = self.round().is_some_and(|round| round.stage() == Stage::Unmask);
        let copies = self
            .versions
            .iter()
            .enumerate()
            .filter(move |&(index, it)| (is_the_model(it.hash) || was_scored(index)) && has_figures(it));
        copies.flat_map(move |(index, version)| {
            let (sums, version) = (self.opened_sums.opened_on(index), version.number);
            let under_way = usize::from(is_unmasking && self.opened_sums.is_in_newest_era(index));
            sums.iter().rev().skip(under_way).map(move |sites| Evaluated { version, sites })
        })
    }

    /// The sites of each sum that was opened on a model with such a hash, or that made it. A version holds the totals of the
    /// round that made it, which an algorithm takes at that version's own weights.
    pub fn sites_of_totals_at(
        &self,
        is_the_model: impl Fn(Digest) -> bool,
    ) -> impl Iterator<Item = &SiteSet> {
        let copies = self.versions.iter().enumerate().filter(move |(_, version)| is_the_model(version.hash));
        copies
            .flat_map(|(index, _)| index.saturating_sub(1)..=index)
            .flat_map(|index| self.opened_sums.opened_on(index))
    }

    pub fn sites_of_all_totals(&self) -> impl Iterator<Item = &SiteSet> {
        self.opened_sums.all_opened()
    }

    /// The sites that a waiver still lets come or go, if the study otherwise keeps its sites.
    pub fn sites_free_to_change(&self) -> impl Iterator<Item = &SiteSet> {
        let charter = &self.charter.body;
        let may_change = charter.keeps_its_sites() && charter.fixed_sites().is_none();
        may_change.then(|| self.opened_sums.waived()).into_iter().flatten()
    }

    /// Notes the keys and the weights with which the sites have evaluated the newest version.
    pub fn note_sites_of_figures(&mut self, keys: &[(u32, [u8; 8])], weights: &BTreeMap<u32, u32>) {
        let version = self.newest().number;
        let occasion = Occasion { version, is_again: self.scores.has_scored(version) };
        self.scores.shown.note_sites(occasion, keys, weights);
    }

    pub fn shown_figures(&self) -> Cow<'_, ShownFigures> {
        self.scores.shown_figures()
    }

    /// Whether this study has opened a sum of updates to the model with this hash, or is about to.
    pub fn trains_on(&self, model: Digest) -> bool {
        let is_next = !self.is_finished() && self.newest().hash == model;
        let mut copies = self.versions.iter().enumerate().filter(|(_, version)| version.hash == model);
        is_next || copies.any(|(index, _)| self.opened_sums.has_opened_on(index))
    }

    fn needs(&self) -> Needs {
        let last_unspoiled = self.spoiled().filter(|it| it.waits).map(|it| it.version.saturating_sub(1));
        let best = self.best().map(|best| best.version);
        let versions = self
            .course
            .versions_at_target()
            .chain(best)
            .chain(self.scores.best_as_shown())
            .chain(last_unspoiled)
            .collect();
        Needs {
            versions,
            former_bests: self.scores.given_up_bests().collect(),
            is_finished: self.is_finished(),
        }
    }

    fn rests_on_undecided_version(&self) -> bool {
        self.spoiled().is_some_and(|spoiled| spoiled.waits)
    }
}

/// Its rounds.
impl Study {
    /// The round under way.
    pub fn round(&self) -> Option<&Round> {
        self.rounds.open()
    }

    pub fn cursor(&self) -> Cursor {
        self.rounds.cursor()
    }

    /// What the study has learned about the sizes of its updates, and so the next round's plan.
    pub fn forecast(&self) -> &Forecast {
        self.calibration.forecast()
    }
}

/// Its sites.
impl Study {
    /// A restore from a backup forgets the uploads since then, which format 8 did not allow for.
    fn privacy_spent_in(&self, format: Format) -> Option<PrivacySpent> {
        let (terms, uploads) = (self.charter.body.privacy?, self.rounds.participation().most_uploads());
        let was_restored =
            self.opened_sums.restored_at().is_some() || self.newest().number != self.newest().step();
        Some(if was_restored && !format.is_8() {
            PrivacySpent::at_most(terms, uploads)
        } else {
            PrivacySpent::after(terms, uploads)
        })
    }

    /// The cap on weights for sums on the newest version, if it is below the charter's.
    pub fn weight_cap(&self) -> Option<u32> {
        self.opened_sums.weight_cap()
    }

    /// Every site of this study that was ever enrolled, with its standing. The ledger invites no other.
    pub fn standings<'a>(
        &self,
        roster: &'a Roster,
        now: Time,
    ) -> impl Iterator<Item = (&'a Name, &'a Enrolment, Standing)> {
        let judge = self.suspicions.judge(self.newest().step(), now);
        let own = roster.standings(now).filter(|(name, ..)| self.charter.body.members.has_site(name));
        own.map(move |(name, site, on_roster)| {
            (name, site, if on_roster == Standing::Clear { judge(name) } else { on_roster })
        })
    }
}
