//! The operator's acts on one study. A restore lets two sums over one model be saved, so it also needs the root.

use wardround_identity::{Name, Signed};
use wardround_protocol::{AbortReason, Event, Restoration, Settings, Steering};

use super::{Shared, Study};
use crate::Rejection;
use crate::audit::Audit;

impl Study {
    pub(crate) fn steer(&mut self, act: Steering, by: &Name, shared: &mut Shared) -> Result<(), Rejection> {
        match act {
            Steering::Pause { at_version } => self.pause(at_version, by, shared.audit),
            Steering::Resume => self.resume(by, shared.audit),
            Steering::SpotCheck => return Err(Rejection::NoSpotChecks),
            Steering::AbortRound { round } => _ = self.abort(round, AbortReason::Operator, shared),
            Steering::KeepOnNodes { version } => self.keep_on_nodes(version, by, shared.audit)?,
            Steering::Stop => self.stop(by, shared),
            Steering::AllowRetry(waiver) => self.allow_retry(waiver, by, shared)?,
            Steering::AllowCap(permit) => self.allow_cap(permit, by, shared)?,
            Steering::Retain(rule) => self.retain(rule, by, shared)?,
            Steering::Amend(settings) => self.amend(settings, by, shared.audit)?,
            Steering::Restore(restoration) => self.restore(restoration, by, shared)?,
        }
        Ok(())
    }

    fn pause(&mut self, at_version: u64, by: &Name, audit: &mut Audit) {
        if self.pause_at_version.replace(at_version) != Some(at_version) {
            audit.record(Event::Paused { at_version, by: by.clone() });
        }
    }

    fn resume(&mut self, by: &Name, audit: &mut Audit) {
        // Each order ends one wait. An operator who only ends a pause must not accept a spoiled version unawares.
        let has_accepted = !self.paused() && self.versions.accept_spoiled();
        // A study that has finished goes on naming the version that reached its target.
        let was_at_target = !self.finished && self.target_reached_by.take().is_some();
        if has_accepted || self.pause_at_version.take().is_some() || was_at_target {
            audit.record(Event::Resumed { by: by.clone() });
        }
    }

    fn stop(&mut self, by: &Name, shared: &mut Shared) {
        if !self.finished {
            shared.audit.record(Event::Stopped { by: by.clone() });
            self.abort(self.last_round, AbortReason::Operator, shared);
            self.finish(shared.audit);
        }
    }

    fn amend(&mut self, settings: Settings, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if *self.amendment.as_ref().unwrap_or(&self.settings) == settings {
            // This may be a late copy of an amendment from before a stop, so it must not start the study again.
            return if self.finished { Err(Rejection::Finished) } else { Ok(()) };
        }
        if self.is_erased() {
            return Err(Rejection::Deleted(self.newest().number));
        }
        // A study that was stopped early may go on.
        if self.finished && self.newest().number >= self.last_version_after(settings.rounds) {
            return Err(Rejection::Finished);
        }
        settings.check_amendment(&self.settings, &self.charter.body).map_err(Rejection::InvalidStudy)?;
        audit.record(Event::Amended { settings: settings.clone(), by: by.clone() });
        if self.finished || settings.target != self.settings.target {
            self.target_reached_by = None;
        }
        if self.finished {
            self.choice.renew_patience();
        }
        (self.amendment, self.finished) = (Some(settings), false);
        if self.round.is_none() {
            self.between_rounds(audit);
        }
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
        if self.opened_sums.restored_at.is_some() {
            return Err(Rejection::WaiverComesFirst);
        }
        if self.is_deleted(from_version) {
            return Err(Rejection::Deleted(from_version));
        }
        if self.is_archived(earlier) {
            return Err(Rejection::Archived(from_version));
        }
        // A study that is scoring its last version has no room for another.
        if self.newest().number >= self.last_version() {
            return Err(Rejection::Finished);
        }
        self.abort(self.last_round, AbortReason::Operator, shared);
        if self.finished {
            return Err(Rejection::Finished);
        }
        let (hash, signature) = (earlier.hash, signed.signature);
        shared.audit.record(Event::Restored { version, from_version, hash, signature, by: by.clone() });
        self.go_on_from(earlier);
        self.between_rounds(shared.audit);
        Ok(())
    }
}
