//! Only the true sum of the proven integers can be saved.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::round::*;
use crate::*;

/// Three rows of 12 bits, which can wrap, and one of 40 bits, which cannot. Each site adds its `spikes` to small values.
fn narrow(spikes: &[(usize, i64)]) -> Round {
    Round::honest(reported(&[run(300, 12, 4), run(50, 40, 1)], &[0, 1 << 50]), |site| {
        let mut values = values(350, 10, site.into());
        spikes.iter().for_each(|&(index, spike)| values[index] += spike);
        values
    })
}

#[test]
fn an_honest_sum_is_saved_exactly_in_words_of_any_width() {
    let runs = [run(130, 5, 1 << 40), run(1000, 23, 1 << 20), run(7, 64, 1), run(3, 1, 1), run(200, 33, 5)];
    let round = Round::honest(reported(&runs, &[0, 1, MAX_LIMIT]), |site| {
        let sizes = runs.iter().zip([2, 1 << 19, 1 << 59, 0, 1 << 29]);
        sizes.flat_map(|(run, largest)| values(run.values, largest, site.into())).collect()
    });
    assert_eq!(round.saved(), Ok(round.true_sum()));
    assert!(round.true_sum().ends_with(&[0, 0, 7]));
}

#[test]
fn values_beyond_their_words_are_saved_if_their_sum_fits() {
    let round = Round::honest(public(&[run(200, 8, 1)], 1 << 90), |site| {
        vec![[1 << 40, -1 << 40, 3][site.min(2) as usize]; 200]
    });
    assert_eq!(round.saved(), Ok(vec![15; 200]));
}

#[test]
fn a_sum_that_wrapped_is_never_saved_and_starts_no_blame() {
    for (spike, row) in [((0, 400), 0), ((130, -37_000), 1), ((299, -400), 2), ((260, 1 << 22), 2)] {
        assert_eq!(narrow(&[spike]).saved(), Err(SumError::MayHaveWrapped { row }));
    }
    let beyond_64_bits = Round::honest(public(&[run(1, 64, 1)], MAX_LIMIT), |_| vec![1 << 62]);
    assert_eq!(beyond_64_bits.saved(), Err(SumError::MayHaveWrapped { row: 0 }));
}

#[test]
fn words_that_differ_from_their_commitments_are_never_saved() {
    let honest = narrow(&[]);
    for (index, expected) in [
        (0, SumError::MayHaveWrapped { row: 0 }),
        (299, SumError::MayHaveWrapped { row: 2 }),
        (300, SumError::Spoiled { row: 3 }),
        (351, SumError::Spoiled { row: 4 }),
    ] {
        for by in [1, -1, 1 << 11] {
            let mut round = honest.clone();
            round.change_word(3, index, by);
            assert_eq!(round.saved(), Err(expected));
        }
    }
}

#[test]
fn errors_that_cancel_between_rows_are_found() {
    let mut round = narrow(&[]);
    round.change_word(3, 0, 1);
    round.change_word(3, 128, -1);
    assert_eq!(round.saved(), Err(SumError::MayHaveWrapped { row: 0 }));
}

#[test]
fn a_cheat_cannot_escape_blame_by_also_wrapping_an_earlier_row() {
    let mut round = narrow(&[(0, 400), (1, 400), (2, 400)]);
    round.change_word(3, 320, 1);
    assert_eq!(round.saved(), Err(SumError::Spoiled { row: 3 }));
}

#[test]
fn a_row_can_wrap_exactly_when_the_proven_bounds_overflow_it() {
    // Seven sites at 73 add up to 511, which is the most that ten bits hold.
    for (bound, can_wrap) in [(73, false), (74, true)] {
        let round = Round::honest(public(&[run(1, 10, 8)], (8 * bound as u128).pow(2)), |_| vec![bound]);
        assert_eq!(round.total().can_wrap(&round.layout().row(0)), can_wrap);
        assert_eq!(round.saved().err(), can_wrap.then_some(SumError::MayHaveWrapped { row: 0 }));
    }
}

#[test]
fn ranges_are_checked_apart_and_saving_needs_them_all() {
    let round = narrow(&[]);
    let (total, opened) = (round.total(), round.all_opened());
    let check = |rows, words| total.check(rows, words, &opened, &mut rng(1));
    let [first, second, report] = [0..2, 2..4, 4..5].map(|rows| check(rows, round.unmasked()).unwrap());
    assert!(total.checked_sum([first.range(), second.range(), report.range()]).is_some());
    assert!(total.checked_sum([first.range(), second.range()]).is_none());
    assert!(narrow(&[(0, 1)]).total().checked_sum([first.range(), second.range(), report.range()]).is_none());
    assert_eq!(first.read(&round.layout().row(3), &mut [0; 50]), Err(Stopped));

    let mut damaged = round.unmasked();
    damaged[310] ^= 4;
    assert!(check(0..2, damaged.clone()).is_ok() && check(3..3, damaged.clone()).is_ok());
    assert_eq!(check(2..4, damaged).unwrap_err(), SumError::Spoiled { row: 3 });
}

