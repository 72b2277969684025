//! The study's record of opened sums, to which the retry rule applies.
//!
//! Sums are filed by *era*: the number of saved rounds between the study's first model and the model that was
//! trained on. A restored version has the era of the version that it copies. Filing by the model's hash would
//! not do: after a restore, the same sites make nearly the same models again, under other hashes. A step of zeros
//! that only one of two passes makes is not counted, so that both file their sums on one model together.
//!
//! No sum is forgotten. Every reader can work out a saved sum from the versions. The nodes have seen an aborted one, and
//! so has an operator's `--validate` command.

pub mod format_8;
pub mod gate;
pub mod rule;
pub mod weights;

use std::collections::BTreeMap;

use crate::plan::{Clipping, Forecast};
use crate::protocol::release::Format;
use crate::protocol::{Charter, OpenedSum, OpenedTerms, RetryWaiver, StepKind, capped};
use crate::secagg::retry::SiteSet;
use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time};

use self::gate::RefusedSum;
pub use self::gate::{Admitted, Forbidden, ReviewedSum};
pub use self::rule::Outlook;
use self::weights::Weights;
use crate::ledger::Roster;
use crate::ledger::disclosure::runs::Runs;
use crate::ledger::format::format_8::Since9;
use crate::ledger::format::import;

/// The retry rule's record of the sums that were opened. It lasts as long as its study, and holds one bit for each
/// enrolled site and opened sum. Steps in a row that are alike are stored once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenedSums {
    /// For each of the study's versions, how far its era is below its index in the list. Only a restore changes that.
    pub setbacks: Runs<usize>,
    pub eras: Runs<Era>,
    pub weights: Weights,
    pub restored_at: Option<Time>,
    /// The clipping that the study learned for its last era, which may have no opened sum to take it from.
    pub last_learned: Since9<Clipping>,
    /// The last sum, if it was kept closed.
    pub refused: Since9<Option<RefusedSum>>,
    /// What a version from the last opened sum would mean.
    pub last_step: Since9<StepKind>,
    /// By their indices, the versions whose origin is another than that of the version before them.
    pub origins: Since9<BTreeMap<usize, Origin>>,
    /// Another study that had the newest model first, so that no sum may be opened on it.
    pub model_taken_by: Since9<Option<Name>>,
}

/// The sum that made a version. It is the last of the era before only until that step is repeated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// Its index among the sums of its era.
    pub sum: u32,
    pub weight_cap: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Era {
    pub opened: Vec<SiteSet>,
    /// The sites that the root's waivers name, until a version is saved in this era.
    pub exempt: SiteSet,
    /// How the last of those sums was clipped. A set may be opened twice only because the two sums are the same.
    pub clipping: Option<Clipping>,
    /// How many of the sums had been opened when a version was last saved in this era, or a site's weight last changed.
    pub outdated: u32,
    /// The weight of each site in the sums that were opened since then, by its enrolment number.
    pub weights: BTreeMap<u32, u32>,
    /// The lowered cap on weights under which its sums were opened. Two caps would show the heaviest sites' updates.
    pub weight_cap: Option<u32>,
    /// How many of the sums were those of scoring rounds, which have metrics and no updates.
    pub scorings: u32,
    pub terms: Since9<OpenedTerms>,
    /// Its saved step was zero, so any later sum on its model belongs to the next era.
    pub is_still: Since9<bool>,
    /// How many sums had been opened when its model was last scored, if none of them had updates. They bind no training round.
    pub scored: Since9<u32>,
}

impl OpenedSums {
    pub fn new() -> Self {
        Self {
            setbacks: Runs::from_iter([0]),
            eras: Runs::from_iter([Era::default()]),
            weights: Weights::default(),
            restored_at: None,
            last_learned: Since9::default(),
            refused: Since9::default(),
            last_step: Since9::default(),
            origins: Since9::default(),
            model_taken_by: Since9::default(),
        }
    }

    /// When this cluster was restored from a backup, until the root accepts that the record may be incomplete.
    pub fn restored_at(&self) -> Option<Time> {
        self.restored_at
    }

    pub fn note_cluster_restored(&mut self, at: Time) {
        self.restored_at = Some(at);
    }

    /// `weights` are those of the sum's sites, by enrolment number. `clipping` is `None` for the sum of a scoring round.
    pub fn note_opened(
        &mut self,
        sites: &[Name],
        weights: BTreeMap<u32, u32>,
        clipping: Option<Clipping>,
        roster: &Roster,
    ) {
        let cap = self.weight_cap();
        self.weights.opened.extend(&weights);
        let era = self.newest_era();
        era.clipping = clipping.or(era.clipping);
        era.scorings += u32::from(clipping.is_none());
        era.opened.push(numbers(sites, roster).collect());
        era.weights.extend(weights);
        era.weight_cap = cap;
    }

