//! The corners of what a charter and a cohort allow: the most sites, the widest weights and limits, and the least values.

use wardround_secagg::encoding::{
    Calibration, ClipNorm, Encoding, Extent, Format, Terms, Verdict, Weights, ZeroModel,
};

use crate::alliance::{Alliance, LENGTHS, Task, any_calibration};
use crate::repeats::{OUTLIER, honest};
use crate::world::Size::{Large, Small};
use crate::world::{add_words, norm, rounding};

/// Every site sends the same update, which is what takes a sum nearest to wrapping.
fn verdict_on_equal_updates(encoding: &Encoding, weights: &[u32], update: &[f32]) -> Verdict {
    let mut sum = vec![0; encoding.words()];
    for (site, &weight) in (0..).zip(weights) {
        let words = encoding.encode(update.to_vec(), &ZeroModel, weight, &[], &rounding(site)).unwrap().words;
        add_words(&mut sum, &words);
    }
    encoding.decode(sum, Weights::of(weights.iter().copied()), 0)
}

#[test]
fn the_most_sites_at_their_limits_do_not_wrap_a_sum() {
    let most = Encoding::MAX_SITES as usize;
    let one_giant = [u32::MAX].into_iter().chain(vec![1; most - 1]).collect();
    for weights in [vec![u32::MAX; most], one_giant, vec![1]] {
        for (limit, default_limit, small_model) in [(9e29f32, 1e-30, 0), (1e-30, 1e30, 10)] {
            let real = Extent { len: 1, limit: limit.into(), format: Format::Float32 };
            let counter = Extent { len: 1, limit: f64::from(1 << 24), format: Format::Integer };
            let terms =
                Terms { tensors: vec![real, counter], small_model, ..Terms::uniform([], default_limit) };
            let cohort = Weights::of(weights.iter().copied());
            let encoding = Encoding::new(&terms, &Calibration::default(), cohort).unwrap();
            let update = [-limit * 1.0001, 16_777_216.0];
            let Verdict::Good(mean) = verdict_on_equal_updates(&encoding, &weights, &update) else {
                panic!()
            };
            let errors = mean.values.iter().zip(update).map(|(mean, update)| (mean / update - 1.0).abs());
            assert!(errors.fold(0.0, f32::max) < 2e-4, "{:?} for {update:?}", mean.values);
        }
    }
}

/// Every site moves each element by `value`, and the calibration has the least bounds. Returns whether the round was
/// repeated although it had two words.
fn is_refused_under_the_least_bounds(limit: f64, value: f32) -> bool {
    let (weights, mut is_refused) = ([1, u32::MAX, 7], false);
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN, ClipNorm::Fixed(f32::MIN_POSITIVE)] {
        for unpacked_versions in [0, 1] {
            let terms = Terms { clip_norm, small_model: 0, ..Terms::uniform([2000], limit) };
            let calibration = any_calibration(0, Some((0, 0)), vec![(0, 0, None)], unpacked_versions, None);
            let encoding = Encoding::new(&terms, &calibration, Weights::of(weights)).unwrap();
            match verdict_on_equal_updates(&encoding, &weights, &[value; 2000]) {
                Verdict::Good(mean) => assert!(mean.values.iter().all(|it| it.abs() <= 2.0 * value.abs())),
                Verdict::Repeat(_) => is_refused |= unpacked_versions != 0,
                Verdict::Garbage(_) => panic!("{value:e} under a limit of {limit:e} is garbage"),
            }
        }
    }
    is_refused
}

#[test]
fn subnormal_updates_make_no_garbage_under_the_least_bounds() {
    for (limit, value) in [(1e-30, f32::from_bits(1)), (1e-30, 1e-30), (1e30, 1e30), (1.0, -0.0)] {
        assert!(!is_refused_under_the_least_bounds(limit, value), "{value:e} under a limit of {limit:e}");
    }
}

/// The relative error of the first step, if a site of this weight drops out. A step that is not saved has none.
fn error_without_a_giant(giant: u32) -> f64 {
    let mut alliance = Alliance::new([giant, 100, 100, 100, 100, 100, 100, 100], Small, &LENGTHS);
    alliance.absent = vec![0];
    alliance.try_to_save(honest(|_, _| 1.0));
    alliance.error
}

#[test]
fn a_large_site_that_drops_out_of_a_round_without_a_bound_costs_no_accuracy() {
    assert!((f64::MIN_POSITIVE..1e-3).contains(&error_without_a_giant(100_000)));
}

/// The scales are set for the cohort's whole weight, so the round is repeated with more words.
#[test]
fn no_inexact_step_is_saved_when_a_giant_drops_out_of_a_round_without_a_bound() {
    let error = error_without_a_giant(u32::MAX);
    assert!((f64::MIN_POSITIVE..1e-3).contains(&error), "the error is {error:.1e}");
}

/// An outlier sends no report on a tensor, so only the opened sum shows that one word was too coarse.
#[test]
fn a_packed_tensor_that_only_an_outlier_moves_is_accurate() {
    let mut alliance = Alliance::new([100; 8], Large, &LENGTHS);
    alliance.run(2, honest(|_, tensor| f32::from(tensor != 1)));
    let trainers = honest(|site, tensor| match (site, tensor) {
        (OUTLIER, 1) => 1.0,
        (OUTLIER, _) => 500.0,
        _ => f32::from(tensor != 1),
    });
    let (attempt, mean) = alliance.save(trainers, |_| ());
    let task = Task { version: 1, site: OUTLIER, attempt: 0, encoding: &attempt.encoding };
    let share = attempt.clipping_of(OUTLIER).factor / 8.0;
    let exact: Vec<f64> = trainers(task)[1].iter().map(|&value| share * f64::from(value)).collect();
    let errors = mean.values[LENGTHS[0]..].iter().zip(&exact).map(|(&mean, exact)| f64::from(mean) - exact);
    let error = norm(errors) / norm(exact.iter().copied());
    assert!(alliance.repeats.len() == 1, "{:?}", alliance.repeats);
    assert!(error < 1e-3, "the error is {error:.1e}");
}
