//! Decides whether a node is sick, from its own lag and its peers'. It does no I/O and reads no clock.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_ledger::NodeId;
use wardround_protocol::Timing;

use crate::peers::vitals::Condition;

/// How many times the majority's lag a node's own must be to count as late. A node that is three times slower, with the
/// usual spread between two samples, stays well below that.
pub const MARGIN: f32 = 10.0;
/// Lateness is forgiven this many times more slowly than it is earned, so being late over a third of the time adds up.
const FORGIVENESS: u32 = 2;

/// How a node compares with the others at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Prompt,
    Late,
    /// No majority of the replicas works without this node, so it must do what it can.
    Needed,
    /// The node hears no peer, and so has nothing to compare with.
    Alone,
}

/// Turns comparisons into a verdict that does not flap. It is a leaky bucket, which fills while the node is late.
pub struct Judge {
    timing: Timing,
    lateness: Duration,
    is_sick: bool,
}

/// The lag within which a majority of the replicas are working, if so many are among `nodes`.
///
/// No majority can have ten times this lag, so nodes that are all equally slow all stay.
pub fn majority_lag<'a>(
    replicas: &BTreeSet<NodeId>,
    nodes: impl Iterator<Item = &'a Condition>,
) -> Option<f32> {
    let working = nodes.filter(|node| node.is_working && replicas.contains(&node.node));
    let mut lags: Vec<_> = working.map(|node| node.lag).collect();
    lags.sort_by(f32::total_cmp);
    lags.get(replicas.len() / 2).copied()
}

/// The peers that should lead in this node's place, although it is not sick. If there are none it keeps the lead, so the log,
/// operators and the other studies go on.
///
/// One kind can validate more studies. Among equals, one that has not yet failed to finish a round is better. So is one whose command has not hung, because a command that has
/// hung gets ten times as long in its next run.
///
/// The other kind has more working links. A leader's `broken_links` make its followers late, so that there may be no prompt
/// majority, and no node steps aside.
pub fn better_leaders(own: &Condition, broken_links: usize, peers: &[Condition]) -> BTreeSet<NodeId> {
    let troubles =
        |node: &Condition| (node.cannot_validate.len(), node.cannot_finish.len(), node.hung_validations);
    let lacks_links = broken_links > 0 && own.majority_lag.is_none_or(|lag| lag > MARGIN);
    let is_better = |peer: &&Condition| match lacks_links {
        true => peer.lag <= 1.0 && peer.late_links < broken_links,
        false => troubles(peer) < troubles(own),
    };
    peers.iter().filter(|peer| peer.is_working).filter(is_better).map(|peer| peer.node).collect()
}

impl Comparison {
    /// A node may not hear the prompt peers, so it also takes the word of those that it hears. Otherwise two nodes with the
    /// same bad links would each find the other as late, and both stay.
    pub fn of(own_lag: f32, replicas: &BTreeSet<NodeId>, peers: &[Condition]) -> Self {
        let hearsay = peers.iter().filter(|peer| peer.is_working).filter_map(|peer| peer.majority_lag);
        match hearsay.chain(majority_lag(replicas, peers.iter())).reduce(f32::min) {
            Some(usual) if own_lag > 1.0 && own_lag > MARGIN * usual => Self::Late,
            Some(_) => Self::Prompt,
            None if peers.is_empty() => Self::Alone,
            None => Self::Needed,
        }
    }
}

impl Judge {
    pub fn new(timing: Timing) -> Self {
        Self { timing, lateness: Duration::ZERO, is_sick: false }
    }

    /// Takes the comparison at the end of `elapsed`, and says whether the node should now be aside.
    pub fn is_sick_after(&mut self, elapsed: Duration, comparison: Comparison) -> bool {
        // One look after a long pause of the process must not decide alone.
        let elapsed = elapsed.min(self.timing.suspicion());
        // A node must be late for longer than another node's failure could explain.
        let patience = self.timing.failover();
        self.lateness = match comparison {
            Comparison::Late => (self.lateness + elapsed).min(patience),
            Comparison::Prompt => self.lateness.saturating_sub(elapsed / FORGIVENESS),
            Comparison::Needed => Duration::ZERO,
            Comparison::Alone => self.lateness,
        };
        self.is_sick = if self.is_sick { !self.lateness.is_zero() } else { self.lateness >= patience };
        self.is_sick
    }
}

#[cfg(test)]
mod tests {
    use Comparison::{Alone, Late, Needed, Prompt};

    use wardround_identity::Digest;
    use wardround_protocol::RoundId;

    use super::*;
    use crate::peers::vitals::Vitals;

    const LOOK: Duration = Duration::from_millis(200);

    /// How each of these replicas compares, when all hear each other.
    fn compare<const N: usize>(lags: [f32; N]) -> [Comparison; N] {
        let replicas = BTreeSet::from_iter(0..N as u64);
        let mut all: Vec<_> = (0..)
            .zip(lags)
            .map(|(node, lag)| Condition { node, lag, is_working: true, ..Condition::default() })
            .collect();
        let usual = majority_lag(&replicas, all.iter());
        all.iter_mut().for_each(|node| node.majority_lag = usual);
        std::array::from_fn(|node| {
            Comparison::of(lags[node], &replicas, &[&all[..node], &all[node + 1..]].concat())
        })
    }

    /// For how many whole seconds the node is sick while `comparison` holds at each look for this long.
    fn sick_s(judge: &mut Judge, seconds: u32, comparison: impl Fn(u32) -> Comparison) -> usize {
        (0..5 * seconds).filter(|&look| judge.is_sick_after(LOOK, comparison(look))).count() / 5
    }

