//! The retry rule: no sealed set may combine with the sums opened before it so as to isolate one or two sites.
//!
//! Sums are compared within a generation, which is the number of saved rounds between the study's first model and
//! the model that was trained on. So a restore leads back to the sums that were opened the first time round.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Name, Time};
use wardround_secagg::retry::{Rule, SiteSet};

use super::flaw::{Flaw, ensure};

/// The record of one study.
#[derive(Default)]
pub(super) struct Retries {
    /// When the cluster was restored from a backup, if the root has not yet let it go on.
    pub restored_at: Option<Time>,
    /// The generation of the newest version, and those of all the study's versions by their numbers.
    generation: u64,
    lineage: BTreeMap<u64, u64>,
    /// Only those in which a sum was opened.
    generations: BTreeMap<u64, Generation>,
    /// The last sealed set. It is opened, if ever, before the next is sealed.
    sealed: SiteSet,
    /// A number for each site that was ever sealed or exempted.
    numbers: BTreeMap<Name, u32>,
}

#[derive(Default)]
struct Generation {
    opened: Vec<SiteSet>,
    exempt: SiteSet,
}

impl Retries {
    pub fn starting_at(version: u64) -> Self {
        Self { lineage: [(version, 0)].into(), ..Self::default() }
    }

    pub fn seal(&mut self, round: u64, sites: &[Name], convicted: &BTreeSet<Name>) -> Result<(), Flaw> {
        self.sealed = self.number(sites).into_iter().collect();
        let Some(Generation { opened, exempt }) = self.generations.get(&self.generation) else {
            return Ok(());
        };
        let names = |set: &SiteSet| -> BTreeSet<&Name> {
            self.numbers.iter().filter(|(_, number)| set.contains(**number)).map(|(name, _)| name).collect()
        };
        let rule = Rule::new(opened.iter().map(names), names(exempt)).exempting(convicted);
        ensure(rule.allows(sites), Flaw::UnsafeRetry(round))
    }

    pub fn open(&mut self) {
        self.generations.entry(self.generation).or_default().opened.push(self.sealed.clone());
    }

    pub fn save(&mut self, version: u64) {
        self.generation += 1;
        self.lineage.insert(version, self.generation);
    }

    /// The caller has checked that `from_version` is one of this study's.
    pub fn restore(&mut self, version: u64, from_version: u64) {
        self.generation = self.lineage[&from_version];
        self.lineage.insert(version, self.generation);
    }

    /// In this generation and the later ones, as far as sums have been opened in them.
    pub fn exempt(&mut self, sites: &[Name]) {
        let numbers = self.number(sites);
        for (_, generation) in self.generations.range_mut(self.generation..) {
            generation.exempt.extend(numbers.iter().copied());
        }
    }

    fn number(&mut self, sites: &[Name]) -> Vec<u32> {
        let number = |site: &Name| {
            let next = self.numbers.len() as u32;
            *self.numbers.entry(site.clone()).or_insert(next)
        };
        sites.iter().map(number).collect()
    }
}
