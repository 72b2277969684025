//! How a study's rounds begin, go on and end.

use std::collections::BTreeSet;
use std::sync::Arc;

use wardround_disclosure::IdleSites;
use wardround_identity::{Digest, Name};
use wardround_model::{Metrics, Vote};
use wardround_plan::RepeatCause;
use wardround_protocol::{
    AbortReason, Event, Invitation, Refusal, SiteMessage, Stage, Training, Upload, WithdrawalCause,
};

use super::Study;
use crate::alliance::audit::Audit;
use crate::alliance::shared::Shared;
use crate::round::ParkedAt;

use crate::study::choice::Winner;
use crate::{Batch, BootId, Deadline, Decision, Finding, Inquiry, NewVersion, Outcome, Round, ShareCheck};

impl Study {
    /// Takes a site's message. One that merely comes too late is a no-op: the site learns that from its next site events.
    pub(crate) fn hear(
        &mut self,
        sender: &Name,
        message: SiteMessage,
        shares: ShareCheck,
        shared: &mut Shared,
    ) -> Result<Outcome, Refusal> {
        let site = shared.roster.authorize(sender, shared.audit.at)?.membership.clone();
        if let SiteMessage::Consent(consent) = message {
            return self.take_consent(&site.body, consent, shared.audit);
        }
        if matches!(&shares, ShareCheck::Stored { storing_nodes, .. } if !shared.nodes.outlast_minority(storing_nodes))
        {
            return Ok(Outcome::NotKept);
        }
        let lacks_tensors =
            matches!(&message, SiteMessage::Withdraw(it) if it.cause == WithdrawalCause::LocalTensorsMissing);
        let outcome = match self.rounds.open_mut().filter(|round| round.number() == message.round()) {
            Some(round) => round.hear(&site, message, shares, shared.roster, shared.audit)?,
            None => Outcome::NoOp,
        };
        if lacks_tensors && outcome == Outcome::Done {
            self.local_tensors.note_lacking(sender);
        }
        Ok(outcome)
    }

    pub(crate) fn take_batch(&mut self, batch: Batch, shared: &mut Shared) -> Outcome {
        self.rounds.take_batch(batch, shared)
    }

    pub(crate) fn park(&mut self, upload: Upload, place: ParkedAt, shared: &Shared) -> Outcome {
        self.rounds.park(upload, place, shared)
    }

    pub(crate) fn note_stored(&mut self, storing_node: BootId, batches: &[Digest]) -> Outcome {
        self.rounds.open_mut().map_or(Outcome::NoOp, |round| round.note_stored(storing_node, batches))
    }

    pub(crate) fn round_mut(&mut self) -> Option<&mut Round> {
        self.rounds.open_mut()
    }

    /// Takes the steps that need no decision. A stage ends when every invited site has answered, since no leader would
    /// wait any longer, and its decision would cost another commit.
    /// A closed round is sealed once its batches are stored.
    pub(crate) fn take_due_steps(&mut self, shared: &mut Shared) {
        self.revise_if_due(shared);
        self.end_with_mandate(shared);
        if let Some(step) = self.round().and_then(Round::step_after_all_answers) {
            self.decide_in_round(self.rounds.last(), step, shared);
        }
        if self.round().is_some_and(|round| round.is_ready_to_seal(shared.nodes)) {
            self.rounds.open_mut().into_iter().for_each(|round| round.seal(shared.authority, shared.audit));
        }
        self.versions.delete_due(&self.needs(), shared.audit);
        self.rounds.note_entry(self.wants_round(), shared.audit.at);
    }

