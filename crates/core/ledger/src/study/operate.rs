//! The operator's acts on one study. A restore lets two sums over one model be saved, so it also needs the root.

use wardround_identity::{Digest, Name, Signed};
use wardround_protocol::numbering::LAST_STEP_AFTER_A_RESTORE;
use wardround_protocol::{AbortReason, Event, Restoration, RestoreWaiver, Settings, Steering, Version};

use super::Study;
use crate::alliance::audit::Audit;
use crate::alliance::shared::Shared;
use crate::{BootId, Outcome, Rejection};

impl Study {
    /// The model that this act would have the study train on, unless it trains on that one already.
    pub fn model_taken_up_by(&self, act: &Steering) -> Option<Digest> {
        let version = match act {
            Steering::Amend(settings) if self.newest().number < self.last_version_with(settings) => {
                self.newest()
            }
            Steering::Revise(charter)
                if charter
                    .body
                    .revision
                    .as_ref()
                    .is_some_and(|it| self.newest().step() < it.settings.rounds) =>
            {
                self.newest()
            }
            Steering::Restore(restoration) => self.version(restoration.body.from_version)?,
            _ => return None,
        };
        Some(version.hash)
            .filter(|&model| !self.trains_on(model) && !self.versions.is_deleted(version.number))
    }

    /// The version whose model this act would make the next one, unless the act is out of date or that version is deleted.
    pub fn version_copied_by(&self, act: &Steering) -> Option<Version> {
        let newest = self.newest();
        let version = match act {
            Steering::Restore(signed) if signed.body.version == newest.number + 1 => {
                self.version(signed.body.from_version)?
            }
            Steering::WaiveRestore(_) if self.opened_sums.restored_at().is_some() => newest,
            _ => return None,
        };
        Some(version).filter(|it| !self.versions.is_deleted(it.number))
    }

    pub(crate) fn steer(&mut self, act: Steering, by: &Name, shared: &mut Shared) -> Result<(), Rejection> {
        let root = &shared.authority.root;
        match act {
            Steering::Pause { at_version } => self.course.pause(at_version, by, shared.audit),
            Steering::Resume => self.resume(by, shared.audit),

            Steering::AbortRound { round } => _ = self.abort(round, AbortReason::Operator, shared),
            Steering::FormTeams => self.order_teams(by, shared.audit)?,
            Steering::KeepOnNodes { version } => self.versions.keep_on_nodes(version, by, shared.audit)?,
            Steering::Stop => self.stop(by, shared),
            Steering::StopAfterRound => self.stop_after_round(by, shared),
            Steering::Revise(charter) => self.propose(*charter, by, shared)?,
            Steering::WaiveRestore(waiver) => self.waive_restore(waiver, by, shared)?,
            Steering::Retain(rule) => {
                if !rule.verify(root).is_ok_and(|rule| rule.study == self.digest) {
                    return Err(Rejection::ForeignRetention);
                }
                self.versions.retain(rule, by, &self.needs(), shared.audit)?;
            }
            Steering::Amend(settings) => self.amend(settings, by, shared.audit)?,
            Steering::Restore(restoration) => self.restore(restoration, by, shared)?,
        }
        Ok(())
    }

    pub(crate) fn archive(
        &mut self,
        before: u64,
        location: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        self.versions.archive(before, location, by, audit)
    }

    pub(crate) fn recall(
        &mut self,
        version: u64,
        storing_nodes: &[BootId],
        until: u64,
        shared: &Shared,
    ) -> Outcome {
        let reached = self.newest().number;
        if shared.nodes.on_majority(storing_nodes).is_none() || reached >= until {
            return Outcome::NotKept;
        }
        self.versions.recall(version);
        Outcome::Done
    }

    fn resume(&mut self, by: &Name, audit: &mut Audit) {
        // Each order ends one wait. An operator who only ends a pause must not accept a spoiled version unawares.
        let has_accepted = !self.paused() && self.versions.accept_spoiled();
        let was_at_target = self.course.go_past_target();
        // Nor does going past the target end a pause that was ordered for a later version.
        let keeps_pause = was_at_target && !self.course.pauses_at(self.newest());
        if has_accepted || keeps_pause || self.course.end_pause() || was_at_target {
            audit.record(Event::Resumed { by: by.clone() });
        }
    }

    fn stop(&mut self, by: &Name, shared: &mut Shared) {
        if !self.is_finished() {
            shared.audit.record(Event::Stopped { by: by.clone() });
            self.abort(self.rounds.last(), AbortReason::Operator, shared);
            self.course.finish(self.newest(), shared.audit);
        }
    }

