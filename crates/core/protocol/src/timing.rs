//! The named timers of nodes, agents and commands, all derived from one setting.
//!
//! Code that needs a wait picks the timer whose meaning fits, and cannot make up a multiple of its own. The tests below
//! state how the timers relate. A wait that depends on a study's training time is in the scheduler's table instead.

use std::time::Duration;

use wardround_identity::{Kit, RoundTrip};

use crate::Work;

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

    /// The pause between two tries at a request that failed (0.1 s by default, as in all that follow).
    pub fn retry_pause(self) -> Duration {
        self.round_trips(1)
    }

    /// The pause between two of a node's requests for a peer's report, which says that the peer is alive and what it
    /// has (0.2 s). Nothing that follows the reports gains by looking more often. An answer that takes this much longer
    /// than usual is a sign of a full link.
    pub fn report_interval(self) -> Duration {
        self.round_trips(2)
    }

    /// A request on a new connection, which takes a round trip each for TCP, TLS and the request itself (0.3 s).
    pub fn new_connection(self) -> Duration {
        self.round_trips(3)
    }

    /// The time in which a healthy party answers, even if it must connect and do a little work first (0.5 s).
    pub fn prompt_answer(self) -> Duration {
        self.round_trips(5)
    }

    /// How late a party may be before others pass it over (1 s). Checks that no event prompts are made this often, so
    /// that they notice trouble about as soon.
    pub fn suspicion(self) -> Duration {
        self.round_trips(10)
    }

    /// The usual time from a leader's death until the next one serves (1.5 s). A node that is out of touch with a
    /// leader for longer sends its callers elsewhere. The replicated log derives its own timers from the same round
    /// trip, and a test of the coordinator checks that they agree.
    pub fn election(self) -> Duration {
        self.round_trips(15)
    }

    /// The time in which a healthy party finishes a step although an election comes in between (2 s). It bounds the
    /// waits that the waiting party can do without, such as that for a handover.
    pub fn delayed_answer(self) -> Duration {
        self.round_trips(20)
    }

    /// The time that sites and peers need to notice that a node is dead, and to move to another (3 s).
    pub fn failover(self) -> Duration {
        self.round_trips(30)
    }

    /// The longest that a node may send nothing in the middle of a call from a peer or a command (5 s).
    pub fn silence(self) -> Duration {
        self.round_trips(50)
    }

    /// The length from which trouble is no longer explained by elections and failovers (10 s). People are warned of it,
    /// and nobody waits for one node for longer.
    pub fn outage(self) -> Duration {
        self.round_trips(100)
    }

    /// How long a request may get nowhere before it is given up, even though its node seems well (30 s).
    pub fn give_up(self) -> Duration {
        self.round_trips(300)
    }

    /// How much later than usual a healthy node may answer in a study with this quorum (0.1 s for every 200 sites).
    /// All the sites answer each step of a round at the same moment, so their requests queue. A site that took this for
    /// a failure would connect to another node, and the handshakes would make every queue longer.
    pub fn queueing(self, quorum: u32) -> Duration {
        (self.round_trip() * quorum / 200).min(self.outage())
    }

    /// How long a node gathers the requests of a study with this quorum before it acts on them together. That is a tenth
    /// of the queueing, or zero if that would gather next to nothing.
    pub fn gathering(self, quorum: u32) -> Duration {
        let period = (self.queueing(quorum) / 10).min(self.report_interval());
        if period < self.round_trip() / 20 { Duration::ZERO } else { period }
    }

    fn round_trips(self, count: u32) -> Duration {
        self.round_trip() * count
    }
}

/// The waits that must keep a certain distance from a timer of another party.
impl Timing {
    /// The longest that a node lets a whole upload wait for others to share its batch, so that its site does not give
    /// the request up.
    pub fn longest_wait_for_receipt(self) -> Duration {
        self.give_up() - self.outage()
    }

    /// How long a site asks a node to hold its long poll in a study with this time box, unless its longest hold is
    /// less. A frozen node goes unnoticed for up to one hold, so that should be short beside a round. With the shortest
    /// hold, a site leaves a frozen leader just before the next one serves.
    pub fn hold(self, time_box: Duration, quorum: u32) -> Duration {
        (time_box / 20).max(self.queueing(quorum)).max(self.election() - self.suspicion() - self.round_trip())
    }

