//! The operator's acts. Each is passed on to the roster, the nodes or a study.

use crate::protocol::{AllianceEvent, Charter, Event, Operation, Settings, Steering};
use wardround_identity::{Membership, Name, PublicKey, Signed};

use crate::ledger::audit::Audit;
use crate::ledger::{Authority, Ledger, Outcome, Rejection, Study};

impl Ledger {
    /// Whether this study may be started now, or has been already. A node asks before it stores the first model.
    pub fn check_new_study(
        &self,
        charter: &Signed<Charter>,
        settings: &Settings,
        root: &PublicKey,
    ) -> Result<(), Rejection> {
        let terms = charter.verify(root).map_err(|_| Rejection::ForeignCharter)?;
        settings.check(terms).map_err(Rejection::InvalidStudy)?;
        match self.studies.named(&terms.name) {
            Some(same) if (&same.charter, &same.settings) == (charter, settings) => Ok(()),
            // This also keeps a charter from being used twice, which would give it more rounds than the root signed.
            Some(_) => Err(Rejection::NameTaken(terms.name.clone())),
            None if self.has_format_7() => self.studies.check_model_is_free(terms, terms.first_model),
            None if terms.accepted_risks.is_empty() => Ok(()),
            None => Err(Rejection::RisksInFormat6),
        }
    }

    pub(super) fn start_study(
        &mut self,
        by: &Name,
        mut new: Study,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        self.check_new_study(&new.charter, &new.settings, &authority.root)?;
        if self.studies.named(new.name()).is_none() {
            let (charter, settings) = (new.charter.clone(), new.settings.clone());
            let started = Event::StudyStarted { digest: new.digest, charter, settings, by: by.clone() };
            audit.about(Some(new.name()), |audit| audit.record(started));
            if self.has_format_7() {
                new.begin_format_7();
            }
            self.skip_numbers_of_a_lost_start(&mut new, audit);
            self.studies.add(new);
        }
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
            Operation::Enrol(memberships) => roster.enrol(memberships, &authority.root, by, audit)?,
            Operation::Revoke(site) => roster.revoke(site, by, audit)?,
            Operation::RevokeStaff { role, name } => roster.revoke_staff(role, name, by, audit)?,
            Operation::Reinstate(site) => self.reinstate(site, by, audit)?,
            Operation::RevokeNode(node) => nodes.revoke_node(node, by, roster, audit)?,
            Operation::ChangeNodes(change) => nodes.order_change(change, by, audit)?,
            Operation::CancelChange(change) => nodes.cancel_change(&change, by, audit)?,
            Operation::ConfirmDestroyed(node) => nodes.confirm_destroyed(node, by, audit)?,
            Operation::MoveNode { node, url } => nodes.move_node(node, url, by, audit)?,
            Operation::RotateKey(rotation) => self.rotate_key(*rotation, &authority.root, by, audit)?,
            Operation::Steer { study, act } => self.steer(study, act, by, authority, audit)?,
            Operation::RaiseFormat(format) => self.raise_format(format, by, audit),
            Operation::NoteBackup => {
                audit.record(AllianceEvent::BackedUp { by: by.clone() });
                audit.checkpoint(authority);
            }
        }
        self.follow_roster(authority, audit);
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
            Err(reason) => {
                // The log holds only the orders that were carried out.
                audit.proof = None;
                self.refuse(&operator.name, None, reason, audit)
            }
        }
    }

    fn steer(
        &mut self,
        name: Name,
        act: Steering,
        by: &Name,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let Some(study) = self.studies.named(&name) else { return Err(Rejection::UnknownStudy(name)) };
        if let Some(model) = study.model_taken_up_by(&act).filter(|_| self.has_format_7()) {
            self.studies.check_model_is_free(&study.charter.body, model)?;
        }
        let digest = study.digest;
        self.in_study(digest, authority, audit, |study, shared| study.steer(act, by, shared))
            .ok_or(Rejection::NoStudy)?
    }

    /// The ledger cannot know which releases the nodes run, so the node that proposes this has asked them all.
    pub(super) fn raise_format(&mut self, format: u32, by: &Name, audit: &mut Audit) {
        if self.format < Some(format) {
            if !self.has_format_7() {
                self.nodes.former_replicas = self.guess_former_replicas();
            }
            self.format = Some(format);
            audit.record(AllianceEvent::FormatRaised { format, by: by.clone() });
            self.set_origin(audit);
            if self.has_format_7() {
                self.bring_studies_to_format_7();
            }
        }
    }

    /// Does to the studies what raising the format does, and writes no audit line.
    pub fn bring_studies_to_format_7(&mut self) {
        self.restored_at = self.last_restore();
        self.studies.iter_mut().filter(|study| !study.has_format_7()).for_each(Study::begin_format_7);
    }

    /// For the migration only. Format 6 records no opened sum's weights, but a round that is under way still has its own.
    pub fn note_weights_of_open_rounds(&mut self) {
        self.studies.iter_mut().for_each(|study| study.note_weights_of_open_round(&self.roster));
    }

    fn reinstate(&mut self, site: Name, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if self.roster.get(&site).is_none() {
            return Err(Rejection::UnknownSite(site));
        }
        let mut has_changed = self.roster.pardon(&site);
        for study in self.studies.iter_mut() {
            has_changed |= study.inquests.excuse(&site);
        }
        if has_changed {
            audit.record(AllianceEvent::Reinstated { site, by: by.clone() });
        }
        Ok(())
    }
}
