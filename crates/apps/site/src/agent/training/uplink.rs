//! Measures the speed of the site's own uplink, and of its prover. The slower of the two sets how long an upload takes.
//!
//! An upload is a poor measure, because it competes with all other sites' uploads for the nodes' links. So the site
//! sends a *speed test*: a short body of zeros, which the node times. It does so while the model comes down, when
//! nobody is uploading. An upload is believed only if it was faster than that, so one that waited for its proof does not
//! make the link look slow.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::debug;
use wardround_client::failover::{Link, Nodes, Route};
use wardround_protocol::{MAX_SPEED_TEST_BYTES, SpeedTest};

use crate::agent::stopped::Stopped;
use crate::workers::threads_for;

/// Clones share what has been learned of the link.
#[derive(Clone, Default)]
pub struct Uplink(Arc<Mutex<Learned>>);

/// Times one upload, until it is dropped.
pub struct Stopwatch {
    uplink: Uplink,
    began: Instant,
    bytes: u64,
    has_arrived: bool,
}

#[derive(Default)]
struct Learned {
    speed: Option<Speed>,
    /// How many uploads are left before the next speed test.
    uploads_until_test: u32,
    /// When the last test was made, unless an upload has missed its round since.
    tested_at: Option<Instant>,
    last_upload_bytes: Option<u64>,
    last_proof: Option<Duration>,
    last_transfers: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Speed {
    /// The part of a transfer's time that does not depend on its length.
    latency: Duration,
    seconds_per_byte: f64,
}

/// A speed test is this many times shorter than the model.
const MODEL_PER_TEST: u64 = 32;
/// A shorter test would arrive in one piece, which cannot be timed.
const LEAST_TEST_BYTES: u64 = 32 << 10;
/// Links change, so the test is repeated. It then adds less than 1% to what a site sends.
const UPLOADS_PER_TEST: u32 = 4;
/// Beside uploads that are little longer than the shortest test, it would add far more. It then also waits for this long.
const TIME_BETWEEN_TESTS: Duration = Duration::from_secs(60);
const SHORT_UPLOAD_BYTES: u64 = 4 * LEAST_TEST_BYTES;
/// The processor time that a proof is taken to need for each value, until the site has timed one. It suits a processor
/// with AVX2, and includes the tables that a process makes once.
const FIRST_PROOF_PER_VALUE: Duration = Duration::from_nanos(400);
/// The first proof is taken to get at most this many cores.
const FIRST_PROOF_CORES: usize = 4;

impl Uplink {
    /// How long this link alone needs for so many bytes, if that is known.
    pub fn time_for(&self, bytes: u64) -> Option<Duration> {
        self.0.lock().speed.map(|speed| speed.time_for(bytes))
    }

    /// How long the site needs to prove an update of so many values. It does not depend on the values.
    pub fn time_to_prove(&self, values: usize) -> Duration {
        let cores = threads_for(values as u64).min(FIRST_PROOF_CORES);
        self.0.lock().last_proof.unwrap_or(FIRST_PROOF_PER_VALUE.mul_f64(values as f64 / cores as f64))
    }

    /// A proof that was stopped shows only that it needs longer than it `took`.
    pub fn note_proof(&self, took: Duration, is_made: bool) {
        let last = &mut self.0.lock().last_proof;
        *last = if is_made { Some(took) } else { (*last).max(Some(2 * took)) };
    }

    /// Notes what this round's transfers take, and returns the shorter of the last two. A download that a fault held up
    /// then lengthens no later round.
    pub fn usual_transfers(&self, now: Duration) -> Duration {
        self.0.lock().last_transfers.replace(now).map_or(now, |last| last.min(now))
    }

    pub fn note_upload_bytes(&self, bytes: u64) {
        self.0.lock().last_upload_bytes = Some(bytes);
    }

    pub fn last_upload_bytes(&self) -> Option<u64> {
        self.0.lock().last_upload_bytes
    }

    pub fn is_test_due(&self) -> bool {
        let Learned { uploads_until_test, tested_at, last_upload_bytes, .. } = *self.0.lock();
        let is_too_soon = last_upload_bytes.is_some_and(|bytes| bytes < SHORT_UPLOAD_BYTES)
            && tested_at.is_some_and(|at| at.elapsed() < TIME_BETWEEN_TESTS);
        uploads_until_test == 0 && !is_too_soon
    }

    pub async fn test(&self, nodes: &Nodes<impl Link>, model_bytes: u64) -> Result<(), Stopped> {
        // A test that is broken off costs a connection, and would mostly fare no better in the next round.
        self.0.lock().uploads_until_test = UPLOADS_PER_TEST;
        let bytes = (model_bytes / MODEL_PER_TEST).clamp(LEAST_TEST_BYTES, MAX_SPEED_TEST_BYTES as u64);
        let timed = Route::new(nodes).insist(|link| async move {
            let began = Instant::now();
            let test = link.test_speed(vec![0; bytes as usize].into()).await?;
            Ok(Speed::of(test, bytes, began.elapsed()))
        });
        if let Ok(speed) = timed.await? {
            debug!("the uplink needs {:.1?} for as many bytes as the model has", speed.time_for(model_bytes));
            self.note_test(speed);
        }
        Ok(())
    }

