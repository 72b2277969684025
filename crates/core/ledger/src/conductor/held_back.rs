//! Whom the leader leaves out after `--validate` has held a version back. [`crate::held_back`] explains the rule.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use wardround_identity::Name;
use wardround_protocol::AbortReason;

use super::Scene;

impl<'a> Scene<'a> {
    /// Takes half of the implicated sites out of `sites`, but keeps half of the usual margin over the quorum. Each site
    /// comes with whether it is online. Returns the online ones that it took.
    pub(super) fn rest_implicated(&self, sites: &mut Vec<(&'a Name, bool)>, seed: u64) -> Vec<&'a Name> {
        let implicated: BTreeSet<&Name> = self.study.implicated().collect();
        let online = || sites.iter().filter(|(_, online)| *online).map(|&(name, _)| name);
        let spare = online().count().saturating_sub(self.half_margin());
        let mut resting: Vec<&Name> = online().filter(|name| implicated.contains(name)).collect();
        resting.sort_by_cached_key(|name| Reverse(self.turn(name, seed)));
        resting.truncate(resting.len().div_ceil(2).min(spare));
        // One that is offline would be invited to fill a place, and could return in time to spoil the round.
        sites.retain(
            |(name, online)| if *online { !resting.contains(name) } else { !implicated.contains(name) },
        );
        resting
    }

    /// For the round right after a held-back sum, if the retry rule forbids the `chosen` sites, as it does when fewer
    /// than three rest: the allowed set that holds the fewest implicated sites.
    ///
    /// The rule allows only a few different sums on one model, so each must clear as many sites as it can. The set has
    /// no site to spare, so if its round fails for another reason, the next one invites as usual.
    pub(super) fn least_implicated_retry(
        &self,
        chosen: Vec<&'a Name>,
        resting: Vec<&'a Name>,
    ) -> Option<BTreeSet<&'a Name>> {
        let follows_held_back = self.study.attempts.last_abort == Some(AbortReason::HeldBack);
        if !follows_held_back || self.rule.allows(chosen.iter().copied()) {
            return None;
        }
        let implicated: BTreeSet<&Name> = self.study.implicated().collect();
        let mut sites = [chosen, resting].concat();
        sites.sort_by_key(|site| implicated.contains(site));
        self.study.allowed_sets(&self.rule, sites).min_by_key(|set| set.intersection(&implicated).count())
    }
}
