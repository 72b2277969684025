//! A step that is too fine for 64 bits gets further digits, and is saved accurately however small it is.

use wardround_plan::Format;

use crate::alliance::{Alliance, LENGTHS, UNEVEN, relative_error};

#[test]
fn steps_down_to_1e_minus_36_are_accurate_under_every_limit_with_any_weights() {
    for (limit, small_model) in [(4.0, 0), (1e12, 0), (4.0, 100_000), (1e12, 100_000)] {
        for (weights, absent) in [(vec![100; 5], vec![]), (vec![u32::MAX, 1, 2, 3], vec![0])] {
            for tiny in (1..=12).map(|step| 1e-3f64.powi(step)) {
                let mut alliance = Alliance::new(&weights, &[3000, 1, 40], limit);
                (alliance.absent, alliance.terms.small_model) = (absent.clone(), small_model);
                alliance.run(3, |_, tensor| [1e-3, tiny, tiny][tensor]);
                alliance.assert_accurate(2);
            }
        }
    }
}

#[test]
fn a_float64_step_is_accurate_even_if_float32_cannot_hold_it() {
    for limit in [1e-30, 4.0, 1e30] {
        for tiny in [1e-44, 1e-50, 1e-160, 1e-300, 1e-315] {
            let mut alliance = Alliance::new(&UNEVEN, &[1024, 1, 40], limit);
            alliance.terms.tensors.iter_mut().for_each(|extent| extent.format = Format::Float64);
            assert!(alliance.run(3, |_, _| tiny).mean.concat().iter().all(|&it| it != 0.0));
            alliance.assert_accurate(if tiny > 1e-51 { 1 } else { 2 });
        }
    }
}

#[test]
fn a_tiny_step_of_a_large_tensor_is_accurate_in_either_format_under_any_limit() {
    let doubles = [(4.0, 1e-50), (4.0, 1e-160), (1e-30, 1e-300), (1e30, 1e-315), (4.0, 1e-319)];
    let singles = [(1e12, 1e-33), (1e30, 1e-40)];
    let cases =
        doubles.map(|it| (Format::Float64, it)).into_iter().chain(singles.map(|it| (Format::Float32, it)));
    for (format, (limit, tiny)) in cases {
        let mut alliance = Alliance::new(&UNEVEN, &[5000, 1, 40], limit);
        alliance.terms.row_lens = vec![100];
        alliance.terms.tensors.iter_mut().for_each(|extent| extent.format = format);
        let saved = alliance.run(3, |_, _| tiny);
        assert!(relative_error(&saved.step[0], &saved.truth[0]) <= 1e-3, "{tiny:e}");
        alliance.assert_accurate(2);
    }
}

/// All digits of a float64 take 270 bytes, so a sum that shows nothing first gets those that a float32 can need.
#[test]
fn a_large_float64_tensor_gets_all_its_digits_only_if_four_were_too_few() {
    let bits = [1e-25, 1e-100].map(|tiny| {
        let mut alliance = Alliance::new(&UNEVEN, &[1024, 20_480], 4.0);
        alliance.terms.tensors[1].format = Format::Float64;
        let bits = [(); 2].map(|()| alliance.run(1, |_, tensor| [1e-3, tiny][tensor]).bits_up);
        alliance.assert_accurate(2);
        bits
    });
    assert!(bits[0][0] < 5.0 * 64.0 && bits[0][1] < 3.0 * 64.0, "{bits:?}");
    assert!(bits[1][0] > 30.0 * 64.0 && bits[1][1] < 12.0 * 64.0, "{bits:?}");
}

/// A hostile site uses up the version's three misfits before the words show that the honest step needs digits.
#[test]
fn a_tiny_step_of_a_large_tensor_is_accurate_after_three_misfits() {
    let mut alliance = Alliance::new(&UNEVEN, &[3000, 3000], 1.0);
    alliance.run(2, |_, _| 1e-3);
    let trainers = alliance.trainers(|_, tensor| [1e-3, 1e-25][tensor]);
    let saved = alliance.save_with(&trainers, |task, _, sent| {
        if task.attempt < 3 {
            sent.samples[2] = i64::MAX >> (20 * (task.attempt % 2));
        }
    });
    assert!(relative_error(&saved.step[1], &saved.truth[1]) <= 1e-3);
    assert_eq!(alliance.repeats.len(), 4);
    alliance.assert_accurate(4);
}

#[test]
fn the_least_float32_is_saved_under_the_widest_limit() {
    let (least, mut alliance) = (f32::from_bits(1), Alliance::new(&UNEVEN, &[1024], 1e30));
    let saved = alliance.save(|_| vec![vec![least.into(); 1024]]);
    assert!(saved.step[0].iter().all(|&it| it as f32 == least));
}

/// The sites' integers add up to zero now and then, which looks like a tensor that nobody moved.
#[test]
fn a_scalars_step_is_not_lost_when_the_sites_integers_cancel() {
    for version in 1..=100 {
        let mut alliance = Alliance::new(&[100; 4], &[100, 1], 1e6);
        alliance.version = version;
        alliance.run(1, |_, tensor| [1e-2, 1e-20][tensor]);
        alliance.assert_accurate(1);
    }
}

/// A bias that starts at zero before a batch normalization moves only by its trainer's rounding.
#[test]
fn a_bias_whose_gradient_is_zero_but_for_rounding_repeats_no_round() {
    let mut alliance = Alliance::new(&[100; 300], &[2000, 64], 1.0);
    alliance.run(3, |_, tensor| [6e-5, 4e-12][tensor]);
    alliance.assert_accurate(0);
}

#[test]
fn a_tensor_gives_up_its_further_digits_once_its_step_has_grown() {
    let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
    alliance.run(2, |_, tensor| if tensor == 1 { 1e-25 } else { 1e-3 });
    assert_eq!(alliance.encoding().layout().parts().len(), 2);
    alliance.run(8, |_, _| 1e-3);
    assert_eq!(alliance.encoding().layout().parts().len(), 1);
    alliance.assert_accurate(2);
}

#[test]
fn an_error_that_saving_the_model_rounds_away_repeats_no_round() {
    let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
    alliance.base[1].fill(1.0);
    let saved = alliance.run(3, |_, tensor| if tensor == 1 { 1e-25 } else { 1e-3 });
    assert!(saved.step[1].iter().all(|it| it.abs() < f32::EPSILON.into()));
    assert_eq!(alliance.repeats, []);
}