    #[test]
    fn a_minority_that_is_far_slower_than_the_rest_is_late() {
        assert_eq!(compare([0.1, 0.1, 10.0]), [Prompt, Prompt, Late]);
        assert_eq!(compare([5.0, 0.1, 0.1, 900.0, 0.1]), [Late, Prompt, Prompt, Late, Prompt]);
    }

    #[test]
    fn nobody_is_late_if_a_majority_is_slow_or_one_is_only_three_times_slower_or_within_its_allowance() {
        for lags in [[50.0; 3], [0.1, 50.0, 50.0], [2.0, 2.0, 6.0], [0.001, 0.001, 0.9]] {
            assert_eq!(compare(lags), [Prompt; 3]);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: slow-node-stays")]
    fn a_node_that_is_fifty_times_slower_than_its_peers_is_late() {
        assert_eq!(compare([0.01, 0.01, 0.5])[2], Late, "known issue: slow-node-stays: it keeps its work");
    }

    #[test]
    fn a_node_that_hears_only_the_leader_believes_what_that_says_of_the_majority() {
        let replicas = BTreeSet::from_iter(1..=5);
        let leader =
            |majority_lag| [Condition { node: 1, is_working: true, majority_lag, ..Condition::default() }];
        assert_eq!(Comparison::of(20.0, &replicas, &leader(Some(0.1))), Late);
        assert_eq!(Comparison::of(20.0, &replicas, &leader(None)), Needed);
        assert_eq!(Comparison::of(20.0, &replicas, &[]), Alone);
    }

    #[test]
    fn two_late_nodes_of_five_that_miss_a_prompt_one_do_not_excuse_each_other() {
        let replicas = BTreeSet::from_iter(1..=5);
        let heard = |usual| {
            [(2, 20.0, 20.0), (3, 0.1, usual), (4, 0.1, usual)].map(|(node, lag, usual)| Condition {
                node,
                lag,
                is_working: true,
                majority_lag: Some(usual),
                ..Condition::default()
            })
        };
        assert_eq!(Comparison::of(20.0, &replicas, &heard(0.1)), Late);
        // If the fifth is dead or late too, nobody hears a prompt majority.
        assert_eq!(Comparison::of(20.0, &replicas, &heard(20.0)), Prompt);
    }

    #[test]
    fn a_leader_whose_links_leave_no_prompt_majority_hands_over_to_a_prompt_peer_with_more() {
        let peers = [(2, 0.1, 1), (3, 20.0, 1), (4, 0.1, 2)].map(|(node, lag, late_links)| Condition {
            node,
            lag,
            late_links,
            is_working: true,
            ..Condition::default()
        });
        let heirs = |majority_lag, broken_links| {
            Vec::from_iter(better_leaders(
                &Condition { majority_lag, ..Condition::default() },
                broken_links,
                &peers,
            ))
        };
        assert_eq!(heirs(Some(20.0), 2), [2]);
        assert_eq!(heirs(None, 3), [2, 4]);
        assert!(heirs(Some(0.1), 2).is_empty());
        // A dead node costs every other one link.
        assert!(heirs(Some(20.0), 1).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_keeps_failing_to_finish_a_round_hands_over_to_one_that_has_not() {
        let (vitals, round) =
            (Vitals::new(1, Timing::default()), RoundId { study: Digest::default(), number: 7 });
        let condition = |node, has_ended: bool| Condition {
            node,
            is_working: true,
            cannot_finish: vitals.lasting_failures(|_| has_ended),
            ..Condition::default()
        };
        let fresh = condition(3, false);
        for second in 0..=11 {
            assert!(condition(1, false).cannot_finish.is_empty(), "after {second} s");
            vitals.note_failure_to_finish(round, "no room".into());
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let peers = [condition(2, false), fresh];
        assert_eq!(Vec::from_iter(better_leaders(&condition(1, false), 0, &peers)), [3]);
        vitals.set_own(condition(1, false));
        assert!(vitals.unable_to_finish(round.study)[0].to_string().contains("no room"));
        assert!(better_leaders(&condition(1, true), 0, &peers).is_empty());
    }

    #[test]
    fn a_node_steps_aside_after_three_seconds_and_comes_back_six_after_it_is_prompt_again() {
        let mut judge = Judge::new(Timing::default());
        assert_eq!(sick_s(&mut judge, 100, |_| Late), 97);
        assert_eq!(sick_s(&mut judge, 100, |_| Alone), 100);
        assert_eq!(sick_s(&mut judge, 100, |_| Prompt), 5);
    }

    #[test]
    fn hiccups_are_forgiven_but_a_node_that_is_late_half_the_time_stays_aside() {
        let mut judge = Judge::new(Timing::default());
        assert!(!judge.is_sick_after(Duration::from_secs(60), Late));
        assert_eq!(sick_s(&mut judge, 600, |look| if look % 50 >= 40 { Late } else { Prompt }), 0);
        assert!(sick_s(&mut judge, 600, |look| if look % 10 < 5 { Late } else { Prompt }) > 590);
    }

    #[test]
    fn a_sick_node_comes_back_at_once_if_there_is_no_majority_without_it() {
        let mut judge = Judge::new(Timing::default());
        assert_eq!(sick_s(&mut judge, 10, |_| Late), 7);
        assert!(!judge.is_sick_after(LOOK, Needed));
    }
}
