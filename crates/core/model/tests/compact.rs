//! A compact step is under half the model, leads to the saved bits exactly, and keeps to the error that it may have.

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StudentT;
use wardround_model::{Change, DType, Model, Next, Optimizer, StepReader, Stepper, Tensor, Update};

const LARGE: usize = 50_001;
const SMALL: usize = 900;
const ERROR: f64 = 2e-4;

fn model(values: &[f32]) -> Model {
    let tensor = |name, values: &[f32]| {
        let bytes: Vec<u8> = values.iter().flat_map(|value| value.to_le_bytes()).collect();
        (Tensor::new(name, [values.len()], DType::F32), bytes)
    };
    Model::from_tensors([tensor("large", &values[..LARGE]), tensor("small.running_mean", &values[LARGE..])])
        .unwrap()
}

fn values(model: &Model) -> Vec<f32> {
    model
        .tensors()
        .flat_map(|(_, bytes)| bytes.as_chunks().0)
        .map(|bytes| f32::from_le_bytes(*bytes))
        .collect()
}

fn draw(seed: u64, scale: f32) -> Vec<f32> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..LARGE + SMALL).map(|_| scale * rng.sample(StudentT::new(3.0f32).unwrap())).collect()
}

fn step(base: &Model, change: Update, error: f64) -> Next {
    Stepper { optimizer: Optimizer::default(), base, state: None, compact_steps: true }
        .by_mean(&change, error)
        .unwrap()
}

/// The saved version, once it is checked that a site rebuilds it bit for bit.
fn save(old: &[f32], new: &[f32]) -> Vec<f32> {
    let change = Vec::from_iter(old.iter().zip(new).map(|(&old, &new)| f64::from(new) - f64::from(old)));
    let change = [&change[..LARGE], &change[LARGE..]].map(|values| Change::Float64(values.to_vec()));
    let Next { model: next, compact_step, .. } = step(&model(old), Update::from_iter(change), ERROR);
    let compact_step = compact_step.unwrap();
    assert!(2 * compact_step.len() < next.len());
    assert!(model(old).after_compact_step(&compact_step).unwrap() == next);
    values(&Model::parse(next).unwrap())
}

fn norm_of_difference(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(a, b)| (f64::from(*a) - f64::from(*b)).powi(2)).sum::<f64>().sqrt()
}

#[test]
fn rounding_moves_a_heavy_tailed_step_by_under_two_parts_in_ten_thousand_at_any_scale() {
    for (weights, step) in [(0.0, 1e-30), (0.0, 1e-3), (1.0, 1e-3), (1.0, 1e-6), (1.0, 1e6)] {
        let old = draw(1, weights);
        let new: Vec<_> = old.iter().zip(draw(2, step)).map(|(old, change)| old + change).collect();
        let saved = save(&old, &new);
        let error = norm_of_difference(&saved, &new) / norm_of_difference(&old, &new);
        println!("weights {weights:e}, step {step:e}: error {error:.1e}");
        assert!(error < ERROR, "{error}");
        assert_eq!(saved[LARGE..], new[LARGE..]);
    }
}

#[test]
fn weights_that_did_not_move_keep_their_value() {
    let old = draw(1, 1.0);
    let mut new = old.clone();
    new[300] += 0.5;
    let saved = save(&old, &new);
    assert_eq!((&saved[..300], &saved[301..]), (&old[..300], &old[301..]));
}

#[test]
fn a_step_across_the_whole_range_of_floats_stays_finite() {
    let saved = save(&vec![f32::MIN; LARGE + SMALL], &vec![f32::MAX; LARGE + SMALL]);
    assert!(saved.iter().all(|value| value.is_finite()));
}

#[test]
fn a_step_that_would_save_little_is_not_rounded() {
    let base = model(&draw(1, 1.0));
    let change = || Update::from_flat(base.layout(), &draw(2, 1e-3));
    let exact = Optimizer::default().step_by(&base, None, &change()).unwrap();
    assert!(step(&base, change(), 0.0) == exact && step(&base, change(), 1e-8) == exact);
}

