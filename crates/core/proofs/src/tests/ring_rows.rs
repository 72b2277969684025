//! Whole rounds in a layout with ring rows, as its callers see it. The construction has its own tests in `crate::ring`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use wardround_fuzz::{Shape, fuzz};

use super::round::*;
use crate::*;

/// So many runs of one short row each, which fill two bands and begin a third.
const SHORT_RUNS: u64 = 130;
const NARROW_VALUES: usize = 130 * 300 + 20_000;
const VALUES: usize = NARROW_VALUES + 20_000 + 5 + 2;

/// The last ring run and the first run of the rest have two rows each. The rest has a narrow run, and a part of its own.
fn parts() -> [Vec<Run>; 2] {
    let short = (1..=SHORT_RUNS).map(|weight| run(300, 12, weight));
    [short.chain([run(20_000, 12, 200), run(20_000, 64, 1), run(5, 9, 1)]).collect(), vec![run(2, 32, 1)]]
}

fn statement_with(limit: u128) -> Statement {
    let layout = Layout::with_ring_rows(&parts(), 2, SHORT_RUNS as usize + 1).unwrap();
    Statement::new(&layout, Limits::Reported { classes: vec![0, limit], further: vec![1000] }).unwrap()
}

static HONEST: LazyLock<Round> =
    LazyLock::new(|| Round::honest(statement_with(1 << 60), |site| values(VALUES as u64, 20, site.into())));

#[test]
fn an_honest_sum_is_saved_exactly_although_a_site_is_absent() {
    assert_eq!(HONEST.saved(), Ok(HONEST.true_sum()));
    let Proven { commitments, proof } = &HONEST.sent[&0].proven;
    let statement = &HONEST.statement;
    assert_eq!((commitments.len(), proof.len()), (statement.commitment_bytes(), statement.proof_bytes()));
}

#[test]
fn no_false_word_is_saved_and_none_starts_an_inquest() {
    let (total, opened, rows) = (HONEST.total(), HONEST.all_opened(), 0..HONEST.layout().row_count());
    // The first and last of the bands, of each row of the rest, and of the report.
    for index in
        [0, NARROW_VALUES - 1, NARROW_VALUES, NARROW_VALUES + 16_384, VALUES - 3, VALUES - 1, VALUES + 1]
    {
        let mut words = HONEST.unmasked();
        words[index] += 1;
        let error = total.check(rows.clone(), words, &opened, &mut rng(1)).unwrap_err();
        assert_eq!(error, SumError::MayHaveWrapped { row: 0 }, "word {index}");
    }
    assert!(rows.into_iter().all(|row| Question::new(HONEST.layout(), CONTEXT, row).is_none()));
}

#[test]
fn a_value_far_beyond_its_word_is_proven_but_never_saved() {
    // The low 32 bits of the second are those of a small value, and so is its word.
    for large in [1 << 13, 1 << 32] {
        let mut round = HONEST.clone();
        round.send(0, [vec![large], vec![0; VALUES - 1]].concat(), &seeds(0));
        assert_eq!(round.saved(), Err(SumError::MayHaveWrapped { row: 0 }));
    }
}

#[test]
fn one_limit_covers_the_bands_and_the_rest_of_the_first_part() {
    let mut values = vec![0; VALUES];
    (values[300], values[NARROW_VALUES + 19_999], values[VALUES - 1]) = (3, 8, 31);
    let prove = |limit| prove(&statement_with(limit), Some(1), &values).map(drop);
    assert_eq!([prove(100), prove(99)], [Ok(()), Err(ProveError::OverLimit)]);
}

#[test]
fn a_batch_may_mix_layouts_and_a_proof_holds_only_for_its_own() {
    let plain = public(&[run(3, 16, 1)], 100);
    let of_plain = prove(&plain, None, &vec![1, 2, 3]).unwrap();
    let without_ring_rows = Layout::new(&parts(), 2).unwrap();
    let other = Statement::new(&without_ring_rows, HONEST.statement.limits().clone()).unwrap();
    let (genuine, tighter) = (HONEST.upload(0), statement_with(1 << 59));
    let pledge = NoisePledge::of(&plain, &[]);
    let batch = [
        genuine,
        upload(&plain, 0, &of_plain),
        Upload { statement: &other, ..genuine },
        Upload { statement: &tighter, ..genuine },
        Upload { pledge: Some(pledge), ..genuine },
        Upload { ring_index: 1, ..genuine },
    ];
    let passed = Vec::from_iter(verify_batch(&batch).iter().map(Result::is_ok));
    assert_eq!(passed, [true, true, false, false, false, false]);
}

