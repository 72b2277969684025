//! Whether the next update is worth the wait, once the round could be sealed.
//!
//! The operator's one setting is a rate of exchange, `inclusion`: how many percent longer a round may take for one
//! percent more sites. The rule has no time constant of its own, so it holds when all sites slow down.
//! `journal/closing-rule.md` compares it with others.

use std::collections::VecDeque;
use std::time::Duration;

/// Arrivals are judged over this share of the round's age, or longer if few would fall in it.
const WINDOW_SHARE: f64 = 0.04;
const LEAST_WINDOW_ARRIVALS: f64 = 4.0;
/// Trainers that stop on time arrive between these shares of the time box.
const RUSH: (f64, f64) = (0.8, 1.1);

pub(super) struct Closing {
    round: u64,
    /// The round's age at each look that found more accepted uploads, and how many there were before.
    arrivals: VecDeque<(f64, usize)>,
    accepted: usize,
    /// As the rush began, while this round's has yet to be learned from.
    before_rush: Option<Tally>,
    /// Of the sites still out as a rush begins, the share that arrives in it. A round that closes before its time box
    /// ends cannot tell, so the first guess is that all do.
    punctuality: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Tally {
    pub round: u64,
    pub age: Duration,
    pub time_box: Duration,
    pub accepted: usize,
    /// Online, and yet to upload.
    pub awaited: usize,
}

impl Default for Closing {
    fn default() -> Self {
        Self { round: 0, arrivals: VecDeque::new(), accepted: 0, before_rush: None, punctuality: 1.0 }
    }
}

impl Closing {
    pub fn observe(&mut self, tally: Tally) {
        if tally.round != self.round {
            // What a new leader finds accepted came at times that it does not know.
            (self.round, self.accepted, self.before_rush) = (tally.round, tally.accepted, None);
            self.arrivals.clear();
        }
        if tally.accepted > self.accepted {
            self.arrivals.push_back((tally.age.as_secs_f64(), self.accepted));
        }
        self.accepted = tally.accepted;
        if tally.age < tally.time_box.mul_f64(RUSH.0) {
            self.before_rush = Some(tally);
        } else if tally.age >= tally.time_box.mul_f64(RUSH.1) || tally.awaited == 0 {
            self.learn_from_rush(tally);
        }
    }

    pub fn is_worth_waiting(&self, tally: Tally, inclusion: f64) -> bool {
        // The time that one more site is worth.
        let price = inclusion * tally.age.as_secs_f64() / tally.accepted as f64;
        tally.awaited > 0
            && price > 0.0
            && (self.arrivals_are_brisk(tally, price) || self.rush_is_near(tally, price))
    }

    fn arrivals_are_brisk(&self, tally: Tally, price: f64) -> bool {
        let age = tally.age.as_secs_f64();
        let window = (WINDOW_SHARE * age).max(LEAST_WINDOW_ARRIVALS * price).min(age / 2.0);
        let first_in_window = self.arrivals.partition_point(|&(at, _)| at <= age - window);
        let Some(&(_, before)) = self.arrivals.get(first_in_window) else { return false };
        // After a burst its rate lingers in the window, so the gap since the last arrival must be worth it too.
        let quiet = self.arrivals.back().map_or(0.0, |&(at, _)| age - at);
        tally.accepted.saturating_sub(before) as f64 * price >= window
            && quiet <= tally.awaited as f64 * price
    }

    fn rush_is_near(&self, tally: Tally, price: f64) -> bool {
        let wait = tally.time_box.mul_f64(RUSH.1).saturating_sub(tally.age).as_secs_f64();
        // Sites that cut their training short to be in time are not turned away for the last moments of the box.
        let owed = self.punctuality > 0.5 && tally.age >= tally.time_box.mul_f64(RUSH.0);
        wait > 0.0 && (owed || self.punctuality * tally.awaited as f64 * price >= wait)
    }

    fn learn_from_rush(&mut self, after: Tally) {
        if let Some(before) = self.before_rush.take().filter(|before| before.awaited > 0) {
            let share = after.accepted.saturating_sub(before.accepted) as f64 / before.awaited as f64;
            self.punctuality = self.punctuality.midpoint(share.min(1.0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUM: usize = 200;

    /// Quantiles of a log-logistic law with median 1 and a 99th percentile of 20.
    fn long_tail() -> Vec<f64> {
        (1..=270)
            .map(|rank| f64::from(rank) / 271.0)
            .map(|p| (p / (1.0 - p)).powf(20f64.ln() / 99f64.ln()))
            .collect()
    }

    /// Plays one round with a time box of `unit`, and returns how many were counted and when, in that unit.
    fn play(closing: &mut Closing, times: &[f64], unit: f64, inclusion: f64) -> (usize, f64) {
        let round = closing.round + 1;
        let ages = (0..).map(|tick| f64::from(tick) / 500.0);
        let mut tallies = ages.map(|age| {
            let accepted = times.iter().filter(|&&time| time <= age).count();
            let (age, time_box) = (Duration::from_secs_f64(age * unit), Duration::from_secs_f64(unit));
            Tally { round, age, time_box, accepted, awaited: times.len() - accepted }
        });
        let closed = tallies.find(|&tally| {
            closing.observe(tally);
            tally.accepted >= QUORUM && !closing.is_worth_waiting(tally, inclusion)
        });
        closed.map(|tally| (tally.accepted, tally.age.as_secs_f64() / unit)).unwrap()
    }

    fn counted(times: &[f64], inclusion: f64) -> usize {
        play(&mut Closing::default(), times, 600.0, inclusion).0
    }

    #[test]
    fn a_long_tail_is_cut_at_the_quorum_unless_inclusion_is_worth_much() {
        let by_setting = [0.0, 0.5, 5.0, 20.0].map(|inclusion| counted(&long_tail(), inclusion));
        assert_eq!(by_setting[..2], [QUORUM; 2]);
        assert!(
            QUORUM < by_setting[2] && by_setting[2] < by_setting[3] && by_setting[3] < 270,
            "{by_setting:?}"
        );
    }

    #[test]
    fn sites_that_stop_on_time_are_all_waited_for() {
        let boxed: Vec<_> =
            (0..).zip(long_tail()).map(|(rank, time)| time.min(0.9 + f64::from(rank % 15) / 100.0)).collect();
        assert_eq!(counted(&boxed, 0.5), 270);
        assert!(counted(&boxed, 0.0) < 220);
    }

    #[test]
    fn it_closes_alike_when_every_site_is_a_hundred_times_slower() {
        let play = |unit| play(&mut Closing::default(), &long_tail(), unit, 5.0).0;
        assert_eq!(play(6.0), play(600.0));
    }

    #[test]
    fn the_slowest_percent_has_no_say() {
        let mut slower = long_tail();
        slower[267..].iter_mut().for_each(|time| *time *= 10.0);
        assert_eq!(counted(&slower, 5.0), counted(&long_tail(), 5.0));
    }

    #[test]
    fn it_learns_that_no_rush_comes_at_the_end_of_the_time_box() {
        let early: Vec<_> = long_tail().iter().map(|time| time * 0.49).collect();
        let mut closing = Closing::default();
        let closes: Vec<_> = (0..6).map(|_| play(&mut closing, &early, 600.0, 1.0).1).collect();
        assert!(closes[0] > 1.05 && closes[5] < 1.0, "{closes:?}");
    }
}
