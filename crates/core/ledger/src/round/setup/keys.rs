//! Sites answer their invitation with fresh keys, and the committee is chosen from those that did.

use std::sync::Arc;

use wardround_identity::{Digest, Membership, Name, Signed};
use wardround_protocol::{Committee, Holder, Keys, Refusal};

use super::verified::body_of;
use super::{Holders, Setup};
use crate::Outcome;
use crate::outcome::require;

impl Setup {
    /// Whether these keys are worth an entry in the log. They are not if the log has them already.
    pub fn wants_keys(&self, site: &Name, keys: &Signed<Keys>) -> bool {
        self.keys.get(site).is_none_or(|before| before.keys != *keys)
    }

    /// `study` is the digest of the charter.
    pub fn take_keys(
        &mut self,
        sender: &Signed<Membership>,
        keys: Signed<Keys>,
        study: Digest,
    ) -> Result<Outcome, Refusal> {
        let site = &sender.body.name;
        require(keys.body.site == *site, Refusal::WrongSender)?;
        if let Some(before) = self.keys.get(site) {
            return require(before.keys == keys, Refusal::Duplicate).map(|()| Outcome::Done);
        }
        let body = body_of(&keys, &sender.body.key)?;
        require(body.study == study, Refusal::WrongContext)?;
        require(body.share_key.is_valid(), Refusal::Malformed)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_region_gets_its_share_of_the_seats() {
        let sites = [vec!['a'; 200], vec!['b'; 85], vec!['c'; 15]].concat();
        let seated = Vec::from_iter(evenly_spaced(&sites, 232));
        assert_eq!(
            ['a', 'b', 'c'].map(|region| seated.iter().filter(|&&&it| it == region).count()),
            [155, 66, 11]
        );
        assert!(evenly_spaced(&[1, 2, 3], 232).eq(&[1, 2, 3]));
    }
}
