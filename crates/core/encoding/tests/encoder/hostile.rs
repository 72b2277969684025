//! A site that sends anything that it can prove gets no wrong step saved, and cannot stop a study.

use rand::rngs::StdRng;
use rand::seq::IndexedMutRandom;
use rand::{RngExt, SeedableRng};
use wardround_encoding::Encoding;
use wardround_plan::{ClipNorm, RepeatCause, Words};
use wardround_proofs::Limits;

use crate::accuracy::random_alliance;
use crate::alliance::{Alliance, LENGTHS, Sent, UNEVEN, encode, is_provable, normal};

/// Reports the top class, and puts the whole bound of every part in the one value that `pick` chooses.
pub fn spike(encoding: &Encoding, weight: u32, sent: &mut Sent, pick: u64) {
    let (layout, statement) = (encoding.layout(), encoding.statement(weight));
    let Limits::Reported { classes, further } = statement.limits() else { panic!() };
    sent.integers.fill(0);
    *sent.integers.last_mut().unwrap() = 1;
    for (rows, limit) in
        layout.parts().iter().zip(classes.last().into_iter().chain(further)).filter(|it| !it.0.is_empty())
    {
        let row = layout.row(rows.start + pick as usize % rows.len());
        sent.integers[row.first_value as usize] = (limit.isqrt() / u128::from(row.weight)) as i64;
    }
}

#[test]
fn any_provable_upload_leaves_the_step_accurate_and_the_repeats_few() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut alliance = random_alliance(rng);
        let mut sizes = Vec::from_iter(
            alliance.terms.tensors.iter().map(|it| it.limit * [0.0, 1e-4][rng.random_range(0..2)]),
        );
        *sizes.last_mut().unwrap() = 1e-4 * alliance.terms.tensors.last().unwrap().limit;
        let (trainers, weight) = (alliance.trainers(|_, tensor| sizes[tensor]), alliance.weights[0]);
        for _ in 0..6 {
            alliance.repeats.clear();
            alliance.save_with(&trainers, |task, encoding, sent| {
                let rng = &mut StdRng::seed_from_u64(seed << 32 | task.version << 8 | task.attempt);
                match rng.random_range(0..4) {
                    0 => spike(encoding, weight, sent, rng.random()),
                    1 => *sent.samples.choose_mut(rng).unwrap() = rng.random(),
                    2 => sent.mark(encoding, rng.random_range(0..sizes.len())),
                    _ => sent.samples.fill(0),
                }
            });
            assert!(alliance.repeats.len() <= 4, "seed {seed}: {:?}", alliance.repeats);
        }
        assert!(alliance.error <= alliance.terms.precision, "seed {seed}: {:e}", alliance.error);
    }
}

#[test]
fn a_site_that_wraps_a_sum_whenever_it_can_buys_ever_fewer_repeats() {
    let new = || Alliance::new(&UNEVEN, &[1100, 1200], 1.0);
    // Under the default factor it also has the bound tightened, once that has widened again.
    for (mut alliance, most_tightenings) in [(new().lenient(), 0), (new(), 200 / 17)] {
        let trainers = alliance.trainers(|_, _| 1e-4);
        for _ in 0..200 {
            let is_safe = alliance.forecast.plan.words == Words::Wide;
            alliance.save_with(&trainers, |task, encoding, sent| {
                if !is_safe && task.attempt == 0 {
                    spike(encoding, UNEVEN[0], sent, task.version);
                }
            });
        }
        assert_eq!(alliance.repeats.remove(0), (1, RepeatCause::NoBound));
        assert!(
            alliance.repeats.extract_if(.., |it| it.1 == RepeatCause::Outlier).count() <= most_tightenings
        );
        assert!(
            alliance.repeats.len() > 3 && alliance.repeats.iter().all(|it| it.1 == RepeatCause::FailedCheck)
        );
        alliance.assert_accurate(4 + 200 / 17);
    }
}

#[test]
fn false_marks_on_one_idle_tensor_after_another_buy_ever_fewer_repeats() {
    for (small_model, attempts) in [(0, 1), (0, 9), (100_000, 9)] {
        let mut alliance = Alliance::new(&[100; 3], &[[1100; 2].as_slice(), &[10; 28]].concat(), 1.0);
        alliance.terms.small_model = small_model;
        // It inflates all idle tensors but one, so that the history forgets how fine they had to be.
        let target = |task: crate::alliance::Task| {
            1 + (7 * task.version + task.attempt.min(attempts - 1)) as usize % 29
        };
        let trainers = alliance.trainers(|task, tensor| {
            1e-3 * f64::from(tensor == 0 || task.site == 0 && tensor != target(task))
        });
        for _ in 0..200 {
            alliance.save_with(&trainers, |task, encoding, sent| sent.mark(encoding, target(task)));
        }
        assert!(alliance.repeats.len() > 3);
        alliance.assert_accurate(if small_model == 0 { 24 } else { 9 });
    }
}

