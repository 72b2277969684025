//! When to stop waiting for uploads, and when to give a round up for want of them.

use std::time::Duration;

use wardround_protocol::AbortReason;

use super::closing::Tally;
use super::context::SchedulerContext;
use crate::round::Intake;
use crate::{Decision, Round};

impl SchedulerContext<'_> {
    pub(super) fn gather_uploads(&mut self, round: &Round, intake: &Intake) -> Option<Decision> {
        let owing = intake.dealt.ring_indices.keys().filter(|site| !intake.accepted.contains_key(*site));
        let owing: Vec<bool> = owing.filter_map(|site| self.presence(round, site)).collect();
        let tally = Tally {
            round: round.number(),
            age: self.pace.round_age(),
            time_box: Duration::from_millis(self.study.settings.expected_training_ms),
            accepted: intake.accepted.len(),
            awaited: owing.iter().filter(|&&online| online).count(),
        };
        self.closing.observe(tally);
        let Err(shortfall) = round.may_seal(&self.rule) else {
            let inclusion = f64::from(self.study.settings.inclusion_hundredths) / 100.0;
            let wants_more =
                self.closing.is_worth_waiting(tally, inclusion) && self.allows_all_uploads(round, intake);
            return (!wants_more).then_some(Decision::Close);
        };
        if shortfall == AbortReason::RetryRule
            && let Some(decision) = self.leave_out_extra_sites(round, intake)
        {
            return Some(decision);
        }
        if tally.accepted + owing.len() >= round.quorum() && self.is_ruled_out(round) {
            return Some(Decision::Abort(AbortReason::RetryRule));
        }
        let needed = round.quorum().saturating_sub(tally.accepted).max(1);
        let hopeless = owing.len() < needed
            || shortfall == AbortReason::WindowRule && !self.may_meet_window_rule(round, intake)
            || self.pace.short_for(tally.awaited < needed).min(self.pace.quiet()) > self.waits.abort_timeout
            || self.pace.has_passed(self.waits.trainers);
        hopeless.then_some(Decision::Abort(shortfall))
    }

    /// Whether the window rule would hold if every site that can still upload did so.
    fn may_meet_window_rule(&self, round: &Round, intake: &Intake) -> bool {
        round.window_rule_holds(|site| {
            intake.accepted.contains_key(site) || self.presence(round, site).is_some()
        })
    }
}
