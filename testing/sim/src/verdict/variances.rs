//! The one exception to the weighted mean: an element of a running variance that the mean would make negative is saved
//! as zero, and the `saved` line counts it.

use anyhow::{Result, ensure};
use wardround_model::Model;

/// Returns `new` with the true mean in place of the `logged` zeros, for the usual check of a step. A zero that the log
/// does not admit stays, and so shows as an error. `mean` gives a tensor's true mean update by its index and length.
pub fn undo_floor(
    old: &Model,
    new: Model,
    logged: u64,
    mean: impl Fn(usize, usize) -> Vec<f64>,
) -> Result<Model> {
    let mut zeros = Vec::new();
    for (index, ((tensor, old), (_, new))) in old.tensors().zip(new.tensors()).enumerate() {
        if !["running_var", "moving_variance"].iter().any(|word| tensor.name.contains(word)) {
            continue;
        }
        let values = tensor.dtype.values(old).into_iter().zip(tensor.dtype.values(new));
        for (element, ((old, new), mean)) in values.zip(mean(index, tensor.elements())).enumerate() {
            ensure!(!(old >= 0.0 && new < 0.0), "tensor {} has become negative", tensor.name);
            if new == 0.0 {
                zeros.push(((old + mean).min(0.0), index, element));
            }
        }
    }
    let found = zeros.len() as u64;
    ensure!(
        logged <= found,
        "the log counts {logged} zeroed variances, and the model has {found} that are zero"
    );
    if logged == 0 {
        return Ok(new);
    }
    zeros.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut tensors = Vec::from_iter(new.tensors().map(|(tensor, bytes)| (tensor.clone(), bytes.to_vec())));
    for &(value, index, element) in &zeros[..logged as usize] {
        let (tensor, bytes) = &mut tensors[index];
        // A bfloat16 is the last two bytes of a float32, and a scenario has no other number format.
        let size = tensor.dtype.size();
        bytes[element * size..][..size].copy_from_slice(&(value as f32).to_le_bytes()[4 - size..]);
    }
    Ok(Model::from_tensors(tensors)?)
}

#[cfg(test)]
mod tests {
    use wardround_model::{DType, Tensor};

    use super::*;

    /// The true mean takes ones to 0.5, -1 and -2.
    fn undone(name: &str, saved: [f32; 3], logged: u64) -> Option<Vec<f64>> {
        let model = |values: [f32; 3]| {
            let bytes = values.map(f32::to_le_bytes).concat();
            Model::from_tensors([(Tensor::new(name, [3], DType::F32), bytes)]).unwrap()
        };
        let model = undo_floor(&model([1.0; 3]), model(saved), logged, |_, _| vec![-0.5, -2.0, -3.0]).ok()?;
        Some(DType::F32.values(model.tensor(name)?.1))
    }

    #[test]
    fn only_the_logged_zeros_of_a_variance_with_a_negative_mean_are_excused() {
        assert_eq!(undone("running_var", [0.5, 0.0, 0.0], 2).unwrap(), [0.5, -1.0, -2.0]);
        assert_eq!(undone("running_var", [0.5, 0.0, 0.0], 1).unwrap(), [0.5, 0.0, -2.0]);
        assert_eq!(undone("running_var", [0.5, 0.0, 0.0], 0).unwrap(), [0.5, 0.0, 0.0]);
        assert_eq!(undone("running_var", [0.0, 0.0, 0.0], 3).unwrap(), [0.0, -1.0, -2.0]);
    }

    #[test]
    fn a_negative_variance_or_an_overstated_count_is_a_violation() {
        assert_eq!(undone("running_var", [0.5, -1.0, -2.0], 0), None);
        assert_eq!(undone("running_var", [0.5, 0.0, 0.0], 3), None);
        assert_eq!(undone("weight", [0.5, 0.0, 0.0], 2), None);
    }
}
