//! Our trees against Certificate Transparency's reference vectors and an independent implementation.

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use proptest::prelude::*;
use wardround_merkle::{Frontier, Hash, Subtrees, Tree, verify_consistency, verify_inclusion};

fn leaves(size: u64) -> Vec<Vec<u8>> {
    (0..size).map(|index| format!("leaf {index}").into_bytes()).collect()
}

fn bytes(proof: &[Hash]) -> Vec<u8> {
    proof.iter().flat_map(|hash| hash.0).collect()
}

/// The proof with each hash changed, with each dropped, and with one added.
fn spoiled(proof: &[Hash]) -> Vec<Vec<Hash>> {
    let mut all = vec![[proof, &[Hash::default()]].concat()];
    for at in 0..proof.len() {
        all.push([&proof[..at], &[Hash::default()], &proof[at + 1..]].concat());
        all.push([&proof[..at], &proof[at + 1..]].concat());
    }
    all
}

#[test]
fn roots_match_the_reference_vectors() {
    let mut frontier = Frontier::default();
    assert_eq!(
        frontier.root().to_string(),
        "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
    );
    for (leaf, root) in [
        ("", "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d"),
        ("00", "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125"),
        ("10", "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77"),
        ("2021", "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7"),
        ("3031", "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4"),
        ("40414243", "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef"),
        ("5051525354555657", "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c"),
        (
            "606162636465666768696a6b6c6d6e6f",
            "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328",
        ),
    ] {
        frontier.push(&hex::decode(leaf).unwrap());
        assert_eq!(frontier.root(), root.parse().unwrap());
    }
}

#[test]
fn roots_and_proofs_match_an_independent_implementation() {
    let mut oracle = MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
    let mut frontier = Frontier::default();
    let largest = Tree::new(leaves(130));
    for (size, leaf) in (1..).zip(leaves(130)) {
        frontier.push(&leaf);
        oracle.push(leaf);
        let tree = Tree::new(leaves(size));
        assert_eq!(tree.root().0[..], oracle.root().as_bytes()[..]);
        assert_eq!(frontier.root(), tree.root());
        assert_eq!(largest.frontier_at(size).unwrap(), frontier);
        for index in 0..size {
            assert_eq!(bytes(&tree.prove(index)), oracle.prove_inclusion(index as usize).as_bytes());
            let proof = largest.consistency_path(size - index, size).unwrap();
            assert_eq!(bytes(&proof), oracle.prove_consistency(index as usize).as_bytes());
        }
    }
}

#[test]
fn only_the_true_leaf_index_and_proof_show_inclusion() {
    for size in 1..35 {
        let tree = Tree::new(leaves(size));
        let root = tree.root();
        for (index, leaf) in (0..).zip(leaves(size)) {
            let proof = tree.prove(index);
            assert!(!verify_inclusion(b"another", index, size, &proof, &root));
            assert!(!spoiled(&proof).iter().any(|proof| verify_inclusion(&leaf, index, size, proof, &root)));
            for claimed in 0..=size {
                assert_eq!(verify_inclusion(&leaf, claimed, size, &proof, &root), claimed == index);
            }
        }
    }
}

#[test]
fn only_the_true_roots_and_proof_show_consistency() {
    let tree = Tree::new(leaves(35));
    let root = |size| tree.frontier_at(size).unwrap().root();
    for new in 0..35 {
        for old in 0..=new {
            let proof = tree.consistency_path(old, new).unwrap();
            let holds =
                |old_root, new_root, proof: &_| verify_consistency(old, &old_root, new, &new_root, proof);
            assert!(holds(root(old), root(new), &proof));
            assert!(!holds(Hash::default(), root(new), &proof));
            assert_eq!(holds(root(old), Hash::default(), &proof), old == 0 && new > 0);
            assert!(!spoiled(&proof).iter().any(|proof| holds(root(old), root(new), proof)));
            assert_eq!(verify_consistency(new, &root(new), old, &root(old), &proof), old == new);
        }
    }
}

#[test]
fn a_frontier_survives_both_encodings_and_an_impossible_one_is_refused() {
    let frontier = Tree::new(leaves(11)).frontier_at(11).unwrap();
    let binary = postcard::to_stdvec(&frontier).unwrap();
    assert_eq!(binary.len(), 2 + 3 * 32);
    assert_eq!(postcard::from_bytes::<Frontier>(&binary).unwrap(), frontier);
    let text = serde_json::to_string(&frontier).unwrap();
    assert_eq!(serde_json::from_str::<Frontier>(&text).unwrap(), frontier);
    assert!(serde_json::from_str::<Frontier>(&text.replace(":11,", ":15,")).is_err());
}

proptest! {
    #[test]
    fn no_size_or_index_causes_a_panic(
        first in prop_oneof![0..5u64, any::<u64>(), u64::MAX - 2..],
        second in prop_oneof![0..5u64, any::<u64>(), u64::MAX - 2..],
        proof_len in 0..70usize,
    ) {
        let (hash, proof) = (Hash::default(), vec![Hash([1; 32]); proof_len]);
        prop_assert!(!verify_inclusion(b"", first, second, &proof, &hash));
        prop_assert!(!verify_consistency(first, &hash, second, &Hash([2; 32]), &proof));
        let tree = Tree::new(leaves(second % 4));
        let _ = (tree.root(), tree.prove(first), tree.consistency_path(first, second));
    }
}
