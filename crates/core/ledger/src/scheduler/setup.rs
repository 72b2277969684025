//! When to stop waiting for keys and for deals.
//!
//! Agents answer at once whatever their trainers are doing, so these stages take a few round trips, and training goes
//! on meanwhile. But nobody can upload before they end, and a site that is left out of the cohort is lost to the round.

use wardround_identity::Name;
use wardround_protocol::AbortReason;
use wardround_secagg::MAX_HOLDERS;

use super::context::SchedulerContext;
use crate::{Decision, Round};

/// The invited sites that can still take part, by how far they have got.
struct Answers {
    done: usize,
    /// Online, and heard from in this round.
    under_way: usize,
    /// Online, but not heard from in this round.
    expected: usize,
    offline: usize,
}

impl SchedulerContext<'_> {
    pub(super) fn gather_keys(&self, round: &Round) -> Option<Decision> {
        let answers = self.answers(round, |site| round.answered.contains(site));
        if answers.done < round.quorum() {
            return self.give_up(round, &answers, AbortReason::TooFewKeys);
        }
        let nearly_all = answers.expected * 20 <= answers.done;
        let rest_are_gone =
            self.pace.has_passed(self.waits.keys) && !self.many_may_be_moving(round, &answers);
        // With every holder index taken, later answers only spread the committee over more regions.
        let spread_enough =
            answers.done >= MAX_HOLDERS as usize && self.pace.round_age() >= self.waits.spread_of_holders;
        (nearly_all || rest_are_gone || spread_enough).then_some(Decision::FormCommittee)
    }

    pub(super) fn gather_deals(&self, round: &Round) -> Option<Decision> {
        let answers = self.answers(round, |site| round.has_dealt(site));
        if answers.done < round.quorum() {
            return self.give_up(round, &answers, AbortReason::TooFewDeals);
        }
        if !self.has_allowed_dealers(round) {
            return self.give_up_on_dealers(round);
        }
        // With under a fifth to spare, ordinary dropouts can make any one site decide the round.
        let is_tight = (answers.done - round.quorum()) * 5 < answers.done;
        let rest_are_gone = self.pace.has_passed(match (answers.under_way > 0, is_tight) {
            (true, true) => self.waits.needed_deals,
            (true, false) | (false, true) => self.waits.deals,
            (false, false) => self.waits.unheard_deals,
        });
        let all_in = answers.under_way + answers.expected == 0;
        (all_in || rest_are_gone && !self.many_may_be_moving(round, &answers)).then_some(Decision::FormCohort)
    }

    fn give_up(&self, round: &Round, answers: &Answers, reason: AbortReason) -> Option<Decision> {
        let possible = answers.done + answers.under_way + answers.expected + answers.offline;
        (possible < round.quorum() || self.has_timed_out()).then_some(Decision::Abort(reason))
    }

    /// More are missing than the round has to spare, as when a node has frozen with its sites' polls.
    fn many_may_be_moving(&self, round: &Round, answers: &Answers) -> bool {
        answers.under_way + answers.expected > answers.done - round.quorum()
            && self.pace.round_age() < self.waits.site_failover
    }

    fn answers(&self, round: &Round, is_done: impl Fn(&Name) -> bool) -> Answers {
        let mut answers = Answers { done: 0, under_way: 0, expected: 0, offline: 0 };
        for site in &round.invited {
            match self.presence(round, site) {
                None => {}
                Some(_) if is_done(site) => answers.done += 1,
                Some(true) if round.answered.contains(site) => answers.under_way += 1,
                Some(true) => answers.expected += 1,
                Some(false) => answers.offline += 1,
            }
        }
        answers
    }
}
