//! Open bugs of the server's step. `journal/bug-NAME.md` has the cause of each.

mod round;

use rand::prelude::*;
use round::{Study, WEIGHTS};
use wardround_model::{DType, Model, Optimizer, Tensor, Update};

fn floats(name: &str, value: f32) -> (Tensor, Vec<u8>) {
    (Tensor::new(name, [1], DType::F32), value.to_le_bytes().to_vec())
}

fn values(model: &Model) -> Vec<f64> {
    model.tensors().flat_map(|(tensor, bytes)| tensor.dtype.values(bytes)).collect()
}

#[test]
#[should_panic(expected = "known issue: format-noise")]
fn a_step_in_bfloat16_is_within_the_precision_of_the_mean_of_exact_updates() {
    const LEN: usize = 1000;
    // A file in bfloat16 would round the noise in this mean away.
    let ones = (Tensor::new("w", [LEN], DType::F32), 1f32.to_le_bytes().repeat(LEN));
    let mut study = Study::new(Model::from_tensors([ones]).unwrap(), Optimizer::default(), 1.0);
    // bfloat16 holds each site's new values exactly, and their mean too.
    let mut rng = SmallRng::seed_from_u64(1);
    let steps = Vec::from_iter((0..LEN).map(|_| rng.random_range(1..30) as f32 / 128.0));
    let mut updates = vec![steps.clone(); WEIGHTS.len()];
    for (site, sign) in [(0, 1.0), (1, -1.0)] {
        updates[site].iter_mut().for_each(|step| *step += sign * 0.25);
    }
    let layout = study.model.layout().clone();
    study.save(&Vec::from_iter(updates.iter().map(|it| Update::from_flat(&layout, it))));
    let errors = values(&study.model)
        .into_iter()
        .zip(&steps)
        .map(|(new, &step)| (new - 1.0 - f64::from(step)).powi(2));
    let error = (errors.sum::<f64>() / steps.iter().map(|&it| f64::from(it * it)).sum::<f64>()).sqrt();
    assert!(error <= study.precision, "known issue: format-noise: the step is off by {error:.1e}");
}

#[test]
#[should_panic(expected = "known issue: variance-floor")]
fn a_mean_that_takes_a_variance_below_zero_is_saved_or_refused() {
    let model = Model::from_tensors([floats("bn.running_var", 1.0)]).unwrap();
    if let Ok(next) = Optimizer::default().step(&model, None, &[-1.5]) {
        let saved = values(&Model::parse(next.model).unwrap());
        assert!(saved == [-0.5], "known issue: variance-floor: {saved:?} is saved for a mean of -0.5");
    }
}
