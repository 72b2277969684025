//! The retry rule: no sealed set may combine with the sums opened before it so as to isolate one or two sites.
//!
//! Sums are compared within an era, which is the number of saved rounds between the study's first model and
//! the model that was trained on. So a restore leads back to the sums that were opened the first time round.
//! An era's sums also share one cap on weights, and one norm to which updates are clipped.
//!
//! The sets are judged at the seal, and the sites' terms when the sum is opened. The counts of idle sites are the
//! coordinator's word. The log does not have the learned bound on outliers or the sites' notes of their work, so those are not
//! checked.

use std::collections::{BTreeMap, BTreeSet};

use crate::plan::ClippedSites;
use crate::protocol::release::Format;
use crate::protocol::{Charter, NextSum, OpenedSum, OpenedTerms, StepKind, Training, capped};
use crate::secagg::retry::{Rule, SiteSet, WeightHistory};
use wardround_identity::{Name, Time};
use wardround_legacy::audit as old;
use wardround_legacy::secagg::retry::SiteSet as OldSiteSet;

use super::flaw::{Flaw, ensure};

/// The record of one study.
#[derive(Default)]
pub struct Retries {
    /// When the cluster was restored from a backup, if the root has not yet let it go on.
    pub restored_at: Option<Time>,
    /// The era of the newest version, and those of all the study's versions by their numbers.
    pub era: u64,
    pub lineage: BTreeMap<u64, u64>,
    pub eras: BTreeMap<u64, Era>,
    /// The sum that made each version. The first model and its copies have none.
    pub origins: BTreeMap<u64, Option<Origin>>,
    /// The last sealed set. It is opened, if ever, before the next is sealed.
    pub sealed: SiteSet,
    /// A number for each site that was ever sealed or exempted.
    pub numbers: BTreeMap<Name, u32>,
    /// The cap on weights for a model on which no sum has been opened.
    pub cap: Option<u32>,
    /// What each site declared for the last opened sum that had it. Only format 8 goes by this.
    pub opened_weights: BTreeMap<Name, u32>,
    /// What each site declared for every opened sum.
    pub history: WeightHistory,
    /// How the sites are told to train in the open round, and in later ones.
    pub training: Training,
    pub next_training: Training,
    /// What a version from the last opened sum would mean.
    pub last_step: StepKind,
    /// The last `opened` line said that no site had moved.
    pub was_zero: bool,
}

#[derive(Clone, Copy)]
pub struct Origin {
    /// Its index among the sums of its era.
    pub sum: usize,
    pub weight_cap: Option<u32>,
}

#[derive(Default)]
pub struct Era {
    pub opened: Vec<SiteSet>,
    /// The sites that the root's waivers name.
    pub exempt: SiteSet,
    /// How many of the sums had been opened when a version was last saved in this era.
    pub outdated: usize,
    /// The cap under which its sums were opened.
    pub weight_cap: Option<u32>,
    /// Without the counts of idle sites, which each `opened` line gives anew.
    pub terms: OpenedTerms,
    /// How many of the sums had been opened when the root last let the same sites repeat them.
    pub repeatable: usize,
    /// How many of the sums are known to have only scored the model.
    pub scorings: usize,
    /// How many had been opened when the model was last scored, if none is known to have moved. They bind no training round.
    pub scored: usize,
    pub has_moved: bool,
    /// The norm in its last `saved` line, unless all sites of its sums have been exempt since.
    pub clip_norm: Option<f32>,
    /// Its saved step was zero, so any later sum on its model belongs to the next era.
    pub is_still: bool,
}

impl Retries {
    pub fn new(trainer_settings: &str) -> Self {
        Self { lineage: [(0, 0)].into(), next_training: Training::new(trainer_settings), ..Self::default() }
    }

    pub fn amend(&mut self, trainer_settings: &str) {
        self.next_training = Training::new(trainer_settings);
    }

