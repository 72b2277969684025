//! Shares threads evenly among sources, however many connections each opens.

use std::collections::HashMap;
use std::hash::Hash;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;

use tokio::sync::Semaphore;

/// A runtime runs its tasks in order. If each source has only a few in that queue, a newcomer waits for only a few.
pub struct Turns<K> {
    at_once: usize,
    by_source: Mutex<HashMap<K, Arc<Semaphore>>>,
}

impl<K: Hash + Eq> Turns<K> {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, by_source: Mutex::default() }
    }

    /// Work needs a turn only to compute, and holds none while it waits for its caller.
    pub async fn take<T>(&self, source: K, work: impl Future<Output = T>) -> T {
        let (turns, mut work) = (self.of(source), pin!(work));
        loop {
            let turn = turns.acquire().await;
            tokio::task::yield_now().await;
            if let Poll::Ready(done) = futures::poll!(&mut work) {
                return done;
            }
            drop(turn);
            futures::pending!();
        }
    }

    fn of(&self, source: K) -> Arc<Semaphore> {
        let mut by_source = self.by_source.lock().unwrap_or_else(PoisonError::into_inner);
        if by_source.len() == by_source.capacity() {
            by_source.retain(|_, turns| Arc::strong_count(turns) > 1);
        }
        by_source.entry(source).or_insert_with(|| Arc::new(Semaphore::new(self.at_once))).clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn a_newcomer_waits_neither_for_a_flood_nor_for_its_own_silent_connections() {
        let (turns, mut tasks) = (Arc::new(Turns::new(1)), JoinSet::new());
        let mut connect = |source: &'static str, is_silent: bool| {
            let work = async move { if is_silent { std::future::pending().await } else { source } };
            let turns = turns.clone();
            tasks.spawn(async move { turns.take(source, work).await });
        };
        connect("site", true);
        (0..1000).for_each(|_| connect("flood", false));
        connect("site", false);
        let mut served_before = 0;
        while tasks.join_next().await.unwrap().unwrap() == "flood" {
            served_before += 1;
        }
        assert!(served_before < 100, "{served_before}");
    }
}
