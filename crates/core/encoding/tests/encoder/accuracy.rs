//! Honest studies keep the signed precision, in few bits and with few repeats.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_encoding::Trained;
use wardround_plan::RepeatCause::{BoundsFixed, Misfit};
use wardround_plan::{ClipNorm, Extent, Format, OptimizerKind};

use crate::alliance::{Alliance, LENGTHS, Task, UNEVEN, ZEROS, normal, relative_error};

/// Uneven weights, limits and formats, under any precision and clipping.
pub fn random_alliance(rng: &mut StdRng) -> Alliance {
    let mut weights = normal(rng.random(), rng.random_range(4..12));
    weights.sort_by(|a, b| b.total_cmp(a));
    // Sites 1 to 3 weigh the same, so that a sum without site 0 may be opened too.
    let weight = |(site, it): (usize, &f64)| {
        (1000.0 * (2.0 * it.min(weights[3])).exp()).ceil() as u32 * if site == 0 { 8 } else { 1 }
    };
    let weights = Vec::from_iter(weights.iter().enumerate().map(weight));
    let lengths = Vec::from_iter(
        (0..rng.random_range(1..5)).map(|_| [0, 1, 7, 1025, 2500][rng.random_range(0..5)]).chain([1100]),
    );
    let mut alliance = Alliance::new(&weights, &lengths, 10f64.powf(rng.random_range(-3.0..6.0)));
    for extent in &mut alliance.terms.tensors {
        extent.limit *= [1.0, 1.0, 1e-3, 1e6][rng.random_range(0..4)];
        extent.format = [Format::Float32, Format::Float64][rng.random_range(0..2)];
    }
    let fixed = ClipNorm::Fixed(alliance.terms.default_limit as f32 * 1e-3);
    alliance.terms.clip_norm =
        [ClipNorm::Outliers, ClipNorm::None, ClipNorm::MEDIAN, fixed][rng.random_range(0..4)];
    alliance.terms.precision = [1e-3, 1e-3, 0.01, 0.1, 0.3][rng.random_range(0..5)];
    alliance.terms.small_model = [0, 0, 100_000][rng.random_range(0..3)];
    alliance
}

/// The last tensor is not blurred, so it keeps its limit.
#[test]
fn blurred_steps_of_up_to_twice_the_limit_are_neither_clipped_nor_cut() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::None] {
        let mut alliance = Alliance::new(&[100; 3], &[3000, 40, 2], 1.0);
        (alliance.terms.blurred_tensors, alliance.terms.clip_norm) = (vec![0, 1], clip_norm);
        let update = vec![vec![1.99; 3000], vec![-1.99; 40], vec![1.0; 2]];
        for _ in 0..3 {
            let saved = alliance.save(|_| update.clone());
            assert!(saved.clipped.iter().all(|it| it.factor == 1.0));
            assert!(saved.step.iter().zip(&update).all(|(step, it)| relative_error(step, it) <= 1e-3));
        }
        for (tensor, value) in [(1, 2.01), (2, 1.01)] {
            let mut update = update.clone();
            update[tensor][0] = value;
            assert!(alliance.encoding().survey(Trained { update: &update, base: ZEROS }, 0).is_err());
        }
    }
}

#[test]
fn every_saved_step_is_within_the_precision_whatever_the_sizes_jumps_and_absences() {
    let mut waits = 0;
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut alliance = Alliance { root_waives: true, ..random_alliance(rng) };
        let mut sizes = Vec::from_iter(
            alliance.terms.tensors.iter().map(|it| it.limit * 10f64.powf(rng.random_range(-9.0..-1.0))),
        );
        for _ in 0..8 {
            let of_site = normal(rng.random(), alliance.weights.len());
            alliance.absent =
                Vec::from_iter((0..of_site.len()).filter(|it| !(1..4).contains(it) && rng.random_bool(0.3)));
            alliance.run(1, |task, tensor| sizes[tensor] * of_site[task.site].exp());
            let most = [0.1, 1.0, 5.0][rng.random_range(0..3)];
            sizes
                .iter_mut()
                .for_each(|size| *size = (*size * 10f64.powf(rng.random_range(-most..most))).max(1e-30));
        }
        assert!(alliance.error <= alliance.terms.precision, "seed {seed}: {:e}", alliance.error);
        waits += alliance.repeats.iter().filter(|it| it.1 == BoundsFixed).count();
    }
    // A wait takes a misfit of a sum that clipped one site, and a second site that crosses the bound in the retry.
    assert!(waits <= 1, "{waits} of 1,200 versions waited for the root");
}