#[test]
fn a_tied_copy_is_not_sent_and_stays_equal_to_its_source() {
    let values = Vec::from_iter(draw(1, 1.0).into_iter().flat_map(f32::to_le_bytes));
    let view = || {
        safetensors::tensor::TensorView::new(safetensors::Dtype::F32, vec![LARGE + SMALL], &values).unwrap()
    };
    let ties = [("wardround.tied".into(), r#"{"copy":"source"}"#.into())].into();
    let base =
        Model::parse(safetensors::serialize([("copy", view()), ("source", view())], Some(ties)).unwrap())
            .unwrap();
    let next = step(&base, Update::from_flat(base.layout(), &[draw(2, 1e-3), draw(3, 1e-3)].concat()), ERROR);
    let compact_step = next.compact_step.unwrap();
    assert!(
        4 * compact_step.len() < next.model.len()
            && base.after_compact_step(&compact_step).unwrap() == next.model
    );
    wardround_model::Base::from(Model::parse(next.model).unwrap()).check_values(&Default::default()).unwrap();
}

#[test]
fn a_step_that_several_threads_apply_gives_the_same_file_with_many_small_tensors_among_large_ones() {
    let lengths = [vec![1_100_003, 0, 600_000], vec![3; 17_000]].concat();
    let tensor = |(index, &len): (usize, &usize)| {
        let dtype = if index == 2 { DType::BF16 } else { DType::F32 };
        (Tensor::new(format!("t{index:05}"), [len], dtype), vec![0x3c; len * dtype.size()])
    };
    let base = Model::from_tensors(lengths.iter().enumerate().map(tensor)).unwrap();
    let change = Vec::from_iter(draw(2, 1e-3).into_iter().cycle().take(base.layout().parameters()));
    let next = step(&base, Update::from_flat(base.layout(), &change), 0.02);
    assert!(*base.bytes() != next.model);
    assert!(base.after_compact_step(&next.compact_step.unwrap()).unwrap() == next.model);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn a_step_gives_the_same_file_however_its_bytes_arrive(seed: u64, longest in 1..40_000usize) {
        let (base, mut rng) = (model(&draw(1, 1.0)), StdRng::seed_from_u64(seed));
        let next = step(&base, Update::from_flat(base.layout(), &draw(2, 1e-3)), ERROR);
        let (file, mut reader) = (std::sync::RwLock::new(base.bytes().to_vec()), StepReader::new(base.header().clone()));
        let mut rest = &next.compact_step.unwrap()[..];
        while !rest.is_empty() {
            let bytes = rest.split_off(..rng.random_range(0..=longest.min(rest.len()))).unwrap();
            reader.feed(bytes, &file).unwrap();
        }
        reader.finish(&file).unwrap();
        prop_assert!(file.into_inner().unwrap() == next.model);
    }

    #[test]
    fn no_bytes_from_a_lying_node_cause_a_panic_and_no_other_length_fits(seed: u64, damaged in 0..2000usize) {
        let (base, mut rng) = (model(&draw(1, 1.0)), StdRng::seed_from_u64(seed));
        let mut bytes = step(&base, Update::from_flat(base.layout(), &draw(2, 1e-3)), ERROR).compact_step.unwrap();
        prop_assert!(base.clone().after_compact_step(&bytes[..rng.random_range(0..bytes.len())]).is_none());
        prop_assert!(base.clone().after_compact_step(&[&bytes[..], &[0]].concat()).is_none());
        for _ in 0..damaged {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random();
        }
        let length = base.bytes().len();
        prop_assert!(base.after_compact_step(&bytes).is_none_or(|file| file.len() == length));
    }
}

/// Pruning with a mask leaves negative zeros.
#[test]
fn a_large_tensor_that_nobody_moved_keeps_every_bit() {
    let mut old = draw(1, 0.02);
    old[0] = -0.0;
    let new = [&old[..LARGE], &draw(2, 0.02)[LARGE..]].concat();
    let changed = save(&old, &new).iter().zip(&new).filter(|(a, b)| a.to_bits() != b.to_bits()).count();
    assert!(changed == 0, "{changed} of its values changed");
}
