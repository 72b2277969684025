//! Phase 6, for a holder: release one share of each site, once a threshold of holders has confirmed the same set.
//!
//! Two such thresholds overlap in an honest holder, so no other set can ever be endorsed in this round.

use std::collections::BTreeMap;

use wardround_identity::Signed;
use wardround_protocol::{Confirmation, Endorsement, Release, SiteMessage};
use wardround_secagg::{Secret, Secrets};

use super::Misbehaviour;
use super::committee::CheckedCommittee;
use super::holding::CheckedCohort;
use super::misbehaviour::require;
use super::round::{Round, SitOut, Turn};
use super::seal::CheckedSeal;

/// The only set that any honest holder will help to unmask. Parcels are opened through it alone.
struct Endorsed<'a>(&'a CheckedSeal);

impl Round {
    pub fn endorsed(&mut self, turn: &mut Turn, endorsement: &Endorsement) -> Result<(), SitOut> {
        let (Some(cohort), Some(seal)) = (&self.cohort, &self.seal) else {
            return Err(Misbehaviour::OutOfOrder.into());
        };
        let endorsed = Endorsed::check(seal, endorsement, self.checked_committee()?)?;
        let release = endorsed.release(cohort, &turn.pledges.secrets);
        turn.send(SiteMessage::Release(turn.me.key.sign(release)));
        Ok(())
    }
}

impl<'a> Endorsed<'a> {
    fn check(
        seal: &'a CheckedSeal,
        endorsement: &Endorsement,
        committee: &CheckedCommittee,
    ) -> Result<Self, Misbehaviour> {
        let by_seat: BTreeMap<_, _> = endorsement.signatures.iter().copied().collect();
        let (signed, threshold) = (by_seat.len(), committee.threshold());
        require(signed >= threshold as usize, Misbehaviour::TooFewConfirmations { signed, threshold })?;
        for (seat, signature) in by_seat {
            let confirmation = Signed { body: seal.confirmation().clone(), signature };
            let is_genuine = committee.signer(seat).is_some_and(|key| confirmation.verify(key).is_ok());
            require(is_genuine, Misbehaviour::ForgedConfirmation { seat })?;
        }
        Ok(Self(seal))
    }

    fn release(&self, cohort: &CheckedCohort, secrets: &Secrets) -> Release {
        let dealt = std::iter::zip(cohort.members(), cohort.parcels());
        let shares = dealt.zip(self.0.counted()).map(|((member, parcel), &counted)| {
            let (dealing, which) = (&member.dealing.body, Secret::to_release(counted));
            secrets.open(dealing.binding().as_bytes(), &dealing.terms, cohort.seat(), parcel, which).ok()
        });
        let Confirmation { round, context, .. } = *self.0.confirmation();
        Release { round, context, shares: shares.collect() }
    }
}
