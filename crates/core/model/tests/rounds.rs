//! From the sites' updates to the saved file, each tensor's step is within the precision under every optimizer.

mod round;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use round::{Study, WEIGHTS};
use wardround_model::{Change, DType, Model, Optimizer, OptimizerSettings, Tensor, Update};
use wardround_plan::RepeatCause;

/// Enough values for a tensor to have a plan and a compact step.
const LEN: usize = 110_000;

fn optimizer(settings: &str) -> Optimizer {
    toml::from_str::<OptimizerSettings>(settings).unwrap().validate().unwrap()
}

fn zeros(dtype: DType, len: usize) -> Model {
    Model::from_tensors([(Tensor::new("w", [len], dtype), vec![0; len * dtype.size()])]).unwrap()
}

fn values(file: &[u8]) -> Vec<f64> {
    Model::parse(file.to_vec()).unwrap().tensors().flat_map(|(it, bytes)| it.dtype.values(bytes)).collect()
}

fn normal(seed: u64, len: usize, size: impl Fn(usize) -> f64) -> Vec<f64> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..len).map(|index| size(index) * rng.sample::<f64, _>(StandardNormal)).collect()
}

/// A study beside the exact arithmetic that it must follow.
struct Twins {
    study: Study,
    exact_state: Option<Vec<u8>>,
    worst_error: f64,
}

impl Twins {
    fn new(dtype: DType, len: usize, settings: &str) -> Self {
        let study = Study::new(zeros(dtype, len), optimizer(settings), 1.0);
        Self { study, exact_state: None, worst_error: 0.0 }
    }

    /// Returns the bits of the compact step for each value. Every step starts from zeros, so saving rounds nothing away.
    fn step(&mut self, sites: [Vec<f64>; 3]) -> Option<f64> {
        let (base, len) = (self.study.model.clone(), sites[0].len());
        let weighted =
            |at: usize| sites.iter().zip(WEIGHTS).map(|(it, weight)| it[at] * f64::from(weight)).sum::<f64>();
        let mean = Update::from_iter([Change::Float64((0..len).map(|at| weighted(at) / 4.0).collect())]);
        let exact = self
            .study
            .optimizer
            .step_by(&zeros(DType::F64, len), self.exact_state.as_deref(), &mean)
            .unwrap();
        let next = self.study.save(&sites.map(|values| Update::from_iter([Change::Float64(values)])));

        let (saved, truth) = (values(&next.model), values(&exact.model));
        let peak = truth.iter().fold(0.0, |peak: f64, it| peak.max(it.abs()));
        let errors: f64 =
            saved.iter().zip(&truth).map(|(saved, truth)| ((saved - truth) / peak).powi(2)).sum();
        let error = (errors / truth.iter().map(|it| (it / peak).powi(2)).sum::<f64>()).sqrt();
        assert!(error.is_finite());
        (self.study.model, self.exact_state, self.worst_error) =
            (base, exact.state, self.worst_error.max(error));
        next.compact_step.map(|step| 8.0 * step.len() as f64 / len as f64)
    }
}

#[test]
fn every_optimizer_keeps_to_the_precision_and_a_coarser_one_shortens_the_download() {
    for name in ["FedAvg", "FedAvgM", "FedAdam", "FedYogi"] {
        for (precision, most_bits) in [(0.001, 13.0), (0.1, 6.5)] {
            let mut twins = Twins::new(DType::F32, LEN, &format!("name = '{name}'"));
            twins.study.precision = precision;
            for (version, size) in (0..).zip([1e-3, 1e-3, 1e-3, 1e-4, 1e-4]) {
                let bits =
                    twins.step([0, 1, 2].map(|site| normal(3 * version + site, LEN, |_| size))).unwrap();
                // An optimizer with a state halves the error that is left for the download, and so does a tenfold fall.
                let more = if version == 3 { 2.0 } else { f64::from(name != "FedAvg") };
                assert!(bits < most_bits + more, "{name} takes {bits} bits at {precision}");
            }
            let error = twins.worst_error;
            assert!((0.1 * precision..precision).contains(&error), "{name} errs by {error} at {precision}");
            assert!(twins.study.repeats.len() <= 1, "{name} at {precision}");
        }
    }
}

