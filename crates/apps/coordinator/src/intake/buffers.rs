//! Buffers for uploads and batches, used again and again: faulting in 80 MB of fresh pages costs more than hashing it.

use std::mem;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::Digest;

use crate::budget::{Budget, Claim};

/// A pool of large buffers for reuse. It never holds more than was once in use at the same time, and sheds what
/// overdrew the budget.
#[derive(Clone, Default)]
pub struct Pool {
    spares: Arc<Mutex<Vec<Vec<u8>>>>,
    budget: Budget,
}

/// Goes back to its pool when dropped. Its contents are left from its last use.
pub struct Buffer {
    bytes: Vec<u8>,
    len: usize,
    pool: Pool,
    _claim: Claim,
}

impl Pool {
    pub fn new(budget: Budget) -> Self {
        Self { spares: Arc::default(), budget }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn take(&self, len: usize) -> Buffer {
        self.lend(len, self.budget.claim(size_for(len)))
    }

    /// Waits until the budget has room.
    pub async fn take_for_upload(&self, study: Digest, len: usize) -> Buffer {
        self.lend(len, self.budget.claim_for_upload(study, size_for(len)).await)
    }

    /// Gives the idle buffers back to the system.
    pub fn drain(&self) {
        let _freed_outside_the_lock = mem::take(&mut *self.spares.lock());
    }

    /// Takes a spare buffer of this size. Without one, others are freed to make up for the new buffer. The smallest go
    /// first, so that a small study's uploads seldom cost a large study its spares.
    fn take_spare(&self, size: usize) -> Option<Vec<u8>> {
        let (mut freed_outside_the_lock, mut owed) = (Vec::new(), size);
        let mut spares = self.spares.lock();
        if let Some(index) = spares.iter().rposition(|spare| spare.len() == size) {
            return Some(spares.swap_remove(index));
        }
        spares.sort_by_key(|spare| std::cmp::Reverse(spare.len()));
        while let Some(smallest) = spares.pop_if(|_| owed > 0) {
            owed = owed.saturating_sub(smallest.len());
            freed_outside_the_lock.push(smallest);
        }
        None
    }

    fn lend(&self, len: usize, claim: Claim) -> Buffer {
        let bytes = self.take_spare(size_for(len)).unwrap_or_else(|| vec![0; size_for(len)]);
        Buffer { bytes, len, pool: self.clone(), _claim: claim }
    }
}

/// A length, rounded up by at most a sixteenth. A proof's length depends on its site's weight, and a batch grows with each
/// site, so buffers of exact lengths would seldom be used again.
fn size_for(len: usize) -> usize {
    len.next_multiple_of((len.next_power_of_two() / 32).max(1))
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[..self.len]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spares = self.pool.spares.lock();
        if spares.is_empty() || !self.pool.budget.is_overdrawn() {
            spares.push(mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_serves_again_for_a_slightly_longer_upload() {
        let pool = Pool::default();
        let first = pool.take(1_000_000).as_ptr();
        let second = pool.take(1_001_000);
        assert_eq!((second.as_ptr(), second.len()), (first, 1_001_000));
        assert!((0..100_000).all(|len| (len..=len + len / 16).contains(&size_for(len))));
    }
}
