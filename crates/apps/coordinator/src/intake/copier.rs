//! Copies uploads to peers while they arrive, and fetches what a peer has of an upload whose site has come here.
//!
//! In a round of few sites, each upload is copied at once to the replicas that will store it, so that its receipt follows
//! its last byte. In a round of many, peers get only sums. An upload is then copied only if starting over would cost its site
//! much: when it is slow, or when this node is being stopped.
//!
//! Nothing is promised about a copy until it is a batch. The node that takes the rest of an upload checks all of it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;
use wardround_ledger::NodeId;
use wardround_protocol::OFFER_HOLD;

use super::Intake;
use super::slot::Slot;
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::peers::gossip::Gossip;
use crate::peers::spread::spread_patiently;
use crate::peers::{CopyLabel, Peer};
use crate::resources::study_queues::StudyQueues;
use crate::store::batches::transfer;
use crate::store::copies::next_replicas;

/// The most chunks of an upload that are copied in one turn.
const CHUNKS_PER_TURN: usize = 64;
/// A copy that runs faster than this needs no turn. Its link has room, and it is one connection's threads that set the pace.
const FAST_BYTES_PER_S: f64 = 150e6;

#[derive(Clone)]
pub struct Copier {
    log: Arc<LogView>,
    gossip: Arc<Gossip>,
    lifecycle: Arc<Lifecycle>,
    intake: Arc<Intake>,
    /// A study's uploads take turns on the link to each peer. On a full link their copies then get no more than one upload
    /// does. They fall behind, and the uploads go into a sum.
    turns: Arc<Mutex<BTreeMap<NodeId, StudyQueues>>>,
}

/// Fetches the chunks that a peer has and the slot lacks. It returns false if that is still going on after [`OFFER_HOLD`].
pub async fn catch_up(intake: &Intake, gossip: &Arc<Gossip>, slot: &Arc<Slot>) -> bool {
    let fetching = async {
        let is_wanted = || !slot.is_whole() && !intake.store.is_spoiled(slot.blob.key);
        let copies = gossip.copies_of(&slot.blob.key).into_iter().rev();
        for (chunks, source) in copies.filter(|_| is_wanted()) {
            let mut asked = slot.fetching.clone().lock_owned().await;
            if chunks <= slot.blob.spool.chunks() || asked.insert(source, chunks) >= Some(chunks) {
                continue;
            }
            let (gossip, slot) = (gossip.clone(), slot.clone());
            let pull = async move {
                let (Some(peer), _asked) = (gossip.peers.get(source), asked) else { return };
                let pulling =
                    transfer::pull(peer, slot.blob.key, Some(slot.blob.clone()), |_| Ok(slot.blob.clone()));
                tokio::select! {
                    pulled = pulling => pulled.map_or_else(|it| debug!("node {source} gave no upload: {it}"), drop),
                    () = gossip.until(|| !gossip.is_working(source)) => {}
                    _ = slot.ending() => {}
                }
            };
            _ = tokio::spawn(pull).await;
        }
    };
    timeout(OFFER_HOLD, fetching).await.is_ok()
}

impl Copier {
    pub fn new(
        log: Arc<LogView>,
        gossip: Arc<Gossip>,
        lifecycle: Arc<Lifecycle>,
        intake: Arc<Intake>,
    ) -> Self {
        Self { log, gossip, lifecycle, intake, turns: Arc::default() }
    }

