//! How long to wait: for news, for a late answer, and before trying again.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Under the half minute after which proxies commonly cut a silent connection.
pub const LONGEST_HOLD: Duration = Duration::from_secs(20);

/// Until an invitation has told how long rounds take.
pub const FIRST_HOLD: Duration = Duration::from_secs(2);

/// A dead node goes unnoticed for up to one hold, which should be small beside a round. With the shortest, a site
/// leaves a frozen leader about when the next is elected.
pub fn hold_for(expected_training: Duration) -> Duration {
    (expected_training / 20).max(Duration::from_millis(400))
}

/// How late an answer may be before its node is left.
///
/// It grows with each miss. If the site's own machine or link is what is slow, every node looks dead, and a fixed
/// limit would have it hop from one to the next for ever.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slack {
    extra: Duration,
}

impl Slack {
    const LEAST: Duration = Duration::from_secs(1);
    const MOST_EXTRA: Duration = Duration::from_secs(60);

    pub fn get(self) -> Duration {
        Self::LEAST + self.extra
    }

    pub fn missed(&mut self) {
        self.extra = (self.extra * 2 + Self::LEAST / 2).min(Self::MOST_EXTRA);
    }

    pub fn answered(&mut self, late_by: Duration) {
        self.extra = (self.extra * 3 / 4).max(late_by * 2).min(Self::MOST_EXTRA);
    }
}

/// Waits a small share of the time that the trouble has lasted. A site that was out for a whole round must be back
/// while the next is still forming its cohort.
#[derive(Debug, Default)]
pub struct Backoff {
    since: Option<Instant>,
}

impl Backoff {
    const LEAST: Duration = Duration::from_millis(20);
    const MOST: Duration = Duration::from_secs(10);

    pub async fn wait(&mut self) {
        self.wait_a_share(32, Self::LEAST).await;
    }

    /// Each refusal costs the cluster a line in its audit log.
    pub async fn wait_after_refusal(&mut self) {
        self.wait_a_share(4, Duration::from_secs(1)).await;
    }

    async fn wait_a_share(&mut self, one_in: u32, least: Duration) {
        let lasted = self.since.get_or_insert_with(Instant::now).elapsed();
        sleep(jittered((lasted / one_in).clamp(least, Self::MOST))).await;
    }
}

/// Keeps sites that failed together from all coming back together.
pub fn jittered(span: Duration) -> Duration {
    span.mul_f64(rand::random_range(0.5..1.5))
}
