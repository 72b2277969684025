//! Keeps every accepted batch on enough replicas as they come and go.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::debug;
use wardround_identity::Digest;
use wardround_ledger::{BootId, Kept, NodeId, Round};
use wardround_protocol::{RoundId, Stage};

use super::slot::Slot;
use super::{Intake, upkeep};
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::peers::gossip::Gossip;
use crate::resources::signals::StudySignals;
use crate::store::batches::BatchStore;
use crate::store::batches::transfer;

/// Sees to this node's share of the copies, with a task for each study.
#[derive(Clone)]
pub struct BatchReplication {
    pub log: Arc<LogView>,
    pub gossip: Arc<Gossip>,
    pub lifecycle: Arc<Lifecycle>,
    pub intake: Arc<Intake>,
}

/// A batch that this node should have and does not.
struct Lacking {
    id: Digest,
    round: RoundId,
    source: NodeId,
}

/// Watches the progress of storing a closed round's batches.
#[derive(Default)]
struct Storing {
    /// How many copies the log knows to be stored, while this node is waiting for others to store more.
    copies: Option<usize>,
    deadline: Option<Instant>,
}

impl BatchReplication {
    pub async fn run(self) {
        self.log.signals().for_each_study(|signals| self.clone().replicate(signals)).await;
    }

    async fn replicate(self, signals: Arc<StudySignals>) {
        let (study, mut milestones) = (signals.study, signals.milestones());
        let mut under_way = BTreeSet::new();
        let mut fetches = FuturesUnordered::new();
        let mut storing = Storing::default();
        let (mut keeping, mut held) = (signals.keeping(), self.intake.store.changes());
        let mut reports = self.gossip.changes();
        loop {
            self.intake.store.sweep_batches(&self.log.ledger());
            let (deadline, now) = (storing.deadline(&self.log, study, &self.intake.store), Instant::now());
            let is_overdue = deadline.is_some_and(|deadline| deadline <= now);
            fetches.extend(
                self.lacking(study, is_overdue)
                    .into_iter()
                    .filter(|batch| under_way.insert(batch.id))
                    .map(|batch| self.fetch(batch)),
            );
            let has_round = milestones.borrow().cursor.stage != Stage::Ended;
            tokio::select! {
                Some(id) = fetches.next() => under_way.retain(|other| *other != id),
                _ = milestones.changed() => {}
                _ = keeping.changed() => {}
                _ = held.changed(), if has_round => {}
                _ = reports.changed(), if has_round => {}
                () = sleep_until(deadline.unwrap_or(now)), if deadline > Some(now) => {}
            }
        }
    }

    /// Whether each accepted batch has all its copies on nodes that are staying, or is on all of those.
    pub fn batches_are_safe(&self) -> bool {
        let mut inventories = self.gossip.inventories();
        inventories.insert(self.log.boot_id, self.intake.store.ids());
        let leavers = self.leavers();
        let ledger = self.log.ledger();
        let staying = || inventories.iter().filter(|(boot_id, _)| !leavers.contains(&boot_id.node));
        let needed = ledger.cluster_config().copies().min(staying().count());
        let is_safe = |(id, kept): (_, &Kept)| {
            staying()
                .filter(|(boot_id, batches)| batches.contains(id) || kept.storing_nodes.contains(boot_id))
                .count()
                >= needed
        };
        ledger.open_rounds().flat_map(Round::batches).all(is_safe)
    }

    /// Resolves once [`Self::batches_are_safe`] and `also` are both true. It looks again whenever the ledger, the
    /// batches, the peers' reports or the replica's status change.
    pub async fn until_safe_and(&self, also: impl Fn() -> bool) {
        let mut entries = self.log.changes();
        let (mut held, mut reports) = (self.intake.store.changes(), self.gossip.changes());
        let mut status = self.log.raft_status();
        while !(also() && self.batches_are_safe()) {
            tokio::select! {
                _ = entries.changed() => {}
                _ = held.changed() => {}
                _ = reports.changed() => {}
                _ = status.changed() => {}
            }
        }
    }

    /// Whether a site could go on at a peer with each upload that is under way here, or no peer is left to take it.
    pub fn uploads_are_handed_on(&self) -> bool {
        let leavers = self.leavers();
        let is_staying = |node| self.gossip.is_alive(node) && !leavers.contains(&node);
        // Nobody could go on with an accumulator, so it becomes a batch first.
        let awaits_a_batch = |slot: &Arc<Slot>| slot.accumulator().is_some() && slot.proven().is_some();
        self.uploads_only_here().is_empty() && !self.intake.staging.all().iter().any(awaits_a_batch)
            || !self.gossip.peers.replicas().any(|peer| is_staying(peer.id))
    }

    /// Stays until every peer has heard who has the copies. It moves the uploads that no peer has to the disk, so that their
    /// sites can go on after this node's restart.
    pub async fn leave_uploads(&self) {
        if self.intake.store.resumable().iter().any(|blob| !self.gossip.copies_of(&blob.key).is_empty()) {
            sleep(self.log.timing.suspicion()).await;
        }
        for slot in self.uploads_only_here() {
            if let Err(error) = wardround_net::blocking(move || slot.blob.spool.move_to_disk()).await {
                debug!("an upload will have to start over: {error}");
            }
        }
    }

