//! The bytes of proofs and answers: stored vectors, strict decoding and fuzzing.
//!
//! `WRITE_VECTORS=1 cargo test --workspace --test proof_bytes` writes the vectors anew. Audit logs keep proofs as evidence, so
//! vectors of a release must go on verifying.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use wardround_fuzz::{Shape, fuzz};
use wardround_proofs::*;

const CONTEXT: [u8; 32] = [1; 32];

static STATEMENT: LazyLock<Statement> = LazyLock::new(|| {
    let run = |values, word_bits, weight| Run { values, word_bits, value_bits: 64, weight };
    let layout = Layout::new(&[vec![run(100, 20, 6), run(3, 64, 1)]], 3).unwrap();
    Statement::new(&layout, Limits::Reported { classes: vec![0, 1 << 24, 1 << 26], further: Vec::new() })
        .unwrap()
});

static NOISED: LazyLock<Statement> = LazyLock::new(|| {
    let layout =
        Layout::new(&[vec![Run { values: 3, word_bits: 20, value_bits: 64, weight: 1 }]], 0).unwrap();
    Statement::new(&layout, Limits::Noised { update: 14, noise: noise_limit(10, 3) }).unwrap()
});

static STORED: LazyLock<BTreeMap<String, Vec<u8>>> = LazyLock::new(|| {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/proof_bytes/vectors.tsv");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        let line = |(name, bytes)| format!("{name}\t{}\n", hex::encode(bytes));
        std::fs::write(path, String::from_iter(fresh().into_iter().map(line))).unwrap();
    }
    let parse =
        |line: &str| line.split_once('\t').map(|(name, text)| (name.into(), hex::decode(text).unwrap()));
    std::fs::read_to_string(path).unwrap().lines().filter_map(parse).collect()
});

/// Site 1 has the counted neighbours 0 and 2, and the absent neighbour 3.
fn opened() -> Seeds {
    Seeds::new(CONTEXT, 1).with_self_mask([10; 16]).with_report_mask([11; 16]).with_pair_mask(3, [3; 16])
}

fn mask_words(seed: &Seed, _: &Row, words: &mut [u64]) {
    (1..).zip(words).for_each(|(index, word)| *word = index * 77_777 * u64::from(seed[0]));
}

fn question() -> Question {
    Question::new(STATEMENT.layout(), CONTEXT, 0).unwrap()
}

fn case(commitments: &[u8]) -> Case<'_> {
    static WORDS: LazyLock<Vec<u64>> =
        LazyLock::new(|| (1..=100).map(|index| index * 77_777 * (10 + 3 + 2 - 1) + index - 51).collect());
    static NEIGHBOURS: LazyLock<BTreeSet<u32>> = LazyLock::new(|| [0, 2].into());
    static OPENED: LazyLock<OpenedMasks> =
        LazyLock::new(|| question().opened_masks(&opened(), &mask_words).unwrap());
    Case {
        statement: &STATEMENT,
        ring_index: 1,
        commitments,
        words: &WORDS,
        opened: *OPENED,
        counted_neighbours: &NEIGHBOURS,
    }
}

fn fresh() -> BTreeMap<&'static str, Vec<u8>> {
    let (seeds, rng) = (opened().with_pair_mask(0, [1; 16]).with_pair_mask(2, [2; 16]), &mut rand::rng());
    let proven =
        Prover::prepare(&STATEMENT, rng).prove(&seeds, Some(1), &Vec::from_iter(-50..53), rng).unwrap();
    let noise = CommittedNoise::new(&NOISED, vec![9, -4, 12], rng).unwrap();
    let pledge: [u8; 32] = serde_json::from_value(serde_json::json!(noise.pledge())).unwrap();
    let pledge = serde_json::to_vec(&hex::encode(pledge)).unwrap();
    let noised = Prover::prepare(&NOISED, rng)
        .prove_noised(&seeds, &noise.with_update(vec![1, 2, 3], &seeds), rng)
        .unwrap();
    let mut rotated = [1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 9.0, 10.0, 11.0];
    Rotation::new([2; 32]).apply(&mut rotated);
    BTreeMap::from([
        ("answer", question().answer(&case(&proven.commitments), &seeds, &mask_words, rng).unwrap().bytes),
        ("commitments", proven.commitments),
        ("proof", proven.proof),
        ("pledge", pledge),
        ("noised commitments", noised.commitments),
        ("noised proof", noised.proof),
        ("rotated", rotated.map(f64::to_le_bytes).concat()),
    ])
}

