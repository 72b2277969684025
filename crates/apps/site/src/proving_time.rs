//! The processor time that this process has spent on proofs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub fn proving_time() -> Duration {
    Duration::from_micros(MICROSECONDS.load(Relaxed))
}

/// Runs `prove`, and counts the time that it takes on this thread.
pub(crate) fn count_as_proving<T>(prove: impl FnOnce() -> T) -> T {
    let thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let before = thread_time();
    let proof = prove();
    MICROSECONDS.fetch_add(thread_time().saturating_sub(before).as_micros() as u64, Relaxed);
    proof
}

static MICROSECONDS: AtomicU64 = AtomicU64::new(0);
