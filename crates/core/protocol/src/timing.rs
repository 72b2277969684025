//! The timers that depend on how slow the network is, all derived from one setting.
//!
//! A timer belongs here if another party's timer must be longer or shorter than it. The tests below state each such
//! relation. A timer that is private to one file takes its length from [`Timing::round_trips`].

use std::time::Duration;

use wardround_identity::{Kit, RoundTrip};

/// The timers of nodes and sites. Each is a multiple of the longest round trip that the alliance expects, which is
/// 100 ms by default. Timers affect only progress, never safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing(RoundTrip);

impl Timing {
    /// The default for the longest hold of a long poll. Proxies commonly cut a connection after 30 s of silence.
    pub const LONGEST_HOLD: Duration = Duration::from_secs(20);

    pub const fn new(round_trip: RoundTrip) -> Self {
        Self(round_trip)
    }

    /// The timing that the alliance has put in this kit.
    pub fn of(kit: &Kit) -> Self {
        Self(kit.round_trip)
    }

    pub fn round_trip(self) -> Duration {
        self.0.get()
    }

    pub fn round_trips(self, count: u32) -> Duration {
        self.round_trip() * count
    }

    /// The pause between two tries at a request that failed.
    pub fn retry_pause(self) -> Duration {
        self.round_trips(1)
    }

    /// The longest that a follower waits to hear from the leader before it stands for election. The replicated log
    /// derives its own timers from the same round trip, and a test of the coordinator checks that they agree.
    pub fn election_timeout(self) -> Duration {
        self.round_trips(12)
    }

    /// The usual time from a leader's death until the next one serves. A node that is out of touch with a leader for
    /// longer sends its callers elsewhere.
    pub fn election(self) -> Duration {
        self.round_trips(15)
    }

    /// The longest that a leader which is stopping waits for its successor to take over.
    pub fn handover(self) -> Duration {
        self.round_trips(20)
    }

    /// How long a revoked replica is still heard, if the others have not voted it out by then.
    pub fn expulsion(self) -> Duration {
        self.round_trips(100)
    }

    /// The pause between two of a node's requests for a peer's report, which says that the peer is alive and what it has.
    pub fn report_interval(self) -> Duration {
        self.round_trips(2)
    }

    /// How long a peer may take to report before other nodes pass it over.
    pub fn suspicion(self) -> Duration {
        self.round_trips(10)
    }

    /// The extra delay in peers' reports from which a node concludes that its own link is full.
    pub fn congestion_delay(self) -> Duration {
        self.round_trips(2)
    }

    /// The longest that a node may send nothing in the middle of a call from a peer or a command.
    pub fn silence(self) -> Duration {
        self.round_trips(50)
    }

    /// How long no node may report a batch before the leader declares it lost.
    pub fn lost_batch(self) -> Duration {
        self.round_trips(30)
    }

    /// The least time that an upload must take for its node to copy it to a peer while it arrives. A site therefore
    /// waits no longer than this for a silent node that has a part of its upload.
    pub fn slow_upload(self) -> Duration {
        self.round_trips(100)
    }

    /// The longest that a node lets a whole upload wait for others to share its batch. A site gives up a connection
    /// that has been silent for half as long again.
    pub fn longest_wait_for_receipt(self) -> Duration {
        self.round_trips(200)
    }

    /// The shortest time for which a site asks a node to hold its long poll.
    pub fn shortest_hold(self) -> Duration {
        self.round_trips(4)
    }

    /// How long a site asks a node to hold its long poll in a study with this time box, unless its longest hold is
    /// less. A frozen node goes unnoticed for up to one hold, so that should be short beside a round.
    pub fn hold(self, time_box: Duration) -> Duration {
        (time_box / 20).max(self.shortest_hold())
    }

    /// How late a node's answer may be, at first, before a site goes to another node.
    pub fn answer_allowance(self) -> Duration {
        self.round_trips(10)
    }

    /// How long a node keeps a poll beyond its hold while an election is under way. A site that is sent away during an
    /// election might go to the very node whose failure caused it.
    pub fn hold_during_election(self) -> Duration {
        self.round_trips(7)
    }

    /// The time that sites need to connect again after every node has restarted.
    pub fn reconnection(self) -> Duration {
        self.round_trips(20)
    }

    /// The time that a site needs to notice that its node is dead, and to reach another.
    pub fn site_failover(self) -> Duration {
        self.round_trips(30)
    }

    /// How long a site counts as online after its last poll.
    pub fn online_after_poll(self) -> Duration {
        self.round_trips(40)
    }

    /// How long a site counts as online after its node has fallen silent. The site notices that only when its hold
    /// ends, and of five replicas the next one that it tries may be frozen too.
    pub fn online_after_its_node(self, time_box: Duration) -> Duration {
        self.online_after_poll() + 2 * self.hold(time_box).min(Self::LONGEST_HOLD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new connection takes a round trip each for TCP, TLS and the request.
    const NEW_CONNECTION: u32 = 3;

    fn for_every_setting(holds: impl Fn(Timing) -> bool) {
        for ms in u64::from(RoundTrip::SHORTEST)..=RoundTrip::LONGEST.into() {
            assert!(holds(Timing::new(ms.try_into().unwrap())), "with a round trip of {ms} ms");
        }
    }

    #[test]
    fn the_default_elects_a_leader_in_a_second_and_a_half() {
        assert_eq!(Timing::default().election(), Duration::from_millis(1500));
    }

    #[test]
    fn a_node_rides_out_the_election_timeout_a_pre_vote_a_vote_and_the_first_entry() {
        for_every_setting(|timing| timing.election() >= timing.election_timeout() + timing.round_trips(3));
    }

    #[test]
    fn a_handover_that_fails_leaves_time_for_an_ordinary_election() {
        for_every_setting(|timing| timing.handover() > timing.election());
    }

    #[test]
    fn downloads_are_slowed_long_before_they_could_cause_an_election() {
        for_every_setting(|timing| 4 * timing.congestion_delay() < timing.election_timeout());
    }

    #[test]
    fn a_poll_that_is_kept_during_an_election_is_answered_before_its_site_leaves() {
        for_every_setting(|timing| {
            timing.hold_during_election() + timing.round_trips(NEW_CONNECTION) <= timing.answer_allowance()
        });
    }

    #[test]
    fn a_site_leaves_a_frozen_leader_about_when_the_next_is_elected() {
        for_every_setting(|timing| {
            let leaves_after = timing.shortest_hold() + timing.answer_allowance();
            (timing.election_timeout()..=timing.election()).contains(&leaves_after)
        });
    }

    #[test]
    fn a_site_that_moves_to_another_node_stays_online_meanwhile() {
        for_every_setting(|timing| {
            let moving =
                timing.shortest_hold() + timing.answer_allowance() + timing.round_trips(NEW_CONNECTION);
            let reported = timing.site_failover() + timing.report_interval() + timing.round_trip();
            moving < timing.site_failover() && reported < timing.online_after_poll()
        });
    }

    #[test]
    fn a_peer_is_suspected_only_after_time_to_connect_and_long_before_its_call_fails() {
        for_every_setting(|timing| {
            (timing.round_trips(NEW_CONNECTION)..timing.silence() / 2).contains(&timing.suspicion())
        });
    }

    #[test]
    fn one_slow_report_does_not_make_a_batch_lost() {
        for_every_setting(|timing| timing.lost_batch() > 2 * (timing.suspicion() + timing.report_interval()));
    }
}
