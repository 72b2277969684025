//! The time of day as a cluster agrees on it, so that nothing lasting rests on one node's clock.
//!
//! Each node hears the replicas' clocks several times a second. It keeps its own count of the agreed time on the
//! monotonic clock, and moves that count only when a majority of the replicas say that it is early, or that it is late.
//! With every replica heard, this gives their median. With a bare majority heard, it takes all of them to move the
//! time, so one dead node and one wrong clock together do no harm either. A node that starts meanwhile takes its count
//! from a replica whose clock a majority has *confirmed*. If there is none, it has only its own clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Time;

/// One party's view of the time. Clones share it. A party that hears no replicas, such as a site, has only its own clock.
#[derive(Clone, Debug, Default)]
pub struct Clock(Arc<Mutex<State>>);

impl Clock {
    /// How far a node's own clock may be from the agreed time before it is overruled. What is heard from peers is late
    /// by the network's delay, so a clock that is nearly right is the better one.
    pub const TOLERANCE: Duration = Duration::from_secs(2);

    /// This machine's clock, unless that is wrong by the agreed time.
    pub fn now(&self) -> Time {
        self.0.lock().time(Reading::of(Time::now()))
    }

    /// The earlier of the agreed time and this machine's clock, by which nodes judge each other's memberships. After
    /// all clocks were far ahead, the nodes must be able to tell each other that they are right again.
    pub fn earliest(&self) -> Time {
        self.now().min(Time::now())
    }

    /// Whether this machine's clock keeps a time on which a majority of the replicas has agreed since this node started.
    pub fn is_confirmed(&self) -> bool {
        let (state, own) = (self.0.lock(), Reading::of(Time::now()));
        state.has_been_confirmed && state.time(own) == own.time
    }

    /// Notes what a peer's clock has just said and whether it is confirmed, or that the peer is silent. `me` is this
    /// node's id.
    pub fn hear(&self, peer: u64, time: Option<(Time, bool)>, me: u64, replicas: &BTreeSet<u64>) {
        let (mut state, own) = (self.0.lock(), Reading::of(Time::now()));
        state.readings.insert(me, own);
        match time {
            Some((time, is_confirmed)) => state.readings.insert(peer, Reading { time, is_confirmed, ..own }),
            None => state.readings.remove(&peer),
        };
        state.agree(own, replicas);
        let time = state.time(own);
        if std::mem::replace(&mut state.is_overruled, time != own.time) != state.is_overruled {
            if state.is_overruled {
                tracing::warn!(
                    "this machine's clock says {}, but the replicas' agreed time is {time}; the node goes by theirs \
                     until you set its clock",
                    own.time
                );
            } else {
                tracing::info!("this machine's clock agrees with the replicas' again");
            }
        }
    }
}

#[derive(Debug, Default)]
struct State {
    /// The latest reading of each node that answers.
    readings: BTreeMap<u64, Reading>,
    /// `None` until a majority has been heard.
    agreed: Option<Reading>,
    /// Whether the clocks of a majority have ever been close to the agreed time.
    has_been_confirmed: bool,
    is_overruled: bool,
}

/// What a clock said at an instant of this machine's monotonic clock, which nobody can set.
#[derive(Clone, Copy, Debug)]
struct Reading {
    time: Time,
    at: Instant,
    /// What a peer said of [`Clock::is_confirmed`].
    is_confirmed: bool,
}

impl State {
    fn time(&self, own: Reading) -> Time {
        let agreed = self.agreed.map_or(own.time, |agreed| agreed.time_at(own.at));
        let error = agreed.since(own.time).max(own.time.since(agreed));
        if error > Clock::TOLERANCE { agreed } else { own.time }
    }

    fn agree(&mut self, own: Reading, replicas: &BTreeSet<u64>) {
        let heard = replicas.iter().filter_map(|replica| self.readings.get(replica));
        let mut times: Vec<_> = heard.clone().map(|reading| reading.time_at(own.at)).collect();
        times.sort();
        let majority = replicas.len() / 2 + 1;
        if times.len() < majority {
            return;
        }
        // A majority says that it is `at_least` this late, and a majority says that it is `at_most` this late.
        let (at_least, at_most) = (times[times.len() - majority], times[majority - 1]);
        let confirmed = heard.copied().find(|reading| reading.is_confirmed && !self.has_been_confirmed);
        let counted = confirmed.or(self.agreed).map_or(own.time, |reading| reading.time_at(own.at));
        self.has_been_confirmed |= at_most.since(at_least) <= Clock::TOLERANCE;
        self.agreed = Some(Reading { time: counted.clamp(at_least, at_most), ..own });
    }
}

