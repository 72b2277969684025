//! Why a study stands still: for missing sites, for the retry rule, or for the sites' weights.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wardround_identity::{Name, Time};
use wardround_plan::RepeatCause;
use wardround_protocol::{AbortReason, CapWait, ChangedTerms, RetryWait, SiteWait, Stage};
use wardround_secagg::retry::Rule;

use super::Study;
use crate::{Roster, Round};

/// How many different steps are checked before going back, times the number of sites. The ledger is held meanwhile.
const MOST_TERMS_AHEAD: usize = 12_000;

impl Study {
    /// Set if the online sites are too few for the round's present stage, or for a new round, and the offline ones would
    /// make up the number. `online` takes an enrolment number.
    pub fn site_wait(&self, roster: &Roster, now: Time, online: impl Fn(u32) -> bool) -> Option<SiteWait> {
        let (arrived, needed) = match self.round() {
            Some(round) => round.count(),
            None => self.wants_round().then_some((0, self.settings().quorum as usize))?,
        };
        let awaited = self.round().map(Round::progress).map(|progress| progress.awaited);
        let (present, mut absent): (Vec<_>, Vec<_>) = (self.sites_in_good_standing(roster, now))
            .filter(|(name, _)| awaited.as_ref().is_none_or(|sorted| sorted.binary_search(name).is_ok()))
            .partition(|(_, site)| online(site.number));
        let mut needed = needed.saturating_sub(arrived + present.len());
        let kept = self.absent_kept_sites(roster, &online);
        if !kept.is_empty() {
            absent.retain(|(name, _)| kept.contains(name));
            needed = kept.len();
        }
        (1..=absent.len()).contains(&needed).then(|| SiteWait {
            needed: needed as u32,
            sites: absent.into_iter().map(|(name, _)| name.clone()).collect(),
            max_wait_s: self.longest_wait().as_secs(),
        })
    }

    /// The waiver that an unfinished study needs after the cluster was restored, even if it is paused for now.
    pub fn wait_after_backup(&self) -> Option<RetryWait> {
        let restored_at = self.opened_sums.restored_at().filter(|_| !self.is_finished())?;
        Some(RetryWait::WaiverAfterBackup { restored_at })
    }

    /// Why the retry rule holds the study up, if it does. `online` takes an enrolment number.
    pub fn retry_wait(&self, roster: &Roster, now: Time, online: impl Fn(u32) -> bool) -> Option<RetryWait> {
        if self.is_finished() || self.paused() || self.rests_on_undecided_version() {
            return None;
        }
        if let Some(wait) = self.wait_after_backup() {
            return Some(wait);
        }
        if let Some(study) = self.model_taken_by().filter(|_| self.waits_for_another_model()) {
            return Some(RetryWait::SameModel { study: study.clone() });
        }
        let rule = self.retry_rule(roster);
        let (mut ready, mut away) = (Vec::new(), Vec::new());
        for (name, site, standing) in self.standings(roster, now) {
            if standing.may_be_invited() && online(site.number) {
                ready.push(name);
            } else if standing.refusal().is_none() {
                away.push(name);
            }
        }
        let quorum = self.settings().quorum as usize;
        if !rule.applies() || ready.len() < quorum {
            return None;
        }
        if let Some(wait) = self.wait_for_a_wider_bound(ready.len() - quorum, roster) {
            return Some(wait);
        }
        let failing = self.failing_sites_in_the_way(&rule, &ready)?;
        // A round under way may well succeed, unless it needs a site that keeps failing or stays idle.
        if self.round().is_some() && failing.is_empty() && self.opened_sums.refused_idle().is_none() {
            return None;
        }
        let missing = (self.allowed_sets(&rule, [&ready[..], &away[..]].concat()))
            .map(|set| Vec::from_iter(away.iter().copied().filter(|site| set.contains(site)).cloned()))
            // Among equals, the sites of an opened sum are the likelier to come back.
            .min_by_key(|missing| (missing.len(), missing.iter().filter(|site| !rule.protects(site)).count()))
            .unwrap_or_default();
        ready.retain(|site| !failing.contains(site));
        let exposed = rule.exemptions_needed(&ready, quorum, self.settings().invite as usize);
        // Too few sites move, and no waiver would change that.
        if exposed.is_empty() && failing.is_empty() && self.opened_sums.refused_idle().is_some() {
            return None;
        }
        Some(RetryWait::Sites {
            missing,
            failing: failing.into_iter().cloned().collect(),
            exposed: exposed.into_iter().cloned().collect(),
            version: self.newest().number,
            repeats_a_saved_step: rule.repeats_a_saved_step(),
            changed_terms: self.opened_sums.changed_terms(
                &rule,
                &ready,
                self.expected_training(),
                &self.charter.body,
            ),
        })
    }

