//! When to stop waiting for keys and for deals.
//!
//! Sites train during the set-up, so a long set-up costs nothing until they want to upload. But a site that is left
//! out of the cohort is lost to the round. So the cohort stays open for as long as that is free:
//!
//! 1. A missing site is awaited for the first half of the time box.
//! 2. That ends early once a tenth of the dealers have finished training and are waiting to upload, if the site is
//!    offline or has not answered its invitation in a quarter of the box.
//!
//! A time box can be shorter than a set-up, so online sites also get a few round trips, which `waits` lists. They
//! also get the time to leave a node that has failed.

use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::{AbortReason, Work};
use wardround_secagg::threshold;

use super::context::SchedulerContext;
use crate::{Decision, Round};

/// The invited sites that can still take part, by how far they have got in the present stage.
#[derive(Default)]
struct Answers {
    done: usize,
    /// Those of the sites that are done whose trainers have returned.
    trained: usize,
    /// Online, and heard from in this round.
    under_way: usize,
    /// Online, but not heard from in this round.
    unheard: usize,
    offline: usize,
}

impl SchedulerContext<'_> {
    pub(super) fn gather_keys(&self, round: &Round) -> Option<Decision> {
        let answers = self.answers(round, |site| round.answered.contains(site));
        if answers.done < round.quorum() {
            return self.give_up(round, AbortReason::TooFewKeys);
        }
        // Each further holder lets the round survive more dropouts. Once the committee is full, later keys only spread
        // it over more regions. A site that misses the committee can still deal.
        let waits = if answers.done >= round.wanted_holders {
            answers.unheard > 0 && !self.is_round_as_old_as(self.waits.spread_of_holders)
        } else {
            self.awaits_unheard(round, &answers, self.waits.keys) || self.awaits_dropouts(round, &answers)
        };
        (!waits).then_some(Decision::FormCommittee)
    }

    pub(super) fn gather_deals(&self, round: &Round) -> Option<Decision> {
        let answers = self.answers(round, |site| round.has_dealt(site));
        let is_dealer = |site: &&Name| round.has_dealt(site) && self.presence(round, site).is_some();
        if round.counting().count(round.invited.iter().filter(is_dealer)) < round.quorum() {
            let awaits_noise = answers.done + answers.under_way >= round.quorum()
                && !self.is_round_as_old_as(self.waits.first_noise);
            return self.give_up(round, AbortReason::TooFewDeals).filter(|_| !awaits_noise);
        }
        // A missing site may balance the heaviest, so it is awaited as one that the quorum needs.
        if round.has_lopsided_dealers() {
            let missing = answers.under_way + answers.unheard + answers.offline;
            return (missing == 0 || self.has_timed_out())
                .then_some(Decision::Abort(AbortReason::OneSiteOutweighs));
        }
        let is_free = !self.is_round_as_old_as(self.waits.open_cohort) && 10 * answers.trained < answers.done;
        let waits = answers.offline + answers.unheard > 0 && is_free
            || answers.under_way > 0 && !self.has_passed(self.waits.deals)
            || self.awaits_unheard(round, &answers, self.waits.unheard_deals)
            || answers.under_way + answers.unheard > 0 && self.keeps_cohort_open_after_a_failure();
        (!waits).then_some(Decision::FormCohort)
    }

    /// Whether to go on waiting for online sites that have not answered their invitation. If they are more than the
    /// round has to spare, they get the time to reach another node, because one more dropout could then cost the round.
    fn awaits_unheard(&self, round: &Round, answers: &Answers, until: Duration) -> bool {
        let many_may_be_moving = answers.unheard > answers.done - round.quorum()
            && !self.alarm.has_reached(self.pace.round_age(), self.waits.site_failover);
        let have_had_their_time = self.is_round_as_old_as(until)
            && self.pace.has_given_as_long_again(self.waits.after_the_quorum, self.alarm);
        answers.unheard > 0 && (many_may_be_moving || !have_had_their_time)
    }

    /// Whether to give the last round's dropouts a moment to reconnect and send their keys. A committee of the few others
    /// could not survive as many dropouts again. Where only their keys would let it, they get the time to reach another node.
    fn awaits_dropouts(&self, round: &Round, answers: &Answers) -> bool {
        let (dropouts, next_round) = self.dropouts;
        let owes_keys = |site: &Name| {
            round.invited.contains(site)
                && !round.answered.contains(site)
                && self.presence(round, site).is_some()
        };
        let missing = dropouts.iter().filter(|site| owes_keys(site)).count();
        let survives = |holders: usize| {
            holders >= threshold(holders as u32, round.colluders()) as usize + dropouts.len()
        };
        let are_needed = !survives(answers.done) && survives(answers.done + missing);
        let wait = if are_needed { self.waits.site_failover } else { self.timing.suspicion() };
        *next_round == round.number() && missing > 0 && !self.is_round_as_old_as(wait)
    }

    fn give_up(&self, round: &Round, reason: AbortReason) -> Option<Decision> {
        let possible =
            round.counting().count(round.invited.iter().filter(|site| self.presence(round, site).is_some()));
        (possible < round.quorum() || self.has_timed_out() && !self.awaits_busy_sites(round))
            .then_some(Decision::Abort(reason))
    }

    fn answers(&self, round: &Round, is_done: impl Fn(&Name) -> bool) -> Answers {
        let mut answers = Answers::default();
        for site in &round.invited {
            match self.presence(round, site) {
                None => {}
                Some(_) if is_done(site) => {
                    answers.done += 1;
                    answers.trained += usize::from(self.work_of(site) >= Work::Trained);
                }
                Some(true) if round.answered.contains(site) => answers.under_way += 1,
                Some(true) => answers.unheard += 1,
                Some(false) => answers.offline += 1,
            }
        }
        answers
    }
}