    fn stop_after_round(&mut self, by: &Name, shared: &mut Shared) {
        if self.round().is_none() {
            self.stop(by, shared);
        } else if !self.course.is_stopping() {
            shared.audit.record(Event::Stopped { by: by.clone() });
            self.course.begin_to_stop();
        }
    }

    fn amend(&mut self, settings: Settings, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if *self.course.next_settings() == settings {
            // This may be a late copy of an amendment from before a stop, so it must not start the study again.
            return if self.is_finished() { Err(Rejection::Finished) } else { Ok(()) };
        }
        if self.versions.is_erased() {
            return Err(Rejection::Deleted(self.newest().number));
        }
        // A study that was stopped early may go on.
        if self.is_finished() && self.newest().number >= self.last_version_with(&settings) {
            return Err(Rejection::Finished);
        }
        settings.check_amendment(self.settings(), &self.charter.body).map_err(Rejection::InvalidStudy)?;
        if self.is_finished() || (self.has_patience_run_out()) {
            self.choice.renew_patience();
        }
        self.course.amend(settings, by, audit);
        if self.round().is_none() {
            self.between_rounds(audit);
        }
        Ok(())
    }

    fn waive_restore(
        &mut self,
        signed: Signed<RestoreWaiver>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let Shared { authority, audit, .. } = shared;
        let waiver = signed.verify(&authority.root).map_err(|_| Rejection::ForeignWaiver)?;
        if (waiver.study, waiver.version) != (self.digest, self.newest().number) {
            return Err(Rejection::StaleWaiver { newest: self.newest().number });
        }
        // A deleted study can never go on, so there is nothing to waive, and no model to give a new number.
        let Some(restored_at) = self.opened_sums.restored_at().filter(|_| !self.versions.is_erased()) else {
            return Ok(());
        };
        if waiver.after_backup != restored_at {
            return Err(Rejection::WaiverForAnotherRestore);
        }
        if waiver.revision > self.latest_revision() {
            return Err(Rejection::RevisionComesFirst(waiver.revision));
        }
        if self.newest().step() >= LAST_STEP_AFTER_A_RESTORE {
            return Err(Rejection::BeyondLimits(format!(
                "a restored study ends at step {LAST_STEP_AFTER_A_RESTORE}, and this one has got that far; stop it, and \
                 start another from its newest model"
            )));
        }
        self.revisions.least = waiver.revision;
        self.opened_sums.note_restore_waived();
        audit.record(Event::RestoreWaived { waiver: signed, by: by.clone() });
        self.skip_lost_numbers(restored_at, audit);
        Ok(())
    }

    fn restore(
        &mut self,
        signed: Signed<Restoration>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let is_for_this_study = |body: &&Restoration| body.study == self.digest;
        let &Restoration { from_version, version, .. } = (signed.verify(&shared.authority.root).ok())
            .filter(is_for_this_study)
            .ok_or(Rejection::ForeignRestoration)?;
        let earlier = self.version(from_version).ok_or(Rejection::NoSuchVersion(from_version))?;
        if from_version < version && self.version(version).is_some_and(|made| made.hash == earlier.hash) {
            return Ok(());
        }
        if version != self.newest().number + 1 {
            return Err(Rejection::Overtaken { newest: self.newest().number });
        }
        if self.opened_sums.restored_at().is_some() {
            return Err(Rejection::WaiverComesFirst);
        }
        if self.versions.is_deleted(from_version) {
            return Err(Rejection::Deleted(from_version));
        }
        if self.versions.is_archived(earlier) {
            return Err(Rejection::Archived(from_version));
        }
        // A study that is scoring its last version has no room for another.
        if self.newest().number >= self.last_version() || self.course.is_stopping() {
            return Err(Rejection::Finished);
        }
        self.abort(self.rounds.last(), AbortReason::Operator, shared);
        // Going back renews the patience, so it also starts a study again that has ended for lack of that.
        if self.has_patience_run_out() && !self.versions.is_erased() {
            self.course.reopen();
        }
        if self.is_finished() {
            return Err(Rejection::Finished);
        }
        let (hash, signature) = (earlier.hash, signed.signature);
        shared.audit.record(Event::Restored { version, from_version, hash, signature, by: by.clone() });
        self.go_on_from(earlier);
        self.between_rounds(shared.audit);
        Ok(())
    }

    /// The optimizer starts from rest, and the units are learned anew.
    fn go_on_from(&mut self, earlier: Version) {
        let index = self.versions.index_of(earlier.number).expect("the caller has looked the version up");
        self.calibration.go_back_to(self.opened_sums.note_restored(index));
        self.scores.go_back();
        self.choice.go_back(&self.versions);
        self.versions.go_back_to(earlier);
        self.course.forget_target_unless(|version| self.versions.leads_to_newest(version));
        self.make_up_for_undone_versions();
        self.rounds.forget_attempts();
    }
}
