//! Makes batches of proven uploads, stores each on enough replicas, and has the log accept it.
//!
//! An upload that was [copied as it arrived](super::copier) is a batch by itself. The others are added to this node's
//! running sum. A study has one batch under way at a time, and a sum takes all the uploads that were proven during the last.
//! So sums grow with the load, and each supersedes the one before: what is kept grows with nodes, not with sites.
//! Aggregators' sums join it too, and an aggregator itself [relays](super::relay) its uploads in place of making batches.
//!
//! Copying a sum costs more than receiving an upload. So the node rests between sums:
//! briefly under load, and for long while sites are still training, when the round could not close anyway.

mod company;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;
use wardround_identity::Digest;
use wardround_ledger::{Admission, Batch, BootId, Command, Outcome, Verdict};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{OFFER_HOLD, RoundId, Stage, Work};

use super::part::Part;
use super::path::{LONG_UPLOAD_BYTES, is_small};
use super::relay::{self, Delivery};
use super::slot::Proven;
use super::sum::SumError;
use super::{Intake, commitments_of};
use crate::intake::awaited::awaits_more_than;
use crate::log::Log;
use crate::log::lifecycle::Lifecycle;
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;
use crate::resources::signals::StudySignals;
use crate::store::batches::blob::Blob;
use crate::store::batches::transfer;
use crate::store::copies::uses_the_log;

/// A batch that is quicker than this is mostly waiting for the log, so a rest after it would spare no link.
const SHORTEST_REST: Duration = Duration::from_millis(20);
/// While sites are still training, a rest is this many times as long as a batch takes.
const REST_PER_BATCH_WHILE_TRAINING: u32 = 30;
/// Such a rest is at most this part of the time box, because the node's death would make its waiting uploads start over.
const BOX_PER_REST: u32 = 20;

/// Makes this node's batches, with a task for each study.
#[derive(Clone)]
pub struct Batcher {
    pub log: Arc<Log>,
    pub gossip: Arc<Gossip>,
    pub intake: Arc<Intake>,
    pub presence: Arc<Presence>,
    pub lifecycle: Arc<Lifecycle>,
}

/// Copies share the link with uploads, so under load they are made half of the time at most.
#[derive(Default)]
struct Rest {
    last_batch: Duration,
}

impl Batcher {
    pub async fn run(self) {
        self.log.signals().for_each_study(|signals| self.clone().make_batches(signals)).await;
    }

    async fn make_batches(self, signals: Arc<StudySignals>) {
        let (mut last_sum, mut rest, mut rest_until) = (None, Rest::default(), Instant::now());
        // A round whose sum the log has failed to take. Its next sums are copied beside the log.
        let mut unlogged_round = None;
        for serial in 0.. {
            self.log.gather(signals.study).await;
            let (mut uploads, deliveries) = self.next_parts(&signals, rest_until).await;
            let (round, words) = match deliveries.first() {
                Some(delivery) => (delivery.blob.round, delivery.word_bytes),
                None => (uploads[0].slot.blob.round, uploads[0].slot.size.words),
            };
            if self.log.is_an_aggregator() {
                drop(uploads);
                tokio::select! {
                    () = relay::send(&self.log, &self.gossip, &self.intake, round) => continue,
                    () = signals.past(round.number, Stage::Upload) => continue,
                }
            }
            let began = Instant::now();
            let is_sum = !deliveries.is_empty() || !self.keep_one_that_is_copied(&mut uploads);
            // That stops the copier.
            uploads.iter().for_each(|it| *it.slot.copied.lock() = None);
            let is_as_it_came = uploads.iter().all(|it| it.slot.accumulator().is_none());
            let may_log = deliveries.is_empty() && is_as_it_came && unlogged_round != Some(round);
            let sum = if may_log { self.sum_for_the_log(round, &uploads).await } else { None };
            let is_sum = is_sum && sum.is_none();
            let parent = last_sum.filter(|_| is_sum).and_then(|id| Some((id, self.parent(round, &id)?)));
            // A sum has the commitments of all its sites, so a long line of sums would write them again and again.
            let parent = parent.filter(|(_, (sum, _))| sum.len() < words * 3 / 2);
            let delivered = deliveries.iter().flat_map(|delivery| &delivery.uploads);
            let batch = Batch {
                study: round.study,
                round: round.number,
                maker: self.log.boot_id,
                serial,
                parent: parent.as_ref().map(|(id, _)| *id),
                uploads: uploads.iter().map(Proven::upload).chain(delivered).cloned().collect(),
                relayed: deliveries.iter().map(|delivery| delivery.claim.clone()).collect(),
                storing_nodes: Vec::new(),
                sum,
            };
            let id = batch.id();
            let making = async {
                let storing_nodes = match is_sum {
                    _ if batch.sum.is_some() => Vec::new(),
                    true => self.store_sum(&batch, parent.map(|(_, sum)| sum), &uploads, &deliveries).await?,
                    false => self.store(&batch, &uploads[0].slot.blob, async { Ok(()) }).await?,
                };
                let (is_logged, command) =
                    (batch.sum.is_some(), Command::Batch(Batch { storing_nodes, ..batch }));
                let outcome = match is_logged {
                    true => {
                        self.log.propose_once(command).await.inspect_err(|_| unlogged_round = Some(round))
                    }
                    false => Ok(self.log.insist(command).await),
                };
                match outcome.map_err(io::Error::other)? {
                    Outcome::Judged(verdicts) => Ok(verdicts),
                    other => unreachable!("the ledger judges every batch, but answered {other:?}"),
                }
            };
            let verdicts = tokio::select! {
                verdicts = making => verdicts,
                () = signals.past(round.number, Stage::Upload) => continue,
            };
            if is_sum && self.parent(round, &id).is_some() {
                last_sum = Some(id);
            }
            if is_planted(Bug::DuplicateCounted) && serial == 0 {
                continue;
            }
            let pause = if is_sum { rest.after(began.elapsed()) } else { Duration::ZERO };
            rest_until = Instant::now() + if pause < SHORTEST_REST { Duration::ZERO } else { pause };
            self.settle(uploads, deliveries, verdicts).await;
            // Long uploads wait before their batch instead.
            if words < LONG_UPLOAD_BYTES {
                self.rest_while_sites_train(round, pause * REST_PER_BATCH_WHILE_TRAINING).await;
            }
        }
    }

