//! How a round's cohort is told to clip, and the step at which its sum counts as opened.

use wardround_encoding::plan_for_cohort;
use wardround_model::Layout;
use wardround_plan::{Clipping, Forecast, Words};
use wardround_protocol::{AbortReason, Event};

use super::Study;
use crate::Outcome;
use crate::alliance::shared::Shared;
use crate::disclosure::opened_sums::numbers;
use crate::round::CohortTerms;

impl Study {
    pub(super) fn form_cohort(&mut self, shared: &mut Shared) -> Outcome {
        let Some(round) = self.round() else { return Outcome::NoOp };
        // The room in the words does not depend on the model's tensors.
        let terms = self.charter.body.terms(&Layout::default());
        let mut plan = plan_for_cohort(&terms, self.forecast(), &Vec::from_iter(round.dealers_weights()));
        if !self.is_scoring() {
            plan.clipping = self.opened_sums.next_clipping(plan.clipping);
        }
        if let Some(opened) = self.rounds.attempts().training.as_ref().and_then(|kept| kept.opened_under) {
            plan.clipping = Clipping { is_fixed: plan.clipping.is_fixed, ..opened };
        }
        if self.rounds.attempts().training.as_ref().is_some_and(|kept| kept.has_one_seal_left()) {
            plan.words = Words::Wide;
        }
        plan.rotation = *self.newest().hash.as_bytes();
        let terms = CohortTerms { graph: self.settings().graph, plan };
        let Some(round) = self.rounds.open_mut() else { return Outcome::NoOp };
        if round.has_lopsided_dealers() {
            return self.abort(self.rounds.last(), AbortReason::OneSiteOutweighs, shared);
        }
        round.form_cohort(terms, shared.authority, shared.audit)
    }

    /// Asks the holders for the shares that open the sum of the updates. From this entry on, the sum counts as opened.
    pub(super) fn open(&mut self, held: Forecast, idle_sites: u32, shared: &mut Shared) -> Outcome {
        let is_scoring = self.is_scoring();
        let Some(round) = self.rounds.open_mut() else { return Outcome::NoOp };
        let Some((sites, context)) = round.reviewable_sites().zip(round.context()) else {
            return Outcome::NoOp;
        };
        let is_fixed = context.plan.clipping.is_fixed || held.plan.clipping.is_fixed;
        let clipping = (!is_scoring).then_some(Clipping { is_fixed, ..context.plan.clipping });
        let trainers = round.accepted_weights().filter(|&weight| weight > 0).count();
        let is_zero = !is_scoring && self.charter.body.trains() && idle_sites as usize >= trainers;
        if !is_scoring && self.charter.body.trains() && self.charter.body.has_teams() {
            if !round.invitation().idle_sites.allows_sum(idle_sites as usize, trainers) {
                return self.abort(self.rounds.last(), AbortReason::SomeIdle, shared);
            }
            self.teams.idleness.note_opened(idle_sites as usize, trainers);
        }
        round.open();
        self.opened_sums.note_opened(numbers(&sites, shared.roster), clipping, is_zero);
        self.calibration.go_on_with(held);
        shared.audit.record(Event::Opened { round: self.rounds.last(), is_zero });
        Outcome::Done
    }
}