    pub fn begin_round(&mut self) {
        self.training = self.next_training;
    }

    /// The sum that is being saved has clipped an outlier. The log does not say that of any other.
    pub fn note_outlier(&mut self) {
        if let Some(OpenedSum::Recorded { training, .. }) = self.current().terms.sums.last_mut() {
            *training = training.clipping(ClippedSites::Mixed);
        }
    }

    /// The cap may go back to that of the last version or to a higher one before that. The first model has none.
    ///
    /// If a sum has been opened under
    /// another, `Self::check_terms` weighs the two.
    pub fn restore_cap(&mut self, cap: Option<u32>) -> Result<(), Flaw> {
        let before = self.era.checked_sub(1).and_then(|before| self.eras.get(&before));
        let is_no_lower = before.is_some_and(|era| capped(u32::MAX, era.weight_cap) <= capped(u32::MAX, cap));
        let has_had_it = self.eras.range(..self.era).any(|(_, era)| era.weight_cap == cap);
        let is_the_last = cap == self.origin().and_then(|origin| origin.weight_cap);
        ensure(is_the_last || is_no_lower && has_had_it, Flaw::WrongCap)?;
        (self.cap, self.current().weight_cap) = (cap, cap);
        Ok(())
    }

    /// The cap for sums on the newest version, if it is below the charter's.
    pub fn weight_cap(&self) -> Option<u32> {
        let era = self.eras.get(&self.era).filter(|era| !era.opened.is_empty());
        era.map_or(self.cap, |era| era.weight_cap)
    }

    /// The cap may change after a sum on this model only if the root has exempted all of that sum's sites.
    pub fn lower_cap(&mut self, cap: u32) -> Result<(), Flaw> {
        let era = self.eras.entry(self.era).or_default();
        ensure(!era.protects_any(&self.numbers), Flaw::CapChangedOnOneModel)?;
        era.weight_cap = Some(cap);
        self.cap = Some(capped(cap, self.cap));
        Ok(())
    }

    /// The cap may rise only on a new model, to what a cohort with these weights needs, and if that shows no site.
    pub fn raise_cap(&mut self, higher: Option<u32>, weights: &[u32], charter: &Charter) -> Result<(), Flaw> {
        ensure(self.current().opened.is_empty() && !charter.keeps_its_sites(), Flaw::CapChangedOnOneModel)?;
        let is_safe = self.cap.is_some_and(|cap| charter.may_raise_cap(cap, weights, 0));
        ensure(is_safe && higher == charter.needed_cap(None, weights.iter().copied()), Flaw::WrongCap)?;
        self.cap = higher;
        Ok(())
    }

    pub fn note_new_key(&mut self, site: &Name) {
        if let Some(&number) = self.numbers.get(site) {
            self.history.note_new_key(number);
        }
    }

    /// Takes the norm to which a saved sum was clipped. Returns whether the last one on its model had that norm too.
    pub fn clips_alike(&mut self, clip_norm: Option<f32>) -> bool {
        let before = std::mem::replace(&mut self.current().clip_norm, clip_norm);
        before.is_none() || before == clip_norm
    }

    /// Format 8 has kept too little of the saved sums for the ledger to weigh them. It weighs some of the others, but the log
    /// does not show which, so those are not held against later sums here.
    pub fn begin_format_9(&mut self) {
        // Nor has the ledger kept which sum made a version.
        let likely_origin = |era: u64| self.eras.get(&era.checked_sub(1)?)?.last_sum();
        self.origins = self.lineage.iter().map(|(&version, &era)| (version, likely_origin(era))).collect();
        let last = self.lineage.values().copied().max().unwrap_or(0);
        for (&number, era) in &mut self.eras {
            // Under a cap of zero, a sum has no terms.
            let ignored =
                OpenedSum::Recorded { period: 0, cap: Some(0), idle: None, training: self.training };
            let terms = if number < last { OpenedSum::Unrecorded { may_be_cut: false } } else { ignored };
            let saved = if number < last { era.opened.len() as u32 } else { 0 };
            era.terms = OpenedTerms {
                sums: vec![terms; era.opened.len()],
                saved,
                left: saved,
                ..OpenedTerms::default()
            };
            (era.repeatable, era.clip_norm) = (era.opened.len(), None);
        }
    }