    pub async fn run(self) {
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                slots = self.intake.staging.newly_opened() => {
                    slots.into_iter().for_each(|slot| _ = tasks.spawn(self.clone().look_after(slot)));
                }
                Some(ended) = tasks.join_next() => assert!(!ended.is_err_and(|it| it.is_panic()), "a copy panicked"),
            }
        }
    }

    async fn look_after(self, slot: Arc<Slot>) {
        tokio::select! {
            _ = slot.ending() => {}
            _ = async { tokio::join!(self.copy(&slot), self.close_once_accepted(&slot)) } => {}
        }
    }

    /// Frees the room of an upload whose site has gone on at another node.
    async fn close_once_accepted(&self, slot: &Arc<Slot>) {
        let upload = &slot.upload.body;
        let is_accepted = || {
            self.log.ledger().open_round(upload.round_id()).is_some_and(|it| it.has_accepted(&upload.site))
        };
        while !(slot.has_idled_for(self.log.timing.suspicion()) && is_accepted()) {
            sleep(self.log.timing.suspicion()).await;
        }
        self.intake.staging.close(slot, wardround_ledger::Verdict::Again);
    }

    /// An aggregator makes no copies, so it sends an upload that needs one to the replicas, as early as it can tell.
    /// None does in a study whose sites get their whole time box again when a node fails.
    async fn turn_away_if_slow(&self, slot: &Arc<Slot>) {
        let (timing, time_box) = (self.log.timing, self.time_box(slot));
        while !slot.has_its_words() {
            let is_leaving = timeout(timing.suspicion(), self.lifecycle.until_leaving()).await.is_ok();
            if is_leaving || self.is_slow(slot) && timing.slow_upload(time_box) < time_box {
                return self.intake.turn_away(slot);
            }
        }
    }

    async fn copy(&self, slot: &Arc<Slot>) {
        if self.log.is_an_aggregator() {
            return self.turn_away_if_slow(slot).await;
        }
        let is_stored = slot.copied.lock().is_some();
        while !is_stored
            && timeout(self.log.timing.suspicion(), self.lifecycle.until_leaving()).await.is_err()
        {
            if self.is_slow(slot) {
                break;
            }
        }
        let copies = self.log.ledger().cluster_config().copies() - 1;
        let (needed, progress) = (if is_stored { copies } else { 1 }, Mutex::new(BTreeMap::new()));
        if needed == 0 {
            *slot.copied.lock() = Some(slot.size.body);
        }
        let note = |peer: NodeId, chunks: usize| {
            let mut progress = progress.lock();
            progress.insert(peer, slot.blob.spool.chunking().range_of(chunks).start);
            let mut bytes = Vec::from_iter(progress.values().copied());
            bytes.sort_unstable();
            if let Some(copied) = &mut *slot.copied.lock() {
                *copied = bytes.into_iter().nth_back(needed - 1).unwrap_or(0);
            }
        };
        let follow = async |peer: &Peer| match self
            .follow(peer, slot, is_stored, |chunks| note(peer.id, chunks))
            .await
        {
            // The peer has other bytes. A site could bring that about again and again, so its upload goes into a sum.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                *slot.copied.lock() = None;
                Ok(())
            }
            other => other.inspect_err(|_| note(peer.id, 0)),
        };
        spread_patiently(&self.gossip, &next_replicas(&self.log, &self.gossip), needed, None, follow).await;
    }

    /// Sends the peer each chunk soon after it has arrived, until the upload is left to a batch.
    async fn follow(
        &self,
        peer: &Peer,
        slot: &Arc<Slot>,
        is_stored: bool,
        note: impl Fn(usize),
    ) -> io::Result<()> {
        let (blob, label) =
            (&slot.blob, CopyLabel { is_for_a_batch: is_stored, ..CopyLabel::of(&slot.blob) });
        let turns = self.turns.lock().entry(peer.id).or_default().of(blob.round.study);
        blob.until_longer_than(0).await;
        let mut has = transfer::push(peer, label, blob, 0..0).await?.chunks;
        let mut is_fast = false;
        loop {
            note(has);
            blob.until_longer_than(has).await;
            // The turn may come long after this.
            let pushing = async {
                let is_wanted =
                    if is_stored { slot.copied.lock().is_some() } else { slot.proven().is_none() };
                let chunks = has..blob.spool.chunks().min(has + CHUNKS_PER_TURN);
                if !is_wanted || chunks.is_empty() {
                    return None;
                }
                let (began, bytes) = (Instant::now(), transfer::len_of(blob, chunks.clone()) as f64);
                let copied = transfer::push(peer, label, blob, chunks).await;
                Some((copied, bytes > FAST_BYTES_PER_S * began.elapsed().as_secs_f64()))
            };
            let skips_turn = is_fast || self.lifecycle.is_leaving();
            let pushed = if skips_turn { pushing.await } else { turns.then(pushing).await };
            let Some((copied, was_fast)) = pushed else { return Ok(()) };
            (has, is_fast) = (copied?.chunks, was_fast);
            if !is_stored {
                _ = timeout(self.log.timing.suspicion(), self.lifecycle.until_leaving()).await;
            }
        }
    }

    fn is_slow(&self, slot: &Slot) -> bool {
        slot.will_take_longer_than(self.log.timing.slow_upload(self.time_box(slot)))
    }

    fn time_box(&self, slot: &Slot) -> Duration {
        let ledger = self.log.ledger();
        let study = ledger.studies().get(slot.upload.body.study);
        Duration::from_millis(study.map_or(0, |study| study.settings().expected_training_ms))
    }
}