    /// Whether the next round would train on a model that another study had first.
    pub(crate) fn waits_for_another_model(&self) -> bool {
        self.model_taken_by().is_some() && !self.is_scoring()
    }

    pub(crate) fn model_taken_by(&self) -> Option<&Name> {
        self.opened_sums.model_taken_by.as_ref()
    }

    pub(crate) fn note_model_taken_by(&mut self, study: Option<Name>) {
        self.opened_sums.model_taken_by = study;
    }

    /// Set once a fixed bound has had two rounds repeated, and one more for each group of sites that could sit out. Rounds
    /// still start, since only they can show that the updates fit again.
    fn wait_for_a_wider_bound(&self, spare: usize, roster: &Roster) -> Option<RetryWait> {
        let attempts = self.rounds.attempts();
        let turns = attempts.held_by_bound.checked_sub(2)? as usize;
        let last_cause = self.calibration.status().last_repeat?.cause;
        let exposed = self.opened_sums.protected_sites(&self.charter.body, roster)?;
        let groups = if spare == 0 { 0 } else { exposed.len().div_ceil(spare.max(3)) };
        let is_held =
            attempts.last_abort == Some(AbortReason::Recalibrate) && last_cause == RepeatCause::BoundsFixed;
        (is_held && turns >= groups && !exposed.is_empty()).then(|| RetryWait::Sites {
            missing: Vec::new(),
            failing: Vec::new(),
            exposed: exposed.into_iter().cloned().collect(),
            version: self.newest().number,
            repeats_a_saved_step: false,
            changed_terms: Some(ChangedTerms::Bound),
        })
    }

    /// The sites that a waiver would have to name before the study could repeat the steps from this version on, even with
    /// all its sites online. The list is empty unless a site of the first time has left, or may count otherwise now.
    pub fn exposed_by_going_back(&self, to: u64, roster: &Roster, now: Time) -> Vec<Name> {
        let Some(index) = self.versions.index_of(to) else { return Vec::new() };
        let sites = Vec::from_iter(self.sites_in_good_standing(roster, now).map(|(name, _)| name));
        let (quorum, invite) = (self.settings().quorum as usize, self.settings().invite as usize);
        if sites.len() < quorum {
            return Vec::new();
        }
        // The restore itself takes one of the rounds that are left.
        let steps = self.settings().rounds.saturating_sub(self.newest().step() + 1).max(1) as usize;
        let rules = self.opened_sums.rules_from(index, steps, self.training(), &self.charter.body, roster);
        let mut exposed = BTreeSet::new();
        for rule in rules.take(MOST_TERMS_AHEAD.div_ceil(sites.len())) {
            // A waiver for the same sites names nobody, so it is taken as given.
            let rule = rule.after_saving(0).exempting(exposed.iter().copied());
            if rule.applies() && self.allowed_sets(&rule, sites.clone()).next().is_none() {
                exposed.extend(rule.exemptions_needed(&sites, quorum, invite));
            }
        }
        exposed.into_iter().cloned().collect()
    }