#[test]
fn a_replica_checks_its_rows_alone_and_no_bit_can_flip_on_their_way_to_the_leader() {
    let round = narrow(&[(130, 200)]);
    let mut total = Total::of_rows(round.layout(), CONTEXT, 1..3);
    let of_rows = |site, rows| round.upload(site).verified_earlier_in(rows).unwrap();
    assert_eq!(total.add(&of_rows(0, 2..5)), Err(AddError::OtherRound));
    round.sent.keys().for_each(|&site| total.add(&of_rows(site, 1..3)).unwrap());
    assert_eq!(total.digest(), round.total().digest());

    let record = total.check(1..3, round.unmasked(), &round.all_opened(), &mut rng(1)).unwrap().into_record();
    let read = |words| {
        let mut values = [0; 128];
        let checked = CheckedRows::of_record(record.clone(), words);
        checked.read(&round.layout().row(1), &mut values).map(|()| values.to_vec())
    };
    assert_eq!(read(round.unmasked()).unwrap(), round.true_sum()[128..256]);
    let mut damaged = round.unmasked();
    damaged[129] ^= 1;
    assert_eq!(read(damaged), Err(Stopped));
}

#[test]
fn a_large_sum_is_checked_on_many_threads_and_its_bad_row_is_found() {
    let round =
        Round::honest(public(&[run(100_000, 30, 1)], 1 << 40), |site| values(100_000, 1000, site.into()));
    let mut words = round.unmasked();
    assert_eq!(round.check(words.clone()), Ok(round.true_sum()));
    words[77_777] ^= 1;
    assert_eq!(round.check(words), Err(SumError::Spoiled { row: 77_777 / round.layout().columns() }));
}

#[test]
fn the_first_pass_checks_the_size_reports_without_any_self_seed() {
    let round = narrow(&[]);
    let first_pass = |&site: &u32| {
        let seeds = Seeds::new(CONTEXT, site).with_report_mask([100 + site as u8; 16]);
        if are_neighbours(site, ABSENT) {
            seeds.with_pair_mask(ABSENT, pair_seed(site, ABSENT))
        } else {
            seeds
        }
    };
    let opened = Vec::from_iter(round.sent.keys().map(first_pass));
    let check = |rows, opened| round.total().check(rows, round.unmasked(), opened, &mut rng(1)).map(drop);
    assert_eq!(check(4..5, &opened), Ok(()));
    assert_eq!(check(3..5, &opened), Err(SumError::WrongSeeds));
    assert_eq!(check(4..5, &opened[1..]), Err(SumError::WrongSeeds));
}

#[test]
fn a_bit_that_flips_during_or_after_the_check_is_not_saved() {
    let round = narrow(&[]);
    let (words, row) = (&round.unmasked(), round.layout().row(3));
    let flipped_at = |reading: usize| {
        let reads = AtomicUsize::new(0);
        let source = move |row: &Row, values: &mut [i64]| {
            words.read(row, values)?;
            values[0] ^= i64::from(row.index == 3 && reads.fetch_add(1, Ordering::Relaxed) == reading);
            Ok(())
        };
        round.total().check(0..5, source, &round.all_opened(), &mut rng(1))
    };
    assert_eq!(flipped_at(0).unwrap_err(), SumError::Changed { row: 3 });
    assert_eq!(flipped_at(1).unwrap().read(&row, &mut [0; 50]), Err(Stopped));
}

#[test]
fn a_total_takes_each_site_once_and_only_from_its_own_round() {
    let round = narrow(&[]);
    let verified = round.upload(2).verify().unwrap();
    assert_eq!(round.total().add(&verified), Err(AddError::Twice(2)));
    assert_eq!(Total::new(round.layout(), [2; 32]).add(&verified), Err(AddError::OtherRound));
    assert_eq!(
        Total::new(public(&[run(640, 12, 4)], 1).layout(), CONTEXT).add(&verified),
        Err(AddError::OtherRound)
    );

    let mut after_restart = Total::new(round.layout(), CONTEXT);
    for &site in round.sent.keys().rev() {
        after_restart.add(&Upload { proof: &[], ..round.upload(site) }.verified_earlier().unwrap()).unwrap();
    }
    assert_eq!(after_restart.digest(), round.total().digest());
    assert!(after_restart.check(0..5, round.unmasked(), &round.all_opened(), &mut rng(1)).is_ok());
}