#[test]
fn replicas_check_whole_bands_apart_and_saving_needs_them_all() {
    let (layout, opened) = (HONEST.layout(), HONEST.all_opened());
    let widened = [1..2, 63..65, 130..133, 133..137, 5..5].map(|rows| layout.whole_bands(rows));
    assert_eq!(widened, [0..64, 0..128, 128..133, 133..137, 5..5]);
    let check = |rows: std::ops::Range<usize>| {
        // Each half of the sites is added up by itself.
        let halves = [0, 1].map(|half| {
            let mut total = Total::of_rows(layout, CONTEXT, rows.clone());
            for &site in HONEST.sent.keys().filter(|&site| site % 2 == half) {
                total.add(&HONEST.upload(site).verified_earlier_in(rows.clone()).unwrap()).unwrap();
            }
            total
        });
        let total = halves.into_iter().reduce(Total::and).unwrap();
        total.check(rows, HONEST.unmasked(), &opened, &mut rng(1)).unwrap().range().clone()
    };
    let (ranges, total) = ([0..64, 64..133, 133..136, 136..137].map(check), HONEST.total());
    assert!(total.checked_sum(&ranges).is_some());
    for left_out in &ranges {
        assert!(total.checked_sum(ranges.iter().filter(|range| *range != left_out)).is_none());
    }

    // A site could spend its limit twice, if the bands of one of its uploads counted with the rest of another.
    let mut other = HONEST.clone();
    other.send(0, vec![0; VALUES], &seeds(0));
    let of_other = other.total().check(133..136, other.unmasked(), &opened, &mut rng(1)).unwrap();
    let mixed = [&ranges[0], &ranges[1], of_other.range(), &ranges[3]];
    assert_eq!([total.checked_sum(mixed), other.total().checked_sum(mixed)], [None, None]);
}

#[test]
fn the_first_pass_checks_the_size_reports_without_any_self_seed() {
    let first_pass = |&site: &u32| {
        let seeds = Seeds::new(CONTEXT, site).with_report_mask([100 + site as u8; 16]);
        [ABSENT]
            .into_iter()
            .filter(|&other| are_neighbours(site, other))
            .fold(seeds, |seeds, other| seeds.with_pair_mask(other, pair_seed(site, other)))
    };
    let (total, opened) = (HONEST.total(), Vec::from_iter(HONEST.sent.keys().map(first_pass)));
    let check = |rows| total.check(rows, HONEST.unmasked(), &opened, &mut rng(1)).map(drop);
    assert_eq!([check(136..137), check(0..64)], [Ok(()), Err(SumError::WrongSeeds)]);
}

#[test]
fn a_total_takes_each_site_once_and_is_checked_only_with_the_seeds_of_its_own_sites_and_round() {
    let (mut total, opened) = (HONEST.total(), HONEST.all_opened());
    let verified = HONEST.upload(1).verify().unwrap();
    assert_eq!(total.add(&verified), Err(AddError::Twice(1)));
    assert_eq!(Total::new(HONEST.layout(), [4; 32]).add(&verified), Err(AddError::OtherRound));
    let check = |opened: &[Seeds]| total.check(0..64, HONEST.unmasked(), opened, &mut rng(1)).err();
    assert_eq!(check(&opened), None);
    for first in [vec![], vec![seeds(0), seeds(ABSENT)], vec![Seeds::new([4; 32], 0).with_self_mask([0; 16])]]
    {
        assert_eq!(check(&[&first, &opened[1..]].concat()), Some(SumError::WrongSeeds));
    }
}

#[test]
fn a_bit_that_flips_after_the_check_is_not_saved() {
    let (total, words) = (HONEST.total(), HONEST.unmasked());
    for index in [70, 132] {
        let (row, flips) = (HONEST.layout().row(index), AtomicUsize::new(0));
        let source = |row: &Row, values: &mut [i64]| {
            words.read(row, values)?;
            values[0] ^= flips.load(Ordering::Relaxed) as i64;
            Ok(())
        };
        let checked = total.check(64..133, source, &HONEST.all_opened(), &mut rng(1)).unwrap();
        assert_eq!(checked.read(&row, &mut vec![0; row.len]), Ok(()));
        flips.store(1, Ordering::Relaxed);
        assert_eq!(checked.read(&row, &mut vec![0; row.len]), Err(Stopped));
        assert_eq!(checked.read_narrow(&row, &mut vec![0; row.len]), Err(Stopped));
    }
}

#[test]
fn only_many_narrow_values_of_one_width_get_ring_rows() {
    let many = Layout::LEAST_RING_VALUES;
    let has_them =
        |runs: &[Run], first| Layout::cheapest(&[runs.to_vec()], 0, first).unwrap().has_ring_rows();
    assert!(has_them(&[run(many - 1, 24, 1), run(1, 24, 2)], 2));
    assert!(!has_them(&[run(many - 1, 24, 1), run(1, 24, 2)], 1));
    for runs in [[run(many, 25, 1), run(1, 25, 2)], [run(many, 9, 1), run(1, 8, 2)], [run(many, 9, 1); 2]] {
        assert!(!has_them(&runs, 2));
    }
    let layout = Layout::with_ring_rows(&[vec![run(1, 8, 1)]], 0, 1).unwrap();
    assert_eq!(Statement::new(&layout, Limits::Noised { update: 1, noise: 1 }), Err(LimitsError::Shape));
    assert_eq!(Layout::with_ring_rows(&[vec![run(1, 8, 1)]], 0, 2), Err(LayoutError::NoRingRows(2)));
}

#[test]
fn no_changed_statement_upsets_its_decoder() {
    let layout =
        Layout::with_ring_rows(&[vec![run(700, 17, 1), run(9, 17, 2), run(3, 64, 1)]], 0, 2).unwrap();
    let statement = Statement::new(&layout, Limits::Public(vec![1 << 40])).unwrap();
    let genuine = [postcard::to_stdvec(&statement).unwrap()];
    assert_eq!(postcard::from_bytes(&genuine[0]), Ok(statement));
    fuzz("statement with ring rows", Shape::Binary, &genuine, |bytes| {
        postcard::from_bytes::<Statement>(bytes).is_ok_and(|statement| statement.proof_bytes() > 0)
    });
}