    /// The longest hold that a site asks for once it has said that it has got this far, in a round of this age.
    ///
    /// A round may be far shorter than its time box, so the hold of a site that trains follows the age. After the training,
    /// the round waits for whatever the site waits for, so it must notice a frozen node soon.
    pub fn hold_at_work(self, work: Work, round_age: Duration) -> Duration {
        match work {
            Work::Idle => Self::LONGEST_HOLD,
            Work::Fetching | Work::Queued | Work::Training => (round_age / 20).max(self.delayed_answer()),
            Work::Trained | Work::Uploading => self.delayed_answer(),
        }
    }

    /// How long a node keeps a poll beyond its hold while an election is under way. A site that is sent away during an
    /// election might go to the very node whose failure caused it. But the answer must come before the site leaves.
    pub fn hold_during_election(self) -> Duration {
        self.suspicion() - self.new_connection()
    }

    /// How long a site counts as online after its last poll: until it has moved, and its new node has reported that.
    pub fn online_after_poll(self) -> Duration {
        self.failover() + self.suspicion()
    }

    /// How long a site counts as online after its node has died and closed its connections. The site notices that at
    /// once, but the next node may have to wait for an election.
    pub fn online_after_a_hang_up(self, quorum: u32) -> Duration {
        self.online_after_poll() + self.election() + self.queueing(quorum)
    }

    /// How long a site counts as online after its node has fallen silent. The site notices that only when its hold
    /// ends, and of five replicas the next one that it tries may be frozen too.
    pub fn online_after_its_node(self, time_box: Duration, quorum: u32) -> Duration {
        self.online_after_two_holds(self.hold(time_box, quorum), quorum)
    }

    /// The same for a site that asks for no longer holds than this.
    pub fn online_after_two_holds(self, hold: Duration, quorum: u32) -> Duration {
        self.online_after_poll() + 2 * (hold.min(Self::LONGEST_HOLD) + self.queueing(quorum))
    }

    /// The time that an upload must take to get a standby copy at another node. A shorter one starts again if its node
    /// fails.
    pub fn slow_upload(self, time_box: Duration) -> Duration {
        self.outage().max(time_box / 20)
    }

    /// The most time that a punctual site loses when its node fails. It must reach another node, and may have to send
    /// its upload again, which took no longer than the time box.
    pub fn lost_with_its_node(self, time_box: Duration, quorum: u32) -> Duration {
        self.online_after_its_node(time_box, quorum) + self.slow_upload(time_box).min(time_box)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn for_every_setting(holds: impl Fn(Timing) -> bool) {
        for ms in u64::from(RoundTrip::SHORTEST)..=RoundTrip::LONGEST.into() {
            assert!(holds(Timing::new(ms.try_into().unwrap())), "with a round trip of {ms} ms");
        }
    }

    #[test]
    fn only_a_large_study_waits_longer_and_its_sites_stay_online_while_they_move() {
        let timing = Timing::default();
        assert_eq!(timing.gathering(99), Duration::ZERO);
        assert_eq!(timing.hold(Duration::ZERO, 800), timing.hold(Duration::ZERO, 0));
        for quorum in [200, 2000, 6700, u32::MAX] {
            let leaves_after =
                timing.hold(Duration::ZERO, quorum) + timing.suspicion() + timing.queueing(quorum);
            assert!(2 * leaves_after < timing.online_after_its_node(Duration::ZERO, quorum));
            assert!(timing.gathering(quorum) < timing.suspicion() / 4);
        }
    }

    #[test]
    fn the_default_elects_a_leader_in_a_second_and_a_half() {
        assert_eq!(Timing::default().election(), Duration::from_millis(1500));
    }

    #[test]
    fn a_handover_that_fails_leaves_time_for_an_ordinary_election() {
        for_every_setting(|timing| timing.delayed_answer() > timing.election());
    }

    #[test]
    fn a_poll_that_is_kept_during_an_election_is_answered_before_its_site_leaves() {
        for_every_setting(|timing| {
            timing.hold_during_election() + timing.new_connection() <= timing.suspicion()
        });
    }

    #[test]
    fn a_site_that_moves_to_another_node_stays_online_meanwhile() {
        for_every_setting(|timing| {
            let moving = timing.hold(Duration::ZERO, 0) + timing.suspicion() + timing.new_connection();
            let reported = timing.failover() + timing.report_interval() + timing.round_trip();
            moving < timing.failover() && reported < timing.online_after_poll()
        });
    }

    #[test]
    fn a_peer_is_suspected_only_after_time_to_connect_and_long_before_its_call_fails() {
        for_every_setting(|timing| {
            (timing.new_connection()..timing.silence() / 2).contains(&timing.suspicion())
        });
    }

    #[test]
    fn one_slow_report_does_not_make_a_batch_lost() {
        for_every_setting(|timing| timing.failover() > 2 * (timing.suspicion() + timing.report_interval()));
    }
}
