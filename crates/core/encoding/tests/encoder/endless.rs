//! Broken, hostile and odd sites cannot have rounds repeated without end, nor honest ones clipped.

use rand::prelude::*;
use wardround_plan::{ClipNorm, Forecast, Format};

use crate::alliance::Size::{self, Large, Small};
use crate::alliance::{Alliance, LONG_TENSORS, Task};

pub fn alliance(sites: usize, size: Size, lengths: &[usize], limit: f64) -> Alliance {
    Alliance::new(&vec![100; sites], lengths, limit).sized(size)
}

/// Saves so many versions, and returns how many updates were clipped as outliers.
pub fn outliers(alliance: &mut Alliance, versions: usize, size: impl Fn(Task, usize) -> f64) -> usize {
    (0..versions).map(|_| alliance.run(1, &size).outliers()).sum()
}

#[test]
fn a_broken_trainer_is_clipped_only_if_it_is_far_out_and_costs_at_most_one_repeat() {
    for (size, times) in [(Small, 500.0), (Large, 500.0), (Large, 30.0)] {
        let scale = |task: Task, tensor: usize| {
            [1e-6, 3e-8, 1e-6, 3e-4, 1e-4][tensor]
                * if task.site == 3 && task.version > 2 { times } else { 1.0 }
        };
        let mut lenient = alliance(12, size, &LONG_TENSORS, 1.0).lenient();
        assert_eq!(outliers(&mut lenient, 60, scale), if times == 500.0 { 58 } else { 0 });
        lenient.assert_accurate(usize::from(size == Large));
        let mut usual = alliance(12, size, &LONG_TENSORS, 1.0);
        assert_eq!(outliers(&mut usual, 20, scale), 18);
        usual.assert_accurate(1 + usize::from(size == Large));
    }
}

/// One more site than may collude enlarges another tensor in each attempt, as far as it likes.
#[test]
fn two_hostile_trainers_buy_three_repeats_in_a_version_and_not_one_for_each_tensor() {
    for (size, clip_norm) in
        [(Small, ClipNorm::Outliers), (Large, ClipNorm::Outliers), (Large, ClipNorm::None)]
    {
        let scale = |task: Task, tensor: usize| match task.site {
            0 | 1 if task.version > 1 && tensor as u64 == task.attempt => 0.1,
            _ => 1e-4,
        };
        let mut alliance = alliance(8, size, &[2000; 6], 1.0);
        alliance.terms.clip_norm = clip_norm;
        assert_eq!(outliers(&mut alliance, 4, scale), 0);
        alliance.assert_accurate(if size == Small { 2 } else { 3 * 3 + 1 });
    }
}

/// If a bound at the top class fell at once, they could buy a repeat in every other version.
#[test]
fn hostile_trainers_that_take_the_bound_to_its_top_cannot_do_so_again_and_again() {
    let scale = |task: Task, _| if task.site < 2 && task.version.is_multiple_of(2) { 1.0 } else { 1e-4 };
    let mut alliance = alliance(12, Small, &[10_000], 4.0);
    assert_eq!(outliers(&mut alliance, 21, scale), 0);
    alliance.assert_accurate(1);
}

#[test]
fn a_hostile_trainer_cannot_lean_on_an_honest_giant() {
    let scale = |task: Task, _| match task.site {
        0 => 25e-4,
        1 if task.version.is_multiple_of(15) => 300e-4,
        _ => 1e-4,
    };
    // Under the default factor the giant is an outlier itself, so each visit of a second one costs a repeat.
    let new = || alliance(8, Small, &LONG_TENSORS, 4.0);
    for (mut alliance, repeats) in [(new().lenient(), 0), (new(), 4)] {
        alliance.run(45, scale);
        alliance.assert_accurate(repeats);
    }
}

#[test]
fn one_site_that_claims_to_be_an_outlier_beside_an_honest_one_costs_one_repeat() {
    let mut alliance = alliance(12, Small, &[10_000], 4.0);
    alliance.run(1, |_, _| 1e-4);
    let trainers = alliance.trainers(|task, _| if task.site == 5 { 0.1 } else { 1e-4 });
    for _ in 0..8 {
        alliance.save_with(&trainers, |_, encoding, sent| {
            sent.integers[encoding.layout().values() as usize..].fill(0);
            *sent.integers.last_mut().unwrap() = 1;
        });
    }
    alliance.assert_accurate(1);
}

