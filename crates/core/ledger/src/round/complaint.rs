//! A holder complains of a parcel that does not open. That convicts the dealer, or else the holder.

use wardround_identity::{Membership, Signed};
use wardround_protocol::{Complaint, Conviction, Grievance, Offence, Refusal};
use wardround_secagg::Culprit;

use super::{Round, require};
use crate::audit::Audit;
use crate::{Outcome, Roster};

impl Round {
    pub(super) fn take_complaint(
        &mut self,
        sender: &Signed<Membership>,
        complaint: Signed<Complaint>,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let dealt = &self.intake().ok_or(Refusal::WrongRound)?.dealt;
        let own_seat = dealt.seated.seat_of(&sender.body)?;
        let &Complaint { round, context, seat, place, .. } =
            complaint.verify(&sender.body.key).map_err(|_| Refusal::BadSignature)?;
        require((context, seat) == (dealt.context_digest, own_seat), Refusal::WrongContext)?;
        let dealer = dealt.cohort.members.get(place as usize).ok_or(Refusal::Malformed)?.membership.clone();
        if self.has_upheld(place, seat) {
            return Ok(Outcome::Moot);
        }
        let grievance = Grievance { complaint, exhibit: dealt.exhibit(place, seat) };
        let (membership, offence) = match grievance.culprit().ok_or(Refusal::Malformed)? {
            Culprit::Holder => (sender.clone(), Offence::FalseComplaint(grievance.into())),
            Culprit::Dealer => {
                self.unreadable.entry(place).or_default().insert(seat);
                (dealer, Offence::UnreadableParcel(grievance.into()))
            }
        };
        roster.convict(Conviction { round, membership, offence }, audit);
        Ok(Outcome::Done)
    }

    pub(crate) fn has_upheld(&self, place: u32, seat: u32) -> bool {
        self.unreadable.get(&place).is_some_and(|seats| seats.contains(&seat))
    }

    /// Whether too few holders can read some dealer's parcels for its masks ever to come off.
    pub(crate) fn is_beyond_unmasking(&self) -> bool {
        let spare =
            self.seated().map_or(0, |seated| seated.committee.size().saturating_sub(seated.threshold));
        self.unreadable.values().any(|seats| seats.len() > spare as usize)
    }
}
