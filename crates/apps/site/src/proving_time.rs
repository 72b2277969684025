//! The threads that commit and prove, and the processor time that they have spent.
//!
//! Proving has threads of its own. A holder's checks of signatures therefore never queue behind a proof, and all the time
//! of these threads counts as proving.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};
use wardround_threads::{blocking, is_simulated};

/// The processor time that this process has spent on commitments, proofs and answers to inquests.
///
/// It never waits for a busy thread, so the share of a job that other threads took over shows from the next call on.
pub fn proving_time() -> Duration {
    if let Some(pool) = POOL.get() {
        pool.spawn_broadcast(|_| count_this_thread());
    }
    Duration::from_nanos(NANOSECONDS.load(Relaxed))
}

/// Runs `work` on the proving threads.
pub(crate) async fn prove<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if is_simulated() {
        return blocking(work).await;
    }
    let counted = || {
        let result = work();
        count_this_thread();
        result
    };
    blocking(|| POOL.get_or_init(start_threads).install(counted)).await
}

static POOL: OnceLock<ThreadPool> = OnceLock::new();
static NANOSECONDS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static COUNTED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn start_threads() -> ThreadPool {
    let builder = ThreadPoolBuilder::new().thread_name(|index| format!("prover-{index}"));
    builder.build().expect("the system can start threads")
}

fn count_this_thread() {
    let spent = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    NANOSECONDS.fetch_add(spent.saturating_sub(COUNTED.replace(spent)).as_nanos() as u64, Relaxed);
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[tokio::test]
    async fn the_time_of_every_thread_is_counted() {
        const EACH: Duration = Duration::from_millis(20);
        let spin = |_: rayon::BroadcastContext| {
            let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
            let end = now() + EACH;
            while now() < end {}
        };
        let threads = prove(move || rayon::broadcast(spin).len()).await as u32;
        let deadline = Instant::now() + Duration::from_secs(30);
        while proving_time() < EACH * threads {
            assert!(Instant::now() < deadline, "{:?} on {threads} threads", proving_time());
            std::thread::sleep(EACH);
        }
    }
}
