//! Broken and hostile sites cannot have rounds repeated without end, nor move the clipping unnoticed.

use rand::prelude::*;
use wardround_secagg::encoding::{ClipNorm, Verdict};

use crate::alliance::{Alliance, Attempt, LENGTHS, SCALES, Task, Trainers, draws};
use crate::world::Size::{self, Large, Small};
use crate::world::norm;

/// One tensor whose elements are about this large at each site.
fn one_tensor(scale: impl Fn(Task) -> f32 + Sync + Copy) -> impl Trainers + Copy {
    draws(&[10_000], 0.0, move |task, _| scale(task))
}

fn calibrated(size: Size, clip_norm: ClipNorm) -> Alliance {
    let mut alliance = Alliance::new([100; 12], size, &[10_000]).with_clip_norm(clip_norm);
    alliance.run(1, one_tensor(|_| 1e-4)).repeats.clear();
    alliance
}

#[test]
fn a_broken_trainer_is_clipped_only_if_it_is_far_out_and_costs_at_most_one_repeat() {
    for (size, times) in [(Small, 500.0), (Large, 500.0), (Large, 30.0)] {
        let scale = |task: Task, tensor: usize| {
            1e-3 * SCALES[tensor] * if task.site == 3 && task.version > 2 { times } else { 1.0 }
        };
        let mut alliance = Alliance::new([100; 12], size, &LENGTHS).with_limit(1.0);
        alliance.run(60, draws(&LENGTHS, 0.6, scale));
        assert!(alliance.repeats.len() <= usize::from(size == Large) && alliance.error < 1e-3);
        assert_eq!(alliance.clipped, if times == 500.0 { 58 } else { 0 });
    }
}

#[test]
fn an_outlier_costs_no_repeat_and_no_second_word() {
    for period in [1, 5] {
        let scale = |task: Task, tensor: usize| match task.site {
            3 if task.version > 2 && task.version.is_multiple_of(period) => 0.3,
            _ => [1e-4, 1e-6, 1e-4, 1e-3, 1e-3][tensor],
        };
        let mut alliance = Alliance::new([100; 12], Large, &LENGTHS);
        let repeats = alliance.run(2, draws(&LENGTHS, 0.6, scale)).repeats.len();
        alliance.run(30, draws(&LENGTHS, 0.6, scale));
        assert!(alliance.repeats.len() == repeats && alliance.clipped > 0 && alliance.error < 1e-3);
        assert!(alliance.words[6..].iter().all(|&words| words < 1.01), "{:?}", alliance.words);
    }
}

/// It lies low while the packing narrows, and then enlarges another tensor in each attempt. Its reports are true.
#[test]
fn one_hostile_trainer_buys_no_repeat_in_a_small_model_and_ever_fewer_in_a_large_one() {
    let trainers = |task: Task| {
        let mut update = draws(&[300; 6], 0.0, |_, tensor| if tensor == 0 { 1e-2 } else { 1e-4 })(task);
        let target = 1 + (task.version as usize + task.attempt) % 5;
        let fits = task.encoding.tensor_bounds()[target].norm;
        if task.site == 0 && fits.is_finite() {
            let factor = (1.5 * fits).min(2.0) / norm(update[target].iter().map(|&value| value.into()));
            update[target].iter_mut().for_each(|value| *value *= factor as f32);
        }
        update
    };
    for clip_norm in [ClipNorm::Outliers, ClipNorm::None, ClipNorm::Fixed(0.5)] {
        for (size, repeats) in [(Small, 0), (Large, 17)] {
            let mut alliance =
                Alliance::new([100; 8], size, &[300; 6]).with_limit(1.0).with_clip_norm(clip_norm);
            alliance.run(600, trainers).assert_clean(repeats);
            assert!(alliance.repeats.is_sorted_by(|a, b| a.0 < b.0), "{:?}", alliance.repeats);
        }
    }
}

