//! Which holders can still release their shares.

use std::collections::BTreeSet;

use wardround_identity::{Name, Time};
use wardround_protocol::{Holder, WithdrawalCause};
use wardround_secagg::{HolderIndex, Secret};

use super::Round;
use crate::Roster;

impl Round {
    /// Whether every secret could still get a threshold of shares, if each holder that is able to answer does so.
    /// A holder that is only offline may come back, so it counts as able.
    pub(crate) fn may_get_enough_shares(&self, roster: &Roster, now: Time) -> bool {
        let Some(holders) = self.holders() else { return true };
        let holder_indices = holders.committee.holders.indexed();
        let able: BTreeSet<HolderIndex> = holder_indices
            .filter(|(_, holder)| self.can_answer(holder, roster, now))
            .map(|(holder_index, _)| holder_index)
            .collect();
        let threshold = holders.threshold as usize;
        let Some(sealed) = self.sealed() else { return able.len() >= threshold };
        Secret::ALL.into_iter().map(|secret| sealed.shares.of(secret)).all(|opening| {
            let to_come = able.difference(&opening.released).count();
            opening.fewest_shares().is_none_or(|so_far| so_far + to_come >= threshold)
        })
    }

    /// Whether this withdrawal is the first word that the site has lost its secrets.
    pub(crate) fn reports_lost_secrets(&self, site: &Name, cause: WithdrawalCause) -> bool {
        cause.erases_secrets() && !self.without_secrets.contains(site)
    }

    fn can_answer(&self, holder: &Holder, roster: &Roster, now: Time) -> bool {
        let member = &holder.membership.body;
        !self.without_secrets.contains(&member.name) && roster.check(member, now).is_ok()
    }
}
