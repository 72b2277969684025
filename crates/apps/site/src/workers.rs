//! The threads that mask and prove, and the processor time that they have spent on proofs.
//!
//! Each job gets threads of its own, and only as many as its size repays. Those of a large job run at a low priority.
//! So a proof holds up neither the agent's polls and shares, nor the other agents and nodes on a shared machine.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;
use wardround_threads::{blocking, is_simulated};

/// The processor time of all threads that this process has spent on commitments, proofs and answers to inquests.
/// A job counts once it has ended.
pub fn proving_time() -> Duration {
    Duration::from_nanos(PROVING_NANOSECONDS.load(Relaxed))
}

/// How a study's jobs are run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Workers {
    /// Set with differential privacy. A trainer that is late would otherwise take the cores from the site's proof, and
    /// the coordinator would see that delay.
    pub keep_priority: bool,
}

impl Workers {
    /// Runs `work`, which commits to or proves so many values.
    pub async fn prove<T: Send + 'static>(self, values: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
        let count = |spent: Duration| _ = PROVING_NANOSECONDS.fetch_add(spent.as_nanos() as u64, Relaxed);
        run(self, values, PROVING_NICENESS, work, count).await
    }

    /// Runs `work`, which encodes or masks so many values.
    pub async fn encode<T: Send + 'static>(
        self,
        values: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        run(self, values, ENCODING_NICENESS, work, drop).await
    }
}

pub(crate) fn threads_for(values: u64) -> usize {
    let repaid = (values / VALUES_PER_THREAD).max((values / VALUES_PER_FIRST_THREAD).min(FIRST_THREADS));
    if is_simulated() { 1 } else { (repaid as usize).clamp(1, CORES.min(MOST_THREADS)) }
}

/// Proving this many values takes one core about 50 ms.
const VALUES_PER_THREAD: u64 = 1 << 18;
/// The first few threads come sooner, since a study of thousands of short rounds waits for little but its proofs.
const FIRST_THREADS: u64 = 4;
const VALUES_PER_FIRST_THREAD: u64 = 1 << 16;
/// Each thread of a proof takes several megabytes, and this many outrun any hospital's link.
const MOST_THREADS: usize = 16;
/// Such a thread gets about a tenth of a core that it shares with an ordinary one.
const PROVING_NICENESS: i32 = 10;
/// The link is idle until the words are made, whereas a proof has the whole upload's time. So such a thread gets five times
/// as much as another agent's proof, and half as much as an ordinary one. See `journal/tuning-large-rounds.md`.
const ENCODING_NICENESS: i32 = 3;
const MOST_SPARE_THREADS: usize = 4;
const HAS_THREADS: &str = "the system can start threads";

static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
/// Bounds the threads of large jobs, in a simulator that runs hundreds of agents in one process.
static LARGE_JOBS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(2 * *CORES));
/// Pools of one thread each, which wait for the next small job.
static SPARE_THREADS: Mutex<Vec<ThreadPool>> = Mutex::new(Vec::new());
static PROVING_NANOSECONDS: AtomicU64 = AtomicU64::new(0);

/// Each of the job's threads gives `count` its processor time.
async fn run<T: Send + 'static>(
    workers: Workers,
    values: u64,
    niceness: i32,
    work: impl FnOnce() -> T + Send + 'static,
    count: fn(Duration),
) -> T {
    if is_simulated() {
        return blocking(work).await;
    }
    let threads = threads_for(values);
    if threads == 1 {
        return blocking(move || on_a_spare_thread(work, count)).await;
    }
    let is_large = values >= 2 * VALUES_PER_THREAD;
    let permits = LARGE_JOBS.acquire_many(threads as u32).await;
    let each_thread = move |thread: ThreadBuilder| {
        // On other systems this would lower the priority of the whole process.
        if cfg!(target_os = "linux") && is_large && !workers.keep_priority {
            _ = rustix::process::nice(niceness);
        }
        thread.run();
        count(time_of_this_thread());
    };
    blocking(move || {
        let _permits = permits;
        pool_of(threads).build_scoped(each_thread, |pool| pool.install(work)).expect(HAS_THREADS)
    })
    .await
}

/// A small round has four jobs, and starting a thread with its fresh pages takes longer than two of them do.
fn on_a_spare_thread<T: Send>(work: impl FnOnce() -> T + Send, count: fn(Duration)) -> T {
    let spare = SPARE_THREADS.lock().pop();
    let pool = spare.unwrap_or_else(|| pool_of(1).build().expect(HAS_THREADS));
    let done = pool.install(|| {
        let (before, done) = (time_of_this_thread(), work());
        count(time_of_this_thread().saturating_sub(before));
        done
    });
    let mut spares = SPARE_THREADS.lock();
    if spares.len() < MOST_SPARE_THREADS {
        spares.push(pool);
    }
    done
}

fn pool_of(threads: usize) -> ThreadPoolBuilder {
    ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "prover".into())
}

fn time_of_this_thread() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const EACH: Duration = Duration::from_millis(20);

    /// Held by a test that proves, since the time of proofs is counted for the whole process.
    static PROVING: Semaphore = Semaphore::const_new(1);

    /// Keeps every thread of the job busy for a while, and returns how many there are.
    fn spin() -> u32 {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        rayon::broadcast(|_| while now() < EACH {}).len() as u32
    }

    #[tokio::test]
    async fn the_time_of_every_thread_of_a_proof_is_counted_and_that_of_masking_is_not() {
        let (_alone, before) = (PROVING.acquire().await, proving_time());
        Workers::default().encode(3 * VALUES_PER_FIRST_THREAD, spin).await;
        assert_eq!(proving_time(), before);
        let threads = Workers::default().prove(3 * VALUES_PER_FIRST_THREAD, spin).await;
        assert_eq!(threads as usize, CORES.min(3));
        assert!(proving_time() >= before + EACH * threads, "{:?} on {threads} threads", proving_time());
    }

    #[tokio::test]
    #[cfg(target_os = "linux")]
    async fn a_small_job_gets_one_thread_and_a_large_one_lowers_the_priority_of_its_own_threads_alone() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (usual, of_each) = (niceness(), move || rayon::broadcast(|_| niceness()));
        let lowered_by = |steps: i32| {
            vec![if *CORES > 1 { (usual + steps).min(19) } else { usual }; CORES.min(MOST_THREADS)]
        };
        let _alone = PROVING.acquire().await;
        assert_eq!(Workers::default().prove(u64::MAX, of_each).await, lowered_by(10));
        assert_eq!(Workers::default().encode(u64::MAX, of_each).await, lowered_by(3));
        assert_eq!(
            Workers { keep_priority: true }.encode(u64::MAX, of_each).await,
            vec![usual; CORES.min(MOST_THREADS)]
        );
        assert_eq!(Workers::default().encode(100_000, of_each).await, [usual]);
        assert_eq!(blocking(niceness).await, usual);
    }
}
