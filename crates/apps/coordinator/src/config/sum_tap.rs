//! The places at which a simulator may see and change a node's sums, as faulty memory would. The product sets no tap.

use std::sync::Arc;

use bytes::Bytes;

/// Gets some words of a sum. A node that has one copies a batch whenever it uses it.
pub type OnSum = Arc<dyn Fn(SumPlace, &mut [u8]) + Send + Sync>;

/// Where on its way a sum is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SumPlace {
    /// It is about to be hashed as a batch, so a change here is in every copy.
    NewBatch,
    /// It is this node's copy of a batch, which is about to be used.
    HeldBatch,
    /// It is a range of unmasked rows, which are about to be checked.
    Unmasked,
    /// It is the unmasked rows that the leader keeps, which end with the samples and the metrics.
    LastRows,
    /// It is a range of checked rows, on its way to the decoder.
    Range,
    /// It is a block of a sum with noise, while its rotation is undone.
    Unrotated,
    /// It is a slice of the step, on its way to one of the replicas that make the version.
    Step,
}

#[derive(Clone, Default)]
pub struct SumTap(pub Option<OnSum>);

impl SumTap {
    pub fn is_set(&self) -> bool {
        self.0.is_some()
    }

    /// Like [`Self::show`], for bytes that may be shared.
    pub fn pass(&self, place: SumPlace, bytes: Bytes) -> Bytes {
        if !self.is_set() {
            return bytes;
        }
        let mut bytes = Vec::from(bytes);
        self.show(place, &mut bytes);
        bytes.into()
    }

    pub fn show(&self, place: SumPlace, words: &mut [u8]) {
        if let Some(on_sum) = self.0.as_ref().filter(|_| !words.is_empty()) {
            on_sum(place, words);
        }
    }
}
