//! Gets one masked update accepted. A try starts with an offer, whose answer says what is left to send. Only the first try
//! in a quick study goes without, since its bytes take less time than a round trip.
//!
//! The site proves while its words go out. If the trailer is not ready soon after them, the request ends there, and a later
//! one brings the trailer. So no connection stays silent for a proxy to cut.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};
use wardround_client::failover::{Activity, Link, Nodes, Outcome, Route, UploadPieces};
use wardround_model::Stored;
use wardround_protocol::{
    OFFER_HOLD, Offer, OfferQuery, Receipt, Refusal, SMALL_UPLOAD_BYTES, UploadQuery, WithdrawalCause,
};
use wardround_threads::{is_simulated, spawn_blocking};

use super::receipts::Receipts;
use super::stopped::Stopped;
use super::training::uplink::Stopwatch;
use crate::machine::{Input, MaskedWords, Outgoing};

pub(super) struct Uploader<L> {
    nodes: Arc<Nodes<L>>,
    receipts: Receipts,
    outgoing: Outgoing,
    /// `None` once they cannot be read.
    words: Arc<Mutex<Option<MaskedWords>>>,
    trailer: Trailer,
    /// Whether some node may have every byte, and so may have accepted them.
    all_sent: Arc<AtomicBool>,
}

/// The bytes of the round's trailer, once they are made and on disk.
pub(super) type Trailer = watch::Sender<Option<Bytes>>;

/// What one delivery carries from each try to the next.
struct Tries {
    may_skip_offer: bool,
    link_ms: u64,
    /// How many offers have been told to wait.
    waits: u32,
}

enum Ending {
    Accepted(Box<Receipt>),
    /// The upload waits at a node for those of the site's mates.
    Parked,
    Refused(Refusal),
    BytesLost,
}

/// The size of the pieces in which an upload is sent. They are small enough to show progress on a thin link.
const PIECE_BYTES: usize = 64 * 1024;
/// The words are read this many bytes at a time, while those before them are sent.
const READ_BYTES: u64 = 1 << 20;
/// After so many answers to wait, the site offers again only when it has its proof.
const MOST_WAITS_WHILE_PROVING: u32 = 3;
/// The least rate at which a node checks a whole upload, syncs it and copies it to a peer, which all precede its receipt.
const ACCEPTED_BYTES_PER_MS: u64 = 10_000;

impl<L: Link> Uploader<L> {
    pub fn new(nodes: Arc<Nodes<L>>, receipts: Receipts, mut outgoing: Outgoing, trailer: Trailer) -> Self {
        let all_sent = Arc::new(outgoing.predates_boot.into());
        if outgoing.predates_boot {
            trailer.send_replace(outgoing.trailer.clone());
        }
        let words = Arc::new(outgoing.words.take().into());
        Self { nodes, receipts, outgoing, words, trailer, all_sent }
    }

    /// Sends the upload, and keeps its receipt. Once `closed`, it sends no more bytes. It still waits a while for the
    /// receipt, because the last acceptances are what closes a round, and that news can overtake their receipts.
    pub async fn run(
        self,
        closed: CancellationToken,
        stopwatch: Stopwatch,
    ) -> Result<Option<Input>, Stopped> {
        let mut delivery = pin!(self.deliver(&closed, stopwatch));
        match closed.run_until_cancelled(&mut delivery).await {
            Some(result) => result,
            None if self.all_sent.load(Relaxed) => {
                timeout(self.nodes.timing.outage(), delivery).await.unwrap_or(Ok(None))
            }
            None => Ok(None),
        }
    }

