//! The operator's acts on one study. A restore lets two sums over one model be saved, so it also needs the root.

use std::mem;

use wardround_identity::{Name, Signed};
use wardround_protocol::{AbortReason, Event, Restoration, Settings};

use super::{Shared, Study};
use crate::Rejection;
use crate::audit::Audit;

impl Study {
    pub(crate) fn pause(&mut self, at_version: u64, by: &Name, audit: &mut Audit) {
        if self.pause_at_version.replace(at_version) != Some(at_version) {
            audit.record(Event::Paused { at_version, by: by.clone() });
        }
    }

    pub(crate) fn resume(&mut self, by: &Name, audit: &mut Audit) {
        if self.pause_at_version.take().is_some() {
            audit.record(Event::Resumed { by: by.clone() });
        }
    }

    pub(crate) fn request_spot_check(&mut self, by: &Name, audit: &mut Audit) {
        if !mem::replace(&mut self.vigil.spot_check_requested, true) {
            audit.record(Event::SpotCheckRequested { by: by.clone() });
        }
    }

    pub(crate) fn stop(&mut self, by: &Name, shared: &mut Shared) {
        if !self.finished {
            shared.audit.record(Event::Stopped { by: by.clone() });
            self.abort(self.last_round, AbortReason::Operator, shared);
            self.finish(shared.audit);
        }
    }

    pub(crate) fn amend(
        &mut self,
        settings: Settings,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if *self.amendment.as_ref().unwrap_or(&self.settings) == settings {
            return Ok(());
        }
        // Any site can forge the evaluation that reaches a target, so that must not be the last word.
        if self.finished && self.newest().number - self.first_version >= settings.rounds {
            return Err(Rejection::Finished);
        }
        settings.check_amendment(&self.settings, &self.charter.body).map_err(Rejection::InvalidStudy)?;
        audit.record(Event::Amended { settings: settings.clone(), by: by.clone() });
        (self.amendment, self.finished) = (Some(settings), false);
        if self.round.is_none() {
            self.between_rounds(audit);
        }
        Ok(())
    }

    pub(crate) fn restore(
        &mut self,
        signed: Signed<Restoration>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let is_for_this_study = |body: &&Restoration| body.study == self.charter.body.digest();
        let &Restoration { from_version, version, .. } = (signed.verify(&shared.authority.root).ok())
            .filter(is_for_this_study)
            .ok_or(Rejection::ForeignRestoration)?;
        let earlier = self.version(from_version).filter(|_| from_version >= self.first_version);
        let earlier = earlier.ok_or(Rejection::NoSuchVersion(from_version))?;
        if from_version < version && self.version(version).is_some_and(|made| made.hash == earlier.hash) {
            return Ok(());
        }
        if version != self.newest().number + 1 {
            return Err(Rejection::Overtaken { newest: self.newest().number });
        }
        if self.is_archived(earlier) {
            return Err(Rejection::Archived(from_version));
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
