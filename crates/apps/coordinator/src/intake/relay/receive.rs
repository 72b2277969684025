//! A replica's side: it checks an aggregator's sum as far as it can, and leaves it to its next batch.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;
use wardround_identity::{Digest, codec};
use wardround_ledger::{Admission, NodeId, ProofCheck, ProvenUpload, RelayedSum};
use wardround_net::blocking;
use wardround_protocol::{RoundId, UploadFormat};

use super::{MAX_HEAD_BYTES, MOST_UPLOADS, evidence, is_allowed};
use crate::intake::slot::Proven;
use crate::intake::verifier::MOST_TOGETHER;
use crate::intake::{Intake, commitments_of};
use crate::log::LogView;
use crate::peers::chunk_transfer::Reader;
use crate::peers::{SumHead, SummedUpload};
use crate::resources::pieces::place_of;
use crate::resources::study_queues::StudyQueues;
use crate::store::batches::BatchStore;
use crate::store::batches::blob::Blob;

/// An aggregator's sum, whose sites' proofs this replica has verified.
pub struct Delivery {
    pub claim: RelayedSum,
    pub uploads: Vec<ProvenUpload>,
    /// The aggregator's words, and then the commitments from the verified trailers.
    pub blob: Arc<Blob>,
    pub word_bytes: usize,
    settled: SetOnce<()>,
}

/// The deliveries that wait for a batch. Each waits only for as long as its request does.
#[derive(Default)]
pub struct Deliveries {
    waiting: watch::Sender<Vec<Weak<Delivery>>>,
    queues: StudyQueues,
}

/// Takes one sum from an aggregator.
pub struct Receiver<'a> {
    pub log: &'a LogView,
    pub intake: &'a Intake,
    pub aggregator: NodeId,
    pub round: RoundId,
    pub format: Arc<UploadFormat>,
}

/// Has the store forget a blob when this is dropped.
struct Lease<'a>(&'a BatchStore, &'a Arc<Blob>);

impl Receiver<'_> {
    /// Returns once the log has judged the sum, or would not take it. Drop it when the round takes no more uploads.
    pub async fn take(&self, head_bytes: usize, mut body: Reader) -> io::Result<()> {
        ensure(is_allowed(&self.log.ledger(), self.aggregator, self.round, &self.format), "is not wanted")?;
        ensure(head_bytes <= MAX_HEAD_BYTES, "has too long a head")?;
        let head = body.take(head_bytes).await?;
        let head: SumHead = blocking(move || codec::decode(&head)).await.map_err(io::Error::other)?;
        let sites = Vec::from_iter(head.uploads.iter().map(|it| it.upload.body.site.clone()));
        ensure((1..=MOST_UPLOADS).contains(&sites.len()), "has too few or too many sites")?;
        ensure(sites.is_sorted_by(|a, b| a < b), "does not list its sites once each, in order")?;

        let (store, key) = (&self.intake.store, Digest::from(rand::random::<[u8; 32]>()));
        let len = commitments_of(&self.format, 0..sites.len()).end;
        let blob =
            store.begin_if_room(self.round, key, len, false).await?.ok_or(io::ErrorKind::StorageFull)?;
        let _lease = Lease(store, &blob);
        let verifying = try_join_all(head.uploads.chunks(MOST_TOGETHER).map(|some| self.verify(some)));
        let (uploads, ()) = tokio::try_join!(verifying, self.fill(&blob, &head, body))?;
        let claim = RelayedSum { aggregator: self.aggregator, words: head.words, sites };
        let (format, sum) = (self.format.clone(), blob.clone());
        blocking(move || check_words(&format, &head, &sum)).await?;

        let (uploads, word_bytes) = (uploads.concat(), self.format.word_bytes() as usize);
        let delivery =
            Arc::new(Delivery { claim, uploads, blob: blob.clone(), word_bytes, settled: SetOnce::new() });
        self.intake.deliveries.waiting.send_modify(|waiting| {
            waiting.retain(|other| other.strong_count() > 0);
            waiting.push(Arc::downgrade(&delivery));
        });
        delivery.settled.wait().await;
        Ok(())
    }

    /// An honest aggregator has verified these itself, so one false proof is reason to refuse its whole sum.
    async fn verify(&self, uploads: &[SummedUpload]) -> io::Result<Vec<ProvenUpload>> {
        let check_of = |it: &SummedUpload| {
            let ledger = self.log.ledger();
            ledger
                .admit_again(&it.upload.body, self.log.now())
                .ok()
                .filter(|it| *it == Admission::Welcome)?;
            ledger.open_round(self.round)?.proof_check(&self.format, &it.upload).ok()
        };
        let checks: Option<Vec<_>> = uploads.iter().map(check_of).collect();
        let checks = checks.ok_or_else(|| flaw("has an upload that the round does not want"))?;
        let trailers = Vec::from_iter(uploads.iter().map(|it| it.trailer.clone()));
        let queue = self.intake.deliveries.queues.of(self.round.study);
        let (core, began) = (queue.then(self.intake.verifying.clone().acquire_owned()).await, Instant::now());
        let verifying = blocking(move || {
            let _core = core;
            ProofCheck::verify_all(checks.into_iter().zip(trailers.iter().map(|it| &it[..])).collect())
        });
        let results = verifying.await;
        self.intake.effort.proofs.inc_by(results.len() as u64);
        self.intake.effort.verifying_seconds.inc_by(began.elapsed().as_secs_f64());
        results.into_iter().collect::<Result<_, _>>().map_err(|_| flaw("has a trailer that does not hold"))
    }

    /// Writes the words that follow the head, and then the commitments with which each trailer begins.
    async fn fill(&self, blob: &Arc<Blob>, head: &SumHead, mut body: Reader) -> io::Result<()> {
        let (words, each) = (self.format.word_bytes() as usize, self.format.commitment_bytes() as usize);
        let starts: Option<Vec<_>> = head.uploads.iter().map(|it| it.trailer.get(..each)).collect();
        let mut commitments = Bytes::from(starts.ok_or_else(|| flaw("has a short trailer"))?.concat());
        let chunking = blob.spool.chunking();
        for number in 0..chunking.chunks() {
            let range = chunking.range_of(number);
            let mut bytes = body.take(range.end.min(words).saturating_sub(range.start)).await?;
            if bytes.len() < range.len() {
                bytes = [&bytes[..], &commitments.split_to(range.len() - bytes.len())].concat().into();
            }
            blob.append(number, blob.spool.hashed(number, bytes)?).await?;
        }
        ensure(body.has_ended().await?, "is too long")
    }
}