/// Most elements are far below the norm that the unit suits, and FedAdam scales them up to full steps.
#[test]
fn a_round_whose_rounding_a_small_tau_would_magnify_is_repeated() {
    for (dtype, tau, is_repeated) in
        [(DType::F32, 1e-3, false), (DType::F32, 1e-7, true), (DType::F64, 1e-9, true)]
    {
        let mut twins = Twins::new(dtype, LEN, &format!("name = 'FedAdam'\ntau = {tau}"));
        let size = |index| if index < 1000 { 1e-2 } else { 1e-8 };
        for version in 0..3 {
            twins.step([0, 1, 2].map(|site| normal(3 * version + site, LEN, size)));
        }
        assert!(twins.worst_error < 1e-3, "{} under {tau}", twins.worst_error);
        assert_eq!(twins.study.repeats.contains(&RepeatCause::Misfit), is_repeated, "{tau}");
    }
}

/// Turning spreads the rounding of the large values over the small ones, where such a `tau` magnifies it.
#[test]
fn an_adaptive_step_is_accurate_however_far_the_largest_values_are_above_tau() {
    for (tau, largest, limit) in [(1e-9, 1e-2, 1.0), (1e-6, 0.2, 1.0), (1e-6, 1e3, 1e4), (1e-6, 1e11, 1e12)] {
        let mut twins = Twins::new(DType::F32, LEN, &format!("name = 'FedAdam'\ntau = {tau}"));
        twins.study.limits = wardround_model::UpdateLimits::uniform(limit);
        twins
            .step([0, 1, 2].map(|site| normal(site, LEN, |index| if index < 1000 { largest } else { 1e-8 })));
        assert!(twins.worst_error < 1e-3, "{} for {largest} under {tau}", twins.worst_error);
    }
}

/// The first mean is wide here, since no later unit can remove its errors.
#[test]
fn a_mean_that_nearly_cancels_the_momentum_is_repeated_with_a_finer_unit() {
    let mut twins = Twins::new(DType::F32, LEN, "name = 'FedAvgM'\nmomentum = 0.5");
    let same = |values: Vec<f64>| [values.clone(), values.clone(), values];
    let first = normal(1, LEN, |_| 1e-2);
    twins.study.forecast.note_failed_check();
    twins.step(same(first.clone()));
    twins.step(same(first.iter().zip(normal(2, LEN, |_| 1e-5)).map(|(it, rest)| rest - 0.5 * it).collect()));
    assert!(twins.worst_error < 1e-3, "{}", twins.worst_error);
    assert_eq!(twins.study.repeats, [RepeatCause::Misfit]);
}

#[test]
fn nesterov_keeps_to_the_precision_also_when_a_mean_nearly_cancels_its_momentum() {
    let mut twins = Twins::new(DType::F32, LEN, "name = 'FedAvgM'\nnesterov = true");
    for version in 0..8 {
        twins.step([0, 1, 2].map(|site| normal(3 * version + site, LEN, |_| 1e-3)));
    }
    assert!(twins.worst_error < 1e-3 && twins.study.repeats.is_empty(), "{}", twins.worst_error);

    // The second step is 1.5 times its own mean, and 0.25 times the first.
    let mut twins = Twins::new(DType::F32, LEN, "name = 'FedAvgM'\nnesterov = true\nmomentum = 0.5");
    let same = |values: Vec<f64>| [values.clone(), values.clone(), values];
    let first = normal(1, LEN, |_| 1e-2);
    twins.study.forecast.note_failed_check();
    twins.step(same(first.clone()));
    twins.step(same(first.iter().zip(normal(2, LEN, |_| 1e-5)).map(|(it, rest)| rest - it / 6.0).collect()));
    assert!(twins.worst_error < 1e-3, "{}", twins.worst_error);
    assert_eq!(twins.study.repeats, [RepeatCause::Misfit]);
}

#[test]
fn float64_steps_far_below_the_range_of_float32_are_saved_and_so_is_their_momentum() {
    for (settings, size, len) in
        [("", 1e-50, 100), ("", 1e-300, 100), ("name = 'FedAvgM'", 1e-60, 100), ("", 1e-30, LEN)]
    {
        let mut twins = Twins::new(DType::F64, len, settings);
        for version in 0..3 {
            twins.step([0, 1, 2].map(|site| normal(3 * version + site, len, |_| size)));
        }
        assert!(twins.worst_error < 1e-3, "{} for {size:e} under {settings:?}", twins.worst_error);
    }
}