impl Reading {
    fn of(time: Time) -> Self {
        Self { time, at: Instant::now(), is_confirmed: false }
    }

    fn time_at(self, instant: Instant) -> Time {
        self.time + instant.saturating_duration_since(self.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The hour that node 1 goes by after each round of reports. A round has each replica's hour, if it answers.
    fn hours_agreed<const N: usize>(rounds: &[[Option<u32>; N]]) -> Vec<u64> {
        hours_agreed_beside(&[], rounds)
    }

    /// The same, if these replicas say that their clocks are confirmed.
    fn hours_agreed_beside<const N: usize>(confirmed: &[u64], rounds: &[[Option<u32>; N]]) -> Vec<u64> {
        let (mut state, at, replicas) = (State::default(), Instant::now(), (1..=N as u64).collect());
        let reading =
            |id, hour| Reading { time: Time(0) + hour * HOUR, at, is_confirmed: confirmed.contains(&id) };
        let after = |round: &[Option<u32>; N]| {
            state.readings =
                (1..).zip(round).filter_map(|(id, hour)| Some((id, reading(id, (*hour)?)))).collect();
            let own = state.readings[&1];
            state.agree(own, &replicas);
            state.time(own).since(Time(0)).as_secs() / HOUR.as_secs()
        };
        rounds.iter().map(after).collect()
    }

    #[test]
    fn a_minority_of_clocks_moves_the_time_neither_way() {
        assert_eq!(
            hours_agreed(&[[90, 50, 50], [10, 50, 50], [50, 90, 50]].map(|all| all.map(Some))),
            [50; 3]
        );
        assert_eq!(
            hours_agreed(&[[90, 90, 50, 50, 50], [10, 50, 10, 50, 50]].map(|all| all.map(Some))),
            [50; 2]
        );
    }

    #[test]
    fn a_wrong_clock_beside_a_dead_node_or_on_a_node_that_is_cut_off_does_not_move_the_time() {
        let rounds =
            [[Some(50); 3], [Some(90), Some(50), None], [Some(50), Some(10), None], [Some(90), None, None]];
        assert_eq!(hours_agreed(&rounds), [50; 4]);
    }

    #[test]
    fn the_time_follows_a_majority_there_and_back() {
        let rounds = [[Some(50); 3], [Some(50), Some(90), Some(90)], [Some(50), Some(50), None]];
        assert_eq!(hours_agreed(&rounds), [50, 90, 50]);
    }

    #[test]
    fn a_node_that_starts_with_a_wrong_clock_is_put_right_by_its_peers() {
        assert_eq!(hours_agreed(&[[Some(90), Some(50), None], [Some(90), Some(50), Some(50)]]), [90, 50]);
    }

    #[test]
    fn a_node_that_starts_beside_a_dead_node_goes_by_a_confirmed_clock_and_keeps_that_time() {
        for wrong in [10, 90] {
            let rounds = [[Some(wrong), Some(50), None], [Some(wrong), None, None]];
            assert_eq!(hours_agreed_beside(&[2], &rounds), [50; 2]);
        }
    }

    #[test]
    fn one_confirmed_clock_overrules_neither_a_majority_nor_a_time_that_was_agreed() {
        assert_eq!(hours_agreed_beside(&[2], &[[50, 90, 50].map(Some), [Some(50), Some(90), None]]), [50; 2]);
    }

    /// Both nodes have restarted, so neither clock is confirmed.
    #[test]
    fn of_two_clocks_that_disagree_the_right_one_stays_right_and_the_third_node_mends_the_other() {
        for wrong in [10, 90] {
            for [own, other] in [[50, wrong], [wrong, 50]] {
                let rounds = [[Some(own), Some(other), None], [Some(own), Some(other), Some(50)]];
                assert_eq!(hours_agreed(&rounds), [own.into(), 50]);
            }
        }
    }
}
