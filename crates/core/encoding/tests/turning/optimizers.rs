//! The step stays within the precision after the server's real optimizers.

use wardround_encoding::Mean;
use wardround_model::{DType, Model, OptimizerSettings, Stepper, Tensor, UpdateLimits};
use wardround_plan::Terms;

use crate::draws::{normal, rng};
use crate::study::{Study, Training, norm};

const ROWS: usize = 256;
const ROW: usize = 96;
const PRECISION: f64 = 0.001;

/// The size of the updates in a version and a row, and the factor of their part that is the same in all versions.
type Course = fn(u64, usize) -> (f32, f32);

#[derive(Debug, Default)]
struct Played {
    /// The width of each attempt that had words.
    widths: Vec<usize>,
    /// The worst relative error of a step, against an optimizer that has had the exact means all along.
    error: f64,
    /// The same against the exact mean's step from the saved state.
    own_error: f64,
    /// The first of these again, over the larger of the step and the root mean square of the recent steps.
    /// It has the state's half of the precision and the download's.
    error_in_recent: f64,
}

fn named(name: &str, tau: Option<f64>, beta2: Option<f64>) -> OptimizerSettings {
    OptimizerSettings { name: Some(name.into()), tau, beta2, ..Default::default() }
}

fn play(settings: OptimizerSettings, course: Course) -> Played {
    let optimizer = settings.validate().unwrap();
    // Every step starts from zeros, so that the next model is the step.
    let base =
        Model::from_tensors([(Tensor::new("w", [ROWS, ROW], DType::F32), vec![0; 4 * ROWS * ROW])]).unwrap();
    let terms = base.layout().terms(&UpdateLimits::uniform(1.0), PRECISION, &optimizer);
    let mut study = Study::new(Terms { small_model: 0, ..terms });
    let (mut rng, mut states, mut played) = (rng(0), [None, None], Played::default());
    let mut recent_squares = 0.0;
    let lasting = normal(&mut rng, ROWS * ROW, 1.0);

    for version in 0..14 {
        let site = |weight| {
            let value = |(at, own): (usize, f32)| {
                let (size, factor) = course(version, at / ROW);
                size * (own + factor * lasting[at])
            };
            (vec![normal(&mut rng, ROWS * ROW, 1.0).into_iter().enumerate().map(value).collect()], weight)
        };
        let training = Training::of(&study, version, [1, 2, 3].map(site));
        let stepper = Stepper { optimizer, base: &base, state: states[0].as_deref(), compact_steps: true };
        let saved = study
            .save_for(&training, &|mean, strips| stepper.measure(mean, strips).unwrap().sensitivities(1));
        let mean: &dyn Mean = &|_, take: &mut dyn FnMut(usize, usize, &[f64])| {
            take(0, 0, &saved.mean[0]);
            Ok(Vec::new())
        };
        let next = stepper.take(mean, 1, &[0.0], &saved.accepted.download_errors).unwrap();
        let exact_mean = Vec::from_iter(training.exact_mean(0).map(|it| it as f32));
        let [own, exact] = states.map(|state| optimizer.step(&base, state.as_deref(), &exact_mean).unwrap());

        let values =
            |file: &[u8]| DType::F32.values(Model::parse(file.to_vec()).unwrap().tensor("w").unwrap().1);
        let error = |wanted: &[u8]| {
            norm(values(&next.model).iter().zip(values(wanted)).map(|(a, b)| a - b)) / norm(values(wanted))
        };
        played.error = played.error.max(error(&exact.model));
        let size = norm(values(&exact.model));
        recent_squares = 0.81 * recent_squares + 0.19 * size * size;
        let in_recent = error(&exact.model) * size / size.max(f64::sqrt(recent_squares));
        played.error_in_recent = played.error_in_recent.max(in_recent);
        played.own_error = played.own_error.max(error(&own.model));
        played.widths.extend(saved.widths().into_iter().flatten());
        states = [next.state, exact.state];
    }
    played
}

#[test]
fn an_optimizer_with_a_state_costs_six_more_bits() {
    for (name, settled) in [("FedAvg", 16), ("FedAvgM", 22), ("FedAdam", 22), ("FedYogi", 22)] {
        let Played { widths, error, .. } = play(named(name, None, None), |_, _| (1e-3, 1.0));
        assert!(error <= PRECISION && widths.len() == 14 && widths[13] == settled, "{name}: {widths:?}");
    }
}

#[test]
fn updates_that_fall_and_rise_keep_the_precision() {
    for name in ["FedAvgM", "FedAdam", "FedYogi"] {
        let played =
            play(named(name, None, None), |version, _| (if version % 7 < 2 { 1e-2 } else { 1e-5 }, 0.0));
        assert!(played.error <= PRECISION, "{name}");
    }
}

/// The errors of earlier means stay in the velocity when the means cancel, and no later unit can remove them.
#[test]
fn a_mean_that_cancels_the_momentum_gets_finer_units_for_its_own_part_of_the_step() {
    let course: Course = |version, _| (1e-4, if version % 2 == 0 { 100.0 } else { -90.0 });
    let played = play(named("FedAvgM", None, None), course);
    assert!(played.own_error <= PRECISION && played.widths.iter().any(|&it| it > 24));
}

/// Release 0.5.0 kept the precision up to about 240-fold here. `journal/bugs/cancelled-momentum.md` says why there is a limit.
#[test]
fn a_mean_that_suddenly_makes_the_velocity_fall_three_hundredfold_keeps_the_precision() {
    let course: Course = |version, _| match version {
        3 => (1e-9, -0.9 * 2.71e6 * (1.0 - 1.0 / 300.0)),
        _ => (1e-9, 1e6),
    };
    for name in ["FedAvgM", "FedAdam", "FedYogi"] {
        let error = play(named(name, None, None), course).error;
        assert!(error <= PRECISION, "{name}: {error}");
    }
}

#[test]
fn however_far_the_velocity_falls_the_errors_stay_within_the_precision_of_the_recent_steps() {
    let courses: [Course; 2] = [
        |version, _| {
            (1e-12, if version == 3 { -0.9 * 2.71e9 * (1.0 - 1e-4) } else { 1e9 * f32::from(version < 3) })
        },
        |version, _| (1e-4, if version % 2 == 0 { 100.0 } else { -90.0 }),
    ];
    for course in courses {
        let played = play(named("FedAvgM", None, None), course);
        assert!(played.error_in_recent <= PRECISION && played.own_error <= PRECISION, "{played:?}");
    }
}

#[test]
fn a_small_tau_gets_finer_units_even_for_rows_that_look_idle() {
    let tiny_rows: Course = |_, row| (if row < 8 { 1e-2 } else { 1e-7 }, 1.0);
    let all_sizes: Course = |_, row| (if row % 2 == 0 { 1e-2 / (1 + row * row) as f32 } else { 0.0 }, 1.0);
    for (name, course) in [("FedAdam", tiny_rows), ("FedAdam", all_sizes), ("FedYogi", tiny_rows)] {
        let played = play(named(name, Some(1e-6), None), course);
        assert!(played.error <= PRECISION && (24..35).contains(played.widths.last().unwrap()), "{name}");
    }
}

#[test]
fn an_adaptive_step_keeps_its_precision_however_short_the_memory_of_its_divisor() {
    for (name, beta2) in [("FedAdam", 0.0), ("FedAdam", 0.01), ("FedYogi", 0.95)] {
        let played = play(named(name, Some(1e-6), Some(beta2)), |_, _| (1e-2, 0.0));
        assert!(played.error <= PRECISION && !played.widths.contains(&64), "{name} with {beta2}");
    }
}
