//! Threads apart, so that one kind of caller cannot take the cores or lengthen the queues of another.

use std::io;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

/// The threads that carry the connections between nodes, and so Raft's heartbeats. Nothing that can wait long for a lock
/// may run there, since one blocked thread can hold up every socket of its runtime.
pub(crate) static BETWEEN_NODES: LazyLock<Threads> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Threads::start("nodes", cores).expect("failed to spawn threads")
});

/// Runs `work` on another runtime. Dropping the future cancels it.
pub async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let mut task = JoinSet::new();
    task.spawn_on(work, runtime);
    match task.join_next().await.expect("there is one task").map_err(|error| error.try_into_panic()) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // That runtime is shutting down, and the process with it.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// A runtime that may be dropped inside another. That ends its tasks.
pub struct Threads(Option<Runtime>);

impl Threads {
    pub fn start(name: &str, count: usize) -> io::Result<Self> {
        let build =
            || Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build();
        // A runtime that cannot be finished is dropped, which panics on a thread of another runtime.
        let built = std::thread::scope(|scope| {
            let building = std::thread::Builder::new().spawn_scoped(scope, build)?;
            building.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        Ok(Self(Some(built?)))
    }

    pub fn handle(&self) -> Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle().clone()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
