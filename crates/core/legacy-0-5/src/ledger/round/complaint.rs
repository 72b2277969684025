//! A holder complains of a ciphertext that does not open. That convicts the dealer, or else the holder.

use crate::protocol::{Complaint, Conviction, Grievance, Offence, Refusal};
use crate::secagg::{Culprit, HolderIndex, RingIndex};
use wardround_identity::{Membership, Signed};

use super::{Round, require};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::{Outcome, Roster, ShareCheck};

impl Round {
    pub fn take_complaint(
        &mut self,
        sender: &Signed<Membership>,
        complaint: Signed<Complaint>,
        shares: ShareCheck,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let dealt = &self.intake().ok_or(Refusal::WrongRound)?.dealt;
        let own_holder_index = dealt.holders.holder_index_of(&sender.body)?;
        let &Complaint { round, context, holder_index, ring_index, .. } =
            complaint.verify(&sender.body.key).map_err(|_| Refusal::BadSignature)?;
        require((context, holder_index) == (dealt.context_digest, own_holder_index), Refusal::WrongContext)?;
        let dealer = dealt.cohort.members.get(ring_index).ok_or(Refusal::Malformed)?.membership.clone();
        if self.has_upheld(ring_index, holder_index) {
            return Ok(Outcome::NoOp);
        }
        let ShareCheck::Delivered(delivery) = shares else { return Err(Refusal::Malformed) };
        let grievance = Grievance { complaint, exhibit: dealt.exhibit(ring_index, holder_index, delivery) };
        let (membership, offence) = match grievance.culprit().ok_or(Refusal::Malformed)? {
            Culprit::Holder => (sender.clone(), Offence::FalseComplaint(grievance.into())),
            Culprit::Dealer => {
                self.unreadable.entry(ring_index).or_default().insert(holder_index);
                (dealer, Offence::UnreadableShares(grievance.into()))
            }
        };
        roster.convict(Conviction { round, membership, offence }, audit);
        Ok(Outcome::Done)
    }

    pub fn has_upheld(&self, ring_index: RingIndex, holder_index: HolderIndex) -> bool {
        self.unreadable.get(&ring_index).is_some_and(|holder_indices| holder_indices.contains(&holder_index))
    }
}
