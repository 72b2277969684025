//! Whom the open inquests keep out of the next round, and for how long it waits for them.

use std::time::Duration;

use wardround_identity::Name;

use super::Scene;

/// Without this wait, a site that answers at once with a false edge could spoil a second round.
const ANSWERS_GRACE: Duration = Duration::from_secs(5);
/// Any honest site beside an absent one gets a strike, so one means little.
const STRIKES_TO_REST: u32 = 2;

impl Scene<'_> {
    pub(super) fn awaits_answers(&self) -> bool {
        let is_online =
            |site| self.ledger.roster.get(site).is_some_and(|site| (self.sight.online)(site.number));
        self.ledger.inquests.newly_overdue(self.ledger.last_round).any(is_online)
            && !self.pace.has_dried_up(ANSWERS_GRACE)
    }

    /// Drops the suspended sites, and rests those that may be hiding behind absent neighbours: the most struck
    /// first, and only while half of the usual margin over the quorum is left. Each site comes with whether it is online.
    pub(super) fn keep_invitable(&self, sites: &mut Vec<(&Name, bool)>) {
        let suspended = self.ledger.suspended();
        sites.retain(|(site, _)| !suspended.contains(site));
        let strikes = self.ledger.inquests.strikes(|round| self.study.is_unexplained(round));
        let strikes_of = |site: &Name| strikes.get(site).copied().unwrap_or(0);
        let least = (self.study.settings.quorum + self.study.settings.invite).div_ceil(2) as usize;
        let mut spare = sites.iter().filter(|(_, online)| *online).count().saturating_sub(least);
        sites.sort_by_key(|&(site, _)| std::cmp::Reverse(strikes_of(site)));
        sites.retain(|&(site, online)| {
            let rests = strikes_of(site) >= STRIKES_TO_REST && (!online || spare > 0);
            spare -= usize::from(rests && online);
            !rests
        });
    }
}
