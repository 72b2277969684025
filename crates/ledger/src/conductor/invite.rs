//! When the next round starts, and with whom.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_identity::{Digest, Name};
use wardround_protocol::AbortReason;

use super::Scene;
use crate::Decision;
use crate::study::Attempts;

/// A study's sites start up at about the same time, and the first round should not leave the last few out.
const GATHERING: Duration = Duration::from_secs(2);
/// Two sets that the retry rule allows, and that are not the same, differ in this many sites.
pub(super) const LEAST_DIFFERENCE: usize = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(30);

impl Scene<'_> {
    pub(super) fn invite(&mut self, seed: u64) -> Option<Decision> {
        if !self.study.wants_round() {
            self.pace.hold_back();
            return None;
        }
        if self.awaits_answers() || self.pace.phase_age() < backoff(self.study.attempts.aborts) {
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
        if let Some(safe) = self.safe_retry(&sites) {
            return Some(Decision::Invite(safe.into_iter().collect()));
        }
        // Offline sites fill the places that are left. Nobody waits for them, and one may be back in time.
        // Otherwise it goes by turns, so that a slow site is asked as often as a fast one.
        let last_invited = |name| self.ledger.roster.get(name).map(|site| site.turnout.last_invited);
        let draw =
            |name: &Name| Digest::of_value("wardround invitation v1", &(seed, self.ledger.last_round, name));
        // A retry favours the sites that no opened sum holds, so that its own differs from those by enough.
        let in_opened = |name| self.study.attempts.opened.iter().any(|set| set.contains(name));
        // And it does without the sites that have let it down. Once may be chance, and counts for less than that.
        let letdowns = |name| self.study.attempts.letdowns.get(name).copied().unwrap_or(0);
        sites.sort_by_cached_key(|&(name, online)| {
            (!online, letdowns(name).max(1), in_opened(name), letdowns(name), last_invited(name), draw(name))
        });
        Some(Decision::Invite(sites[..wanted].iter().map(|&(name, _)| name.clone()).collect()))
    }

    /// In a small study, few sets may satisfy the retry rule, and arrivals may never happen to make one. So every other
    /// try after it has struck invites just such a set: the one that was opened, which isolates nobody when it is opened
    /// again; or, since one site can spoil that by staying away, fewer of those that did upload.
    fn safe_retry(&self, sites: &[(&Name, bool)]) -> Option<BTreeSet<Name>> {
        let Attempts { opened, unsealed, retry_rule_aborts, last_abort, .. } = &self.study.attempts;
        // Such a set has none to spare, so where sites drop out it must not be tried over and over.
        let is_its_turn = *last_abort == Some(AbortReason::RetryRule) && retry_rule_aborts % 2 == 1;
        let last = opened.last().filter(|_| is_its_turn)? - self.ledger.roster.convicted();
        let online: BTreeSet<Name> =
            sites.iter().filter(|(_, online)| *online).map(|&(name, _)| name.clone()).collect();
        let willing = unsealed & &online;
        let same = last.is_subset(&online).then_some(last);
        let fewer = (0..=LEAST_DIFFERENCE).map(|left_out| willing.iter().skip(left_out).cloned().collect());
        let is_enough = |set: &BTreeSet<Name>| set.len() >= self.study.settings.quorum as usize;
        let sites_dropped_out = unsealed.len() < sites.len().min(self.study.settings.invite as usize);
        let (first, at_last) = if sites_dropped_out { (None, same) } else { (same, None) };
        let mut sets = first.into_iter().chain(fewer).chain(at_last);
        sets.find(|set| is_enough(set) && self.study.may_open(set, &self.ledger.roster))
    }
}

/// Rounds that fail at once, as when every trainer is broken, must not fill the audit log.
fn backoff(aborts_in_a_row: u32) -> Duration {
    match aborts_in_a_row.checked_sub(2) {
        Some(doublings) => FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_BACKOFF),
        None => Duration::ZERO,
    }
}
