//! A lead's studies keep to her mandate together, and she orders nothing outside them.
//!
//! Verifying a lead's charter has already held it to the mandate by itself.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Name, Role};
use wardround_protocol::{Act, AllianceEvent, Authorship, Charter, Claims, Event, Line, Operation};

use super::flaw::{Flaw, ensure};

#[derive(Default)]
pub(super) struct Leads {
    claims: BTreeMap<Name, Claims>,
    /// The lead of each study whose latest charter or revision is hers.
    of_studies: BTreeMap<Name, Name>,
    revoked: BTreeSet<Name>,
}

impl Leads {
    pub fn check(&mut self, line: &Line) -> Result<(), Flaw> {
        let charter = match &line.event {
            Event::StudyStarted { charter, .. } => Some(&charter.body),
            Event::RevisionProposed { charter, .. } => Some(&charter.body),
            _ => None,
        };
        if let Some(Authorship::Order { operator, order }) = line.authorship.as_ref().map(|it| &*it.0)
            && operator.body.role == Role::Lead
        {
            let lead = &operator.body.name;
            let is_hers = match &order.body.act {
                Act::StartStudy { .. } => charter.is_some(),
                Act::Operate(Operation::Steer { study, act }) => {
                    self.of_studies.get(study) == Some(lead) && act.is_open_to_a_lead()
                }
                _ => false,
            };
            let may_act = !self.revoked.contains(lead) && charter.is_none_or(|it| it.lead() == Some(lead));
            ensure(is_hers && may_act, Flaw::UnsignedAct(lead.to_string()))?;
        }
        if let Event::Alliance(
            AllianceEvent::StaffRevoked { role: Role::Lead, name, .. }
            | AllianceEvent::StillRevoked { role: Role::Lead, name },
        ) = &line.event
        {
            self.revoked.insert(name.clone());
        }
        if let Event::Invited { .. } = line.event {
            let lead = line.study.as_ref().and_then(|study| self.of_studies.get(study));
            lead.map_or(Ok(()), |lead| self.check_not_revoked(lead))?;
        }
        charter.map_or(Ok(()), |charter| self.take(charter, line))
    }

    fn take(&mut self, charter: &Charter, line: &Line) -> Result<(), Flaw> {
        let Some(mandate) = charter.mandate() else {
            self.of_studies.remove(&charter.name);
            return Ok(());
        };
        self.check_not_revoked(&mandate.lead)?;
        mandate.check_in_force(line.at)?;
        let claims = self.claims.entry(mandate.lead.clone()).or_default();
        *claims = claims.with(charter, mandate)?;
        self.of_studies.insert(charter.name.clone(), mandate.lead.clone());
        Ok(())
    }

    fn check_not_revoked(&self, lead: &Name) -> Result<(), Flaw> {
        ensure(!self.revoked.contains(lead), Flaw::RevokedLead(lead.clone()))
    }
}