fn verify(commitments: &[u8], proof: &[u8]) -> Result<(), FalseProof> {
    Upload { statement: &STATEMENT, context: CONTEXT, ring_index: 1, pledge: None, commitments, proof }
        .verify()
        .map(drop)
}

fn is_true_answer(bytes: &[u8]) -> bool {
    question().judge(&case(&STORED["commitments"]), bytes).is_ok_and(|judged| judged.edges().is_some())
}

#[test]
fn the_stored_vectors_still_verify() {
    assert_eq!(verify(&STORED["commitments"], &STORED["proof"]), Ok(()));
    assert!(is_true_answer(&STORED["answer"]));
    let (commitments, proof) = (&STORED["noised commitments"], &STORED["noised proof"]);
    let pledge = hex::decode(serde_json::from_slice::<String>(&STORED["pledge"]).unwrap()).unwrap();
    let pledge = serde_json::from_value(serde_json::json!(pledge)).ok();
    assert!(
        Upload { statement: &NOISED, context: CONTEXT, ring_index: 1, pledge, commitments, proof }
            .verify()
            .is_ok()
    );
}

#[test]
fn commitments_edges_and_rotations_come_out_as_stored() {
    let fresh = fresh();
    assert_eq!(fresh["commitments"], STORED["commitments"]);
    assert_eq!(fresh["answer"][..3 * 32], STORED["answer"][..3 * 32]);
    assert_eq!(fresh["rotated"], STORED["rotated"]);
}

#[test]
fn a_proof_has_only_one_encoding() {
    let (commitments, proof) = (&STORED["commitments"][..], &STORED["proof"][..]);
    let with_top_bit = |bytes: &[u8], end: usize| {
        let mut bytes = bytes.to_vec();
        bytes[end - 1] ^= 0x80;
        bytes
    };
    let variants = |bytes: &[u8]| {
        let len = bytes.len();
        [
            vec![],
            bytes[..len - 1].to_vec(),
            [bytes, &[0]].concat(),
            [bytes, &[0; 32]].concat(),
            with_top_bit(bytes, 32),
            with_top_bit(bytes, len),
        ]
    };
    assert!(variants(proof).iter().all(|proof| verify(commitments, proof) == Err(FalseProof::Malformed)));
    assert!(
        variants(commitments)
            .iter()
            .all(|commitments| verify(commitments, proof) == Err(FalseProof::Malformed))
    );
    assert!(!variants(&STORED["answer"]).iter().any(|answer| is_true_answer(answer)));

    // The last scalar plus the group's order stands for the same scalar.
    let mut unreduced = proof.to_vec();
    let [low, high] = unreduced.as_rchunks_mut().1.last_chunk_mut().unwrap();
    let (sum, carry) = u128::from_le_bytes(*low).overflowing_add(0x14def9dea2f79cd65812631a5cf5d3ed);
    (*low, *high) =
        (sum.to_le_bytes(), (u128::from_le_bytes(*high) + (1 << 124) + u128::from(carry)).to_le_bytes());
    assert_eq!(verify(commitments, &unreduced), Err(FalseProof::Malformed));
}

#[test]
fn no_changed_upload_passes_or_upsets_the_verifier() {
    let genuine = [[&STORED["commitments"][..], &STORED["proof"]].concat()];
    fuzz("upload", Shape::Binary, &genuine, |bytes| {
        let (commitments, proof) = bytes.split_at(STATEMENT.commitment_bytes().min(bytes.len()));
        let passes = verify(commitments, proof).is_ok();
        assert_eq!(passes, bytes == genuine[0]);
        passes
    });
}

#[test]
fn no_changed_answer_passes_or_upsets_the_judge() {
    let genuine = [STORED["answer"].clone()];
    fuzz("answer", Shape::Binary, &genuine, |bytes| {
        let passes = is_true_answer(bytes);
        assert_eq!(passes, bytes == genuine[0]);
        passes
    });
}
