//! The cap on weights, which a study lowers so that it can count very unequal sites.
//!
//! A sum whose weights are [lopsided](is_lopsided) is nearly one site's update. The study then lowers its cap to the
//! third heaviest of those weights, so that three sites weigh the same. A gentler cap would leave the heaviest site with
//! almost nine tenths of the sum.
//!
//! The cap rises again once the sites that balance the heaviest are back, unless the change itself would show a site.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::plan::is_lopsided;
use crate::secagg::retry::{OpenedUpdates, UpdateSums, Updates};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement};

use crate::protocol::{Charter, Risk};

/// The root's permission to lower a study's cap further than its charter allows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CapPermit {
    /// The digest of the study's charter.
    pub study: Digest,
    pub least_weight_cap: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum CapObstacle {
    /// The charter is from a release that never lowered the cap.
    Unsigned,
    BelowLeast {
        least_weight_cap: u32,
    },
    /// These sites are in a sum that was opened on this version. A second sum under another cap would differ from it by
    /// the heaviest sites' updates. Only operators and auditors are told the sites.
    SumOpened {
        version: u64,
        sites: Vec<Name>,
    },
}

/// What a site that declared this weight counts for in a sum.
pub fn capped(weight: u32, cap: Option<u32>) -> u32 {
    cap.map_or(weight, |cap| weight.min(cap))
}

/// The three sites whose weights decide a lower cap.
pub fn heaviest_three(weights: &BTreeMap<Name, u32>) -> Vec<&Name> {
    let mut sites = Vec::from_iter(weights.keys());
    sites.sort_by_key(|&site| Reverse(weights[site]));
    sites.truncate(3);
    sites
}

impl Charter {
    /// Whether sums with lopsided weights stay closed. A study that does not train has no update to show.
    pub fn forbids_lopsided_sums(&self) -> bool {
        self.trains() && !self.accepts(Risk::DominantSite)
    }

    /// Whether the sum of sites that declared these weights must stay closed under this `cap`.
    pub fn is_lopsided(&self, cap: Option<u32>, weights: impl IntoIterator<Item = u32>) -> bool {
        self.forbids_lopsided_sums() && is_lopsided(weights.into_iter().map(|weight| capped(weight, cap)))
    }

    /// The lower cap that these declared weights call for, or `None` if their sum may be opened under the present `cap`.
    /// It is also `None` for fewer than three sites with any weight, which no cap can help.
    pub fn needed_cap(&self, cap: Option<u32>, weights: impl IntoIterator<Item = u32>) -> Option<u32> {
        let mut weights = Vec::from_iter(weights.into_iter().map(|weight| capped(weight, cap)));
        weights.sort_unstable();
        let third_heaviest = *weights.iter().nth_back(2).filter(|&&weight| weight > 0)?;
        (self.forbids_lopsided_sums() && is_lopsided(weights)).then_some(third_heaviest)
    }

    /// The same for the weights that are left at worst beside idle sites. Nobody can name an idle site to have it mended. So
    /// if the root has not signed for the needed cap, the least one that it has signed for is taken, provided that it is enough.
    pub fn cap_beside_idle_sites(
        &self,
        cap: Option<u32>,
        weights: &[u32],
        permit: Option<&CapPermit>,
    ) -> Option<u32> {
        let needed = self.needed_cap(cap, weights.iter().copied())?;
        Some(match self.check_cap(needed, permit) {
            Err(CapObstacle::BelowLeast { least_weight_cap: least })
                if !self.is_lopsided(Some(least), weights.iter().copied()) =>
            {
                least
            }
            _ => needed,
        })
    }

    /// The weights that call for a lower cap, among those of sites whose sum had to stay closed. They are all of them if
    /// those are lopsided. Otherwise some did not move, which at worst were the next after the heaviest.
    pub fn lopsided_among(
        &self,
        cap: Option<u32>,
        weights: BTreeMap<Name, u32>,
    ) -> Option<BTreeMap<Name, u32>> {
        let mut sites = Vec::from_iter(weights);
        sites.sort_by_key(|&(_, weight)| weight);
        while self.needed_cap(cap, sites.iter().map(|&(_, weight)| weight)).is_none() {
            sites.remove(sites.len().checked_sub(2)?);
        }
        Some(sites.into_iter().collect())
    }

    /// Whether the cap may rise to the one that a cohort with these declared weights needs, if so many of them are `idle`.
    ///
    /// A site's update changes little from one version to the next. So the cohort's sums under the two caps must pass the
    /// retry rule, as if they were on one model.
    pub fn may_raise_cap(&self, cap: u32, weights: &[u32], idle: u32) -> bool {
        let higher = self.needed_cap(None, weights.iter().copied());
        higher.is_none_or(|higher| higher > cap)
            && weights.iter().any(|&weight| weight > cap)
            && is_balanced(higher, weights, idle)
            && !shows_a_site(Some(cap), higher, weights, idle)
    }

    /// Whether sites with these declared weights could be counted under the cap that the last version had `then`, and
    /// counting them under the one that the study has `now` would show one of them.
    pub fn should_keep_cap(&self, then: Option<u32>, now: Option<u32>, weights: &[u32], idle: u32) -> bool {
        then != now && is_balanced(then, weights, idle) && shows_a_site(then, now, weights, idle)
    }

    /// Whether the `next` sum is the first that allows an `earlier` cap again, where no later one could leave the `low` cap.
    /// Each sum is given as its declared weights and its number of idle sites.
    pub fn should_return_to_cap(
        &self,
        earlier: Option<u32>,
        low: u32,
        last: (&[u32], u32),
        next: (&[u32], u32),
    ) -> bool {
        let is_due = |(weights, idle): (&[u32], u32)| {
            weights.iter().any(|&weight| capped(weight, earlier) > low)
                && is_balanced(earlier, weights, idle)
                && (self.keeps_its_sites() || shows_a_site(Some(low), earlier, weights, idle))
        };
        is_due(next) && !is_due(last)
    }

    /// Checks that the root has signed for a cap this low, in the charter or in a permit that the caller has verified.
    pub fn check_cap(&self, cap: u32, permit: Option<&CapPermit>) -> Result<(), CapObstacle> {
        let signed = self.least_weight_cap.into_iter().chain(permit.map(|permit| permit.least_weight_cap));
        match signed.min() {
            None => Err(CapObstacle::Unsigned),
            Some(least_weight_cap) if cap < least_weight_cap => {
                Err(CapObstacle::BelowLeast { least_weight_cap })
            }
            Some(_) => Ok(()),
        }
    }
}

/// Whether a sum with these declared weights may be opened under this cap, whichever of its sites are the `idle` ones.
fn is_balanced(cap: Option<u32>, weights: &[u32], idle: u32) -> bool {
    let mut movers = Vec::from_iter(weights.iter().map(|&weight| capped(weight, cap)));
    movers.sort_unstable();
    // At worst the idle sites are the next after the heaviest.
    let heaviest = movers.pop();
    movers.truncate(movers.len().saturating_sub(idle as usize));
    !is_lopsided(movers.into_iter().chain(heaviest))
}

/// Whether the same sites' sums under two caps could be combined into little more than one site's update.
fn shows_a_site(one: Option<u32>, other: Option<u32>, weights: &[u32], idle: u32) -> bool {
    let under =
        |cap| Updates::new((0u32..).zip(weights.iter().map(|&it| capped(it, cap))).collect(), Some(idle));
    UpdateSums::new([OpenedUpdates::Known(under(one))], false).expose_a_site(&under(other), &BTreeSet::new())
}

impl Statement for CapPermit {
    const DOMAIN: &'static str = "wardround cap permit v1";
}
