//! Holders sign the seal. A threshold of signatures shows each of them that no other set can be unmasked.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Signature, Signed};
use wardround_protocol::{Confirmation, Endorsement, Event, Refusal};

use super::{Phase, Releasing, Round, Sealed, Seated, require};
use crate::audit::Audit;
use crate::{Outcome, Roster, Study};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Confirming {
    pub sealed: Sealed,
    /// By seat.
    pub signatures: BTreeMap<u32, Signature>,
}

impl Round {
    pub(super) fn take_confirmation(
        &mut self,
        sender: &Membership,
        confirmation: Signed<Confirmation>,
        study: &mut Study,
        roster: &Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let Phase::Confirm(Confirming { sealed, signatures }) = &mut self.phase else {
            return Ok(Outcome::Moot);
        };
        let seated = &sealed.intake.dealt.seated;
        let seat = seated.seat_of(sender)?;
        require(confirmation.body == sealed.confirmation, Refusal::WrongContext)?;
        confirmation.verify(&sender.key).map_err(|_| Refusal::BadSignature)?;
        signatures.entry(seat).or_insert(confirmation.signature);
        if signatures.len() >= seated.threshold as usize {
            study.opened_sums.note_opened(sealed.intake.accepted.keys(), roster);
            audit.record(Event::Opened { round: self.number() });
            self.advance(|phase| match phase {
                Phase::Confirm(Confirming { sealed, signatures }) => {
                    let endorsement = Endorsement { signatures: signatures.into_iter().collect() };
                    Phase::Unmask(Releasing::new(sealed, Arc::new(endorsement)))
                }
                other => other,
            });
        }
        Ok(Outcome::Done)
    }
}

impl Seated {
    /// The other holders know a seat by its key, so a site that was given a new one has lost its seat.
    pub(super) fn seat_of(&self, site: &Membership) -> Result<u32, Refusal> {
        let seat = self.committee.seat_of(&site.name);
        seat.filter(|&seat| self.committee.holders[seat as usize].membership.body.key == site.key)
            .ok_or(Refusal::Forbidden)
    }
}
