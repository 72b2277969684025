//! The adaptive timeout by which a site tells a dead node from a slow one.

use std::time::Duration;

/// How late an answer may be before its node is left.
///
/// It grows with each timeout. If the site's own machine or link is what is slow, every node looks dead, and a fixed
/// limit would have the site hop from one node to the next for ever.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    least: Duration,
    extra: Duration,
}

/// The most by which the allowance grows.
const MOST_EXTRA: Duration = Duration::from_secs(60);

impl Allowance {
    pub fn new(least: Duration) -> Self {
        Self { least, extra: Duration::ZERO }
    }

    pub fn set_least(&mut self, least: Duration) {
        self.least = least;
    }

    pub fn get(self) -> Duration {
        self.least + self.extra
    }

    pub fn timed_out(&mut self) {
        self.extra = (self.extra * 2 + self.least / 2).min(MOST_EXTRA);
    }

    /// Shrinks the allowance again, but keeps room for twice the delay that was just seen.
    pub fn answered(&mut self, late_by: Duration) {
        self.extra = (self.extra * 3 / 4).max(late_by * 2).min(MOST_EXTRA);
    }
}
