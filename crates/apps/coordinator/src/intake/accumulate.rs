//! Adds proven uploads to this node's running sum, stores it on enough replicas, and has the log accept it.
//!
//! A study has one batch under way at a time, which takes all the uploads that were proven during the last. So batches grow
//! with the load, and each supersedes the one before: what is kept grows with nodes, not with sites.
//!
//! Each batch is a copy of the whole sum, which costs more than receiving an upload. So the node rests between batches:
//! briefly under load, and for long while sites are still training, when the round could not close anyway.
//! When offers queue for memory, it also [absorbs](super::draft) uploads, so that a batch takes more than memory holds.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use wardround_identity::Digest;
use wardround_ledger::{Admission, Batch, BootId, Command, Outcome, ProvenUpload, Round, Verdict};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{OFFER_HOLD, RoundId, Stage, Work};

use super::Intake;
use super::batch_bytes::BatchBytes;
use super::draft::{Draft, Ready};
use super::slot::Slot;
use crate::copies::copy_to_peers;
use crate::log::Log;
use crate::peers::gossip::Gossip;
use crate::peers::{BatchLabel, Peer};
use crate::presence::Presence;
use crate::signals::StudySignals;

/// With this many uploads in a batch, its copy costs a twentieth of what receiving them does.
const MOST_ABSORBED: usize = 16;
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
}

