//! Learns how long a connection may be silent before something on the way cuts it.
//!
//! A poll that dies in silence is followed by one that asks for an answer at once. If that comes, the network is up,
//! and it was the silence that killed. Twice in a row is taken for a firewall.

use std::time::Duration;

use tokio::time::Instant;
use tracing::info;
use wardround_protocol::Timing;

pub struct Silence {
    timing: Timing,
    longest: Duration,
    limit: Duration,
    changed: Instant,
    /// The hold of a poll that has just died, and when.
    death: Option<(Duration, Instant)>,
    died_before: bool,
}

/// How long a learned limit holds before it is doubled again. It may have been chance, or the firewall may have changed.
const SECOND_CHANCE: Duration = Duration::from_secs(3600);

impl Silence {
    pub fn new(timing: Timing, longest: Duration) -> Self {
        Self { timing, longest, limit: longest, changed: Instant::now(), death: None, died_before: false }
    }

    pub fn limit(&self) -> Duration {
        self.limit
    }

    pub fn hold(&self, wanted: Duration) -> Duration {
        if self.death.is_some() { Duration::ZERO } else { wanted.min(self.limit) }
    }

    pub fn failed(&mut self, hold: Duration, lasted: Duration) {
        if hold.min(lasted) > self.least() {
            self.death = Some((hold, Instant::now()));
        }
    }

    pub fn answered(&mut self) {
        // An answer that comes much later than the dead poll shows only that an outage has ended.
        let killed = self.death.take().filter(|(_, at)| at.elapsed() < self.timing.outage());
        match killed {
            Some((hold, _)) if self.died_before => {
                self.set((hold / 2).max(self.least()));
                info!("something seems to cut silent connections; polls now last at most {:?}", self.limit);
            }
            None if self.changed.elapsed() > SECOND_CHANCE => self.set(self.longest.min(self.limit * 2)),
            _ => {}
        }
        self.died_before = killed.is_some();
    }

    /// The shortest limit that is ever learned.
    fn least(&self) -> Duration {
        self.timing.suspicion()
    }

    fn set(&mut self, limit: Duration) {
        (self.limit, self.changed) = (limit, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const HOLD: Duration = Duration::from_secs(20);

    async fn lose_a_poll(silence: &mut Silence, outage: Duration) {
        silence.failed(silence.hold(HOLD), Duration::from_secs(7));
        assert_eq!(silence.hold(HOLD), Duration::ZERO);
        advance(outage).await;
        silence.answered();
    }

    #[tokio::test(start_paused = true)]
    async fn polls_shorten_while_silence_kills_them_and_lengthen_again_later() {
        let mut silence = Silence::new(Timing::default(), HOLD);
        for expected_s in [20, 10, 5] {
            lose_a_poll(&mut silence, Duration::ZERO).await;
            assert_eq!(silence.hold(HOLD).as_secs(), expected_s);
        }
        for expected_s in [10, 20, 20] {
            advance(2 * SECOND_CHANCE).await;
            silence.answered();
            assert_eq!(silence.limit().as_secs(), expected_s);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_outages_nor_stray_resets_shorten_polls() {
        let mut silence = Silence::new(Timing::default(), HOLD);
        for outage_s in [60, 60, 0] {
            lose_a_poll(&mut silence, Duration::from_secs(outage_s)).await;
        }
        silence.answered();
        lose_a_poll(&mut silence, Duration::ZERO).await;
        assert_eq!(silence.hold(HOLD), HOLD);
    }
}