#[test]
fn a_tenfold_change_of_all_updates_costs_at_most_two_more_uploads() {
    for precision in [1e-3, 0.1, 0.3] {
        for (seed, change) in (0..20).zip([10.0, 0.1].into_iter().cycle()) {
            let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
            (alliance.terms.precision, alliance.version) = (precision, 100 * seed);
            let size = 1e-4 * 1.1f64.powi(seed as i32);
            alliance.run(1 + seed as usize / 2, |_, _| size);
            alliance.run(2, |_, _| change * size);
            alliance.assert_accurate(2);
        }
    }
}

#[test]
fn steady_normal_updates_take_17_bits_up_and_13_down_and_11_and_6_at_a_tenth() {
    for (precision, up, down) in [(1e-3, 17.2, 13.0), (0.1, 11.2, 6.5)] {
        let mut alliance = Alliance::new(&[UNEVEN, UNEVEN].concat(), &[60_000, 12], 1.0);
        alliance.terms.precision = precision;
        assert!(alliance.run(1, |_, _| 3e-4).bits_up < up);
        let saved = alliance.run(2, |_, _| 3e-4);
        assert!(saved.bits_up < up && saved.bits_down < down, "{} and {}", saved.bits_up, saved.bits_down);
        alliance.assert_accurate(0);
    }
}

#[test]
fn a_general_jump_costs_one_more_upload() {
    for change in [1e3, 1e-3, 1e-8] {
        let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
        alliance.terms.clip_norm = ClipNorm::None;
        alliance.run(3, |_, _| 1e-4);
        alliance.run(3, |_, _| 1e-4 * change);
        assert_eq!(alliance.repeats, [(4, Misfit)]);
        alliance.assert_accurate(1);
    }
}

#[test]
fn a_jump_of_one_tensor_costs_one_round_and_the_words_then_narrow_again() {
    for (change, repeats) in [(300.0, 1), (1e-2, 1), (1e-5, 1), (1e-20, 2)] {
        let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
        let before = alliance.run(3, |_, tensor| if tensor == 1 { 1e-5 } else { 1e-3 });
        let after = alliance.run(40, |_, tensor| if tensor == 1 { 1e-5 * change } else { 1e-3 });
        assert_eq!(alliance.repeats, vec![(4, Misfit); repeats]);
        assert!(change < 1e-10 || after.bits_up < before.bits_up + 1.1, "{} bits", after.bits_up);
        alliance.assert_accurate(repeats);
    }
}

#[test]
fn a_giant_that_drops_out_costs_one_round_and_no_accuracy() {
    for versions_with_it in [0, 3] {
        let mut alliance = Alliance::new(&[u32::MAX, u32::MAX, u32::MAX, 1, 2, 3], &LENGTHS, 1.0);
        (0..versions_with_it).for_each(|_| _ = alliance.run(1, |_, _| 1e-3));
        alliance.absent = vec![0, 1, 2];
        alliance.run(3, |_, _| 1e-3);
        alliance.assert_accurate(1);
    }
}

#[test]
fn updates_that_cancel_are_accurate_in_float64() {
    let mut alliance = Alliance::new(&[100; 4], &[2000, 14], 10.0);
    alliance.terms.tensors.iter_mut().for_each(|extent| extent.format = Format::Float64);
    let (large, small) = (alliance.trainers(|_, _| 0.1), alliance.trainers(|_, _| 1e-12));
    for _ in 0..3 {
        alliance.save(|task| {
            let (mut update, sign) = (small(task), [1.0, -1.0][task.site % 2]);
            let large = large(Task { site: task.site / 2, ..task });
            update.iter_mut().flatten().zip(large.concat()).for_each(|(value, large)| *value += sign * large);
            update
        });
    }
    alliance.assert_accurate(2);
}

#[test]
fn a_small_float64_model_keeps_fourteen_digits() {
    let mut alliance = Alliance::new(&UNEVEN, &[14], 4.0);
    alliance.terms.tensors[0].format = Format::Float64;
    alliance.base = vec![normal(1, 14)];
    alliance.run(3, |_, _| 0.3);
    assert!(alliance.error < 1e-14, "{:e}", alliance.error);
}

#[test]
fn an_idle_tensor_and_unused_rows_stay_zero_and_the_tensor_can_thaw() {
    let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
    alliance.terms.row_lens = vec![100];
    let trainers = alliance.trainers(|_, tensor| [1e-3, 0.0, 1e-3, 0.0][tensor]);
    for _ in 0..10 {
        let saved = alliance.save(|task| {
            let mut update = trainers(task);
            update[0][100..2000].fill(0.0);
            update
        });
        assert!(saved.step[0][100..2000].iter().chain(&saved.step[1]).all(|&it| it == 0.0));
    }
    alliance.assert_accurate(0);
    alliance.run(2, |_, _| 1e-3);
    alliance.assert_accurate(1);
}