/// One more site than may collude enlarges another tensor in each attempt, as far as it likes.
#[test]
fn two_hostile_trainers_buy_one_repeat_and_not_one_for_each_tensor() {
    for (size, clip_norm) in
        [(Small, ClipNorm::Outliers), (Large, ClipNorm::Outliers), (Large, ClipNorm::None)]
    {
        let scale = |task: Task, tensor: usize| match task.site {
            0 | 1 if task.version > 1 && tensor == task.attempt => 0.1,
            _ => 1e-4,
        };
        let mut alliance =
            Alliance::new([100; 8], size, &[2000; 6]).with_limit(1.0).with_clip_norm(clip_norm);
        alliance.run(4, draws(&[2000; 6], 0.7, scale)).assert_clean(2);
    }
}

/// If a bound at the top class fell at once, they could buy a repeat in every other version.
#[test]
fn hostile_trainers_that_take_the_bound_to_its_top_cannot_do_so_again_and_again() {
    let trainers =
        one_tensor(|task| if task.site < 2 && task.version.is_multiple_of(2) { 1.0 } else { 1e-4 });
    calibrated(Small, ClipNorm::Outliers).run(20, trainers).assert_clean(1);
}

#[test]
fn a_hostile_trainer_cannot_lean_on_an_honest_giant() {
    let scale = |task: Task, _| match task.site {
        0 => 25e-4,
        1 if task.version.is_multiple_of(15) => 300e-4,
        _ => 1e-4,
    };
    let mut alliance = Alliance::new([100; 8], Small, &LENGTHS);
    assert_eq!(alliance.run(45, draws(&LENGTHS, 0.6, scale)).repeats, []);
}

#[test]
fn a_waiver_gets_honest_sites_past_a_fixed_bound_also_after_a_restore_and_in_a_strict_round() {
    let trainers = one_tensor(|task| if task.site == 0 || task.site == 11 { 0.1 } else { 1e-4 });
    for size in [Small, Large] {
        let mut alliance = calibrated(size, ClipNorm::Outliers);
        // Three sites are late for the first attempt, so the retry rule allows both sets.
        alliance.absent = vec![9, 10, 11];
        alliance.open_and_lose(trainers);
        alliance.absent.clear();
        let held = alliance.calibration.clone();
        for calibration in [held.clipping().calibration(), held.clone().strict(1), held] {
            alliance.calibration = calibration;
            alliance.refuse(trainers);
            alliance.calibration.let_bounds_give_way();
            alliance.repeats.clear();
            alliance.run(1, trainers).assert_clean(1);
        }
    }
}

/// Its row has exactly one report, so it passes every inquest.
#[test]
fn one_site_that_claims_to_be_an_outlier_beside_an_honest_one_costs_one_repeat() {
    let trainers = one_tensor(|task| if task.site == 5 { 0.1 } else { 1e-4 });
    let mut alliance = calibrated(Small, ClipNorm::Outliers);
    for _ in 0..8 {
        alliance.save(trainers, |attempt| attempt.forge(0, 1, |_| 95));
    }
    assert_eq!(alliance.repeats.len(), 1);
}

/// Honest updates shrink by a tenth in each version. One site keeps its own report and one other where they were.
#[test]
fn forged_histograms_cannot_hold_a_bound_up_unnoticed() {
    let trainers = one_tensor(|task| 1e-2 * 0.9f32.powi(task.version as i32));
    let [mut honest, mut forged] = [(); 2].map(|()| Alliance::new([100; 12], Small, &[10_000]));
    let first = honest.attempt(trainers);
    let held = first.sum()[first.encoding.histogram_words()].iter().position(|&reports| reports > 0).unwrap();
    for _ in 0..60 {
        honest.run(1, trainers);
        if forged.save(trainers, |attempt| attempt.forge(0, 2, |_| held)).1.has_large_change {
            return;
        }
    }
    let [honest, forged] = [honest, forged].map(|mut it| it.attempt(trainers).encoding.outlier_bound());
    assert!(forged < 8.0 * honest, "the bound is {} times the honest one, with no inquest", forged / honest);
}

