//! An aggregator's side: it adds up its proven uploads, and hands the sum to a replica.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{debug, warn};
use wardround_identity::{Digest, codec};
use wardround_ledger::{Admission, Verdict};
use wardround_net::blocking;
use wardround_protocol::{RoundId, UploadFormat};

use super::{MAX_HEAD_BYTES, MOST_UPLOADS, Parts, evidence, head_bytes_of};
use crate::intake::slot::Slot;
use crate::intake::sum::SumError;
use crate::intake::{Intake, commitments_of};
use crate::log::Log;
use crate::peers::chunk_transfer::{CHUNKS_IN_FLIGHT, Pieces};
use crate::peers::gossip::Gossip;
use crate::peers::{SumHead, SumLabel, SummedUpload};
use crate::store::batches::blob::Blob;

/// A proven upload waits for the others for this part of the time box at most, which is half of the grace after a deadline.
const BOX_PER_WAIT: u32 = 100;

/// Hands on one sum of the round's proven uploads. If no replica takes it, their sites are sent to the replicas.
pub async fn send(log: &Log, gossip: &Gossip, intake: &Arc<Intake>, round: RoundId) {
    let Ok(format) = intake.formats.of_round(round).await else {
        return sleep(log.timing.retry_pause()).await;
    };
    let sender = Sender { log, gossip, intake, round, format };
    let uploads = sender.gathered_uploads().await;
    if !uploads.is_empty()
        && let Err(error) = sender.hand_on(&uploads).await
    {
        warn!("{} uploads must go to the replicas, since their sum cannot: {error}", uploads.len());
        uploads.iter().for_each(|slot| intake.turn_away(slot));
    }
}

struct Sender<'a> {
    log: &'a Log,
    gossip: &'a Gossip,
    intake: &'a Arc<Intake>,
    round: RoundId,
    format: Arc<UploadFormat>,
}