    /// Takes the weights of a new cohort. If a site's has changed, so have its records, and a repeat of an opened sum would
    /// show that change. The opened sums then count as outdated, like those from before a restore.
    pub fn note_cohort(&mut self, weights: BTreeMap<u32, u32>) {
        let era = self.newest_era();
        if era.weights.iter().any(|(site, before)| weights.get(site).is_some_and(|now| now != before)) {
            era.outdate();
        }
        self.weights.dealt.extend(weights);
    }

    /// Takes the forecast that the saved round has learned, and returns the one with which to go on. They differ only
    /// after a restore, when the next era already has opened sums.
    pub fn note_saved(&mut self, mut learned: Forecast, format: Format) -> Forecast {
        self.newest_era().terms.leave();
        let (origin, next) = if *self.last_step == StepKind::Postponed {
            (self.origin(), self.newest())
        } else {
            (self.next_origin(), self.end_era(learned.plan.clipping))
        };
        self.add_version(next, origin, format);
        if let Some(earlier) = self.eras[next].clipping {
            learned.plan.clipping = learned.plan.clipping.retracing(earlier);
        }
        learned
    }

    /// Returns the era of the version that has been saved.
    fn end_era(&mut self, learned: Clipping) -> usize {
        let is_still = *self.last_step == StepKind::Still;
        let era = self.newest_era();
        // A waiver is for one pass through this step. A restore that leads back to it needs another.
        era.exempt = SiteSet::default();
        era.outdate();
        *era.is_still = is_still;
        era.terms.saved = era.terms.sums.len() as u32;
        self.eras.join_with_previous(self.newest());
        let next = self.newest() + 1;
        if next == self.eras.len() {
            self.eras.push(Era::default());
            *self.last_learned = learned;
        }
        self.past_still_steps(next)
    }

    /// Returns the forecast with which to go on from the version at this index of the study's list.
    pub fn note_restored(&mut self, index: usize, format: Format) -> Forecast {
        if !format.is_8() {
            self.newest_era().terms.leave();
        }
        self.add_version(self.past_still_steps(self.era_number(index)), self.origin_of(index), format);
        let learned = if format.is_8() { Clipping::default() } else { *self.last_learned };
        Forecast::with_clipping(self.eras[self.newest()].clipping.unwrap_or(learned))
    }

    /// A scoring round has ended. A training round's figures could be subtracted from its own, but those are then
    /// hidden, so that round need not wait.
    pub fn note_scored(&mut self, format: Format) {
        let era = self.newest_era();
        if !format.is_8() && era.scorings as usize == era.opened.len() {
            *era.scored = era.scorings;
        }
    }

    /// The newest model has been listed again, under a new number.
    pub fn note_renumbered(&mut self, format: Format) {
        self.add_version(self.newest(), self.origin(), format);
    }

    /// Takes the root's waiver for the newest version. Returns the time of the restore from a backup, if it ends one.
    pub fn waive(
        &mut self,
        waiver: &RetryWaiver,
        charter: &Charter,
        roster: &Roster,
        format: Format,
    ) -> Option<Time> {
        let (newest, last) = (self.newest(), self.eras.len() - 1);
        // No step was taken from a model that was only scored, so the restore has not undone one, and the waiver ends before it.
        let is_beyond = last > newest
            && !format.is_8()
            && self.eras[last].scorings as usize == self.eras[last].opened.len();
        let unchanged = is_beyond.then(|| self.eras[last].exempt.clone());
        // Later eras have opened sums only after a restore. A site that is gone would block each of them in turn.
        for era in self.eras.tail_mut(newest).filter(|it| !it.opened.is_empty()) {
            era.exempt.extend(numbers(&waiver.sites, roster));
        }
        if let Some(exempt) = unchanged {
            self.eras.get_mut(last).exempt = exempt;
        }
        if self.kept_sites(charter).is_some() {
            self.newest_era().exempt.extend(numbers(&waiver.sites, roster));
        }
        if waiver.is_for_the_same_sites() {
            // The sets of this era and the later ones may be opened again, until a version is saved there once more.
            self.eras.tail_mut(newest).for_each(|era| era.outdated = 0);
        }
        self.restored_at.take_if(|at| waiver.after_backup == Some(*at))
    }

    /// Whether a sum of updates to the version at this index, or to another of its era, has been opened.
    pub fn has_opened_on(&self, index: usize) -> bool {
        let era = self.era_of(index);
        era.opened.len() > era.scorings as usize
    }

    /// The sites of the sum that made the newest version, if the study keeps its sites.
    /// If it has gone back to its first model, they are those of its first step.
    pub fn kept_sites(&self, charter: &Charter) -> Option<&SiteSet> {
        let has_saved = self.eras.len() > 1;
        let sites = if self.newest() == 0 { self.eras[0].opened.last() } else { self.sites_of_origin() };
        sites.filter(|_| has_saved && charter.keeps_its_sites())
    }

    /// The sites of each sum that was opened on the version at this index, or on another of its era.
    pub fn opened_on(&self, index: usize) -> &[SiteSet] {
        &self.era_of(index).opened
    }

