//! Phase 2: check the committee, and deal to it.
//!
//! A site deals to one committee only. A second could be made to release the secret that the first keeps back.

use wardround_identity::{Digest, PublicKey, Signed};
use wardround_planted::{Bug, is_planted};
use wardround_proofs::NoisePledge;
use wardround_protocol::{Committee, Deal, Dealing, Holder, SiteMessage, Stage, UpdateId, binding};
use wardround_secagg::{ByHolderIndex, HolderIndex, LEAST_HOLDERS, MAX_HOLDERS};

use crate::Misbehaviour;
use crate::invitation::Invited;
use crate::memory::only;
use crate::misbehaviour::{SitOut, require};
use crate::peers::{Peers, distinct};
use crate::round::{Round, Turn};

/// A committee of enough distinct, real sites, which all signed their keys for this round.
pub(crate) struct CheckedCommittee {
    digest: Digest,
    threshold: u32,
    /// Identity keys, by holder index.
    signers: ByHolderIndex<PublicKey>,
    own_holder_index: Option<HolderIndex>,
}

impl Round {
    pub fn committee(&mut self, turn: &mut Turn, committee: &Committee) -> Result<(), SitOut> {
        let digest = committee.digest();
        if turn.write_ahead.committee.is_none() && !is_planted(Bug::StaleSecrets) {
            turn.write_ahead.secrets.bind_to_committee(digest.as_bytes());
        }
        require(only(&mut turn.write_ahead.committee, &digest), Misbehaviour::SecondCommittee)?;
        if self.committee.is_some() {
            return Ok(());
        }
        let checked = CheckedCommittee {
            digest,
            signers: check(committee, &self.invited, turn.peers)?,
            threshold: committee.threshold(self.invited.charter().colluders),
            own_holder_index: committee.holder_index_of(&turn.me.name),
        };
        let is_own = |holder: &Holder| {
            turn.me.is(&holder.membership.body)
                && holder.keys.body.share_key == turn.write_ahead.secrets.share_key()
        };
        if checked.own_holder_index.is_some_and(|holder_index| !is_own(&committee.holders[holder_index])) {
            return Err(SitOut::KeysLost);
        }
        (self.committee, self.undealt) = (Some(checked), Some(committee.clone()));
        Ok(self.deal_if_ready(turn)?)
    }

    /// With differential privacy the dealing pledges the site's noise, so it waits until that is committed to.
    pub fn deal_if_ready(&mut self, turn: &mut Turn) -> Result<(), Misbehaviour> {
        let noise = turn.noise.pledge();
        if turn.stage > Stage::Deal || turn.write_ahead.contribution.is_some() {
            self.undealt = None;
        } else if self.invited.charter().privacy.is_some() == noise.is_some()
            && let Some(update) = turn.training.update_id()
            && let Some(committee) = self.undealt.take()
        {
            let deal = self.deal(turn, &committee, noise, update)?;
            self.has_pledged = noise.is_some();
            turn.send(SiteMessage::Deal(deal));
        }
        Ok(())
    }

    fn deal(
        &self,
        turn: &Turn,
        committee: &Committee,
        noise: Option<NoisePledge>,
        update: UpdateId,
    ) -> Result<Deal, Misbehaviour> {
        let checked = self.checked_committee()?;
        let (study, round, site) = (self.invited.study(), self.number(), turn.me.name.clone());
        let signer = turn.me.key.public();
        let binding = binding(&study, round, &checked.digest, &site, &signer);
        let secrets = &turn.write_ahead.secrets;
        let (terms, encrypted_shares) = secrets
            .deal(binding.as_bytes(), &committee.share_keys(), checked.threshold)
            .map_err(|_| Misbehaviour::UnusableCommittee)?;
        let (mask_key, weight) = (secrets.mask_key(), turn.write_ahead.weight);
        let (committee, possession) = (checked.digest, secrets.prove_mask_key(binding.as_bytes()));
        let dealing = Dealing {
            study,
            round,
            site,
            signer,
            committee,
            mask_key,
            possession,
            weight,
            noise,
            terms,
            update,
        };
        Ok(Deal { dealing: turn.me.key.sign(dealing), encrypted_shares })
    }
}

impl CheckedCommittee {
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn threshold(&self) -> u32 {
        self.threshold
    }

    pub fn signer(&self, holder_index: HolderIndex) -> Option<&PublicKey> {
        self.signers.get(holder_index)
    }

    pub fn own_holder_index(&self) -> Option<HolderIndex> {
        self.own_holder_index
    }
}

/// Returns the holders' identity keys.
fn check(
    committee: &Committee,
    invited: &Invited,
    peers: &mut Peers,
) -> Result<ByHolderIndex<PublicKey>, Misbehaviour> {
    let holders = committee.holders.as_slice();
    let (size, least, most) = (holders.len(), invited.invitation().quorum.min(LEAST_HOLDERS), MAX_HOLDERS);
    require(
        (least as usize..=most as usize).contains(&size),
        Misbehaviour::CommitteeSize { size, least, most },
    )?;
    distinct(holders.iter().map(|holder| &holder.membership))?;
    require(holders.is_sorted_by_key(|holder| &holder.keys.body.site), Misbehaviour::UnsortedCommittee)?;
    let signers = holders.iter().map(|holder| peers.key_of(&holder.keys.body.site, &holder.membership));
    let signers = signers.collect::<Result<Vec<_>, _>>()?;
    let here = (invited.study(), invited.invitation().round);
    let for_another_round =
        holders.iter().position(|holder| (holder.keys.body.study, holder.keys.body.round) != here);
    let signed_keys = Vec::from_iter(holders.iter().map(|holder| &holder.keys).zip(&signers));
    match for_another_round.or_else(|| Signed::first_forged(&signed_keys)) {
        Some(index) => Err(Misbehaviour::ForgedKeys { site: holders[index].keys.body.site.clone() }),
        None => Ok(signers.into()),
    }
}
