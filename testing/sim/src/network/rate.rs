//! A link's capacity, shared by every connection that crosses it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// One direction of one link. Clones share the capacity.
#[derive(Clone, Debug)]
pub struct Rate {
    bytes_per_s: Arc<Mutex<f64>>,
    free_at: Arc<Mutex<Instant>>,
}

/// Timers fire up to a millisecond late. A link may make up for this much idle time, or it would never be full.
const SLACK: Duration = Duration::from_millis(3);

impl Rate {
    pub fn mbit(mbit: f64) -> Self {
        Self {
            bytes_per_s: Arc::new(Mutex::new(mbit * 1e6 / 8.0)),
            free_at: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// Changes the capacity for all clones.
    pub fn set_mbit(&self, mbit: f64) {
        *self.bytes_per_s.lock() = mbit * 1e6 / 8.0;
    }

    /// Queues bytes behind those already waiting, and says when they will have crossed.
    pub fn reserve(&self, bytes: usize, now: Instant) -> Instant {
        let mut free_at = self.free_at.lock();
        *free_at =
            (*free_at).max(now - SLACK) + Duration::from_secs_f64(bytes as f64 / *self.bytes_per_s.lock());
        *free_at
    }

    /// How much the link carries in this time.
    pub fn bytes_in(&self, span: Duration) -> usize {
        (*self.bytes_per_s.lock() * span.as_secs_f64()) as usize
    }

    /// A piece small enough that connections take turns without long waits.
    pub fn piece_bytes(&self) -> usize {
        ((*self.bytes_per_s.lock() * 0.01) as usize).clamp(1500, 64 * 1024)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_a_link_and_idle_time_is_not_saved_up() {
        let (rate, later) = (Rate::mbit(8.0), Instant::now() + Duration::from_secs(60));
        assert_eq!(rate.reserve(1_000_000, later), later - SLACK + Duration::from_secs(1));
        assert_eq!(rate.clone().reserve(500_000, later), later - SLACK + Duration::from_millis(1500));
    }
}
