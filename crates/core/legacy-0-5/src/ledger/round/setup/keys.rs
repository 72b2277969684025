//! Sites answer their invitation with fresh keys, and the committee is chosen from those that did.

use std::sync::Arc;

use crate::protocol::{Committee, Holder, Keys, Refusal};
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
    pub fn form_committee(&mut self, round: u64, quorum: usize, seats: usize, colluders: u32) -> Outcome {
        if self.holders.is_some() || self.keys.len() < quorum {
            return Outcome::NoOp;
        }
        let committee = Committee { holders: choose_holders(round, seats, self.keys.values()).into() };
        let (digest, threshold) = (committee.digest(), committee.threshold(colluders));
        self.holders = Some(Holders { committee: Arc::new(committee), digest, threshold });
        Outcome::Done
    }
}

/// Chooses the holders. Each region gets seats in proportion to its sites, so an outage of whole regions silences no
/// greater share of the holders than of the sites.
fn choose_holders<'a>(round: u64, seats: usize, candidates: impl Iterator<Item = &'a Holder>) -> Vec<Holder> {
    let mut shuffled: Vec<_> = candidates.collect();
    shuffled
        .sort_by_cached_key(|holder| Digest::of_value("wardround seat v1", &(round, &holder.keys.body.site)));
    // The sort is stable, so each region's sites stay shuffled.
    shuffled.sort_by_key(|holder| &holder.membership.body.region);
    let mut holders = Vec::from_iter(evenly_spaced(&shuffled, seats).copied().cloned());
    holders.sort_by(|a, b| a.keys.body.site.cmp(&b.keys.body.site));
    holders
}

fn evenly_spaced<T>(list: &[T], most: usize) -> impl Iterator<Item = &T> {
    let count = most.min(list.len());
    (0..count).map(move |index| &list[index * list.len() / count])
}