    pub fn time_upload(&self, bytes: u64) -> Stopwatch {
        Stopwatch { uplink: self.clone(), began: Instant::now(), bytes, has_arrived: false }
    }

    fn note_test(&self, speed: Speed) {
        let learned = &mut *self.0.lock();
        (learned.speed, learned.uploads_until_test) = (Some(speed), UPLOADS_PER_TEST);
        learned.tested_at = Some(Instant::now());
    }

    fn note_upload(&self, bytes: u64, took: Duration, has_arrived: bool) {
        let learned = &mut *self.0.lock();
        // An upload that missed its round may mean that the link has become slower.
        learned.uploads_until_test =
            if has_arrived { learned.uploads_until_test.saturating_sub(1) } else { 0 };
        learned.tested_at = learned.tested_at.filter(|_| has_arrived);
        if has_arrived && learned.speed.is_none_or(|speed| took < speed.time_for(bytes)) {
            let seconds_per_byte = took.as_secs_f64() / bytes.max(1) as f64;
            learned.speed = Some(Speed { latency: Duration::ZERO, seconds_per_byte });
        }
    }
}

impl Speed {
    /// `took` is by the site's own clock, and bounds whatever the node claims.
    fn of(test: SpeedTest, bytes: u64, took: Duration) -> Self {
        let claimed_s = test.micros as f64 / 1e6 * bytes as f64 / test.bytes.max(1) as f64;
        let sending = Duration::from_secs_f64(claimed_s.min(took.as_secs_f64()));
        Self { latency: took.saturating_sub(sending), seconds_per_byte: sending.as_secs_f64() / bytes as f64 }
    }

    fn time_for(self, bytes: u64) -> Duration {
        self.latency + Duration::from_secs_f64(self.seconds_per_byte * bytes as f64)
    }
}

impl Stopwatch {
    /// How long the site's link alone should need for this upload, if that is known.
    pub fn expected(&self) -> Option<Duration> {
        self.uplink.time_for(self.bytes)
    }

    /// Returns how long the upload took.
    pub fn arrived(mut self) -> Duration {
        self.has_arrived = true;
        self.began.elapsed()
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        self.uplink.note_upload(self.bytes, self.began.elapsed(), self.has_arrived);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A link that has just been tested at 1,000 bytes a second, with a latency of one second.
    fn tested() -> Uplink {
        let speed = Speed::of(SpeedTest { bytes: 500, micros: 500_000 }, 1000, 2 * SECOND);
        let uplink = Uplink::default();
        uplink.note_test(speed);
        uplink
    }

    #[test]
    fn an_upload_that_queued_does_not_make_the_link_look_slower_and_a_fast_one_makes_it_look_faster() {
        let uplink = tested();
        uplink.note_upload(8000, 100 * SECOND, true);
        assert_eq!(uplink.time_for(8000), Some(9 * SECOND));
        uplink.note_upload(8000, 4 * SECOND, true);
        assert_eq!(uplink.time_for(16_000), Some(8 * SECOND));
    }

    #[test]
    fn an_upload_that_missed_its_round_calls_for_a_new_test() {
        let uplink = tested();
        uplink.note_upload(8000, SECOND, false);
        assert!(uplink.is_test_due());
        assert_eq!(uplink.time_for(8000), Some(9 * SECOND));
    }

    #[tokio::test(start_paused = true)]
    async fn short_uploads_call_for_a_new_test_only_once_a_minute() {
        for (bytes, is_due_at_once) in [(45_000, false), (450_000, true)] {
            let uplink = tested();
            uplink.note_upload_bytes(bytes);
            (0..UPLOADS_PER_TEST).for_each(|_| uplink.note_upload(bytes, SECOND, true));
            assert_eq!(uplink.is_test_due(), is_due_at_once);
            tokio::time::advance(60 * SECOND).await;
            assert!(uplink.is_test_due());
        }
    }

    #[test]
    fn a_proof_is_expected_to_take_as_long_as_the_last_and_longer_after_one_that_missed_its_round() {
        let uplink = Uplink::default();
        assert!(uplink.time_to_prove(20_000_000) >= 2 * SECOND);
        for (took_s, is_made, expected_s) in [(9, true, 9), (1, false, 9), (8, false, 16), (3, true, 3)] {
            uplink.note_proof(took_s * SECOND, is_made);
            assert_eq!(uplink.time_to_prove(20_000_000), expected_s * SECOND);
        }
    }

    #[test]
    fn only_transfers_that_are_slow_twice_in_a_row_are_reported_as_slow() {
        let uplink = Uplink::default();
        let reported =
            [5, 60, 5, 20, 20, 5].map(|seconds| uplink.usual_transfers(seconds * SECOND).as_secs());
        assert_eq!(reported, [5, 5, 5, 5, 20, 5]);
    }

    #[test]
    fn a_node_cannot_make_a_test_look_slower_than_it_was() {
        let speed = Speed::of(SpeedTest { bytes: 0, micros: u64::MAX }, 1000, SECOND);
        assert_eq!(speed.time_for(2000), 2 * SECOND);
    }
}
