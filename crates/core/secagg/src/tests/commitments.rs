//! Commitments whose blindings come from real masks: their sum opens, and one site's own show nothing.

use std::collections::BTreeSet;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand::prelude::*;
use wardround_proofs::{Layout, Limits, Proven, Prover, Run, Seeds, Statement, SumError, Total, Upload};

use super::privacy::{VICTIM, pairwise_masks};
use super::{CONTEXT, Round};
use crate::{Pass, RingIndex};

const VALUES: usize = 300;
const CLASS: usize = 2;

#[test]
fn the_opened_seeds_open_the_sum_of_the_commitments_a_pass_at_a_time() {
    let (round, counted, rng) = (Round::small(), [0, 2, 3, 6, 7, 9], &mut StdRng::seed_from_u64(1));
    let (statement, mut total) = (&statement(), Total::new(statement().layout(), CONTEXT));
    for ring_index in counted {
        let Proven { commitments, proof } = &prove(&round.masks(&CONTEXT, ring_index).seeds(), 5);
        let upload = Upload { statement, context: CONTEXT, ring_index, pledge: None, commitments, proof };
        total.add(&upload.verify().unwrap()).unwrap();
    }
    let sum = |value| [vec![value; VALUES], vec![0, 0, 6]].concat();
    let first = round.unmask(Pass::Reports, &round.release(Pass::Reports, &counted)).unwrap().seeds();
    assert!(total.check(3..4, sum(30), &first, rng).is_ok());
    assert_eq!(total.check(0..3, sum(30), &first, rng).err(), Some(SumError::WrongSeeds));
    let both = round.unmask_all(&counted, |_| ()).seeds();
    assert!(total.check(0..4, sum(30), &both, rng).is_ok());
    assert_eq!(total.check(0..4, sum(31), &both, rng).err(), Some(SumError::Spoiled { row: 0 }));
}

#[test]
fn a_counted_sites_commitments_confirm_neither_its_class_nor_its_rows_once_both_passes_are_open() {
    // The site has three absent neighbours, and one that is counted.
    let round = Round::small();
    let opened = round.unmask_all(&[0, 1, VICTIM, 5, 7, 8, 9], |_| ());
    assert_hidden(&round, opened.seeds_of(RingIndex(VICTIM)).unwrap());
}

#[test]
fn a_late_sites_commitments_confirm_neither_its_class_nor_its_rows_once_its_mask_key_is_open() {
    let round = Round::small();
    let others = Vec::from_iter((0..10).filter(|&site| site != VICTIM));
    assert!(round.unmask_all(&others, |_| ()).seeds_of(RingIndex(VICTIM)).is_none());
    // A prover needs seeds of its own, so these are given one that a mask with a lower ring index takes off again.
    let pairs = pairwise_masks(&round).seeds();
    assert_hidden(&round, pairs.with_self_mask([1; 16]).with_report_mask([1; 16]).with_pair_mask(0, [1; 16]));
}

/// The attacker guesses the victim's class and its zeros rightly, and takes off what that and the `known` seeds give. Each
/// row must keep a blinding of its own, or the row, or the difference of two rows, would confirm the guess.
fn assert_hidden(round: &Round, known: Seeds) {
    let all = round.masks(&CONTEXT, VICTIM).seeds();
    let rests = |known: &Seeds| {
        Vec::from_iter(points(&all).iter().zip(points(known)).map(|(sent, guess)| sent - guess))
    };
    assert_eq!(rests(&all), [RistrettoPoint::default(); 4], "the attack works given all seeds");
    let either_sign = rests(&known).into_iter().flat_map(|rest| [rest, -rest]);
    let distinct =
        BTreeSet::from_iter(either_sign.chain([RistrettoPoint::default()]).map(|it| it.compress().0));
    assert_eq!(distinct.len(), 2 * 4 + 1);
}

/// Three rows of values, and a size report.
fn statement() -> Statement {
    let run = Run { values: VALUES as u64, word_bits: 20, value_bits: 20, weight: 1 };
    let limits = Limits::Reported { classes: vec![0, 100, 10_000], further: Vec::new() };
    Statement::new(&Layout::new(&[vec![run]], 3).unwrap(), limits).unwrap()
}

fn prove(seeds: &Seeds, value: i64) -> Proven {
    let rng = &mut StdRng::seed_from_u64(2);
    Prover::prepare(&statement(), rng).prove(seeds, Some(CLASS), &vec![value; VALUES], rng).unwrap()
}

fn points(seeds: &Seeds) -> Vec<RistrettoPoint> {
    let decode = |bytes: &[u8; 32]| CompressedRistretto(*bytes).decompress().unwrap();
    prove(seeds, 0).commitments.as_chunks().0.iter().map(decode).collect()
}
