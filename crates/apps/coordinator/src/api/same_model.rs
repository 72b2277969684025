//! Rejects an operator's request that would have two studies train on the same values, even in different files.
//!
//! All versions of a study have the same header. So a model's values are hashed under the header of one of another study's
//! files, and that hash is the one that the other study would know the model by. Named sums are part of a version's file
//! and cannot be guessed, so the versions of a study that has those are read as well.

use std::fmt::Display;
use std::future::ready;

use wardround_identity::{Digest, Name};
use wardround_ledger::{Command, Rejection, Versions};
use wardround_net::blocking;
use wardround_protocol::{Charter, Risk, Steering};

use super::call::Call;
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use crate::store::files::{Files, ModelFile, Unusable};

const MOST_VERSIONS_TRIED: usize = 16;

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
        Some((charter, Some(hash))) => {
            heartbeats.during(check(call, files, &charter, open(files, hash), ready(Vec::new()))).await
        }
        _ => Ok(()),
    }
}

/// Checks a new study's first model.
pub async fn check_first(call: &Call, files: &Files, charter: &Charter, model: ModelFile) -> Reply<()> {
    check(call, files, charter, ready(Ok(model.clone())), same_values(call, files, charter, &model)).await
}

/// The versions of other studies that have this model's values in another file, so that the ledger can keep their figures
/// apart too, and find the local tensors that go with it. A study whose models cannot be read is passed over, and holds up no evaluation.
async fn same_values(call: &Call, files: &Files, charter: &Charter, ours: &ModelFile) -> Vec<Digest> {
    let has_figures = |it: &Charter| it.privacy.is_none() && !it.accepts(Risk::SameModel);
    let studies = Vec::from_iter(
        (call.log.ledger().studies().iter())
            .filter(|study| {
                let other = &study.charter.body;
                let matters = has_figures(charter) && has_figures(other) || !other.tensors.local.is_empty();
                matters && !study.versions().is_erased()
            })
            .filter_map(|study| Some((study.name().clone(), *latest_kept(study.versions()).first()?))),
    );
    let mut found = Vec::new();
    for (other, newest) in studies {
        // A first model has no totals, so no hash can show that it has the weights of a version with named sums.
        let has_sums =
            call.log.ledger().studies().named(&other).is_some_and(|it| !it.charter.body.sums.is_empty());
        if has_sums && charter.trains() && is_among(files, vec![newest], ours).await.unwrap_or(false) {
            found.push(newest);
        }
        let (Ok(mut theirs), mut ours) = (files.model_file(newest).await, ours.clone()) else { continue };
        let Ok(Some(hash)) = blocking(move || hash_with_values(&mut theirs, &mut ours)).await else {
            continue;
        };
        let ledger = call.log.ledger();
        let is_a_version =
            ledger.studies().named(&other).is_some_and(|it| it.versions().iter().any(|it| it.hash == hash));
        found.extend((is_a_version && hash != charter.first_model).then_some(hash));
    }
    found
}

/// Checks that the study of this charter may train on a model, which is opened only if there is one to compare it with.
/// The ledger is told how many studies that check has seen, since another may be starting at this moment.
async fn check(
    call: &Call,
    files: &Files,
    charter: &Charter,
    model: impl Future<Output = Reply<ModelFile>>,
    same_values: impl Future<Output = Vec<Digest>>,
) -> Reply<()> {
    let take_ups = call.log.ledger().studies().take_ups();
    let others = others(call, charter);
    if !others.is_empty() {
        compare(call, files, charter.lead(), others, model.await?).await?;
    }
    let same_values = same_values.await;
    call.log.propose(Command::Compared { study: charter.digest(), take_ups, same_values }).await?;
    Ok(())
}

