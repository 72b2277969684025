//! Checking paths. A root does not state its tree's size, so take both from the same trusted place.

use crate::subtrees::descend;
use crate::{Frontier, Hash};

/// Whether `leaf` is at `index` in the tree of `size` leaves with this root.
pub fn verify_inclusion(leaf: &[u8], index: u64, size: u64, path: &[Hash], root: &Hash) -> bool {
    if index >= size {
        return false;
    }
    let (_, siblings) = descend(size, index, |node| node.end - node.start == 1);
    let climb = |hash, (sibling, &other): (&std::ops::Range<u64>, &Hash)| {
        if sibling.start < index { Hash::of_node(other, hash) } else { Hash::of_node(hash, other) }
    };
    path.len() == siblings.len() && siblings.iter().rev().zip(path).fold(Hash::of_leaf(leaf), climb) == *root
}

/// Whether the new tree is the old one with leaves added, or with none.
pub fn verify_consistency(
    old_size: u64,
    old_root: &Hash,
    new_size: u64,
    new_root: &Hash,
    path: &[Hash],
) -> bool {
    if old_size > new_size {
        return false;
    }
    if old_size == 0 {
        return path.is_empty()
            && *old_root == Frontier::default().root()
            && (new_size > 0 || new_root == old_root);
    }
    let (shared, siblings) = descend(new_size, old_size - 1, |node| node.end == old_size);
    let (first, path) = match path.split_first() {
        _ if shared.start == 0 => (old_root, path),
        Some(split) => split,
        None => return false,
    };
    let (mut old, mut new) = (*first, *first);
    for (sibling, &other) in siblings.iter().rev().zip(path) {
        if sibling.start < old_size {
            (old, new) = (Hash::of_node(other, old), Hash::of_node(other, new));
        } else {
            new = Hash::of_node(new, other);
        }
    }
    path.len() == siblings.len() && old == *old_root && new == *new_root
}
