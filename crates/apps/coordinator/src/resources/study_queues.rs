//! Lets studies take turns at something that they share, such as the link or the cores that check proofs.
//!
//! In one queue for all, a study with ten thousand requests would keep a study with ten waiting behind them. So each
//! study has its own queue, and only the request at its head waits for the shared thing.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::Digest;

/// The queue of each study, by the digest of its charter.
#[derive(Clone, Default)]
pub struct StudyQueues(Arc<Mutex<BTreeMap<Digest, StudyQueue>>>);

#[derive(Clone, Default)]
pub struct StudyQueue(Arc<tokio::sync::Mutex<()>>);

impl StudyQueues {
    /// The caller has found the study in the ledger, so the queues are no more than the studies.
    pub fn of(&self, study: Digest) -> StudyQueue {
        self.0.lock().entry(study).or_default().clone()
    }
}

impl StudyQueue {
    /// Waits for the study's earlier requests, and then for `shared`, which must serve its callers in their order.
    pub async fn then<T>(&self, shared: impl Future<Output = T>) -> T {
        let _head = self.0.lock().await;
        shared.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::Semaphore;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_thousand_requests_of_one_study_delay_another_studys_by_two() {
        let (queues, worker) = (StudyQueues::default(), Arc::new(Semaphore::new(1)));
        let serve = |study: &[u8]| {
            let (queue, worker) = (queues.of(Digest::of(study)), worker.clone());
            async move {
                let _working = queue.then(worker.acquire()).await;
                sleep(Duration::from_secs(1)).await;
            }
        };
        (0..1000).for_each(|_| drop(tokio::spawn(serve(b"large"))));
        sleep(Duration::from_millis(1)).await;
        let began = Instant::now();
        serve(b"small").await;
        assert!(began.elapsed() <= Duration::from_secs(3), "{:?}", began.elapsed());
    }
}
