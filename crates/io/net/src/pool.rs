//! A bounded set of connections that makes room at the expense of whoever holds the most.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout_at};

/// `K` says whose a connection is: an address or a member's name.
pub struct Pool<K>(Arc<Mutex<Occupants<K>>>);

/// A connection's place in a pool, given up when dropped.
pub struct Slot<K: Hash + Eq> {
    pool: Pool<K>,
    owner: K,
    id: u64,
    eviction: oneshot::Receiver<()>,
}

impl<K: Hash + Eq + Clone> Pool<K> {
    pub fn new(capacity: usize) -> Self {
        let (by_owner, changes) = Default::default();
        Self(Arc::new(Mutex::new(Occupants { capacity, count: 0, next_id: 0, by_owner, changes })))
    }

    /// Evicts the owner's oldest connection if it has its `share`, or else the greediest owner's if the pool is full.
    pub fn enter(&self, owner: K, share: usize) -> Slot<K> {
        let mut occupants = self.0.lock();
        let own = occupants.by_owner.get(&owner).filter(|own| own.len() >= share);
        let victim = own.and_then(|own| oldest(&owner, own)).or_else(|| occupants.victim());
        if let Some((victim, id, _)) = victim {
            occupants.remove(&victim, id);
        }
        let (id, (evict, eviction)) = (occupants.next_id, oneshot::channel());
        occupants.next_id += 1;
        occupants.count += 1;
        let occupant = Occupant { since: Instant::now(), _evict_by_dropping: evict };
        occupants.by_owner.entry(owner.clone()).or_default().insert(id, occupant);
        Slot { pool: Self(self.0.clone()), owner, id, eviction }
    }

    /// Whether there is a free place, or another owner would still hold as many as this one after giving one up.
    pub fn owes_a_place_to(&self, owner: &K) -> bool {
        let occupants = self.0.lock();
        let held_by = |owner| occupants.by_owner.get(owner).map_or(0, BTreeMap::len);
        let greediest = occupants.victim();
        greediest.as_ref().is_none_or(|(greediest, ..)| held_by(greediest) > held_by(owner) + 1)
    }

    /// Waits until entering would evict no connection younger than `grace`.
    pub async fn room(&self, grace: Duration) {
        let mut changes = self.0.lock().changes.subscribe();
        loop {
            let victim = self.0.lock().victim();
            let Some((.., since)) = victim.filter(|(.., since)| since.elapsed() < grace) else { return };
            _ = timeout_at(since + grace, changes.changed()).await;
        }
    }
}

impl<K: Hash + Eq> Slot<K> {
    /// Runs `work` until it ends or the slot is needed.
    pub async fn hold<T>(mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            outcome = work => Some(outcome),
            _ = &mut self.eviction => None,
        }
    }
}

impl<K: Hash + Eq> Drop for Slot<K> {
    fn drop(&mut self) {
        self.pool.0.lock().remove(&self.owner, self.id);
    }
}

struct Occupants<K> {
    capacity: usize,
    count: usize,
    next_id: u64,
    by_owner: HashMap<K, BTreeMap<u64, Occupant>>,
    /// Changes when a connection leaves.
    changes: watch::Sender<()>,
}

struct Occupant {
    since: Instant,
    _evict_by_dropping: oneshot::Sender<()>,
}

impl<K: Hash + Eq> Occupants<K> {
    /// Who must go for one more to enter.
    fn victim(&self) -> Option<(K, u64, Instant)>
    where
        K: Clone,
    {
        if self.count < self.capacity {
            return None;
        }
        let greed = |held: &BTreeMap<u64, _>| (held.len(), std::cmp::Reverse(held.keys().next().copied()));
        let (owner, held) = self.by_owner.iter().max_by_key(|(_, held)| greed(held))?;
        oldest(owner, held)
    }

    fn remove(&mut self, owner: &K, id: u64) {
        let Some(held) = self.by_owner.get_mut(owner) else { return };
        self.count -= usize::from(held.remove(&id).is_some());
        if held.is_empty() {
            self.by_owner.remove(owner);
        }
        self.changes.send_replace(());
    }
}

fn oldest<K: Clone>(owner: &K, held: &BTreeMap<u64, Occupant>) -> Option<(K, u64, Instant)> {
    held.first_key_value().map(|(id, occupant)| (owner.clone(), *id, occupant.since))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evicted<const N: usize>(slots: &mut [Slot<&str>; N]) -> [bool; N] {
        slots.each_mut().map(|slot| slot.eviction.try_recv() == Err(oneshot::error::TryRecvError::Closed))
    }

    #[test]
    fn a_full_pool_evicts_the_oldest_of_the_greediest() {
        let pool = Pool::new(3);
        let mut slots = ["modest", "greedy", "greedy", "new", "newer"].map(|owner| pool.enter(owner, 9));
        assert_eq!(evicted(&mut slots), [true, true, false, false, false]);
        let pool = Pool::new(3);
        let mut slots = ["modest", "greedy", "greedy", "greedy", "greedy"].map(|owner| pool.enter(owner, 9));
        assert_eq!(evicted(&mut slots), [false, true, true, false, false]);
    }

    #[test]
    fn an_owner_past_its_share_evicts_only_itself() {
        let pool = Pool::new(9);
        let mut slots = ["other", "one", "one", "one"].map(|owner| pool.enter(owner, 2));
        assert_eq!(evicted(&mut slots), [false, true, false, false]);
        drop(slots);
        assert!(pool.0.lock().count == 0 && pool.0.lock().by_owner.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_waits_out_the_victims_grace() {
        let (pool, start, grace) = (Pool::new(1), Instant::now(), Duration::from_secs(1));
        pool.room(grace).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        let _slot = pool.enter("first", 9);
        pool.room(grace).await;
        assert!(start.elapsed() >= grace);
    }
}
