//! What the record of opened sums means for a round: its cap on weights, its clipping, and whether its sum is opened.

use std::collections::BTreeMap;

use crate::plan::{ClippedSites, Clipping, Forecast};
use crate::protocol::release::Format;
use crate::protocol::{AbortReason, Event, Training, heaviest_three};
use crate::secagg::retry::{Rule, SiteSet};
use wardround_identity::Name;

use super::Study;
use crate::ledger::alliance::shared::Shared;
use crate::ledger::disclosure::opened_sums::{Admitted, Forbidden, Outlook, ReviewedSum, numbers};
use crate::ledger::round::CohortTerms;
use crate::ledger::{Outcome, Roster, Round};

impl Study {
    /// The retry rule for the newest version, if the sites do as they did in the last attempt.
    pub fn retry_rule<'a>(&self, roster: &'a Roster) -> Rule<&'a Name> {
        let (idle, training) = (self.opened_sums.refused_idle(), self.expected_training());
        self.rule_with(
            Outlook { idle, training, other_work: self.opened_sums.refused_work(), ..Outlook::default() },
            roster,
        )
    }

    pub fn expected_training(&self) -> Training {
        self.opened_sums.refused_clipping().map_or(self.training(), |it| self.training().clipping(it))
    }

    pub fn training(&self) -> Training {
        Training::new(&self.settings().trainer_settings)
    }

    /// The rule that a set must keep to be sealed. Nobody knows by then how many of its sites are idle.
    pub fn rule_for_seals<'a>(&self, format: Format, roster: &'a Roster) -> Rule<&'a Name> {
        if format.is_8() {
            return self.opened_sums.rule_of_format_8(&self.charter.body, roster);
        }
        self.rule_with(Outlook { training: self.training(), ..Outlook::default() }, roster)
            .with_partial_knowledge()
    }

    pub fn form_cohort(&mut self, shared: &mut Shared) -> Outcome {
        let weights = self.round().map(Round::dealers_weights).unwrap_or_default();
        if weights.len() >= self.settings().quorum as usize {
            self.raise_cap_for(&weights, shared);
            if self.opened_sums.lowers_cap_for_cohorts() {
                let cap = self.charter.body.needed_cap(self.weight_cap(), weights.values().copied());
                self.lower_cap_for(cap, numbers(weights.keys(), shared.roster).collect(), weights, shared);
            }
        }
        let (charter, mut plan) = (&self.charter.body, self.forecast().plan.clone());
        if shared.audit.format.is_8() {
            plan.clipping.is_fixed &= !self.opened_sums.is_waived_for_all(charter, shared.roster);
        } else if !self.is_scoring() {
            plan.clipping = self.opened_sums.next_clipping(plan.clipping, charter, shared.roster);
        }
        let terms = CohortTerms {
            graph: self.settings().graph,
            plan,
            weight_cap: self.weight_cap(),
            cap_permit: self.opened_sums.needed_permit(charter),
        };
        let Some(round) = self.rounds.open_mut() else { return Outcome::NoOp };
        let outcome = round.form_cohort(terms, shared.authority, shared.audit);
        if outcome == Outcome::Done {
            self.opened_sums.note_cohort(round.weights(&round.invited, shared.roster));
        }
        outcome
    }

    /// Learns from a round whose sum had to stay closed, because too little of these declared weights had moved.
    pub fn note_kept_closed(
        &mut self,
        reason: AbortReason,
        weights: BTreeMap<Name, u32>,
        shared: &mut Shared,
    ) {
        let trainers = |weights: &BTreeMap<Name, u32>| weights.values().filter(|&&it| it > 0).count() as u32;
        let (all, sites) = (trainers(&weights), numbers(weights.keys(), shared.roster).collect());
        let most_movers = if reason == AbortReason::TooFewMoved {
            2
        } else if let Some(lopsided) = self.charter.body.lopsided_among(self.weight_cap(), weights) {
            let movers = trainers(&lopsided);
            let (charter, values) = (&self.charter.body, Vec::from_iter(lopsided.values().copied()));
            let cap = if movers < all && !shared.audit.format.is_8() {
                charter.cap_beside_idle_sites(self.weight_cap(), &values, self.opened_sums.permit())
            } else {
                charter.needed_cap(self.weight_cap(), values)
            };
            self.lower_cap_for(cap, sites, lopsided, shared);
            movers
        } else {
            all
        };
        if most_movers < all {
            self.opened_sums.expect_idle(all - most_movers, &self.charter.body, shared.roster);
        }
    }

    /// Takes the `cap` that these declared `weights` among the latest round's `sites` call for, if nothing forbids it.
    fn lower_cap_for(
        &mut self,
        cap: Option<u32>,
        sites: SiteSet,
        weights: BTreeMap<Name, u32>,
        shared: &mut Shared,
    ) {
        let charter = &self.charter.body;
        if let Some(weight_cap) = cap
            && self.opened_sums.check_cap(weight_cap, self.newest().number, charter, shared.roster).is_ok()
        {
            self.opened_sums.lower_cap(weight_cap, sites);
            let round = self.round().filter(|_| !shared.audit.format.is_8());
            let dealings = round.into_iter().flat_map(|round| round.dealings_of(&heaviest_three(&weights)));
            let dealings = dealings.map(Into::into).collect();
            shared.audit.record(Event::CapLowered {
                round: self.rounds.last(),
                weight_cap,
                weights,
                dealings,
            });
        }
    }

    /// Asks the holders for the shares that open the sum of the updates, or aborts the round if the gate forbids that. From
    /// this entry on, the sum counts as opened.
    pub fn open(
        &mut self,
        held: Forecast,
        idle_sites: u32,
        clipped: ClippedSites,
        shared: &mut Shared,
    ) -> Outcome {
        let (number, is_scoring, training) = (self.rounds.last(), self.is_scoring(), self.training());
        let Some(round) = self.rounds.open_mut() else { return Outcome::NoOp };
        let Some((sites, context)) = round.reviewable_sites().zip(round.context()) else {
            return Outcome::NoOp;
        };
        let weights = round.weights(&sites, shared.roster);
        let is_fixed = context.plan.clipping.is_fixed || held.plan.clipping.is_fixed;
        let clipping = (!is_scoring).then_some(Clipping { is_fixed, ..context.plan.clipping });
        let idle = if is_scoring { sites.len() as u32 } else { idle_sites };
        let training = training.clipping(if is_fixed { ClippedSites::Mixed } else { clipped });
        let other_work = &round.other_work(&sites, shared.roster);
        let sum = ReviewedSum { sites: &sites, weights, idle, clipping, training, other_work };
        if self.opened_sums.restore_cap(&sum, &self.charter.body, shared.roster) {
            shared.audit.record(Event::CapRestored { round: number, weight_cap: self.weight_cap() });
            return self.abort(number, AbortReason::RetryRule, shared);
        }
        match self.opened_sums.admit(sum, &self.charter.body, shared.roster) {
            Ok(Admitted { idle_sites, clipped_evenly }) => {
                round.open();
                self.calibration.go_on_with(held);
                shared.audit.record(Event::Opened { round: number, idle_sites, clipped_evenly });
                Outcome::Done
            }
            Err(Forbidden) => self.abort(number, AbortReason::RetryRule, shared),
        }
    }

    /// Format 8 had no gate at this step.
    pub fn open_in_format_8(&mut self, held: Forecast, shared: &mut Shared) -> Outcome {
        let Some(round) = self.rounds.open_mut() else { return Outcome::NoOp };
        let Some(sites) = round.reviewable_sites() else { return Outcome::NoOp };
        round.open();
        let weights = round.weights(&sites, shared.roster);
        let clipping = (!self.is_scoring()).then_some(held.plan.clipping);
        self.opened_sums.note_opened(&sites, weights, clipping, shared.roster);
        self.calibration.go_on_with(held);
        shared.audit.record(Event::Opened {
            round: self.rounds.last(),
            idle_sites: Vec::new(),
            clipped_evenly: false,
        });
        Outcome::Done
    }

    /// Lets the cap rise again, if a cohort with these declared weights no longer needs it.
    fn raise_cap_for(&mut self, weights: &BTreeMap<Name, u32>, shared: &mut Shared) {
        if shared.audit.format.is_8() || self.is_scoring() {
            return;
        }
        let (round, declared) = (self.rounds.last(), Vec::from_iter(weights.values().copied()));
        if self.opened_sums.raise_cap(&declared, &self.charter.body) {
            shared.audit.record(Event::CapRaised {
                round,
                weight_cap: self.weight_cap(),
                weights: weights.clone(),
            });
        } else if self.opened_sums.return_cap(&declared, &self.charter.body) {
            shared.audit.record(Event::CapRestored { round, weight_cap: self.weight_cap() });
        }
    }

    fn rule_with<'a>(&self, outlook: Outlook, roster: &'a Roster) -> Rule<&'a Name> {
        let is_scoring = self.is_scoring();
        let idle = if is_scoring { Some(u32::MAX) } else { outlook.idle };
        self.opened_sums.rule(Outlook { idle, is_scoring, ..outlook }, &self.charter.body, roster)
    }
}