/// The uploads of one batch.
struct Uploads {
    absorbed: Vec<(Arc<Slot>, ProvenUpload)>,
    staged: Vec<Ready>,
    may_absorb: bool,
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
        let (mut last_accepted, mut rest_until) = (None, Instant::now());
        let (mut rest, mut absorbed_in_vain) = (Rest::default(), None);
        for serial in 0.. {
            self.log.gather(signals.study).await;
            let staged = self.welcome_uploads(&signals, rest_until).await;
            let round = staged[0].0.upload.body.round_id();
            let parent = self.parent(round, last_accepted).await;
            let mut batch = Batch {
                study: round.study,
                round: round.number,
                maker: self.log.boot_id,
                serial,
                parent: parent.as_ref().map(|(id, _)| *id),
                uploads: Vec::new(),
                storing_nodes: Vec::new(),
                sum: None,
            };
            // A site can spoil a batch by sending its upload to two nodes. That may cost others theirs once a round.
            let may_absorb = absorbed_in_vain != Some(round);
            let (mut uploads, mut began) =
                (Uploads { absorbed: Vec::new(), staged, may_absorb }, Instant::now());
            let making = async {
                let draft = self.draft(&signals, round, parent.map(|(_, sum)| sum), &mut uploads).await?;
                let Some(draft) = draft else { return Ok(vec![Verdict::Again; uploads.slots().count()]) };
                began = Instant::now();
                batch.uploads = uploads.proven().cloned().collect();
                self.commit(batch.clone(), draft, &uploads.staged).await
            };
            let verdicts = tokio::select! {
                verdicts = making => verdicts,
                () = signals.past(round.number, Stage::Upload) => continue,
            };
            let pause = rest.after(began.elapsed());
            rest_until = Instant::now() + if pause < SHORTEST_REST { Duration::ZERO } else { pause };
            let id = batch.id();
            if self.sites_of(round, &id).is_some() {
                last_accepted = Some(id);
            } else if !uploads.absorbed.is_empty() {
                absorbed_in_vain = Some(round);
            }
            if is_planted(Bug::DuplicateCounted) && serial == 0 {
                continue;
            }
            self.settle(uploads, verdicts).await;
            self.rest_while_sites_train(round, pause * REST_PER_BATCH_WHILE_TRAINING).await;
        }
    }

    /// Begins a batch, and absorbs uploads for as long as that pays. There is no draft if the log would turn it down.
    async fn draft(
        &self,
        signals: &StudySignals,
        round: RoundId,
        parent: Option<(Arc<BatchBytes>, usize)>,
        uploads: &mut Uploads,
    ) -> io::Result<Option<Draft>> {
        if self.log.ledger().open_round(round).is_none() {
            return Ok(None);
        }
        let mut draft =
            Draft::new(self.intake.formats.of_round(round).await?, self.intake.pool.clone(), parent);
        while self.should_absorb(round, uploads) {
            uploads
                .absorbed
                .extend(uploads.staged.iter().map(|(slot, it)| (slot.clone(), it.upload.clone())));
            draft = draft.absorb(mem::take(&mut uploads.staged)).await?;
            let more = self.welcome_uploads(signals, Instant::now() + self.log.timing.suspicion());
            uploads.staged = timeout(self.log.timing.delayed_answer(), more).await.unwrap_or_default();
            uploads.staged.retain(|(slot, _)| slot.upload.body.round_id() == round);
            if !uploads.absorbed.iter().all(|(slot, _)| slot.is_absorbed() && self.is_welcome(slot)) {
                return Ok(None);
            }
        }
        Ok(Some(draft))
    }

    /// Absorbing pays only while offers wait for memory. It puts off the receipts, so it stops well before the round
    /// could close. It also risks that the uploads must be sent again, so it is only for a few that came quickly.
    fn should_absorb(&self, round: RoundId, uploads: &Uploads) -> bool {
        let (count, ledger) = (uploads.slots().count(), self.log.ledger());
        let in_all_drafts = count * ledger.cluster_config().nodes().len();
        let is_far_from_quorum =
            |round: &Round| round.accepted() + 2 * in_all_drafts <= round.invitation().quorum as usize;
        uploads.may_absorb
            && self.intake.staging.has_queue(round.study)
            && ledger.open_round(round).is_some_and(is_far_from_quorum)
            && count <= MOST_ABSORBED
            && !uploads.staged.is_empty()
            && uploads.staged.iter().all(|(_, proven)| proven.is_in_memory())
            && uploads.slots().all(|slot| slot.age() < self.log.timing.outage())
    }

    /// Rests for up to `longest`, unless the round might close or the node needs the room that a batch would free.
    async fn rest_while_sites_train(&self, round: RoundId, longest: Duration) {
        let (timing, began) = (self.log.timing, Instant::now());
        while let Some(time_box) = self.time_box_while_sites_train(round)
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
                && matches!(notes.work(site), Work::Fetching | Work::Training)
        };
        let settings = &ledger.studies().get(round.study)?.settings;
        let time_box = Duration::from_millis(settings.expected_training_ms);
        let waits = settings.inclusion_hundredths > 0 && notes.age < time_box;
        let mut owing = ledger.open_round(round)?.owing().filter_map(|site| ledger.roster().get(site));
        (waits && owing.any(|site| is_training(site.number))).then_some(time_box)
    }

    /// Waits for uploads that the log would accept. Those of one call are all for one round.
    async fn welcome_uploads(&self, signals: &StudySignals, rest_until: Instant) -> Vec<Ready> {
        loop {
            let proven = self.intake.staging.proven_uploads(signals.study, rest_until).await;
            // A closed round takes no batch, but may open again, so the uploads stay staged until the seal.
            if signals.keeping().borrow().awaits_seal {
                drop(proven);
                _ = signals.keeping().wait_for(|keeping| !keeping.awaits_seal).await;
                continue;
            }
            let (ledger, now) = (self.log.ledger(), self.log.now());
            let is_welcome =
                |(slot, _): &Ready| ledger.admit_again(&slot.upload.body, now) == Ok(Admission::Welcome);
            let (welcome, others): (Vec<_>, Vec<_>) = proven.into_iter().partition(is_welcome);
            others.iter().for_each(|(slot, _)| self.intake.staging.close(slot, Verdict::Again));
            if !welcome.is_empty() {
                return welcome;
            }
        }
    }

    fn is_welcome(&self, slot: &Slot) -> bool {
        self.log.ledger().admit_again(&slot.upload.body, self.log.now()) == Ok(Admission::Welcome)
    }

    /// How many sites the batch has, if the log still counts it.
    fn sites_of(&self, round: RoundId, id: &Digest) -> Option<usize> {
        let ledger = self.log.ledger();
        ledger.open_round(round)?.batches().find(|(batch, _)| *batch == id).map(|(_, kept)| kept.sites.len())
    }

    /// The batch that the next can supersede. A damaged one would pass its fault on under a new hash.
    async fn parent(&self, round: RoundId, id: Option<Digest>) -> Option<(Digest, (Arc<BatchBytes>, usize))> {
        let (id, sites) = id.zip(self.sites_of(round, &id?))?;
        Some((id, (self.intake.sound_batch(id).await?, sites)))
    }

    async fn commit(&self, mut batch: Batch, draft: Draft, staged: &[Ready]) -> io::Result<Vec<Verdict>> {
        let sum = Arc::new(draft.finish(staged, self.intake.tap.clone()).await?);
        let Batch { study, round, parent, serial, .. } = batch;
        let label = BatchLabel {
            id: batch.id(),
            study,
            round,
            parent,
            maker_nonce: self.log.boot_id.nonce,
            serial,
            bytes: sum.bytes().len(),
        };
        self.intake.batches.keep_proposed(&label, sum);
        batch.storing_nodes = tokio::select! {
            biased;
            () = self.intake.batches.until_held(&label.id, false) => return Ok(vec![Verdict::Again; batch.uploads.len()]),
            storing_nodes = self.keep(label) => storing_nodes,
        };
        match self.log.insist(Command::Batch(batch)).await {
            Outcome::Judged(verdicts) => Ok(verdicts),
            other => unreachable!("the ledger judges every batch, but answered {other:?}"),
        }
    }

    async fn keep(&self, label: BatchLabel) -> Vec<BootId> {
        let copy = async |peer: &Peer| {
            let sum = self.intake.batches.get(&label.id).ok_or(io::ErrorKind::Interrupted)?;
            let kept = peer.keep_batch(label, sum.share()).await;
            // This is the peer's answer to a copy that is damaged, which may be because this node's own is.
            if kept.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                self.intake.sound_batch(label.id).await;
            }
            kept
        };
        let copying = copy_to_peers(&self.log, &self.gossip, copy);
        tokio::join!(copying, self.intake.store.until_written(&label.id, &self.intake.batches)).0
    }

    /// Uploads that got no verdict of their own stay staged for the next batch. Those that were absorbed are sent again.
    async fn settle(&self, uploads: Uploads, verdicts: io::Result<Vec<Verdict>>) {
        let (staging, slots) = (&self.intake.staging, Vec::from_iter(uploads.slots().cloned()));
        drop(uploads);
        match verdicts {
            Ok(verdicts) => {
                let is_in_vain = verdicts.iter().all(|verdict| *verdict == Verdict::Again);
                for (slot, verdict) in slots.iter().zip(verdicts) {
                    if verdict != Verdict::Again || slot.is_absorbed() {
                        staging.close(slot, verdict);
                    }
                }
                if is_in_vain {
                    sleep(self.log.timing.retry_pause()).await;
                }
            }
            Err(error) => {
                warn!("cannot read staged uploads back, so their sites will send them again: {error}");
                slots.iter().for_each(|slot| staging.close(slot, Verdict::Again));
            }
        }
    }
}

impl Uploads {
    /// In the order in which they are added to the batch.
    fn slots(&self) -> impl Iterator<Item = &Arc<Slot>> {
        self.absorbed.iter().map(|(slot, _)| slot).chain(self.staged.iter().map(|(slot, _)| slot))
    }

    fn proven(&self) -> impl Iterator<Item = &ProvenUpload> {
        self.absorbed.iter().map(|(_, upload)| upload).chain(self.staged.iter().map(|(_, it)| &it.upload))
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
