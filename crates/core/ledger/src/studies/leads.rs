//! What each study lead has used of her mandate, and what she may do and be told.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Role, Time};
use wardround_protocol::{Charter, Claims, Operation, Refusal, Steering};

use crate::{Rejection, Roster, Studies};

/// The nodes keep code for good, so this bounds what one lead can fill their disks with.
const MOST_ARCHIVES: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lead {
    claims: Claims,
    /// The archives that she has sent. Her charters may name no other, or a digest would get her another study's code.
    pub code: BTreeSet<Digest>,
}

impl Studies {
    /// Whether an operator or a lead may order this. A study that is not hers looks to a lead as if it did not exist.
    pub fn check_may_order(&self, by: &Membership, operation: &Operation) -> Result<(), Refusal> {
        if by.role != Role::Lead {
            return Ok(());
        }
        let Operation::Steer { study, act } = operation else { return Err(Refusal::Forbidden) };
        let study = self.named(study).filter(|study| study.admits(by)).ok_or(Refusal::NotInStudy)?;
        let is_hers = !matches!(act, Steering::Revise(charter) if !charter.body.may_be_given_by(by));
        let may_steer = study.is_steered_by(&by.name) && act.is_open_to_a_lead();
        if is_hers && may_steer { Ok(()) } else { Err(Refusal::Forbidden) }
    }

    /// The claims of the lead's studies with this charter or revision among them. It is `None` if the root has signed it.
    pub fn claims_with(
        &self,
        charter: &Charter,
        roster: &Roster,
        now: Time,
    ) -> Result<Option<Claims>, Rejection> {
        let Some(mandate) = charter.mandate() else { return Ok(None) };
        if roster.has_revoked_lead(&mandate.lead) {
            return Err(Rejection::LeadRevoked(mandate.lead.clone()));
        }
        mandate.check_in_force(now)?;
        let lead = self.leads.get(&mandate.lead).cloned().unwrap_or_default();
        if lead.code.len() >= MOST_ARCHIVES && charter.code().is_some_and(|it| !lead.code.contains(&it)) {
            return Err(Rejection::BeyondLimits(format!(
                "a lead may send {MOST_ARCHIVES} versions of code; ask the root for a kit and a mandate under a new name"
            )));
        }
        Ok(Some(lead.claims.with(charter, mandate)?))
    }

    pub(crate) fn note_claims(&mut self, lead: Option<Name>, claims: Option<Claims>) {
        if let Some((lead, claims)) = lead.zip(claims) {
            self.leads.entry(lead).or_default().claims = claims;
        }
    }

    /// Whether a study may be named to this lead. `None` stands for an operator.
    pub fn is_known_to(&self, lead: Option<&Name>, study: &Name) -> bool {
        lead.is_none() || self.named(study).is_some_and(|study| study.lead() == lead)
    }

    /// The rejection without the name of any study that is not this lead's.
    pub fn as_told_to(&self, lead: Option<&Name>, rejection: Rejection) -> Rejection {
        match &rejection {
            Rejection::SameModel(other)
            | Rejection::SameSums(other)
            | Rejection::UnfitTeams { earlier: other, .. }
                if !self.is_known_to(lead, other) =>
            {
                Rejection::ModelOfAnother
            }
            _ => rejection,
        }
    }
}
