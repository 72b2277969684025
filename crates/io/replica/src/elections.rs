//! When to stand for election.
//!
//! `openraft`'s own timer is off. It knows nothing of the gate or of slow disks, and would make a new cluster wait
//! out a leader that never was. Timing affects only progress, never safety.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::NodeId;
use crate::timers::Timers;
use crate::types::LogId;

const MAX_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(crate) struct ElectionTimer {
    timers: Timers,
    due: Option<Instant>,
    /// An election is under way, until this node has accepted its winner. Each step of it waits for a disk.
    electing: bool,
    term: u64,
    /// The latest term for which this node has let a pre-candidate go first.
    yielded_term: u64,
    /// The latest term for which this node has withdrawn its own requests for pre-votes, and how often it has done so.
    withdrawn_term: u64,
    withdrawals: u64,
    /// Terms in a row without a leader. The wait doubles with each, in case it is too short for some link.
    failed_terms: u32,
}

impl ElectionTimer {
    pub fn new(timers: Timers) -> Self {
        Self { timers, ..Self::default() }
    }

    pub fn heard_leader(&mut self, term: u64, now: Instant) {
        self.due = Some(now + random(self.timers.election_timeout()));
        self.electing |= term > self.term;
        self.term = term;
        self.failed_terms = 0;
    }

    /// The leader sends no second heartbeat until the first is answered, which takes a write.
    pub fn accepted_leader(&mut self, term: u64, now: Instant) {
        if self.electing && term == self.term {
            self.heard_leader(term, now);
            self.electing = false;
        }
    }

    /// Lets a peer go first to which this node has granted a pre-vote. The peer asks for no votes until it has written
    /// its own, and meanwhile all the others could stand too.
    ///
    /// This node may have asked for pre-votes at the same moment. If both went on, each would vote for itself and
    /// neither would win. So the one of lower rank withdraws, and ignores the answers that are on their way.
    ///
    /// It does each only once a term, since the peer may be unable to hear its answers.
    pub fn granted_pre_vote(&mut self, term: u64, is_outranked: bool, now: Instant) {
        if is_outranked && term > self.withdrawn_term {
            self.withdrawn_term = term;
            self.withdrawals += 1;
        }
        if term > self.yielded_term {
            self.yielded_term = term;
            self.due = self.due.max(Some(now + random(self.timers.wait_after_vote())));
            self.electing = true;
        }
    }

    /// A request for a pre-vote was withdrawn if this number has changed since it was sent.
    pub fn withdrawals(&self) -> u64 {
        self.withdrawals
    }

    /// Gives a candidate, this node or another, time to win.
    pub fn voted(&mut self, term: u64, now: Instant) {
        if term > self.term {
            self.due = Some(
                now + random(self.timers.wait_after_vote()) * (1 << self.failed_terms.min(MAX_DOUBLINGS)),
            );
            self.electing = true;
            self.term = term;
            self.failed_terms += 1;
        }
    }

    /// Whether to ask for pre-votes now. Asking disturbs nobody, so it is soon repeated. `slack` is the time that
    /// an election's writes take.
    pub fn fire(&mut self, slack: Duration, now: Instant) -> bool {
        let due = *self.due.get_or_insert_with(|| now + random(self.timers.wait_at_start()));
        let is_due = now >= if self.electing { due + slack } else { due };
        if is_due {
            self.due = Some(now + random(self.timers.wait_after_pre_vote()));
            self.electing = false;
        }
        is_due
    }
}

/// The order in which nodes that ask for pre-votes at once go first: the better log, and then the lower id.
pub(crate) fn rank(last: Option<LogId>, id: NodeId) -> impl Ord {
    (last, Reverse(id))
}

fn random(range: Range<Duration>) -> Duration {
    rand::random_range(range)
}