    /// Why the weights that the online sites have announced hold the study up, if they do. `online` and `weights` go by
    /// enrolment numbers.
    pub fn cap_wait(
        &self,
        roster: &Roster,
        now: Time,
        online: impl Fn(u32) -> bool,
        weights: &[Option<u32>],
    ) -> Option<CapWait> {
        let (charter, cap) = (&self.charter.body, self.weight_cap());
        // A site that only scores announces no weight, and has none.
        let announced =
            |site: u32| (*weights.get(site as usize)?).map(|it| charter.weight_of(it.into()).min(it));
        let mut sites: BTreeMap<&Name, u32> = (self.standings(roster, now))
            .filter(|(_, site, standing)| standing.may_be_invited() && online(site.number))
            .filter_map(|(name, site, _)| Some((name, announced(site.number)?)))
            .collect();
        if self.is_finished() || sites.len() < self.settings().quorum as usize {
            return None;
        }
        let needed_cap = charter.needed_cap(cap, sites.values().copied())?;
        let obstacle = self.opened_sums.check_cap(needed_cap, self.newest().number, charter, roster).err()?;
        let heaviest = sites.iter().max_by_key(|(_, weight)| **weight).map(|(&site, _)| site.clone());

        // A retry can do without newcomers, as long as the sites of the opened sums are enough.
        let rule = self.retry_rule(roster);
        sites.retain(|site, _| rule.protects(site));
        let can_repeat = charter.needed_cap(cap, sites.values().copied()).is_none()
            && self.allowed_sets(&rule, sites.into_keys().collect()).next().is_some();
        (!can_repeat).then_some(CapWait { heaviest, needed_cap: Some(needed_cap), obstacle })
    }

    /// How long a round stays open for missing sites, if no round could start without them.
    pub(crate) fn longest_wait(&self) -> Duration {
        let time_box = self.course.time_box();
        self.charter.body.longest_wait(time_box, self.settings().quorum >= self.settings().invite)
    }

    /// The offline sites that the round cannot be sealed without, if the study [keeps its sites](wardround_protocol::Charter::keeps_its_sites).
    pub(crate) fn absent_kept_sites(&self, roster: &Roster, online: impl Fn(u32) -> bool) -> Vec<Name> {
        let is_bound = self.opened_sums.kept_sites(&self.charter.body).is_some();
        let Some(round) = self.round().filter(|round| is_bound && round.stage() <= Stage::Upload) else {
            return Vec::new();
        };
        let (awaited, rule) = (round.progress().awaited, self.retry_rule(roster));
        let absent = roster.sites().filter(|(name, site)| {
            !online(site.number) && rule.protects(name) && awaited.binary_search(name).is_ok()
        });
        absent.map(|(name, _)| name.clone()).collect()
    }

    /// The sets of these sites that have a quorum and that the rule allows, the largest first.
    pub(crate) fn allowed_sets<'r, 'a>(
        &self,
        rule: &'r Rule<&'a Name>,
        sites: Vec<&'a Name>,
    ) -> impl Iterator<Item = BTreeSet<&'a Name>> + use<'r, 'a> {
        rule.allowed_subsets(sites, self.settings().quorum as usize, self.settings().invite as usize)
    }

    /// The sites that keep failing and without which the rule allows no set of the `ready` ones, the worst first and
    /// no more than it takes. It is empty if the rule allows no set even with them, and `None` if nothing is in the way.
    fn failing_sites_in_the_way<'a>(
        &self,
        rule: &Rule<&'a Name>,
        ready: &[&'a Name],
    ) -> Option<Vec<&'a Name>> {
        // If the quorum itself needs a site, it is not the rule that holds the study up.
        let mut failing = self.rounds.attempts().failing(ready.iter().copied());
        failing.truncate(ready.len().saturating_sub(self.settings().quorum as usize));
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