#[test]
fn counters_are_not_clipped_and_a_count_on_which_all_agree_stays() {
    let mut alliance = Alliance::new(&UNEVEN, &[2000, 3, 2, 1], 1.0);
    alliance.terms.clip_norm = ClipNorm::Fixed(1e-3);
    for (tensor, limit) in [(1, 16_777_216.0), (2, 0.0), (3, 1e20)] {
        alliance.terms.tensors[tensor] =
            Extent { limit, format: Format::Integer, ..alliance.terms.tensors[tensor] };
    }
    let counts = [vec![20.0, -1.0, 0.0], vec![0.0; 2], vec![7.0]];
    let trainers = alliance.trainers(|_, _| 1e-3);
    let saved = alliance.save(|task| [&trainers(task)[..1], &counts].concat());
    assert!(saved.step[1..].concat().into_iter().map(f64::round).eq(counts.concat()));
    assert!(saved.clipped.iter().all(|it| (0.02..0.025).contains(&it.factor)));
    alliance.assert_accurate(0);
}

#[test]
fn every_element_of_a_variance_is_accurate_at_any_precision() {
    let mut alliance = Alliance::new(&UNEVEN, &[2000], 1e6);
    (alliance.terms.exact_tensors, alliance.terms.precision) = (vec![0], 0.3);
    let variances = Vec::from_iter((0..2000).map(|it| f64::from(1e-5 * 1.01f32.powi(it))));
    for _ in 0..3 {
        let saved = alliance.save(|_| vec![variances.clone()]);
        assert!(
            saved.step[0].iter().zip(&variances).all(|(found, truth)| (found / truth - 1.0).abs() < 1e-4)
        );
    }
}

/// The updates fall tenfold, so that errors are near their most, and a small `tau` magnifies them.
#[test]
fn the_steps_of_fedavgm_and_fedadam_are_within_the_precision() {
    for optimizer in [OptimizerKind::Momentum, OptimizerKind::Adaptive] {
        let mut alliance = Alliance::new(&UNEVEN, &[3000], 1.0);
        alliance.terms.optimizer = optimizer;
        let advance = |moments: &mut Vec<(f64, f64)>, mean: &[f64]| {
            let step = |((first, second), mean): (&mut (f64, f64), &f64)| {
                (*first, *second) = (0.9 * *first + 0.1 * mean, 0.99 * *second + 0.01 * mean * mean);
                if optimizer == OptimizerKind::Momentum { *first } else { *first / (second.sqrt() + 1e-6) }
            };
            Vec::from_iter(moments.iter_mut().zip(mean).map(step))
        };
        let mut moments = [0, 1].map(|_| vec![(0.0, 1e-12); 3000]);
        for version in 1..30 {
            let saved = alliance.run(1, |_, _| if version % 10 == 0 { 1e-4 } else { 1e-3 });
            let mut step = advance(&mut moments[0], &saved.mean[0]);
            wardround_encoding::compact::round(&mut step, saved.download_errors[0], &mut Vec::new());
            assert!(relative_error(&step, &advance(&mut moments[1], &saved.truth[0])) < 1e-3);
        }
        alliance.assert_accurate(2);
    }
}

/// The updates fall until the plan is as coarse as is accepted.
#[test]
fn the_worst_rounding_that_is_accepted_leaves_the_step_within_the_precision() {
    for (optimizer, share) in
        [(OptimizerKind::Plain, 0.95), (OptimizerKind::Momentum, 0.5), (OptimizerKind::Adaptive, 0.227)]
    {
        let mut alliance = Alliance::new(&[1; 4], &[20_000], 1.0);
        alliance.terms.optimizer = optimizer;
        alliance.run(2, |_, _| 1e-3);
        let (forecast, mut worst) = (alliance.forecast.clone(), 0f64);
        for size in (0..100).map(|step| 1e-3 / 1.05f64.powi(step)) {
            alliance.forecast = forecast.clone();
            if let Ok(saved) = alliance.attempt(0, &alliance.trainers(|_, _| size), &|_, _, _| ()) {
                worst = worst.max(relative_error(&saved.mean[0], &saved.truth[0]));
            }
        }
        assert!((0.55..1.0).contains(&(worst / 1e-3 / share)), "{optimizer:?}: {worst:e}");
        alliance.assert_accurate(100);
    }
}

#[test]
fn a_generous_limit_does_not_have_the_first_round_repeated() {
    for limit in [1.0, 100.0, 1e4] {
        let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, limit);
        alliance.run(1, |_, _| 1e-5);
        alliance.assert_accurate(0);
    }
}
