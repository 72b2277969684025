//! Sums that open their commitments, and sums that do not.

use crate::{MAX_LIMIT, Seeds, Stopped};

use super::round::*;
use crate::ring::*;

struct Round {
    layout: Layout,
    uploads: Vec<Verified>,
    values: Vec<Vec<i32>>,
}

impl Round {
    /// Three sites, in three bands of 10-bit words that their values cannot wrap. `change` can alter the first site's.
    fn new(change: impl Fn(&mut Vec<Vec<i32>>)) -> Self {
        let layout = Layout::new(&short_pieces(3), 10, 12).unwrap();
        let statement = public(&layout, MAX_LIMIT);
        let mut values = Vec::from_iter((0..SITES).map(|site| random_values(&layout, 8, site.into())));
        change(&mut values);
        let verified = |(site, values): (u32, &Vec<i32>)| {
            upload(&statement, site, &prove(&statement, site, values).unwrap()).verify().unwrap()
        };
        Self { uploads: (0..).zip(&values).map(verified).collect(), layout, values }
    }

    /// The total of the first sites, and the words of their sum.
    fn total(&self, sites: usize) -> (Total, Vec<i32>) {
        let mut total = empty_total(&public(&self.layout, 0));
        self.uploads[..sites].iter().for_each(|upload| total.add(upload).unwrap());
        let word = |index: usize| self.values[..sites].iter().map(|values| values[index]).sum::<i32>() & 1023;
        (total, (0..self.values[0].len()).map(word).collect())
    }

    /// Whether each band of the sum of all sites opens.
    fn bands_open(&self) -> Vec<bool> {
        let (total, words) = self.total(3);
        (0..3)
            .map(|band| {
                total
                    .check(Instructions::fastest(), band..band + 1, &words, &all_opened(), &mut rng(1))
                    .is_ok()
            })
            .collect()
    }
}

fn all_opened() -> Vec<Seeds> {
    (0..SITES).map(opened).collect()
}

#[test]
fn a_sum_opens_in_any_ranges_and_not_with_one_word_changed() {
    let round = Round::new(|_| ());
    let (total, words) = round.total(3);
    for instructions in Instructions::available() {
        let check =
            |bands, words: &Vec<i32>| total.check(instructions, bands, words, &all_opened(), &mut rng(1));
        assert!([0..3, 1..2, 2..2].into_iter().all(|bands| check(bands, &words).is_ok()));
        let middle = round.layout.band_values(1);
        for (index, bit) in [(middle.start, 1), (middle.end - 1, 512)] {
            let mut changed = words.clone();
            changed[index as usize] ^= bit;
            assert_eq!([check(0..3, &changed), check(2..3, &changed)], [Err(SumError::DoesNotOpen), Ok(())]);
        }
    }
    let stopped = |_: u64, _: &mut [i32]| Err(Stopped);
    assert_eq!(
        total.check(Instructions::fastest(), 0..1, &stopped, &all_opened(), &mut rng(1)),
        Err(SumError::Stopped(Stopped))
    );
}

#[test]
fn the_blindings_cancel_only_with_the_seeds_of_absent_neighbours() {
    let round = Round::new(|_| ());
    let (total, words) = round.total(2);
    let check =
        |opened: &[Seeds]| total.check(Instructions::fastest(), 0..3, &words, opened, &mut rng(1)).err();
    assert_eq!(check(&[0, 1].map(|site| opened(site).with_pair_mask(2, pair_seed(site, 2)))), None);
    assert_eq!(check(&[opened(0), opened(1)]), Some(SumError::DoesNotOpen));
    assert_eq!(check(&[opened(0), Seeds::new(CONTEXT, 1)]), Some(SumError::WrongSeeds));
    // One site's commitments stay hidden, even from whoever guesses its values.
    let (alone, words) = round.total(1);
    assert_eq!(
        alone.check(Instructions::fastest(), 0..3, &words, &[opened(0)], &mut rng(1)),
        Err(SumError::DoesNotOpen)
    );
}

#[test]
fn values_beyond_their_words_may_cancel_but_a_sum_that_wrapped_does_not_open() {
    let first_values = |first: [i32; 3]| {
        Round::new(|all| all.iter_mut().zip(first).for_each(|(values, first)| values[0] = first))
    };
    assert_eq!(first_values([2047, -2048, -511]).bands_open(), [true; 3]);
    assert_eq!(first_values([2047, -2048, -512]).bands_open(), [false, true, true]);
}

#[test]
fn a_site_with_a_value_beyond_its_bits_has_a_true_proof_and_no_sum_with_it_opens() {
    let round = Round::new(|all| (all[0][0], all[1][0], all[2][0]) = (2048, -2048, 0));
    assert_eq!(round.bands_open(), [false; 3]);
    // Not even the sum of the clamped values opens, which would be a wrong one.
    let (total, mut words) = round.total(3);
    words[0] = -1;
    assert_eq!(
        total.check(Instructions::fastest(), 0..1, &words, &all_opened(), &mut rng(1)),
        Err(SumError::DoesNotOpen)
    );
}
