//! Tensors that each site trains for itself and never uploads, as batch normalization's in FedBN.
//!
//! `local-N.safetensors` in the state folder holds those that go with version N: the result of training on version
//! N - 1. A task gets the newest that is not ahead of its own version, or else the first model's values. So a round
//! that is repeated starts from the same tensors as the one that was aborted. Files from training that the study has
//! undone are passed over.

use std::io;

use wardround_disk::Disk;
use wardround_model::{Base, Model, Optimizer, TensorKind, Update};
use wardround_net::blocking;
use wardround_protocol::{Charter, Return};
use wardround_trainer::{Failure, Task, Trained, Trainer};

/// Has the trainer train with this site's local tensors, stores their new values, and returns the update without them.
///
/// `whole` is the version with all its tensors.
pub async fn train(
    trainer: &mut impl Trainer,
    task: Task,
    whole: Base,
    charter: &Charter,
    returns: Vec<Return>,
    disk: &Disk,
) -> Result<Trained, Failure> {
    if charter.tensors.local.is_empty() {
        return trainer.train(task).await;
    }
    let (version, is_scoring, averaged) = (task.version, task.is_scoring, task.model.layout().clone());
    let (state, terms) = (disk.clone(), charter.tensors.clone());
    let (model, used) = blocking(move || load(&state, whole, version, &returns)).await.map_err(failure)?;
    let local = model.clone().only(|tensor| terms.kind_of(tensor) == TensorKind::Local);
    let model = terms.unfrozen(model);
    let unfrozen = model.layout().clone();

    let names = local.layout().tensors().iter().map(|tensor| tensor.name.clone()).collect();
    let mut trained = trainer.train(Task { model, local: names, ..task }).await?;
    let change = terms.take_local(&unfrozen, &mut trained.update);
    if is_scoring {
        return Ok(trained);
    }
    // The site withdraws an update that is beyond the limits. That training has likely diverged, so none of it is kept.
    if charter.privacy.is_some() || charter.limits.check(&averaged, &trained.update).is_ok() {
        let (state, exact) = (disk.clone(), trained.local.take());
        let next = version.saturating_add(1);
        blocking(move || store(&state, &changed(&local, exact, &change)?, next, used))
            .await
            .map_err(failure)?;
    }
    Ok(trained)
}

/// The model with this site's local tensors for `version`, and the number of the file that they came from.
fn load(disk: &Disk, whole: Base, version: u64, returns: &[Return]) -> io::Result<(Base, Option<u64>)> {
    let Some(number) = stored(disk)?.filter(|&number| descends_from(version, number, returns)).max() else {
        return Ok((whole, None));
    };
    let local = Model::parse(disk.read(&file_name(number))?).ok();
    let model = local.and_then(|local| whole.with_tensors_of(&local)).ok_or_else(|| {
        let path = disk.path().join(file_name(number));
        io::Error::other(format!("{} is damaged; delete it to go back to earlier values", path.display()))
    })?;
    Ok((model, Some(number)))
}

/// Whether `version` is, or was trained from, the version that the file with this `number` was made for.
fn descends_from(mut version: u64, number: u64, returns: &[Return]) -> bool {
    for back in returns.iter().rev() {
        if (number..=version).contains(&back.version) {
            version = back.from_version;
        }
    }
    number <= version
}

/// The file of the local tensors after training. A trainer that does not send their `exact` bytes has sent their `change`.
fn changed(old: &Base, exact: Option<Vec<u8>>, change: &Update) -> io::Result<Vec<u8>> {
    let old = old.load().map_err(io::Error::other)?;
    let mut rest = exact.as_deref();
    let tensors = old.tensors().map(|(tensor, old)| {
        (tensor.clone(), rest.as_mut().and_then(|rest| rest.split_off(..old.len())).unwrap_or(old))
    });
    let model = Model::from_tensors(tensors).map_err(io::Error::other)?;
    if exact.is_some() {
        model.check_finite().map_err(io::Error::other)?;
        return Ok(model.bytes().to_vec());
    }
    Ok(Optimizer::default().step_by(&model, None, change).map_err(io::Error::other)?.model)
}

/// Writes the file for version `next`, and removes all others but the one that a repeated round would need.
fn store(disk: &Disk, file: &[u8], next: u64, used: Option<u64>) -> io::Result<()> {
    disk.write_atomically(&file_name(next), file)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_descends_from_no_training_that_a_return_has_undone() {
        let returns =
            [(4, 1), (7, 5), (9, 3)].map(|(version, from_version)| Return { version, from_version });
        let ancestors = |version| Vec::from_iter((1..12).filter(|&it| descends_from(version, it, &returns)));
        assert_eq!(ancestors(3), [1, 2, 3]);
        assert_eq!(ancestors(4), [1]);
        assert_eq!(ancestors(6), [1, 5, 6]);
        assert_eq!(ancestors(8), [1, 5, 8]);
        assert_eq!(ancestors(10), [1, 2, 3, 10]);
    }
}
