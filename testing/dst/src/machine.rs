//! A computer, from a boot to the next crash: a Tokio runtime of its own, whose clock moves only when it is told to.
//!
//! Dropping the runtime ends all its tasks at once, as a crash does. Not running it is a freeze.

use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance, sleep_until};

use crate::env::{self, Ailments, Env, Ms, STEP};

pub struct Machine {
    runtime: Runtime,
    /// When it booted, by the run's time and by its runtime's.
    booted: (Ms, Instant),
}

impl Machine {
    pub fn boot(now: Ms) -> Self {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .on_thread_start(refuse_thread)
            .build()
            .expect("a runtime without I/O needs nothing that can run out");
        let booted = (now, runtime.block_on(async { Instant::now() }));
        Self { runtime, booted }
    }

    /// Calls `work`, which may spawn tasks on this machine.
    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        let _inside = self.runtime.enter();
        work()
    }

    /// Runs the machine's tasks for one step from `now`. After a freeze its clock first jumps to `now`.
    pub fn run(&self, now: Ms) {
        let start = self.booted.1 + Duration::from_millis(now - self.booted.0);
        self.runtime.block_on(async {
            if Instant::now() < start {
                advance(start - Instant::now()).await;
            }
            sleep_until(start + Duration::from_millis(STEP)).await;
        });
    }
}

/// How long a piece of blocking work takes on the machine that is running, such as a write with its fsync.
pub fn blocking_time() -> Duration {
    Duration::from_millis(env::with(Env::blocking_ms))
}

impl Env {
    fn blocking_ms(&mut self) -> Ms {
        let Ailments { lagging, disk_hung, slow, .. } = self.ailments_of(self.running);
        if self.now < disk_hung {
            disk_hung - self.now
        } else if self.now < lagging && self.chance(0.5) {
            lagging - self.now
        } else if self.now < slow || self.is_stormy() && self.chance(self.plan.storm.slow_work) {
            self.draw(0..300)
        } else {
            self.draw(0..3)
        }
    }
}

fn refuse_thread() {
    eprintln!("a task started a thread, so no run could be replayed; use wardround_threads::blocking");
    std::process::exit(1);
}