    pub fn seal(
        &mut self,
        round: u64,
        sites: &[Name],
        weights: &BTreeMap<Name, u32>,
        charter: &Charter,
        format: Format,
    ) -> Result<(), Flaw> {
        self.sealed = self.number(sites).into_iter().collect();
        let is_kept = charter.keeps_its_sites() && (self.era > 0 || !format.is_8());
        ensure(!is_kept || self.has_the_last_sites(format), Flaw::ChangedSites(round))?;
        if !format.is_8() {
            self.outdate_for(weights);
        }
        let Some(era) = self.eras.get(&self.era) else { return Ok(()) };
        let is_allowed = |first| {
            let mut rule = self.rule_for_sets(era, first, charter);
            if format.is_8() && charter.forbids_lopsided_sums() {
                let cap = self.weight_cap();
                let [before, now] = [&self.opened_weights, weights].map(|weights| {
                    weights.iter().map(|(site, &weight)| (site, capped(weight, cap))).collect()
                });
                rule = rule.weighing_as_format_8(before, now);
            }
            rule.allows(sites)
        };
        // A scoring round may repeat the set of an earlier one, and so could any round of format 8. The seal does not show the kind.
        ensure(is_allowed(era.scored) || is_allowed(0), Flaw::UnsafeRetry(round))
    }

    /// Judges the sealed sum as the ledger's gate does. `idle_sites` and `clipped_evenly` are from its `opened` line.
    pub fn check_terms(
        &mut self,
        round: u64,
        weights: &BTreeMap<Name, u32>,
        (idle_sites, clipped_evenly): (&[u32], bool),
        charter: &Charter,
    ) -> Result<(), Flaw> {
        let earlier = self.eras.get(&self.era).into_iter().flat_map(|era| &era.opened);
        self.last_step = StepKind::of(idle_sites, earlier.map(SiteSet::len).chain([weights.len()]), charter);
        self.was_zero = idle_sites.last() == Some(&(weights.len() as u32));
        let Some(era) = self.eras.get_mut(&self.era) else { return Ok(()) };
        era.has_moved |=
            idle_sites.iter().zip(&era.opened).any(|(&idle, sites)| (idle as usize) < sites.len());
        let era = &self.eras[&self.era];
        ensure(idle_sites.is_empty() || idle_sites.len() == era.opened.len() + 1, Flaw::UnsafeRetry(round))?;
        let count = |index: usize| Some(idle_sites.get(index).copied().unwrap_or(0));
        let is_mixed = charter.limits.clip_norm.applies_to_all() && !clipped_evenly;
        let mut terms = era.terms.clone();
        for (index, sum) in terms.sums.iter_mut().enumerate() {
            if let OpenedSum::Recorded { idle, .. } = sum {
                *idle = count(index);
            }
        }
        let next = || NextSum {
            weights: weights.iter().map(|(site, &weight)| (site, weight)).collect(),
            cap: self.weight_cap(),
            idle: count(era.opened.len()),
            training: if is_mixed { self.training.clipping(ClippedSites::Mixed) } else { self.training },
            other_work: None,
            // The log shows only later whether a sum of zeros was that of a scoring round.
            is_scoring: charter.scores_last && count(era.opened.len()) == Some(weights.len() as u32),
        };
        let is_allowed = |first| {
            let history = (&self.history, |site| self.numbers.get(site).copied());
            let sets = era.opened.iter().map(|set| self.names(set));
            terms
                .weigh(self.rule_for_sets(era, first, charter), sets, history, next(), charter)
                .with_partial_knowledge()
                .allows(weights.keys())
        };
        ensure(is_allowed(era.scored) || next().is_scoring && is_allowed(0), Flaw::UnsafeRetry(round))
    }

