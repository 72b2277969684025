//! A step that is too small for two words gets more, and is saved accurately however small it is.

use wardround_secagg::encoding::{
    Calibration, ClipNorm, Encoding, RepeatCause, Terms, Verdict, Weights, ZeroModel,
};

use crate::alliance::{Alliance, LENGTHS, Task, draws, with_more_limbs};
use crate::repeats::{OUTLIER, honest};
use crate::world::Size::{Large, Small};
use crate::world::{add_words, norm, rounding};

#[test]
fn a_tensors_tiny_step_is_accurate() {
    let mut alliance = Alliance::new([100; 8], Small, &LENGTHS).with_limit(1e4);
    alliance.run(1, honest(|_, tensor| if tensor == 1 { 1e-6 } else { 1.0 })).assert_clean(1);
    assert_eq!(alliance.repeats, [(1, RepeatCause::LimitTooWide)]);
}

/// A bias that starts at zero before a batch normalization moves only by its trainer's rounding. These sizes are from
/// PyTorch.
#[test]
fn a_bias_whose_gradient_is_zero_but_for_rounding_is_saved_accurately() {
    let lengths = [20_000, 64];
    let mut alliance = Alliance::new([100; 300], Small, &lengths).with_limit(1.0);
    alliance.run(3, draws(&lengths, 0.0, |_, tensor| [6e-5, 4e-12][tensor])).assert_clean(1);
    assert!(alliance.most_words() < 2.01, "{:?}", alliance.words);
}

#[test]
fn a_tensors_step_is_not_rounded_away_altogether() {
    for size in [Small, Large] {
        let mut alliance = Alliance::new([100; 8], size, &LENGTHS).with_limit(1e6);
        alliance.run(3, honest(|_, tensor| if tensor == 4 { 1e-14 } else { 1.0 })).assert_clean(2);
    }
}

/// Only the rounding of float32 is left, which is one step of these subnormal numbers.
#[test]
fn a_subnormal_update_is_saved_under_the_widest_limit() {
    let value = f32::from_bits(1);
    for size in [Small, Large] {
        let mut alliance = Alliance::new([1, u32::MAX, 7], size, &[2000]).with_limit(1e30);
        let (_, mean) = alliance.save(|_: Task| vec![vec![value; 2000]], |_| ());
        let moved = mean.values.iter().filter(|&&it| it == value).count();
        assert!(moved > 1990, "{moved} elements moved");
    }
}

#[test]
fn steps_of_every_size_are_accurate_under_every_limit_with_any_weights() {
    let lengths = [3000, 1, 40];
    for limit in [4.0, 1e12] {
        for (weights, absent) in [(vec![100; 5], vec![]), (vec![u32::MAX, 1, 2, 3], vec![0])] {
            for tiny in (0..12).map(|step| 1e-3f32.powi(step + 1)) {
                let mut alliance = Alliance::new(weights.clone(), Small, &lengths).with_limit(limit);
                alliance.absent = absent.clone();
                alliance.run(3, draws(&lengths, 0.6, |_, tensor| [1e-3, tiny, tiny][tensor])).assert_clean(2);
            }
        }
    }
}

/// Whole words of different sites add up to zero now and then, which looks like a tensor that nobody moved.
#[test]
fn a_scalars_step_is_not_lost_when_the_sites_words_cancel() {
    for version in 1..=100 {
        let mut alliance = Alliance::new([100; 8], Small, &[100, 1]).with_limit(1e6);
        alliance.version = version;
        alliance.run(1, draws(&[100, 1], 0.0, |_, tensor| [1e-2, 1e-10][tensor])).assert_clean(1);
    }
}

#[test]
fn a_tensor_that_nobody_moves_costs_nothing_under_any_limit() {
    let mut alliance = Alliance::new([100; 8], Small, &[100, 100]).with_limit(1.0);
    alliance.terms.tensors[1].limit = 1e12;
    alliance.run(3, draws(&[100, 100], 0.6, |_, tensor| [1e-3, 0.0][tensor])).assert_clean(0);
    assert_eq!(alliance.most_words(), 2.0);
}

