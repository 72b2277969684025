//! What commitments and proofs must not show.

use std::collections::BTreeSet;

use super::round::*;
use crate::group::{Blinder, Point, bases, decode_points};
use crate::transcript::Reader;
use crate::*;

#[test]
fn all_that_unmasking_opens_shows_neither_a_sites_class_nor_its_rows_of_zeros() {
    let layout = Layout::new(&[vec![run(256, 20, 1), run(5, 20, 1)], vec![run(5, 20, 1)]], 3).unwrap();
    let statement =
        Statement::new(&layout, Limits::Reported { classes: vec![0, 1, 2], further: vec![1] }).unwrap();
    let round = Round::honest(statement, |_| vec![0; 266]);
    for site in round.counted() {
        let known = Seeds::blindings(&[round.opened(site)], &layout, 0..5);
        let rows = decode_points(&round.sent[&site].proven.commitments).unwrap();
        let mut rests =
            Vec::from_iter(rows.iter().zip(known.iter()).map(|(row, known)| row - Blinder::H.times(known)));
        // With the right guesses taken off, each row must keep a blinding, and no two the same.
        rests[4] -= bases(3)[2];
        rests.push(Point::default());
        assert_eq!(BTreeSet::from_iter(rests.iter().map(|rest| rest.compress().0)).len(), 6);
    }
}

#[test]
fn a_row_is_blinded_by_the_seed_that_masks_it_and_never_by_the_other() {
    let layout = Layout::new(&[vec![run(5, 20, 1)]], 3).unwrap();
    let changes = |changed: Seeds| {
        let [before, after] = [seeds(0), changed].map(|seeds| Seeds::blindings(&[seeds], &layout, 0..2));
        [before[0] != after[0], before[1] != after[1]]
    };
    assert_eq!(changes(seeds(0).with_self_mask([9; 16])), [true, false]);
    assert_eq!(changes(seeds(0).with_report_mask([9; 16])), [false, true]);
    assert_eq!(changes(seeds(0).with_pair_mask(1, [9; 16])), [true, true]);
}

#[test]
fn two_proofs_of_one_update_share_no_item() {
    let (statement, rng) = (reported(&[run(600, 20, 1)], &[0, 1 << 40]), &mut rng(1));
    let [one, other] = [(); 2]
        .map(|()| Prover::prepare(&statement, rng).prove(&seeds(0), Some(0), &vec![0; 600], rng).unwrap());
    assert_eq!(one.commitments, other.commitments);
    let items = BTreeSet::from_iter(one.proof.chunks(32).chain(other.proof.chunks(32)));
    assert_eq!(32 * items.len(), 2 * statement.proof_bytes());
}

#[test]
fn the_shown_projection_fills_one_box_whatever_the_class_and_the_values() {
    let statement = reported(&[run(4096, 20, 1)], &[0, 1 << 100]);
    let shape = statement.shape(0, 1 << 100);
    for (class, value) in [(0, 0), (1, 1 << 44)] {
        let proof = prove(&statement, Some(class), &vec![value; 4096]).unwrap().proof;
        let mut reader =
            Reader::new(blake3::Hasher::new(), &proof[report::proof_bytes(2) + 32 * (1 + shape.tests)..]);
        let mut eighths = [0; 8];
        for entry in reader.integers(4096, shape.entry_bytes).unwrap() {
            eighths[((entry + shape.half_box()) / (shape.half_box() / 4)) as usize] += 1;
        }
        assert!(eighths.iter().all(|count| (420..600).contains(count)), "{eighths:?}");
    }
}

#[test]
fn secrets_print_redacted() {
    let prover = Prover::prepare(&public(&[run(1, 8, 1)], 1), &mut rng(1));
    assert_eq!(format!("{:?} {prover:?}", seeds(3)), "Seeds(ring index 3, redacted) Prover(redacted)");
}
