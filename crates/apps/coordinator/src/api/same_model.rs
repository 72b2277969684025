//! Rejects an operator's request that would have two studies train on the same values, even in different files.
//!
//! All versions of a study have the same header. So a model's values are written into a copy of another study's newest
//! file, and the hash of that copy is the one that the other study would know the model by.

use bytes::Bytes;
use wardround_identity::{Digest, Name};
use wardround_ledger::Rejection;
use wardround_model::Model;
use wardround_net::blocking;
use wardround_protocol::{Charter, Steering};

use super::call::Call;
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use crate::files::Files;

/// Checks an act that would have a study go on from a model which it has not trained on.
pub async fn check_act(
    call: &Call,
    heartbeats: &Heartbeats,
    files: &Files,
    study: &Name,
    act: &Steering,
) -> Reply<()> {
    if !matches!(act, Steering::Amend(_) | Steering::Restore(_)) {
        return Ok(());
    }
    call.log.barrier().await?;
    let study = call
        .log
        .ledger()
        .studies()
        .named(study)
        .map(|it| (it.charter.body.clone(), it.model_taken_up_by(act)));
    match study {
        Some((charter, Some(hash))) if !others(call, &charter).is_empty() => {
            heartbeats.during(async { check(call, files, &charter, load(files, hash).await?).await }).await
        }
        _ => Ok(()),
    }
}

/// Checks that the study of this charter may train on this model file.
pub async fn check(call: &Call, files: &Files, charter: &Charter, model: Bytes) -> Reply<()> {
    for (other, newest) in others(call, charter) {
        let (theirs, ours) = (load(files, newest).await?, model.clone());
        let their_hash = move || {
            let file = Model::parse(theirs).ok()?.file_with_values_of(&Model::parse(ours).ok()?)?;
            Some(Digest::of_large(&file))
        };
        if let Some(hash) = blocking(their_hash).await
            && call.log.ledger().studies().named(&other).is_some_and(|study| study.trains_on(hash))
        {
            return Err(Failure::Rejected(Rejection::SameModel(other).to_string()));
        }
    }
    Ok(())
}

/// Each study that must have other models, with the hash of its newest version, which is never archived.
fn others(call: &Call, charter: &Charter) -> Vec<(Name, Digest)> {
    let ledger = call.log.ledger();
    ledger
        .studies()
        .kept_apart_from(charter)
        .map(|study| (study.name().clone(), study.newest().hash))
        .collect()
}

async fn load(files: &Files, hash: Digest) -> Reply<Bytes> {
    let loaded = files.load_uncached(hash).await;
    loaded.map_err(|error| {
        Failure::Unavailable(format!("it cannot read the model {hash} to compare it: {error}"))
    })
}
