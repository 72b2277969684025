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
use wardround_protocol::{Receipt, Refusal, Upload, UploadQuery};
use wardround_site::{Link, UploadPieces};

use super::actor::Actor;
use super::link::Watched;
use crate::control::Point;
use crate::garbage::Signing;
use crate::record::{Reply, Request, now_us};

type Answer = Result<Receipt, Error>;

/// Passes the agent's pieces on, and stops at the points inside an upload.
struct Body {
    actor: Arc<Actor>,
    round: u64,
    pieces: UploadPieces,
    /// What is left of the piece that was split at the middle.
    rest_of_piece: Option<Bytes>,
    middle: u64,
    length: u64,
    progress: Arc<Progress>,
    /// What is out so far, if the whole may be wanted again.
    kept: Option<Vec<Bytes>>,
    began_expired: bool,
}

#[derive(Default)]
struct Progress {
    offset: AtomicU64,
    last_byte_us: AtomicU64,
    first_words: OnceLock<Vec<u32>>,
}

const RECORDED_WORDS: usize = 32;

pub async fn send(link: &Watched, query: UploadQuery, pieces: UploadPieces) -> Answer {
    link.actor.audible().await;
    let offered = link.actor.state.borrow().offered.get(&query.round).cloned();
    let upload = offered.ok_or_else(|| Error::Rejected("an upload must be offered first".into()))?;
    if link.actor.state.borrow().withholds_upload() {
        let pieces = pieces.try_collect().await.unwrap_or_default();
        link.actor.state.send_modify(|state| state.newest.masked = Some(Signing { upload, pieces }));
        // Any verdict will do, so that the agent sends no more.
        return Err(Error::Refused { reason: Refusal::Withdrawn, seq: None });
    }
    let (answer, answered) = oneshot::channel();
    link.actor.host.uploads.spawn(carry(link.clone(), upload, query, pieces, answer));
    answered.await.unwrap_or_else(|_| Err(Error::Unavailable("the upload was lost".into())))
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
    let Some(result) = put(&link, &upload.body, query, pieces, abandoned).await else { return };
    if result.is_ok() {
        actor.reach(round, Point::Accepted).await;
    }
    if is_caught() {
        actor.until(|state| !state.delayed.contains(&round)).await;
        // The node may have hung up long ago. The upload must still turn up late, and get its verdict.
        if result.is_err() {
            let _ = link.offer_now(&upload).await;
        }
        actor.state.send_modify(|state| _ = state.caught.take_if(|caught| *caught == round));
    }
    let _ = answer.send(result);
}

async fn put(
    link: &Watched,
    upload: &Upload,
    query: UploadQuery,
    pieces: UploadPieces,
    abandoned: impl Future<Output = ()>,
) -> Option<Answer> {
    let request = Request::Upload { upload: upload.clone(), offset: query.offset };
    let mut exchange = link.actor.begin(link.node.id(), request);
    let body = Body::new(link.actor.clone(), query, pieces);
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
    Some(exchange.end_with(result?, Reply::of_receipt))
}

impl Body {
    fn new(actor: Arc<Actor>, query: UploadQuery, pieces: UploadPieces) -> Self {
        // A site that has rebooted may not have heard its place again.
        let length = actor.state.borrow().upload_bytes.get(&query.round).copied().unwrap_or(query.offset);
        let middle = (length as f64 * actor.state.borrow().part.mid_upload) as u64;
        let progress = Arc::new(Progress { offset: query.offset.into(), ..Progress::default() });
        let kept = (query.offset == 0 && actor.keeps_uploads()).then(Vec::new);
        let began_expired = actor.state.borrow().has_expired();
        Self {
            actor,
            round: query.round,
            pieces,
            rest_of_piece: None,
            middle,
            length,
            progress,
            kept,
            began_expired,
        }
    }

    async fn next(&mut self) -> Option<io::Result<Bytes>> {
        let offset = self.progress.offset.load(Relaxed);
        if offset == self.middle {
            self.actor.reach(self.round, Point::MidUpload).await;
        }
        if offset < self.length {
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
            let words = piece.as_chunks().0.iter().take(RECORDED_WORDS).copied().map(u32::from_le_bytes);
            self.progress.first_words.get_or_init(|| words.collect());
        }
        if (offset + 1..offset + piece.len() as u64).contains(&self.middle) {
            self.rest_of_piece = Some(piece.split_off((self.middle - offset) as usize));
        }
        let end = offset + piece.len() as u64;
        self.kept.iter_mut().for_each(|kept| kept.push(piece.clone()));
        if end == self.length {
            self.hand_over();
            self.actor.reach(self.round, Point::BeforeLastByte).await;
            self.until_free().await;
            self.progress.last_byte_us.store(now_us(), Relaxed);
        }
        self.progress.offset.store(end, Relaxed);
        Some(Ok(piece))
    }

    fn hand_over(&mut self) {
        let Some(pieces) = self.kept.take() else { return };
        self.actor.state.send_modify(|state| {
            let upload = state.offered.get(&self.round).cloned();
            state.newest.masked = upload.map(|upload| Signing { upload, pieces });
        });
    }

    async fn until_free(&mut self) {
        let (actor, round) = (&self.actor, self.round);
        if actor.state.borrow().delayed.contains(&round) {
            actor.state.send_modify(|state| state.caught = Some(round));
        }
        actor.until(|state| !state.silent && !state.delayed.contains(&round)).await;
    }
}