async fn compare(
    call: &Call,
    files: &Files,
    lead: Option<&Name>,
    others: Vec<(Name, Vec<Digest>)>,
    mut ours: ModelFile,
) -> Reply<()> {
    for (other, kept) in others {
        let is_known = call.log.ledger().studies().is_known_to(lead, &other);
        let (model, mut theirs) = open_any(files, Some(&other).filter(|_| is_known), kept).await?;
        let their_hash;
        (their_hash, ours) = blocking(move || (hash_with_values(&mut theirs, &mut ours), ours)).await;
        let Some(hash) = their_hash.map_err(|error| cannot_compare(model, error))? else { continue };
        let trains_on_it =
            call.log.ledger().studies().named(&other).is_some_and(|study| study.trains_on(hash));
        if trains_on_it || is_among(files, versions_with_sums(call, &other), &ours).await? {
            let rejection = if is_known { Rejection::SameModel(other) } else { Rejection::ModelOfAnother };
            return Err(Failure::Rejected(rejection.to_string()));
        }
    }
    Ok(())
}

fn hash_with_values(file: &mut ModelFile, values: &mut ModelFile) -> Result<Option<Digest>, Unusable> {
    Ok(file.header()?.hash_with_values_of(file, &values.header()?, values)?.map(Digest::from))
}

/// The versions that a study with named sums trains or has trained on, as far as the nodes still have them.
fn versions_with_sums(call: &Call, study: &Name) -> Vec<Digest> {
    let ledger = call.log.ledger();
    let Some(study) = ledger.studies().named(study).filter(|it| !it.charter.body.sums.is_empty()) else {
        return Vec::new();
    };
    let kept = study.versions().iter().filter(|version| study.versions().is_on_nodes(version.number));
    kept.map(|version| version.hash).filter(|&hash| study.trains_on(hash)).collect()
}

/// Whether one of these versions has the values of `ours`.
async fn is_among(files: &Files, versions: Vec<Digest>, ours: &ModelFile) -> Reply<bool> {
    for hash in versions {
        let (mut file, header) = files.model(hash).await.map_err(|error| cannot_compare(hash, error))?;
        let mut ours = ours.clone();
        let compare = move || header.has_values_of(&mut file, &ours.header()?, &mut ours);
        if blocking(compare).await.map_err(|error| cannot_compare(hash, error))? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Each study that must have other models, with the hashes of its latest versions that the nodes keep. If all were deleted,
/// only the sites can still compare values, and the ledger compares hashes.
fn others(call: &Call, charter: &Charter) -> Vec<(Name, Vec<Digest>)> {
    let ledger = call.log.ledger();
    ledger
        .studies()
        .kept_apart_from(charter)
        .filter(|study| !study.versions().is_erased())
        .map(|study| (study.name().clone(), latest_kept(study.versions())))
        .collect()
}

fn latest_kept(versions: &Versions) -> Vec<Digest> {
    let kept = versions.iter().rev().filter(|version| versions.is_on_nodes(version.number));
    kept.map(|version| version.hash).take(MOST_VERSIONS_TRIED).collect()
}

/// Any version has the study's header, so the loss of its newest holds up no other study. A lead is not told whose they are.
async fn open_any(files: &Files, study: Option<&Name>, models: Vec<Digest>) -> Reply<(Digest, ModelFile)> {
    for hash in models {
        if let Ok(file) = files.model_file(hash).await {
            return Ok((hash, file));
        }
    }
    let study = study.map_or("another study".into(), |name| format!("the study {name}"));
    Err(Failure::Unavailable(format!(
        "it cannot read the last models of {study} to compare them with this one. If they are lost for good, \
         stop that study, and delete it with `wardround study sign-delete --all`"
    )))
}

async fn open(files: &Files, hash: Digest) -> Reply<ModelFile> {
    files.model_file(hash).await.map_err(|error| cannot_compare(hash, error))
}

fn cannot_compare(hash: Digest, error: impl Display) -> Failure {
    Failure::Unavailable(format!("it cannot read the model {hash} to compare it: {error}"))
}
