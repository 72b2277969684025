//! How a study's rounds begin, go on and end.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Name, PublicKey};
use wardround_model::Metrics;
use wardround_plan::{Forecast, RepeatCause};
use wardround_protocol::{AbortReason, Event, Refusal, SiteMessage};

use super::{Shared, Study};
use crate::participation::Part;
use crate::round::CohortTerms;
use crate::setup::Checks;
use crate::{BootId, Decision, Inquiry, NewVersion, Outcome, Round, ShareCheck};

impl Study {
    /// Takes a site's message. One that merely comes too late is a no-op: the site learns that from its next site events.
    pub(crate) fn hear(
        &mut self,
        sender: &Name,
        message: SiteMessage,
        (shares, verified_key): (ShareCheck, Option<PublicKey>),
        shared: &mut Shared,
    ) -> Result<Outcome, Refusal> {
        let site = shared.roster.authorize(sender, shared.audit.at)?.membership.clone();
        if matches!(&shares, ShareCheck::Stored { storing_nodes, .. } if !shared.nodes.outlast_minority(storing_nodes))
        {
            return Ok(Outcome::NotKept);
        }
        let checks = Checks { shares, is_verified: verified_key == Some(site.body.key) };
        match self.round.as_mut().filter(|round| round.number() == message.round()) {
            Some(round) => round.hear(&site, message, checks, shared.roster, shared.audit),
            None => Ok(Outcome::NoOp),
        }
    }

    pub(crate) fn note_stored(&mut self, storing_node: BootId, batches: &[Digest]) -> Outcome {
        self.round.as_mut().map_or(Outcome::NoOp, |round| round.note_stored(storing_node, batches))
    }

    /// Takes the steps that need no decision. A stage ends when every invited site has answered, since no leader would
    /// wait any longer, and its decision would cost another commit. The exception is a retry, in which the leader may have
    /// to leave sites out. A closed round is sealed once its batches are stored.
    pub(crate) fn take_due_steps(&mut self, shared: &mut Shared) {
        if let Some(step) = self.round.as_ref().and_then(Round::step_after_all_answers)
            && !self.retry_rule(shared.roster).applies()
        {
            self.decide_in_round(self.last_round, step, shared);
        }
        if self.round.as_ref().is_some_and(|round| round.is_ready_to_seal(shared.nodes)) {
            let rule = self.retry_rule(shared.roster);
            self.round.iter_mut().for_each(|round| round.seal(&rule, shared.authority, shared.audit));
        }
        self.note_time(shared.audit.at);
    }