    pub fn open(&mut self, weights: BTreeMap<Name, u32>) {
        let by_number = weights.iter().filter_map(|(site, &weight)| Some((*self.numbers.get(site)?, weight)));
        let (period, cap) = (self.history.note(&by_number.collect()), self.weight_cap());
        self.opened_weights.extend(weights);
        let era = self.eras.entry(self.era).or_default();
        if !era.protects_any(&self.numbers) {
            era.clip_norm = None;
        }
        era.weight_cap = cap;
        era.opened.push(self.sealed.clone());
        era.terms.sums.push(OpenedSum::Recorded { period, cap, idle: None, training: self.training });
    }

    pub fn save(&mut self, version: u64) {
        self.current().terms.leave();
        let (step, mut origin) = (self.last_step, self.origin());
        if step != StepKind::Postponed {
            let (before, was_zero) = (origin.and_then(|it| it.weight_cap), self.was_zero);
            let era = self.current();
            origin = era.last_sum();
            // A fall of the cap for a sum of zeros binds no later step.
            if was_zero && capped(u32::MAX, era.weight_cap) < capped(u32::MAX, before) {
                origin = origin.map(|it| Origin { weight_cap: before, ..it });
            }
            era.is_still = step == StepKind::Still;
            (era.outdated, era.exempt) = (era.opened.len(), SiteSet::default());
            era.terms.saved = era.opened.len() as u32;
            self.enter(self.era + 1);
        }
        self.origins.insert(version, origin);
        self.lineage.insert(version, self.era);
    }

    /// The caller has checked that `from_version` is one of this study's.
    pub fn restore(&mut self, version: u64, from_version: u64) {
        self.eras.entry(self.era).and_modify(|era| era.terms.leave());
        self.enter(self.lineage[&from_version]);
        self.lineage.insert(version, self.era);
        self.origins.insert(version, self.origins.get(&from_version).copied().flatten());
    }

    /// The sites of the last sum that was opened in this version's era.
    pub fn last_sites_on(&self, version: u64) -> Vec<Name> {
        let sites = self.lineage.get(&version).and_then(|era| self.eras.get(era)?.opened.last());
        let counted = self.numbers.iter().filter(|&(_, &number)| sites.is_some_and(|it| it.contains(number)));
        counted.map(|(name, _)| name.clone()).collect()
    }

    /// The newest model has been listed again, under this number.
    pub fn renumber(&mut self, version: u64) {
        self.lineage.insert(version, self.era);
        self.origins.insert(version, self.origin());
    }

    fn origin(&self) -> Option<Origin> {
        *self.origins.values().next_back()?
    }

    fn enter(&mut self, era: u64) {
        self.era = era;
        while self.eras.get(&self.era).is_some_and(|era| era.is_still) {
            self.era += 1;
        }
    }

    /// Exempts sites from the retry rule in this era and the later ones, as far as sums have been opened in them.
    pub fn exempt(&mut self, sites: &[Name], charter: &Charter, format: Format) {
        let (numbers, newest) = (self.number(sites), self.era);
        if charter.keeps_its_sites() && self.era > 0 {
            self.current().exempt.extend(numbers.iter().copied());
        }
        for (&number, era) in self.eras.range_mut(newest..).filter(|(_, it)| !it.opened.is_empty()) {
            if number == newest || era.scorings < era.opened.len() || format.is_8() {
                era.exempt.extend(numbers.iter().copied());
            }
        }
    }

    pub fn note_scored(&mut self) {
        let era = self.current();
        era.scorings += 1;
        if !era.has_moved {
            era.scored = era.opened.len();
        }
    }