/// The honest sites move only the first tensor, which is nearly all of the model.
#[test]
fn false_marks_make_an_upload_at_most_four_times_as_long() {
    let mut alliance = Alliance::new(&[100; 10], &[20_000, 10, 10, 10], 1.0);
    let target = |task: crate::alliance::Task| 1 + task.attempt as usize % 3;
    let trainers = alliance
        .trainers(|task, tensor| 1e-3 * f64::from(tensor == 0 || task.site == 0 && tensor != target(task)));
    let usual = alliance.run(4, |_, _| 1e-3).bits_up;
    let forced =
        alliance.save_with(&trainers, |task, encoding, sent| sent.mark(encoding, target(task))).bits_up;
    assert!(forced <= 4.0 * usual, "{forced} bits a value, against {usual}");
}

/// The site moves every idle tensor but the one that it marks. It also inflates the others until their history has forgotten the
/// honest size, and stops that in some attempts.
#[test]
fn false_marks_and_inflated_steps_together_never_make_an_upload_five_times_as_long() {
    for (idle, stops_at) in [(&[10; 4][..], 1), (&[10; 4], 2), (&[1100; 3], 0), (&[1100; 3], 1)] {
        let mut alliance = Alliance::new(&[100; 4], &[&[55_000; 2], idle].concat(), 1.0);
        let target = |task: crate::alliance::Task| 2 + (task.version + task.attempt) as usize % idle.len();
        let usual = alliance.run(4, |_, _| 1e-4).bits_up;
        let trainers = alliance.trainers(|task, tensor| match (task.site, tensor) {
            (0, 0 | 1) if task.version % 10 > 0 || task.attempt < stops_at + tensor as u64 => 4e-3,
            (_, 0 | 1) => 1e-4,
            (site, _) => 1e-4 * f64::from(site == 0 && (task.version % 10 > 0 || tensor != target(task))),
        });
        let mark = |task, encoding: &Encoding, sent: &mut Sent| sent.mark(encoding, target(task));
        let most = (0..60).map(|_| alliance.save_with(&trainers, mark).bits_up).fold(0.0, f64::max);
        assert!(alliance.repeats.len() > 3 && most <= 4.5 * usual, "{most} bits a value, against {usual}");
        alliance.assert_accurate(30);
    }
}

/// The honest sites leave half of the model as it is, and the study does not declare that half frozen.
#[test]
#[should_panic(expected = "known issue: repeats-on-purpose")]
fn a_false_mark_on_a_large_idle_tensor_makes_an_upload_at_most_four_times_as_long() {
    let mut alliance = Alliance::new(&[100; 4], &[5000; 2], 1.0);
    let trainers = alliance.trainers(|_, tensor| [1e-3, 0.0][tensor]);
    let usual = (0..3).map(|_| alliance.save(&trainers).bits_up).last().unwrap();
    let forced = alliance.save_with(&trainers, |_, encoding, sent| sent.mark(encoding, 1)).bits_up;
    assert!(forced <= 192.0, "{forced} bits are more than the documents admit");
    assert!(forced <= 4.0 * usual, "known issue: repeats-on-purpose: {forced} bits a value, against {usual}");
}

/// Half of the model is idle, which the site hides by moving every tensor that it has not marked yet.
#[test]
fn a_site_cannot_buy_a_repeat_for_each_of_many_large_idle_tensors() {
    let mut alliance = Alliance::new(&[100; 3], &[1100; 128], 1.0);
    let target = |task: crate::alliance::Task| 127 - task.attempt as usize;
    let trainers = alliance
        .trainers(|task, tensor| 1e-3 * f64::from(tensor < 64 || task.site == 0 && tensor != target(task)));
    alliance.run(3, |_, _| 1e-3);
    alliance.save_with(&trainers, |task, encoding, sent| sent.mark(encoding, target(task)));
    alliance.assert_accurate(4);
}

#[test]
fn a_site_cannot_cancel_the_marks_of_others_and_a_false_one_costs_few_repeats() {
    for (step, forged) in [(1e-28, -5), (0.0, 1)] {
        let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
        let trainers = alliance
            .trainers(|task, tensor| if tensor == 0 { 1e-3 } else { step * f64::from(task.site != 0) });
        for _ in 0..20 {
            alliance.save_with(&trainers, |_, _, sent| sent.samples[1..].fill(forged));
        }
        alliance.assert_accurate(3);
    }
}

