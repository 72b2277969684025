//! Takes and serves the archives of signed code. A node only checks their hashes, and never unpacks one.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use wardround_identity::{Digest, Membership, Role, Signed, codec};
use wardround_ledger::{Command, Ledger};
use wardround_protocol::code::MAX_CODE_BYTES;
use wardround_protocol::{Charter, CodeQuery, Refusal, Settings};

use super::call::Call;
use super::cluster::keep_model;
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use super::operator::MAX_OPERATION_BYTES;
use crate::peers::FileLabel;
use crate::peers::gossip::Gossip;
use crate::store::files::Files;

/// Puts a charter's code on a majority of the replicas. That must come before the charter starts or revises a study.
pub async fn keep(
    State(gossip): State<Arc<Gossip>>,
    State(files): State<Files>,
    heartbeats: Heartbeats,
    call: Call,
    body: Body,
) -> Reply<Vec<u8>> {
    let by = call.acting_operator_or_lead().await?;
    let ((charter, settings, bytes), pieces) =
        heartbeats.during(call.read_new_study(body, MAX_OPERATION_BYTES)).await?;
    let code = match heartbeats.during(code_to_keep(&call, &by, &files, &charter, &settings, bytes)).await {
        Ok(code) => code,
        Err(failure) => return Err(heartbeats.during(call.fail_after(pieces, failure)).await),
    };
    let not_signed = |error| Failure::Rejected(format!("the code is not the one that was signed: {error}"));
    let file = match heartbeats.during(files.create_from(code, bytes, pieces)).await {
        Ok(file) => file,
        Err(error) => return Err(call.failure_to_store(error, not_signed).await),
    };
    // The log keeps code for good, so the promise need not end.
    let label = FileLabel::of_version(code, charter.body.digest(), u64::MAX);
    files.promise(label);
    let content = heartbeats.during(file.finish()).await?;
    let storing_nodes = heartbeats.during(keep_model(&call, &gossip, &files, label, content)).await?;
    call.propose(Command::KeepCode { code, storing_nodes, lead: charter.body.lead().cloned() }).await?;
    Ok(codec::encode(&()))
}

pub async fn send(
    State(files): State<Files>,
    heartbeats: Heartbeats,
    call: Call,
) -> Reply<impl IntoResponse> {
    let member = call.member(|_| true).await?;
    let CodeQuery { digest } = call.query().await?;
    call.log.barrier().await?;
    call.confirm_standing().await?;
    if !may_read(&call.log.ledger(), &member, digest) {
        return Err(Failure::Rejected("no study that this kit belongs to has that code".into()));
    }
    let pieces = heartbeats.during(files.stream(digest, 0)).await.map_err(|error| {
        Failure::unavailable(format_args!(
            "no node gives that code ({error}). If this lasts, the operator must put the file {digest} from a backup into \
             one node's folder `models`, and restart that node"
        ))
    })?;
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(pieces)))
}

/// The digest of the code, unless its study could never start. The nodes would then keep it in vain.
async fn code_to_keep(
    call: &Call,
    by: &Membership,
    files: &Files,
    charter: &Signed<Charter>,
    settings: &Settings,
    bytes: u64,
) -> Reply<Digest> {
    call.insist_on(charter.body.may_be_given_by(by), Refusal::Forbidden).await?;
    call.log.barrier().await?;
    let (root, now) = (&call.access.kit.root, call.log.now());
    let checked = match charter.body.revision {
        Some(_) => call.log.ledger().check_signed_revision(charter, root, now),
        None => call.log.ledger().check_new_study(charter, settings, root, now),
    };
    checked.map_err(|rejection| Failure::Rejected(rejection.to_string()))?;
    let code = charter.body.code().filter(|_| bytes <= MAX_CODE_BYTES as u64);
    let code = code.ok_or_else(|| Failure::Rejected("the charter names no code of that length".into()))?;
    if !files.has_room_for(bytes).await {
        return Err(Failure::unavailable("its disk has no room for the code; free some space or grow it"));
    }
    Ok(code)
}

/// An operator's backup also needs the code of a revision that another has replaced.
fn may_read(ledger: &Ledger, member: &Membership, code: Digest) -> bool {
    member.role == Role::Operator && ledger.studies().code().contains(&code)
        || ledger.studies().of_member(member).any(|study| study.has_named_code(code))
}
