//! Sites answer their invitation with fresh keys, and the committee is chosen from those that did.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::protocol::{Committee, Holder, Keys, Refusal};
use crate::secagg::MAX_HOLDERS;
use wardround_identity::{Digest, Membership, Signed};

use super::verified::body_of;
use super::{Holders, Setup};
use crate::ledger::Outcome;
use crate::ledger::outcome::require;

impl Setup {
    /// `study` is the digest of the charter.
    pub fn take_keys(
        &mut self,
        sender: &Signed<Membership>,
        keys: Signed<Keys>,
        study: Digest,
        is_verified: bool,
    ) -> Result<Outcome, Refusal> {
        let site = &sender.body.name;
        require(keys.body.site == *site, Refusal::WrongSender)?;
        if let Some(before) = self.keys.get(site) {
            return require(before.keys == keys, Refusal::Duplicate).map(|()| Outcome::Done);
        }
        let body = body_of(&keys, &sender.body.key, is_verified)?;
        require(body.study == study, Refusal::WrongContext)?;
        require(is_verified || body.share_key.is_valid(), Refusal::Malformed)?;
        self.keys.insert(site.clone(), Holder { membership: sender.clone(), keys });
        Ok(Outcome::Done)
    }

    /// Chooses the holders among the sites that have sent keys, if those are a quorum.
    pub fn form_committee(&mut self, round: u64, quorum: usize, colluders: u32) -> Outcome {
        if self.holders.is_some() || self.keys.len() < quorum {
            return Outcome::NoOp;
        }
        let committee = Committee { holders: choose_holders(round, self.keys.values()).into() };
        let (digest, threshold) = (committee.digest(), committee.threshold(colluders));
        self.holders = Some(Holders { committee: Arc::new(committee), digest, threshold });
        Outcome::Done
    }
}

/// Chooses the holders. It takes from each region in turn, so that one region's outage silences as few holders as it can.
fn choose_holders<'a>(round: u64, candidates: impl Iterator<Item = &'a Holder>) -> Vec<Holder> {
    let mut shuffled: Vec<_> = candidates.collect();
    shuffled
        .sort_by_cached_key(|holder| Digest::of_value("wardround seat v1", &(round, &holder.keys.body.site)));
    let mut taken = BTreeMap::new();
    let mut turn_of = |holder: &'a Holder| {
        let turn = taken.entry(&holder.membership.body.region).or_insert(0u32);
        *turn += 1;
        *turn
    };
    let mut turns: Vec<_> = shuffled.into_iter().map(|holder| (turn_of(holder), holder)).collect();
    turns.sort_by_key(|&(turn, _)| turn);
    let mut holders: Vec<_> =
        turns.into_iter().take(MAX_HOLDERS as usize).map(|(_, holder)| holder.clone()).collect();
    holders.sort_by(|a, b| a.keys.body.site.cmp(&b.keys.body.site));
    holders
}
