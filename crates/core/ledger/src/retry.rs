//! The study's record of opened sums, to which the retry rule applies, and the two ways to exempt a site from it:
//! the root's waiver, and the charter's deadline.
//!
//! Sums are filed by *generation*: the number of saved rounds between the study's first model and the model that was
//! trained on. A restored version has the generation of the version that it copies. Filing by the model's hash would
//! not do: after a restore, the same sites make nearly the same models again, under other hashes.
//!
//! The deadline applies only while all the sums of a generation were aborted. Only nodes have seen those, whereas
//! every reader can work out a saved sum from the versions.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Signed, Time};
use wardround_protocol::{Event, RetryWait, RetryWaiver};
use wardround_secagg::encoding::{Calibration, Clipping};
use wardround_secagg::retry::{Rule, SiteSet};

use crate::audit::Audit;
use crate::{Authority, Ledger, Outcome, Rejection, Roster, Study};

/// One failure may be chance.
const LETDOWNS_OF_A_FAILING_SITE: u32 = 2;

/// It lasts as long as its study, and holds one bit for each enrolled site and opened sum.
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
    /// The sites that the root's waivers name.
    exempt: SiteSet,
    /// The sites that the deadline has exempted.
    overdue: SiteSet,
    /// When the deadline began to run: at the last opening, or at the last exemption if that came later. `None` once a
    /// sum is saved.
    waiting_since: Option<Time>,
    /// How the last of those sums was clipped. A set may be opened twice only because the two sums are the same.
    clipping: Clipping,
}

impl Ledger {
    /// Why the retry rule holds the study up, if it does. `online` takes an enrolment number.
    pub fn retry_wait(&self, now: Time, online: impl Fn(u32) -> bool) -> Option<RetryWait> {
        let study = self.study.as_ref().filter(|study| !study.finished && !study.paused())?;
        if let Some(restored_at) = study.opened_sums.restored_at {
            return Some(RetryWait::WaiverAfterBackup { restored_at });
        }
        let (rule, suspects) = (study.retry_rule(&self.roster), self.suspects());
        let (mut ready, mut away) = (Vec::new(), Vec::new());
        for (name, site) in self.roster.in_good_standing(now) {
            if online(site.number) && !suspects.contains(name) { ready.push(name) } else { away.push(name) }
        }
        let quorum = study.settings.quorum as usize;
        if !rule.applies() || ready.len() < quorum {
            return None;
        }
        let failing = study.failing_sites_in_the_way(&rule, &ready)?;
        // A round under way may well succeed, unless it needs a site that keeps failing.
        if self.round.is_some() && failing.is_empty() {
            return None;
        }
        let missing = (study.allowed_sets(&rule, [&ready[..], &away[..]].concat()))
            .map(|set| Vec::from_iter(away.iter().copied().filter(|site| set.contains(site)).cloned()))
            // Among equals, the sites of an opened sum are the likelier to come back.
            .min_by_key(|missing| (missing.len(), missing.iter().filter(|site| !rule.protects(site)).count()))
            .unwrap_or_default();
        ready.retain(|site| !failing.contains(site));
        Some(RetryWait::Sites {
            missing,
            failing: failing.into_iter().cloned().collect(),
            deadline: study.retry_deadline(),
            exposed: rule.exemptions_needed(&ready, quorum).into_iter().cloned().collect(),
        })
    }

    /// Only the leader knows who is online, so it chooses the sites. The deadline then starts again, so that a site
    /// which drops out of the next retry has as long as these had.
    pub(crate) fn exempt_after_deadline(&mut self, sites: Vec<Name>, audit: &mut Audit) -> Outcome {
        let is_overdue = |study: &&mut Study| study.retry_deadline().is_some_and(|due| due <= audit.at);
        let Some(study) = self.study.as_mut().filter(is_overdue) else { return Outcome::Moot };
        let newest = study.opened_sums.newest();
        let generation = &mut study.opened_sums.generations[newest];
        if numbers(&sites, &self.roster).all(|site| generation.overdue.contains(site)) {
            return Outcome::Moot;
        }
        generation.overdue.extend(numbers(&sites, &self.roster));
        generation.waiting_since = Some(audit.deadline_start());
        // The other sites' failures so far must not count towards the next deadline.
        study.attempts.letdowns.retain(|site, _| sites.contains(site));
        audit.record(Event::RetryDeadlinePassed { sites });
        Outcome::Done
    }

