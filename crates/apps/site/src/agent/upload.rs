//! Gets one masked update accepted. Every try starts with an offer, whose answer says what is left to send.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};
use wardround_client::failover::{Activity, Link, Nodes, Outcome, Route, UploadPieces};
use wardround_protocol::{OFFER_HOLD, Offer, Receipt, Refusal, UploadQuery, WithdrawalCause};

use super::receipts::Receipts;
use super::stopped::Stopped;
use super::training::uplink::Stopwatch;
use crate::machine::{Input, Outgoing};

pub(super) struct Uploader<L> {
    nodes: Arc<Nodes<L>>,
    receipts: Receipts,
    outgoing: Outgoing,
    /// Whether some node may have every byte, and so may have accepted them.
    all_sent: Arc<AtomicBool>,
}

enum Ending {
    Accepted(Box<Receipt>),
    Refused(Refusal),
    BytesLost,
}

/// The size of the pieces in which an upload is sent. They are small enough to show progress on a thin link.
const PIECE_BYTES: usize = 64 * 1024;

impl<L: Link> Uploader<L> {
    pub fn new(nodes: Arc<Nodes<L>>, receipts: Receipts, outgoing: Outgoing) -> Self {
        let all_sent = Arc::new(outgoing.predates_boot.into());
        Self { nodes, receipts, outgoing, all_sent }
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
        let (upload, mut route) = (&self.outgoing.upload.body, Route::among_replicas(&self.nodes));
        let round = upload.round;
        loop {
            match self.attempt(&mut route, closed).await? {
                None => continue,
                Some(Ending::Accepted(receipt)) => match self.receipts.verify(*receipt, upload) {
                    Ok(receipt) => {
                        stopwatch.arrived();
                        info!(round, "the update was accepted");
                        return self.receipts.keep(receipt).await.map(|()| None);
                    }
                    Err(why) => warn!(round, "a node gave a false receipt: {why}"),
                },
                Some(Ending::Refused(
                    why @ (Refusal::TooSlow | Refusal::HashMismatch | Refusal::WrongSize),
                )) => {
                    warn!(round, "the upload will be sent again: {why}");
                }
                Some(Ending::Refused(why)) => {
                    info!(round, "the update was refused: {why}");
                    return Ok(None);
                }
                Some(Ending::BytesLost) if closed.is_cancelled() => return Ok(None),
                Some(Ending::BytesLost) => {
                    warn!(
                        round,
                        "withdrawing from the round: it rebooted, and the state folder does not have its upload"
                    );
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
    ) -> Result<Option<Ending>, Stopped> {
        let Outgoing { upload, .. } = &self.outgoing;
        let next_offer = Instant::now() + OFFER_HOLD / 10;
        let offset = match route.attempt(|link, _| link.offer(upload)).await? {
            Outcome::Answered(Offer::Accepted(receipt)) => return Ok(Some(Ending::Accepted(receipt))),
            Outcome::Answered(Offer::SendFrom(0)) if route.turn_back() => return Ok(None),
            Outcome::Answered(Offer::SendFrom(offset)) => offset,
            Outcome::Answered(Offer::Wait) => {
                // A node that says so at once, again and again, must not make the site spin.
                sleep_until(next_offer).await;
                route.look_for_room();
                return Ok(None);
            }
            Outcome::Again => return Ok(None),
            Outcome::Refused(reason) => return Ok(Some(Ending::Refused(reason))),
        };
        let Some(rest) = self.outgoing.rest(offset).filter(|rest| rest.is_empty() || !closed.is_cancelled())
        else {
            return Ok(Some(Ending::BytesLost));
        };
        route.activity().reached(offset);
        let query = UploadQuery { study: upload.body.study, round: upload.body.round, offset };
        Ok(match route.attempt(|link, activity| link.upload(query, self.pieces(rest, activity))).await? {
            Outcome::Answered(receipt) => Some(Ending::Accepted(receipt.into())),
            Outcome::Refused(reason) => Some(Ending::Refused(reason)),
            Outcome::Again => None,
        })
    }

    fn pieces(&self, mut rest: Bytes, activity: Activity) -> UploadPieces {
        let all_sent = self.all_sent.clone();
        let next = move || {
            let piece = rest.split_to(rest.len().min(PIECE_BYTES));
            all_sent.fetch_or(rest.is_empty(), Relaxed);
            activity.sent();
            (!piece.is_empty()).then_some(Ok(piece))
        };
        stream::iter(std::iter::from_fn(next)).boxed()
    }
}
