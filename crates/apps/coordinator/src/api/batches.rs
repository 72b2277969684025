//! Answers other replicas' calls about uploads and batches.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use wardround_identity::codec;
use wardround_net::{Pace, read_body};

use super::call::Call;
use super::failure::{Failure, Reply};
use crate::intake::Intake;
use crate::peers::{WantedBytes, WantedSum};
use crate::pieces::place_of;

/// A request for a sum names at most one batch for each site.
const MAX_QUESTION_BYTES: usize = 4 << 20;
/// Peers ask for a long range in pieces that are shorter than this.
const MAX_ANSWER_BYTES: usize = 32 << 20;

pub async fn read(State(intake): State<Arc<Intake>>, call: Call) -> Reply<Bytes> {
    call.replica().await?;
    let WantedBytes { id, start, end } = call.query().await?;
    intake.read_batch(id, start..end).await.ok_or(Failure::Missing)
}

pub async fn add_up(State(intake): State<Arc<Intake>>, call: Call, body: Body) -> Reply<Vec<u8>> {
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
    Ok(codec::encode(&intake.partial_sum(&format, &wanted).await.ok_or(Failure::Missing)?))
}
