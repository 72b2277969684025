//! Answers the calls by which replicas share the work on a sum, and make the next version.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::debug;
use wardround_identity::codec;
use wardround_protocol::{RoundId, Stage};

use super::call::Call;
use super::failure::{Failure, Reply};
use super::peer::{promise, read};
use crate::peers::chunk_transfer::Pieces;
use crate::peers::{MAX_STEP_MESSAGE_BYTES, Made, Part, WantedSlices, framed, frames_of};
use crate::unmask::{Maker, Setback};

pub async fn check_part(State(maker): State<Arc<Maker>>, call: Call, body: Body) -> Reply<Body> {
    let part: Part = request(&call, body).await?;
    Ok(answer(&call, async move {
        let checking = async { maker.parts.check(&maker.parts.node.sum_of(part.round).await?, &part).await };
        while_open(&maker, part.round, checking).await?
    }))
}

pub async fn slices(State(maker): State<Arc<Maker>>, call: Call, body: Body) -> Reply<Body> {
    let wanted: WantedSlices = request(&call, body).await?;
    let slices = async move { while_open(&maker, wanted.part.round, maker.parts.slices(wanted)).await };
    let frames = slices.try_flatten_stream().map_err(io::Error::other).map_ok(frames_of).try_flatten();
    Ok(body_of(&call, frames.boxed()))
}

pub async fn make_version(State(maker): State<Arc<Maker>>, call: Call, body: Body) -> Reply<Body> {
    let (order, boot_id) = (request(&call, body).await?, call.log.boot_id);
    promise(&call)?;
    Ok(answer(&call, async move { Ok(Made { boot_id, candidate: maker.make(order).await? }) }))
}

async fn request<T: Serialize + DeserializeOwned>(call: &Call, body: Body) -> Reply<T> {
    call.replica().await?;
    codec::decode(&read(body, MAX_STEP_MESSAGE_BYTES).await?).map_err(Failure::unavailable)
}

async fn while_open<T>(maker: &Maker, round: RoundId, work: impl Future<Output = T>) -> Result<T, Setback> {
    tokio::select! {
        biased;
        () = maker.parts.node.log.past(round, Stage::Unmask) => Err(Setback::Trouble("that round is over".into())),
        done = work => Ok(done),
    }
}

fn answer<T: Serialize>(
    call: &Call,
    work: impl Future<Output = Result<T, Setback>> + Send + 'static,
) -> Body {
    let frame = work.map(|done| Ok(codec::encode(&done.map_err(io::Error::other)?).into()));
    body_of(call, frame.into_stream().boxed())
}

/// A failure breaks the answer off, so only this node's log can say why.
fn body_of(call: &Call, frames: Pieces) -> Body {
    let frames =
        frames.inspect_err(|error| debug!("cannot do this node's share of the next version: {error}"));
    Body::from_stream(framed(frames.boxed(), call.log.timing))
}
