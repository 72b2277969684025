//! How hard this node has lately worked its disk and its link. What its own work explains is no sickness.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;
use wardround_protocol::Timing;

use super::thin_link::THIN_BYTES_PER_S;

/// Linux may keep written bytes in memory for about this long. It then writes gigabytes out at once, and every other write
/// or sync waits behind them.
const UNWRITTEN_FOR: Duration = Duration::from_secs(35);
/// The pace at which a poor disk writes them out.
const WRITE_OUT_BYTES_PER_S: f64 = 100e6;
/// No load excuses a longer wait, so a disk that hangs under load is still found.
const LONGEST_WRITE_OUT: Duration = Duration::from_secs(15);
/// A link counts as busy for about this long after a burst, which outlasts a test of the link.
const BUSY_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Load {
    written: Readings,
    carried: Readings,
}

/// A growing count of bytes at several moments, oldest first.
#[derive(Default)]
struct Readings(VecDeque<(Instant, u64)>);

impl Load {
    /// Takes all the bytes that the node has ever written to its disk, and that it has moved for its callers.
    pub fn note(&mut self, written_bytes: u64, carried_bytes: u64) {
        self.written.note(written_bytes, UNWRITTEN_FOR);
        self.carried.note(carried_bytes, BUSY_FOR);
    }

    /// How long a healthy disk may need for the bytes that could still be unwritten.
    pub fn write_out_time(&self) -> Duration {
        Duration::from_secs_f64(self.written.growth() as f64 / WRITE_OUT_BYTES_PER_S).min(LONGEST_WRITE_OUT)
    }

    /// How long a call may wait behind this node's own transfers. A full link drops packets, and a new connection
    /// whose first one is lost waits for a second.
    pub fn link_queueing(&self, timing: Timing) -> Duration {
        if self.is_link_busy() { timing.delayed_answer() } else { Duration::ZERO }
    }

    /// Whether the link has just carried more than a thin one can. A test would get only a share of it.
    pub fn is_link_busy(&self) -> bool {
        self.carried.growth() > THIN_BYTES_PER_S * BUSY_FOR.as_secs()
    }
}

impl Readings {
    fn note(&mut self, bytes: u64, span: Duration) {
        self.0.push_back((Instant::now(), bytes));
        while self.0.pop_front_if(|(at, _)| at.elapsed() > span).is_some() {}
    }

    fn growth(&self) -> u64 {
        self.0.front().zip(self.0.back()).map_or(0, |((_, first), (_, last))| last - first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load after the node has written and carried so many megabytes in each second.
    async fn after(megabytes: impl IntoIterator<Item = u64>) -> Load {
        let (mut load, mut bytes) = (Load::default(), 0);
        load.note(0, 0);
        for megabytes in megabytes {
            tokio::time::advance(Duration::from_secs(1)).await;
            bytes += megabytes * 1_000_000;
            load.note(bytes, bytes);
        }
        load
    }

    #[tokio::test(start_paused = true)]
    async fn written_bytes_excuse_a_wait_but_no_long_one_and_not_for_long() {
        let excused_s = async |megabytes: &[u64]| after(megabytes.to_vec()).await.write_out_time().as_secs();
        assert_eq!(excused_s(&[2; 100]).await, 0);
        assert_eq!(excused_s(&[[500].as_slice(), &[0; 30]].concat()).await, 5);
        assert_eq!(excused_s(&[[500].as_slice(), &[0; 40]].concat()).await, 0);
        assert_eq!(excused_s(&[500; 100]).await, 15);
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_link_excuses_one_lost_attempt_to_connect_but_not_two() {
        let excused = async |megabytes| after([megabytes; 5]).await.link_queueing(Timing::default());
        assert!((1400..3000).contains(&excused(500).await.as_millis()));
        assert_eq!(excused(1).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_is_busy_during_a_burst_and_a_thin_one_never_is() {
        assert!(after([0, 0, 800, 0]).await.is_link_busy());
        assert!(!after([800, 0, 0]).await.is_link_busy());
        assert!(!after([12; 60]).await.is_link_busy());
    }
}
