//! What this node is counting on, as a candidate or a leader.
//!
//! `openraft` counts votes and acknowledgements and cannot be told to forget one. So they are counted here as
//! well, on their way in. If one that still matters came from a voter that has since started again, the term is
//! given up: no more replies are let through, and the leader steps down.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use wardround_planted::{Bug, is_planted};

use crate::{Members, NodeId};

pub(crate) struct Tally {
    pub term: u64,
    pub given_up: bool,
    /// The cluster's members. It may lag a change by a moment, which matters to progress alone.
    pub members: Members,
    me: NodeId,
    leading_since: Option<Instant>,
    committed: Option<u64>,
    pub(crate) support: BTreeMap<NodeId, Support>,
}

/// A vote, and any acknowledgements after it.
#[derive(Default)]
pub(crate) struct Support {
    pub index: Option<u64>,
    heard_at: Option<Instant>,
}

impl Tally {
    pub fn new(me: NodeId, members: Members) -> Self {
        Self {
            term: 0,
            given_up: false,
            members,
            me,
            leading_since: None,
            committed: None,
            support: BTreeMap::new(),
        }
    }

    pub fn begin(&mut self, term: u64) {
        *self = Self { term, ..Self::new(self.me, self.members.clone()) };
    }

    pub fn count_vote(&mut self, voter: NodeId) {
        self.support.entry(voter).or_default();
    }

    /// `index` is `None` for a reply that accepts the leader but holds no entry.
    pub fn count_ack(&mut self, peer: NodeId, index: Option<u64>, now: Instant) {
        let support = self.support.entry(peer).or_default();
        support.index = support.index.max(index);
        support.heard_at = Some(now);
    }

    /// Notes that the term is won, and how far it has committed.
    pub fn lead(&mut self, committed: Option<u64>, now: Instant) {
        self.leading_since.get_or_insert(now);
        self.committed = self.committed.max(committed);
    }

    /// A majority that was complete before any of it knew of the restart is safe, because the voter's probe
    /// meets it. One that is still forming must not include the earlier incarnation, even a learner's,
    /// which may be made a voter meanwhile.
    pub fn voter_restarted(&mut self, voter: NodeId) {
        if let Some(support) = self.support.remove(&voter)
            && !is_planted(Bug::RestartedVoterCounted)
        {
            self.given_up |= self.leading_since.is_none() || support.index > self.committed;
        }
    }

    /// Gives the term up if no majority has answered for too long. A leader that can send but not hear would
    /// otherwise keep its followers from electing another for ever.
    pub fn check_quorum(&mut self, timeout: Duration, now: Instant) {
        let since = self.majority_heard_at(now).or(self.leading_since);
        self.given_up |= since.is_some_and(|since| now.saturating_duration_since(since) > timeout);
    }

    pub fn heard_at(&self, peer: NodeId) -> Option<Instant> {
        self.support.get(&peer)?.heard_at
    }

    /// The latest time since which a majority, with this node in it, has accepted it as leader.
    pub fn majority_heard_at(&self, now: Instant) -> Option<Instant> {
        let heard_at = |&voter: &NodeId| if voter == self.me { Some(now) } else { self.heard_at(voter) };
        let by_majority = self.members.electorates.iter().map(|voters| {
            let mut times: Vec<_> = voters.iter().map(heard_at).collect();
            times.sort();
            *times.get(times.len().checked_sub(1)? / 2)?
        });
        by_majority.min().flatten().filter(|_| !self.given_up)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally() -> Tally {
        Tally::new(1, Members { electorates: vec![[1, 2, 3, 4, 5].into()], ..Members::default() })
    }

    #[test]
    fn a_candidate_gives_up_when_a_voter_that_it_counts_on_restarts() {
        let mut tally = tally();
        tally.count_vote(2);
        tally.voter_restarted(3);
        assert!(!tally.given_up);
        tally.voter_restarted(2);
        assert!(tally.given_up);
    }

    #[test]
    fn a_leader_gives_up_only_if_the_restarted_voter_acknowledged_something_uncommitted() {
        let (mut tally, now) = (tally(), Instant::now());
        tally.count_ack(2, Some(10), now);
        tally.count_ack(3, Some(11), now);
        tally.lead(Some(10), now);
        tally.voter_restarted(2);
        assert!(!tally.given_up);
        tally.voter_restarted(3);
        assert!(tally.given_up);
    }

    #[test]
    fn a_learner_is_no_part_of_a_majority() {
        let (mut tally, now) = (tally(), Instant::now());
        tally.count_ack(2, None, now);
        tally.count_ack(6, None, now);
        assert_eq!(tally.majority_heard_at(now), None);
        tally.count_ack(3, None, now);
        assert_eq!(tally.majority_heard_at(now), Some(now));
    }
}
