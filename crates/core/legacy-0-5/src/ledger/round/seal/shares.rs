//! The shares that the holders have released for a sealed round.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{Conviction, Offence, Refusal, Released, Seal, WrongShare};
use crate::secagg::{ByRingIndex, HolderIndex, Pass, RingIndex, Secret, Share, Side};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Signed};

use super::Sealed;
use crate::ledger::ShareCheck;
use crate::ledger::round::setup::Checks;
use crate::ledger::round::{Dealt, require};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shares {
    /// What each dealer's encrypted shares are bound to, by ring index.
    pub bindings: ByRingIndex<Digest>,
    /// Indexed by `Secret`.
    pub openings: [Opening; 3],
}

/// What has been released of one kind of secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    /// The holder indices that have answered.
    pub released: BTreeSet<HolderIndex>,
    /// For each ring index of which the seal opens this secret: the shares that match the dealer's commitments, with their holder indices.
    pub by_ring_index: BTreeMap<RingIndex, Vec<(HolderIndex, Share)>>,
}

impl Shares {
    pub fn new(dealt: &Dealt, seal: &Seal, side: Option<Side>) -> Self {
        let counted = seal.counted();
        let opening = |secret: Secret| {
            let ring_indices = counted.indices_where(|&counted| secret.may_open(counted, side));
            Opening {
                released: BTreeSet::new(),
                by_ring_index: ring_indices.map(|ring_index| (ring_index, Vec::new())).collect(),
            }
        };
        let bindings = dealt.cohort.members.iter().map(|member| member.dealing.body.binding()).collect();
        Self { bindings, openings: Secret::ALL.map(opening) }
    }

    pub fn of(&self, secret: Secret) -> &Opening {
        &self.openings[secret as usize]
    }
}

impl Sealed {
    /// Whether every dealer has a threshold of good shares of this secret, where the seal opens it.
    pub fn has_enough(&self, secret: Secret) -> bool {
        let threshold = self.intake.dealt.holders.threshold as usize;
        self.shares.of(secret).by_ring_index.values().all(|shares| shares.len() >= threshold)
    }

    /// Whether this holder's shares of this secret could still make a difference.
    pub fn wants(&self, holder_index: HolderIndex, secret: Secret) -> bool {
        !self.shares.of(secret).released.contains(&holder_index) && !self.has_enough(secret)
    }

    /// Whether shares of this secret count if they are not locked. With noise a seed's do not, since a holder could then give
    /// those of one side only, and learn the side from what became of them.
    pub fn takes_unlocked(&self, secret: Secret) -> bool {
        self.side_key.is_none() || secret == Secret::MaskKey
    }

    /// Whether this holder has released all that the pass asks of it.
    pub fn has_answered(&self, holder_index: HolderIndex, pass: Pass) -> bool {
        let mut openings = pass.secrets(self.side()).map(|secret| self.shares.of(secret));
        openings.all(|opening| opening.by_ring_index.is_empty() || opening.released.contains(&holder_index))
    }

    /// Keeps the good shares of a release, and returns the charge against the holder if any was never dealt to it.
    pub fn take_shares(
        &mut self,
        holder: &Signed<Membership>,
        holder_index: HolderIndex,
        release: Released,
        checks: Checks,
    ) -> Result<Option<Conviction>, Refusal> {
        let dealt = &self.intake.dealt;
        require(checks.is_verified || release.is_signed_by(&holder.body.key), Refusal::BadSignature)?;
        let body = release.read().ok_or(Refusal::WrongContext)?;
        let expected = (dealt.context.study, dealt.context_digest, holder_index);
        require((body.study, body.context, body.holder_index) == expected, Refusal::WrongContext)?;
        require(body.shares.len() == dealt.cohort.members.len(), Refusal::Malformed)?;
        let (forged, first_forged) = match checks.shares {
            ShareCheck::Genuine => (Vec::new(), None),
            ShareCheck::Forged { ring_indices, first } => (ring_indices, Some(first)),
            _ => return Err(Refusal::Malformed),
        };
        let opening = &mut self.shares.openings[body.secret as usize];
        opening.released.insert(holder_index);
        for (&ring_index, good) in &mut opening.by_ring_index {
            let share =
                body.shares[ring_index].as_ref().filter(|_| forged.binary_search(&ring_index).is_err());
            good.extend(share.map(|share| (holder_index, share.clone())));
        }
        let first_dealer =
            forged.first().filter(|&&ring_index| dealt.cohort.members.get(ring_index).is_some());
        if let Some((&ring_index, delivery)) = first_dealer.zip(first_forged) {
            let wrong = WrongShare { release, exhibit: dealt.exhibit(ring_index, holder_index, delivery) };
            // One node made the check, and a bit may have flipped in it.
            if wrong.convicts(&holder.body) {
                let (round, offence) = (dealt.context.round, Offence::WrongShare(wrong.into()));
                return Ok(Some(Conviction { round, membership: holder.clone(), offence }));
            }
        }
        Ok(None)
    }
}
