//! The retry rule: no sealed set may combine with the sums opened before it so as to isolate one or two sites.
//!
//! Sums are compared within an era, which is the number of saved rounds between the study's first model and
//! the model that was trained on. So a restore leads back to the sums that were opened the first time round.
//!
//! Logs of format 6 were written under a weaker rule. It exempted convicted sites and those that were late for the
//! charter's deadline, forgot aborted sums, and let a saved set be opened again. Such lines are judged by that rule.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::secagg::retry::{Rule, SiteSet};
use wardround_identity::{Name, Time};

use super::flaw::{Flaw, ensure};

/// The record of one study.
#[derive(Default)]
pub struct Retries {
    has_format_7: bool,
    /// When the cluster was restored from a backup, if the root has not yet let it go on.
    pub restored_at: Option<Time>,
    /// The era of the newest version, and those of all the study's versions by their numbers.
    pub era: u64,
    pub lineage: BTreeMap<u64, u64>,
    pub eras: BTreeMap<u64, Era>,
    /// The last sealed set. It is opened, if ever, before the next is sealed.
    sealed: SiteSet,
    /// A number for each site that was ever sealed or exempted.
    pub numbers: BTreeMap<Name, u32>,
}

#[derive(Default)]
pub struct Era {
    pub opened: Vec<SiteSet>,
    /// The sites that the root's waivers name.
    pub exempt: SiteSet,
    /// How many of the sums had been opened when a version was last saved in this era.
    pub outdated: usize,
    /// Only in format 6: the sites that the charter's deadline has exempted.
    overdue: SiteSet,
    /// Only in format 6: when that deadline began to run. `None` once a sum is saved.
    waiting_since: Option<Time>,
}

impl Retries {
    pub fn new() -> Self {
        Self { lineage: [(0, 0)].into(), ..Self::default() }
    }

    /// Ends the deadlines of format 6, and the exemptions that they gave. The waivers for past steps end too.
    pub fn begin_format_7(&mut self) {
        self.has_format_7 = true;
        self.eras.range_mut(..self.era).for_each(|(_, era)| era.exempt = SiteSet::default());
        for era in self.eras.values_mut() {
            let was_saved = era.waiting_since.take().is_none();
            era.outdated = if was_saved { era.opened.len() } else { 0 };
            era.overdue = SiteSet::default();
        }
    }

    pub fn seal(&mut self, round: u64, sites: &[Name], convicted: &BTreeSet<Name>) -> Result<(), Flaw> {
        self.sealed = self.number(sites).into_iter().collect();
        let Some(Era { opened, exempt, outdated, overdue, .. }) = self.eras.get(&self.era) else {
            return Ok(());
        };
        let names = |set: &SiteSet| -> BTreeSet<&Name> {
            self.numbers.iter().filter(|(_, number)| set.contains(**number)).map(|(name, _)| name).collect()
        };
        let rule = if self.has_format_7 {
            Rule::new(opened.iter().map(names), names(exempt)).after_saving(*outdated)
        } else {
            Rule::of_format_6(opened.iter().map(names), names(exempt))
                .exempting(names(overdue))
                .exempting(convicted)
        };
        ensure(rule.allows(sites), Flaw::UnsafeRetry(round))
    }

    pub fn open(&mut self, deadline_start: Time) {
        let is_format_6 = !self.has_format_7;
        let Era { opened, waiting_since, .. } = self.current();
        if is_format_6 && (opened.is_empty() || waiting_since.is_some()) {
            *waiting_since = Some(deadline_start);
        }
        let sealed = self.sealed.clone();
        self.current().opened.push(sealed);
    }

    pub fn exempt_overdue(&mut self, sites: &[Name], deadline: Duration, at: Time) -> Result<(), Flaw> {
        let since = self.current().waiting_since.ok_or(Flaw::NoDeadline)?;
        ensure(since + deadline <= at, Flaw::BeforeDeadline)?;
        let numbers = self.number(sites);
        self.current().overdue.extend(numbers);
        Ok(())
    }

    /// Starts the retry rule's deadline. It does nothing where no deadline applies.
    pub fn start_deadline(&mut self, start: Time) {
        self.current().waiting_since.iter_mut().for_each(|since| *since = start);
    }

    pub fn restart_deadline(&mut self, start: Time) {
        self.start_deadline(start);
        self.current().overdue = SiteSet::default();
    }

    /// A retry that is dated before the exemptions on which it relies shows that they were dated too late.
    pub fn invite(&mut self, at: Time) -> Result<(), Flaw> {
        let Era { overdue, waiting_since, .. } = self.current();
        ensure(overdue.is_empty() || *waiting_since <= Some(at), Flaw::BeforeDeadline)
    }

    pub fn save(&mut self, version: u64) {
        let has_format_7 = self.has_format_7;
        let Era { opened, exempt, outdated, overdue, waiting_since } = self.current();
        if has_format_7 {
            (*outdated, *exempt) = (opened.len(), SiteSet::default());
        } else if waiting_since.take().is_some() {
            (*opened, *overdue) = (Vec::from_iter(opened.pop()), SiteSet::default());
        }
        self.era += 1;
        self.lineage.insert(version, self.era);
    }

    /// The caller has checked that `from_version` is one of this study's.
    pub fn restore(&mut self, version: u64, from_version: u64) {
        self.era = self.lineage[&from_version];
        self.lineage.insert(version, self.era);
    }

    /// Exempts sites from the retry rule in this era and the later ones, as far as sums have been opened in them.
    pub fn exempt(&mut self, sites: &[Name]) {
        let numbers = self.number(sites);
        for (_, era) in self.eras.range_mut(self.era..).filter(|(_, it)| !it.opened.is_empty()) {
            era.exempt.extend(numbers.iter().copied());
        }
    }

    /// Lets the sets of this era and the later ones be opened again, until a version is saved there once more.
    pub fn allow_the_same_sites(&mut self) {
        self.eras.range_mut(self.era..).for_each(|(_, era)| era.outdated = 0);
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