    async fn deliver(
        &self,
        closed: &CancellationToken,
        stopwatch: Stopwatch,
    ) -> Result<Option<Input>, Stopped> {
        let upload = &self.outgoing.upload.body;
        // The deterministic simulation's uploads are tiny, and should reach its aggregators too.
        let mut route = match self.outgoing.size > SMALL_UPLOAD_BYTES as u64 || is_simulated() {
            true => Route::then_among_replicas(&self.nodes),
            false => Route::among_replicas(&self.nodes),
        };
        let (round, is_new) = (upload.round, !self.outgoing.predates_boot && self.outgoing.trailer.is_none());
        let link_ms = stopwatch.expected().map_or(0, |time| time.as_millis() as u64);
        let mut tries = Tries { may_skip_offer: is_new && self.nodes.is_at_the_leader(), link_ms, waits: 0 };
        let mut stopwatch = Some(stopwatch);
        // The wait for the site's mates says nothing about its link.
        let mut note_arrival =
            || stopwatch.take().map(|it| self.nodes.note_upload_time(it.arrived())).is_some();
        loop {
            match self.attempt(&mut route, closed, &mut tries).await? {
                None => continue,
                // An aggregator has the cluster key, so it could sign any receipt. The verdict must come from a replica.
                Some(Ending::Accepted(_) | Ending::Refused(_)) if route.leave_aggregator() => {
                    continue;
                }
                Some(Ending::Parked) => {
                    if note_arrival() {
                        info!(round, "the update has arrived, and waits for those of this site's team");
                    }
                    if !route.is_at_an_aggregator() {
                        self.nodes.note_delivery(round);
                    }
                    continue;
                }
                Some(Ending::Accepted(receipt)) => match self.receipts.verify(*receipt, upload) {
                    Ok(receipt) => {
                        note_arrival();
                        self.nodes.note_delivery(round);
                        info!(round, "the update was accepted");
                        return self.receipts.keep(receipt).await.map(|()| None);
                    }
                    Err(why) => warn!(round, "a node gave a false receipt: {why}"),
                },
                Some(Ending::Refused(
                    why @ (Refusal::TooSlow | Refusal::HashMismatch | Refusal::WrongSize),
                )) => {
                    warn!(round, "the upload will be sent again: {why}");
                    if why == Refusal::HashMismatch {
                        let mut words = self.words.lock();
                        *words = words.take().map(MaskedWords::without_spool);
                    }
                }
                Some(Ending::Refused(why)) => {
                    info!(round, "the update was refused: {why}");
                    if why == Refusal::LeftOut && self.all_sent.load(Relaxed) {
                        self.nodes.note_delivery(round);
                    }
                    return Ok(None);
                }
                Some(Ending::BytesLost) if closed.is_cancelled() => return Ok(None),
                Some(Ending::BytesLost) => {
                    warn!(round, "withdrawing from the round: the state folder does not have its upload");
                    return Ok(Some(Input::Failed { round, cause: WithdrawalCause::UpdateLost }));
                }
            }
            route.try_elsewhere().await;
        }
    }

    async fn attempt(
        &self,
        route: &mut Route<'_, L>,
        closed: &CancellationToken,
        tries: &mut Tries,
    ) -> Result<Option<Ending>, Stopped> {
        let Outgoing { upload, size, .. } = &self.outgoing;
        let next_offer = Instant::now() + OFFER_HOLD / 10;
        let hints = OfferQuery { proving: self.trailer.borrow().is_none(), link_ms: tries.link_ms };
        let skips_offer = std::mem::take(&mut tries.may_skip_offer) && route.link().may_skip_offer(upload);
        let answer = match skips_offer {
            true => Outcome::Answered(Offer::SendFrom(0)),
            false => route.attempt(|link, _| link.offer(upload, hints)).await?,
        };
        let offset = match answer {
            Outcome::Answered(Offer::Accepted(receipt)) => return Ok(Some(Ending::Accepted(receipt))),
            Outcome::Answered(Offer::SendFrom(0)) if route.turn_back() => return Ok(None),
            Outcome::Answered(Offer::SendFrom(offset)) => offset,
            Outcome::Answered(Offer::Wait) => {
                // Nodes that hold an offer or all pass it on are short of room, which words without their proof would only fill.
                tries.waits += 1;
                if next_offer.elapsed() > OFFER_HOLD / 2 || tries.waits >= MOST_WAITS_WHILE_PROVING {
                    let trailer = trailer_within(&self.trailer, 2 * self.nodes.timing.give_up());
                    _ = closed.run_until_cancelled(trailer).await;
                }
                // A node that says so at once, again and again, must not make the site spin.
                sleep_until(next_offer).await;
                route.look_for_room();
                return Ok(None);
            }
            Outcome::Answered(Offer::Parked) => {
                sleep_until(next_offer).await;
                return Ok(Some(Ending::Parked));
            }
            Outcome::Again => return Ok(None),
            Outcome::Refused(reason) => return Ok(Some(Ending::Refused(reason))),
        };
        let is_whole = offset >= *size;
        let words = self.words.lock().clone().filter(|_| !is_whole && !closed.is_cancelled());
        if words.is_none() && !is_whole {
            return Ok(Some(Ending::BytesLost));
        }
        let word_bytes = words.as_ref().map_or(0, MaskedWords::size);
        route.activity().reached(offset);
        // Offering again now and then finds a node that has failed meanwhile, so that another gets the words in time.
        if !is_whole && offset >= word_bytes && self.trailer.borrow().is_none() {
            _ = trailer_within(&self.trailer, self.nodes.timing.silence()).await;
            return Ok(None);
        }
        let query = match skips_offer {
            true => UploadQuery::offering(upload),
            false => UploadQuery::new(upload.body.study, upload.body.round, offset),
        };
        let pieces = |activity| match words {
            Some(words) => self.pieces(words, offset, activity),
            None => self.no_pieces(&activity),
        };
        Ok(match route.attempt(|link, activity| link.upload(query, pieces(activity))).await? {
            Outcome::Answered(Offer::Accepted(receipt)) => Some(Ending::Accepted(receipt)),
            Outcome::Answered(Offer::SendFrom(next))
                if next == word_bytes && !self.all_sent.load(Relaxed) =>
            {
                route.activity().reached(next);
                _ = trailer_within(&self.trailer, self.nodes.timing.silence()).await;
                None
            }
            Outcome::Answered(Offer::Parked) => Some(Ending::Parked),
            Outcome::Answered(Offer::Wait) if skips_offer => None,
            // No honest node answers so, and it must not keep the site sending.
            Outcome::Answered(_) => Some(Ending::Refused(Refusal::WrongSize)),
            Outcome::Refused(reason) => Some(Ending::Refused(reason)),
            Outcome::Again => None,
        })
    }

