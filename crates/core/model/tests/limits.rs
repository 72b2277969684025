//! Each tensor has the limit that the charter gives it, and a site's staff are told what exceeded it.

use wardround_encoding::{Contribution, Encoding, Trained, UpdateError};
use wardround_model::{Blur, DType, Layout, Optimizer, Tensor, Update, UpdateLimits};
use wardround_plan::{Plan, Weights};

fn limits(by_name: &[(&str, f32)]) -> UpdateLimits {
    let by_name = by_name.iter().map(|&(pattern, limit)| (pattern.into(), limit)).collect();
    UpdateLimits { by_name, ..UpdateLimits::uniform(1.0) }
}

fn scalars(names: &[&str]) -> Layout {
    Layout::new(names.iter().map(|name| Tensor::new(*name, [1], DType::F32)).collect())
}

#[test]
fn the_longest_matching_pattern_sets_a_tensors_limit() {
    let limits =
        limits(&[("*.running_*", 50.0), ("bn1.running_var", 7.0), ("head*.bias", 0.5), ("a*a", 2.0)]);
    for (name, limit) in [
        ("layer.3.running_mean", 50.0),
        ("bn1.running_var", 7.0),
        ("bn1.running_variance", 50.0),
        ("head.bias", 0.5),
        ("head.2.bias", 0.5),
        ("head.bias.2", 1.0),
        ("my.head.bias", 1.0),
        ("aa", 2.0),
        ("a", 1.0),
    ] {
        assert_eq!(limits.of(&Tensor::new(name, [1], DType::F32)), limit, "{name}");
    }
}

#[test]
fn integer_tensors_stay_fixed_unless_the_charter_names_them() {
    let limits = limits(&[("encoder.*", 50.0), ("*.steps", 7.5), ("ids", 0.001), ("seen", 1.0)]);
    for (name, dtype, limit) in [
        ("position_ids", DType::I64, 0.0),
        ("encoder.position_ids", DType::I64, 0.0),
        ("causal_mask", DType::Bool, 0.0),
        ("ids", DType::I32, 0.0),
        ("encoder.steps", DType::I64, 7.0),
        ("seen", DType::Bool, 1.0),
        ("encoder.bn.num_batches_tracked", DType::I64, 16_777_216.0),
    ] {
        assert_eq!(limits.of(&Tensor::new(name, [1], dtype)), limit, "{name}");
    }
    let layout = Layout::new(vec![Tensor::new("position_ids", [2], DType::I64)]);
    assert!(
        limits.check(&layout, &Update::from_flat(&layout, &[0.0, 0.0])).is_ok()
            && limits.check(&layout, &Update::from_flat(&layout, &[0.0, 1.0])).is_err()
    );
}

#[test]
fn the_message_names_the_worst_tensors_and_limits_that_would_do() {
    let layout = scalars(&["a", "b", "c", "d", "e", "f", "g", "h"]);
    let beyond = limits(&[("h", 0.01)])
        .check(&layout, &Update::from_flat(&layout, &[2.0, -13.1, 1.0, 3.0, 4.0, 1.5, 1.2, 0.1]))
        .unwrap_err();
    let found = "`b` moved by 13.1 (limit 1), `h` moved by 0.1 (limit 0.01), `e` moved by 4 (limit 1), \
                 `d` moved by 3 (limit 1), `a` moved by 2 (limit 1), and 2 more";
    assert!(beyond.to_string().ends_with(found), "{beyond}");
    let setting = r#"max_abs_update = { default = 30.0, "h" = 0.3 }"#;
    assert!(beyond.advice().contains(setting), "{}", beyond.advice());
}

#[test]
fn the_advice_for_batch_normalization_covers_every_layer_and_keeps_the_other_limits() {
    let layout =
        scalars(&["a.running_mean", "a.running_var", "b.running_mean", "b.running_var", "head", "w"]);
    let advice = |by_name, update: [f32; 6]| {
        limits(by_name).check(&layout, &Update::from_flat(&layout, &update)).unwrap_err().advice()
    };
    for (advice, setting) in [
        (
            advice(&[("head", 0.5)], [0.9, 2.5, 0.0, 0.4, 0.1, 0.1]),
            r#"{ default = 1.0, "*.running_mean" = 100.0, "*.running_var" = 300.0, "head" = 0.5 }"#,
        ),
        (advice(&[], [0.9, 0.9, 0.0, 0.4, 0.1, 4.0]), r#"{ default = 1.0, "w" = 10.0 }"#),
    ] {
        assert!(advice.contains(setting), "{advice}");
    }
}

#[test]
fn the_check_and_the_encoding_refuse_the_same_updates() {
    let (layout, limits) = (scalars(&["variance", "weight"]), limits(&[("var*", 100.0)]));
    let terms = layout.terms(&limits, 0.001, &Optimizer::default());
    let encoding = Encoding::new(&terms, &Plan::default(), Weights::of([1])).unwrap();
    for (update, fits) in
        [([100.0, -1.0], true), ([100.005, 1.00005], true), ([100.02, 0.0], false), ([0.0, -1.0002], false)]
    {
        assert_eq!(limits.check(&layout, &Update::from_flat(&layout, &update)).is_ok(), fits, "{update:?}");
        let trained = Trained { update: &Update::from_flat(&layout, &update), base: &Update::zeros(&layout) };
        let encoded = encoding.encode(Contribution { trained, sums: &[], weight: 1, seed: 0 });
        assert_eq!(matches!(encoded, Err(UpdateError::BeyondLimit { .. })), !fits, "{update:?}");
    }
}

#[test]
fn a_variance_that_decays_in_a_few_ways_is_not_taken_for_few_values() {
    let has_few = |name| has_few_values(name, |_| 1.0, |index| [-0.271, -0.19][index % 2]);
    assert!(has_few("bn.weight") && !has_few("bn.running_var"));
}

#[test]
fn a_tensor_that_moves_as_one_is_not_taken_for_few_values_but_one_that_differs_anywhere_is() {
    let old = |index| (index as f32).sin();
    assert!(!has_few_values("w", old, |index| (old(index) + 0.01) - old(index)));
    assert!(!has_few_values("w", old, |index| 0.3 - old(index)));
    assert!(has_few_values("w", old, |index| if index == 9_999 { -0.01 } else { 0.01 }));
    assert!(has_few_values("w", old, |index| if index % 3 == 0 { 0.0 } else { 0.01 }));
}

fn has_few_values(name: &str, old: impl Fn(usize) -> f32, step: impl Fn(usize) -> f32) -> bool {
    let old = Vec::from_iter((0..10_000).flat_map(|index| old(index).to_le_bytes()));
    let model = wardround_model::Model::from_tensors([(Tensor::new(name, [10_000], DType::F32), old)]);
    let mut update = Update::from_iter([wardround_model::Change::Float32((0..10_000).map(step).collect())]);
    let blur = Blur { patterns: &[], limits: &limits(&[]) };
    blur.apply(&model.unwrap().into(), &mut update, &[0; 32]).left.is_some()
}
