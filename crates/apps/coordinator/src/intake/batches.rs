//! The sums that this node keeps in memory, its own and other nodes'.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use wardround_identity::Digest;
use wardround_ledger::Ledger;
use wardround_protocol::RoundId;

use super::batch_bytes::BatchBytes;
use crate::peers::BatchLabel;

#[derive(Clone, Default)]
pub struct Batches(watch::Sender<BTreeMap<Digest, Held>>);

pub struct Held {
    sum: Arc<BatchBytes>,
    round: RoundId,
    /// The maker's nonce and serial. Unknown for a copy that was fetched, which the log had already accepted.
    made: Option<(u64, u64)>,
    checking: Arc<Mutex<()>>,
}

impl Batches {
    pub fn ids(&self) -> BTreeSet<Digest> {
        self.0.borrow().keys().copied().collect()
    }

    pub fn get(&self, id: &Digest) -> Option<Arc<BatchBytes>> {
        self.0.borrow().get(id).map(|held| held.sum.clone())
    }

    pub fn with_round(&self, id: &Digest) -> Option<(RoundId, Arc<BatchBytes>)> {
        self.0.borrow().get(id).map(|held| (held.round, held.sum.clone()))
    }

    /// Changes when a batch comes or goes.
    pub fn changes(&self) -> watch::Receiver<BTreeMap<Digest, Held>> {
        self.0.subscribe()
    }

    /// Waits until this node has the batch, or until it does not.
    pub async fn until_held(&self, id: &Digest, is_held: bool) {
        _ = self.0.subscribe().wait_for(|held| held.contains_key(id) == is_held).await;
    }

    /// Waits for the right to check and mend this batch, so that one fault is mended and counted once.
    pub async fn turn_to_check(&self, id: &Digest) -> Option<OwnedMutexGuard<()>> {
        let checking = self.0.borrow().get(id)?.checking.clone();
        Some(checking.lock_owned().await)
    }

    /// Puts another copy in the place of a batch that this node has, or drops it.
    pub fn replace(&self, id: Digest, copy: Option<Arc<BatchBytes>>) {
        self.0.send_modify(|batches| match copy {
            Some(sum) => _ = batches.entry(id).and_modify(|held| held.sum = sum),
            None => _ = batches.remove(&id),
        });
    }

    /// Keeps a batch that is about to be proposed. Its maker has one at a time for a study, so of its earlier ones all but the
    /// parent were turned down or superseded, even if the ledger here does not show that yet.
    pub fn keep_proposed(&self, label: &BatchLabel, sum: Arc<BatchBytes>) {
        let made = (label.maker_nonce, label.serial);
        let is_earlier = |held: &Held| {
            held.round.study == label.study
                && held.made.is_some_and(|(maker, serial)| maker == made.0 && serial < made.1)
        };
        self.0.send_modify(|batches| {
            batches.retain(|id, held| !is_earlier(held) || Some(*id) == label.parent);
            batches.insert(
                label.id,
                Held {
                    sum,
                    round: RoundId { study: label.study, number: label.round },
                    made: Some(made),
                    checking: Arc::default(),
                },
            );
        });
    }

    pub fn keep_accepted(&self, id: Digest, round: RoundId, sum: Arc<BatchBytes>) {
        self.0.send_modify(|batches| {
            _ = batches.insert(id, Held { sum, round, made: None, checking: Arc::default() })
        });
    }

    /// Drops those that the log has superseded or voided, and all of rounds that have ended.
    pub fn sweep(&self, ledger: &Ledger) {
        let cursors = ledger.studies().cursors();
        let is_retired =
            |id: &Digest, round| ledger.open_round(round).is_some_and(|round| round.has_retired(id));
        self.0.send_if_modified(|batches| {
            let before = batches.len();
            batches.retain(|id, held| !cursors.has_ended(held.round) && !is_retired(id, held.round));
            batches.len() < before
        });
    }
}
