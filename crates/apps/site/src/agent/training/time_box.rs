//! How long the trainer may take, if its update is to arrive as the round's time box ends.
//!
//! The coordinator sets the end, and the site allows for its own link, which it knows best. The coordinator can
//! also slow that link down, so the trainer gets the charter's least training time even if less is left.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// Until an upload has been timed: uplinks are commonly this much thinner than downlinks.
const UPLOAD_PER_DOWNLOAD: u32 = 4;

/// Clones share what has been learned of the link.
#[derive(Clone, Default)]
pub struct TimeBox(Arc<Mutex<Option<UploadTime>>>);

/// Times one upload, until it is dropped.
pub struct Stopwatch {
    time_box: TimeBox,
    began: Instant,
    bytes: u64,
    arrived: bool,
}

/// From the first offer to the receipt, smoothed as TCP does round trips (RFC 6298).
#[derive(Clone, Copy)]
struct UploadTime {
    /// The length of the last upload. Lengths differ between rounds, and the next is not known when training begins.
    bytes: u64,
    mean: Duration,
    deviation: Duration,
}

impl TimeBox {
    /// `None` if the round sets no time.
    pub fn time_left(&self, length: Duration, download: Duration) -> Option<Duration> {
        let upload = self.upload().unwrap_or(UploadTime::first(1, download * UPLOAD_PER_DOWNLOAD));
        let left = length.saturating_sub(download + upload.allowance());
        (!length.is_zero()).then_some(left)
    }

    pub fn time_upload(&self, bytes: u64) -> Stopwatch {
        Stopwatch { time_box: self.clone(), began: Instant::now(), bytes, arrived: false }
    }

    fn upload(&self) -> MutexGuard<'_, Option<UploadTime>> {
        self.0.lock()
    }

    /// An upload that the close cut short shows only that the link is slower than that.
    fn learn(&self, bytes: u64, took: Duration, arrived: bool) {
        let mut upload = self.upload();
        *upload = match upload.map(|known| known.scaled_to(bytes)) {
            Some(known) if arrived || took > known.mean => Some(known.after(took)),
            None if arrived => Some(UploadTime::first(bytes, took)),
            known => known,
        };
    }
}

impl UploadTime {
    fn first(bytes: u64, took: Duration) -> Self {
        Self { bytes, mean: took, deviation: took / 8 }
    }

    fn scaled_to(self, bytes: u64) -> Self {
        let ratio = bytes as f64 / self.bytes.max(1) as f64;
        Self { bytes, mean: self.mean.mul_f64(ratio), deviation: self.deviation.mul_f64(ratio) }
    }

    fn after(self, took: Duration) -> Self {
        Self {
            bytes: self.bytes,
            mean: (self.mean * 3 + took) / 4,
            deviation: (self.deviation * 7 + self.mean.abs_diff(took)) / 8,
        }
    }

    /// Arriving late wastes the whole round's work, and arriving early only a little of it. So a link that breaks
    /// now and then gets far more than its mean.
    fn allowance(self) -> Duration {
        self.mean + (4 * self.deviation).max(self.mean / 4)
    }
}

impl Stopwatch {
    pub fn arrived(mut self) {
        self.arrived = true;
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        self.time_box.learn(self.bytes, self.began.elapsed(), self.arrived);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// Of a ten-minute box, after a download of ten seconds.
    fn time_left_after(uploads: &[(u64, bool)]) -> u64 {
        let time_box = TimeBox::default();
        uploads.iter().for_each(|&(took, arrived)| time_box.learn(1000, seconds(took), arrived));
        time_box.time_left(seconds(600), seconds(10)).unwrap().as_secs()
    }

    #[test]
    fn a_thin_link_gets_less_time_to_train() {
        assert_eq!(time_left_after(&[]), 530);
        assert_eq!(time_left_after(&[(64, true); 20]), 510);
        assert_eq!(time_left_after(&[(6400, true)]), 0);
    }

    #[test]
    fn an_unsteady_link_gets_less_than_a_steady_one_of_the_same_mean() {
        assert!(time_left_after(&[(34, true), (94, true)].repeat(10)) < 420);
    }

    #[test]
    fn one_upload_of_twice_the_length_does_not_make_the_link_look_slower() {
        let time_box = TimeBox::default();
        time_box.learn(2000, seconds(128), true);
        time_box.learn(1000, seconds(64), true);
        let left = time_box.time_left(seconds(600), seconds(10)).unwrap();
        assert_eq!(left.as_secs(), time_left_after(&[(64, true); 2]));
    }

    #[test]
    fn an_upload_cut_short_never_makes_the_link_look_faster() {
        assert_eq!(time_left_after(&[(64, true), (1, false)]), time_left_after(&[(64, true)]));
        assert!(time_left_after(&[(64, true), (100, false)]) < time_left_after(&[(64, true)]));
    }
}