    /// Leaves just one upload, if finishing its copies is the cheaper way. A sum costs one upload's bytes, however many it has.
    fn keep_one_that_is_copied(&self, uploads: &mut Vec<Proven>) -> bool {
        let len = uploads[0].slot.size.body;
        let stored = uploads.iter().enumerate().filter_map(|(index, it)| Some((it.slot.uncopied()?, index)));
        let Some((_, index)) = stored.min() else { return false };
        let all: usize = uploads.iter().map(|it| it.slot.uncopied().unwrap_or(len)).sum();
        let pays = !uploads[index].slot.has_lagging_copies() || all <= len;
        if pays {
            *uploads = vec![uploads.swap_remove(index)];
        }
        pays
    }

    /// Rests for up to `longest`, unless the round might close or the node needs the room that a batch would free.
    async fn rest_while_sites_train(&self, round: RoundId, longest: Duration) {
        let (timing, began) = (self.log.timing, Instant::now());
        while let Some(time_box) = self.time_box_while_sites_train(round)
            && !self.lifecycle.is_leaving()
            && self.intake.deliveries.of_study(round.study).is_empty()
            && !self.intake.staging.has_lacked_room(round.study, began)
        {
            let rest = longest.min(time_box / BOX_PER_REST).min(timing.longest_wait_for_receipt());
            let Some(left) = rest.checked_sub(began.elapsed()).filter(|left| !left.is_zero()) else { return };
            sleep(left.min(timing.report_interval())).await;
        }
    }

    /// The round's time box, if that has not ended and the round is sure to wait for a site that is still training.
    fn time_box_while_sites_train(&self, round: RoundId) -> Option<Duration> {
        let (notes, online) = (self.presence.rounds.notes(round), self.presence.online(Some(round.study)));
        let ledger = self.log.ledger();
        let is_training = |site: u32| {
            online.get(site as usize) == Some(&true)
                && matches!(notes.work(site), Work::Fetching | Work::Queued | Work::Training)
        };
        let settings = &ledger.studies().get(round.study)?.settings();
        let time_box = Duration::from_millis(settings.expected_training_ms);
        let waits = settings.inclusion_hundredths > 0 && notes.age < time_box;
        let mut owing = ledger.open_round(round)?.owing().filter_map(|site| ledger.roster().get(site));
        (waits && owing.any(|site| is_training(site.number))).then_some(time_box)
    }

