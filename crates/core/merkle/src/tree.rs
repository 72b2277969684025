//! A whole tree in memory.

use crate::{Hash, Subtrees};

/// A tree over a fixed list of leaves, which keeps their hashes only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The nodes of each height, from the leaves up to the root. A node without a sibling is repeated one level up,
    /// which gives the RFC's tree, and lets a path be read off without hashing.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let leaves: Vec<Hash> = leaves.into_iter().map(|leaf| Hash::of_leaf(leaf.as_ref())).collect();
        let parents = |level: &Vec<Hash>| {
            let (pairs, unpaired) = level.as_chunks();
            let parents = pairs.iter().map(|&[left, right]| Hash::of_node(left, right));
            (!pairs.is_empty()).then(|| parents.chain(unpaired.iter().copied()).collect())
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

    /// The path for [`crate::verify_inclusion`]. It is empty if there is no such leaf.
    pub fn prove(&self, index: u64) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.levels.len());
        if index < self.size() {
            let siblings =
                self.levels.iter().zip(0..).map(|(level, height)| level.get((index as usize >> height) ^ 1));
            path.extend(siblings.flatten());
        }
        path
    }
}

impl Subtrees for Tree {
    type Error = &'static str;

    fn subtree(&self, level: u32, index: u64) -> Result<Hash, Self::Error> {
        let is_full = index < self.size().checked_shr(level).unwrap_or(0);
        is_full.then(|| self.levels[level as usize][index as usize]).ok_or("the tree is smaller than that")
    }
}
