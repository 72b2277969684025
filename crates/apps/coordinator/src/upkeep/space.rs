//! Watches the free space. It first warns, and then keeps rounds from starting while an operator still has room to work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_ledger::{Ledger, NodeId, Study};
use wardround_net::blocking;
use wardround_protocol::{Room, RoomWait, RoundId, Stage, UploadSize};

use super::reserve;
use crate::intake::Intake;
use crate::log::LogView;
use crate::peers::chunk_transfer;
use crate::peers::gossip::Gossip;

/// The least free space that a node wants for its logs, which grow whatever the model's size.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const REMINDER: Duration = Duration::from_secs(3600);

/// Measures the room that is left on this node's disk.
pub struct Gauge {
    disk: Disk,
    log: Arc<LogView>,
    gossip: Arc<Gossip>,
    intake: Arc<Intake>,
    warn_below_versions: u64,
    /// The free space as of the last check. Asking each time would let a network volume that hangs stop every report
    /// and health check.
    free_bytes: Mutex<Option<u64>>,
    /// The bytes of all saved versions at the last three checks, oldest first. Every peer's figure is newer than the oldest.
    saved_at_checks: Mutex<Option<[u64; 3]>>,
    /// The free space and what the open rounds had taken of the disk, at the last three checks. One check may come just
    /// before a finished round's files are erased.
    room_at_checks: Mutex<Option<[u64; 3]>>,
    /// What each study's first model says of its uploads, once this node has read it.
    first_uploads: Mutex<BTreeMap<Digest, UploadSize>>,
}

#[derive(Clone, Copy)]
pub struct Space {
    pub free_bytes: u64,
    pub versions_left: Option<u64>,
    pub is_low: bool,
}

impl Gauge {
    pub fn new(
        disk: Disk,
        log: Arc<LogView>,
        gossip: Arc<Gossip>,
        intake: Arc<Intake>,
        warn_below_versions: u64,
    ) -> Self {
        let free_bytes = Mutex::new(disk.free_bytes().ok());
        let (saved_at_checks, room_at_checks, first_uploads) = Default::default();
        Self {
            free_bytes,
            saved_at_checks,
            room_at_checks,
            first_uploads,
            disk,
            log,
            gossip,
            intake,
            warn_below_versions,
        }
    }

