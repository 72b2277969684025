//! The operator's acts. Each is passed on to the roster, the nodes or a study.

use wardround_identity::{Membership, Name};
use wardround_protocol::{AbortReason, Event, Operation};

use crate::audit::Audit;
use crate::study::Shared;
use crate::{Authority, Ledger, Outcome, Rejection, Study};

impl Ledger {
    pub(super) fn start_study(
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

    pub(super) fn operate(
        &mut self,
        by: &Name,
        operation: Operation,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let (roster, nodes) = (&mut self.roster, &mut self.nodes);
        match operation {
            Operation::Enrol(memberships) => {
                for site in roster.enrol(memberships, &authority.root, by, audit)? {
                    self.study.iter_mut().for_each(|study| study.attendance.note_new_membership(&site));
                }
            }
            Operation::Revoke(site) => roster.revoke(site, by, audit)?,
            Operation::RevokeStaff { role, name } => roster.revoke_staff(role, name, by, audit)?,
            Operation::Reinstate(site) => self.reinstate(site, by, audit)?,
            Operation::RevokeNode(node) => nodes.revoke_node(node, by, roster, audit)?,
            Operation::ChangeNodes(change) => nodes.order_change(change, by, audit)?,
            Operation::CancelChange(change) => nodes.cancel_change(&change, by, audit)?,
            Operation::MoveNode { node, url } => nodes.move_node(node, url, by, audit)?,
            Operation::RotateKey(rotation) => self.rotate_key(*rotation, &authority.root, by, audit)?,
            Operation::Pause { at_version } => {
                self.steer(authority, audit, |study, shared| study.pause(at_version, by, shared.audit))?
            }
            Operation::Resume => {
                self.steer(authority, audit, |study, shared| study.resume(by, shared.audit))?
            }
            Operation::SpotCheck => {
                self.steer(authority, audit, |study, shared| study.request_spot_check(by, shared.audit))?
            }
            Operation::AllowRetry(waiver) => {
                self.steer(authority, audit, |study, shared| study.allow_retry(waiver, by, shared))??
            }
            Operation::AbortRound { round } => {
                _ = self.in_study(authority, audit, |study, shared| {
                    study.abort(round, AbortReason::Operator, shared)
                })
            }
            Operation::Stop => self.steer(authority, audit, |study, shared| study.stop(by, shared))?,
            Operation::Amend(settings) => {
                self.steer(authority, audit, |study, shared| study.amend(settings, by, shared.audit))??
            }
            Operation::Restore(restoration) => {
                self.steer(authority, audit, |study, shared| study.restore(restoration, by, shared))??
            }
            Operation::NoteBackup => {
                audit.record(Event::BackedUp { by: by.clone() });
                audit.checkpoint(authority);
            }
        }
        self.in_study(authority, audit, |study, shared| study.settle_inquests(shared.roster, shared.audit));
        Ok(())
    }

    /// Checks the operator's standing again, since the log's order decides between an act and a revocation.
    pub(super) fn as_operator(
        &mut self,
        operator: &Membership,
        audit: &mut Audit,
        act: impl FnOnce(&mut Self, &mut Audit) -> Result<(), Rejection>,
    ) -> Outcome {
        match self.roster.check(operator, audit.at) {
            Ok(()) => act(self, audit).map_or_else(Outcome::Rejected, |()| Outcome::Done),
            Err(reason) => audit.refuse(self.cursor().round, &operator.name, reason),
        }
    }

    pub(super) fn steer<T>(
        &mut self,
        authority: &Authority,
        audit: &mut Audit,
        act: impl FnOnce(&mut Study, &mut Shared) -> T,
    ) -> Result<T, Rejection> {
        self.in_study(authority, audit, act).ok_or(Rejection::NoStudy)
    }

    fn reinstate(&mut self, site: Name, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if self.roster.get(&site).is_none() {
            return Err(Rejection::UnknownSite(site));
        }
        if self.roster.pardon(&site) | self.study.as_mut().is_some_and(|study| study.inquests.excuse(&site)) {
            audit.record(Event::Reinstated { site, by: by.clone() });
        }
        Ok(())
    }
}
