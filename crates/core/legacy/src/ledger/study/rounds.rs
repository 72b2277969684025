//! How a study's rounds begin, go on and end.

use std::collections::BTreeSet;

use crate::protocol::{AbortReason, Event, InquestCause, Mode, Refusal, SiteMessage, Stage};
use crate::secagg::encoding::Calibration;
use wardround_identity::{Digest, Name, PublicKey};

use super::{Shared, Study};
use crate::ledger::participation::Part;
use crate::ledger::setup::Checks;
use crate::ledger::{BootId, Decision, Inquiry, NewVersion, Outcome, Round, ShareCheck};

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
        if matches!(&shares, ShareCheck::Stored { storing_nodes, .. } if !shared.nodes.outlast_minority(storing_nodes, self.has_format_7))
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
        if self.round.as_ref().is_some_and(|round| round.is_ready_to_seal(shared.nodes, self.has_format_7)) {
            let rule = self.retry_rule(shared.roster);
            self.round.iter_mut().for_each(|round| round.seal(&rule, shared.audit));
        }
    }

    /// Carries out a leader's decision about the round of this number, which is under way or is the next.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) fn decide(&mut self, number: u64, decision: Decision, shared: &mut Shared) -> Outcome {
        match &self.round {
            Some(round) if round.number() == number => self.decide_in_round(number, decision, shared),
            None if number == self.last_round + 1 => match decision {
                Decision::Invite(sites) => self.invite(number, sites, shared),
                Decision::RestartDeadline(start) => self.restart_deadline(start, shared.audit),
                Decision::Exempt(sites) => self.exempt_after_deadline(sites, shared),
                Decision::FormCommittee
                | Decision::FormCohort
                | Decision::Void(..)
                | Decision::LeaveOut(..)
                | Decision::Close
                | Decision::Open(..)
                | Decision::Save(..)
                | Decision::Recalibrate(..)
                | Decision::Abort(..)
                | Decision::BlameDealers(..)
                | Decision::Investigate(..)
                | Decision::KeepClosed(..) => Outcome::NoOp,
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
            Decision::Invite(_) | Decision::Exempt(..) | Decision::RestartDeadline(..) => Outcome::NoOp,
            Decision::FormCommittee => round.form_committee(),
            Decision::FormCohort => self.form_cohort(shared),
            Decision::Void(batch) if round.is_sealed() && round.batches().any(|(id, _)| *id == batch) => {
                self.abort(number, AbortReason::BatchLost, shared)
            }
            Decision::Void(batch) => round.void(&batch, &mut self.participation, shared.audit),
            Decision::LeaveOut(_) if !rule.applies() => Outcome::NoOp,
            Decision::LeaveOut(sites) => round.leave_out(sites, &mut self.participation, shared.audit),
            Decision::Close => round.close(&rule),
            Decision::Open(held) => self.open(held, shared),
            Decision::Save(new) => self.save(new, shared),
            Decision::Recalibrate(_, _, inquiry)
            | Decision::Investigate(inquiry)
            | Decision::KeepClosed(inquiry)
                if round.completed_pass() != Some(inquiry.after) =>
            {
                Outcome::NoOp
            }
            Decision::Recalibrate(cause, calibration, inquiry) => {
                shared.audit.record(Event::Recalibrated { round: number, cause });
                self.encoding_record.note_repeated(number, cause);
                self.calibration = calibration;
                self.abort_with(number, AbortReason::Recalibrate, Some(inquiry), shared)
            }
            Decision::Investigate(inquiry) => {
                self.abort_with(number, AbortReason::Garbage, Some(inquiry), shared)
            }
            Decision::KeepClosed(inquiry) => {
                self.abort_with(number, AbortReason::TooFewMoved, Some(inquiry), shared)
            }
            Decision::BlameDealers(evidence) => {
                round.convict_wrong_dealers(evidence, shared.roster, shared.audit);
                self.abort(number, AbortReason::BadShares, shared)
            }
            Decision::Abort(reason) => self.abort(number, reason, shared),
        }
    }

    fn invite(&mut self, number: u64, sites: Vec<Name>, shared: &mut Shared) -> Outcome {
        let Shared { roster, audit, .. } = shared;
        if !self.wants_round() || self.misdated_wait(audit.at).is_some() {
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
        let needed: Vec<_> =
            self.suspended().into_iter().filter(|site| sites.contains(*site)).cloned().collect();
        for site in needed {
            self.inquests.excuse_if_harmless(&site);
            audit.record(Event::Excused { site });
        }
        self.settle_inquests(roster, audit);
        self.inquests.suspend(self.last_round, audit);
        audit.record(Event::Invited {
            round: number,
            base_version,
            quorum,
            sites: sites.iter().cloned().collect(),
        });
        self.round = Some(Round::new(invitation, sites, audit.at));
        self.last_round = number;
        Outcome::Done
    }

    fn form_cohort(&mut self, shared: &mut Shared) -> Outcome {
        let (graph, calibration) = (self.settings.graph, self.next_calibration(shared.roster));
        let heavy_sites = (self.round.as_ref())
            .filter(|_| self.may_leave_out_heavy_sites())
            .map(|round| round.spare_heavy_dealers(&self.retry_rule(shared.roster)))
            .unwrap_or_default();
        let Some(round) = &mut self.round else { return Outcome::NoOp };
        let outcome = round.form_cohort(heavy_sites, graph, calibration, shared.authority, shared.audit);
        if outcome == Outcome::Done && self.has_format_7 {
            round.follows_failed_inquest = self.strict_mode.has_failed_inquest();
            self.opened_sums.compare_weights(&round.weights(&round.invited, shared.roster));
        }
        if outcome == Outcome::Done && self.mode() == Mode::Strict {
            shared.audit.record(Event::Strict { round: self.last_round });
        }
        outcome
    }

    /// Asks the holders for the shares that open the sum of the updates. From this entry on, it counts as opened.
    fn open(&mut self, held: Calibration, shared: &mut Shared) -> Outcome {
        let Some(sites) = self.round.as_mut().and_then(Round::open) else { return Outcome::NoOp };
        self.start_deadline(shared.audit);
        self.opened_sums.note_opened(&sites, held.clipping(), shared.roster);
        if let Some(round) = self.round.as_ref().filter(|_| self.has_format_7) {
            self.opened_sums.note_weights(round.weights(&sites, shared.roster));
        }
        self.calibration = held;
        shared.audit.record(Event::Opened { round: self.last_round });
        Outcome::Done
    }

    /// An earlier sum on the same model may have had other weights, so this notes none if there is one.
    pub(crate) fn note_weights_of_open_round(&mut self, roster: &crate::ledger::Roster) {
        if let Some(round) = self.round.as_ref().filter(|round| round.stage() == Stage::Unmask)
            && let Some(sealed) = round.sealed()
            && self.opened_sums.newest_era().opened.len() == 1
        {
            self.opened_sums.note_weights(round.weights(&sealed.sites(), roster));
        }
    }

    fn save(&mut self, mut new: NewVersion, shared: &mut Shared) -> Outcome {
        let follows = new.version.number == self.newest().number + 1;
        let sites = self.round.as_ref().and_then(Round::unmaskable_sites);
        let Some(sites) = sites.filter(|_| follows) else { return Outcome::NoOp };
        let Some(kept) = shared.nodes.on_majority(&new.storing_nodes) else { return Outcome::NotKept };
        let Some(ended) = self.round.take() else { return Outcome::NoOp };
        self.note_participation(&ended, &sites, shared);
        if self.has_format_7 {
            self.participation.note_version(&sites, new.version.number);
        }
        self.records_counted_thousandths = ended.records_counted_thousandths();
        let inquiry = new.inquiry.take();
        // The inquest's own line would not do, since none follows the last version.
        if inquiry.as_ref().is_some_and(|inquiry| inquiry.cause == InquestCause::Understated) {
            shared.audit.record(Event::Understated { round: ended.number() });
        }
        if self.has_format_7 && inquiry.is_some() {
            self.spoiled_versions.note_examined(ended.number(), new.version.number);
        }
        self.note_round_length(shared.audit.at.since(ended.began));
        self.add_version(ended.number(), sites, new, kept, shared.audit);
        self.after_round(ended, inquiry, shared)
    }

    fn abort_with(
        &mut self,
        round: u64,
        why: AbortReason,
        inquiry: Option<Inquiry>,
        shared: &mut Shared,
    ) -> Outcome {
        let Some(ended) = self.round.take_if(|open| open.number() == round) else { return Outcome::NoOp };
        self.note_participation(&ended, &[], shared);
        self.note_abort(&ended, why, shared.audit);
        self.after_round(ended, inquiry, shared)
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
    fn after_round(&mut self, ended: Round, inquiry: Option<Inquiry>, shared: &mut Shared) -> Outcome {
        if let Some(inquiry) = inquiry {
            self.open_inquest(ended, inquiry, shared.audit);
        }
        self.settle_inquests(shared.roster, shared.audit);
        shared.audit.checkpoint(shared.authority);
        Outcome::Done
    }
}
