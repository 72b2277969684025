//! Starts a study. Its first model goes to the disk and on to another replica as it arrives, and is checked on the disk.

use std::fmt::Display;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use wardround_identity::codec;
use wardround_ledger::Command;
use wardround_net::blocking;
use wardround_protocol::{Act, Charter, Refusal, check_file_sizes, check_model_size};

use super::call::Call;
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use super::operator::MAX_OPERATION_BYTES;
use super::{cluster, same_model};
use crate::peers::chunk_transfer::Pieces;
use crate::peers::gossip::Gossip;
use crate::store::copies::first_for_a_majority;
use crate::store::files::{Files, HeadStart, NewFile, Unusable};

pub async fn start(
    State(gossip): State<Arc<Gossip>>,
    State(files): State<Files>,
    heartbeats: Heartbeats,
    call: Call,
    body: Body,
) -> Reply<Vec<u8>> {
    let by = call.acting_operator_or_lead().await?;
    let ((charter, settings, bytes), pieces) =
        heartbeats.during(call.read_new_study(body, MAX_OPERATION_BYTES)).await?;
    let model =
        heartbeats.during(take_first_model(&call, &gossip, &files, &charter.body, bytes, pieces)).await;
    let (_, authorship) =
        call.order(Act::StartStudy { charter: charter.body.digest(), settings: settings.clone() }).await?;
    call.insist_on(charter.body.may_be_given_by(&by), Refusal::Forbidden).await?;
    let (model, head_start) = model?;
    let (tensors, mut file) = (charter.body.tensors.clone(), model.as_model());
    let check = move || {
        let header = file.header().map_err(unusable)?;
        tensors.check_types(header.layout()).map_err(|error| unusable(error.into()))?;
        tensors.check_ties(header.layout()).map_err(|error| unusable(error.into()))?;
        check_file_sizes(bytes, &tensors.averaged_layout(header.layout())).map_err(bad_first_model)?;
        tensors.stepped_header(header).check_finite(&file).map_err(unusable)
    };
    heartbeats.during(blocking(check)).await?;
    call.log.barrier().await?;
    // The nodes would keep the model of a study that never starts until they are restarted.
    let checked =
        call.log.ledger().check_new_study(&charter, &settings, &call.access.kit.root, call.log.now());
    checked.map_err(|rejection| Failure::Rejected(rejection.to_string()))?;
    let is_new = call.log.ledger().studies().named(&charter.body.name).is_none();
    if is_new {
        check_further_run(&call, &charter.body)?;
        heartbeats.during(same_model::check_first(&call, &files, &charter.body, model.as_model())).await?;
    }
    heartbeats.during(head_start.end()).await;
    let (label, content) = heartbeats.during(model.keep(charter.body.digest(), 1)).await?;
    let storing_nodes =
        heartbeats.during(cluster::keep_model(&call, &gossip, &files, label, content)).await?;
    call.propose_with(authorship, Command::StartStudy { by, charter, settings, bytes, storing_nodes })
        .await?;
    Ok(codec::encode(&()))
}

/// A series that an earlier release signed may fail a check that signing now makes. Only one of its runs can then start.
fn check_further_run(call: &Call, charter: &Charter) -> Reply<()> {
    let is_sibling = |other: &Charter| {
        other.signed_at == charter.signed_at
            && other.series.as_ref().map(|it| &it.name) == charter.series.as_ref().map(|it| &it.name)
    };
    match charter.check_runs_count_the_same_sites() {
        Err(why) if call.log.ledger().studies().iter().any(|study| is_sibling(&study.charter.body)) => {
            Err(Failure::Rejected(why.to_string()))
        }
        _ => Ok(()),
    }
}

/// Writes the model to a file that is erased unless it is kept.
async fn take_first_model(
    call: &Call,
    gossip: &Arc<Gossip>,
    files: &Files,
    charter: &Charter,
    len: u64,
    pieces: Pieces,
) -> Reply<(NewFile, HeadStart)> {
    let trouble = match check_model_size(len) {
        Ok(()) if files.has_room_for(len).await => {
            let file = files.new_file_like_newest(len).await?;
            let head_start =
                HeadStart::begin(gossip, first_for_a_majority(&call.log, gossip), charter.first_model, &file);
            return match file.fill_from(charter.first_model, pieces).await {
                Ok(()) => Ok((file, head_start)),
                Err(error) => Err(call.failure_to_store(error, bad_first_model).await),
            };
        }
        Ok(()) => {
            Failure::unavailable("its disk has no room for the first model; free some space or grow it")
        }
        Err(too_large) => bad_first_model(too_large),
    };
    Err(call.fail_after(pieces, trouble).await)
}

fn unusable(error: Unusable) -> Failure {
    match error {
        Unusable::Model(error) => bad_first_model(error),
        Unusable::Unreadable(error) => Failure::unavailable(error),
    }
}

fn bad_first_model(error: impl Display) -> Failure {
    Failure::Rejected(format!("the first model is not the one that was signed, or cannot be used: {error}"))
}
