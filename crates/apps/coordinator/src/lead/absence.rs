//! How long a site that has fallen silent in a round still counts as online. `journal/short-polls.md` has the figures.

use std::collections::BTreeMap;
use std::time::Duration;

use wardround_identity::Name;
use wardround_ledger::{Roster, Study};
use wardround_protocol::{Timing, Work};

use crate::peers::presence::TimeToMove;

/// What the waits for one round's silent sites follow from.
pub struct Absences {
    pub timing: Timing,
    pub time_box: Duration,
    pub quorum: u32,
    /// How many percent longer a round may take to count 1% more records.
    pub inclusion: f64,
    pub round_age: Duration,
}

impl Absences {
    /// For a site that has got this far. `share` is the part of the round's records that would be lost with it.
    pub fn time_to_move(&self, work: Work, share: impl FnOnce() -> f64) -> TimeToMove {
        TimeToMove {
            after_a_hang_up: self.timing.online_after_a_hang_up(self.quorum),
            from_a_silent_peer: self.timing.online_after_two_holds(self.hold(work), self.quorum),
            grace: self.grace(work, share),
        }
    }

    /// A site at work has short polls, so its silence is noticed early. That must not cost a training which is worth more
    /// than the wait.
    fn grace(&self, work: Work, share: impl FnOnce() -> f64) -> Duration {
        let given_up = self.hold(Work::Idle).saturating_sub(self.hold(work));
        if given_up.is_zero() {
            return Duration::ZERO;
        }
        // A link that fails during a poll has half of its hold to come back, on average. A site whose polls are short
        // because it has trained is no less worth that wait.
        let least = self.hold(Work::Training).saturating_sub(self.hold(work)) / 2;
        // As in the closing rule. The age includes the wait itself, as the share includes the site's own records.
        let worth = self.round_age.mul_f64((self.inclusion * share()).min(1.0));
        worth.saturating_sub(self.hold(work) + self.timing.online_after_poll()).clamp(least, given_up)
    }

    fn hold(&self, work: Work) -> Duration {
        let of_the_box = self.timing.hold(self.time_box, self.quorum).min(Timing::LONGEST_HOLD);
        of_the_box.min(self.timing.hold_at_work(work, self.round_age))
    }
}

/// For each invited site, its team's share of the invited sites' records. Both it and `weights` go by enrolment number.
pub fn shares(study: &Study, roster: &Roster, weights: &[Option<u32>]) -> BTreeMap<u32, f64> {
    let Some(round) = study.round() else { return BTreeMap::new() };
    let stake = |site: &Name| {
        let number = roster.get(site)?.number;
        let teams = &round.invitation().teams;
        let own = teams.weight_of(site).or_else(|| *weights.get(number as usize)?)?;
        Some((number, f64::from(own), teams.team_of(site).map_or(own.into(), |team| team.weight())))
    };
    let stakes = Vec::from_iter(round.invited_sites().filter_map(stake));
    let all = stakes.iter().map(|(_, own, _)| own).sum::<f64>().max(1.0);
    stakes.into_iter().map(|(number, _, of_team)| (number, of_team as f64 / all)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The whole seconds from a site's last poll until it counts as offline, if it sent that poll at this age of the round.
    fn awaited_s(time_box_s: u64, silent_from_s: u64, work: Work, share: f64, inclusion: f64) -> u64 {
        let (timing, time_box) = (Timing::default(), Duration::from_secs(time_box_s));
        let at = |age_s| Absences {
            timing,
            time_box,
            quorum: 6,
            inclusion,
            round_age: Duration::from_secs(age_s),
        };
        let usual = at(silent_from_s).hold(work) + timing.online_after_poll();
        let is_offline = |&silent_s: &u64| {
            Duration::from_secs(silent_s)
                >= usual + at(silent_from_s + silent_s).time_to_move(work, || share).grace
        };
        (0..).find(is_offline).unwrap()
    }

    #[test]
    fn a_silent_site_is_awaited_as_long_as_its_teams_training_is_worth() {
        assert_eq!(awaited_s(600, 24, Work::Trained, 0.25, 1.0), 8);
        assert_eq!(awaited_s(600, 20, Work::Training, 0.5, 1.0), 20);
        assert_eq!(awaited_s(600, 24, Work::Uploading, 0.25, 1.5), 15);
    }

    #[test]
    fn a_light_site_or_a_very_short_round_gets_only_the_time_to_move() {
        assert_eq!(awaited_s(600, 24, Work::Trained, 0.05, 1.0), 6);
        assert_eq!(awaited_s(600, 2, Work::Trained, 0.5, 1.0), 6);
        assert_eq!(awaited_s(600, 24, Work::Trained, 0.5, 0.0), 6);
    }

    #[test]
    fn no_site_is_awaited_for_longer_than_with_the_longest_hold_that_its_box_allows() {
        for work in [Work::Idle, Work::Training, Work::Trained] {
            assert_eq!(awaited_s(600, 10, work, 0.9, 100.0), 24);
            assert_eq!(awaited_s(20, 10, work, 0.9, 100.0), 5);
        }
    }

    #[test]
    fn in_a_long_round_any_site_that_has_trained_gets_half_of_the_hold_that_it_gave_up() {
        assert_eq!(awaited_s(600, 500, Work::Trained, 0.0, 1.0), 15);
    }
}
