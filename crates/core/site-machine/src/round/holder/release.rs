//! Phase 6, for a holder: release shares, once a threshold of holders has confirmed the same set.
//!
//! Two such thresholds overlap in an honest holder, so no other set can ever be endorsed in this round. The coordinator
//! asks first for the absent sites' mask keys, and for the counted sites' self seeds only if the size reports let it go on.
//! With noise, it gets both sides' seeds locked to the keys in the seal, of which it can know only one.

use std::collections::BTreeMap;
use std::sync::Arc;

use wardround_identity::Signed;
use wardround_protocol::{Endorsement, SiteMessage};
use wardround_secagg::Pass;

use super::seal::CheckedSeal;
use crate::Misbehaviour;
use crate::misbehaviour::{SitOut, require};
use crate::round::committee::CheckedCommittee;
use crate::round::{Round, Turn};

/// The only set that any honest holder will help to unmask. Mask keys and self seeds are released for it alone.
pub(crate) struct Endorsed<'a>(&'a CheckedSeal);

impl Round {
    pub fn release(
        &mut self,
        turn: &mut Turn,
        endorsement: Arc<Endorsement>,
        pass: Pass,
    ) -> Result<(), SitOut> {
        let (Some(cohort), Some(seal)) = (&self.cohort, &self.seal) else {
            return Err(Misbehaviour::OutOfOrder.into());
        };
        let endorsed = match &self.endorsement {
            Some(checked) if *checked == endorsement => Endorsed(seal),
            _ => Endorsed::check(seal, &endorsement, self.checked_committee()?)?,
        };
        if pass == Pass::Updates {
            let counted = cohort.members().iter().zip(seal.counted()).filter(|(_, counted)| **counted);
            let weights = counted.map(|(member, _)| member.dealing.body.weight);
            let is_lopsided = self.invited.charter().is_lopsided(weights);
            require(!is_lopsided, Misbehaviour::LopsidedSum)?;
            turn.training.note_opened(cohort.context().plan.clipping);
        }
        let message = match pass {
            Pass::Reports => SiteMessage::Release(turn.me.key.sign(cohort.mask_keys(&endorsed))),
            Pass::Updates => cohort.update_seeds(&endorsed, turn)?,
        };
        turn.send(message);
        self.endorsement = Some(endorsement);
        Ok(())
    }
}

impl<'a> Endorsed<'a> {
    pub fn seal(&self) -> &CheckedSeal {
        self.0
    }

    fn check(
        seal: &'a CheckedSeal,
        endorsement: &Endorsement,
        committee: &CheckedCommittee,
    ) -> Result<Self, Misbehaviour> {
        let by_holder_index: BTreeMap<_, _> = endorsement.signatures.iter().copied().collect();
        let (signed, threshold) = (by_holder_index.len(), committee.threshold());
        require(signed >= threshold as usize, Misbehaviour::TooFewConfirmations { signed, threshold })?;
        let mut confirmations = Vec::new();
        for (holder_index, signature) in by_holder_index {
            let key =
                committee.signer(holder_index).ok_or(Misbehaviour::ForgedConfirmation { holder_index })?;
            confirmations.push((holder_index, Signed { body: seal.confirmation().clone(), signature }, key));
        }
        let with_keys: Vec<_> = confirmations.iter().map(|(_, signed, key)| (signed, *key)).collect();
        match Signed::first_forged(&with_keys) {
            Some(index) => Err(Misbehaviour::ForgedConfirmation { holder_index: confirmations[index].0 }),
            None => Ok(Self(seal)),
        }
    }
}
