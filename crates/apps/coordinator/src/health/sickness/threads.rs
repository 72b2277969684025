//! Measures whether the node's threads take on work.
//!
//! A pool that is busy with a large sum may also keep a job waiting for long. So the wait counts only while none of the
//! pool's threads is running or ready to run.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wardround_net::blocking;
use wardround_protocol::{SicknessCause, Timing};

use super::lags::Symptom;
use crate::peers::vitals::Lag;

/// Keeps passing an empty job through a blocking thread to the pool that does the arithmetic.
#[derive(Default)]
pub struct ThreadProbe {
    waiting_since: Mutex<Option<Instant>>,
    /// The files in which Linux gives the state of each of the pool's threads.
    states: OnceLock<Vec<Option<PathBuf>>>,
}

impl ThreadProbe {
    pub async fn run(&self, timing: Timing) {
        if !wardround_threads::is_simulated() {
            let own_state =
                || Some(Path::new("/proc").join(std::fs::read_link("/proc/thread-self").ok()?).join("stat"));
            _ = self.states.set(blocking(move || rayon::broadcast(|_| own_state())).await);
        }
        loop {
            *self.waiting_since.lock() = Some(Instant::now());
            blocking(|| rayon::scope(|_| {})).await;
            *self.waiting_since.lock() = None;
            sleep(timing.report_interval()).await;
        }
    }

    pub fn lag(&self, timing: Timing) -> Symptom {
        let mut since = self.waiting_since.lock();
        if since.is_some() && self.is_pool_busy() {
            *since = Some(Instant::now());
        }
        let lag = since.map(|since| Lag::new(since.elapsed(), timing.suspicion()));
        Symptom::new(lag.unwrap_or_default(), SicknessCause::Threads, "a job for its worker threads")
    }

    /// A thread whose state cannot be read is taken to be running.
    fn is_pool_busy(&self) -> bool {
        let is_asleep =
            |file: &PathBuf| std::fs::read_to_string(file).is_ok_and(|state| !state.contains(") R "));
        self.states.get().into_iter().flatten().any(|file| !file.as_ref().is_some_and(is_asleep))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::Duration;

    use super::*;

    static BUSY: AtomicBool = AtomicBool::new(true);

    #[tokio::test]
    async fn a_pool_that_is_stuck_lags_and_one_that_is_busy_does_not() {
        let (probe, timing, lock) =
            (ThreadProbe::default(), Timing::default(), Arc::new(tokio::sync::RwLock::new(())));
        let until = async |holds: &dyn Fn() -> bool| {
            while !holds() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let test = async {
            until(&|| probe.states.get().is_some()).await;
            let (held, wanted) = (lock.write().await, lock.clone());
            rayon::spawn_broadcast(move |thread| {
                while thread.index() == 0 && BUSY.load(Relaxed) {
                    std::thread::yield_now();
                }
                drop(wanted.blocking_read());
            });
            sleep(timing.suspicion()).await;
            until(&|| probe.waiting_since.lock().is_some()).await;
            assert!(probe.lag(timing).lag.ratio < 0.5);
            BUSY.store(false, Relaxed);
            until(&|| probe.lag(timing).lag.ratio > 0.5).await;
            drop(held);
        };
        tokio::select! {
            () = probe.run(timing) => {}
            ended = tokio::time::timeout(Duration::from_secs(60), test) => ended.unwrap(),
        }
    }
}
