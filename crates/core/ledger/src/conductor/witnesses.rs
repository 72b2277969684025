//! Whom the open inquests keep out of the next round, and for how long it waits for them.

use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::AbortReason::{RetryRule, TooFewDeals, TooFewKeys, TooFewUploads, WindowRule};
use wardround_protocol::Settings;

use super::Scene;

/// Without this wait, a site that answers at once with a false edge could spoil a second round.
const ANSWERS_GRACE: Duration = Duration::from_secs(5);
/// Any honest site beside an absent one gets a strike, so one means little.
const STRIKES_TO_REST: u32 = 2;

impl Scene<'_> {
    pub(super) fn awaits_answers(&self) -> bool {
        let is_online = |site| self.roster.get(site).is_some_and(|site| (self.sight.online)(site.number));
        self.study.inquests.newly_overdue(self.study.last_round).any(is_online)
            && !self.pace.has_dried_up(self.answers_grace())
    }

    /// On slow machines the first proofs come late, and a round without all who owe one would be short of sites.
    fn answers_grace(&self) -> Duration {
        let suspended = self.study.suspended();
        let free = (self.roster.in_good_standing(self.sight.wall_clock))
            .filter(|(name, site)| (self.sight.online)(site.number) && !suspended.contains(name));
        if free.count() < self.half_margin() { self.patience() } else { ANSWERS_GRACE }
    }

    /// The quorum, and half of the sites that are usually invited beyond it.
    pub(super) fn half_margin(&self) -> usize {
        (self.study.settings.quorum + self.study.settings.invite).div_ceil(2) as usize
    }

    /// Drops the suspended sites, and rests those that may be hiding behind absent neighbours: the most struck
    /// first, and only while half of the usual margin over the quorum is left. Each site comes with whether it is online.
    pub(super) fn keep_invitable(&self, sites: &mut Vec<(&Name, bool)>) {
        self.drop_suspended(sites);
        let strikes = self.study.inquests.strikes(|round| self.study.is_unexplained(round));
        let strikes_of = |site: &Name| strikes.get(site).copied().unwrap_or(0);
        let mut spare = sites.iter().filter(|(_, online)| *online).count().saturating_sub(self.half_margin());
        sites.sort_by_key(|&(site, _)| std::cmp::Reverse(strikes_of(site)));
        sites.retain(|&(site, online)| {
            let rests = strikes_of(site) >= STRIKES_TO_REST && (!online || spare > 0);
            spare -= usize::from(rests && online);
            !rests
        });
    }

    /// A site that has lost its state can never answer, and honest updates or mere chance can open an inquest. So once
    /// the study has stood still for want of such sites, it takes back as few of them as it needs.
    fn drop_suspended(&self, sites: &mut Vec<(&Name, bool)>) {
        let (suspended, suspects) = (self.study.suspended(), self.study.suspects());
        let free = sites.iter().filter(|&&(site, online)| online && !suspended.contains(site)).count();
        let mut needed = self.sites_needed().saturating_sub(free);
        sites.retain(|&(site, online)| {
            let is_excused = suspended.contains(site) && online && needed > 0 && !suspects.contains(site);
            needed -= usize::from(is_excused);
            is_excused || !suspended.contains(site)
        });
    }

    /// None until the study has stood still. A bare quorum never gets through a round in which sites drop out, so a
    /// second such failure calls for half of the usual margin, and a third for all of it.
    fn sites_needed(&self) -> usize {
        let (Settings { quorum, invite, .. }, attempts) = (&self.study.settings, &self.study.attempts);
        let lacked_sites = matches!(
            attempts.last_abort,
            Some(TooFewKeys | TooFewDeals | TooFewUploads | WindowRule | RetryRule)
        );
        match attempts.aborts {
            2 if lacked_sites => self.half_margin(),
            3.. if lacked_sites => *invite as usize,
            _ if self.pace.wanted_for() > self.patience() => *quorum as usize,
            _ => 0,
        }
    }
}
