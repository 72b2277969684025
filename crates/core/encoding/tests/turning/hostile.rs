//! A site that aims at the rotation or lies in its samples, and a coordinator that sends any plan.

use wardround_encoding::{Encoding, Floats, IdleRows};
use wardround_fuzz::{Shape, fuzz};
use wardround_plan::{ClipNorm, Forecast, Levels, MAX_SITES, Plan, Size, Terms, Weights, Words};

use crate::draws::{normal, rng, ten_sites};
use crate::study::End::{FailedCheck, Misfit, Saved, TooCoarse};
use crate::study::{Study, Training, ZEROS, norm, row_of, sizes, terms};

#[test]
fn a_site_that_aims_at_the_rotation_costs_a_wide_upload_and_no_precision() {
    let mut study = Study::new(terms([1 << 15], 0.001));
    let mut training = ten_sites(&study, 0, 1e-3);
    let (attempt, mut spike) = (study.attempt(&Words::Wide, &training), vec![0; 1 << 15]);
    spike[9] = (0.1 / attempt.unit_and_width(0).0) as i64;
    let turned_back = study.mean(&attempt, &training, &spike);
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
    for (falsify, most_attempts) in lies.into_iter().zip([3, 5]) {
        let (mut study, mut rng) =
            (Study { falsify, most_attempts, ..Study::new(terms([4096, 4096], 0.001)) }, rng(0));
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
    let (attempt, words) = (study.attempt(&Words::Wide, &training), vec![i64::MIN; 3072]);
    let mean = study.mean(&attempt, &training, &words);
    assert_eq!((mean[0].len(), wardround_encoding::peak(&mean[0])), (3000, 1.0));
}

#[test]
fn any_plan_and_any_planner_give_an_attempt_within_the_public_limits() {
    let mut study = Study::new(terms([3000, 1025], 0.3));
    let training = ten_sites(&study, 0, 1e-3);
    (0..2).for_each(|_| _ = study.save(&training));
    let try_plan = |plan: &Plan| {
        let plan = Plan { digits: plan.digits.iter().copied().take(2).collect(), ..plan.clone() };
        for (sites, clip_norm) in
            [(1, ClipNorm::Fixed(1e-37)), (MAX_SITES, ClipNorm::None), (3, ClipNorm::MEDIAN)]
        {
            let cohort = Weights { sites, total: sites.into(), heaviest: 1 };
            let encoding = Encoding::new(&Terms { clip_norm, ..study.terms.clone() }, &plan, cohort).unwrap();
            // A proof takes a weighted norm of 2^62, and the whole cohort's must stay below that too.
            let (statement, mut rows) = (encoding.statement(1), encoding.layout().parts()[0].clone());
            let is_within =
                |row| u128::from(sites) * statement.weighted_bound(&encoding.layout().row(row)) < 1 << 62;
            assert!(rows.all(is_within));
            assert!(
                [0, 1]
                    .map(|tensor| encoding.unit_and_width(tensor).0)
                    .iter()
                    .all(|it| *it == 0.0 || it.is_normal())
            );
        }
        training.words(&Encoding::new(&study.terms, &plan, training.weights()).unwrap());
    };
    let largest = Levels { pieces: vec![Size(u16::MAX); 9], extra_bits: u8::MAX };
    let coarsest = Levels { extra_bits: 0, ..largest.clone() };
    let plans = [
        study.forecast.plan.words.clone(),
        Words::Shown(largest),
        Words::Forecast(coarsest),
        Words::Wide,
        Words::Samples,
    ]
    .map(|words| postcard::to_stdvec(&Plan { words, digits: vec![0, 1], ..Plan::default() }).unwrap());
    fuzz("a plan", Shape::Binary, &plans, |bytes| postcard::from_bytes(bytes).inspect(try_plan).is_ok());

    let wide = study.attempt(&Words::Wide, &training);
    let (samples, words) = (row_of(&training.samples(&wide)), training.words(&wide));
    let sizes = sizes(&wide, &wide.mean(training.weights(), &words, IdleRows::Kept));
    let try_planner = |planner: wardround_plan::Planner| {
        let forecast =
            Forecast { planner, plan: Plan { words: Words::Wide, ..Plan::default() }, ..Forecast::default() };
        let verdict =
            training.opening(&wide, &forecast).judge(&sizes, &samples, ZEROS, &[f64::NAN, f64::INFINITY]);
        try_plan(&verdict.unwrap().next.plan);
    };
    fuzz("a planner", Shape::Binary, &[postcard::to_stdvec(&study.forecast.planner).unwrap()], |bytes| {
        postcard::from_bytes(bytes).map(try_planner).is_ok()
    });
}
