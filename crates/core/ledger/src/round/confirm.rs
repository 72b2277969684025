//! Holders sign the seal. A threshold of signatures shows each of them that no other set can be unmasked.
//!
//! Each confirmation comes with the shares of the vote seeds.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Signature, Signed};
use wardround_protocol::{Confirm, Endorsement, Event, Refusal};
use wardround_secagg::{Pass, Secret};

use super::{Phase, Releasing, Round, Sealed, Seated, require};
use crate::audit::Audit;
use crate::{Outcome, Roster};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Confirming {
    pub sealed: Sealed,
    /// By seat.
    pub signatures: BTreeMap<u32, Signature>,
}

impl Round {
    pub(super) fn take_confirmation(
        &mut self,
        sender: &Signed<Membership>,
        Confirm { confirmation, vote_seeds }: Confirm,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        require(vote_seeds.body.secret == Secret::VoteSeed, Refusal::Malformed)?;
        let Phase::Confirm(Confirming { sealed, signatures }) = &mut self.phase else {
            // The seal needs no more signatures, but some of the shares that came with them may have been bad.
            return self.take_release(sender, vote_seeds, roster, audit);
        };
        let seat = sealed.intake.dealt.seated.seat_of(&sender.body)?;
        require(confirmation.body == sealed.confirmation, Refusal::WrongContext)?;
        confirmation.verify(&sender.body.key).map_err(|_| Refusal::BadSignature)?;
        if signatures.contains_key(&seat) {
            return Ok(Outcome::Done);
        }
        sealed.take_shares(sender, seat, vote_seeds, roster, audit)?;
        signatures.insert(seat, confirmation.signature);
        if signatures.len() >= sealed.intake.dealt.seated.threshold as usize {
            audit.record(Event::Confirmed { round: self.number() });
            self.advance(|phase| match phase {
                Phase::Confirm(Confirming { sealed, signatures }) => {
                    let endorsement = Arc::new(Endorsement { signatures: signatures.into_iter().collect() });
                    Phase::Unmask(Releasing { sealed, endorsement, pass: Pass::Votes })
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
