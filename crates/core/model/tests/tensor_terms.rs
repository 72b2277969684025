//! A step changes only the averaged tensors, and they lie at the end of the file.

use wardround_model::{DType, Model, Optimizer, Stepper, Tensor, TensorKind, TensorTerms, Update};

fn terms(trainable: &[&str], frozen: &[&str], local: &[&str]) -> TensorTerms {
    let [trainable, frozen, local] =
        [trainable, frozen, local].map(|patterns| patterns.iter().map(ToString::to_string).collect());
    TensorTerms { trainable, frozen, local, fixed_bytes: 0 }
}

/// Each tensor's bytes are its length's lowest.
fn model(tensors: &[(&str, usize)]) -> Model {
    let tensor =
        |&(name, len): &(&str, usize)| (Tensor::new(name, [len], DType::F32), vec![len as u8; 4 * len]);
    Model::from_tensors(tensors.iter().map(tensor)).unwrap()
}

#[test]
fn local_comes_before_frozen_and_frozen_before_trainable() {
    let terms = terms(&["*lora*"], &["0.*"], &["*.bn"]);
    for (name, kind) in [
        ("1.lora_A", TensorKind::Averaged),
        ("0.lora_A", TensorKind::Frozen),
        ("1.base", TensorKind::Frozen),
        ("0.bn", TensorKind::Local),
    ] {
        assert_eq!(terms.kind_of(&Tensor::new(name, [1], DType::F32)), kind, "{name}");
    }
}

#[test]
fn a_step_and_its_compact_form_leave_the_start_of_the_file_alone() {
    let (mut terms, given) =
        (terms(&[], &["b"], &["d"]), model(&[("a", 20_000), ("b", 50), ("c", 3), ("d", 4)]));
    let first = terms.arrange(given.clone());
    assert!(first.tensors().eq(given.tensors()));
    let fixed = terms.fixed_bytes as usize;
    assert_eq!(first.bytes().len() - fixed, 4 * 20_003);

    let averaged = terms.averaged(first.clone());
    let stepper =
        Stepper { optimizer: Optimizer::default(), base: &averaged, state: None, compact_steps: true };
    let next = stepper.by_mean(&Update::from_flat(averaged.layout(), &[0.5; 20_003]), 1e-3).unwrap();
    let (next, step) = (next.model, next.compact_step.unwrap());
    assert!(next[..fixed] == first.bytes()[..fixed] && next[fixed..] != first.bytes()[fixed..]);
    assert!(averaged.after_compact_step(&step).unwrap() == next);
}

#[test]
fn a_file_whose_tensors_are_all_averaged_stays_as_it_is() {
    let (mut terms, given) = (terms(&["*"], &[], &[]), model(&[("a", 2), ("b", 1)]));
    assert_eq!((terms.arrange(given.clone()).bytes(), terms.fixed_bytes), (given.bytes(), 0));
}

#[test]
fn the_change_to_local_tensors_is_taken_out_of_the_update() {
    let terms = terms(&[], &["b"], &["a", "d"]);
    let unfrozen = terms.unfrozen(model(&[("a", 2), ("b", 9), ("c", 2), ("d", 1), ("e", 1)]).into());
    let mut update = Update::from_flat(unfrozen.layout(), &[1.0, 2.0, 3.0, 4.0, 5.0, 6.0]);
    assert_eq!(terms.take_local(unfrozen.layout(), &mut update).to_flat(), [1.0, 2.0, 5.0]);
    assert_eq!(update.to_flat(), [3.0, 4.0, 6.0]);
    assert!(unfrozen.left_out().iter().map(|(name, _)| name).eq(["b"]));
}
