//! Answers other replicas' calls about uploads and batches.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use wardround_chunks::Error;
use wardround_identity::codec;
use wardround_ledger::BootId;
use wardround_net::{Pace, read_body};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::RoundId;

use super::call::Call;
use super::download::respond;
use super::failure::{Failure, Reply};
use super::peer::{discard, promise};
use crate::intake::Intake;
use crate::peers::chunk_transfer::{Reader, pieces_from_a_replica};
use crate::peers::{Copied, CopyLabel, WantedBytes, WantedChunks, WantedSum};
use crate::resources::pieces::place_of;
use crate::store::batches::transfer;

/// A request for a sum names at most one batch for each site.
const MAX_QUESTION_BYTES: usize = 4 << 20;
/// Peers ask for a long range in pieces that are shorter than this.
const MAX_ANSWER_BYTES: usize = 32 << 20;

pub async fn read(State(intake): State<Arc<Intake>>, call: Call) -> Reply<Bytes> {
    call.replica().await?;
    let WantedBytes { id, start, end } = call.query().await?;
    if end.saturating_sub(start) > MAX_ANSWER_BYTES {
        return Err(Failure::Missing);
    }
    intake.read_batch(id, start..end).await.ok_or(Failure::Missing)
}

pub async fn add_up(State(intake): State<Arc<Intake>>, call: Call, body: Body) -> Reply<Response> {
    call.replica().await?;
    let body = read_body(body, MAX_QUESTION_BYTES, Pace::default()).await.map_err(Failure::unavailable)?;
    let wanted: WantedSum = codec::decode(&body).map_err(Failure::unavailable)?;
    let (format, rows) = (intake.formats.of_round(wanted.round).await?, wanted.rows.clone());
    if rows.start > rows.end
        || rows.end > format.rows().end
        || place_of(&format, 0, rows).len() > MAX_ANSWER_BYTES
    {
        return Err(Failure::Missing);
    }
    let sum = intake.partial_sum(&format, &wanted).await.ok_or(Failure::Missing)?;
    let pieces = [sum.words, codec::encode(&sum.batches).into()];
    Ok(respond(
        (pieces[0].len() + pieces[1].len()) as u64,
        Body::from_stream(stream::iter(pieces.map(io::Result::Ok))),
    ))
}

pub async fn send_copy(State(intake): State<Arc<Intake>>, call: Call) -> Reply<Body> {
    call.replica().await?;
    let WantedChunks { key, first } = call.query().await?;
    let blob = match intake.store.batch(&key) {
        Some(batch) => batch,
        None => {
            // A power cut may have torn the end of an unfinished upload. Its start is still good.
            let unfinished = intake.store.loose(key).ok_or(Failure::Missing)?;
            unfinished.take_over().await.map_err(Failure::unavailable)?;
            unfinished
        }
    };
    // A node that went on listing a damaged batch would be asked for it again and again.
    Ok(Body::from_stream(
        transfer::answer(&blob, first).inspect_err(move |_| intake.store.drop_damaged(&blob)),
    ))
}

pub async fn keep_copy(State(intake): State<Arc<Intake>>, call: Call, body: Body) -> Reply<Vec<u8>> {
    call.replica().await?;
    promise(&call)?;
    if call.access.lifecycle.is_leaving() {
        return Err(Failure::leaving());
    }
    let (store, label): (_, CopyLabel) = (&intake.store, call.query().await?);
    let (round, key) = (RoundId { study: label.study, number: label.round }, label.key);
    let blob = match label.batch {
        _ if store.is_spoiled(key) => return Err(Failure::Missing),
        Some(id) => store.batch(&id).map_or_else(|| store.begin(round, key, label.len, false), Ok)?,
        None => {
            store.begin_if_room(round, key, label.len, label.is_for_a_batch).await?.ok_or(Failure::Missing)?
        }
    };
    blob.take_over().await.map_err(Failure::unavailable)?;
    if label.is_for_a_batch {
        blob.sync_as_it_grows();
    }
    let len = transfer::len_of(&blob, label.first..label.end.min(blob.spool.chunking().chunks()));
    let mut received = Ok(());
    if label.first > blob.spool.chunks() {
        discard(body, len).await?;
    } else {
        let mut rest = Reader::new(pieces_from_a_replica(call.body_of_length(body, len)));
        received = transfer::receive(&blob, label.first, &mut rest).await;
        // The sender hears the answer only once it has sent everything.
        rest.skip_all().await?;
    }
    // The first chunks may have come from another node, or from the site.
    let hash = label.hash.filter(|_| blob.spool.is_whole());
    if hash.is_some() && hash != blob.spool.hash_of_start(label.len as u64).ok() {
        received = Err(Error::WrongHash);
    }
    match received {
        Ok(()) => {}
        Err(Error::WrongChunk(_) | Error::WrongHash) => {
            store.discard(&blob);
            return Err(Failure::Missing);
        }
        Err(error) if label.batch.is_some() => return Err(store.failed_to_write(error).into()),
        Err(error) => return Err(Failure::unavailable(error)),
    }
    let mut copied = Copied { chunks: blob.spool.chunks(), kept_by: None };
    if let Some(id) = hash.and(label.batch) {
        let maker = BootId { node: call.peer().await?.0, nonce: label.maker_nonce };
        if !is_planted(Bug::BatchNotKept) {
            store.keep(id, blob, Some((maker, label.serial))).await?;
        }
        copied.kept_by = Some(call.log.boot_id);
    }
    Ok(codec::encode(&copied))
}
