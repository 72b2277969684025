//! The bytes of proofs: test vectors, strict decoding and fuzzing.
//!
//! `WRITE_VECTORS=1 cargo test -p wardround-proofs --lib vectors` writes the vectors anew.

use std::convert::Infallible;
use std::fmt::Write;

use crate::parts::{ITEM_BYTES, TESTS};
use crate::{Engine, FalseProof, Limits, MAX_LIMIT, Proven};
use rand::{RngExt, TryCryptoRng, TryRng};
use rayon::prelude::*;
use wardround_fuzz::{Shape, fuzz};

use super::round::*;
use crate::bands::DEGREE;
use crate::ring::key::Key;
use crate::ring::*;

/// Randomness that no new release of a library can change.
struct Stream(blake3::OutputReader);

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.try_next_u64().map(|word| word as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        Ok(u64::from_le_bytes(bytes))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Stream {}

/// The specification describes these cases.
fn vectors(instructions: Instructions) -> String {
    let tensor = |weight| (10..=18).rev().map(move |bits| Piece { values: 1 << bits, weight });
    let cases = [
        ("one piece", vec![Piece { values: 1024, weight: 1 }], 8, 10),
        ("nine tensors", Vec::from_iter((1..=9).flat_map(|index| tensor(index << 20))), 22, 24),
    ];
    let mut text = String::new();
    for (name, pieces, word_bits, value_bits) in cases {
        let layout = Layout::new(&pieces, word_bits, value_bits).unwrap();
        let values =
            Vec::from_iter((0..layout.values() as u32).map(|index| {
                index.wrapping_pow(2).wrapping_mul(0x9e37_79b9).cast_signed() >> (32 - value_bits)
            }));
        let statement =
            statement(&layout, Limits::Reported { classes: vec![0, MAX_LIMIT], further: Vec::new() });
        let rng = &mut Stream(blake3::Hasher::new().finalize_xof());
        let prover = Prover::prepare_with(instructions, Engine::fastest(), &statement, rng);
        let proven = prover.prove(&values, &seeds(0), Some(1), &vec![5, -7], rng).unwrap();
        let key = Key::new(&layout, &CONTEXT);
        let rows = &proven.commitments
            [statement.rest().commitment_bytes()..statement.commitment_bytes() - ITEM_BYTES];
        for (what, value) in [
            ("blocks and bands", format!("{} {}", layout.blocks(), layout.bands())),
            ("layout digest", hex::encode(layout.digest())),
            ("statement digest", hex::encode(statement.digest())),
            ("key bits", key.bits.to_string()),
            (
                "first and last coefficient of the key",
                format!("{} {}", key.block(0)[0], key.block(layout.blocks() - 1)[DEGREE - 1]),
            ),
            ("commitments to the rows", hex::encode(rows)),
            ("proof bytes", proven.proof.len().to_string()),
            ("proof hash", blake3::hash(&proven.proof).to_string()),
        ] {
            writeln!(text, "{name}\t{what}\t{value}").unwrap();
        }
    }
    text
}

#[test]
fn every_set_of_instructions_gives_the_stored_vectors() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../spec/ring-rows.tsv");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, vectors(Instructions::fastest())).unwrap();
    }
    for instructions in Instructions::available() {
        assert_eq!(vectors(instructions), std::fs::read_to_string(path).unwrap(), "{instructions:?}");
    }
}

fn genuine() -> (Statement, Proven) {
    let layout = Layout::new(&short_pieces(1)[..3], 8, 8).unwrap();
    let statement = public(&layout, 1 << 40);
    let proven = prove(&statement, 0, &random_values(&layout, 8, 1)).unwrap();
    (statement, proven)
}

/// For the commitments and the proof, one after the other.
fn verify(statement: &Statement, bytes: &[u8]) -> Result<(), FalseProof> {
    let (commitments, proof) = bytes.split_at(statement.commitment_bytes().min(bytes.len()));
    Upload { statement, context: CONTEXT, ring_index: 0, commitments, proof }.verify().map(drop)
}

#[test]
fn a_flipped_bit_is_refused_in_every_message() {
    let (statement, Proven { commitments, proof }) = genuine();
    let (layout, rng) = (statement.layout(), &mut rng(1));
    let w = TESTS * TESTS * layout.projection_shape().entry_bytes;
    let items = |counts: &[usize]| Vec::from_iter(counts.iter().map(|count| count * ITEM_BYTES));
    let lengths = [
        items(&[1, 8, 1]),
        vec![statement.rest().proof_bytes()],
        items(&[1, 1, TESTS]),
        vec![w],
        items(&[1, 1, 1, 1, 64, 1]),
        vec![layout.mixture_shape().proof_bytes(), layout.squares_shape().proof_bytes()],
        items(&[1, 26, DEGREE, 1, 1]),
    ];
    let (bytes, mut places, mut first) = ([commitments, proof].concat(), Vec::new(), 0);
    for length in lengths.concat() {
        places.extend([8 * first + 1, 8 * (first + length) - 1]);
        places.extend((0..3).map(|_| rng.random_range(8 * first..8 * (first + length))));
        first += length;
    }
    assert_eq!((first, verify(&statement, &bytes)), (bytes.len(), Ok(())));
    places.into_par_iter().for_each(|bit| {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(verify(&statement, &flipped).is_err(), "bit {bit}");
    });
}

#[test]
fn a_proof_has_only_one_length() {
    let (statement, proven) = genuine();
    let variants = |bytes: &[u8]| {
        [vec![], bytes[ITEM_BYTES..].to_vec(), [bytes, &[0]].concat(), [bytes, &[0; ITEM_BYTES]].concat()]
    };
    let genuine = upload(&statement, 0, &proven);
    for (commitments, proof) in variants(&proven.commitments).iter().zip(&variants(&proven.proof)) {
        assert_eq!(Upload { proof, ..genuine }.verify().err(), Some(FalseProof::Malformed));
        assert_eq!(Upload { commitments, ..genuine }.verify().err(), Some(FalseProof::Malformed));
        assert_eq!(
            Upload { commitments, ..genuine }.verified_earlier_in(0..1, 0..1).err(),
            Some(FalseProof::Malformed)
        );
    }
    assert_eq!(
        Upload { proof: &[], ..genuine }.verified_earlier_in(0..1, 0..1).unwrap().rows,
        genuine.verify().unwrap().rows
    );
}

#[test]
fn no_changed_upload_passes_or_upsets_the_verifier() {
    let (statement, Proven { commitments, proof }) = genuine();
    let genuine = [[commitments, proof].concat()];
    fuzz("upload with ring rows", Shape::Binary, &genuine, |bytes| {
        // Verifying a whole upload is slow, so only one in eight of those is tried.
        if bytes.len() == genuine[0].len()
            && bytes != genuine[0]
            && !blake3::hash(bytes).as_bytes()[0].is_multiple_of(8)
        {
            return false;
        }
        let passes = verify(&statement, bytes).is_ok();
        assert_eq!(passes, bytes == genuine[0]);
        passes
    });
}
