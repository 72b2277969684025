//! One account of the model-sized buffers that last: staged uploads, batches and cached files.
//!
//! A round cannot do without its batches and its model, so they never wait, and may overdraw. Uploads wait for what is
//! left. So when a failure leaves a node with more batches, it stages fewer uploads instead of growing.

use tokio::sync::watch;

/// At 20 million parameters: eight uploads, four batches, a model and its compact step.
const BYTES: usize = 1050 << 20;
/// However large the model, one upload can arrive while another's batch is being copied.
pub const LEAST_UPLOADS: usize = 2;

#[derive(Clone, Default)]
pub struct Budget(watch::Sender<Spent>);

/// Paid back when dropped.
pub struct Claim {
    budget: Budget,
    spent: Spent,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    bytes: usize,
    uploads: usize,
}

impl Budget {
    pub fn claim(&self, bytes: usize) -> Claim {
        self.0.send_modify(|total| total.bytes += bytes);
        Claim { budget: self.clone(), spent: Spent { bytes, uploads: 0 } }
    }

    pub async fn claim_for_upload(&self, bytes: usize) -> Claim {
        let spend = |total: &mut Spent| {
            let fits = total.bytes + bytes <= BYTES || total.uploads < LEAST_UPLOADS;
            if fits {
                *total = Spent { bytes: total.bytes + bytes, uploads: total.uploads + 1 };
            }
            fits
        };
        let mut changes = self.0.subscribe();
        while !self.0.send_if_modified(spend) {
            _ = changes.changed().await;
        }
        Claim { budget: self.clone(), spent: Spent { bytes, uploads: 1 } }
    }

    pub fn is_overdrawn(&self) -> bool {
        self.0.borrow().bytes > BYTES
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Spent { bytes, uploads } = self.spent;
        let repay = |total: &mut Spent| {
            *total = Spent { bytes: total.bytes - bytes, uploads: total.uploads - uploads };
        };
        self.budget.0.send_modify(repay);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn admit_all(budget: &Budget) -> Vec<Claim> {
        (0..100).map_while(|_| budget.claim_for_upload(BYTES / 10).now_or_never()).collect()
    }

    #[test]
    fn uploads_get_what_batches_leave_and_never_less_than_two_places() {
        let budget = Budget::default();
        for (batches, uploads) in [(0, 10), (6, 4), (12, 2), (1, 9)] {
            let _batches = budget.claim(BYTES / 10 * batches);
            assert_eq!(admit_all(&budget).len(), uploads);
        }
    }

    #[tokio::test]
    async fn a_waiting_upload_gets_the_room_of_a_batch_that_is_dropped() {
        let budget = Budget::default();
        let (batch, _uploads) = (budget.claim(BYTES / 2), admit_all(&budget));
        let mut waiting = Box::pin(budget.claim_for_upload(BYTES / 10));
        assert!(waiting.as_mut().now_or_never().is_none());
        drop(batch);
        waiting.await;
    }
}
