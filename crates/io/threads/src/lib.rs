//! The only way for a node or an agent to hand work to another thread.
//!
//! The operating system decides the order in which threads run, so a run that uses them cannot be repeated. The
//! deterministic simulation therefore calls [`simulate`], after which all work stays on the calling thread.

use std::cell::Cell;
use std::time::Duration;

use tokio::task::JoinHandle;

thread_local! {
    static SIMULATED_DURATION: Cell<Option<fn() -> Duration>> = const { Cell::new(None) };
}

/// Runs blocking work on a thread of its own, where it holds up neither requests nor the timers by which peers are
/// judged. Once begun, the work runs to its end even if the caller goes away.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    run_ahead(work).await
}

/// Like [`blocking`], but the work begins now, and not when its result is first awaited.
pub fn run_ahead<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(work: W) -> impl Future<Output = T> {
    let running = spawn_blocking(work);
    async {
        match running.await {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop the caller.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Like [`blocking`], for a caller that deals with a panic itself.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let Some(duration) = SIMULATED_DURATION.get() else { return tokio::task::spawn_blocking(work) };
    tokio::spawn(async move {
        tokio::time::sleep(duration()).await;
        work()
    })
}

/// Makes all blocking work that this thread starts an ordinary task, which waits for `duration()` and then does it.
pub fn simulate(duration: fn() -> Duration) {
    SIMULATED_DURATION.set(Some(duration));
}

/// Whether this thread runs a simulation, in which no other thread may be started.
pub fn is_simulated() -> bool {
    SIMULATED_DURATION.get().is_some()
}
