//! Checks the hash and the proof of each upload that has arrived in full. Only then can it join a batch.
//!
//! No request does this itself, so hanging up or asking again repeats no work: a site has one slot in a round, and a slot
//! is verified once. An upload that holds is then [parked](super::parking) or accepted, and one that does not has its site convicted.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use tracing::{error, warn};
use wardround_chunks::Error;
use wardround_ledger::{BadTrailer, Command, Outcome, ProofCheck, ProvenUpload, Verdict};
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::Refusal;

use super::Intake;
use super::parking::Parking;
use super::slot::{Ending, Slot};
use crate::log::Log;
use crate::peers::gossip::Gossip;
use crate::resources::signals::StudySignals;
use crate::resources::study_queues::StudyQueues;

/// The most proofs that are verified together. Each then costs about half as much as alone, and more would only delay the
/// first one's receipt.
pub const MOST_TOGETHER: usize = 8;

/// Verifies this node's uploads, with a task for each study.
#[derive(Clone)]
pub struct Verifier {
    log: Arc<Log>,
    gossip: Arc<Gossip>,
    intake: Arc<Intake>,
    queues: StudyQueues,
}

impl Verifier {
    pub fn new(log: Arc<Log>, gossip: Arc<Gossip>, intake: Arc<Intake>) -> Self {
        Self { log, gossip, intake, queues: StudyQueues::default() }
    }

    pub async fn run(self) {
        self.log.signals().for_each_study(|signals| self.clone().verify_uploads(signals)).await;
    }

    async fn verify_uploads(self, signals: Arc<StudySignals>) {
        let (staging, queue) = (&self.intake.staging, self.queues.of(signals.study));
        // The uploads are taken once there is a core for them, so they go together only when they would wait anyway.
        let next_job = || async {
            staging.until_unverified(signals.study).await;
            let core = queue.then(self.intake.verifying.clone().acquire_owned()).await;
            (staging.take_unverified(signals.study, MOST_TOGETHER), core.expect("it is never closed"))
        };
        let (mut under_way, mut next) = (FuturesUnordered::new(), Box::pin(next_job()));
        loop {
            tokio::select! {
                (uploads, core) = &mut next => {
                    under_way.push(self.judge(uploads, core));
                    next.set(next_job());
                }
                Some(()) = under_way.next() => {}
            }
        }
    }

    async fn judge(&self, uploads: Vec<Arc<Slot>>, core: OwnedSemaphorePermit) {
        let mut checks = Vec::new();
        for slot in uploads {
            match self.check_of(&slot).await {
                Some(check) => checks.push((slot, check)),
                // Its request asks the ledger why.
                None => self.intake.staging.close(&slot, Verdict::Again),
            }
        }
        let (intake, began) = (self.intake.clone(), Instant::now());
        let verifying = blocking(move || {
            let _core = core;
            let read = |(slot, check)| trailer_of(&intake, &slot).map(|trailer| (slot, check, trailer));
            let (slots, checks, trailers): (Vec<_>, Vec<_>, Vec<_>) =
                checks.into_iter().filter_map(read).collect();
            (
                slots,
                ProofCheck::verify_all(checks.into_iter().zip(trailers.iter().map(|it| &it[..])).collect()),
            )
        });
        let (slots, results) = verifying.await;
        let signed = results.iter().filter(|result| !matches!(result, Err(BadTrailer::Refused(_))));
        self.intake.effort.proofs.inc_by(signed.count() as u64);
        self.intake.effort.verifying_seconds.inc_by(began.elapsed().as_secs_f64());
        futures::future::join_all(slots.iter().zip(results).map(|(slot, result)| self.settle(slot, result)))
            .await;
    }

    /// There is none if the round no longer wants the upload.
    async fn check_of(&self, slot: &Slot) -> Option<ProofCheck> {
        let round = slot.upload.body.round_id();
        let format = self.intake.formats.of_round(round).await.ok()?;
        self.log.ledger().open_round(round)?.proof_check(&format, &slot.upload).ok()
    }

    async fn settle(&self, slot: &Arc<Slot>, result: Result<ProvenUpload, BadTrailer>) {
        let ending = match result {
            Ok(proven) => {
                Parking { log: &self.log, gossip: &self.gossip, intake: &self.intake }
                    .wait_for_mates(slot)
                    .await;
                return self.intake.staging.note_proven(slot, proven);
            }
            // The signature covers the trailer's hashes, so this is what a trailer that changed on its way looks like.
            Err(BadTrailer::Refused(Refusal::BadSignature)) => Verdict::Refused(Refusal::HashMismatch).into(),
            // Its evidence is too long for the log, so nobody is convicted.
            Err(BadTrailer::Refused(Refusal::FalseProof)) => {
                return self.intake.staging.refuse(slot, Refusal::FalseProof);
            }
            Err(BadTrailer::Refused(reason)) => Verdict::Refused(reason).into(),
            // The site is sent to a replica, which can convict it.
            Err(BadTrailer::FalseProof(_)) if self.log.is_an_aggregator() => {
                return self.intake.staging.refuse(slot, Refusal::FalseProof);
            }
            Err(BadTrailer::FalseProof(conviction)) => {
                match self.log.insist(Command::FalseProof { id: rand::random(), conviction }).await {
                    Outcome::Refused { reason, seq } => Ending::Logged { reason, seq },
                    Outcome::NotKept => {
                        self.intake.effort.own_faults.inc();
                        error!("this node found a proof false that the log finds true; check its memory");
                        Verdict::Again.into()
                    }
                    _ => return self.intake.staging.refuse(slot, Refusal::FalseProof),
                }
            }
        };
        self.intake.staging.close(slot, ending);
    }
}

/// The trailer of an upload whose words match their signed hash. Any other upload is closed. It blocks.
fn trailer_of(intake: &Intake, slot: &Arc<Slot>) -> Option<Bytes> {
    let trailer = slot.blob.spool.hash_of_start(slot.size.words as u64).and_then(|hash| {
        let matches = hash == slot.upload.body.hash || is_planted(Bug::UploadHashNotChecked);
        if matches { slot.blob.read(slot.size.words..slot.size.body) } else { Err(Error::WrongHash) }
    });
    match &trailer {
        Ok(_) => {}
        Err(Error::WrongHash) => intake.staging.close(slot, Verdict::Refused(Refusal::HashMismatch)),
        Err(error) => {
            warn!("cannot read an upload back, so its site will send it again: {error}");
            intake.staging.close(slot, Verdict::Again);
        }
    }
    trailer.ok()
}
