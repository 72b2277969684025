//! The Merkle tree of RFC 6962, section 2.1. With the whole log at hand, a proof is checked by making it again.

use std::ops::Range;

use sha2::{Digest, Sha256};

/// Level `k` holds the hash of each complete, aligned run of `2^k` leaves.
pub struct Tree(Vec<Vec<[u8; 32]>>);

impl Tree {
    pub fn of<'a>(leaves: impl Iterator<Item = &'a str>) -> Self {
        let leaves = leaves.map(|leaf| Sha256::new().chain_update([0]).chain_update(leaf).finalize().into());
        let above = |level: &Vec<[u8; 32]>| {
            (level.len() > 1).then(|| level.as_chunks().0.iter().map(|[a, b]| join(a, b)).collect())
        };
        Self(std::iter::successors(Some(leaves.collect()), above).collect())
    }

    /// The root over the first `size` leaves, if there are so many.
    pub fn root(&self, size: usize) -> Option<String> {
        (1..=self.0[0].len()).contains(&size).then(|| hex::encode(self.hash(0..size)))
    }

    /// The audit path of the last of `size` leaves, which has only left siblings.
    pub fn path_of_last(&self, size: usize) -> Vec<String> {
        let (mut rest, mut path) = (0..size.min(self.0[0].len()), Vec::new());
        while rest.len() > 1 {
            let middle = split(&rest);
            path.insert(0, hex::encode(self.hash(rest.start..middle)));
            rest.start = middle;
        }
        path
    }

    fn hash(&self, leaves: Range<usize>) -> [u8; 32] {
        if leaves.len().is_power_of_two() {
            return self.0[leaves.len().ilog2() as usize][leaves.start / leaves.len()];
        }
        let middle = split(&leaves);
        join(&self.hash(leaves.start..middle), &self.hash(middle..leaves.end))
    }
}

fn split(leaves: &Range<usize>) -> usize {
    leaves.start + leaves.len().next_power_of_two() / 2
}

fn join(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    Sha256::new().chain_update([1]).chain_update(left).chain_update(right).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Certificate Transparency's reference leaves and roots.
    #[test]
    fn roots_match_the_published_vectors() {
        let tree = Tree::of(["", "\0", "\x10", "\x20\x21", "01", "@ABC", "PQRSTUVW"].into_iter());
        let root = |size| tree.root(size).unwrap();
        assert_eq!(root(3), "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77");
        assert_eq!(root(7), "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c");
        assert_eq!(tree.path_of_last(3), [root(2)]);
        assert_eq!(tree.root(8), None);
    }
}
