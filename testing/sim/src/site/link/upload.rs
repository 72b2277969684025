//! An upload on its way. It is a task of its own, because bytes that a silent or slow network has swallowed are out
//! of the agent's hands: they stay on the wire when the agent gives up.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;
use wardround_client::Error;
use wardround_identity::Signed;
use wardround_protocol::{Offer, Refusal, Upload, UploadQuery};
use wardround_site::{Link, UploadPieces};

use super::Watched;
use crate::control::Point;
use crate::record::{Reply, Request, now_us};
use crate::site::actor::Actor;
use crate::site::shape::Shape;

type Answer = Result<Offer, Error>;

/// Passes the agent's pieces on, and stops at the points inside an upload.
struct Body {
    actor: Arc<Actor>,
    upload: Signed<Upload>,
    pieces: UploadPieces,
    /// What is left of the piece that was split at the middle.
    rest_of_piece: Option<Bytes>,
    middle: u64,
    shape: Shape,
    progress: Arc<Progress>,
    /// The whole may be wanted again.
    is_kept: bool,
    began_expired: bool,
}

#[derive(Default)]
struct Progress {
    offset: AtomicU64,
    last_byte_us: AtomicU64,
    first_words: OnceLock<Vec<u32>>,
}

pub async fn send(link: &Watched, query: UploadQuery, pieces: UploadPieces) -> Answer {
    link.actor.audible().await;
    let offered = link.actor.state.borrow().offered.get(&query.round).cloned();
    let upload = offered.ok_or_else(|| Error::Rejected("an upload must be offered first".into()))?;
    if link.actor.state.borrow().withholds_upload() {
        return withhold(&link.actor, &upload, query.offset, pieces).await;
    }
    let (answer, answered) = oneshot::channel();
    link.actor.host.uploads.spawn(carry(link.clone(), upload, query, pieces, answer));
    answered.await.unwrap_or_else(|_| Err(Error::Unavailable("the upload was lost".into())))
}

/// Takes the body off the agent, as a node would.
async fn withhold(
    actor: &Actor,
    upload: &Signed<Upload>,
    mut offset: u64,
    mut pieces: UploadPieces,
) -> Answer {
    while let Ok(Some(piece)) = pieces.try_next().await {
        let length = piece.len() as u64;
        actor.state.send_modify(|state| state.collect(upload, offset, piece));
        offset += length;
    }
    let state = actor.state.borrow();
    match state.masked_in(upload.body.round) {
        // Any verdict will do, so that the agent sends no more.
        Some(_) => Err(Error::Refused { reason: Refusal::Withdrawn, seq: None }),
        None => Ok(Offer::SendFrom(state.collected_bytes(&upload.body))),
    }
}

async fn carry(
    link: Watched,
    upload: Signed<Upload>,
    query: UploadQuery,
    pieces: UploadPieces,
    mut answer: oneshot::Sender<Answer>,
) {
    let (actor, round) = (&link.actor, query.round);
    let is_caught = || actor.state.borrow().caught == Some(round);
    let abandoned = async {
        answer.closed().await;
        actor.until(|state| !state.silent && state.caught != Some(round)).await;
    };
    let Some(result) = put(&link, &upload, query, pieces, abandoned).await else { return };
    let is_accepted = matches!(result, Ok(Offer::Accepted(_)));
    if let Ok(offer) = &result {
        actor.note_answer(round, offer).await;
    }
    if is_caught() {
        actor.until(|state| !state.delayed.contains(&round)).await;
        // The node may have hung up long ago. The upload must still turn up late, and get its verdict.
        if !is_accepted {
            let _ = link.offer_now(&upload).await;
        }
        actor.state.send_modify(|state| _ = state.caught.take_if(|caught| *caught == round));
    }
    let _ = answer.send(result);
}

async fn put(
    link: &Watched,
    upload: &Signed<Upload>,
    query: UploadQuery,
    pieces: UploadPieces,
    abandoned: impl Future<Output = ()>,
) -> Option<Answer> {
    let request = Request::Upload { upload: upload.body.clone(), offset: query.offset };
    let mut exchange = link.actor.begin(link.node.id(), request);
    let body = Body::new(link.actor.clone(), upload.clone(), query.offset, pieces);
    let progress = body.progress.clone();
    let body = stream::unfold(body, |mut body| async { Some((body.next().await?, body)) });
    let result = tokio::select! {
        biased;
        () = abandoned => None,
        result = link.actor.aloud(Link::upload(&link.node, query, body.boxed())) => Some(result),
    };
    exchange.exchange.up_bytes = progress.offset.load(Relaxed) - query.offset;
    let handed_over_us = Some(progress.last_byte_us.load(Relaxed)).filter(|at| *at > 0);
    let backlog_us = link.actor.state.borrow().backlog_us.load(Relaxed);
    exchange.exchange.last_byte_us = handed_over_us.map(|at| at.max(backlog_us));
    exchange.exchange.first_words = progress.first_words.get().cloned().unwrap_or_default();
    Some(exchange.end_with(result?, Reply::of_offer))
}

impl Body {
    fn new(actor: Arc<Actor>, upload: Signed<Upload>, offset: u64, pieces: UploadPieces) -> Self {
        // A site that has rebooted may not have heard its place again.
        let shape = actor.state.borrow().shapes.get(&upload.body.round).cloned().unwrap_or_default();
        let middle = (shape.body_bytes as f64 * actor.state.borrow().part.mid_upload) as u64;
        let progress = Arc::new(Progress { offset: offset.into(), ..Progress::default() });
        let (is_kept, began_expired) = (actor.keeps_uploads(), actor.state.borrow().has_expired());
        Self { actor, upload, pieces, rest_of_piece: None, middle, shape, progress, is_kept, began_expired }
    }

    async fn next(&mut self) -> Option<io::Result<Bytes>> {
        let (round, offset) = (self.upload.body.round, self.progress.offset.load(Relaxed));
        if offset == self.middle {
            self.actor.reach(round, Point::MidUpload).await;
        }
        if offset < self.shape.body_bytes {
            self.until_free().await;
        }
        // This connection was made with the certificate that the scenario has since swapped for an expired one.
        if !self.began_expired && self.actor.state.borrow().has_expired() {
            return Some(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let mut piece = match self.rest_of_piece.take() {
            Some(rest) => rest,
            None => match self.pieces.next().await? {
                Ok(piece) => piece,
                broken => return Some(broken),
            },
        };
        if offset == 0 {
            self.progress.first_words.get_or_init(|| self.shape.first_words(&piece));
        }
        if (offset + 1..offset + piece.len() as u64).contains(&self.middle) {
            self.rest_of_piece = Some(piece.split_off((self.middle - offset) as usize));
        }
        let end = offset + piece.len() as u64;
        if self.is_kept {
            self.actor.state.send_modify(|state| state.collect(&self.upload, offset, piece.clone()));
        }
        if end == self.shape.body_bytes {
            self.actor.reach(round, Point::BeforeLastByte).await;
            self.until_free().await;
            self.progress.last_byte_us.store(now_us(), Relaxed);
        }
        self.progress.offset.store(end, Relaxed);
        Some(Ok(piece))
    }

    async fn until_free(&mut self) {
        let (actor, round) = (&self.actor, self.upload.body.round);
        if actor.state.borrow().delayed.contains(&round) {
            actor.state.send_modify(|state| state.caught = Some(round));
        }
        actor.until(|state| !state.silent && !state.delayed.contains(&round)).await;
    }
}
