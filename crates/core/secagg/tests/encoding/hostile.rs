//! Buggy and hostile sites: noise is never saved, and a few liars can neither repeat a round nor move a bound unnoticed.

use rand::prelude::*;
use wardround_secagg::encoding::{Calibration, Review, Verdict};

use crate::world::Dist::*;
use crate::world::{MEDIAN_SAMPLES, Round, Study, Tensor, norm, tensor};

const DENSE: usize = 20_000;

fn study(seed: u64) -> Study {
    Study::new(400, &[tensor(Normal, DENSE, 2e-3)], seed)
}

fn bound(study: &mut Study, tensor: usize) -> f64 {
    study.round().encoding.outlier_bounds(MEDIAN_SAMPLES)[tensor].norm
}

/// Moves `histograms` from a histogram row's fullest class to the one that `to` makes of it.
fn forge(round: &mut Round, row: usize, histograms: u32, to: impl Fn(usize) -> usize) {
    let classes = round.row(row);
    let fullest = (0..classes.len()).max_by_key(|&class| classes[class]).unwrap();
    classes[fullest] -= histograms;
    classes[to(fullest).min(94)] += histograms;
}

fn is_garbage(round: &Round) -> bool {
    matches!(round.decode(), Verdict::Garbage(_))
}

#[test]
fn uniform_noise_is_garbage_from_the_first_round_even_with_honest_histograms_and_fitting_check_words() {
    let mut rng = SmallRng::seed_from_u64(1);
    for len in [100, DENSE] {
        let mut study = Study::new(32, &[tensor(Constant, len, 4.0)], 1);
        for _ in 0..3 {
            let mut round = study.round();
            rng.fill(&mut round.sum[..len]);
            assert!(is_garbage(&round));
            round.encoding.write_check_words(&mut round.sum);
            assert!(is_garbage(&round));
            rng.fill(&mut round.sum[..]);
            assert!(matches!(round.review(), Review::Malformed(_)));
            study.save_accurately();
        }
    }
}

#[test]
fn any_flipped_bit_of_any_value_or_check_word_is_garbage_in_the_first_round_too() {
    // Values near the limit, where a flipped top bit gives another legal value.
    let mut study = Study::new(400, &[tensor(Constant, DENSE, 3.2), tensor(Normal, 10, 0.1)], 2);
    for _ in 0..2 {
        let mut round = study.round();
        let histograms = round.encoding.histogram_words().start;
        for index in (0..histograms).step_by(997).chain(histograms - 300..histograms) {
            let bit = 1 << (31 - index % 2 * (index % 32));
            round.sum[index] ^= bit;
            assert!(is_garbage(&round), "word {index}");
            round.sum[index] ^= bit;
        }
        study.save();
    }
}

#[test]
fn a_rows_high_bits_are_ignored_since_no_inquest_can_prove_them_and_a_huge_count_is_garbage() {
    let mut study = Study::new(40, &[tensor(Normal, 100, 2e-3)], 2);
    study.save();
    let mut round = study.round();
    let honest = round.decode();
    for index in round.encoding.histogram_words() {
        round.sum[index] ^= 1 << 31;
        assert_eq!(round.decode(), honest, "word {index}");
        round.sum[index] ^= 1 << 31 | 1 << 15;
        assert!(is_garbage(&round), "word {index}");
        round.sum[index] ^= 1 << 15;
    }
}

#[test]
fn a_flipped_top_bit_with_fitting_check_words_is_garbage_once_there_are_bounds() {
    let mut study = Study::new(400, &[tensor(Normal, DENSE, 2e-3), tensor(Normal, 10, 0.1)], 2);
    study.save();
    let honest = study.round();
    for index in (0..DENSE).step_by(997).chain(DENSE..DENSE + 20) {
        let mut sum = honest.sum.clone();
        sum[index] ^= 1 << 31;
        honest.encoding.write_check_words(&mut sum);
        let verdict = honest.encoding.decode(sum, honest.counted, honest.colluders);
        assert!(matches!(verdict, Verdict::Garbage(_)), "word {index}");
    }
}

#[test]
fn noise_within_the_first_rounds_limits_is_garbage_unless_the_histograms_admit_it() {
    let mut round = study(3).round();
    let mut rng = SmallRng::seed_from_u64(3);
    round.sum[..DENSE]
        .iter_mut()
        .for_each(|word| *word = word.wrapping_add_signed(rng.random_range(-1 << 24..1 << 24)));
    round.encoding.write_check_words(&mut round.sum);
    assert!(is_garbage(&round));
}

#[test]
fn trainers_at_the_signed_limit_are_clipped_from_the_second_round_and_cost_none() {
    let mut study = study(4);
    study.exaggerate = (3, 1e9);
    let versions: Vec<_> = (0..25).map(|_| study.save()).collect();
    assert!(versions.iter().all(|saved| saved.aborts == 0 && !saved.mean.has_large_change));
    assert!(versions[1..].iter().all(|saved| saved.mean.clipped_sites == 3));
    assert!(bound(&mut study, 0) < 65.0 * 2e-3 * (DENSE as f64).sqrt());
}

#[test]
fn as_many_liars_as_may_collude_neither_loosen_nor_tighten_the_bound() {
    for class in [None, Some(0), Some(1), Some(95)] {
        let (mut honest, mut forged) = (study(5), study(5));
        for _ in 0..3 {
            honest.save();
            let saved = forged.save_tampered(|round| match class {
                Some(class) => forge(round, 0, 15, |_| class),
                // They cast no vote.
                None => *round.row(0).iter_mut().max().unwrap() -= 15,
            });
            assert!(saved.aborts == 0 && saved.error < 1e-3, "{saved:?}");
        }
        assert_eq!(bound(&mut forged, 0), bound(&mut honest, 0));
    }
}

