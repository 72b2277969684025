//! The operator's acts. Those that let two sums over one model be saved, a restore and a waiver, also need the root.

use std::mem;

use wardround_identity::{Membership, Name, Signed};
use wardround_protocol::{AbortReason, Event, Operation, Restoration, Settings};

use crate::audit::Audit;
use crate::{Authority, Ledger, Outcome, Rejection, Study};

impl Ledger {
    pub(crate) fn start_study(
        &mut self,
        by: &Name,
        new: Study,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let limits = new.charter.verify(&authority.root).map_err(|_| Rejection::ForeignCharter)?;
        new.settings.check(limits).map_err(Rejection::InvalidStudy)?;
        match &self.study {
            Some(study) if study.charter == new.charter && study.settings == new.settings => return Ok(()),
            Some(study) if !study.finished => {
                return Err(Rejection::AnotherStudy(study.charter.body.name.clone()));
            }
            // A charter is good for one study. Starting it again would give it more rounds than the root signed.
            Some(study) if limits.signed_at <= study.charter.body.signed_at => {
                return Err(Rejection::Finished);
            }
            _ => {}
        }
        audit.record(Event::StudyStarted {
            charter: new.charter.clone(),
            settings: new.settings.clone(),
            by: by.clone(),
        });
        self.study = Some(match self.study.take() {
            Some(earlier) => new.after(earlier),
            None => new,
        });
        Ok(())
    }

    pub(crate) fn operate(
        &mut self,
        by: &Name,
        operation: Operation,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        match operation {
            Operation::Enrol(memberships) => self.roster.enrol(memberships, &authority.root, by, audit)?,
            Operation::Revoke(site) => self.roster.revoke(site, by, audit)?,
            Operation::RevokeStaff { role, name } => self.roster.revoke_staff(role, name, by, audit)?,
            Operation::RevokeNode(node) => self.revoke_node(node, by, audit)?,
            Operation::RotateKey(rotation) => self.rotate_key(*rotation, &authority.root, by, audit)?,
            Operation::Reinstate(site) => self.reinstate(site, by, audit)?,
            Operation::Pause { at_version } => self.pause(at_version, by, audit)?,
            Operation::Resume => self.resume(by, audit)?,
            Operation::SpotCheck => self.request_spot_check(by, audit)?,
            Operation::AllowRetry(waiver) => self.allow_retry(waiver, by, authority, audit)?,
            Operation::AbortRound { round } => _ = self.abort(round, AbortReason::Operator, authority, audit),
            Operation::Stop => self.stop(by, authority, audit)?,
            Operation::Amend(settings) => self.amend(settings, by, audit)?,
            Operation::Restore(restoration) => self.restore(restoration, by, authority, audit)?,
            Operation::ChangeNodes(change) => self.order_change(change, by, audit)?,
            Operation::CancelChange(change) => self.cancel_change(&change, by, audit)?,
            Operation::MoveNode { node, url } => self.move_node(node, url, by, audit)?,
            Operation::NoteBackup => {
                audit.record(Event::BackedUp { by: by.clone() });
                audit.checkpoint(authority);
            }
        }
        self.settle_inquests(audit);
        Ok(())
    }

    /// Checks the operator's standing again, since the log's order decides between an act and a revocation.
    pub(crate) fn as_operator(
        &mut self,
        operator: &Membership,
        audit: &mut Audit,
        act: impl FnOnce(&mut Self, &mut Audit) -> Result<(), Rejection>,
    ) -> Outcome {
        match self.roster.check(operator, audit.at) {
            Ok(()) => act(self, audit).map_or_else(Outcome::Rejected, |()| Outcome::Done),
            Err(reason) => audit.refuse(self.last_round, &operator.name, reason),
        }
    }

    fn reinstate(&mut self, site: Name, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if self.roster.get(&site).is_none() {
            return Err(Rejection::UnknownSite(site));
        }
        if self.roster.pardon(&site) | self.inquests.excuse(&site) {
            audit.record(Event::Reinstated { site, by: by.clone() });
        }
        Ok(())
    }

    fn pause(&mut self, at_version: u64, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if self.study_mut()?.pause_at_version.replace(at_version) != Some(at_version) {
            audit.record(Event::Paused { at_version, by: by.clone() });
        }
        Ok(())
    }

    fn resume(&mut self, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if self.study_mut()?.pause_at_version.take().is_some() {
            audit.record(Event::Resumed { by: by.clone() });
        }
        Ok(())
    }

    fn request_spot_check(&mut self, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if !mem::replace(&mut self.study_mut()?.vigil.spot_check_requested, true) {
            audit.record(Event::SpotCheckRequested { by: by.clone() });
        }
        Ok(())
    }

    fn stop(&mut self, by: &Name, authority: &Authority, audit: &mut Audit) -> Result<(), Rejection> {
        if !self.study_mut()?.finished {
            audit.record(Event::Stopped { by: by.clone() });
            self.abort(self.last_round, AbortReason::Operator, authority, audit);
            self.study_mut()?.finish(audit);
        }
        Ok(())
    }

    fn amend(&mut self, settings: Settings, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        let study = self.study.as_mut().ok_or(Rejection::NoStudy)?;
        if *study.amendment.as_ref().unwrap_or(&study.settings) == settings {
            return Ok(());
        }
        // Any site can forge the evaluation that reaches a target, so that must not be the last word.
        if study.finished && study.newest().number - study.first_version >= settings.rounds {
            return Err(Rejection::Finished);
        }
        settings.check(&study.charter.body).map_err(Rejection::InvalidStudy)?;
        audit.record(Event::Amended { settings: settings.clone(), by: by.clone() });
        (study.amendment, study.finished) = (Some(settings), false);
        if self.round.is_none() {
            study.between_rounds(audit);
        }
        Ok(())
    }

    fn restore(
        &mut self,
        signed: Signed<Restoration>,
        by: &Name,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let study = self.study_mut()?;
        let is_for_this_study = |body: &&Restoration| body.study == study.charter.body.digest();
        let &Restoration { from_version, version, .. } = (signed.verify(&authority.root).ok())
            .filter(is_for_this_study)
            .ok_or(Rejection::ForeignRestoration)?;
        let earlier = study.version(from_version).filter(|_| from_version >= study.first_version);
        let earlier = earlier.ok_or(Rejection::NoSuchVersion(from_version))?;
        if from_version < version && study.version(version).is_some_and(|made| made.hash == earlier.hash) {
            return Ok(());
        }
        if version != study.newest().number + 1 {
            return Err(Rejection::Overtaken { newest: study.newest().number });
        }
        if study.is_archived(earlier) {
            return Err(Rejection::Archived(from_version));
        }
        self.abort(self.last_round, AbortReason::Operator, authority, audit);
        let study = self.study.as_mut().filter(|study| !study.finished).ok_or(Rejection::Finished)?;
        let (hash, signature) = (earlier.hash, signed.signature);
        audit.record(Event::Restored { version, from_version, hash, signature, by: by.clone() });
        study.restore(earlier);
        study.between_rounds(audit);
        Ok(())
    }

    fn study_mut(&mut self) -> Result<&mut Study, Rejection> {
        self.study.as_mut().ok_or(Rejection::NoStudy)
    }
}