    /// Waits for something to make a batch of: this node's own uploads, aggregators' sums, or both. All are for one round.
    async fn next_parts(
        &self,
        signals: &StudySignals,
        rest_until: Instant,
    ) -> (Vec<Proven>, Vec<Arc<Delivery>>) {
        let staging = &self.intake.staging;
        loop {
            staging.take_for_a_batch(signals.study, Vec::new()).await;
            let delivered = async {
                self.intake.deliveries.until_any(signals.study).await;
                _ = signals.keeping().wait_for(|keeping| !keeping.awaits_seal).await;
            };
            let uploads = tokio::select! {
                biased;
                uploads = self.gathered_uploads(signals, rest_until) => uploads,
                () = delivered => self.welcome_uploads(signals, Instant::now()).now_or_never().unwrap_or_default(),
            };
            let (were_some, uploads) =
                (!uploads.is_empty(), staging.take_for_a_batch(signals.study, uploads).await);
            let deliveries = self.intake.deliveries.welcome_beside(&uploads, signals.study, &self.log);
            if !uploads.is_empty() || !deliveries.is_empty() {
                return (uploads, deliveries);
            }
            if were_some {
                sleep(self.log.timing.retry_pause()).await;
            }
        }
    }

    /// Like [`Self::welcome_uploads`], but the leader of a small round waits a moment for the rest of its uploads,
    /// and long uploads wait for others.
    async fn gathered_uploads(&self, signals: &StudySignals, rest_until: Instant) -> Vec<Proven> {
        let (mut entries, mut began) = (signals.changes(), None);
        loop {
            let uploads = self.welcome_uploads(signals, rest_until).await;
            let began = *began.get_or_insert_with(Instant::now);
            if self.wait_for_company(&uploads, began.elapsed()) {
                drop(uploads);
                sleep(self.log.timing.retry_pause()).await;
                continue;
            }
            let deadline = began + self.log.timing.round_trip();
            let sites = uploads.iter().map(|proven| proven.upload().site()).collect();
            if Instant::now() >= deadline
                || !is_small(uploads[0].slot.size.body)
                || !awaits_more_than(&self.log, &self.presence, uploads[0].slot.blob.round, &sites)
            {
                return uploads;
            }
            drop(uploads);
            tokio::select! {
                () = self.intake.staging.next_proven(signals.study) => {}
                _ = entries.changed() => {}
                () = sleep_until(deadline) => {}
            }
        }
    }

    /// The bytes of these uploads' batch, if it goes in the log. A damaged upload is left to [`Self::store_sum`].
    ///
    /// Only the leader's do. So a study has one sum at a time in the log, and holds the others up for no longer than that takes.
    async fn sum_for_the_log(&self, round: RoundId, uploads: &[Proven]) -> Option<Bytes> {
        self.log.raft_status().borrow().is_leader.then_some(())?;
        let format =
            self.intake.formats.of_round(round).await.ok().filter(|_| uses_the_log(&self.log, round))?;
        let bytes = commitments_of(&format, 0..uploads.len()).end;
        self.log.ledger().open_round(round).filter(|round| round.logs_batch_of(bytes))?;
        let again = uploads.last().filter(|_| is_planted(Bug::AddedTwice));
        let blobs = Vec::from_iter(uploads.iter().chain(again).map(|proven| proven.slot.blob.clone()));
        let intake = self.intake.clone();
        wardround_net::blocking(move || {
            let sum = intake.batch_for_the_log(&format, &blobs).ok()?;
            intake.check_new_batch(&format, &blobs, |bytes| Ok(sum.slice(bytes))).ok()?;
            Some(sum)
        })
        .await
    }

    /// Waits for uploads that the log would accept. Those of one call are all for one round.
    async fn welcome_uploads(&self, signals: &StudySignals, rest_until: Instant) -> Vec<Proven> {
        loop {
            let proven = self.intake.staging.proven_uploads(signals.study, rest_until, self.log.timing).await;
            // A closed round takes no batch, but may open again, so the uploads stay staged until the seal.
            if signals.keeping().borrow().awaits_seal {
                drop(proven);
                _ = signals.keeping().wait_for(|keeping| !keeping.awaits_seal).await;
                continue;
            }
            let (ledger, now) = (self.log.ledger(), self.log.now());
            let is_welcome =
                |proven: &Proven| ledger.admit_again(&proven.slot.upload.body, now) == Ok(Admission::Welcome);
            let (welcome, others): (Vec<_>, Vec<_>) = proven.into_iter().partition(is_welcome);
            others.iter().for_each(|proven| self.intake.staging.close(&proven.slot, Verdict::Again));
            if !welcome.is_empty() {
                return welcome;
            }
        }
    }

