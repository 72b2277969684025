//! When the next round starts, and with whom.

use std::time::Duration;

use wardround_identity::{Digest, Name};

use super::Scene;
use crate::Decision;

/// A study's sites start up at about the same time, and the first round should not leave the last few out.
const GATHERING: Duration = Duration::from_secs(2);
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(30);

impl<'a> Scene<'a> {
    pub(super) fn invite(&mut self, seed: u64) -> Option<Decision> {
        if !self.study.wants_round() {
            self.pace.hold_back();
            return None;
        }
        if self.awaits_answers() || self.pace.phase_age() < backoff(self.study.attempts.aborts) {
            return None;
        }
        if let Some(start) = self.study.misdated_wait(self.sight.wall_clock) {
            return Some(Decision::RestartDeadline(start));
        }
        if let Some(sites) = self.overdue_sites() {
            return self.has_stood_still().then_some(Decision::Exempt(sites));
        }
        let mut sites: Vec<_> = (self.roster.in_good_standing(self.sight.wall_clock))
            .map(|(name, site)| (name, (self.sight.online)(site.number)))
            .collect();
        self.keep_invitable(&mut sites);
        let resting = self.rest_implicated(&mut sites, seed);
        let online = sites.iter().filter(|(_, online)| *online).count();
        let wanted = sites.len().min(self.study.settings.invite as usize);
        let gathering =
            self.study.last_round == 0 && online < wanted && self.pace.steady_for(online) < GATHERING;
        if online < self.study.settings.quorum as usize || gathering {
            return None;
        }
        self.rank(&mut sites, seed);
        let online_of = |sites: &[(&'a Name, bool)]| -> Vec<&'a Name> {
            sites.iter().filter(|(_, online)| *online).map(|&(name, _)| name).collect()
        };
        if let Some(set) = self.least_implicated_retry(online_of(&sites[..wanted]), resting) {
            return Some(Decision::Invite(set.into_iter().cloned().collect()));
        }
        let allowed = self.allowed_set(online_of(&sites[..wanted]));
        let mut invited = allowed.or_else(|| self.allowed_set_beyond_the_usual(online_of(&sites)))?;
        // The other places are filled too. If a site drops out, the spare ones may make another allowed set.
        for (name, _) in sites {
            if invited.len() < wanted {
                invited.insert(name);
            }
        }
        Some(Decision::Invite(invited.into_iter().cloned().collect()))
    }

    /// Sorts the sites, each with whether it is online, so that those to invite come first.
    fn rank(&self, sites: &mut [(&'a Name, bool)], seed: u64) {
        sites.sort_by_cached_key(|&(name, online)| {
            let letdowns = self.study.attempts.letdowns.get(name).copied().unwrap_or(0);
            (
                // Offline sites fill the places that are left. Nobody waits for them, and one may be back in time.
                !online,
                // A retry does without the sites that keep letting it down. Once may be chance.
                letdowns.max(1),
                // It favours the sites that no opened sum holds, so that its own differs from those by many.
                self.rule.protects(name),
                letdowns,
                // Otherwise it goes by turns, so that a slow site is asked as often as a fast one.
                self.turn(name, seed),
            )
        });
    }

    /// Lower for a site that has waited longer for an invitation. Ties are drawn.
    pub(super) fn turn(&self, name: &Name, seed: u64) -> (u64, Digest) {
        let last_invited = self.study.turnout(name).last_invited;
        (last_invited, Digest::of_value("wardround invitation v1", &(seed, self.study.last_round, name)))
    }
}

/// Rounds that fail at once, as when every trainer is broken, must not fill the audit log.
fn backoff(aborts_in_a_row: u32) -> Duration {
    match aborts_in_a_row.checked_sub(2) {
        Some(doublings) => FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_BACKOFF),
        None => Duration::ZERO,
    }
}
