//! The study's record of opened sums, to which the retry rule applies, and the two ways to exempt a site from it.
//!
//! Sums are filed by *generation*: the number of saved rounds between the study's first model and the model that was
//! trained on. A restored version has the generation of the version that it copies. Filing by the model's hash would
//! not do: after a restore, the same sites make nearly the same models again, under other hashes.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Signed, Time};
use wardround_protocol::{Event, RetryWait, RetryWaiver};
use wardround_secagg::encoding::{Calibration, Clipping};
use wardround_secagg::retry::{Rule, SiteSet};

use crate::audit::Audit;
use crate::{Authority, Ledger, Outcome, Rejection, Roster, Study};

/// Nothing is ever taken out of it while its study lasts. It holds one bit for each enrolled site and opened sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenedSums {
    /// The generation of each of the study's versions, from its first model on.
    lineage: Vec<u32>,
    generations: Vec<Generation>,
    /// When this cluster was restored from a backup, until the root accepts that the record may be incomplete.
    pub restored_at: Option<Time>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Generation {
    opened: Vec<SiteSet>,
    exempt: SiteSet,
    /// How the last of those sums was clipped. A set may be opened twice only because the two sums are the same.
    clipping: Clipping,
}

impl Ledger {
    /// Why the retry rule keeps the next round from starting, if it does. `online` takes an enrolment number.
    pub fn retry_wait(&self, now: Time, online: impl Fn(u32) -> bool) -> Option<RetryWait> {
        let study =
            self.study.as_ref().filter(|study| self.round.is_none() && !study.finished && !study.paused())?;
        if let Some(restored_at) = study.opened_sums.restored_at {
            return Some(RetryWait::WaiverAfterBackup { restored_at });
        }
        let (rule, suspects) = (study.retry_rule(&self.roster), self.suspects());
        let (mut ready, mut away) = (Vec::new(), Vec::new());
        for (name, site) in self.roster.in_good_standing(now) {
            if online(site.number) && !suspects.contains(name) { ready.push(name) } else { away.push(name) }
        }
        let quorum = study.settings.quorum as usize;
        if ready.len() < quorum || study.allowed_sets(&rule, ready.clone()).next().is_some() {
            return None;
        }
        let exposed = rule.exemptions_needed(&ready, quorum).into_iter().cloned().collect();
        let missing = (study.allowed_sets(&rule, [&ready[..], &away[..]].concat()))
            .map(|set| Vec::from_iter(away.iter().copied().filter(|site| set.contains(site)).cloned()))
            // Among equals, the sites of an opened sum are the likelier to come back.
            .min_by_key(|missing| (missing.len(), missing.iter().filter(|site| !rule.protects(site)).count()))
            .unwrap_or_default();
        let deadlines =
            || self.inquests.suspects_since().map(|(site, since)| (site, study.answer_due(since)));
        let without_suspects = rule.exempting(deadlines().map(|(site, _)| site));
        let helps = study.allowed_sets(&without_suspects, ready).next().is_some();
        let answers_due = deadlines().map(|(_, due)| due).max().filter(|_| helps);
        Some(RetryWait::Sites { missing, answers_due, exposed })
    }

    /// The sites that the rule still protects, and that have let the charter's deadline for an answer pass.
    pub(crate) fn silent_sites(&self, now: Time) -> BTreeSet<&Name> {
        let Some(study) = &self.study else { return BTreeSet::new() };
        let rule = study.retry_rule(&self.roster);
        let overdue = self.inquests.suspects_since().filter(|&(_, since)| study.answer_due(since) <= now);
        overdue.map(|(site, _)| site).filter(|site| rule.protects(site)).collect()
    }

    pub(crate) fn exempt_silent_sites(&mut self, audit: &mut Audit) -> Outcome {
        let sites: Vec<Name> = self.silent_sites(audit.at).into_iter().cloned().collect();
        let Some(study) = self.study.as_mut().filter(|_| !sites.is_empty()) else { return Outcome::Moot };
        study.opened_sums.exempt(&sites, &self.roster);
        audit.record(Event::SilentSitesExempted { sites });
        Outcome::Done
    }