#[test]
fn after_a_failed_check_the_whole_cohorts_bounds_fit_every_row() {
    for seed in 0..50 {
        let mut alliance = random_alliance(&mut StdRng::seed_from_u64(seed));
        let limits = alliance.terms.tensors.clone();
        alliance.run(3, |_, tensor| 1e-4 * limits[tensor].limit);
        alliance.forecast.note_failed_check();
        assert_safe(&alliance.encoding(), &alliance.weights);
    }
}

/// No row wraps even if every site puts its whole bound in the same value.
pub fn assert_safe(encoding: &Encoding, weights: &[u32]) {
    let mut norms = vec![0; encoding.layout().parts().len()];
    for alike in weights.chunk_by(|a, b| a == b) {
        let statement = encoding.statement(alike[0]);
        let Limits::Reported { classes, further } = statement.limits() else { panic!() };
        let limits = classes.last().into_iter().chain(further);
        norms.iter_mut().zip(limits).for_each(|(sum, limit)| *sum += alike.len() as u128 * limit.isqrt());
    }
    for (rows, norm) in encoding.layout().parts().iter().zip(norms) {
        for row in rows.clone().map(|row| encoding.layout().row(row)) {
            assert!(norm / u128::from(row.weight) < 1 << (row.word_bits - 1), "{row:?}");
        }
    }
}

/// The lightest site has under a two-hundredth of the weight, so the room for its rounding is a twentieth.
#[test]
fn a_site_at_its_bound_can_prove_that_and_one_a_hundredth_beyond_it_cannot() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN, ClipNorm::Fixed(0.01)] {
        let mut alliance = Alliance::new(&UNEVEN, &LENGTHS, 1.0);
        alliance.terms.clip_norm = clip_norm;
        alliance.run(3, |_, _| 1e-4);
        let (encoding, update) =
            (alliance.encoding(), LENGTHS.map(|len| normal(1, len).iter().map(|it| it / 9.0).collect()));
        for weight in [5000, 700, 40] {
            let mut integers = encode(&encoding, &update.to_vec(), weight, 0);
            assert!(is_provable(&encoding, weight, &integers));
            integers
                .iter_mut()
                .for_each(|it| *it = (if weight > 40 { 1.01 } else { 1.05 } * *it as f64).round() as i64);
            assert!(!is_provable(&encoding, weight, &integers), "{clip_norm:?} at {weight}");
        }
    }
}

/// A tensor's floor follows its smallest weight, so a step that zeroes one weight undercuts the plan that was made with it.
#[test]
fn a_site_that_lowers_the_floor_of_one_idle_tensor_after_another_buys_ever_fewer_repeats() {
    for small_model in [0, 100_000] {
        let mut alliance = Alliance::new(&[100; 3], &[[1100].as_slice(), &[2; 61]].concat(), 1.0);
        alliance.terms.small_model = small_model;
        alliance.base[1..].fill(vec![1e-4; 2]);
        let trainers = alliance.trainers(|_, tensor| 1e-3 * f64::from(tensor == 0));
        for target in 1..=60 {
            alliance.save_with(&trainers, |_, encoding, sent| sent.mark(encoding, target));
            alliance.base[target + 1][0] = 0.0;
        }
        alliance.assert_accurate(7);
    }
}

/// A tensor that nobody moves keeps its last levels for ever.
#[test]
fn one_saved_spike_repeats_no_round_after_the_next() {
    let mut alliance = Alliance::new(&[100; 4], &[1100, 5000], 1.0);
    alliance.terms.clip_norm = ClipNorm::None;
    alliance.run(2, |_, tensor| [1e-3, 1e-6][tensor]);
    let trainers = alliance.trainers(|_, tensor| [1e-3, 0.0][tensor]);
    let saved = alliance.save_with(&trainers, |_, encoding, sent| spike(encoding, 100, sent, 0));
    assert!(
        saved.mean.concat().iter().all(|it| it.abs() <= 1.0)
            && saved.mean.concat().iter().any(|it| it.abs() > 0.1)
    );
    alliance.save(&trainers);
    alliance.repeats.clear();
    (0..10).for_each(|_| _ = alliance.save(&trainers));
    alliance.assert_accurate(0);
}

