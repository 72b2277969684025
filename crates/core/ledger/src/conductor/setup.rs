//! When to stop waiting for keys and for deals.
//!
//! Agents answer at once whatever their trainers are doing, so these stages take a few round trips, and training goes
//! on meanwhile. But nobody can upload before they end, and a site that is left out of the cohort is lost to the round.

use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::AbortReason;
use wardround_secagg::MAX_HOLDERS;

use super::Scene;
use crate::{Decision, Round};

/// A site that misses the committee can still deal, so this wait is short.
const KEYS_GRACE: Duration = Duration::from_millis(50);
/// Keys that came late because a node was frozen must not stretch that wait, or the freeze is paid for twice.
const MOST_KEYS_GRACE: Duration = Duration::from_millis(300);
const LEAST_DEAL_GRACE: Duration = Duration::from_millis(400);
const MOST_DEAL_GRACE: Duration = Duration::from_secs(5);
const MOST_BUSY_TIME: Duration = Duration::from_secs(30);
/// Few clusters hand out a model faster.
const FAST_BYTES_PER_MS: u64 = 10_000_000;
/// Time for the sites of a frozen node to notice and go to another.
const MOVING: Duration = Duration::from_secs(3);

/// The invited sites that can still take part, by how far they have got.
struct Answers {
    done: usize,
    /// Online, and heard from in this round.
    under_way: usize,
    /// Not heard from, but online or likely to be.
    expected: usize,
    offline: usize,
}

impl Scene<'_> {
    pub(super) fn gather_keys(&self, round: &Round) -> Option<Decision> {
        let answers = self.answers(round, |site| round.answered.contains_key(site));
        if answers.done < round.quorum() {
            return self.give_up(round, &answers, AbortReason::TooFewKeys);
        }
        let nearly_all = answers.expected * 20 <= answers.done;
        let have_stopped = self.pace.has_dried_up(KEYS_GRACE) || self.pace.quiet() >= MOST_KEYS_GRACE;
        let rest_are_gone = have_stopped && !self.many_may_be_moving(round, &answers);
        // With every seat taken, later answers only spread the committee over more regions.
        let spread_enough =
            answers.done >= MAX_HOLDERS as usize && self.pace.round_age() >= self.idle_time() / 10;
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
        let grace = (self.expected_training() / 10).clamp(LEAST_DEAL_GRACE, MOST_DEAL_GRACE);
        // With under a fifth to spare, ordinary dropouts can make any one site decide the round.
        let is_tight = (answers.done - round.quorum()) * 5 < answers.done;
        let rest_are_gone = match (answers.under_way > 0, is_tight) {
            (true, true) => self.pace.has_dried_up(4 * grace),
            (true, false) | (false, true) => self.pace.has_dried_up(grace),
            (false, false) => self.pace.round_age() >= self.idle_time().max(grace),
        } && self.pace.round_age() >= self.busy_time(round);
        let all_in = answers.under_way + answers.expected == 0;
        (all_in || rest_are_gone && !self.many_may_be_moving(round, &answers)).then_some(Decision::FormCohort)
    }

    /// Hardly any site has finished training before the round is this old, so waiting until then is free.
    fn idle_time(&self) -> Duration {
        (self.expected_training() / 4).min(MOST_DEAL_GRACE)
    }

    /// When rounds are slow for other reasons than training, as on crowded machines or links, so are sites' answers.
    /// Beside such a round this wait is small, and it is the abort that would be dear.
    fn busy_time(&self, round: &Round) -> Duration {
        let downloads = round.invitation.base.bytes.saturating_mul(round.invited.len() as u64);
        let usual_round = Duration::from_millis(self.study.recent_rounds_ms.into_iter().min().unwrap_or(0));
        (usual_round / 4).max(Duration::from_millis(downloads / FAST_BYTES_PER_MS)).min(MOST_BUSY_TIME)
    }

    fn give_up(&self, round: &Round, answers: &Answers, reason: AbortReason) -> Option<Decision> {
        let possible = answers.done + answers.under_way + answers.expected + answers.offline;
        (possible < round.quorum() || self.pace.quiet() > self.patience()).then_some(Decision::Abort(reason))
    }

    /// More are missing than the round has to spare, as when a node has frozen with its sites' polls.
    fn many_may_be_moving(&self, round: &Round, answers: &Answers) -> bool {
        answers.under_way + answers.expected > answers.done - round.quorum() && self.pace.round_age() < MOVING
    }

    /// A site that dropped out of the last round has not been seen since, though its link may well be up again.
    fn may_be_back(&self, round: &Round, site: &Name) -> bool {
        let last_answered = self.study.attendance.of(site).last_answered;
        last_answered == Some(round.number() - 1) && !round.answered.contains_key(site)
    }

    fn answers(&self, round: &Round, is_done: impl Fn(&Name) -> bool) -> Answers {
        let mut answers = Answers { done: 0, under_way: 0, expected: 0, offline: 0 };
        for site in &round.invited {
            match self.presence(round, site) {
                None => {}
                Some(_) if is_done(site) => answers.done += 1,
                Some(true) if round.answered.contains_key(site) => answers.under_way += 1,
                Some(true) => answers.expected += 1,
                Some(false) if self.may_be_back(round, site) => answers.expected += 1,
                Some(false) => answers.offline += 1,
            }
        }
        answers
    }
}
