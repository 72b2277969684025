//! When to stand for election.
//!
//! `openraft`'s own timer is off. It knows nothing of the gate or of slow disks, and would make a new cluster wait
//! out a leader that never was. Timing affects only progress, never safety.

use std::ops::Range;
use std::time::{Duration, Instant};

pub(crate) const HEARTBEAT_MS: u64 = 100;
/// For this long after hearing a leader, a voter refuses other candidates.
pub(crate) const LEASE_MS: u64 = 850;

const AT_START_MS: Range<u64> = 0..100;
const AFTER_LEADER_MS: Range<u64> = 900..1200;
const AFTER_PRE_VOTE_MS: Range<u64> = 150..300;
const AFTER_VOTE_MS: Range<u64> = 300..600;
const MAX_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(crate) struct ElectionTimer {
    due: Option<Instant>,
    term: u64,
    /// Terms in a row without a leader. The wait doubles with each, in case it is too short for some disk or link.
    failed_terms: u32,
}

impl ElectionTimer {
    pub fn heard_leader(&mut self, term: u64, now: Instant) {
        *self = Self { due: Some(now + random(AFTER_LEADER_MS)), term, failed_terms: 0 };
    }

    /// Gives a candidate, this node or another, time to win. `slack` allows for the votes' disk writes.
    pub fn voted(&mut self, term: u64, slack: Duration, now: Instant) {
        if term > self.term {
            let wait = random(AFTER_VOTE_MS) * (1 << self.failed_terms.min(MAX_DOUBLINGS));
            *self = Self { due: Some(now + wait + slack), term, failed_terms: self.failed_terms + 1 };
        }
    }

    /// Whether to ask for pre-votes now. Asking disturbs nobody, so it is soon repeated.
    pub fn fire(&mut self, now: Instant) -> bool {
        let is_due = now >= *self.due.get_or_insert_with(|| now + random(AT_START_MS));
        if is_due {
            self.due = Some(now + random(AFTER_PRE_VOTE_MS));
        }
        is_due
    }
}

fn random(range_ms: Range<u64>) -> Duration {
    Duration::from_millis(rand::random_range(range_ms))
}
