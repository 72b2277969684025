//! Buggy and hostile sites: noise is never saved, and a few liars can neither stall nor loosen a study.

use rand::prelude::*;
use wardround_secagg::encoding::{Calibration, Verdict};

use crate::world::Dist::*;
use crate::world::{MEDIAN_SAMPLES, Round, Study, Tensor, tensor};

const DENSE: usize = 20_000;
const TENSOR_WORDS: usize = 97;

fn study(seed: u64) -> Study {
    Study::new(400, &[tensor(Normal, DENSE, 2e-3)], seed)
}

/// Moves as many sites as may collude from the fullest size class to `class`.
fn forge_class(round: &mut Round, class: usize) {
    let classes = &mut round.sum[DENSE..][..TENSOR_WORDS - 1];
    *classes.iter_mut().max().unwrap() -= round.colluders;
    classes[class] += round.colluders;
}

#[test]
fn uniform_noise_is_garbage_from_the_first_round_even_with_honest_control_words() {
    let mut rng = SmallRng::seed_from_u64(1);
    for len in [100, DENSE] {
        let mut study = Study::new(32, &[tensor(Constant, len, 4.0)], 1);
        for _ in 0..3 {
            let mut round = study.round();
            for noisy in [len, round.sum.len()] {
                rng.fill(&mut round.sum[..noisy]);
                assert_eq!(round.decode(), Verdict::Garbage);
            }
            study.save_accurately();
        }
    }
}

#[test]
fn a_flipped_top_bit_in_any_word_of_a_calibrated_round_is_garbage() {
    let mut study = Study::new(400, &[tensor(Normal, DENSE, 2e-3), tensor(Normal, 10, 0.1)], 2);
    study.save();
    let mut round = study.round();
    for index in (0..DENSE).step_by(997).chain(DENSE..round.sum.len()) {
        round.sum[index] ^= 1 << 31;
        assert_eq!(round.decode(), Verdict::Garbage, "word {index}");
        round.sum[index] ^= 1 << 31;
    }
}

#[test]
fn noise_within_the_first_rounds_limits_is_not_saved() {
    let mut round = study(3).round();
    let mut rng = SmallRng::seed_from_u64(3);
    round.sum[..DENSE]
        .iter_mut()
        .for_each(|word| *word = word.wrapping_add_signed(rng.random_range(-1 << 24..1 << 24)));
    assert!(matches!(round.decode(), Verdict::Recalibrate { .. }));
}

#[test]
fn trainers_that_move_every_weight_to_the_limit_are_clipped_and_reported_and_cost_one_round() {
    let mut study = study(4);
    study.exaggerate = (3, 1e9);
    let versions: Vec<_> = (0..25).map(|_| study.save()).collect();
    assert_eq!(versions[0].aborts, 1);
    assert!(versions[1..].iter().all(|saved| saved.aborts == 0));
    assert!(versions.iter().all(|saved| saved.clipped_sites == 3));
    assert!(study.round().encoding.norm_bounds(MEDIAN_SAMPLES)[0] < 50.0 * 2e-3 * (DENSE as f64).sqrt());
}

#[test]
fn forged_classes_neither_loosen_nor_tighten_the_bound() {
    for class in [0, 1, 95] {
        let (mut honest, mut forged) = (study(5), study(5));
        for _ in 0..3 {
            honest.save();
            let saved = forged.save_tampered(|round| forge_class(round, class));
            assert!(saved.aborts == 0 && saved.error < 1e-3, "{saved:?}");
        }
        assert_eq!(
            forged.round().encoding.norm_bounds(MEDIAN_SAMPLES),
            honest.round().encoding.norm_bounds(MEDIAN_SAMPLES)
        );
    }
}

#[test]
fn liars_who_keep_asking_for_more_room_cost_at_most_one_round_in_sixteen() {
    // A small mean leaves no precision to spare for the widest bound.
    let mut study = Study::new(400, &[tensor(Unrelated, DENSE, 2e-3)], 6);
    study.save();
    let mut aborts = 0;
    for _ in 0..16 {
        aborts += study
            .save_tampered(|round| {
                let fullest = (0..TENSOR_WORDS - 1).max_by_key(|class| round.sum[DENSE + class]).unwrap();
                forge_class(round, fullest + 9);
            })
            .aborts;
        aborts += study.save_accurately();
    }
    assert_eq!(aborts, 2);
}

#[test]
fn recalibration_stops_after_three_rounds_whatever_the_sites_do() {
    let (mut study, mut verdicts) = (study(7), Vec::new());
    study.save();
    for factor in [1e3, 1e-6, 1e6, 1e-6] {
        study.multiply(factor);
        let verdict = study.round().decode();
        if let Verdict::Recalibrate { next, .. } = &verdict {
            study.calibration = next.clone();
        }
        verdicts.push(matches!(verdict, Verdict::Good { .. }));
    }
    assert_eq!(verdicts, [false, false, false, true]);
}

/// A calibrated study whose next round is guarded.
fn guarded(tensors: &[Tensor], seed: u64) -> Study {
    let mut study = Study::new(400, tensors, seed);
    study.save();
    study.calibration = study.calibration.clone().guarded(15);
    study
}

#[test]
fn a_guarded_round_keeps_fifteen_sites_bounds_within_the_ring_whatever_accuracy_needs() {
    let mut study = guarded(&[tensor(Unrelated, DENSE, 2e-3), tensor(Zero, DENSE, 0.0)], 8);
    for calibration in [study.calibration.clone(), Calibration::default().guarded(15)] {
        study.calibration = calibration;
        let round = study.round();
        assert!(
            15.0 * f64::from(round.encoding.bounds(round.counted.heaviest).of_row(0)) < 0.75 * 2f64.powi(31)
        );
    }
}

#[test]
fn a_guarded_round_aborts_on_noise_and_repairs_the_rest() {
    let mut round = guarded(&[tensor(Normal, DENSE, 2e-3), tensor(Normal, 10, 0.1)], 9).round();
    let bounds = round.encoding.norm_bounds(MEDIAN_SAMPLES);
    for index in [7, DENSE + 3, DENSE + 13, DENSE + 60, round.sum.len() - 1] {
        let honest = round.sum[index];
        round.sum[index] = honest.wrapping_add(1 << 27);
        let Verdict::Good { mean, repaired: true, .. } = round.decode() else { panic!("word {index}") };
        let norm = |values: &[f32]| values.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>().sqrt();
        assert!(norm(&mean[..DENSE]) <= bounds[0] && norm(&mean[DENSE..]) <= bounds[1], "word {index}");
        round.sum[index] = honest;
    }
    SmallRng::seed_from_u64(9).fill(&mut round.sum[..DENSE]);
    assert_eq!(round.decode(), Verdict::Garbage);
}

#[test]
fn forged_votes_of_many_cannot_abort_a_guarded_round() {
    let mut round = guarded(&[tensor(Normal, DENSE, 2e-3)], 10).round();
    (0..2).for_each(|_| forge_class(&mut round, 95));
    assert!(matches!(round.decode(), Verdict::Good { .. }));
}

#[test]
#[ignore = "a measurement"]
fn errors_of_guarded_rounds() {
    for (dist, len) in [(Student3, DENSE), (Student3, 2_000_000), (Unrelated, DENSE), (Unrelated, 2_000_000)]
    {
        let mut study = guarded(&[tensor(dist, len, 2e-3)], 11);
        let [guarded, usual] = [(); 2].map(|()| study.save().error);
        println!("{dist:?}, {len} elements: {guarded:.1e} guarded, {usual:.1e} not");
    }
}