    /// The words from `offset` on, and then the trailer if it is ready in time.
    fn pieces(&self, words: MaskedWords, offset: u64, activity: Activity) -> UploadPieces {
        let skipped = words.size().min(offset) as usize;
        let (trailer, pause) = (self.trailer.clone(), self.nodes.timing.suspicion());
        let rest_of_trailer = async move {
            let trailer = trailer_within(&trailer, pause).await.unwrap_or_default();
            Ok(trailer.slice(trailer.len().min(offset as usize - skipped)..))
        };
        let (all_sent, mut left) = (self.all_sent.clone(), self.outgoing.size - offset);
        let time_to_accept = self.time_to_accept();
        let note = move |piece: Bytes| {
            left = left.saturating_sub(piece.len() as u64);
            if left == 0 {
                all_sent.store(true, Relaxed);
                activity.expect_delay(time_to_accept);
            }
            activity.sent();
            piece
        };
        let readable = self.words.clone();
        let words = read_ahead(words, offset).inspect_err(move |error| {
            warn!("the upload cannot be read: {error}");
            *readable.lock() = None;
        });
        let parts = words.chain(stream::once(rest_of_trailer));
        parts.map_ok(|part| stream::iter(in_pieces(part).map(Ok))).try_flatten().map_ok(note).boxed()
    }

    /// The body of a request that only waits for the verdict on bytes that the node has.
    fn no_pieces(&self, activity: &Activity) -> UploadPieces {
        activity.expect_delay(self.time_to_accept());
        self.all_sent.store(true, Relaxed);
        stream::empty().boxed()
    }

    fn time_to_accept(&self) -> Duration {
        Duration::from_millis(self.outgoing.size / ACCEPTED_BYTES_PER_MS)
    }
}

fn read_ahead(words: MaskedWords, offset: u64) -> impl Stream<Item = io::Result<Bytes>> {
    let begin = move |offset: u64| {
        let words = words.clone();
        (offset < words.size()).then(|| (offset, spawn_blocking(move || words.piece_at(offset, READ_BYTES))))
    };
    stream::try_unfold(begin(offset), move |reading| {
        let begin = begin.clone();
        async move {
            let Some((offset, reading)) = reading else { return Ok(None) };
            let part = reading.await??;
            Ok(Some((part.clone(), begin(offset + part.len() as u64))))
        }
    })
}

async fn trailer_within(trailer: &Trailer, limit: Duration) -> Option<Bytes> {
    timeout(limit, trailer.subscribe().wait_for(Option::is_some)).await.ok()?.ok()?.clone()
}

fn in_pieces(mut rest: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || (!rest.is_empty()).then(|| rest.split_to(rest.len().min(PIECE_BYTES))))
}
