//! The right edge of a tree.

use serde::{Deserialize, Serialize};

use crate::Hash;

/// All that is needed to extend a tree and to know its root: one hash for each set bit of its size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Frontier {
    pub(crate) size: u64,
    /// The roots of the largest full subtrees, from left to right.
    pub(crate) peaks: Vec<Hash>,
}

impl Frontier {
    pub fn push(&mut self, leaf: &[u8]) {
        self.push_and_report(leaf, |_| {});
    }

    /// Appends a leaf, and reports the hash of each subtree that it fills: its own, then its parent's, and so on.
    pub fn push_and_report(&mut self, leaf: &[u8], report: impl FnMut(Hash)) {
        self.push_hash(Hash::of_leaf(leaf), report);
    }

    /// Like [`Self::push_and_report`], for a leaf of which only the hash is known.
    pub fn push_hash(&mut self, mut hash: Hash, mut report: impl FnMut(Hash)) {
        report(hash);
        let merged_from = self.peaks.len() - self.size.trailing_ones() as usize;
        for left in self.peaks.drain(merged_from..).rev() {
            hash = Hash::of_node(left, hash);
            report(hash);
        }
        self.peaks.push(hash);
        self.size += 1;
    }

    /// The number of leaves.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn root(&self) -> Hash {
        Hash::of_peaks(&self.peaks)
    }
}

#[derive(Deserialize)]
struct Unchecked {
    size: u64,
    peaks: Vec<Hash>,
}

impl TryFrom<Unchecked> for Frontier {
    type Error = &'static str;

    fn try_from(Unchecked { size, peaks }: Unchecked) -> Result<Self, Self::Error> {
        // The bound leaves room for more pushes than anyone can make.
        if size > u64::MAX / 2 || peaks.len() != size.count_ones() as usize {
            return Err("no Merkle tree has this size and these hashes");
        }
        Ok(Self { size, peaks })
    }
}
