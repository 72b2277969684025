//! Tensors that each site trains for itself and never uploads, as batch normalization's in FedBN.
//!
//! `local-N.safetensors` in the state folder holds those that go with version N: the result of training on version
//! N - 1. A task gets the newest that is not ahead of its own version, or else the first model's values. So a round
//! that is repeated starts from the same tensors as the one that was aborted.

use std::io;

use wardround_disk::Disk;
use wardround_model::{Model, Optimizer, TensorKind};
use wardround_net::blocking;
use wardround_protocol::Charter;
use wardround_trainer::{Failure, Task, Trained, Trainer};

/// Has the trainer train with this site's local tensors, stores their new values, and returns the update without them.
///
/// `whole` is the version with all its tensors.
pub async fn train(
    trainer: &mut impl Trainer,
    task: Task,
    whole: Model,
    charter: &Charter,
    disk: &Disk,
) -> Result<Trained, Failure> {
    if charter.tensors.local.is_empty() {
        return trainer.train(task).await;
    }
    let (version, averaged) = (task.version, task.model.layout().clone());
    let (state, terms) = (disk.clone(), charter.tensors.clone());
    let (model, used) = blocking(move || load(&state, whole, version)).await.map_err(failure)?;
    let local = model.clone().only(|tensor| terms.kind_of(tensor) == TensorKind::Local);
    let model = terms.unfrozen(model);
    let unfrozen = model.layout().clone();

    let mut trained = trainer.train(Task { model, ..task }).await?;
    let change = terms.take_local(&unfrozen, &mut trained.update);
    // The site withdraws an update that is beyond the limits. That training has likely diverged, so none of it is kept.
    if charter.privacy.is_some() || charter.limits.check(&averaged, &trained.update).is_ok() {
        let state = disk.clone();
        let next = version.saturating_add(1);
        blocking(move || store(&state, &local, &change, next, used)).await.map_err(failure)?;
    }
    Ok(trained)
}

/// The model with this site's local tensors for `version`, and the number of the file that they came from.
fn load(disk: &Disk, whole: Model, version: u64) -> io::Result<(Model, Option<u64>)> {
    let Some(number) = stored(disk)?.filter(|&number| number <= version).max() else {
        return Ok((whole, None));
    };
    let local = Model::parse(disk.read(&file_name(number))?).ok();
    let model = local.and_then(|local| whole.with_tensors_of(&local)).ok_or_else(|| {
        let path = disk.path().join(file_name(number));
        io::Error::other(format!("{} is damaged; delete it to go back to earlier values", path.display()))
    })?;
    Ok((model, Some(number)))
}

/// Writes the file for version `next`, and removes all others but the one that a repeated round would need.
fn store(disk: &Disk, old: &Model, change: &[f32], next: u64, used: Option<u64>) -> io::Result<()> {
    let old = Model::from_tensors(old.tensors().map(|(tensor, bytes)| (tensor.clone(), bytes)));
    let new = Optimizer::default().step(&old.map_err(io::Error::other)?, None, change);
    disk.write_atomically(&file_name(next), &new.map_err(io::Error::other)?.model)?;
    let mut stale = stored(disk)?.filter(|&number| number != next && Some(number) != used);
    stale.try_for_each(|number| disk.remove(&file_name(number)))
}

fn stored(disk: &Disk) -> io::Result<impl Iterator<Item = u64>> {
    let number = |name: String| name.strip_prefix("local-")?.strip_suffix(".safetensors")?.parse().ok();
    Ok(disk.list()?.into_iter().filter_map(number))
}

fn file_name(number: u64) -> String {
    format!("local-{number}.safetensors")
}

fn failure(error: io::Error) -> Failure {
    Failure::LocalTensors(error.to_string())
}
