//! The limit on how many trainers run at once. A trainer needs a *seat* for as long as its process lives.

use std::num::NonZeroU32;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// Seats go out in the order in which they were asked for.
#[derive(Clone)]
pub struct Seats {
    free: Arc<Semaphore>,
    /// How many trainers wait for a seat, less how many are leaving theirs.
    shortage: watch::Sender<i32>,
    pub is_limited: bool,
}

pub type Seat = OwnedSemaphorePermit;

/// One trainer's part in the shortage, for as long as this lives.
pub struct Claim(watch::Sender<i32>, i32);

impl Seats {
    pub fn new(limit: Option<NonZeroU32>) -> Self {
        let seats = limit.map_or(Semaphore::MAX_PERMITS, |limit| limit.get() as usize);
        Self {
            free: Semaphore::new(seats).into(),
            shortage: watch::Sender::new(0),
            is_limited: limit.is_some(),
        }
    }

    pub fn try_take(&self) -> Option<Seat> {
        self.free.clone().try_acquire_owned().ok()
    }

    pub async fn take(&self) -> Seat {
        self.shortage.send_modify(|shortage| *shortage += 1);
        let _waiting = Claim(self.shortage.clone(), 1);
        self.free.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Returns once a trainer waits for whom nobody is leaving. The caller must drop its seat before the claim.
    pub async fn until_wanted(&self) -> Claim {
        let mut shortage = self.shortage.subscribe();
        let take_one = |shortage: &mut i32| (*shortage > 0).then(|| *shortage -= 1).is_some();
        while !self.shortage.send_if_modified(take_one) {
            _ = shortage.changed().await;
        }
        Claim(self.shortage.clone(), -1)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.send_modify(|shortage| *shortage -= self.1);
    }
}