    /// Lets the sets of this era and the later ones be opened again, until a version is saved there once more.
    pub fn allow_the_same_sites(&mut self) {
        self.eras
            .range_mut(self.era..)
            .for_each(|(_, era)| (era.outdated, era.repeatable) = (0, era.opened.len()));
    }

    /// A site with another weight has other records, so the sums that had its earlier weight may not be repeated.
    fn outdate_for(&mut self, weights: &BTreeMap<Name, u32>) {
        let Some(era) = self.eras.get_mut(&self.era) else { return };
        let has_changed = |(set, terms): (&SiteSet, &OpenedSum)| {
            let &OpenedSum::Recorded { period, .. } = terms else { return false };
            let mut sites = weights.iter().map(|(site, &weight)| (self.numbers[site], weight));
            sites
                .any(|(site, weight)| set.contains(site) && self.history.weight(site, period) != Some(weight))
        };
        let last = era.opened.iter().zip(&era.terms.sums).rposition(has_changed);
        if let Some(last) = last.filter(|&last| last >= era.repeatable) {
            era.outdated = era.outdated.max(last + 1);
        }
    }

    fn rule_for_sets<'a>(&'a self, era: &Era, first: usize, charter: &'a Charter) -> Rule<&'a Name> {
        Rule::new(era.opened[first..].iter().map(|set| self.names(set)), self.names(&era.exempt))
            .after_saving(era.outdated.saturating_sub(first))
            .showing(&charter.shown_sites)
    }

    fn names(&self, set: &SiteSet) -> BTreeSet<&Name> {
        self.numbers.iter().filter(|(_, number)| set.contains(**number)).map(|(name, _)| name).collect()
    }

    /// Whether the sealed set differs only in exempt sites from the one that made the version before. After going back to
    /// the first model, that is the set of the first step.
    fn has_the_last_sites(&self, format: Format) -> bool {
        let before =
            self.eras.get(&self.era.saturating_sub(1)).filter(|era| self.era > 0 || era.terms.saved > 0);
        let origin = self.origin().filter(|_| !format.is_8());
        let saved = before.and_then(|era| era.opened.get(origin.or(era.last_sum())?.sum));
        let is_exempt = |site| self.eras.get(&self.era).is_some_and(|era| era.exempt.contains(site));
        saved.is_none_or(|saved| {
            self.numbers
                .values()
                .all(|&site| saved.contains(site) == self.sealed.contains(site) || is_exempt(site))
        })
    }

    fn current(&mut self) -> &mut Era {
        self.eras.entry(self.era).or_default()
    }

    fn number(&mut self, sites: &[Name]) -> Vec<u32> {
        let number = |site: &Name| {
            let next = self.numbers.len() as u32;
            *self.numbers.entry(site.clone()).or_insert(next)
        };
        sites.iter().map(number).collect()
    }
}

impl Era {
    fn last_sum(&self) -> Option<Origin> {
        Some(Origin { sum: self.opened.len().checked_sub(1)?, weight_cap: self.weight_cap })
    }

    fn protects_any(&self, numbers: &BTreeMap<Name, u32>) -> bool {
        let is_protected = |site| {
            !self.exempt.contains(site) && self.opened[self.scored..].iter().any(|set| set.contains(site))
        };
        numbers.values().copied().any(is_protected)
    }
}

impl From<old::Retries> for Retries {
    fn from(old::Retries { restored_at, era, lineage, eras, numbers, .. }: old::Retries) -> Self {
        let same = |set: &OldSiteSet| numbers.values().copied().filter(|&site| set.contains(site)).collect();
        let eras = eras.into_iter().map(|(number, old::Era { opened, exempt, outdated, .. })| {
            (
                number,
                Era {
                    opened: opened.iter().map(same).collect(),
                    exempt: same(&exempt),
                    outdated,
                    ..Era::default()
                },
            )
        });
        Self { restored_at, era, lineage, eras: eras.collect(), numbers, ..Self::default() }
    }
}
