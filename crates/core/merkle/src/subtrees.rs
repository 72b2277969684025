//! Roots and paths, from wherever the hashes are kept.

use std::ops::Range;

use crate::{Frontier, Hash};

/// The hashes of a tree's full subtrees. These never change as the tree grows, and give the roots and the
/// paths of every earlier size from O(log n) of them.
pub trait Subtrees {
    type Error;

    /// The root over the `2^level` leaves that begin at leaf `index << level`.
    fn subtree(&self, level: u32, index: u64) -> Result<Hash, Self::Error>;

    /// The tree as it was with `size` leaves.
    fn frontier_at(&self, size: u64) -> Result<Frontier, Self::Error> {
        Ok(Frontier { size, peaks: peaks(self, 0..size)? })
    }

    /// The RFC's `PATH`. It is empty if there is no such leaf.
    fn inclusion_path(&self, index: u64, size: u64) -> Result<Vec<Hash>, Self::Error> {
        if index >= size {
            return Ok(Vec::new());
        }
        let (_, siblings) = descend(size, index, |node| node.end - node.start == 1);
        roots(self, siblings.into_iter().rev())
    }

    /// The RFC's `PROOF`. It is empty unless `0 < old_size < new_size`.
    fn consistency_path(&self, old_size: u64, new_size: u64) -> Result<Vec<Hash>, Self::Error> {
        if old_size == 0 || old_size >= new_size {
            return Ok(Vec::new());
        }
        let (shared, siblings) = descend(new_size, old_size - 1, |node| node.end == old_size);
        // A node that begins at 0 is the old root, which the verifier has.
        let shared = (shared.start > 0).then_some(shared);
        roots(self, shared.into_iter().chain(siblings.into_iter().rev()))
    }
}

/// Walks from the root toward a leaf. Returns the node where it stopped and the siblings that it passed,
/// each as the range of its leaves.
pub(crate) fn descend(
    size: u64,
    leaf: u64,
    stop: impl Fn(&Range<u64>) -> bool,
) -> (Range<u64>, Vec<Range<u64>>) {
    let (mut node, mut siblings) = (0..size, Vec::new());
    while !stop(&node) {
        let middle = node.start + (1 << (node.end - node.start - 1).ilog2());
        let (left, right) = (node.start..middle, middle..node.end);
        let sibling;
        (node, sibling) = if leaf < middle { (left, right) } else { (right, left) };
        siblings.push(sibling);
    }
    (node, siblings)
}

fn roots<T: Subtrees + ?Sized>(
    tree: &T,
    nodes: impl Iterator<Item = Range<u64>>,
) -> Result<Vec<Hash>, T::Error> {
    nodes.map(|node| Ok(Hash::of_peaks(&peaks(tree, node)?))).collect()
}

fn peaks<T: Subtrees + ?Sized>(tree: &T, mut node: Range<u64>) -> Result<Vec<Hash>, T::Error> {
    let mut peaks = Vec::new();
    while let Some(level) = (node.end - node.start).checked_ilog2() {
        peaks.push(tree.subtree(level, node.start >> level)?);
        node.start += 1 << level;
    }
    Ok(peaks)
}
