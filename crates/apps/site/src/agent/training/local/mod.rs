//! Tensors that each site trains for itself and never uploads, as batch normalization's in FedBN.
//!
//! A task gets the newest stored ones that its version descends from, or else the first model's values. So a round that is
//! repeated starts from the same tensors as the one that was aborted, and training that the study has undone is passed over.

mod files;

use std::io;

use tracing::warn;
use wardround_disk::Disk;
use wardround_model::{Base, Model, Optimizer, TensorKind, Update};
use wardround_net::blocking;
use wardround_protocol::{Charter, KeptVersions, Return};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use self::files::Files;

/// What the coordinator has said of the study's versions.
pub struct History {
    pub returns: Vec<Return>,
    pub kept: KeptVersions,
}

/// Has the trainer train with this site's local tensors, stores their new values, and returns the update without them.
///
/// `whole` is the version with all its tensors.
pub async fn train(
    trainer: &mut impl Trainer,
    task: Task,
    whole: Base,
    charter: &Charter,
    History { returns, kept }: History,
    disk: &Disk,
) -> Result<Trained, Failure> {
    let layout = whole.layout().clone();
    let mut train = async |task: Task| {
        let given = task.model.layout().clone();
        let trained = trainer.train(task).await?;
        let change = |name: &str| trained.update.changes().get(given.position(name)?);
        let has_moved = |name: &str| change(name).is_some_and(|change| change.peak() != 0.0);
        let ties = charter.tensors.check_moved_ties(&layout, has_moved);
        ties.map(|()| trained).map_err(|split| Failure::WrongShape(split.to_string()))
    };
    if charter.tensors.local.is_empty() {
        return train(task).await;
    }
    let (version, is_scoring, averaged) = (task.version, task.is_scoring, task.model.layout().clone());
    let (files, terms) = (Files::new(disk.clone(), returns), charter.tensors.clone());
    let stored = files.clone();
    let model = blocking(move || load(&stored, whole, version)).await.map_err(failure)?;
    let local = model.clone().only(|tensor| terms.kind_of(tensor) == TensorKind::Local);
    let model = terms.unfrozen(model);
    let unfrozen = model.layout().clone();

    let names = local.layout().tensors().iter().map(|tensor| tensor.name.clone()).collect();
    let mut trained = train(Task { model, local: names, ..task }).await?;
    let change = terms.take_local(&unfrozen, &mut trained.update);
    if is_scoring || local.layout().parameters() == 0 {
        return Ok(trained);
    }
    // The site withdraws an update that is beyond the limits. That training has likely diverged, so none of it is kept.
    if charter.privacy.is_some() || charter.limits.check(&averaged, &trained.update).is_ok() {
        let exact = trained.local.take();
        let store = move || {
            let new = changed(local, exact, change)?;
            files.make_room(version, &kept)?;
            files.write(version.saturating_add(1), &new)
        };
        blocking(store).await.map_err(failure)?;
    }
    Ok(trained)
}

/// The model with this site's local tensors for `version`.
fn load(files: &Files, whole: Base, version: u64) -> io::Result<Base> {
    let numbers = files.numbers()?;
    let number = files.serving(version, &numbers);
    let has_gone_back = numbers.last() > number.as_ref();
    let are_others = number != Some(files.trained_as(version)) && files.trained_as(version) > 0;
    if are_others && (has_gone_back || number.is_none()) {
        let instead =
            number.map_or("the first model's".into(), |number| format!("those of version {number}"));
        warn!(
            version,
            "the state folder has no local tensors of this version, so training starts from {instead}"
        );
    }
    let Some(number) = number else { return Ok(whole) };
    whole.with_tensors_of(&files.read(number)?).ok_or_else(|| files.damaged(number))
}

/// The local tensors after training. A trainer that does not send their `exact` bytes has sent their `change`.
fn changed(old: Base, exact: Option<Vec<u8>>, change: Update) -> io::Result<Model> {
    let Some(exact) = exact else {
        let old = old.load().map_err(io::Error::other)?;
        let stepped = Optimizer::default().step_by(&old, None, &change).map_err(io::Error::other)?;
        return Model::parse(stepped.model).map_err(io::Error::other);
    };
    // Each of these is as large as the tensors.
    let layout = old.layout().clone();
    drop((old, change));
    let mut rest = &exact[..];
    let tensors =
        layout.tensors().iter().map(|it| (it.clone(), rest.split_off(..it.byte_len()).unwrap_or_default()));
    let model = Model::from_tensors(tensors).map_err(io::Error::other)?;
    model.check_finite().map(|()| model).map_err(io::Error::other)
}

fn failure(error: io::Error) -> Failure {
    Failure::LocalTensors(error.to_string())
}
