//! A version in half precision is rounded without bias, and sites that apply its compact step get the same bits.

mod round;

use half::{bf16, f16};
use rand::prelude::*;
use round::{Study, WEIGHTS};
use wardround_model::{DType, Model, Optimizer, Stepper, Tensor, Update};

fn filled(dtype: DType, len: usize, value: f32) -> Model {
    let bytes = if dtype == DType::F16 {
        f16::from_f32(value).to_le_bytes()
    } else {
        bf16::from_f32(value).to_le_bytes()
    };
    Model::from_tensors(["a", "b"].map(|name| (Tensor::new(name, [len], dtype), bytes.repeat(len)))).unwrap()
}

fn values(model: &Model, name: &str) -> Vec<f64> {
    let (tensor, bytes) = model.tensor(name).unwrap();
    tensor.dtype.values(bytes)
}

#[test]
fn each_value_goes_to_one_of_its_two_neighbours_and_their_mean_is_kept() {
    const LEN: usize = 20_000;
    // The old value, and the distance to the next one in the direction of the step.
    let cases = [
        (DType::F16, 1.25, 2f32.powi(-10)),
        (DType::F16, 1.0, -2f32.powi(-11)),
        (DType::F16, 0.0, -2f32.powi(-24)),
        (DType::BF16, -1.0, -2f32.powi(-7)),
        (DType::BF16, 255.0, 1.0),
    ];
    for ((dtype, old, spacing), compact_steps) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let base = filled(dtype, LEN, old);
        let mean = Update::from_flat(base.layout(), &[0.1 * spacing; 2 * LEN]);
        let stepper = Stepper { optimizer: Optimizer::default(), base: &base, state: None, compact_steps };
        let next = stepper.by_mean(&mean, 0.01).unwrap();
        assert_eq!(next.compact_step.is_some(), compact_steps);
        assert!(
            next.compact_step
                .is_none_or(|step| base.clone().after_compact_step(&step).unwrap() == next.model)
        );
        let next = Model::parse(next.model).unwrap();
        let steps =
            Vec::from_iter(values(&next, "a").iter().map(|new| (new - f64::from(old)) / f64::from(spacing)));
        assert!(steps.iter().all(|step| [0.0, 1.0].contains(step)), "{dtype:?} from {old}");
        assert!((steps.iter().sum::<f64>() / LEN as f64 - 0.1).abs() < 0.01, "{dtype:?} from {old}");
        assert_eq!(values(&next, "a"), values(&next, "b"), "equal tensors stay equal");
    }
}

/// The promise: `precision`, and beside it the sites' format noise of half a step and the version's rounding of one.
#[test]
fn a_step_in_bfloat16_is_within_the_precision_but_for_the_steps_of_the_format_and_has_no_bias() {
    const LEN: usize = 5000;
    const SPACING: f64 = 1.0 / 128.0;
    let mut study = Study::new(filled(DType::BF16, LEN, 1.25), Optimizer::default(), 1.0);
    let mut rng = SmallRng::seed_from_u64(1);
    // Only the first site, which has a quarter of the weight, goes one step further than the others.
    let shared = Vec::from_iter((0..2 * LEN).map(|_| rng.random_range(1..30) as f32 / 128.0));
    let mut updates = vec![shared.clone(); WEIGHTS.len()];
    updates[0].iter_mut().for_each(|step| *step += SPACING as f32);
    let layout = study.model.layout().clone();
    study.save(&Vec::from_iter(updates.iter().map(|it| Update::from_flat(&layout, it))));
    let error = |(new, &step): (f64, &f32)| (new - 1.25 - f64::from(step)) / SPACING - 0.25;
    let errors = Vec::from_iter(values(&study.model, "a").into_iter().zip(&shared).map(error));
    assert!(errors.iter().all(|error| error.abs() <= 1.5 + 30.0 * study.precision));
    assert!((errors.iter().sum::<f64>() / LEN as f64).abs() < 0.03);
}
