//! Watches the free space. It first warns, and then keeps rounds from starting while an operator still has room to work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::warn;
use wardround_disk::Disk;
use wardround_ledger::{Ledger, NodeId, Study};
use wardround_net::blocking;
use wardround_protocol::{Room, RoomWait};

use super::reserve;
use crate::chunk_transfer;
use crate::log::LogView;
use crate::peers::gossip::Gossip;

/// The least free space that a node wants for its logs, which grow whatever the model's size.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const REMINDER: Duration = Duration::from_secs(3600);

/// Measures the room that is left on this node's disk.
pub struct Gauge {
    disk: Disk,
    log: Arc<LogView>,
    gossip: Arc<Gossip>,
    warn_below_versions: u64,
    /// The free space as of the last check. Asking each time would let a network volume that hangs stop every report
    /// and health check.
    free_bytes: Mutex<Option<u64>>,
    /// The bytes of all saved versions at the last three checks, oldest first. Every peer's figure is newer than the oldest.
    saved_at_checks: Mutex<Option<[u64; 3]>>,
}

#[derive(Clone, Copy)]
pub struct Space {
    pub free_bytes: u64,
    pub versions_left: Option<u64>,
    pub is_low: bool,
}

impl Gauge {
    pub fn new(disk: Disk, log: Arc<LogView>, gossip: Arc<Gossip>, warn_below_versions: u64) -> Self {
        let (free_bytes, saved_at_checks) = (Mutex::new(disk.free_bytes().ok()), Mutex::default());
        Self { free_bytes, saved_at_checks, disk, log, gossip, warn_below_versions }
    }

    /// `None` if the file system does not say.
    pub fn measure(&self) -> Option<Space> {
        let free_bytes = (*self.free_bytes.lock())?;
        // A further version of each study.
        let version_bytes = self.log.ledger().studies().in_use().map(bytes_of_a_further_version).sum();
        let to_work_in = {
            let ledger = self.log.ledger();
            let needs = ledger.studies().in_use().map(|study| room_of(study).for_versions(1));
            needs.max().unwrap_or(0).saturating_sub(version_bytes)
        };
        let versions_left = free_bytes
            .saturating_sub(to_work_in)
            .checked_div(version_bytes)
            .filter(|_| self.log.keeps_versions());
        let has_few_left = versions_left.is_some_and(|left| left < self.warn_below_versions);
        Some(Space { free_bytes, versions_left, is_low: has_few_left || free_bytes < LEAST_FREE_BYTES })
    }

    /// Set if this study cannot go on, because too few replicas have the room for a round.
    pub fn wait(&self, ledger: &Ledger, study: &Study) -> Option<RoomWait> {
        self.wait_with_margin(ledger, study, 0)
    }

    /// Whether a round may start. A quick study saves many versions between two checks, and those take room too.
    pub fn allows_a_round(&self, ledger: &Ledger, study: &Study) -> bool {
        let checks = *self.saved_at_checks.lock();
        let unmeasured = checks.map_or(0, |[oldest, ..]| saved_bytes(ledger).saturating_sub(oldest));
        self.wait_with_margin(ledger, study, unmeasured).is_none()
    }

    fn wait_with_margin(&self, ledger: &Ledger, study: &Study, margin: u64) -> Option<RoomWait> {
        if study.finished {
            return None;
        }
        let (needed_bytes, free) = (needed_bytes(ledger, study), self.of_replicas(ledger));
        // A round that is under way has taken some of its room already.
        let least =
            if study.round().is_some() { Room::SPARE_BYTES } else { needed_bytes.saturating_add(margin) };
        let nodes = Vec::from_iter(free.keys().copied().filter(|node| free[node] < least));
        let has_room = |node| free.get(&node).is_some_and(|&free| free >= least);
        let must_wait = !nodes.is_empty() && !ledger.cluster_config().has_majority_of(has_room);
        must_wait.then_some(RoomWait { needed_bytes, nodes })
    }

    /// Why this replica should leave the rounds to the others, if it lacks the room for one and a majority has much more.
    pub fn reason_to_step_aside(&self) -> Option<String> {
        let (ledger, me) = (self.log.ledger(), self.log.boot_id.node);
        let free = self.of_replicas(&ledger);
        let own = *free.get(&me)?;
        let others_can = |needed: u64| {
            // The round under way may have taken a part of what the others had.
            let enough = needed.min(own + needed / 2);
            let can = |node| self.gossip.is_working(node) && free.get(&node).is_some_and(|&it| it >= enough);
            ledger.cluster_config().has_majority_of(can)
        };
        let running = ledger.studies().iter().filter(|study| !study.finished);
        let needed =
            running.map(|study| needed_bytes(&ledger, study)).find(|&it| own < it && others_can(it))?;
        Some(format!("its disk is nearly full, and a round needs {} MB free", needed.div_ceil(1_000_000)))
    }

    /// The free space of each replica that answers. One whose file system does not say is taken to have enough.
    fn of_replicas(&self, ledger: &Ledger) -> BTreeMap<NodeId, u64> {
        let own = (self.log.boot_id.node, *self.free_bytes.lock());
        let all = self.gossip.statuses().into_iter().map(|peer| (peer.id, peer.free_bytes)).chain([own]);
        let replicas = all.filter(|&(node, _)| ledger.cluster_config().may_vote(node));
        replicas.map(|(node, free)| (node, free.unwrap_or(u64::MAX))).collect()
    }

    pub async fn watch(self: Arc<Self>) {
        let mut next_warning = Instant::now();
        loop {
            sleep(self.log.timing.suspicion()).await;
            let saved = saved_bytes(&self.log.ledger());
            let [_, older, newer] = self.saved_at_checks.lock().unwrap_or([saved; 3]);
            *self.saved_at_checks.lock() = Some([older, newer, saved]);
            let disk = self.disk.clone();
            let free_bytes = blocking(move || reserve::adjust(&disk).ok()).await;
            *self.free_bytes.lock() = free_bytes;
            if let Some(Space { free_bytes, versions_left, is_low: true }) = self.measure()
                && Instant::now() >= next_warning
            {
                warn!(
                    free_bytes,
                    versions_left, "the disk is filling; grow it, or see `wardround cluster archive --help`"
                );
                next_warning = Instant::now() + REMINDER;
            }
        }
    }
}

/// The free space that a round of this study needs, beside the other studies' rounds that are under way.
fn needed_bytes(ledger: &Ledger, study: &Study) -> u64 {
    let at_work = ledger.studies().iter().filter(|it| it.round().is_some() || it.digest == study.digest);
    Room::SPARE_BYTES + at_work.map(|it| room_of(it).round_bytes).sum::<u64>()
}

/// A count that grows with each saved version, by the room that it takes.
fn saved_bytes(ledger: &Ledger) -> u64 {
    let of_study = |study: &Study| study.newest().number.saturating_mul(room_of(study).version_bytes);
    ledger.studies().iter().map(of_study).fold(0, u64::saturating_add)
}

fn room_of(study: &Study) -> Room {
    Room::for_study(
        &study.charter.body,
        &study.settings,
        study.newest().bytes,
        study.encoding_status().upload,
    )
}

/// The chunks in a model's fixed part are stored only once.
fn bytes_of_a_further_version(study: &Study) -> u64 {
    let (bytes, fixed_bytes) = (study.newest().bytes, study.charter.body.tensors.fixed_bytes);
    chunk_transfer::chunking(bytes).map_or(bytes, |chunking| chunking.bytes_beyond(fixed_bytes))
}
