//! Tells a caller that its request is waiting for a transfer that still moves.
//!
//! A command leaves a node that is silent for some seconds. But a model may need far longer to reach this node, its
//! peers or the archive, and the next node would only begin again. [`HEARTBEATS_HEADER`] describes the reply.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use wardround_protocol::{HEARTBEAT, HEARTBEATS_HEADER, Timing};

/// A handler's means to keep its caller waiting.
#[derive(Clone, Default)]
pub struct Heartbeats {
    are_on: Arc<AtomicBool>,
}

/// A request whose handler is still at work.
struct Pending {
    answer: BoxFuture<'static, Response>,
    heartbeats: Heartbeats,
    interval: Duration,
}

impl Heartbeats {
    /// Sends heartbeats for as long as `transfer` takes. So that must give up by itself if it stalls.
    pub async fn during<T>(&self, transfer: impl Future<Output = T>) -> T {
        self.are_on.store(true, Ordering::Relaxed);
        let done = transfer.await;
        self.are_on.store(false, Ordering::Relaxed);
        done
    }
}

/// The layer that sends them. An answer that is ready before the first heartbeat is due goes out as it is.
pub async fn send(State(timing): State<Timing>, mut request: Request, next: Next) -> Response {
    if !request.headers().contains_key(HEARTBEATS_HEADER) {
        return next.run(request).await;
    }
    let heartbeats = Heartbeats::default();
    request.extensions_mut().insert(heartbeats.clone());
    let mut pending = Pending { answer: next.run(request).boxed(), heartbeats, interval: timing.suspicion() };
    if let Some(answer) = pending.answer_before_next_heartbeat().await {
        return answer;
    }
    let parts = stream::unfold(Some(pending), async |pending| {
        let mut pending = pending?;
        let Some(answer) = pending.answer_before_next_heartbeat().await else {
            return Some((stream::iter([Ok(Bytes::from_static(&[HEARTBEAT]))]).boxed(), Some(pending)));
        };
        let status = stream::iter([Ok(Bytes::from(answer.status().as_str().to_owned()))]);
        Some((status.chain(answer.into_body().into_data_stream()).boxed(), None))
    });
    (StatusCode::ACCEPTED, Body::from_stream(parts.flatten())).into_response()
}

impl Pending {
    async fn answer_before_next_heartbeat(&mut self) -> Option<Response> {
        loop {
            match timeout(self.interval, &mut self.answer).await {
                Ok(answer) => return Some(answer),
                Err(_) if self.heartbeats.are_on.load(Ordering::Relaxed) => return None,
                Err(_) => {}
            }
        }
    }
}

impl<S: Sync> FromRequestParts<S> for Heartbeats {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.remove().unwrap_or_default())
    }
}
