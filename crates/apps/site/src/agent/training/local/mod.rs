//! Tensors that each site trains for itself and never uploads, as batch normalization's in FedBN.
//!
//! [`start`] finds those that a task begins with, and [`loss`] lets the hospital do without lost ones. This file gives them
//! to the trainer, and stores its result.

mod files;
pub(crate) mod loss;
mod start;

use std::io;

use wardround_model::{Base, Model, Optimizer, TensorKind, Update};
use wardround_net::blocking;
use wardround_protocol::Charter;
use wardround_trainer::{Failure, Task, Trained, Trainer};

pub use self::start::{EarlierFolders, Lacking, Purpose, Start};

/// Has the trainer train with this site's local tensors, stores their new values, and returns the update without them.
pub async fn train(
    trainer: &mut impl Trainer,
    task: Task,
    Start { whole, store }: Start,
    charter: &Charter,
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
    let (averaged, terms) = (task.model.layout().clone(), &charter.tensors);
    let local = whole.clone().only(|tensor| terms.kind_of(tensor) == TensorKind::Local);
    let model = terms.unfrozen(whole);
    let unfrozen = model.layout().clone();

    let names = local.layout().tensors().iter().map(|tensor| tensor.name.clone()).collect();
    let mut trained = train(Task { model, local: names, ..task }).await?;
    let change = terms.take_local(&unfrozen, &mut trained.update);
    averaged.drop_copies(&mut trained.update);
    // The site withdraws an update that is beyond the limits. That training has likely diverged, so none of it is kept.
    let may_be_counted =
        charter.privacy.is_some() || charter.limits.check(&averaged, &trained.update).is_ok();
    if let Some(store) = store.filter(|_| may_be_counted) {
        let exact = trained.local.take();
        let stored = blocking(move || store.keep(&changed(local, exact, change)?)).await;
        stored.map_err(|error| Failure::LocalTensors(error.to_string()))?;
    }
    Ok(trained)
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
    // The trainer's steps were finite, so a value is infinite only if it was so before, as in a new observer.
    Model::from_tensors(tensors).map_err(io::Error::other)
}
