//! How long the trainer may take, if its update is to arrive as the round's time box ends.
//!
//! The coordinator sets the end, and the site allows for its own link, which it knows best.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// However slow the link, this share of the box is for training.
const LEAST_SHARE: f64 = 0.25;
/// Arriving late wastes the whole round's work, and arriving early only a little of it.
const MARGIN: f64 = 1.25;
/// Until an upload has been timed: uplinks are commonly this much thinner than downlinks.
const UPLOAD_PER_DOWNLOAD: u32 = 4;

/// Clones share what has been learned of the link.
#[derive(Clone, Default)]
pub(super) struct TimeBox {
    /// From the first offer to the receipt; 0 before the first upload.
    upload_us: Arc<AtomicU64>,
}

/// Times one upload, until it is dropped.
pub(super) struct Stopwatch {
    time_box: TimeBox,
    began: Instant,
    arrived: bool,
}

impl TimeBox {
    /// `None` if the round sets no time.
    pub fn time_left(&self, length: Duration, download: Duration) -> Option<Duration> {
        let upload = self.upload().unwrap_or(download * UPLOAD_PER_DOWNLOAD);
        let left = length.saturating_sub(download + upload.mul_f64(MARGIN));
        (!length.is_zero()).then(|| left.max(length.mul_f64(LEAST_SHARE)))
    }

    pub fn time_upload(&self) -> Stopwatch {
        Stopwatch { time_box: self.clone(), began: Instant::now(), arrived: false }
    }

    fn upload(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.upload_us.load(Relaxed))).filter(|upload| !upload.is_zero())
    }

    /// An upload that the close cut short shows only that the link is slower than that.
    fn learn(&self, took: Duration, arrived: bool) {
        let estimate = match self.upload() {
            Some(before) if arrived => (before + took) / 2,
            None if arrived => took,
            before => before.unwrap_or_default().max(took.mul_f64(MARGIN)),
        };
        self.upload_us.store(estimate.as_micros() as u64, Relaxed);
    }
}

impl Stopwatch {
    pub fn arrived(mut self) {
        self.arrived = true;
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        self.time_box.learn(self.began.elapsed(), self.arrived);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn a_thin_link_gets_less_time_to_train_but_never_none() {
        let time_box = TimeBox::default();
        assert_eq!(time_box.time_left(seconds(600), seconds(10)), Some(seconds(540)));
        time_box.learn(seconds(64), true);
        assert_eq!(time_box.time_left(seconds(600), seconds(10)), Some(seconds(510)));
        time_box.learn(seconds(6400), false);
        assert_eq!(time_box.time_left(seconds(600), seconds(10)), Some(seconds(150)));
        assert_eq!(time_box.time_left(Duration::ZERO, seconds(10)), None);
    }

    #[test]
    fn an_upload_cut_short_never_makes_the_link_look_faster() {
        let time_box = TimeBox::default();
        time_box.learn(seconds(64), true);
        time_box.learn(seconds(1), false);
        assert_eq!(time_box.upload(), Some(seconds(64)));
    }
}
