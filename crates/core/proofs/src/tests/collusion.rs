//! What a proof lets through still gets no wrong sum saved, and false proofs cannot cover for each other.

use super::cheat::{Lie, plain_proof, scalar};
use super::round::*;
use crate::group::{Blinder, ITEM_BYTES, Scalar};
use crate::norm::roots;
use crate::*;

const LIMIT: u128 = 1 << 24;

/// Site 0 commits to three values under a weight of 3, with `weighted` at one of the row's 128 columns. This is the check of
/// a sum whose first word is `word`.
fn check(word_bits: u8, column: usize, weighted: u16, word: i64) -> Result<Vec<i64>, SumError> {
    let statement = public(&[run(3, word_bits, 3)], LIMIT);
    let mut matrix = vec![vec![Scalar::ZERO; 128]; 2];
    matrix[0][column] = weighted.into();
    let slack = roots(LIMIT - u128::from(weighted).pow(2));
    matrix[1][..slack.len()].copy_from_slice(&slack.map(Scalar::from));
    let mut verified =
        upload(&statement, 0, &plain_proof(&statement, &matrix, Lie::InProjection)).verify().unwrap();
    // The plain prover hides nothing, so the row gets its blinding here.
    verified.rows[0] += Blinder::H.times(&Seeds::blindings(&[seeds(0)], statement.layout(), 0..1)[0]);
    let mut total = Total::new(statement.layout(), CONTEXT);
    total.add(&verified).unwrap();
    Ok(read_all(statement.layout(), &total.check(0..1, vec![word, 0, 0], &[seeds(0)], &mut rng(1))?))
}

#[test]
fn a_fraction_that_its_weight_makes_whole_opens_no_sum() {
    assert_eq!(check(4, 0, 21, 7), Ok(vec![7, 0, 0]));
    for word in -8..8 {
        assert_eq!(check(4, 0, 22, word), Err(SumError::MayHaveWrapped { row: 0 }));
    }
    assert_eq!(check(16, 0, 22, 7), Err(SumError::Spoiled { row: 0 }));
}

#[test]
fn a_value_in_the_padding_opens_no_sum() {
    for column in [3, 127] {
        assert_eq!(check(4, column, 3 * 16, 0), Err(SumError::MayHaveWrapped { row: 0 }));
        assert_eq!(check(16, column, 3 * 16, 0), Err(SumError::Spoiled { row: 0 }));
    }
}

/// No challenge follows a proof's last four blindings, and their equations share a base.
#[test]
fn opposite_errors_cancel_neither_within_a_proof_nor_across_a_batch() {
    let statement = public(&[run(3, 16, 1)], LIMIT);
    let honest = prove(&statement, None, &vec![1, 2, 3]).unwrap();
    for (one, other) in (0..8).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let mut batch = [honest.clone(), honest.clone()];
        for (place, error) in [(one, 1), (other, -1)] {
            let items = batch[place / 4].proof.as_rchunks_mut::<ITEM_BYTES>().1;
            let blinding = &mut items[items.len() - 1 - place % 4];
            *blinding = (Scalar::from_bytes_mod_order(*blinding) + scalar(error)).to_bytes();
        }
        let results = verify_batch(&batch.each_ref().map(|proven| upload(&statement, 0, proven)));
        assert!(results.iter().map(Result::is_ok).eq(batch.iter().map(|proven| *proven == honest)));
    }
}