    /// A batch that the next can supersede, with the number of its sites, if the log still counts it.
    fn parent(&self, round: RoundId, id: &Digest) -> Option<(Arc<Blob>, usize)> {
        let ledger = self.log.ledger();
        let (_, kept) = ledger.open_round(round)?.batches().find(|(batch, _)| *batch == id)?;
        Some((self.intake.store.batch(id)?, kept.sites.len()))
    }

    async fn store_sum(
        &self,
        batch: &Batch,
        parent: Option<(Arc<Blob>, usize)>,
        uploads: &[Proven],
        deliveries: &[Arc<Delivery>],
    ) -> io::Result<Vec<BootId>> {
        let (round, store) = (RoundId { study: batch.study, number: batch.round }, &self.intake.store);
        let format = self.intake.formats.of_round(round).await?;
        let own = Part::all_of(uploads.iter().map(|proven| &proven.slot));
        if own.iter().map(|part| part.slots.len()).sum::<usize>() != uploads.len() {
            return Err(io::Error::other("one of its uploads has been dropped"));
        }
        let mut parts = Vec::from_iter(parent);
        parts.extend(own.iter().map(|part| (part.blob.clone(), part.slots.len())));
        parts.extend(deliveries.iter().map(|delivery| (delivery.blob.clone(), delivery.uploads.len())));
        let sites = parts.iter().map(|(_, sites)| sites).sum();
        let sum = store.begin(round, batch.id(), commitments_of(&format, 0..sites).end, false)?;
        // No other batch will have this id, so nothing could go on with an unfinished sum.
        store.discard(&sum);
        sum.sync_as_it_grows();
        let explain = |error| match error {
            SumError::Write(error) => store.failed_to_write(error),
            SumError::Damaged(blob) => {
                store.drop_damaged(&blob);
                let lost = own.iter().filter(|part| Arc::ptr_eq(&part.blob, &blob));
                lost.for_each(|part| self.intake.staging.close(&part.slots[0], Verdict::Again));
                deliveries.iter().filter(|it| Arc::ptr_eq(&it.blob, &blob)).for_each(|it| it.settle());
                io::Error::other("one of its parts is damaged")
            }
        };
        let making = async { self.intake.make_checked_sum(&format, parts, &sum).await.map_err(explain) };
        self.store(batch, &sum, making).await
    }

    async fn store(
        &self,
        batch: &Batch,
        blob: &Arc<Blob>,
        making: impl Future<Output = io::Result<()>>,
    ) -> io::Result<Vec<BootId>> {
        transfer::keep_batch(&self.log, &self.gossip, &self.intake.store, batch, blob, making).await
    }

    /// Uploads that got no verdict of their own stay staged for the next batch.
    async fn settle(
        &self,
        uploads: Vec<Proven>,
        deliveries: Vec<Arc<Delivery>>,
        verdicts: io::Result<Vec<Verdict>>,
    ) {
        let verdicts =
            verdicts.inspect_err(|error| warn!("a batch is made again: {error}")).unwrap_or_default();
        let is_in_vain = verdicts.iter().all(|verdict| *verdict == Verdict::Again);
        let mut of_deliveries = verdicts.iter().skip(uploads.len());
        for delivery in deliveries {
            let its_own = of_deliveries.by_ref().take(delivery.uploads.len());
            if its_own.filter(|verdict| **verdict != Verdict::Again).count() > 0 {
                delivery.settle();
            }
        }
        let judged =
            Vec::from_iter(uploads.into_iter().zip(verdicts).filter(|(_, it)| *it != Verdict::Again));
        // Each gets its own verdict before the end of another closes their accumulator.
        judged.iter().for_each(|(proven, verdict)| proven.slot.close(*verdict));
        judged.iter().for_each(|(proven, verdict)| self.intake.staging.close(&proven.slot, *verdict));
        if is_in_vain {
            sleep(self.log.timing.retry_pause()).await;
        }
    }
}

impl Rest {
    /// One slow batch was held up by a failure and not by its bytes, and resting would pay for that twice. No rest
    /// is longer than an offer is held, since that offer may be waiting for the room that the next batch frees.
    fn after(&mut self, batch: Duration) -> Duration {
        batch.min(std::mem::replace(&mut self.last_batch, batch)).min(OFFER_HOLD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_an_election_held_up_earns_no_longer_rest_than_the_one_before() {
        let mut rest = Rest::default();
        let rests =
            [300, 300, 1400, 300, 900, 900].map(|ms| rest.after(Duration::from_millis(ms)).as_millis());
        assert_eq!(rests, [0, 300, 300, 300, 300, 900]);
    }
}
