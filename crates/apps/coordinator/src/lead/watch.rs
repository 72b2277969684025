//! For how long this node has been able to see which sites are online.
//!
//! A site's silence says that it is gone only if somebody was listening. While a node is down, frozen or without a
//! leader, it hears of no site, and the sites may be waiting on dead connections. So the leader takes no site for
//! offline until its node has served, without a break, for as long as a site needs to find a working node.
//!
//! A node also takes no answers while its log is stalled, as when the disks are busy, though it still hears the polls.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wardround_protocol::Timing;

use crate::log::Log;

pub struct Watch {
    timing: Timing,
    /// The first and the last moment at which the node was found serving, since the last break.
    span: Mutex<Option<(Instant, Instant)>>,
    /// The entry that the log is to apply next, and when it was first found waiting.
    waiting_entry: Mutex<Option<(u64, Instant)>>,
}

impl Watch {
    pub fn new(timing: Timing) -> Self {
        Self { timing, span: Mutex::default(), waiting_entry: Mutex::default() }
    }

    /// Runs once the node has caught up. It looks at intervals, since nothing else tells a node that it was frozen.
    pub async fn keep(&self, log: &Log) {
        loop {
            if log.in_touch() {
                self.note_serving();
            }
            self.note_waiting_entry(log.next_unapplied_entry());
            sleep(self.timing.report_interval()).await;
        }
    }

    pub fn unbroken_for(&self) -> Duration {
        self.began().map_or(Duration::ZERO, |began| began.elapsed())
    }

    pub fn is_log_stalled(&self) -> bool {
        self.waiting_entry.lock().is_some_and(|(_, since)| since.elapsed() > self.timing.suspicion())
    }

    fn note_waiting_entry(&self, entry: Option<u64>) {
        let mut waiting = self.waiting_entry.lock();
        if waiting.map(|(before, _)| before) != entry {
            *waiting = entry.map(|entry| (entry, Instant::now()));
        }
    }

    fn note_serving(&self) {
        let now = Instant::now();
        let began = self.began().unwrap_or(now);
        *self.span.lock() = Some((began, now));
    }

    /// An ordinary election is no break, because every site stays online through it.
    fn began(&self) -> Option<Instant> {
        let (began, last) = (*self.span.lock())?;
        (last.elapsed() < self.timing.failover()).then_some(began)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_election_is_no_break_but_a_longer_freeze_is() {
        let timing = Timing::default();
        let watch = Watch::new(timing);
        watch.note_serving();
        advance(timing.election()).await;
        watch.note_serving();
        assert_eq!(watch.unbroken_for(), timing.election());
        advance(timing.online_after_poll()).await;
        assert_eq!(watch.unbroken_for(), Duration::ZERO);
        watch.note_serving();
        assert_eq!(watch.unbroken_for(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_log_is_stalled_only_while_one_entry_keeps_waiting() {
        let watch = Watch::new(Timing::default());
        let mut stalled = Vec::new();
        for entry in [None, None, Some(7), Some(8), Some(8), Some(9)] {
            advance(Duration::from_secs(2)).await;
            watch.note_waiting_entry(entry);
            stalled.push(watch.is_log_stalled());
        }
        assert_eq!(stalled, [false, false, false, false, true, false]);
    }
}
