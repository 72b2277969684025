//! Buffers of an upload's length, used again and again: faulting in 80 MB of fresh pages costs more than hashing it.

use std::mem;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use wardround_identity::Digest;

use crate::budget::{Budget, Claim};

/// A pool of large buffers for reuse. It never holds more than was once in use at the same time, and sheds what
/// overdrew the budget.
#[derive(Clone, Default)]
pub struct Pool {
    spares: Arc<Mutex<Vec<Vec<u32>>>>,
    budget: Budget,
}

/// Goes back to its pool when dropped. Its contents are left from its last use.
pub struct Words {
    words: Vec<u32>,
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

    pub fn take(&self, len: usize) -> Words {
        self.lend(len, self.budget.claim(len * 4))
    }

    /// Waits until the budget has room.
    pub async fn take_for_upload(&self, study: Digest, len: usize) -> Words {
        self.lend(len, self.budget.claim_for_upload(study, len * 4).await)
    }

    /// Gives the idle buffers back to the system.
    pub fn drain(&self) {
        let _freed_outside_the_lock = mem::take(&mut *self.spares.lock());
    }

    /// Takes a spare buffer of this length. Without a spare of this length, others are freed to make up for the new
    /// buffer. The smallest go first, so that a small study's uploads seldom cost a large study its spares.
    fn take_spare(&self, len: usize) -> Option<Vec<u32>> {
        let (mut freed_outside_the_lock, mut owed) = (Vec::new(), len);
        let mut spares = self.spares.lock();
        if let Some(index) = spares.iter().rposition(|spare| spare.len() == len) {
            return Some(spares.swap_remove(index));
        }
        spares.sort_by_key(|spare| std::cmp::Reverse(spare.len()));
        while let Some(smallest) = spares.pop_if(|_| owed > 0) {
            owed = owed.saturating_sub(smallest.len());
            freed_outside_the_lock.push(smallest);
        }
        None
    }

    fn lend(&self, len: usize, claim: Claim) -> Words {
        let spare = self.take_spare(len);
        Words { words: spare.unwrap_or_else(|| vec![0; len]), pool: self.clone(), _claim: claim }
    }
}

impl Words {
    pub fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.words)
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.words)
    }

    /// The words as bytes for sending, without a copy.
    pub fn share(self: &Arc<Self>) -> Bytes {
        as_bytes(self.range(0..self.len()))
    }

    /// Keeps the buffer out of its pool for as long as it lives.
    pub fn range(self: &Arc<Self>, range: Range<usize>) -> impl AsRef<[u32]> + Send + Sync + use<> {
        struct Shared(Arc<Words>, Range<usize>);
        impl AsRef<[u32]> for Shared {
            fn as_ref(&self) -> &[u32] {
                &self.0[self.1.clone()]
            }
        }
        Shared(self.clone(), range)
    }
}

/// Views words as bytes, without a copy.
pub fn as_bytes(words: impl AsRef<[u32]> + Send + 'static) -> Bytes {
    struct Cast<W>(W);
    impl<W: AsRef<[u32]>> AsRef<[u8]> for Cast<W> {
        fn as_ref(&self) -> &[u8] {
            bytemuck::cast_slice(self.0.as_ref())
        }
    }
    Bytes::from_owner(Cast(words))
}

impl Deref for Words {
    type Target = [u32];

    fn deref(&self) -> &[u32] {
        &self.words
    }
}

impl DerefMut for Words {
    fn deref_mut(&mut self) -> &mut [u32] {
        &mut self.words
    }
}

impl Drop for Words {
    fn drop(&mut self) {
        let mut spares = self.pool.spares.lock();
        if spares.is_empty() || !self.pool.budget.is_overdrawn() {
            spares.push(mem::take(&mut self.words));
        }
    }
}
