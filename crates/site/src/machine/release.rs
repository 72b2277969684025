//! Phase 6, for a holder: release one share of each site, once a threshold of holders has confirmed the same set.
//!
//! Two such thresholds overlap in an honest holder, so no other set can ever be endorsed in this round.

use std::collections::BTreeMap;

use wardround_identity::Signed;
use wardround_protocol::{Confirmation, Endorsement, Release, SiteMessage};

use super::Misbehaviour;
use super::committee::CheckedCommittee;
use super::misbehaviour::require;
use super::round::{Round, SitOut, Turn};
use super::seal::CheckedSeal;

/// The only set that any honest holder will help to unmask. Shares are handed out for it alone.
pub(super) struct Endorsed<'a>(&'a CheckedSeal);

impl Round {
    pub fn endorsed(&mut self, turn: &mut Turn, endorsement: &Endorsement) -> Result<(), SitOut> {
        let (Some(cohort), Some(seal)) = (&self.cohort, &self.seal) else {
            return Err(Misbehaviour::OutOfOrder.into());
        };
        let endorsed = Endorsed::check(seal, endorsement, self.checked_committee()?)?;
        let Confirmation { round, context, .. } = *seal.confirmation();
        let release = Release { round, context, seat: cohort.seat(), shares: cohort.shares_for(&endorsed) };
        turn.send(SiteMessage::Release(turn.me.key.sign(release)));
        Ok(())
    }
}

impl<'a> Endorsed<'a> {
    /// By place.
    pub fn counted(&self) -> &[bool] {
        self.0.counted()
    }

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
}