impl Sender<'_> {
    /// A sum costs the replicas the same however many uploads it has, so this waits a while for those that are under way.
    /// The result is in the order of the sites' names.
    async fn gathered_uploads(&self) -> Vec<Arc<Slot>> {
        let (staging, study, timing) = (&self.intake.staging, self.round.study, self.log.timing);
        let box_ms =
            self.log.ledger().studies().get(study).map_or(0, |it| it.settings().expected_training_ms);
        let deadline = Instant::now() + timing.outage().min(Duration::from_millis(box_ms) / BOX_PER_WAIT);
        loop {
            let slots = staging.of_study(study).into_iter().filter(|slot| slot.blob.round == self.round);
            let (mut proven, coming): (Vec<_>, Vec<_>) = slots.partition(|slot| slot.proven().is_some());
            proven.retain(|slot| self.is_welcome(slot));
            let longest_trailer = proven.iter().map(|slot| slot.size.body - slot.size.words).max();
            let fitting = MAX_HEAD_BYTES / head_bytes_of(&self.format, longest_trailer.unwrap_or(0));
            let most = fitting.clamp(1, MOST_UPLOADS);
            if coming.is_empty() && !self.has_mates_to_come(&proven)
                || proven.len() >= most
                || Instant::now() >= deadline
            {
                self.keep_whole_teams(&mut proven, most);
                proven.sort_by(|a, b| a.upload.body.site.cmp(&b.upload.body.site));
                return proven;
            }
            let next_look = deadline.min(Instant::now() + timing.report_interval());
            _ = timeout_at(next_look, staging.next_proven(study)).await;
        }
    }

    /// Whether some of these have a mate here that is about to be released from parking too.
    fn has_mates_to_come(&self, proven: &[Arc<Slot>]) -> bool {
        let ledger = self.log.ledger();
        let Some(round) = ledger.open_round(self.round) else { return false };
        let mut mates =
            proven.iter().flat_map(|it| round.invitation().counting().mates_of(&it.upload.body.site));
        mates.any(|mate| self.intake.staging.slot(mate, self.round).is_some_and(|it| it.is_parked()))
    }

    /// Keeps at most `most` uploads, and parts no team unless it is longer than that. Otherwise the oldest go first.
    fn keep_whole_teams(&self, proven: &mut Vec<Arc<Slot>>, most: usize) {
        let ledger = self.log.ledger();
        let team = |slot: &Arc<Slot>| {
            let teams = &ledger.open_round(self.round)?.invitation().teams;
            teams.team_of(&slot.upload.body.site)?.sites().next()
        };
        proven.sort_by_cached_key(|slot| (team(slot), slot.began));
        let parted = proven.get(most).and_then(team);
        let first_of_it = proven.iter().position(|slot| parted.is_some() && team(slot) == parted);
        proven.truncate(first_of_it.filter(|&index| index > 0).unwrap_or(most));
    }

    /// Succeeds once the log has judged some of the uploads. The others then go into the next sum.
    async fn hand_on(&self, uploads: &[Arc<Slot>]) -> io::Result<()> {
        let ((head, sum), timing) = (self.make(uploads).await?, self.log.timing);
        let label = SumLabel { study: self.round.study, round: self.round.number, head_bytes: head.len() };
        let (mut turn, mut first_failure) = (self.log.boot_id.node as usize, None);
        loop {
            let replicas =
                Vec::from_iter(self.gossip.peers.replicas().filter(|it| self.gossip.is_working(it.id)));
            let answer = match replicas.get(turn % replicas.len().max(1)) {
                Some(peer) => tokio::select! {
                    answer = peer.take_sum(label, sum.len(), self.body(&head, &sum)) => answer,
                    () = self.gossip.until(|| !self.gossip.is_working(peer.id)) => Err(io::Error::other("it has failed")),
                },
                None => Err(io::Error::other("no replica works")),
            };
            _ = self.log.barrier().await;
            let judged = Vec::from_iter(uploads.iter().filter(|slot| !self.is_welcome(slot)));
            if !judged.is_empty() {
                // Their requests ask the ledger for the verdicts.
                judged.into_iter().for_each(|slot| self.intake.staging.close(slot, Verdict::Again));
                return Ok(());
            }
            let error = answer.err().unwrap_or_else(|| io::Error::other("the log has not taken it"));
            debug!("a sum was not handed on: {error}");
            if first_failure.get_or_insert(Instant::now()).elapsed() > timing.failover() {
                return Err(error);
            }
            turn = turn.wrapping_add(1);
            sleep(timing.prompt_answer()).await;
        }
    }

    /// The sum, and the encoded head that goes before its words. Its parts are kept from now until the round ends.
    async fn make(&self, slots: &[Arc<Slot>]) -> io::Result<(Bytes, Arc<Blob>)> {
        let (format, store, slots) = (self.format.clone(), &self.intake.store, slots.to_vec());
        let key = Digest::from(rand::random::<[u8; 32]>());
        let sum = store.begin(self.round, key, commitments_of(&format, 0..slots.len()).end, false)?;
        store.discard(&sum);
        let uploads =
            BTreeMap::from_iter(slots.iter().map(|it| (it.upload.body.site.clone(), it.blob.clone())));
        let parts = uploads.values().map(|blob| (blob.clone(), 1)).collect();
        self.intake.adder.make_sum(&format, parts, sum.clone()).await.map_err(|error| match error {
            SumError::Write(error) => error.into(),
            SumError::Damaged(_) => io::Error::other("one of them is damaged"),
        })?;
        let words = sum.spool.hash_of_start(format.word_bytes())?;
        self.intake.relays.sums.lock().insert(words, Arc::new(Parts { sum: sum.clone(), uploads }));
        self.intake.relays.forget_ended(&self.log.ledger().studies().cursors());
        let describe = move |slot: &Arc<Slot>| {
            let rows = format.bytes_of(evidence::uncommitted_rows(&format));
            io::Result::Ok(SummedUpload {
                upload: slot.upload.clone(),
                trailer: slot.blob.read(slot.size.words..slot.size.body)?,
                uncommitted: slot.blob.slice(format.word_bytes(), rows)?,
            })
        };
        let encode = move || {
            let uploads = slots.iter().map(describe).collect::<io::Result<_>>()?;
            io::Result::Ok(codec::encode(&SumHead { words, uploads }))
        };
        Ok((blocking(encode).await?.into(), sum))
    }

    fn body(&self, head: &Bytes, sum: &Arc<Blob>) -> Pieces {
        let (sum, words) = (sum.clone(), self.format.word_bytes() as usize);
        let step = sum.spool.chunking().chunk_bytes() as usize;
        let head = Vec::from_iter(head.chunks(step).map(|piece| Ok(head.slice_ref(piece))));
        let read = move |start: usize| {
            let sum = sum.clone();
            blocking(move || Ok(sum.read(start..words.min(start + step))?))
        };
        let words = stream::iter((0..words).step_by(step)).map(read).buffered(CHUNKS_IN_FLIGHT);
        stream::iter(head).chain(words).boxed()
    }

    fn is_welcome(&self, slot: &Slot) -> bool {
        self.log.ledger().admit_again(&slot.upload.body, self.log.now()) == Ok(Admission::Welcome)
    }
}
