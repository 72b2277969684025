//! Honest hospitals that differ from each other are neither clipped nor made to train again.

use wardround_secagg::encoding::{ClipNorm, Doubled, Format, RepeatCause};

use crate::alliance::{Alliance, LENGTHS, SCALES, Task, Trainers, draws, uneven, usual};
use crate::world::Size::{Large, Small};
use crate::world::norm;

#[test]
fn tenfold_changes_of_all_tensors_or_some_cost_nothing() {
    const FACTORS: [f32; 10] = [1.0, 1.0, 0.1, 0.01, 0.001, 0.01, 0.1, 1.0, 0.1, 1.0];
    let all: &[usize] = &[0, 1, 2, 3, 4];
    for (size, shared, changing) in
        [(Small, 0.6, all), (Large, 0.6, all), (Large, 0.0, all), (Large, 0.6, &[0, 2])]
    {
        let scale = |task: Task, tensor: usize| {
            let factor = if changing.contains(&tensor) { FACTORS[task.version as usize - 1] } else { 1.0 };
            factor * [1e-3, 2e-4, 1e-3, 0.3, 0.1][tensor]
        };
        let mut alliance = Alliance::new(uneven(120, [60_000, 30_000]), size, &LENGTHS);
        (alliance.colluders, alliance.invited, alliance.quorum) = (5, 90, 60);
        alliance.run(10, draws(&LENGTHS, shared, scale)).assert_clean(0);
        assert!(alliance.most_words() < if size == Large { 1.01 } else { 2.01 }, "{:?}", alliance.words);
    }
}

#[test]
fn giants_may_drop_out_in_round_one_and_later() {
    let with_giants = |size, lengths: &[usize]| {
        let mut alliance = Alliance::new(uneven(40, [3_000_000, 900_000]), size, lengths).with_limit(300.0);
        alliance.colluders = 2;
        alliance
    };
    for size in [Small, Large] {
        let mut alliance = with_giants(size, &LENGTHS);
        for (versions, absent) in [(1, vec![0, 1]), (5, vec![]), (1, vec![0, 1])] {
            alliance.absent = absent;
            alliance.run(versions, usual(|_, _| 1.0));
        }
        alliance.assert_clean(usize::from(size == Large));
    }
    // This one needs the least scale, which follows from the limit and not from the bound.
    let mut alliance = with_giants(Small, &[1_000_000]);
    alliance.absent = vec![0, 1];
    alliance.run(1, draws(&[1_000_000], 0.6, |_, _| 1e-6)).assert_clean(0);
}

/// Each of three sites alone has labels for one head. Weight decay moves that head very slightly at the others.
#[test]
fn owners_of_heads_take_turns_and_frozen_tensors_stay() {
    const LENGTHS: [usize; 5] = [20_000, 2000, 2000, 2000, 2000];
    for (decay, seed) in [0.0, 2e-4, 1e-2].into_iter().flat_map(|decay| (0..5).map(move |seed| (decay, seed)))
    {
        let scale = |task: Task, tensor: usize| match tensor {
            4 => 0.0,
            _ if tensor == 0 || tensor == task.site + 1 => 1e-3,
            _ => 1e-3 * decay,
        };
        // An owner's first turn may cost a repeat in a large model.
        for (size, limit, repeats) in [(Small, 4.0, 0), (Large, 0.05, 2)] {
            let mut alliance = Alliance::new([100; 8], size, &LENGTHS).with_limit(limit).with_seed(seed);
            alliance.invited = 5;
            alliance.run(30, draws(&LENGTHS, 0.6, scale)).assert_clean(repeats);
        }
    }
}

#[test]
fn the_main_hospital_is_not_clipped() {
    for (weights, main, others) in [(vec![6000, 1, 1], 0.5, 1.0), (vec![6000, 6, 6, 6], 0.3, 0.01)] {
        let trainers = usual(|task, _| if task.site == 0 { main } else { others });
        Alliance::new(weights, Small, &LENGTHS).run(6, trainers).assert_clean(0);
    }
}

