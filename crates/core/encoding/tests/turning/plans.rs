//! Which plan each attempt has, and what it costs.

use wardround_plan::Words;

use crate::draws::{normal, rng, ten_sites, update};
use crate::study::End::{Misfit, Saved};
use crate::study::{Study, Training, terms};

fn settled(precision: f64) -> Study {
    let mut study = Study::new(terms([1 << 15], precision));
    (0..2).for_each(|seed| _ = study.save(&ten_sites(&study, 100 + seed, 1e-3)));
    study
}

#[test]
fn ten_sites_send_less_than_18_or_12_bits_from_round_1_on() {
    for (precision, most) in [(0.001, 18.0), (0.1, 12.0)] {
        let mut study = Study::new(terms([(1 << 22) + 5000], precision));
        let training = ten_sites(&study, 0, 1e-3);
        for version in 0..3 {
            let saved = study.save(&training);
            assert_eq!(saved.attempts.len(), if version == 0 { 2 } else { 1 });
            assert!((saved.bits as f64) < most * study.terms.tensors[0].len as f64);
        }
    }
}

#[test]
fn a_large_models_second_step_may_be_twice_the_first_and_samples_go_first_after_a_miss() {
    let mut study = Study::new(terms([(1 << 22) + 5000], 0.001));
    let widths = [1e-3, 2e-3, 2e-2, 2e-2].map(|size| {
        let training = Training::of(&study, 0, vec![(update(&study, &mut rng(0), size), 1); 3]);
        study.save(&training).widths()
    });
    assert_eq!([&widths[0], &widths[1], &widths[3]], [&[None, Some(15)][..], &[Some(16)], &[None, Some(15)]]);
}

#[test]
fn a_forecast_has_room_both_ways_and_any_jump_costs_one_more_upload() {
    for (change, fits) in
        [(1e-6, false), (0.3, false), (0.6, true), (1.9, true), (3.0, false), (100.0, false)]
    {
        let mut study = settled(0.001);
        let training = ten_sites(&study, 1, 1e-3 * change);
        let saved = study.save(&training);
        let expected: &[_] =
            if fits { &[(Some(17), Saved)] } else { &[(Some(17), Misfit), (Some(16), Saved)] };
        assert_eq!(saved.attempts, expected, "a change by {change}");
        assert!(training.worst_error(&saved.mean) <= 0.001);
    }
}

#[test]
fn a_small_model_has_more_room_while_the_forecast_would_have_missed_two_of_eight_versions() {
    let mut study = settled(0.001);
    let sizes = [1e-2, 1e-3].into_iter().chain([1e-3; 9]);
    let first_widths =
        (1..).zip(sizes).map(|(seed, size)| study.save(&ten_sites(&study, seed, size)).widths()[0]);
    assert_eq!(Vec::from_iter(first_widths), [&[Some(17)][..], &[Some(23); 8], &[Some(17); 2]].concat());
}

#[test]
fn a_small_model_has_more_room_after_one_miss_too() {
    let mut study = settled(0.001);
    let first_widths = [1, 2, 3].map(|seed| study.save(&ten_sites(&study, seed, 1e-2)).widths()[0]);
    assert_eq!(first_widths, [Some(17), Some(23), Some(17)]);
}

#[test]
fn a_row_that_begins_to_move_in_a_short_last_piece_fits_the_forecast() {
    let (mut study, mut rng) = (Study::new(terms([257 * 1024], 0.001)), rng(0));
    for version in 0..3 {
        let mut update = vec![0.0; 257 * 1024];
        for row in [3, 40, 41, 90, 133, 150, 201, if version < 2 { 255 } else { 256 }] {
            update[row * 1024..][..1024].copy_from_slice(&normal(&mut rng, 1024, 1e-3));
        }
        let training = Training::of(&study, version, vec![(vec![update], 1); 3]);
        assert_eq!(
            study.save(&training).widths(),
            [&[None, Some(15)][..], &[Some(22)], &[Some(16)]][version as usize]
        );
    }
}

#[test]
fn sites_that_are_never_counted_cost_bits_but_no_second_upload() {
    let mut study = Study { absent: vec![1000; 3], ..Study::new(terms([1 << 15], 0.001)) };
    for version in 0..3 {
        let training = ten_sites(&study, version, 1e-3);
        let saved = study.save(&training);
        assert_eq!(saved.widths(), [&[None, Some(19)][..], &[Some(25)], &[Some(19)]][version as usize]);
        assert!(training.worst_error(&saved.mean) <= 0.001);
    }
}

#[test]
fn a_new_bound_asks_for_samples_unless_a_check_has_failed() {
    let mut forecast = settled(0.001).forecast;
    assert!(matches!(forecast.plan.words, Words::Forecast(_)));
    forecast.note_new_bound();
    assert_eq!(forecast.plan.words, Words::Samples);
    forecast.note_failed_check();
    forecast.note_new_bound();
    assert_eq!(forecast.plan.words, Words::Wide);
}

#[test]
fn repeated_need_keeps_a_study_wide_ever_longer_and_is_forgiven() {
    let mut study = Study::new(terms([2048], 0.001));
    let training = ten_sites(&study, 0, 1e-3);
    let hold_after_a_need = |study: &mut Study| {
        study.forecast.note_failed_check();
        assert_eq!(study.save(&training).widths(), [Some(64)]);
        (0..).take_while(|_| study.save(&training).widths() == [Some(64)]).count()
    };
    assert_eq!([(); 6].map(|()| hold_after_a_need(&mut study)), [0, 1, 3, 7, 16, 16]);
    (0..3 * 16).for_each(|_| _ = study.save(&training));
    assert_eq!(hold_after_a_need(&mut study), 3);
}
