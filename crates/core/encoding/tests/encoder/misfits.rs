//! Studies in which a large model's plan fits less often than release 0.3.0's scales did. Every step must still be accurate.

use wardround_plan::ClipNorm;

use crate::alliance::Size::{self, Large, Small};
use crate::alliance::{LENGTHS, Task};
use crate::cohorts::Dist::Unrelated;
use crate::cohorts::{Study, tensor};
use crate::endless::{alliance, outliers};
use crate::many_sites::mixed;

/// Release 0.3.0 repeated `promised` rounds, and the journal admits `admitted`.
#[track_caller]
fn assert_repeats(repeats: usize, promised: usize, admitted: usize) {
    assert!(repeats <= admitted, "{repeats} repeats are more than the documents admit");
    assert!(repeats <= promised, "known issue: needless-repeats: {repeats} repeats");
}

#[test]
#[should_panic(expected = "known issue: needless-repeats")]
fn an_outlier_costs_no_repeat() {
    let repeats = [1, 5].map(|period| {
        let scale = |task: Task, tensor: usize| match task.site {
            3 if task.version > 2 && task.version.is_multiple_of(period) => 0.3,
            _ => [1e-4, 1e-6, 1e-3, 1e-3][tensor],
        };
        let mut alliance = alliance(12, Large, &LENGTHS, 4.0);
        alliance.run(2, scale);
        alliance.repeats.clear();
        assert!(outliers(&mut alliance, 30, scale) > 0 && alliance.error < 1e-3);
        alliance.repeats.len()
    });
    assert_repeats(repeats.iter().sum(), 0, 2);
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
    assert!(repeats_without(10_000, Large) == 0 && repeats_without(1_000_000, Large) <= 1);
}

#[test]
#[should_panic(expected = "known issue: needless-repeats")]
fn an_absent_site_with_99_hundredths_of_the_weight_costs_no_repeat() {
    assert_repeats(repeats_without(100_000, Large), 0, 1);
}

#[test]
#[should_panic(expected = "known issue: needless-repeats")]
fn a_site_that_swings_between_attempts_costs_one_repeat() {
    let mut alliance = alliance(12, Large, &LENGTHS, 4.0);
    alliance.terms.clip_norm = ClipNorm::None;
    alliance.run(6, |_, _| 1e-4);
    alliance.run(1, |task, tensor| {
        if task.site == 7 && task.attempt.is_multiple_of(2) { 1.0 } else { [1e-9, 1e-4][tensor % 2] }
    });
    assert!(alliance.error < 1e-3);
    assert_repeats(alliance.repeats.len(), 1, 2);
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
#[should_panic(expected = "known issue: needless-repeats")]
fn a_tenfold_rise_or_fall_in_every_round_needs_no_repeat() {
    assert_repeats(repeats_through_tenfold_changes(100_000), 0, 3);
}