#[test]
fn two_giants_that_take_turns_cost_one_repeat() {
    let mut alliance = Alliance::new([100; 8], Small, &LENGTHS);
    alliance.invited = 6;
    alliance.run(60, draws(&LENGTHS, 0.6, |task, _| if task.site < 2 { 1e-3 } else { 1e-5 }));
    assert!(alliance.repeats.len() <= 1 && alliance.clipped <= 3, "{:?}", alliance.repeats);
}

#[test]
fn counters_have_no_part_in_the_bound() {
    let mut alliance = Alliance::new([100; 5], Small, &LENGTHS);
    (alliance.terms.tensors[4].format, alliance.terms.tensors[4].limit) = (Format::Integer, 16_777_216.0);
    let trainers = |task: Task| {
        let mut update = usual(|_, _| 1.0)(task);
        update[4][0] = if task.site == 0 { 1e6 } else { 3.0 };
        update
    };
    alliance.run(4, trainers).assert_clean(0);
}

/// Weights, and BatchNorm's variances of raw laboratory values, whose limit is 1e8.
fn with_variances(sites: usize, times: impl Fn(Task) -> f32 + Sync + Copy) -> (Alliance, impl Trainers) {
    let mut alliance = Alliance::new(vec![100; sites], Small, &[20_000, 40]).with_limit(1.0);
    alliance.terms.tensors[1].limit = 1e8;
    let trainers = move |task: Task| {
        let mut update = draws(&[20_000, 40], 0.6, |task, tensor| [1e-6 * times(task), 1.0][tensor])(task);
        update[1].iter_mut().for_each(|variance| *variance *= 1e4);
        update
    };
    (alliance, trainers)
}

#[test]
fn statistics_in_large_units_do_not_coarsen_the_weights() {
    let (mut alliance, trainers) = with_variances(100, |_| 1.0);
    alliance.run(2, trainers).assert_clean(0);
}

#[test]
fn statistics_in_large_units_do_not_hide_a_broken_trainer() {
    let (mut alliance, trainers) =
        with_variances(6, |task| if task.site == 0 && task.version > 2 { 1e5 } else { 1.0 });
    let (_, mean) = alliance.run(5, &trainers).save(&trainers, |_| ());
    assert_eq!(alliance.clipped, 4);
    assert!(norm(mean.values[..20_000].iter().map(|&value| value.into())) < 0.02);
}

/// Nothing moves in the first version. Its median of zero must not clip the second to nothing.
#[test]
fn a_warm_up_from_a_learning_rate_of_zero_loses_no_step() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN] {
        let trainers = usual(|task, _| if task.version == 1 { 0.0 } else { 1.0 });
        let mut alliance = Alliance::new([100; 5], Small, &LENGTHS).with_clip_norm(clip_norm);
        let (_, mean) = alliance.run(1, trainers).save(trainers, |_| ());
        alliance.assert_clean(if clip_norm == ClipNorm::Outliers { 0 } else { 2 });
        assert!(norm(mean.values.iter().map(|&value| value.into())) > f64::from(SCALES[3]));
    }
}

#[test]
fn an_encoding_says_why_its_uploads_are_doubled() {
    let doubled = |alliance: &mut Alliance| alliance.attempt(usual(|_, _| 1.0)).encoding.width().doubled;
    assert_eq!(doubled(&mut Alliance::new([100; 8], Small, &LENGTHS)), Some(Doubled::SmallModel));

    let mut alliance = Alliance::new([100; 8], Large, &LENGTHS);
    assert_eq!(doubled(alliance.run(2, usual(|_, _| 1.0))), None);
    alliance.run(1, usual(|task, tensor| if (task.site, tensor) == (0, 1) { 100.0 } else { 1.0 }));
    let cause = RepeatCause::TensorOverflow;
    assert_eq!(doubled(&mut alliance), Some(Doubled::AfterRepeat { cause, versions_left: 3 }));
    assert_eq!(doubled(alliance.run(3, usual(|_, _| 1.0))), None);
    alliance.calibration = alliance.calibration.clone().strict(1);
    assert_eq!(doubled(&mut alliance), Some(Doubled::StrictMode));

    let mut alliance = Alliance::new([100; 8], Large, &LENGTHS).with_clip_norm(ClipNorm::Fixed(100.0));
    assert_eq!(doubled(alliance.run(2, usual(|_, _| 1.0))), Some(Doubled::Clipping));
}
