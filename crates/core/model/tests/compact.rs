//! A compact step is under half the model, leads to the saved bits exactly, and costs next to no accuracy.

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StudentT;
use wardround_model::{DType, Model, Tensor};

const LARGE: usize = 50_001;
const SMALL: usize = 900;

fn model(values: &[f32]) -> Model {
    let tensor = |name, values: &[f32]| {
        let bytes: Vec<u8> = values.iter().flat_map(|value| value.to_le_bytes()).collect();
        (Tensor::new(name, [values.len()], DType::F32), bytes)
    };
    Model::from_tensors([tensor("large", &values[..LARGE]), tensor("small", &values[LARGE..])]).unwrap()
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

/// The saved version, once it is checked that a site rebuilds it bit for bit.
fn save(old: &[f32], new: &[f32]) -> Vec<f32> {
    let (base, mut next) = (model(old), model(new).bytes().to_vec());
    let step = base.compact_step_to(&mut next).unwrap();
    assert!(2 * step.len() < next.len());
    assert!(base.after_compact_step(&step).unwrap() == next);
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
        assert!(error < 2e-4, "{error}");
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
fn a_model_of_small_tensors_is_not_rounded() {
    let small = Model::from_tensors([(Tensor::new("w", [100], DType::F32), [0; 400])]).unwrap();
    assert_eq!(small.compact_step_to(&mut small.bytes().to_vec()), None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]
    #[test]
    fn no_bytes_from_a_lying_node_cause_a_panic(seed: u64, off_by in 0..3usize) {
        let base = model(&draw(1, 1.0));
        let mut step = vec![0u8; base.layout().compact_step_len().unwrap() + off_by - 1];
        StdRng::seed_from_u64(seed).fill(&mut step[..]);
        prop_assert_eq!(base.after_compact_step(&step).is_some(), off_by == 1);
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
