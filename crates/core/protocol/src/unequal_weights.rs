//! Finds the sites that a study can never count, because every sum with one of them would show a site's update.

use std::cmp::Reverse;
use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_secagg::encoding::outweighs;

use crate::{Charter, Settings};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnequalWeights {
    /// Whether no site at all can be counted. The study then starts no round.
    pub waits: bool,
    /// The sites that cannot be counted, the heaviest first. Only operators and auditors are told.
    pub sites: Vec<Name>,
    /// A cap on the weights with which every site could be counted. It is a site's weight, so it is told only to them too.
    pub max_samples: Option<u32>,
}

impl UnequalWeights {
    /// Judges sites with these numbers of samples. A study that does not train has no update to show.
    pub fn in_study(
        charter: &Charter,
        settings: &Settings,
        samples: impl IntoIterator<Item = (Name, u64)>,
    ) -> Option<Self> {
        let weights = samples.into_iter().map(|(site, samples)| (site, charter.weight_of(samples)));
        Self::find(weights, settings.quorum, settings.invite).filter(|_| charter.trains())
    }

    /// Judges these sites' weights for rounds that count from `quorum` to `invite` sites. It is `None` if each site can be
    /// counted, or if they are too few for a round anyway.
    fn find(sites: impl IntoIterator<Item = (Name, u32)>, quorum: u32, invite: u32) -> Option<Self> {
        let mut sites = Vec::from_iter(sites);
        let (quorum, invite) = (quorum.max(3) as usize, invite.max(3) as usize);
        sites.sort_by_key(|&(_, weight)| Reverse(weight));
        let kept_out_at = |cap: u32| {
            let weights = Vec::from_iter(sites.iter().map(|&(_, weight)| u64::from(weight.min(cap))));
            kept_out(&weights, quorum, invite)
        };
        let kept_out = kept_out_at(u32::MAX);
        if sites.len() < quorum || kept_out.is_empty() {
            return None;
        }
        // The highest cap that passes the rule would leave one site with nearly nine tenths of each sum. So this is at
        // most the third heaviest weight. The lightest always works, since it makes all sites equal.
        let caps = &sites[2..];
        let (_, cap) =
            caps[caps.partition_point(|&(_, cap)| !kept_out_at(cap).is_empty()).min(caps.len() - 1)];
        Some(Self {
            waits: kept_out.len() == sites.len(),
            sites: kept_out.into_iter().map(|index| sites[index].0.clone()).collect(),
            max_samples: Some(cap),
        })
    }
}

impl fmt::Display for UnequalWeights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.sites.iter().map(Name::as_str));
        f.write_str("The sites' weights are so unequal that ")?;
        match (self.waits, &names[..]) {
            (true, []) => f.write_str("no version can be saved")?,
            (true, [heaviest, ..]) => write!(f, "no version can be saved ({heaviest} is the heaviest)")?,
            (false, []) => f.write_str("some can never be counted")?,
            (false, names) => write!(f, "{} can never be counted", names.join(", "))?,
        }
        f.write_str(", because the sum would show one site's update. ")?;
        match self.max_samples {
            Some(cap) => write!(f, "A study with max_samples = {cap} could count every site."),
            None => f.write_str("An operator can see which max_samples would count every site."),
        }
    }
}

/// The indexes of the sites that are in no set of `quorum` to `invite` sites whose sum may be opened. The `weights` are in
/// falling order.
fn kept_out(weights: &[u64], quorum: usize, invite: usize) -> Vec<usize> {
    let mut total_before = vec![0];
    for (index, weight) in weights.iter().enumerate() {
        total_before.push(total_before[index] + weight);
    }
    let (mut kept_out, mut countable_before) = (Vec::new(), 0);
    for (index, &heaviest) in weights.iter().enumerate() {
        // The best set in which this site is the heaviest has the next ones, up to `end`.
        let end = weights.len().min(index + invite);
        if end - index >= quorum {
            // Its last place can go to any site that is heavy enough to balance it.
            let others = total_before[end - 1] - total_before[index + 2];
            let fit = weights[end - 1..].partition_point(|last| !outweighs(heaviest, others + last));
            if fit > 0 {
                countable_before = countable_before.max(end - 1 + fit);
            }
        }
        if index >= countable_before {
            kept_out.push(index);
        }
    }
    kept_out
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use wardround_secagg::encoding::is_lopsided;

    use super::*;

    fn name(site: usize) -> Name {
        format!("s{site}").parse().unwrap()
    }

    fn find(weights: &[u32], quorum: u32, invite: u32) -> Option<UnequalWeights> {
        UnequalWeights::find((0..).map(name).zip(weights.iter().copied()), quorum, invite)
    }

    #[test]
    fn the_cap_is_the_third_heaviest_weight_unless_small_rounds_need_a_lower_one() {
        let found = |site, cap| {
            Some(UnequalWeights { waits: false, sites: vec![name(site)], max_samples: Some(cap) })
        };
        assert_eq!(find(&[400, 18_000, 4000, 800, 600], 4, 5), found(1, 800));
        assert_eq!(find(&[5000, 5000, 5000, 10], 3, 3), found(3, 10));
        assert_eq!(find(&[5000, 5000, 5000, 10], 3, 4), None);
        assert_eq!(find(&[5000, 10], 3, 4), None);
    }

    #[test]
    fn it_agrees_with_trying_every_set_and_its_cap_always_works() {
        const WEIGHTS: [u32; 6] = [1, 2, 9, 18, 27, 250];
        for draw in 0..6usize.pow(5) {
            let weights = Vec::from_iter((0..5).map(|site| WEIGHTS[draw / 6usize.pow(site) % 6]));
            for (quorum, invite) in [(3, 3), (3, 4), (3, 9), (4, 4), (4, 5), (5, 5)] {
                let members = |set: u32| (0..5).filter(move |site| set >> site & 1 == 1);
                let sets = (0..32u32).filter(|set| (quorum..=invite).contains(&set.count_ones()));
                let safe = sets.filter(|&set| !is_lopsided(members(set).map(|site| weights[site])));
                let kept_out = BTreeSet::from_iter(members(!safe.fold(0, |all, set| all | set)).map(name));
                let Some(found) = find(&weights, quorum, invite) else {
                    assert!(kept_out.is_empty(), "{weights:?}, {quorum} of {invite}");
                    continue;
                };
                assert_eq!((found.waits, BTreeSet::from_iter(found.sites)), (kept_out.len() == 5, kept_out));
                let capped = Vec::from_iter(weights.iter().map(|&it| it.min(found.max_samples.unwrap())));
                assert_eq!(find(&capped, quorum, invite), None);
            }
        }
    }
}