#[test]
fn a_tensor_gives_up_its_limbs_once_its_step_has_grown() {
    let mut alliance = Alliance::new([100; 8], Small, &[100, 100]);
    let scale = |task: Task, tensor| if tensor == 1 && task.version < 3 { 1e-15 } else { 1e-3 };
    alliance.run(4, draws(&[100, 100], 0.6, scale)).assert_clean(1);
    assert_eq!(alliance.words[1..], [2.5, 2.5, 2.0]);
}

/// An outlier sends no report on a tensor, and its words there are all zero.
#[test]
fn an_outliers_tiny_step_in_a_packed_tensor_is_not_rounded_away() {
    let mut alliance = Alliance::new([100; 8], Large, &LENGTHS);
    alliance.run(2, honest(|_, tensor| f32::from(tensor != 1)));
    let trainers = honest(|site, tensor| match (site, tensor) {
        (OUTLIER, 1) => 1e-20,
        (OUTLIER, _) => 500.0,
        _ => f32::from(tensor != 1),
    });
    let (_, mean) = alliance.save(trainers, |_| ());
    assert!(mean.values[LENGTHS[0]..][..LENGTHS[1]].iter().all(|&value| value != 0.0));
}

/// It moves a tensor that is otherwise idle by next to nothing, and picks one that has too few limbs whenever it can.
#[test]
fn one_hostile_trainer_cannot_stop_a_study_with_tiny_steps_and_buys_ever_fewer_repeats() {
    let lengths = [300; 30];
    let scale = |task: Task, tensor: usize| match tensor {
        0 => 1e-3,
        _ if task.site == 0 && tensor == 1 + (7 * task.version as usize + task.attempt) % 29 => 1e-28,
        _ => 0.0,
    };
    for (size, repeats) in [(Small, 13), (Large, 26)] {
        let mut alliance = Alliance::new([100; 4], size, &lengths).with_clip_norm(ClipNorm::None);
        alliance.run(200, draws(&lengths, 0.6, scale)).assert_clean(repeats);
    }
}

#[test]
fn a_site_cannot_cancel_the_move_marks_of_others_and_a_false_one_costs_one_repeat() {
    for (step, forged) in [(1e-28, 7u32.wrapping_neg()), (0.0, 1)] {
        let mut alliance = Alliance::new([100; 8], Small, &[100, 100]);
        let trainers = draws(&[100, 100], 0.6, |task, tensor| match tensor {
            0 => 1e-3,
            _ => step * f32::from(task.site != 0),
        });
        for _ in 0..5 {
            alliance.save(trainers, |attempt| {
                let mark = attempt.encoding.histogram_words().start - 1;
                attempt.uploads[0].1.words[mark] = forged;
            });
        }
        alliance.assert_clean(1);
    }
}

/// A coordinator that lies asks for all limbs. The larger site's values have no digits as fine as the smaller site's.
#[test]
fn the_last_limbs_of_a_sum_do_not_show_the_site_whose_values_are_smallest() {
    let (len, cohort) = (2000, Weights::of([1, 1]));
    let calibration = with_more_limbs(&Calibration::default(), &[u8::MAX]);
    let encoding = Encoding::new(&Terms::uniform([len], 1.0), &calibration, cohort).unwrap();
    let words = |site: usize| {
        let trainers = draws(&[2000], 0.0, |task, _| [1e-3, 1e-35][task.site]);
        let update = trainers(Task { version: 1, site, attempt: 0, encoding: &encoding }).concat();
        encoding.encode(update, &ZeroModel, 1, &[], &rounding(site as u32)).unwrap().words
    };
    let (small, mut sum) = (words(1), words(0));
    add_words(&mut sum, &small);
    let values = |words: &[u32]| Vec::from_iter(words.iter().map(|&word| f64::from(word as i32)));
    // The first limb that holds anything of the smaller site has its leading digits.
    let limb = (1..).find(|limb| norm(values(&small[limb * len..][..len]).into_iter()) > 1e3).unwrap();
    let [small, seen] = [&small, &sum].map(|words| values(&words[limb * len..][..len]));
    let dot: f64 = small.iter().zip(&seen).map(|(small, seen)| small * seen).sum();
    let cosine = dot / norm(small.into_iter()) / norm(seen.into_iter());
    assert!(cosine.abs() < 0.1, "{cosine}");
    assert!(matches!(encoding.decode(sum, cohort, 0), Verdict::Good(_)));
}
