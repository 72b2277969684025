//! Works out when the scheduler must look again.

use std::cell::Cell;
use std::time::Duration;

/// The time until the first of the waits that one look has found unfinished will end.
///
/// Every rule compares a time with its limit through [`Alarm::has_reached`], so no rule has to state its deadline twice.
pub(super) struct Alarm(Cell<Duration>);

impl Alarm {
    pub fn new(at_the_latest: Duration) -> Self {
        Self(Cell::new(at_the_latest))
    }

    /// Whether a time that keeps growing has reached its limit. If not, the alarm is set for when it will.
    pub fn has_reached(&self, elapsed: Duration, limit: Duration) -> bool {
        if elapsed < limit {
            self.0.set(self.0.get().min(limit - elapsed));
        }
        elapsed >= limit
    }

    pub fn rings_in(&self) -> Duration {
        self.0.get()
    }
}