    /// Carries out a leader's decision about the round of this number, which is under way or is the next.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) fn decide(&mut self, number: u64, decision: Decision, shared: &mut Shared) -> Outcome {
        self.end_with_mandate(shared);
        match self.round() {
            Some(round) if round.number() == number => self.decide_in_round(number, decision, shared),
            None if number == self.rounds.last() + 1 => match decision {
                Decision::Invite(sites) => self.invite(number, sites, shared),
                Decision::FormTeams(present) => self.form_teams(present, shared),
                Decision::FormCommittee
                | Decision::FormCohort
                | Decision::SetDeadline(..)
                | Decision::Void(..)
                | Decision::LeaveOut(..)
                | Decision::Close
                | Decision::OpenSum { .. }
                | Decision::Save(..)
                | Decision::Score(..)
                | Decision::Repeat { .. }
                | Decision::Abort(..)
                | Decision::Disagree { .. }
                | Decision::BlameDealers(..)
                | Decision::BarAggregator { .. }
                | Decision::Investigate(..) => Outcome::NoOp,
            },
            _ => Outcome::NoOp,
        }
    }

    /// Lets the round and the inquests do without the sites that are revoked, convicted or given a new key.
    pub(crate) fn follow_roster(&mut self, shared: &mut Shared) {
        self.drop_shut_out_sites(shared);
        self.settle_inquests(shared);
    }

    pub(crate) fn take_finding(&mut self, round: u64, finding: Finding, shared: &mut Shared) -> Outcome {
        let (root, charter) = (&shared.authority.root, &self.charter.body);
        let outcome = self.suspicions.inquests_mut().take_finding(
            round,
            finding,
            root,
            charter,
            shared.roster,
            shared.audit,
        );
        if outcome == Outcome::Done {
            self.settle_inquests(shared);
        }
        outcome
    }

    /// Lets the site off all that it owes. Returns whether it was part of any open inquest.
    pub(crate) fn excuse(&mut self, site: &Name) -> bool {
        self.suspicions.inquests_mut().excuse(site)
    }

    /// Aborts the round of this number, if it is under way.
    pub(super) fn abort(&mut self, round: u64, why: AbortReason, shared: &mut Shared) -> Outcome {
        self.abort_with(round, why, None, shared)
    }

    /// Lets an amendment take effect, and ends the study if it has its versions or was told to stop.
    pub(super) fn between_rounds(&mut self, audit: &mut Audit) {
        let time_box = self.course.time_box();
        self.course.apply_amendment();
        if self.course.time_box() != time_box {
            self.rounds.set_deadline(Deadline::default());
        }
        // A study that stops still repeats a round for a better encoding, or no other study could take up its last model.
        let repeats = self.rounds.attempts().calls_for_a_repeat() && self.wants_round();
        let has_ended = self.has_ended_training() && !self.is_scoring() && !self.awaits_more_rounds();
        if self.course.is_stopping() && !repeats || has_ended {
            self.course.finish(self.newest(), audit);
        }
    }

    fn decide_in_round(&mut self, number: u64, decision: Decision, shared: &mut Shared) -> Outcome {
        let Some(round) = self.rounds.open_mut() else { return Outcome::NoOp };
        match decision {
            Decision::Invite(_) | Decision::FormTeams(_) => Outcome::NoOp,
            Decision::FormCommittee => round.form_committee(),
            Decision::FormCohort => self.form_cohort(shared),
            Decision::SetDeadline(deadline) => {
                self.rounds.set_deadline(deadline);
                Outcome::Done
            }
            Decision::Void(batch) if round.is_sealed() && round.batches().any(|(id, _)| *id == batch) => {
                self.abort(number, AbortReason::BatchLost, shared)
            }
            Decision::Void(batch) => self.rounds.void(&batch, shared.audit),
            Decision::LeaveOut(sites) => self.rounds.leave_out(sites, shared.audit),
            Decision::Close => round.close(),
            Decision::OpenSum { forecast, idle_sites } => self.open(forecast, idle_sites, shared),
            Decision::Save(new) => self.save(new, shared),
            Decision::Score(metrics, vote) => self.score(metrics, vote, shared),
            Decision::Repeat { after, .. } | Decision::Investigate(Inquiry { after, .. })
                if round.completed_pass() != Some(after) =>
            {
                Outcome::NoOp
            }
            Decision::Repeat { cause: RepeatCause::NoLevels, next, .. } => {
                let (began, line) = (round.began(), Event::Measured { round: number });
                self.calibration.go_on_with(next);
                let outcome = self.end_unsaved(number, AbortReason::Recalibrate, line, None, shared);
                self.rounds.note_measured(began);
                outcome
            }
            Decision::Repeat { cause, next, .. } => {
                shared.audit.record(Event::Recalibrated { round: number, cause });
                self.calibration.note_repeated(number, cause);
                self.calibration.go_on_with(next);
                if cause == RepeatCause::BoundsFixed {
                    self.rounds.note_held_by_bound();
                }
                self.abort_with(number, AbortReason::Recalibrate, None, shared)
            }
            Decision::Investigate(inquiry) => {
                self.abort_with(number, AbortReason::Garbage, Some(inquiry), shared)
            }
            Decision::BlameDealers(evidence) => {
                let (root, charter) = (&shared.authority.root, &self.charter.body);
                round.convict_wrong_dealers(evidence, root, charter, shared.roster, shared.audit);
                self.abort(number, AbortReason::BadShares, shared)
            }
            Decision::BarAggregator { node, false_sum } => {
                self.rounds.bar_aggregator(node, false_sum, shared.audit)
            }
            Decision::Disagree { tensor, held_back_by } => {
                self.rounds.note_disagreement(tensor, held_back_by);
                self.abort(number, AbortReason::SitesDisagree, shared)
            }
            Decision::Abort(reason) => self.abort(number, reason, shared),
        }
    }

    fn invite(&mut self, number: u64, sites: Vec<Name>, shared: &mut Shared) -> Outcome {
        let Shared { roster, audit, .. } = shared;
        if !self.wants_round() {
            return Outcome::NoOp;
        }
        let proposed = BTreeSet::from_iter(sites);
        let allowed = (self.standings(roster, audit.at))
            .filter(|(name, _, standing)| standing.may_be_invited() && proposed.contains(*name))
            .map(|(name, ..)| name);
        let sites = BTreeSet::from_iter(self.counting().whole_among(allowed).into_iter().cloned());
        if self.counting().count(&sites) < self.settings().quorum as usize {
            return Outcome::NoOp;
        }
        let invitation = self.invitation(number, &sites);
        self.calibration.prepare_round(invitation.is_scoring);
        self.suspicions.inquests_mut().suspend(invitation.base.step(), audit);
        self.rounds.begin(invitation, sites, audit);
        Outcome::Done
    }

    fn invitation(&self, round: u64, sites: &BTreeSet<Name>) -> Invitation {
        let time_box = self.course.time_box();
        Invitation {
            round,
            charter: self.charter.clone(),
            base: self.newest(),
            quorum: self.settings().quorum,
            teams: Arc::new(self.teams().whole(|site| sites.contains(site)).cloned().collect()),
            idle_sites: if self.is_scoring() {
                IdleSites::SendZeros
            } else {
                self.teams.idleness.instruction()
            },
            expected_training_ms: self.settings().expected_training_ms,
            extension_ms: self
                .rounds
                .deadline()
                .extension
                .min(self.charter.body.longest_extension(time_box))
                .as_millis() as u64,
            trainer_settings: self.settings().trainer_settings.clone(),
            contested_tensor: self.rounds.contested_tensor(round),
            returns: self.versions.returns().to_vec(),
            local_from: self.local_tensors.origins().to_vec(),
            is_scoring: self.is_scoring(),
            best: self.choice.rival(&self.versions).and_then(|best| self.version(best.version)),
            training: Training::new(round),
        }
    }

    /// An operator revokes a site because it distrusts what the site sends, and that includes the upload that has just been
    /// accepted. Once the sum is opened, the round goes on: the sum without that site would reveal its update.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn drop_shut_out_sites(&mut self, shared: &mut Shared) {
        let Some(round) = self.round() else { return };
        let Some(intake) = round.intake() else { return };
        let sites: Vec<Name> = (intake.dealt.cohort.members.iter())
            .filter(|member| intake.accepted.contains_key(member.site()))
            .filter(|member| !shared.roster.still_has(&member.membership.body))
            .map(|member| member.site().clone())
            .collect();
        if sites.is_empty() {
            return;
        }
        match round.stage() {
            Stage::Upload => _ = self.rounds.leave_out(sites, shared.audit),
            // A holder confirms only one set in a round, so a sealed round cannot do without a site.
            Stage::Confirm | Stage::Reports => {
                _ = self.abort(self.rounds.last(), AbortReason::SiteShutOut, shared)
            }
            Stage::Keys | Stage::Deal | Stage::Unmask | Stage::Ended => {}
        }
    }

    fn save(&mut self, new: NewVersion, shared: &mut Shared) -> Outcome {
        let parent = self.newest();
        let follows = new.version.number == parent.number + 1 && !self.is_scoring();
        let sites = self.round().and_then(Round::unmaskable_sites);
        let Some(sites) = sites.filter(|_| follows) else { return Outcome::NoOp };
        let Some(kept) = shared.nodes.on_majority(&new.storing_nodes) else { return Outcome::NotKept };
        if let Some(ended) = self.rounds.end_with_version(&sites, &new, shared) {
            self.note_idle_sites(&ended, None);
        }
        let audit = &mut *shared.audit;
        audit.record(Event::Saved {
            round: self.rounds.last(),
            version: new.version.number,
            hash: new.version.hash,
            parent: parent.hash,
            code: self.charter.body.code(),
            sites: sites.clone(),
            clipped_sites: new.clipped_sites,
            clip_norm: new.clip_norm,
            blurred_sites: (new.blurred_sites > 0).then_some(new.blurred_sites),
            zeroed_variances: (new.zeroed_variances > 0).then_some(new.zeroed_variances),
            metrics: new.metrics.clone(),
            epsilon_spent: self.privacy_spent().map(|spent| spent.epsilon_spent),
        });
        self.versions.add(new.version, new.optimizer_state, new.compact_step, kept);
        if !self.charter.body.tensors.local.is_empty() {
            self.local_tensors.note_saved(&sites, &self.versions);
        }
        self.calibration.note_saved(&new);
        self.calibration.go_on_with(self.opened_sums.note_saved(new.forecast));
        self.note_figures(parent.number, new.metrics, new.vote, audit);
        if self.has_patience_run_out() {
            audit.record(Event::PatienceRanOut { version: self.newest().number });
        }
        self.versions.end_recall();
        self.versions.delete_old(&self.needs(), audit);
        self.between_rounds(audit);
        self.after_round(shared)
    }

    /// Takes what the round that has just ended found of the version that it started from.
    fn note_figures(
        &mut self,
        version: u64,
        metrics: Option<Metrics>,
        vote: Option<Vote>,
        audit: &mut Audit,
    ) {
        if let Some(metrics) = &metrics {
            self.course.compare_with_target(version, metrics, audit);
        }
        if let Some(rule) = &self.charter.body.best {
            let figure = metrics.as_ref().and_then(|metrics| rule.shown_figure(metrics));
            self.choice.note(Winner { version, figure }, vote, &self.versions, audit);
        }
        self.scores.note(version, metrics);
    }

    fn score(&mut self, metrics: Option<Metrics>, vote: Option<Vote>, shared: &mut Shared) -> Outcome {
        let sites = self.round().and_then(Round::unmaskable_sites);
        let Some(sites) = sites.filter(|_| self.is_scoring()) else { return Outcome::NoOp };
        self.rounds.end_in_success(&sites, shared);
        self.local_tensors.note_found(&sites);
        let (round, version) = (self.rounds.last(), self.newest().number);
        shared.audit.record(Event::Scored { round, version, sites: sites.clone(), metrics: metrics.clone() });
        self.opened_sums.note_scored();
        self.note_figures(version, metrics, vote, shared.audit);
        self.scores.note_scored(version);
        self.between_rounds(shared.audit);
        self.after_round(shared)
    }

    fn abort_with(
        &mut self,
        round: u64,
        reason: AbortReason,
        inquiry: Option<Inquiry>,
        shared: &mut Shared,
    ) -> Outcome {
        self.end_unsaved(round, reason, Event::Aborted { round, reason }, inquiry, shared)
    }

    /// Ends the round without a version, and records `line` for that.
    fn end_unsaved(
        &mut self,
        round: u64,
        reason: AbortReason,
        line: Event,
        inquiry: Option<Inquiry>,
        shared: &mut Shared,
    ) -> Outcome {
        let Some(ended) = self.rounds.abort(round, reason, shared) else { return Outcome::NoOp };
        if ended.accepted() > 0 && !ended.invitation().is_scoring {
            self.opened_sums.note_trained_on();
        }
        self.note_idle_sites(&ended, Some(reason));
        shared.audit.record(line);
        if reason == AbortReason::RejectedByValidation
            && let Some(sites) = ended.unmaskable_sites()
        {
            self.suspicions.note_rejected_sum(sites, self.newest().step());
        }
        self.between_rounds(shared.audit);
        if let Some(inquiry) = inquiry.filter(|_| !self.is_finished()) {
            self.suspicions.restart_clock(&self.charter.body, shared.audit);
            self.suspicions.inquests_mut().open(ended, inquiry, shared.audit);
        }
        self.after_round(shared)
    }

    /// What follows every round, saved or aborted.
    fn after_round(&mut self, shared: &mut Shared) -> Outcome {
        self.settle_inquests(shared);
        self.revise_if_due(shared);
        shared.audit.checkpoint(shared.authority);
        Outcome::Done
    }

    fn settle_inquests(&mut self, shared: &mut Shared) {
        let step = self.newest().step();
        if self.is_finished() {
            self.suspicions.inquests_mut().abandon();
        } else {
            self.suspicions.inquests_mut().settle(step, shared.roster, shared.audit);
        }
    }
}