    /// Carries out a leader's decision about the round of this number, which is under way or is the next.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) fn decide(&mut self, number: u64, decision: Decision, shared: &mut Shared) -> Outcome {
        match &self.round {
            Some(round) if round.number() == number => self.decide_in_round(number, decision, shared),
            None if number == self.last_round + 1 => match decision {
                Decision::Invite(sites) => self.invite(number, sites, shared),
                Decision::FormCommittee
                | Decision::FormCohort
                | Decision::SetDeadline(..)
                | Decision::Void(..)
                | Decision::LeaveOut(..)
                | Decision::Close
                | Decision::Open(..)
                | Decision::Save(..)
                | Decision::Score(..)
                | Decision::Repeat { .. }
                | Decision::Abort(..)
                | Decision::BlameDealers(..)
                | Decision::BarAggregator { .. }
                | Decision::Investigate(..) => Outcome::NoOp,
            },
            _ => Outcome::NoOp,
        }
    }

    /// Aborts the round of this number, if it is under way.
    pub(crate) fn abort(&mut self, round: u64, why: AbortReason, shared: &mut Shared) -> Outcome {
        self.abort_with(round, why, None, shared)
    }

    fn decide_in_round(&mut self, number: u64, decision: Decision, shared: &mut Shared) -> Outcome {
        let rule = self.retry_rule(shared.roster);
        let Some(round) = &mut self.round else { return Outcome::NoOp };
        match decision {
            Decision::Invite(_) => Outcome::NoOp,
            Decision::FormCommittee => round.form_committee(),
            Decision::FormCohort => self.form_cohort(shared),
            Decision::SetDeadline(deadline) => {
                self.deadline = deadline;
                Outcome::Done
            }
            Decision::Void(batch) if round.is_sealed() && round.batches().any(|(id, _)| *id == batch) => {
                self.abort(number, AbortReason::BatchLost, shared)
            }
            Decision::Void(batch) => round.void(&batch, &mut self.participation, shared.audit),
            Decision::LeaveOut(_) if !rule.applies() => Outcome::NoOp,
            Decision::LeaveOut(sites) => round.leave_out(sites, &mut self.participation, shared.audit),
            Decision::Close => round.close(&rule),
            Decision::Open(held) => self.open(held, shared),
            Decision::Save(new) => self.save(new, shared),
            Decision::Score(metrics) => self.score(metrics, shared),
            Decision::Repeat { after, .. } | Decision::Investigate(Inquiry { after, .. })
                if round.completed_pass() != Some(after) =>
            {
                Outcome::NoOp
            }
            Decision::Repeat { cause, next, inquiry, .. } => {
                shared.audit.record(Event::Recalibrated { round: number, cause });
                self.encoding_record.note_repeated(number, cause);
                self.forecast = next;
                self.attempts.held_by_bound += u32::from(cause == RepeatCause::BoundsFixed);
                self.abort_with(number, AbortReason::Recalibrate, inquiry, shared)
            }
            Decision::Investigate(inquiry) => {
                self.abort_with(number, AbortReason::Garbage, Some(inquiry), shared)
            }
            Decision::BlameDealers(evidence) => {
                let (root, charter) = (&shared.authority.root, &self.charter.body);
                round.convict_wrong_dealers(evidence, root, charter, shared.roster, shared.audit);
                self.abort(number, AbortReason::BadShares, shared)
            }
            Decision::BarAggregator { node, false_sum } => self.bar_aggregator(node, false_sum, shared.audit),
            Decision::Abort(reason) => self.abort(number, reason, shared),
        }
    }

    fn invite(&mut self, number: u64, sites: Vec<Name>, shared: &mut Shared) -> Outcome {
        let Shared { roster, audit, .. } = shared;
        if !self.wants_round() {
            return Outcome::NoOp;
        }
        let proposed = BTreeSet::from_iter(sites);
        let sites: BTreeSet<_> = (self.standings(roster, audit.at))
            .filter(|(name, _, standing)| standing.may_be_invited() && proposed.contains(*name))
            .map(|(name, ..)| name.clone())
            .collect();
        let (quorum, base_version) = (self.settings.quorum, self.newest().number);
        if sites.len() < quorum as usize {
            return Outcome::NoOp;
        }
        let invitation = self.invitation(number);
        self.choice.choose_forecast(invitation.is_scoring, &mut self.forecast);
        self.inquests.suspend(self.newest().step(), audit);
        audit.record(Event::Invited {
            round: number,
            base_version,
            quorum,
            sites: sites.iter().cloned().collect(),
        });
        self.round = Some(Round::new(invitation, self.deadline.beyond_quorum, sites, audit.at));
        self.last_round = number;
        Outcome::Done
    }

    fn form_cohort(&mut self, shared: &mut Shared) -> Outcome {
        let weights = self.round.as_ref().map(Round::dealers_weights).unwrap_or_default();
        if weights.len() >= self.settings.quorum as usize {
            self.lower_cap_for(weights, shared);
        }
        let terms = CohortTerms {
            graph: self.settings.graph,
            plan: self.next_plan(shared.roster),
            weight_cap: self.weight_cap(),
            cap_permit: self.needed_permit(),
        };
        let Some(round) = &mut self.round else { return Outcome::NoOp };
        let outcome = round.form_cohort(terms, shared.authority, shared.audit);
        if outcome == Outcome::Done {
            let weights = round.weights(&round.invited, shared.roster);
            self.opened_sums.compare_weights(&weights);
            self.weights.dealt.extend(weights);
        }
        outcome
    }

    /// Asks the holders for the shares that open the sum of the updates. From this entry on, it counts as opened.
    fn open(&mut self, held: Forecast, shared: &mut Shared) -> Outcome {
        let Some(sites) = self.round.as_mut().and_then(Round::open) else { return Outcome::NoOp };
        let cap = self.weight_cap();
        let clipping = (!self.is_scoring()).then_some(held.plan.clipping);
        self.opened_sums.note_opened(&sites, clipping, shared.roster);
        if let Some(round) = &self.round {
            let weights = round.weights(&sites, shared.roster);
            self.weights.opened.extend(&weights);
            self.opened_sums.note_weights(weights, cap);
        }
        self.forecast = held;
        shared.audit.record(Event::Opened { round: self.last_round });
        Outcome::Done
    }

    fn save(&mut self, new: NewVersion, shared: &mut Shared) -> Outcome {
        let follows = new.version.number == self.newest().number + 1 && !self.is_scoring();
        let sites = self.round.as_ref().and_then(Round::unmaskable_sites);
        let Some(sites) = sites.filter(|_| follows) else { return Outcome::NoOp };
        let Some(kept) = shared.nodes.on_majority(&new.storing_nodes) else { return Outcome::NotKept };
        let Some(ended) = self.round.take() else { return Outcome::NoOp };
        ended.convict_charged_holders(shared.roster, shared.audit);
        self.note_participation(&ended, &sites, shared);
        self.participation.note_version(&sites, new.version.number);
        self.records_counted_thousandths = ended.records_counted_thousandths();
        self.note_round_length(shared.audit.at.since(ended.began));
        self.time_record.note_saved(ended.began, shared.audit.at, new.slowest);
        self.add_version(ended.number(), sites, new, kept, shared.audit);
        self.after_round(shared)
    }

    fn score(&mut self, metrics: Option<Metrics>, shared: &mut Shared) -> Outcome {
        let sites = self.round.as_ref().and_then(Round::unmaskable_sites);
        let Some(sites) = sites.filter(|_| self.is_scoring()) else { return Outcome::NoOp };
        let Some(ended) = self.round.take() else { return Outcome::NoOp };
        self.note_participation(&ended, &sites, shared);
        let (round, version) = (ended.number(), self.newest().number);
        shared.audit.record(Event::Scored { round, version, sites, metrics: metrics.clone() });
        (self.metrics, self.attempts) = (metrics, Default::default());
        self.rank_newest();
        self.between_rounds(shared.audit);
        self.after_round(shared)
    }

    fn abort_with(
        &mut self,
        round: u64,
        why: AbortReason,
        inquiry: Option<Inquiry>,
        shared: &mut Shared,
    ) -> Outcome {
        let Some(ended) = self.round.take_if(|open| open.number() == round) else { return Outcome::NoOp };
        ended.convict_charged_holders(shared.roster, shared.audit);
        self.note_participation(&ended, &[], shared);
        if why == AbortReason::OneSiteOutweighs
            && let Some(weights) =
                self.charter.body.lopsided_among(self.weight_cap(), ended.accepted_weights())
        {
            self.lower_cap_for(weights, shared);
        }
        self.note_abort(&ended, why, shared.audit);
        if let Some(inquiry) = inquiry {
            self.open_inquest(ended, inquiry, why == AbortReason::Recalibrate, shared.audit);
        }
        self.after_round(shared)
    }

    /// `counted` is sorted, and empty if the round aborted.
    fn note_participation(&mut self, ended: &Round, counted: &[Name], shared: &Shared) {
        let lasted = shared.audit.at.since(ended.began);
        for site in &ended.invited {
            let part = if counted.binary_search(site).is_ok() {
                Part::Counted
            } else if !ended.answered.contains(site) {
                Part::Silent
            } else if counted.is_empty() || ended.withdrawn.contains(site) {
                Part::Answered
            } else {
                Part::LeftOut
            };
            self.participation.note_round_end(site, ended.number(), part, lasted);
        }
    }

    /// What follows every round, saved or aborted.
    fn after_round(&mut self, shared: &mut Shared) -> Outcome {
        self.settle_inquests(shared.roster, shared.audit);
        shared.audit.checkpoint(shared.authority);
        Outcome::Done
    }
}