    pub(crate) fn allow_retry(
        &mut self,
        signed: Signed<RetryWaiver>,
        by: &Name,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let study = self.study.as_mut().ok_or(Rejection::NoStudy)?;
        let waiver = signed.verify(&authority.root).map_err(|_| Rejection::ForeignWaiver)?;
        if (waiver.study, waiver.version) != (study.charter.body.digest(), study.newest().number) {
            return Err(Rejection::StaleWaiver { newest: study.newest().number });
        }
        if waiver.after_backup.zip(study.opened_sums.restored_at).is_some_and(|(signed, own)| signed != own) {
            return Err(Rejection::WaiverForAnotherRestore);
        }
        if let Some(site) = waiver.sites.iter().find(|site| self.roster.get(site).is_none()) {
            return Err(Rejection::UnknownSite(site.clone()));
        }
        study.opened_sums.exempt(&waiver.sites, &self.roster);
        study.opened_sums.restored_at.take_if(|restored_at| waiver.after_backup == Some(*restored_at));
        audit.record(Event::RetryAllowed { waiver: signed, by: by.clone() });
        Ok(())
    }
}

impl Study {
    /// The rule for the newest version. Convicted sites are exempt, or shutting one out would block the retry.
    pub(crate) fn retry_rule<'a>(&self, roster: &'a Roster) -> Rule<&'a Name> {
        let Generation { opened, exempt, .. } = &self.opened_sums.generations[self.opened_sums.newest()];
        if opened.is_empty() {
            return Rule::new([], BTreeSet::new());
        }
        let names = |set: &SiteSet| -> BTreeSet<&Name> {
            roster.sites().filter(|(_, site)| set.contains(site.number)).map(|(name, _)| name).collect()
        };
        Rule::new(opened.iter().map(names), names(exempt).into_iter().chain(roster.convicted()).collect())
    }

    /// The sets of these sites that have a quorum and that the rule allows, the largest first.
    pub(crate) fn allowed_sets<'r, 'a>(
        &self,
        rule: &'r Rule<&'a Name>,
        sites: Vec<&'a Name>,
    ) -> impl Iterator<Item = BTreeSet<&'a Name>> + use<'r, 'a> {
        rule.allowed_subsets(sites, self.settings.quorum as usize, self.settings.invite as usize)
    }

    fn answer_due(&self, inquest_opened: Time) -> Time {
        inquest_opened + Duration::from_secs(self.charter.body.answer_deadline_s)
    }
}

impl OpenedSums {
    pub fn new() -> Self {
        Self { lineage: vec![0], generations: vec![Generation::default()], restored_at: None }
    }

    pub fn note_opened<'a>(
        &mut self,
        sites: impl IntoIterator<Item = &'a Name>,
        clipping: Clipping,
        roster: &Roster,
    ) {
        let newest = self.newest();
        self.generations[newest].clipping = clipping;
        self.generations[newest].opened.push(numbers(sites, roster).collect());
    }

    pub fn note_saved(&mut self) {
        let next = self.newest() + 1;
        self.lineage.push(next as u32);
        if next == self.generations.len() {
            self.generations.push(Generation::default());
        }
    }

    /// `version` counts from the study's first model. Returns the calibration with which to go on from it.
    pub fn note_restored(&mut self, version: u64) -> Calibration {
        self.lineage.push(self.lineage[version as usize]);
        self.generations[self.newest()].clipping.calibration()
    }

    /// Later generations have opened sums only after a restore. A site that is gone would block each of them in turn.
    fn exempt(&mut self, sites: &[Name], roster: &Roster) {
        let newest = self.newest();
        for generation in self.generations[newest..].iter_mut().filter(|it| !it.opened.is_empty()) {
            generation.exempt.extend(numbers(sites, roster));
        }
    }

    fn newest(&self) -> usize {
        *self.lineage.last().expect("a study starts with its first model") as usize
    }
}

fn numbers<'a>(sites: impl IntoIterator<Item = &'a Name>, roster: &Roster) -> impl Iterator<Item = u32> {
    sites.into_iter().filter_map(|site| Some(roster.get(site)?.number))
}
