//! How the leader keeps to the retry rule without losing rounds to it. It all follows from one question: which sets
//! of these sites does the rule allow?
//!
//! - A round starts only if its online sites contain an allowed set. Otherwise the study waits until they do, or
//!   until the root signs a waiver.
//! - The cohort is formed only once it contains one.
//! - The round waits as any other does, for as long as the sites at work could make a larger allowed set.
//! - If the accepted uploads are then not an allowed set but contain one, the others are left out.
//! - The round is given up as soon as the sites that can still upload contain none.

use std::collections::BTreeSet;

use wardround_identity::Name;
use wardround_protocol::AbortReason;
use wardround_secagg::retry::Rule;

use super::context::{Liveness, SchedulerContext};
use crate::round::Intake;
use crate::{Decision, Roster, Round, Study};

/// The rule by which the leader chooses sites. It expects them to do as in the last attempt. If that leaves no allowed set,
/// it tries one that is allowed should they do otherwise. The replicas keep that sum closed if they do not.
pub(super) fn rule_to_keep<'a>(study: &Study, roster: &'a Roster, liveness: &Liveness) -> Rule<&'a Name> {
    let expected = study.retry_rule(roster);
    let has_no_set = |_: &Rule<&Name>| {
        let sites = study.standings(roster, liveness.wall_clock);
        let ready =
            sites.filter(|(_, site, standing)| standing.may_be_invited() && (liveness.online)(site.number));
        study.allowed_sets(&expected, ready.map(|(name, ..)| name).collect()).next().is_none()
    };
    let hopeful = expected.applies().then(|| study.hopeful_rule(liveness.weights, roster));
    hopeful.flatten().filter(has_no_set).unwrap_or(expected)
}

impl<'a> SchedulerContext<'a> {
    /// Whether the sites that have dealt their shares could make an allowed set.
    pub(super) fn has_allowed_dealers(&self, round: &Round) -> bool {
        !self.rule.applies() || self.contains_allowed_set(round, |site| round.has_dealt(site))
    }

    /// Whether the round's sites can no longer make an allowed set, whichever of them deliver.
    pub(super) fn is_ruled_out(&self, round: &Round) -> bool {
        let may_deliver = |site: &Name| round.intake().is_none() || round.has_dealt(site);
        self.rule.applies() && !self.contains_allowed_set(round, may_deliver)
    }

    /// Whether the rule would let the round count more sites than now, once all its online sites have uploaded. A lopsided
    /// set counts nobody, since its sum stays closed.
    pub(super) fn may_count_more(&self, round: &Round, intake: &Intake) -> bool {
        let is_accepted = |site: &Name| intake.accepted.contains_key(site);
        let is_expected = |site: &Name| round.has_dealt(site) && self.presence(round, site) == Some(true);
        if !self.rule.applies() {
            return true;
        }
        let most = |sites| self.allowed_set(sites).map_or(0, |set| set.len());
        most(self.named(|site| is_accepted(site) || is_expected(site))) > most(self.named(is_accepted))
    }

    /// Leaves sites out of a round that has its quorum, but in a set that the retry rule forbids.
    ///
    /// An upload cannot be taken out of its batch, so the batch is voided and its other sites send the same bytes
    /// again. That is far cheaper than training again.
    pub(super) fn leave_out_extra_sites(&self, round: &Round, intake: &Intake) -> Option<Decision> {
        let can_resend =
            |site: &Name| self.presence(round, site) == Some(true) && !intake.leaving.contains_key(site);
        let mut accepted = self.named(|site| intake.accepted.contains_key(site));
        // A site that an earlier choice kept is kept again, before one that has uploaded since.
        accepted.sort_by_key(|site| (!can_resend(site), !intake.was_voided(site)));
        let is_feasible = |kept: &BTreeSet<&Name>| {
            let mut voided =
                intake.batches.values().filter(|batch| batch.sites.iter().any(|site| !kept.contains(site)));
            round.window_rule_holds(|site| kept.contains(site))
                && voided.all(|batch| batch.sites.iter().all(|site| !kept.contains(site) || can_resend(site)))
        };
        let kept = self.study.allowed_sets(&self.rule, accepted).find(is_feasible)?;
        Some(Decision::LeaveOut(
            intake.accepted.keys().filter(|site| !kept.contains(site)).cloned().collect(),
        ))
    }

    /// Decides whether to abort a round whose dealers do not yet contain a set that the retry rule allows.
    pub(super) fn give_up_on_dealers(&self, round: &Round) -> Option<Decision> {
        (self.has_timed_out() || self.is_ruled_out(round)).then_some(Decision::Abort(AbortReason::RetryRule))
    }

    /// Among the round's accepted sites, and those that pass `test` and can still take part.
    fn contains_allowed_set(&self, round: &Round, test: impl Fn(&Name) -> bool) -> bool {
        let is_accepted =
            |site: &Name| round.intake().is_some_and(|intake| intake.accepted.contains_key(site));
        let takes_part = |site: &Name| round.invited.contains(site) && self.presence(round, site).is_some();
        self.allowed_set(self.named(|site| is_accepted(site) || takes_part(site) && test(site))).is_some()
    }

    fn named(&self, test: impl Fn(&Name) -> bool) -> Vec<&'a Name> {
        self.roster.sites().map(|(name, _)| name).filter(|name| test(name)).collect()
    }
}
