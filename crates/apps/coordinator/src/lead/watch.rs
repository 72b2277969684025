//! For how long this node has been able to see which sites are online.
//!
//! A site's silence says that it is gone only if somebody was listening. While a node is down, frozen or without a
//! leader, it hears of no site, and the sites may be waiting on dead connections. So the leader takes no site for
//! offline until its node has served, without a break, for as long as a site needs to find a working node.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wardround_protocol::Timing;

use crate::log::Log;

pub struct Watch {
    timing: Timing,
    /// The first and the last moment at which the node was found serving, since the last break.
    span: Mutex<Option<(Instant, Instant)>>,
}

impl Watch {
    pub fn new(timing: Timing) -> Self {
        Self { timing, span: Mutex::default() }
    }

    /// Runs once the node has caught up. It looks at intervals, since nothing else tells a node that it was frozen.
    pub async fn keep(&self, log: &Log) {
        loop {
            if log.in_touch() {
                self.note_serving();
            }
            sleep(self.timing.report_interval()).await;
        }
    }

    pub fn unbroken_for(&self) -> Duration {
        self.began().map_or(Duration::ZERO, |began| began.elapsed())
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
}
