//! Phase 3, for a holder: check the whole cohort, on behalf of the members who see only their neighbours.
//!
//! The holder's later phases are in [`seal`] and [`release`].

mod release;
mod seal;

use std::sync::Arc;

use wardround_protocol::{
    Cohort, Complaint, Confirmation, Context, Holding, LockedRelease, Member, Release, SiteMessage,
};
use wardround_secagg::{ByRingIndex, Delivery, HolderIndex, ListIndex, RingIndex, Secret, Share, Side};

use self::release::Endorsed;
pub(super) use self::seal::CheckedSeal;
use crate::misbehaviour::{SitOut, require};
use crate::peers::{check_members, distinct};
use crate::round::{Round, Turn};
use crate::{Effect, Misbehaviour};

/// A cohort of distinct, real sites that all dealt to this committee, with what they dealt to this holder index.
pub(crate) struct CheckedCohort {
    context: Context,
    cohort: Arc<Cohort>,
    holder_index: HolderIndex,
    /// The shares from each dealer, by ring index. They are `None` where the ciphertext did not open.
    shares: ByRingIndex<Option<[Share; 3]>>,
}

impl Round {
    pub fn holding(&mut self, turn: &mut Turn, holding: Holding) -> Result<(), SitOut> {
        let holder_index = self.checked_committee()?.own_holder_index().ok_or(Misbehaviour::NotAHolder)?;
        let Holding { context, cohort, encrypted_shares } = &holding;
        self.adopt(turn, context)?;
        let size = context.ring.size() as usize;
        let matches = cohort.members.len() == size
            && encrypted_shares.len() == size
            && cohort.tree().root() == context.cohort;
        require(matches, Misbehaviour::WrongCohort)?;
        distinct(cohort.members.iter().map(|member| &member.membership))?;
        check_members(turn.peers, context, &cohort.members)?;
        require(cohort.weights() == context.weights, Misbehaviour::WrongWeights)?;
        require(Cohort::arrange(cohort.members.to_vec()) == **cohort, Misbehaviour::ChosenOrder)?;
        let shares = unpack(turn, &holding, holder_index)?;
        self.cohort =
            Some(CheckedCohort { context: holding.context, cohort: holding.cohort, holder_index, shares });
        Ok(())
    }
}

impl CheckedCohort {
    pub fn context(&self) -> &Context {
        &self.context
    }

    /// The cohort's members, by ring index.
    pub fn members(&self) -> &[Member] {
        &self.cohort.members
    }

    /// The shares of the counted sites' report seeds. These are the only ones that need no endorsement.
    /// With noise those seeds mask an update, so there are none.
    pub fn report_seeds(&self, seal: &CheckedSeal) -> Release {
        self.release(seal, Secret::ReportSeed, |counted| counted && seal.side().is_none())
    }

    /// The shares of the absent sites' mask keys.
    pub fn mask_keys(&self, endorsed: &Endorsed) -> Release {
        self.release(endorsed.seal(), Secret::MaskKey, |counted| !counted)
    }

    /// The signed shares of the seeds that mask the counted sites' updates.
    pub fn update_seeds(&self, endorsed: &Endorsed, turn: &Turn) -> Result<SiteMessage, Misbehaviour> {
        let (seal, key) = (endorsed.seal(), &turn.me.key);
        let Some(side) = seal.side() else {
            return Ok(SiteMessage::Release(
                key.sign(self.release(seal, Secret::SelfSeed, |counted| counted)),
            ));
        };
        let Confirmation { study, round, context, .. } = *seal.confirmation();
        let (ephemeral_key, pads) =
            turn.write_ahead.secrets.side_pads(context.as_bytes(), &side).ok_or(Misbehaviour::SealSide)?;
        let lock = |dealer, shares: &[Share; 3]| {
            Side::BOTH
                .map(|it| pads[it as usize].apply(dealer, &shares[Secret::of_updates(Some(it)) as usize]))
        };
        let shares = (self.shares.indexed().zip(seal.counted()))
            .map(|((dealer, shares), &counted)| Some(lock(dealer, shares.as_ref().filter(|_| counted)?)))
            .collect();
        let holder_index = self.holder_index;
        let release = LockedRelease { study, round, context, holder_index, side, ephemeral_key, shares };
        Ok(SiteMessage::LockedRelease(key.sign(release)))
    }

    fn release(&self, seal: &CheckedSeal, secret: Secret, opens: impl Fn(bool) -> bool) -> Release {
        let pick = |(shares, &counted): (&Option<[Share; 3]>, _)| {
            shares.as_ref().filter(|_| opens(counted)).map(|shares| shares[secret as usize].clone())
        };
        let Confirmation { study, round, context, .. } = *seal.confirmation();
        let shares = self.shares.iter().zip(seal.counted()).map(pick).collect();
        Release { study, round, context, holder_index: self.holder_index, secret, shares }
    }
}

/// Opens every ciphertext now, while others train: the release is then quick, and a bad dealer is named early.
fn unpack(
    turn: &mut Turn,
    holding: &Holding,
    holder_index: HolderIndex,
) -> Result<ByRingIndex<Option<[Share; 3]>>, Misbehaviour> {
    let dealt = || holding.cohort.members.iter().zip(&holding.encrypted_shares);
    let (secrets, round, context) =
        (&turn.write_ahead.secrets, holding.context.round, holding.context.digest());
    // A share from any other ciphertext could be shown as a wrong one, and a complaint of it would open the true one.
    let key = secrets.share_key();
    if let Some((member, _)) =
        dealt().find(|(member, it)| !member.dealing.body.terms.delivers(holder_index, &key, it))
    {
        return Err(Misbehaviour::ForgedShares { site: member.site().clone() });
    }
    let unpack = |(ring_index, (member, delivery)): (RingIndex, (&Member, &Delivery))| {
        let (binding, terms) = (member.dealing.body.binding(), &member.dealing.body.terms);
        let shares = secrets.unpack(binding.as_bytes(), terms, holder_index, &delivery.ciphertext).ok();
        if shares.is_none() {
            let disclosure = secrets.complain(binding.as_bytes(), terms);
            let complaint = turn.me.key.sign(Complaint {
                study: holding.context.study,
                round,
                context,
                holder_index,
                ring_index,
                disclosure,
            });
            turn.effects.push(Effect::Send(SiteMessage::Complain(complaint)));
        }
        shares
    };
    Ok(RingIndex::all().zip(dealt()).map(unpack).collect())
}
