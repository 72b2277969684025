//! When a site that has restarted gets back into a round that could go on without it.
//!
//! Such a site may not use its masks, so it withdraws, and trains meanwhile. It gets back in by a new attempt, which keeps
//! the deadline and costs nobody else any training. But the uploads that have begun must be sent again, so that is done only
//! if it pays by the study's `inclusion`. `journal/getting-back-in.md` compares this with a fresh self seed.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::{AbortReason, Work};

use super::context::SchedulerContext;
use crate::{Decision, Round};

/// Sites that return are let in together, at most so many times in a time box.
const ATTEMPTS_PER_BOX: u32 = 10;

impl SchedulerContext<'_> {
    /// What to do in the round's uploads, if `planned` is what the leader would do without any restart.
    pub(super) fn with_returning_sites(&self, round: &Round, planned: Option<Decision>) -> Option<Decision> {
        let returning = self.returning_sites(round);
        if returning.is_empty()
            || matches!(planned, Some(Decision::Abort(_)))
            || !self.new_attempt_pays(round, &returning)
        {
            return planned;
        }
        // Until its trainer has started, a site would put the invitation off, and the cohort could form without it.
        let is_ready = returning.iter().any(|site| self.work_of(site) >= Work::Fetching);
        let time_box = Duration::from_millis(round.invitation.expected_training_ms);
        let is_due = planned.is_some()
            || round.invitation.training.used_ms == 0
            || self.is_round_as_old_as(time_box / ATTEMPTS_PER_BOX);
        (is_ready && is_due).then_some(Decision::Abort(AbortReason::SiteReturned))
    }

    /// The age up to which an attempt that keeps an earlier deadline stays open at least. Its set-up may have been slow.
    pub(super) fn time_to_send_again(&self, round: &Round) -> Duration {
        let cohort_at = self.liveness.round_age.saturating_sub(self.pace.phase_age());
        let time_left = self.due_at(round).saturating_sub(used(round));
        cohort_at + self.transfers(round.invited.iter()).into_iter().max().unwrap_or_default().min(time_left)
    }

    /// The online sites that have restarted for the first time in this training, and may train again.
    fn returning_sites<'r>(&self, round: &'r Round) -> BTreeSet<&'r Name> {
        let kept = self.study.rounds().attempts().training.as_ref();
        let may_return = |site: &&Name| {
            kept.is_none_or(|kept| !kept.restarted.contains(*site) && !kept.told.sealed.contains_key(*site))
        };
        round.restarted_sites().filter(may_return).filter(|site| self.is_online(site)).collect()
    }

    fn new_attempt_pays(&self, round: &Round, returning: &BTreeSet<&Name>) -> bool {
        let charter = &round.invitation.charter.body;
        let stays = |site: &&Name| self.is_online(site) && !round.withdrawn.contains(*site);
        let cohort = Vec::from_iter(round.invited.iter().filter(|site| round.has_dealt(site)));
        let without = cohort.iter().copied().filter(|site| round.has_delivered(site) || stays(site));
        let without = round.counting().whole_among(without);
        let with =
            round.counting().whole_among(round.invited.iter().filter(stays).chain(returning.iter().copied()));
        if with.is_disjoint(returning) || round.counting().count(with.iter().copied()) < round.quorum() {
            return false;
        }
        let records = |sites: &BTreeSet<&Name>| sites.iter().map(|site| self.records_in(round, site)).sum();
        let (with, without): (f64, f64) = (records(&with), records(&without));
        let inclusion = f64::from(self.study.settings().inclusion_hundredths) / 100.0;
        let due_at = self.due_at(round);
        // As in the closing rule, but no return is worth more than a second time box.
        let worth = due_at.mul_f64((inclusion * (with - without) / without.max(1.0)).clamp(0.0, 1.0));

        let has_begun = |site: &&Name| round.has_delivered(site) || self.work_of(site) >= Work::Trained;
        let repeated = self.transfers(cohort.iter().copied().filter(has_begun));
        let least_training = Duration::from_millis(charter.least_training_ms);
        let own = self.transfers(returning.iter().copied()).into_iter().map(|time| time + least_training);
        let needed =
            own.chain(repeated.iter().copied()).max().unwrap_or_default() + self.timing.prompt_answer();
        // With differential privacy every upload is charged to its hospital's budget.
        (charter.privacy.is_none() || repeated.is_empty())
            && repeated.iter().sum::<Duration>() / (cohort.len() as u32) < worth
            && !self.is_round_as_old_as((due_at + worth).saturating_sub(used(round) + needed))
    }

    fn due_at(&self, round: &Round) -> Duration {
        Duration::from_millis(round.invitation.expected_training_ms + round.invitation.extension_ms)
    }

    /// How long each of these sites takes for its transfers, or zero if it has not said.
    fn transfers<'s>(&self, sites: impl Iterator<Item = &'s Name>) -> Vec<Duration> {
        let times = (self.liveness.times)();
        let reported = |site| Some(times.get(&self.roster.get(site)?.number)?.transfers_ms);
        sites.map(|site| Duration::from_millis(reported(site).unwrap_or(0).into())).collect()
    }

    fn records_in(&self, round: &Round, site: &Name) -> f64 {
        let declared = || *self.liveness.weights.get(self.roster.get(site)?.number as usize)?;
        let weight =
            round.invitation.teams.weight_of(site).or_else(|| round.weight_of(site)).or_else(declared);
        weight.unwrap_or(1).min(round.invitation.charter.body.max_weight).into()
    }

    fn is_online(&self, site: &Name) -> bool {
        let enrolment = self.roster.authorize(site, self.liveness.wall_clock);
        enrolment.is_ok_and(|site| (self.liveness.online)(site.number))
    }
}

/// How much of the time box had passed when the round began.
pub(super) fn used(round: &Round) -> Duration {
    Duration::from_millis(round.invitation.training.used_ms)
}
