//! When a peer last stopped serving its sites, as far as its reports show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use wardround_ledger::{BootId, NodeId};
use wardround_protocol::Timing;

pub struct Failures {
    timing: Timing,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// The peers that were working at their last report, and when that came.
    working: BTreeMap<NodeId, (BootId, Instant)>,
    /// The peers whose latest call has had neither a prompt answer nor a prompt error.
    silent: BTreeSet<NodeId>,
    last_failure: Option<Instant>,
}

impl Failures {
    pub fn new(timing: Timing) -> Self {
        Self { timing, heard: Mutex::default() }
    }

    /// A peer that has restarted since its last report has failed in between.
    pub fn note_working(&self, peer: NodeId, boot_id: BootId) {
        let mut heard = self.heard.lock();
        if heard.working.insert(peer, (boot_id, Instant::now())).is_some_and(|(before, _)| before != boot_id)
        {
            heard.last_failure = Some(Instant::now());
        }
    }

    /// A peer that stays away has failed only once.
    pub fn note_not_working(&self, peer: NodeId) {
        let mut heard = self.heard.lock();
        if heard.working.remove(&peer).is_some() {
            heard.last_failure = Some(Instant::now());
        }
    }

    pub fn note_silence(&self, peer: NodeId, is_silent: bool) {
        let silent = &mut self.heard.lock().silent;
        _ = if is_silent { silent.insert(peer) } else { silent.remove(&peer) };
    }

    /// Whether some peer may be frozen, so that a site which goes there would wait out a whole poll.
    pub fn is_any_peer_silent(&self) -> bool {
        !self.heard.lock().silent.is_empty()
    }

    /// The time since the last failure. It is zero while a report is overdue, because a frozen peer is known to have
    /// failed only a second later, and a short round could close meanwhile.
    pub fn since_the_last(&self) -> Option<Duration> {
        let (heard, due) = (self.heard.lock(), self.timing.report_interval() + self.timing.round_trip());
        if heard.working.values().any(|(_, at)| at.elapsed() >= due) {
            return Some(Duration::ZERO);
        }
        heard.last_failure.map(|at| at.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const PEER: BootId = BootId { node: 1, nonce: 0 };
    const SECOND: Duration = Duration::from_secs(1);

    /// The least grace after a time box is the time for a new connection.
    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_holds_a_round_within_the_least_grace_but_a_late_report_leaves_no_trace() {
        let failures = Failures::new(Timing::default());
        failures.note_working(1, PEER);
        assert_eq!(failures.since_the_last(), None);
        advance(Timing::default().new_connection()).await;
        assert_eq!(failures.since_the_last(), Some(Duration::ZERO));
        failures.note_working(1, PEER);
        assert_eq!(failures.since_the_last(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_fails_when_it_goes_away_or_restarts_and_not_for_staying_away() {
        let failures = Failures::new(Timing::default());
        failures.note_working(1, PEER);
        for seconds in 1..4 {
            failures.note_not_working(1);
            advance(SECOND).await;
            assert_eq!(failures.since_the_last(), Some(seconds * SECOND));
        }
        failures.note_working(1, PEER);
        assert_eq!(failures.since_the_last(), Some(3 * SECOND));
        failures.note_working(1, BootId { nonce: 1, ..PEER });
        assert_eq!(failures.since_the_last(), Some(Duration::ZERO));
    }
}