    fn uploads_only_here(&self) -> Vec<Arc<Slot>> {
        let mut slots = self.intake.staging.all();
        slots.retain(|slot| {
            let (spool, elsewhere) = (&slot.blob.spool, self.gossip.copies_of(&slot.blob.key).pop_last());
            !slot.is_closed()
                && spool.chunking().chunks() > 1
                && spool.chunks() > elsewhere.map_or(0, |(chunks, _)| chunks)
        });
        slots
    }

    /// The nodes whose copies do not count. They will soon be gone, may never reach a disk, or are an aggregator's.
    fn leavers(&self) -> Vec<u64> {
        let statuses = self.gossip.statuses().into_iter();
        let stopping = statuses.filter(|peer| peer.leaving || peer.sickness.is_some()).map(|peer| peer.id);
        let is_leaving = self.lifecycle.is_leaving() || self.lifecycle.sickness().is_some();
        let this = is_leaving.then_some(self.log.boot_id.node);
        let mut leavers = Vec::from_iter(stopping.chain(this));
        let ledger = self.log.ledger();
        let config = ledger.cluster_config();
        leavers.extend(config.nodes().into_iter().filter(|&node| !config.keeps_versions(node)));
        leavers.extend(config.leaver());
        leavers
    }

    fn lacking(&self, study: Digest, storing_is_overdue: bool) -> Vec<Lacking> {
        let (inventories, own) = (self.gossip.inventories(), self.intake.store.ids());
        let leavers = self.leavers();
        let stays = |boot_id: &BootId| !leavers.contains(&boot_id.node);
        let ledger = self.log.ledger();
        let Some(round) = ledger.round_of(study) else { return Vec::new() };
        let lacks = |(&id, kept): (&Digest, &Kept)| {
            let (holders, others): (Vec<_>, Vec<_>) = inventories.iter().partition(|(boot_id, batches)| {
                batches.contains(&id) || kept.storing_nodes.contains(boot_id)
            });
            // Of the nodes without it, those with the lowest ids make up the number.
            let ahead = others
                .iter()
                .filter(|(boot_id, _)| boot_id.node < self.log.boot_id.node && stays(boot_id))
                .count();
            let staying = holders.iter().filter(|(boot_id, _)| stays(boot_id)).count();
            let is_short = stays(&self.log.boot_id) && staying + ahead < ledger.cluster_config().copies();
            // The log goes on only while a majority of the replicas work, and those are enough to store every batch.
            let must_step_in = storing_is_overdue
                && ledger.cluster_config().keeps_versions(self.log.boot_id.node)
                && !ledger.is_stored(kept);
            let sources = holders.iter().map(|(boot_id, _)| boot_id.node);
            let source = sources.max_by_key(|&node| (self.gossip.is_working(node), rand::random::<u32>()))?;
            (is_short || must_step_in).then_some(Lacking { id, round: round.id(), source })
        };
        round.batches().filter(|(id, _)| !own.contains(*id)).filter_map(lacks).collect()
    }

    async fn fetch(&self, Lacking { id, round, source }: Lacking) -> Digest {
        let copy = async {
            let (store, peer) =
                (&self.intake.store, self.gossip.peers.get(source).ok_or(io::ErrorKind::NotFound)?);
            let blob =
                transfer::pull(peer, id, store.loose(id), |len| store.begin(round, id, len, false)).await;
            let blob = blob.map_err(|error| store.failed_to_write(error))?;
            store.keep(id, blob, None).await
        };
        // A peer that works is better than one that is sick, and that is better than one that is silent.
        let rank = |node| (self.gossip.is_working(node), self.gossip.is_alive(node));
        let source_gone = self.gossip.until(|| {
            let mut inventories = self.gossip.inventories().into_iter();
            inventories.any(|(other, batches)| batches.contains(&id) && rank(other.node) > rank(source))
        });
        tokio::select! {
            copied = copy => if let Err(error) = copied {
                debug!("cannot fetch batch {id} from node {source}: {error}");
                sleep(self.log.timing.retry_pause()).await;
            },
            () = source_gone => {}
        }
        id
    }
}

impl Storing {
    /// When the replicas should copy the batches of a closed round that are still not stored. A storing node may answer its
    /// peers and yet be cut off from the log, or have a disk that hangs.
    ///
    /// There is no such time while this node is still writing, since other disks are probably as slow as its own.
    fn deadline(&mut self, log: &LogView, study: Digest, store: &BatchStore) -> Option<Instant> {
        let is_writing = !upkeep::unstored(log, study, store).is_empty();
        let ledger = log.ledger();
        let waiting = ledger.round_of(study).filter(|round| round.awaits_seal() && !is_writing);
        let copies = waiting.map(|round| round.batches().map(|(_, kept)| kept.stored_by.len()).sum());
        if copies != self.copies {
            *self = Self { copies, deadline: copies.map(|_| Instant::now() + log.timing.delayed_answer()) };
        }
        self.deadline
    }
}