    /// The sites of the sums that were opened on any version.
    pub fn all_opened(&self) -> impl Iterator<Item = &SiteSet> {
        self.eras.distinct(0..self.eras.len()).flat_map(|era| &era.opened)
    }

    /// The sites of the waivers that have not ended yet.
    pub fn waived(&self) -> impl Iterator<Item = &SiteSet> {
        self.eras.distinct(0..self.eras.len()).map(|era| &era.exempt)
    }

    pub fn is_in_newest_era(&self, index: usize) -> bool {
        self.era_number(index) == self.newest()
    }

    /// Whether the version at this index is in the newest era, and that has sums which bind no training round.
    pub fn was_scored_in_newest_era(&self, index: usize) -> bool {
        self.is_in_newest_era(index) && *self.era_of(index).scored > 0
    }

    /// The era of the version at this index of the study's list.
    fn era_of(&self, index: usize) -> &Era {
        &self.eras[self.era_number(index)]
    }

    fn past_still_steps(&self, era: usize) -> usize {
        (era..self.eras.len()).find(|&era| !*self.eras[era].is_still).expect("the last era has no saved step")
    }

    pub fn newest(&self) -> usize {
        self.era_number(self.setbacks.len() - 1)
    }

    fn newest_era(&mut self) -> &mut Era {
        let newest = self.newest();
        self.eras.get_mut(newest)
    }

    pub fn era_number(&self, index: usize) -> usize {
        index.wrapping_sub(self.setbacks[index])
    }

    fn origin(&self) -> Origin {
        self.origin_of(self.setbacks.len() - 1)
    }

    fn sites_of_origin(&self) -> Option<&SiteSet> {
        self.eras[self.newest().checked_sub(1)?].opened.get(self.origin().sum as usize)
    }

    fn origin_of(&self, index: usize) -> Origin {
        let recorded = self.origins.range(..=index).next_back();
        recorded.map_or_else(|| self.likely_origin_of(index), |(_, &it)| it)
    }

    /// The origin of a version that is made from the last sum. A fall of the cap for a sum of zeros binds no later step.
    fn next_origin(&self) -> Origin {
        let (era, before) = (&self.eras[self.newest()], self.origin().weight_cap);
        let origin = era.last_sum();
        let has_fallen = capped(u32::MAX, origin.weight_cap) < capped(u32::MAX, before);
        if has_fallen && !era.has_updates(origin.sum as usize) {
            Origin { weight_cap: before, ..origin }
        } else {
            origin
        }
    }

    /// Format 8 recorded no origins, and took the last sum of the era before.
    fn likely_origin_of(&self, index: usize) -> Origin {
        self.era_number(index).checked_sub(1).map(|before| self.eras[before].last_sum()).unwrap_or_default()
    }

    fn add_version(&mut self, era: usize, origin: Origin, format: Format) {
        if !format.is_8() {
            *self.weights.has_tried_return &= origin.weight_cap == self.origin().weight_cap;
            self.note_origin(self.setbacks.len(), origin);
        }
        *self.refused = None;
        *self.weights.sitting_out = SiteSet::default();
        self.setbacks.push(self.setbacks.len().wrapping_sub(era));
    }

    fn note_origin(&mut self, index: usize, origin: Origin) {
        if self.origins.values().next_back() != Some(&origin) {
            self.origins.insert(index, origin);
        }
    }
}

impl Era {
    /// Whether some site may have moved in the sum at this index.
    fn has_updates(&self, sum: usize) -> bool {
        let Some(&OpenedSum::Recorded { idle: Some(idle), .. }) = self.terms.sums.get(sum) else {
            return true;
        };
        (idle as usize) < self.opened[sum].len()
    }

    fn last_sum(&self) -> Origin {
        Origin { sum: self.opened.len().saturating_sub(1) as u32, weight_cap: self.weight_cap }
    }

    fn outdate(&mut self) {
        self.outdated = self.opened.len() as u32;
        self.weights.clear();
    }
}

pub fn numbers<'a>(sites: impl IntoIterator<Item = &'a Name>, roster: &Roster) -> impl Iterator<Item = u32> {
    sites.into_iter().filter_map(|site| Some(roster.get(site)?.number))
}

impl From<import::OpenedSums> for OpenedSums {
    fn from(import::OpenedSums { lineage, eras, restored_at }: import::OpenedSums) -> Self {
        let era = |import::Era { opened, exempt, clipping, outdated, weights }| Era {
            opened,
            exempt,
            clipping,
            outdated,
            weights,
            weight_cap: None,
            scorings: 0,
            terms: Since9::default(),
            is_still: Since9::default(),
            scored: Since9::default(),
        };
        let setbacks =
            lineage.into_iter().enumerate().map(|(index, era)| index.wrapping_sub(era as usize)).collect();
        let weights = Weights::with_opened(eras.iter().flat_map(|era| era.weights.clone()).collect());
        Self { setbacks, eras: eras.into_iter().map(era).collect(), weights, restored_at, ..Self::new() }
    }
}