#[test]
fn a_few_sites_never_cost_a_round_however_their_size_swings() {
    let mut study = Study::new(400, &[tensor(Unrelated, DENSE, 2e-3), tensor(Zero, DENSE, 0.0)], 6);
    study.save();
    for factor in [1.0, 3.9, 1.0, 20.0, 0.0, 40.0, 1.0, 60.0, 1e-6, 1e9, 1.0] {
        study.exaggerate = (15, factor);
        assert_eq!(study.save().aborts, 0, "times {factor}");
    }
}

/// The review's attack F5, made slowly or at once.
#[test]
fn one_more_forged_histogram_cannot_lift_a_bound_eightfold_without_an_inquest_on_that_row() {
    for classes_each_round in [1, 2, 5, 9] {
        let mut study = Study::new(400, &[tensor(Normal, 500, 2e-3); 40], 7);
        study.save();
        let honest = bound(&mut study, 17);
        let noticed = (1..20).find_map(|version| {
            assert!(bound(&mut study, 17) < 8.0 * honest);
            let saved = study
                .save_tampered(|round| forge(round, 17, 16, |class| class + version * classes_each_round));
            saved.mean.has_large_change.then_some(saved.mean.rows.0[0].row)
        });
        assert_eq!(noticed, Some(17));
    }
}

#[test]
fn forged_histograms_that_would_have_honest_sites_clipped_open_an_inquest_on_that_row() {
    let mut study = Study::new(400, &[tensor(Constant, DENSE, 2e-3); 5], 8);
    study.weights.fill(1000);
    study.save();
    let mut round = study.round();
    forge(&mut round, 3, 190, |class| class - 11);
    let rows = match (round.review(), round.decode()) {
        (Review::Repeat(repeat), _) => repeat.rows,
        (_, Verdict::Good(mean)) if mean.has_large_change => mean.rows,
        (_, Verdict::Garbage(rows)) => rows,
        (_, verdict) => panic!("{verdict:?}"),
    };
    assert_eq!(rows.0[0].row, 3);
}

#[test]
fn a_repeat_that_forged_histograms_cause_has_an_inquest_on_their_row() {
    let mut study = Study::new(400, &[tensor(Normal, 500, 2e-3); 40], 9);
    study.save();
    for row in [0, 23] {
        let mut round = study.round();
        forge(&mut round, row, 16, |_| 95);
        assert!(matches!(round.review(), Review::Repeat(repeat) if repeat.rows.0[0].row == row as u32));
    }
}

#[test]
fn a_repeat_that_forged_outlier_histograms_cause_has_an_inquest_on_the_outliers_row() {
    let mut study = Study::new(400, &[tensor(Normal, 500, 2e-3); 40], 9);
    study.save();
    study.exaggerate = (1, 1e3);
    let mut round = study.round();
    assert!(matches!(round.review(), Review::Open(_)));
    round.row(41)[0] += 16;
    assert!(matches!(round.review(), Review::Repeat(repeat) if repeat.rows.0[0].row == 41));
}

/// A calibrated study whose next round is strict.
fn strict(tensors: &[Tensor], seed: u64) -> Study {
    let mut study = Study::new(400, tensors, seed);
    study.save();
    study.calibration = study.calibration.clone().strict(15);
    study
}

#[test]
fn a_strict_round_keeps_fifteen_sites_bounds_within_the_ring_whatever_accuracy_needs() {
    let mut study = strict(&[tensor(Unrelated, DENSE, 2e-3), tensor(Zero, DENSE, 0.0)], 8);
    for calibration in [study.calibration.clone(), Calibration::default().strict(15)] {
        study.calibration = calibration;
        let round = study.round();
        let first_element_row = round.encoding.bounds(round.counted.heaviest).of_row(16);
        assert!(15.0 * f64::from(*first_element_row.end()) < 0.75 * 2f64.powi(31));
    }
}

#[test]
fn a_strict_round_is_as_accurate_as_any() {
    for dist in [Student3, Unrelated] {
        assert_eq!(strict(&[tensor(dist, 500_000, 2e-3)], 11).save_accurately(), 0);
    }
}

#[test]
fn a_strict_round_aborts_on_noise_and_repairs_the_rest() {
    let mut round = strict(&[tensor(Normal, DENSE, 2e-3), tensor(Normal, 10, 0.1)], 9).round();
    let bounds = round.encoding.outlier_bounds(MEDIAN_SAMPLES);
    for index in [7, DENSE + 3, DENSE + 13] {
        let honest = round.sum.clone();
        round.sum[index] = honest[index].wrapping_add(1 << 27);
        assert!(is_garbage(&round), "an inquest can prove that check words do not fit");
        round.encoding.write_check_words(&mut round.sum);
        let Verdict::Good(mean) = round.decode() else { panic!("word {index}") };
        let norms =
            [&mean.values[..DENSE], &mean.values[DENSE..]].map(|part| norm(part.iter().map(|&x| x.into())));
        assert!(mean.is_repaired && norms[0] <= bounds[0].norm && norms[1] <= bounds[1].norm, "word {index}");
        round.sum = honest;
    }
    SmallRng::seed_from_u64(9).fill(&mut round.sum[..DENSE]);
    round.encoding.write_check_words(&mut round.sum);
    assert!(is_garbage(&round));
}
