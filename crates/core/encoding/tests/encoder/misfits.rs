//! Studies that strain a large model's plan with outliers, absent giants and tenfold changes. Every step must still be accurate.

use wardround_plan::ClipNorm;

use crate::alliance::Size::{self, Large, Small};
use crate::alliance::{LONG_TENSORS, Task};
use crate::cohorts::Dist::{Normal, Unrelated};
use crate::cohorts::{Study, tensor};
use crate::endless::{alliance, outliers};
use crate::many_sites::mixed;

#[test]
#[should_panic(expected = "known issue: needless-repeats")]
fn an_outlier_costs_no_repeat() {
    let repeats = [1, 5].map(|period| {
        let scale = |task: Task, tensor: usize| match task.site {
            3 if task.version > 2 && task.version.is_multiple_of(period) => 0.3,
            _ => [1e-4, 1e-6, 1e-4, 1e-3, 1e-3][tensor],
        };
        let mut alliance = alliance(12, Large, &LONG_TENSORS, 4.0);
        alliance.run(2, scale);
        alliance.repeats.clear();
        assert!(outliers(&mut alliance, 30, scale) > 0 && alliance.error < 1e-3);
        alliance.repeats.len()
    });
    let repeats: usize = repeats.iter().sum();
    assert!(repeats <= 14, "{repeats} repeats are more than the documents admit");
    assert!(repeats == 0, "known issue: needless-repeats: {repeats} repeats");
}

/// The repeats if one site of twelve declares this weight, and then does not upload. The others weigh 100 each.
fn repeats_without(weight: u32, size: Size) -> usize {
    let mut alliance = alliance(12, size, &[10_000], 4.0);
    alliance.run(1, |_, _| 1e-4);
    (alliance.weights[11], alliance.absent) = (weight, vec![11]);
    assert!(outliers(&mut alliance, 1, |_, _| 1e-4) == 0 && alliance.error < 1e-3);
    alliance.repeats.len()
}

#[test]
fn one_absent_site_costs_a_small_model_no_repeat_and_a_large_one_at_most_one() {
    assert_eq!([10_000, 100_000, 1_000_000].map(|weight| repeats_without(weight, Small)), [0; 3]);
    assert!([10_000, 100_000, 1_000_000].iter().all(|&weight| repeats_without(weight, Large) <= 1));
}

#[test]
fn a_site_that_swings_between_attempts_costs_at_most_three_uploads() {
    let mut alliance = alliance(12, Large, &LONG_TENSORS, 4.0);
    alliance.terms.clip_norm = ClipNorm::None;
    alliance.run(6, |_, _| 1e-4);
    alliance.run(1, |task, tensor| {
        if task.site == 7 && task.attempt.is_multiple_of(2) { 1.0 } else { [1e-9, 1e-4][tensor % 2] }
    });
    alliance.assert_accurate(3);
}

/// The repeats in four studies, whose cohorts may gain or lose a giant as their updates rise or fall tenfold.
fn repeats_through_tenfold_changes(unrelated_values: usize) -> usize {
    let play = |(enrolled, seed)| {
        let tensors = [&mixed(enrolled)[..], &[tensor(Unrelated, unrelated_values, 1e-3)]].concat();
        let mut study = Study::new(enrolled, Small, &tensors, seed);
        for factor in [1.0, 0.1, 0.1, 0.1, 10.0, 0.1, 10.0, 10.0, 1.0, 10.0] {
            study.multiply(factor);
            study.save_unclipped();
        }
        study.alliance.repeats.len()
    };
    [(16, 1), (16, 2), (80, 3), (400, 4)].map(play).iter().sum()
}

#[test]
fn a_tenfold_rise_or_fall_in_every_round_costs_a_small_model_no_repeat() {
    assert_eq!(repeats_through_tenfold_changes(70_000), 0);
}

#[test]
fn a_tenfold_rise_or_fall_in_every_round_costs_a_large_one_a_second_upload_in_under_a_quarter_of_them() {
    assert!(repeats_through_tenfold_changes(100_000) < 10);
}

/// A cohort of twelve often has one or both giants, and a third of it does not upload.
#[test]
fn under_two_fifths_of_tenfold_falls_are_repeated_when_giants_come_and_go() {
    let play = |seed: u64| {
        let dist = [Unrelated, Normal][seed as usize % 2];
        let mut study = Study::new(16, Large, &[tensor(dist, 1100, 1e-3)], seed);
        for factor in [1.0, 0.1, 0.1, 0.1, 0.1] {
            study.multiply(factor);
            study.save_unclipped();
        }
        study.alliance.repeats.len()
    };
    let repeats: usize = (1000..1200).map(play).sum();
    assert!(repeats < 320, "{repeats} repeats in 800 falls");
}
