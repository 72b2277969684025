//! The replicated log's timers, all multiples of the network's longest round trip.
//!
//! They affect only progress, never safety. A farewell's lifetime is the exception to both rules.
//! Where a step also waits for a disk, its caller adds the store's slack.

use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timers {
    round_trip: Duration,
    /// How long a peer keeps the farewell of a voter that has stopped. It must outlast a server's reboot.
    pub farewell_lifetime: Duration,
}

impl Timers {
    pub fn for_round_trip(round_trip: Duration) -> Self {
        Self { round_trip, farewell_lifetime: Duration::from_secs(15 * 60) }
    }

    /// How long a follower waits after it last heard the leader before it stands for election.
    pub fn election_timeout(self) -> Range<Duration> {
        self.round_trip * 9..self.round_trip * 12
    }

    /// How long a node counts as in touch after the leader last heard both it and a majority.
    pub fn contact(self) -> Duration {
        self.round_trip * 10
    }

    pub(crate) fn heartbeat_interval(self) -> Duration {
        self.round_trip
    }

    /// How long a heartbeat may go unanswered before it is also sent on another connection.
    pub(crate) fn heartbeat_repeat(self) -> Duration {
        self.round_trip * 3 / 2
    }

    /// How long a voter refuses other candidates after it has heard a leader.
    pub(crate) fn lease(self) -> Duration {
        self.round_trip * 17 / 2
    }

    /// How long a leader takes proposals after it sent a request that a majority has answered. Heartbeats go one after
    /// another, so the newest that was answered can be two of the slowest round trips old.
    pub(crate) fn proposing(self) -> Duration {
        2 * (self.write_timeout() + self.heartbeat_interval())
    }

    /// How long a node that has just started waits before it first stands.
    pub(crate) fn wait_at_start(self) -> Range<Duration> {
        Duration::ZERO..self.round_trip
    }

    /// How long a node waits for pre-votes before it asks again.
    pub(crate) fn wait_after_pre_vote(self) -> Range<Duration> {
        self.round_trip * 3 / 2..self.round_trip * 3
    }

    /// How long a voter gives its candidate to win.
    pub(crate) fn wait_after_vote(self) -> Range<Duration> {
        self.round_trip * 3..self.round_trip * 6
    }

    /// How long a leader goes on without hearing a majority.
    pub(crate) fn quorum_timeout(self) -> Duration {
        self.round_trip * 15
    }

    pub(crate) fn probe_timeout(self) -> Duration {
        self.round_trip * 20
    }

    /// How long a leader stays in office before a node without a vote can make it call an election.
    pub(crate) fn tenure(self) -> Duration {
        10 * self.election_timeout().end
    }

    /// The timeout of a request that waits for the peer's disk.
    pub(crate) fn write_timeout(self) -> Duration {
        self.round_trip * 30
    }

    /// The timeout for sending a snapshot. A restore that takes longer carries on, and the next attempt finds it done.
    pub(crate) fn snapshot_timeout(self) -> Duration {
        self.round_trip * 50
    }

    /// The longest that a proposal waits for others to share its entry, while several earlier entries are being committed.
    pub(crate) fn gathering(self) -> Duration {
        self.round_trip / 10
    }

    /// The timeout of a proposal that hangs although the leader is in touch. A lost leader is noticed much sooner.
    pub(crate) fn forward_timeout(self) -> Duration {
        self.round_trip * 100
    }
}

impl Default for Timers {
    fn default() -> Self {
        Self::for_round_trip(Duration::from_millis(100))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_voters_lease_has_ended_when_the_first_follower_stands() {
        let timers = Timers::default();
        assert!(timers.lease() < timers.election_timeout().start);
    }

    #[test]
    fn a_leader_never_gives_up_on_a_stall_before_its_followers_do() {
        let timers = Timers::default();
        assert!(timers.quorum_timeout() > timers.election_timeout().end);
    }

    #[test]
    fn two_lost_heartbeats_cause_no_election_and_no_loss_of_contact() {
        let timers = Timers::default();
        let three_heartbeats = 3 * (timers.heartbeat_interval() + timers.round_trip);
        assert!(three_heartbeats < timers.election_timeout().start.min(timers.contact()));
    }

    #[test]
    fn a_candidate_has_time_for_its_answers_before_anyone_stands_again() {
        let timers = Timers::default();
        assert!(timers.wait_after_pre_vote().start > timers.round_trip);
        assert!(timers.wait_after_vote().start > 2 * timers.round_trip);
    }
}
