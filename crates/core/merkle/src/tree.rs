//! A whole tree in memory.

use crate::{Hash, Subtrees};

/// A tree over a fixed list of leaves, which keeps their hashes only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The full subtrees of each height, from the leaves up.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let leaves: Vec<Hash> = leaves.into_iter().map(|leaf| Hash::of_leaf(leaf.as_ref())).collect();
        let parents = |level: &Vec<Hash>| {
            let (pairs, _) = level.as_chunks();
            (!pairs.is_empty())
                .then(|| pairs.iter().map(|&[left, right]| Hash::of_node(left, right)).collect())
        };
        Self { levels: std::iter::successors(Some(leaves), parents).collect() }
    }

    /// The number of leaves.
    pub fn size(&self) -> u64 {
        self.levels[0].len() as u64
    }

    pub fn root(&self) -> Hash {
        self.frontier_at(self.size()).expect("a tree has all its subtrees").root()
    }

    /// The proof for [`crate::verify_inclusion`]. It is empty if there is no such leaf.
    pub fn prove(&self, index: u64) -> Vec<Hash> {
        self.inclusion_proof(index, self.size()).expect("a tree has all its subtrees")
    }
}

impl Subtrees for Tree {
    type Error = &'static str;

    fn subtree(&self, level: u32, index: u64) -> Result<Hash, Self::Error> {
        let hash = self.levels.get(level as usize).and_then(|level| level.get(usize::try_from(index).ok()?));
        hash.copied().ok_or("the tree is smaller than that")
    }
}