    /// `None` if the file system does not say.
    pub fn measure(&self) -> Option<Space> {
        let free_bytes = (*self.free_bytes.lock())?;
        // A further version of each study.
        let version_bytes = self.log.ledger().studies().in_use().map(bytes_of_a_further_version).sum();
        let to_work_in = {
            let ledger = self.log.ledger();
            let needs = ledger.studies().in_use().map(|study| self.room_of(study).for_versions(1));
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
        self.wait_with_margin(ledger, study, 0).or_else(|| self.wait_of_uploads(ledger, study))
    }

    /// Whether a round may start. A quick study saves many versions between two checks, and those take room too.
    pub fn allows_a_round(&self, ledger: &Ledger, study: &Study) -> bool {
        let checks = *self.saved_at_checks.lock();
        let unmeasured = checks.map_or(0, |[oldest, ..]| self.saved_bytes(ledger).saturating_sub(oldest));
        // The weights of a model that has not been read yet may have one byte each, and not four.
        let unknown = if self.upload_of(study).is_some() { 0 } else { 3 * self.room_of(study).round_bytes };
        self.wait_with_margin(ledger, study, unmeasured + unknown).is_none()
    }

    /// Whether every working replica has the room to keep all of this round's uploads as they are.
    pub fn can_keep_whole(&self, ledger: &Ledger, round: RoundId, upload_bytes: u64) -> bool {
        let Some((study, open)) = ledger.studies().get(round.study).zip(ledger.open_round(round)) else {
            return false;
        };
        let (room, sites, accepted) =
            (self.room_of(study), open.invited() as u64, open.uploads().count() as u64);
        let works = |node| node == self.log.boot_id.node || self.gossip.is_working(node);
        let can = |(node, free)| !works(node) || room.can_keep_whole(free, upload_bytes, sites, accepted);
        self.of_replicas(ledger).into_iter().all(can)
    }

    /// Set if most replicas are turning the open round's uploads away, as when something else has filled their disks.
    fn wait_of_uploads(&self, ledger: &Ledger, study: &Study) -> Option<RoomWait> {
        let round = study.round()?.id();
        let own = self.intake.staging.rooms.lacks().into_iter().find(|it| it.0 == round);
        let mut lacks = self.gossip.lacks_of_room(round);
        lacks.extend(own.map(|(_, needed)| (self.log.boot_id.node, needed)));
        let (&needed_bytes, answering) = (lacks.values().max()?, self.of_replicas(ledger));
        let has_room = |node| answering.contains_key(&node) && !lacks.contains_key(&node);
        let goes_on = ledger.cluster_config().has_majority_of(has_room)
            || ledger.studies().is_past(round, Stage::Upload);
        (!goes_on).then(|| RoomWait { needed_bytes, nodes: lacks.into_keys().collect() })
    }

    fn wait_with_margin(&self, ledger: &Ledger, study: &Study, margin: u64) -> Option<RoomWait> {
        if study.is_finished() {
            return None;
        }
        let (needed_bytes, free) = (self.needed_bytes(ledger, study), self.of_replicas(ledger));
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
        let with_its_rounds = self.room_at_checks.lock().and_then(|checks| checks.into_iter().max());
        let room = with_its_rounds.filter(|_| own >= Room::SPARE_BYTES).unwrap_or(own);
        let others_can = |needed: u64| {
            // The round under way may have taken a part of what the others had.
            let enough = needed.min(own + needed / 2);
            let can = |node| self.gossip.is_working(node) && free.get(&node).is_some_and(|&it| it >= enough);
            ledger.cluster_config().has_majority_of(can)
        };
        let running = ledger.studies().iter().filter(|study| !study.is_finished());
        let needed =
            running.map(|study| self.needed_bytes(&ledger, study)).find(|&it| room < it && others_can(it))?;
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
        let reading =
            self.log.signals().for_each_study(|signals| self.clone().read_first_model(signals.study));
        tokio::join!(reading, self.check_regularly());
    }

    async fn read_first_model(self: Arc<Self>, study: Digest) {
        let charter = || {
            let ledger = self.log.ledger();
            let is_unknown = |study: &&Study| !study.is_finished() && self.upload_of(study).is_none();
            ledger.studies().get(study).filter(is_unknown).map(|study| study.charter.body.clone())
        };
        while let Some(charter) = charter() {
            // The model is on its way to this node when the study starts.
            sleep(self.log.timing.suspicion()).await;
            if self.log.keeps_versions()
                && let Ok(layout) = self.intake.formats.layout(study).await
            {
                self.first_uploads.lock().insert(study, UploadSize::before_any(&charter, &layout));
            }
        }
        std::future::pending().await
    }

    /// The scratch files of a sealed round and its new version are not counted, so it is taken to use all its room.
    fn note_room(&self, measured: u64) {
        let ledger = self.log.ledger();
        let cursors = ledger.studies().cursors();
        let is_sealed =
            |it: &&Study| it.round().is_some_and(|round| cursors.is_past(round.id(), Stage::Upload));
        let uncounted =
            ledger.studies().iter().filter(is_sealed).map(|it| self.room_of(it).round_bytes).sum();
        let mut checks = self.room_at_checks.lock();
        let [_, older, newer] = checks.unwrap_or([measured; 3]);
        *checks = Some([older, newer, newer.clamp(measured, measured.saturating_add(uncounted))]);
    }

    async fn check_regularly(&self) {
        let mut next_warning = Instant::now();
        loop {
            sleep(self.log.timing.suspicion()).await;
            let saved = self.saved_bytes(&self.log.ledger());
            let [_, older, newer] = self.saved_at_checks.lock().unwrap_or([saved; 3]);
            *self.saved_at_checks.lock() = Some([older, newer, saved]);
            let disk = self.disk.clone();
            let free_bytes = blocking(move || reserve::adjust(&disk).ok()).await;
            if let Some(free_bytes) = free_bytes {
                self.note_room(free_bytes.saturating_add(self.intake.store.bytes_on_disk()));
            }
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

    /// The free space that a round of this study needs, beside the other studies' rounds that are under way.
    fn needed_bytes(&self, ledger: &Ledger, study: &Study) -> u64 {
        let at_work = ledger.studies().iter().filter(|it| it.round().is_some() || it.digest == study.digest);
        Room::SPARE_BYTES + at_work.map(|it| self.room_of(it).round_bytes).sum::<u64>()
    }

    /// A count that grows with each saved version, by the room that it takes.
    fn saved_bytes(&self, ledger: &Ledger) -> u64 {
        let of_study =
            |study: &Study| study.newest().step().saturating_mul(self.room_of(study).version_bytes);
        ledger.studies().iter().map(of_study).fold(0, u64::saturating_add)
    }

    fn room_of(&self, study: &Study) -> Room {
        let (charter, model_bytes) = (&study.charter.body, study.newest().bytes);
        let guess =
            UploadSize { bytes: 0, parameters: model_bytes.saturating_sub(charter.tensors.fixed_bytes) / 4 };
        Room::for_study(charter, study.settings(), model_bytes, self.upload_of(study).unwrap_or(guess))
    }

    fn upload_of(&self, study: &Study) -> Option<UploadSize> {
        study.encoding_status().upload.or_else(|| self.first_uploads.lock().get(&study.digest).copied())
    }
}

/// The chunks in a model's fixed part are stored only once.
pub fn bytes_of_a_further_version(study: &Study) -> u64 {
    let (bytes, fixed_bytes) = (study.newest().bytes, study.charter.body.tensors.fixed_bytes);
    chunk_transfer::chunking(bytes).map_or(bytes, |chunking| chunking.bytes_beyond(fixed_bytes))
}
