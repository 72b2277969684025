//! Provers that put an excess where their share might not count it.

use crate::{FalseProof, MAX_LIMIT};

use super::cheat::{Entry, Lie, forge, scalar};
use super::round::*;
use crate::ring::*;

fn entry(block: usize, column: usize, value: i128) -> Entry {
    Entry { band: 0, block, line: 0, column, value: scalar(value) }
}

fn verified(statement: &Statement, entry: Entry) -> Result<Verified, FalseProof> {
    upload(statement, 0, &forge(statement, &[entry], Lie::None, 1).0).verify()
}

#[test]
fn weighted_squares_that_are_zero_in_128_bits_are_refused() {
    // The plain prover claims only the low 128 bits of its share.
    let statement = public(&Layout::new(&[Piece { values: 1, weight: 1 << 62 }], 8, 8).unwrap(), MAX_LIMIT);
    assert!(verified(&statement, entry(0, 0, 1)).is_ok());
    assert_eq!(verified(&statement, entry(0, 0, 4)).err(), Some(FalseProof::DoesNotHold));
}

#[test]
fn a_value_in_the_padding_opens_no_sum() {
    let layout = Layout::new(&[Piece { values: 1, weight: 1 }], 8, 8).unwrap();
    let statement = public(&layout, 100 * 100);
    let opens = |entry: Entry, word: i32| {
        let mut total = empty_total(&statement);
        total.add(&verified(&statement, entry).unwrap()).unwrap();
        // The source gives this word for every place that it is asked about.
        let words = |_: u64, words: &mut [i32]| {
            words.fill(word);
            Ok(())
        };
        total.check(Instructions::fastest(), 0..1, &words, &[seeds(0)], &mut rng(1)).is_ok()
    };
    assert!(opens(entry(0, 0, 100), 100));
    // An empty tile has no weight, so its value may be above the limit.
    for (entry, word) in [(entry(0, 1, 100), 100), (entry(63, 0, 127), 127)] {
        assert_eq!([opens(entry, 0), opens(entry, word)], [false; 2]);
    }
}