/// The outlier's own scale says nothing about that tensor, and its integers there may all be zero.
#[test]
fn a_tensor_that_only_an_outlier_moves_is_accurate() {
    for step in [1e-5, 1e-25] {
        let mut alliance = alliance(8, Large, &LONG_TENSORS, 4.0);
        alliance.run(2, |_, tensor| 1e-4 * f64::from(tensor != 1));
        let saved = alliance.run(1, |task, tensor| match (task.site, tensor) {
            (3, 1) => step,
            (3, _) => 0.05,
            _ => 1e-4 * f64::from(tensor != 1),
        });
        assert!(saved.outliers() == 1 && saved.mean[1].iter().all(|&it| it != 0.0));
        assert_eq!(alliance.repeats.remove(0), (3, wardround_plan::RepeatCause::Outlier));
        alliance.assert_accurate(if step > 1e-10 { 1 } else { 2 });
    }
}

/// It moves a tensor that is otherwise idle by next to nothing, and picks another in every attempt.
#[test]
fn one_hostile_trainer_cannot_stop_a_study_with_tiny_steps_and_buys_ever_fewer_repeats() {
    let scale = |task: Task, tensor: usize| match tensor {
        0 => 1e-3,
        _ if task.site == 0 && tensor as u64 == 1 + (7 * task.version + task.attempt) % 29 => 1e-28,
        _ => 0.0,
    };
    for (size, repeats) in [(Small, 13), (Large, 26)] {
        let mut alliance = alliance(4, size, &[300; 30], 4.0);
        alliance.terms.clip_norm = ClipNorm::None;
        alliance.run(200, scale);
        alliance.assert_accurate(repeats);
    }
}

/// Beside BatchNorm's counters there are an index that must stay fixed, and a counter that may move by one.
#[test]
fn a_patched_agent_cannot_move_a_fixed_tensor_nor_any_other_past_its_limit() {
    let mut alliance = alliance(8, Small, &[2000, 50, 512, 512], 4.0);
    for (tensor, limit) in alliance.terms.tensors[1..].iter_mut().zip([16_777_216.0, 0.0, 1.0]) {
        (tensor.format, tensor.limit) = (Format::Integer, limit);
    }
    let weights = alliance.trainers(|_, _| 1e-3);
    let trainers = |task| vec![weights(task).remove(0), vec![10.0; 50], vec![0.0; 512], vec![0.0; 512]];
    for pick in 0..4 {
        let saved = alliance
            .save_with(trainers, |_, encoding, sent| crate::hostile::spike(encoding, 100, sent, pick));
        for (step, extent) in saved.step.iter().zip(&alliance.terms.tensors) {
            assert!(step.iter().all(|it| it.abs() <= 1.001 * extent.limit), "{extent:?}");
        }
    }
}

/// Random honest studies with odd shapes and weights, changing cohorts, tenfold changes, lost sums and restores.
#[test]
fn odd_honest_studies_keep_the_promise() {
    for seed in 0..120 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let lengths = [(); 3].map(|()| *[1, 2, 7, 100, 1500, 9000].choose(rng).unwrap());
        let (sites, spread) = (rng.random_range(3..14), *[0.1f64, 3.0, 13.0].choose(rng).unwrap());
        let weights = Vec::from_iter((0..sites).map(|_| rng.random_range(0.0..spread).exp() as u32));
        let mut alliance = Alliance::new(&weights, &lengths, 4.0).sized(*[Small, Large].choose(rng).unwrap());
        alliance.terms.allows_dominant_site = true;
        alliance.terms.clip_norm =
            [ClipNorm::Outliers, ClipNorm::None, ClipNorm::MEDIAN, ClipNorm::Fixed(0.01)][seed as usize % 4];
        let (mut scale, mut clipped) = (1e-4f64, 0);
        for _ in 0..8 {
            scale = (scale * [0.1, 1.0, 10.0].choose(rng).unwrap()).clamp(1e-7, 1e-2);
            let trainers = alliance.trainers(move |_, _| scale);
            alliance.absent = (3..sites).filter(|_| rng.random_bool(0.2)).collect();
            if rng.random_bool(0.2)
                && let Ok(lost) = alliance.attempt(0, &trainers, &|_, _, _| ())
            {
                alliance.forecast = Forecast::with_clipping(lost.if_lost.plan.clipping);
            }
            alliance.repeats.clear();
            clipped += alliance.save(&trainers).outliers();
            assert!(alliance.repeats.len() <= 2, "seed {seed}: {:?}", alliance.repeats);
        }
        // The norm of a few elements can be 45 times the others' by chance.
        let may_clip = lengths.iter().sum::<usize>() < 20;
        assert!(alliance.error < 1e-3 && (may_clip || clipped == 0), "seed {seed}: {}", alliance.error);
    }
}