/// Among honest sites of very different sizes, one report decides which of them is the median. A false mark puts a frozen
/// tensor at the finest unit, where no headroom can be added.
#[test]
fn a_site_that_swings_the_median_report_buys_ever_fewer_repeats() {
    for (weight, frozen, limit) in
        [(100, 0, 1.0), (1, 1200, 1.0), (1, 1200, 1e4), (1, 1200, 1e6), (1, 1200, 1e8)]
    {
        // Under the largest limit the small steps are next to nothing, and the sum of a lone large one would stay closed.
        let (small, large) = if limit < 1e8 { (3, 1) } else { (5, 3) };
        let mut alliance = Alliance::new(&vec![weight; small + large], &[1100, frozen], limit);
        alliance.terms.clip_norm = ClipNorm::None;
        let trainers = alliance
            .trainers(|task, tensor| f64::from(tensor == 0) * if task.site < small { 1e-6 } else { 1e-3 });
        for _ in 0..200 {
            alliance.save_with(&trainers, |task, encoding, sent| {
                sent.mark(encoding, 1);
                if task.version % 2 == 0 {
                    sent.integers[encoding.layout().values() as usize..].fill(0);
                    *sent.integers.last_mut().unwrap() = 1;
                }
            });
        }
        alliance.assert_accurate(12);
    }
}

/// A frozen tensor of zeros has the finest floor that there is.
#[test]
fn one_false_mark_or_tiny_step_in_a_frozen_tensor_makes_uploads_longer_than_a_moving_one_would_for_only_a_few_versions()
 {
    for (small_model, tiny_step) in [(0, 0.0), (0, 1e-40), (100_000, 0.0), (100_000, 1e-40)] {
        let mut alliance = Alliance::new(&[100; 4], &[1100, 20_000], 1.0);
        alliance.terms.small_model = small_model;
        let honest = alliance.trainers(|_, tensor| [1e-3, 0.0][tensor]);
        let hostile = alliance.trainers(|task, tensor| [1e-3, tiny_step * f64::from(task.site == 0)][tensor]);
        let usual = (0..3).map(|_| alliance.save(&honest).bits_up).last().unwrap();
        let raised = alliance.save_with(&hostile, |_, encoding, sent| sent.mark(encoding, 1)).bits_up;
        let later = (0..9).map(|_| alliance.save(&honest).bits_up).last().unwrap();
        assert!(
            raised > 2.0 * usual && later < usual.max(18.0) + 1.0,
            "{usual}, then {raised}, then {later} bits"
        );
        assert!(alliance.repeats.len() <= 2, "{:?}", alliance.repeats);
    }
}

/// It sends the mark again as soon as the last one has been forgotten.
#[test]
fn a_false_mark_that_is_renewed_buys_ever_fewer_repeats_or_in_a_large_tensor_two_each_time() {
    for (period, len) in [(9, 1000), (10, 1000), (18, 1000), (19, 1000), (9, 1200)] {
        let mut alliance = Alliance::new(&[100; 4], &[1100, len], 1.0);
        let trainers = alliance.trainers(|_, tensor| [1e-3, 0.0][tensor]);
        for _ in 0..200 {
            alliance.save_with(&trainers, |task, encoding, sent| {
                if task.version % period == 0 {
                    sent.mark(encoding, 1)
                }
            });
        }
        alliance.assert_accurate(if len > 1024 { 2 * 200 / 9 } else { 200 / 17 + 1 });
    }
}

#[test]
fn a_tensor_that_moves_only_now_and_then_keeps_its_plan_in_between() {
    let mut alliance = Alliance::new(&UNEVEN, &[1100, 1200], 1.0);
    let moves = |task: crate::alliance::Task| task.version % 20 == 1;
    alliance.run(100, |task, tensor| [1e-3, 1e-9 * f64::from(moves(task))][tensor]);
    assert!(alliance.repeats.iter().all(|&(version, _)| version == 1), "{:?}", alliance.repeats);
}

#[test]
#[should_panic(expected = "known issue: rounding-room")]
fn a_light_site_can_prove_no_more_than_its_share_of_the_bound() {
    let mut alliance = Alliance::new(&[1, 1000, 1000, 1000, 1000, 1000], &[100_000], 1.0);
    // The mean is half of this bound.
    (alliance.terms.precision, alliance.terms.clip_norm) = (0.3, ClipNorm::Fixed(0.044));
    let (trainers, excess) = (alliance.trainers(|_, _| 1e-4), std::cell::Cell::new(0.0));
    for _ in 0..12 {
        alliance.save_with(&trainers, |_, encoding, _| {
            let largest = |weight: u32| match encoding.statement(weight).limits() {
                Limits::Reported { classes, .. } => {
                    (classes[classes.len() - 1] as f64).sqrt() / f64::from(weight)
                }
                _ => unreachable!(),
            };
            excess.set(largest(1) / largest(1000));
        });
    }
    assert!(excess.get() < 16.0, "{} times its share is more than the documents admit", excess.get());
    assert!(
        excess.get() < 1.1,
        "known issue: rounding-room: it can send {:.1} times its share",
        excess.get()
    );
}
