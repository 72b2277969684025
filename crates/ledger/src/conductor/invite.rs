//! When the next round starts, and with whom.

use std::time::Duration;

use wardround_identity::{Digest, Name};

use super::Scene;
use crate::Decision;

/// A study's sites start up at about the same time, and the first round should not leave the last few out.
const GATHERING: Duration = Duration::from_secs(2);
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(30);

impl Scene<'_> {
    pub(super) fn invite(&mut self, seed: u64) -> Option<Decision> {
        if !self.study.wants_round()
            || self.awaits_answers()
            || self.pace.phase_age() < backoff(self.study.attempts.aborts)
        {
            return None;
        }
        let mut sites: Vec<_> = (self.ledger.roster.in_good_standing(self.sight.wall_clock))
            .map(|(name, site)| (name, (self.sight.online)(site.number)))
            .collect();
        self.keep_invitable(&mut sites);
        let online = sites.iter().filter(|(_, online)| *online).count();
        let wanted = sites.len().min(self.study.settings.invite as usize);
        let gathering =
            self.ledger.last_round == 0 && online < wanted && self.pace.steady_for(online) < GATHERING;
        if online < self.study.settings.quorum as usize || gathering {
            return None;
        }
        if let Some(same_again) = self.repeat_opened_set(&sites) {
            return Some(Decision::Invite(same_again));
        }
        // Offline sites fill the places that are left. Nobody waits for them, and one may be back in time.
        // Otherwise it goes by turns, so that a slow site is asked as often as a fast one.
        let last_invited = |name| self.ledger.roster.get(name).map(|site| site.turnout.last_invited);
        let draw =
            |name: &Name| Digest::of_value("wardround invitation v1", &(seed, self.ledger.last_round, name));
        sites.sort_by_cached_key(|&(name, online)| (!online, last_invited(name), draw(name)));
        Some(Decision::Invite(sites[..wanted].iter().map(|&(name, _)| name.clone()).collect()))
    }

    /// A set that was opened before isolates nobody when it is opened again, and in a small study it may be the only
    /// one that does not. So every other try after the retry rule has struck is with that very set.
    fn repeat_opened_set(&self, sites: &[(&Name, bool)]) -> Option<Vec<Name>> {
        let attempts = &self.study.attempts;
        let opened = attempts.opened.last().filter(|_| attempts.retry_rule_aborts % 2 == 1)?;
        let opened = opened - self.ledger.roster.convicted();
        let online = sites.iter().filter(|&&(name, online)| online && opened.contains(name)).count();
        let enough = online >= self.study.settings.quorum as usize;
        (enough && online == opened.len()).then(|| opened.into_iter().collect())
    }
}

/// Rounds that fail at once, as when every trainer is broken, must not fill the audit log.
fn backoff(aborts_in_a_row: u32) -> Duration {
    match aborts_in_a_row.checked_sub(2) {
        Some(doublings) => FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_BACKOFF),
        None => Duration::ZERO,
    }
}