    /// A deadline that begins in the future was set by a wrong clock. It could hold the study for as long as that clock
    /// was ahead, and any exemption that it gave came too early.
    pub(crate) fn restart_deadline(&mut self, wrong_start: Time, audit: &mut Audit) -> Outcome {
        let is_wrong = |study: &&mut Study| study.misdated_wait(audit.at) == Some(wrong_start);
        let Some(study) = self.study.as_mut().filter(is_wrong) else { return Outcome::Moot };
        let newest = study.opened_sums.newest();
        let generation = &mut study.opened_sums.generations[newest];
        (generation.waiting_since, generation.overdue) = (Some(audit.deadline_start()), SiteSet::default());
        audit.record(Event::RetryDeadlineRestarted);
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
        let Generation { opened, exempt, overdue, .. } =
            &self.opened_sums.generations[self.opened_sums.newest()];
        if opened.is_empty() {
            return Rule::new([], BTreeSet::new());
        }
        let names = |set: &SiteSet| -> BTreeSet<&Name> {
            roster.sites().filter(|(_, site)| set.contains(site.number)).map(|(name, _)| name).collect()
        };
        Rule::new(opened.iter().map(names), names(exempt))
            .exempting(names(overdue))
            .exempting(roster.convicted())
    }

    /// The sets of these sites that have a quorum and that the rule allows, the largest first.
    pub(crate) fn allowed_sets<'r, 'a>(
        &self,
        rule: &'r Rule<&'a Name>,
        sites: Vec<&'a Name>,
    ) -> impl Iterator<Item = BTreeSet<&'a Name>> + use<'r, 'a> {
        rule.allowed_subsets(sites, self.settings.quorum as usize, self.settings.invite as usize)
    }

    /// The time from which the sites that block a retry may be exempted.
    pub(crate) fn retry_deadline(&self) -> Option<Time> {
        let since = self.opened_sums.generations[self.opened_sums.newest()].waiting_since?;
        Some(since + Duration::from_secs(self.charter.body.answer_deadline_s))
    }

    /// The start of the deadline, if that is still to come.
    pub(crate) fn misdated_wait(&self, now: Time) -> Option<Time> {
        self.opened_sums.generations[self.opened_sums.newest()].waiting_since.filter(|&since| since > now)
    }

    /// The sites that keep failing and without which the rule allows no set of the `ready` ones, the worst first and
    /// no more than it takes. It is empty if the rule allows no set even with them, and `None` if nothing is in the way.
    fn failing_sites_in_the_way<'a>(
        &self,
        rule: &Rule<&'a Name>,
        ready: &[&'a Name],
    ) -> Option<Vec<&'a Name>> {
        let letdowns = |site: &Name| self.attempts.letdowns.get(site).copied().unwrap_or(0);
        let mut failing = ready.to_vec();
        failing.retain(|site| letdowns(site) >= LETDOWNS_OF_A_FAILING_SITE);
        failing.sort_by_key(|site| Reverse(letdowns(site)));
        // If the quorum itself needs a site, it is not the rule that holds the study up.
        failing.truncate(ready.len() - self.settings.quorum as usize);
        let is_blocked_without = |gone: &[&Name]| {
            let others = ready.iter().copied().filter(|site| !gone.contains(site)).collect();
            self.allowed_sets(rule, others).next().is_none()
        };
        if !is_blocked_without(&failing) {
            return None;
        }
        let fewest = (0..failing.len()).find(|&count| is_blocked_without(&failing[..count]));
        failing.truncate(fewest.unwrap_or(failing.len()));
        Some(failing)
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
        deadline_start: Time,
    ) {
        let newest = self.newest();
        self.generations[newest].clipping = clipping;
        let Generation { opened, waiting_since, .. } = &mut self.generations[newest];
        if opened.is_empty() || waiting_since.is_some() {
            *waiting_since = Some(deadline_start);
        }
        self.generations[newest].opened.push(numbers(sites, roster).collect());
    }

    pub fn note_saved(&mut self) {
        let newest = self.newest();
        self.generations[newest].note_saved();
        let next = newest + 1;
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

impl Generation {
    /// The first save ends the exemptions that the deadline gave, or a restore could expose those sites in two saved
    /// sums. The aborted sums go too, because the rule would not protect a site that they have isolated already.
    fn note_saved(&mut self) {
        if self.waiting_since.take().is_some() {
            (self.opened, self.overdue) = (Vec::from_iter(self.opened.pop()), SiteSet::default());
        }
    }
}

fn numbers<'a>(sites: impl IntoIterator<Item = &'a Name>, roster: &Roster) -> impl Iterator<Item = u32> {
    sites.into_iter().filter_map(|site| Some(roster.get(site)?.number))
}