/// The words must have the hash that the log will hold against the aggregator, and true marks and metrics. It blocks.
fn check_words(format: &UploadFormat, head: &SumHead, sum: &Blob) -> io::Result<()> {
    ensure(sum.spool.hash_of_start(format.word_bytes())? == head.words, "does not match its hash")?;
    let rows = evidence::uncommitted_rows(format);
    let claimed = sum.read(place_of(format, 0, rows.clone()))?;
    let parts = head.uploads.iter().map(|it| (&it.upload.body.hash, &it.uncommitted));
    ensure(
        evidence::adds_up(format, rows, &claimed, parts),
        "has other marks or metrics than its sites signed",
    )
}

impl Delivery {
    /// Ends its request. The aggregator learns from the log what became of each upload.
    pub fn settle(&self) {
        _ = self.settled.set(());
    }
}

impl Deliveries {
    pub fn of_study(&self, study: Digest) -> Vec<Arc<Delivery>> {
        let waits = |it: &Arc<Delivery>| it.blob.round.study == study && !it.settled.initialized();
        self.waiting.borrow().iter().filter_map(Weak::upgrade).filter(waits).collect()
    }

    pub async fn until_any(&self, study: Digest) {
        let mut changes = self.waiting.subscribe();
        while self.of_study(study).is_empty() {
            _ = changes.changed().await;
        }
    }

    /// The deliveries that the log would accept in one batch with these uploads. It settles those that it never would.
    pub fn welcome_beside(&self, own: &[Proven], study: Digest, log: &LogView) -> Vec<Arc<Delivery>> {
        let mut sites = BTreeSet::from_iter(own.iter().map(|proven| proven.upload().site().clone()));
        let (mut round, mut deliveries) = (own.first().map(|it| it.slot.blob.round), self.of_study(study));
        let is_welcome = |it: &ProvenUpload| {
            log.ledger().admit_again(&it.upload().body, log.now()) == Ok(Admission::Welcome)
        };
        deliveries.retain(|delivery| {
            if !delivery.uploads.iter().all(is_welcome) {
                delivery.settle();
                return false;
            }
            let fits = *round.get_or_insert(delivery.blob.round) == delivery.blob.round
                && delivery.claim.sites.iter().all(|site| !sites.contains(site));
            if fits {
                sites.extend(delivery.claim.sites.iter().cloned());
            }
            fits
        });
        deliveries
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.0.discard(self.1);
    }
}

fn ensure(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(flaw(otherwise)) }
}

fn flaw(what: &str) -> io::Error {
    io::Error::other(format!("the sum {what}"))
}
