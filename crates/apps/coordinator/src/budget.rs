//! One account of the model-sized buffers that last: staged uploads, batches and cached files.
//!
//! A round cannot do without its batches and its model, so they never wait, and may overdraw. Uploads wait for what is
//! left. So when a failure leaves a node with more batches, it stages fewer uploads instead of growing. Each study
//! is owed a few places whatever is left, so that a large study cannot keep a small one waiting.

use std::collections::BTreeMap;

use tokio::sync::watch;
use wardround_identity::Digest;

/// The memory for uploads, batches, cached models and the invited sites. With 300 sites and 20 million parameters it holds
/// four batches, a model, its compact step and seven uploads of 32 bits a parameter, or eleven of 23.
const BYTES: usize = 1080 << 20;
/// About what an invited site's connections and encrypted shares take on each node.
const BYTES_PER_SITE: usize = 128 << 10;
/// Sites are charged no more than this in all, so that uploads are left room to work in.
const MOST_BYTES_FOR_SITES: usize = 320 << 20;
/// However large the model, one upload can arrive while another's batch is being copied.
pub const LEAST_UPLOADS: usize = 2;
/// A study may stage this much even when others have spent the budget. Small uploads need more than two places,
/// because they spend most of their time waiting for round trips.
const LEAST_STAGED_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub struct Budget(watch::Sender<Spent>);

/// Paid back when dropped.
pub struct Claim {
    budget: Budget,
    bytes: usize,
    /// The study, if this is for an upload.
    upload_of: Option<Digest>,
}

#[derive(Default)]
struct Spent {
    bytes: usize,
    /// The part of that which each study's uploads take.
    staged: BTreeMap<Digest, Staged>,
}

#[derive(Default)]
struct Staged {
    bytes: usize,
    uploads: usize,
}

impl Budget {
    pub fn claim(&self, bytes: usize) -> Claim {
        self.0.send_modify(|total| total.bytes += bytes);
        Claim { budget: self.clone(), bytes, upload_of: None }
    }

    /// Sets memory aside for this many invited sites, so that a node with thousands of them stages fewer uploads.
    pub fn claim_for_sites(&self, sites: usize) -> Claim {
        self.claim((sites * BYTES_PER_SITE).min(MOST_BYTES_FOR_SITES))
    }

    pub async fn claim_for_upload(&self, study: Digest, bytes: usize) -> Claim {
        let spend = |total: &mut Spent| {
            let own = total.staged.entry(study).or_default();
            let is_owed = own.uploads < LEAST_UPLOADS || own.bytes + bytes <= LEAST_STAGED_BYTES;
            let fits = is_owed || total.bytes + bytes <= BYTES;
            if fits {
                *own = Staged { bytes: own.bytes + bytes, uploads: own.uploads + 1 };
                total.bytes += bytes;
            }
            fits
        };
        let mut changes = self.0.subscribe();
        while !self.0.send_if_modified(spend) {
            _ = changes.changed().await;
        }
        Claim { budget: self.clone(), bytes, upload_of: Some(study) }
    }

    pub fn is_overdrawn(&self) -> bool {
        self.0.borrow().bytes > BYTES
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.budget.0.send_modify(|total| {
            total.bytes -= self.bytes;
            if let Some(own) = self.upload_of.and_then(|study| total.staged.get_mut(&study)) {
                *own = Staged { bytes: own.bytes - self.bytes, uploads: own.uploads - 1 };
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn admit_all(budget: &Budget) -> Vec<Claim> {
        (0..100)
            .map_while(|_| budget.claim_for_upload(Digest::default(), BYTES / 10).now_or_never())
            .collect()
    }

    #[test]
    fn uploads_get_what_batches_leave_and_never_less_than_two_places() {
        let budget = Budget::default();
        for (batches, uploads) in [(0, 10), (6, 4), (12, 2), (1, 9)] {
            let _batches = budget.claim(BYTES / 10 * batches);
            assert_eq!(admit_all(&budget).len(), uploads);
        }
    }

    #[test]
    fn thousands_of_sites_leave_fewer_places_but_never_take_most_of_them() {
        let budget = Budget::default();
        for (sites, uploads) in [(0, 10), (1000, 8), (3000, 7), (100_000, 7)] {
            let _sites = budget.claim_for_sites(sites);
            assert_eq!(admit_all(&budget).len(), uploads);
        }
    }

    #[test]
    fn a_study_that_has_spent_the_budget_leaves_another_its_places() {
        let budget = Budget::default();
        let _large = admit_all(&budget);
        let small =
            (0..100).map_while(|_| budget.claim_for_upload(Digest::of(b"small"), 4 << 20).now_or_never());
        assert_eq!(Vec::from_iter(small).len(), 8);
    }

    #[tokio::test]
    async fn a_waiting_upload_gets_the_room_of_a_batch_that_is_dropped() {
        let budget = Budget::default();
        let (batch, _uploads) = (budget.claim(BYTES / 2), admit_all(&budget));
        let mut waiting = Box::pin(budget.claim_for_upload(Digest::default(), BYTES / 10));
        assert!(waiting.as_mut().now_or_never().is_none());
        drop(batch);
        waiting.await;
    }
}