/// One site moves seven of twelve reports, one class further down in each version.
#[test]
fn forged_histograms_cannot_walk_the_median_down_unnoticed() {
    let (mut alliance, trainers) = (calibrated(Small, ClipNorm::MEDIAN), one_tensor(|_| 1e-4));
    let honest = alliance.attempt(trainers).encoding.clip().unwrap();
    let noticed = (1..=30).any(|classes| {
        let forge = |attempt: &mut Attempt| attempt.forge(0, 7, |class| class - classes);
        let (attempt, mean) = alliance.save(trainers, forge);
        assert!(attempt.encoding.clip().unwrap() > honest / 64.0);
        mean.has_large_change
    });
    assert!(noticed);
}

/// One site declares the largest weight, and then does not upload.
#[test]
fn one_absent_site_cannot_have_a_round_repeated() {
    for (size, weight) in
        [Small, Large].into_iter().flat_map(|size| [10_000, 100_000, 1_000_000].map(|it| (size, it)))
    {
        let mut alliance = calibrated(size, ClipNorm::Outliers);
        (alliance.weights[11], alliance.absent) = (weight, vec![11]);
        // One word cannot allow for the loss of 99.9% of the weight.
        alliance.run(1, one_tensor(|_| 1e-4)).assert_clean(usize::from(size == Large && weight > 100_000));
    }
}

#[test]
fn tiny_updates_are_accurate_down_to_a_ten_billionth_of_the_limit_even_where_no_bound_may_narrow() {
    for size in [Small, Large] {
        let mut alliance = Alliance::new([100; 12], size, &[1000, 1000]);
        alliance.open_and_lose(draws(&[1000, 1000], 0.0, |_, _| 1e-4));
        alliance.run(1, draws(&[1000, 1000], 0.0, |_, tensor| [1e-4, 4e-10][tensor])).assert_clean(1);
    }
}

/// Random honest studies with odd shapes and weights, changing cohorts, tenfold changes, lost sums and restores.
#[test]
fn odd_honest_studies_keep_the_promise() {
    for seed in 0..120 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let lengths = [(); 3].map(|()| *[1, 2, 7, 100, 1500, 9000].choose(&mut rng).unwrap());
        let clip_norm =
            [ClipNorm::Outliers, ClipNorm::None, ClipNorm::MEDIAN, ClipNorm::Fixed(0.01)][seed as usize % 4];
        let (sites, spread) = (rng.random_range(3..14), *[0.1f64, 3.0, 13.0].choose(&mut rng).unwrap());
        let weights: Vec<_> = (0..sites).map(|_| rng.random_range(0.0..spread).exp() as u32).collect();
        let (size, shared) =
            (*[Small, Large].choose(&mut rng).unwrap(), *[0.0, 0.9].choose(&mut rng).unwrap());
        let mut alliance = Alliance::new(weights, size, &lengths).with_clip_norm(clip_norm).with_seed(seed);
        let mut scale = 1e-4f32;
        for _ in 0..8 {
            scale = (scale * [0.1, 1.0, 10.0].choose(&mut rng).unwrap()).clamp(1e-7, 1e-2);
            let trainers = draws(&lengths, shared, move |_, _| scale);
            alliance.absent = (3..sites).filter(|_| rng.random_bool(0.2)).collect();
            if rng.random_bool(0.2) && matches!(alliance.attempt(trainers).verdict(), Verdict::Good(_)) {
                alliance.open_and_lose(trainers);
                alliance.calibration = alliance.calibration.clipping().calibration();
            }
            let before = alliance.repeats.len();
            alliance.run(1, trainers);
            assert!(alliance.repeats.len() <= before + 2, "seed {seed}: {:?}", alliance.repeats);
        }
        // The norm of a few elements can be 45 times the others' by chance.
        let may_clip = lengths.iter().sum::<usize>() < 20;
        assert!(
            alliance.error < 1e-3 && (may_clip || alliance.clipped == 0),
            "seed {seed}: {}",
            alliance.error
        );
    }
}
