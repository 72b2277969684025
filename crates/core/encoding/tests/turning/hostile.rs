//! A site that aims at the rotation or lies in its samples, and a coordinator that sends any plan.

use wardround_encoding::LARGEST_NORM;
use wardround_fuzz::{Shape, fuzz};
use wardround_plan::{MAX_SITES, Size, Weights};
use wardround_turning::{Attempt, Floats, Levels, Plan, Planner};

use crate::draws::{normal, rng, ten_sites};
use crate::study::End::{FailedCheck, Misfit, Saved, TooCoarse};
use crate::study::{Study, Training, ZEROS, norm, read_from, terms};

#[test]
fn a_site_that_aims_at_the_rotation_costs_a_wide_upload_and_no_precision() {
    let mut study = Study::new(terms([1 << 15], 0.001));
    let mut training = ten_sites(&study, 0, 1e-3);
    let (attempt, mut spike) = (study.attempt(&Plan::Wide, &training), vec![0; 1 << 15]);
    spike[9] = (0.1 / attempt.unit(0)) as i64;
    let turned_back =
        study.values(&attempt.mean(&training.rotation, training.weights(), &read_from(&spike), &[]));
    let aimed = vec![turned_back[0].iter().map(|&it| it as f32).collect()];
    training.add(&study, ZEROS, aimed, 100, Floats::Single);

    let saved = study.save(&training);
    assert_eq!(saved.attempts, [(None, Misfit), (Some(16), FailedCheck), (Some(64), Saved)]);
    assert!(training.worst_error(&saved.mean) <= 1e-6);
}

#[test]
fn false_samples_cost_uploads_and_no_precision() {
    type Lie = fn(&mut [i64]);
    let lies: [(Lie, &[_]); 5] = [
        (|it| it.iter_mut().for_each(|it| *it *= 100), &[Misfit, TooCoarse, Misfit, Saved]),
        (|it| it.iter_mut().for_each(|it| *it /= 100), &[Misfit, FailedCheck, Saved]),
        (|it| it.fill(i64::MIN), &[Misfit, Misfit, Misfit, Saved]),
        (|it| it[0] = 1 << 55, &[Misfit, TooCoarse, Misfit, Saved]),
        (|it| it.fill(1), &[Misfit, FailedCheck, Saved]),
    ];
    for (falsify, ends) in lies {
        let mut study = Study { falsify, ..Study::new(terms([1 << 15], 0.001)) };
        let training = ten_sites(&study, 0, 1e-3);
        let saved = study.save(&training);
        assert_eq!(saved.ends(), ends);
        assert!(training.worst_error(&saved.mean) <= 0.001);
    }
}

#[test]
fn false_samples_in_an_idle_tensor_stop_no_study_and_move_nothing() {
    let lies: [fn(&mut [i64]); 2] = [|it| it[0] += 1, |it| it[0] += 1 << 40];
    for falsify in lies {
        let (mut study, mut rng) = (Study { falsify, ..Study::new(terms([4096, 4096], 0.001)) }, rng(0));
        let training =
            Training::of(&study, 0, (0..3).map(|_| (vec![vec![0.0; 4096], normal(&mut rng, 4096, 1e-3)], 1)));
        let saved = study.save(&training);
        assert_eq!(norm(saved.mean[0].clone()), 0.0);
        assert!(training.worst_error(&saved.mean) <= 0.001);
    }
}

#[test]
fn no_words_take_the_mean_beyond_the_limit() {
    let study = Study::new(terms([3000], 0.001));
    let training = ten_sites(&study, 0, 1e-3);
    let (attempt, words) = (study.attempt(&Plan::Wide, &training), vec![i64::MIN; 3072]);
    let mean = study.values(&attempt.mean(&training.rotation, training.weights(), &read_from(&words), &[]));
    assert_eq!((mean[0].len(), wardround_encoding::peak(&mean[0])), (3000, 1.0));
}

/// The proof of an upload needs the weighted norm of a whole cohort, with its rounding, to be below `2^62`.
fn check_limits(attempt: &Attempt, bound: f64, sites: u32) {
    let rounding = norm(attempt.sent().iter().map(|it| it.weight as f64 * (it.len as f64).sqrt()));
    assert!(bound / attempt.proof_unit() + f64::from(sites) * rounding <= 1.0005 * LARGEST_NORM);
    assert!(attempt.sent().is_sorted_by_key(|it| it.weight));
    assert!(attempt.sent().iter().all(|it| attempt.unit(it.piece).is_normal()));
}

#[test]
fn any_plan_and_any_planner_give_an_attempt_within_the_public_limits() {
    let mut study = Study::new(terms([3000, 1025], 0.3));
    let training = ten_sites(&study, 0, 1e-3);
    (0..2).for_each(|_| _ = study.save(&training));
    let try_plan = |plan: &Plan| {
        for (sites, bound) in [(1, 1e-45), (MAX_SITES, 60.0), (3, 0.0)] {
            let cohort = Weights { sites, total: sites.into(), heaviest: 1 };
            check_limits(&Attempt::new(&study.cut, plan, cohort, bound), bound, sites);
        }
        let attempt = study.attempt(plan, &training);
        training.sites[0].0.upload(&attempt, 1.0, 100).read(0, &mut vec![0; attempt.words() as usize]);
    };
    let largest = Levels { pieces: vec![Size(u16::MAX); 9], extra_bits: u8::MAX };
    let coarsest = Levels { extra_bits: 0, ..largest.clone() };
    let plans =
        [study.planner.plan(0), Plan::Shown(largest), Plan::Forecast(coarsest), Plan::Wide, Plan::Samples];
    fuzz("a plan", Shape::Binary, &plans.map(|it| postcard::to_stdvec(&it).unwrap()), |bytes| {
        postcard::from_bytes(bytes).inspect(try_plan).is_ok()
    });

    let wide = study.attempt(&Plan::Wide, &training);
    let (samples, words) = (training.samples(&wide), training.words(&wide));
    let sizes = study.sizes(&wide.mean(&training.rotation, training.weights(), &read_from(&words), &[]));
    let try_planner = |planner: &Planner| {
        try_plan(&planner.plan(1));
        let opening = wide.review(planner, &samples, training.weights()).unwrap();
        assert!(opening.judge(&sizes, &[f64::NAN, f64::INFINITY]).is_ok());
    };
    fuzz("a planner", Shape::Binary, &[postcard::to_stdvec(&study.planner).unwrap()], |bytes| {
        postcard::from_bytes(bytes).inspect(try_planner).is_ok()
    });
}
