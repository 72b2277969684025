//! Room for uploads until their batch is accepted.
//!
//! An upload cannot be taken out of a sum, so none is added before it is whole and its proof holds. Fast
//! uploads take turns in a share of the node's memory [budget](crate::budget). Slow ones would keep it from the others, so
//! they go to scratch files: at most one for each site in the cohort, and no more than the disk can spare.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use wardround_identity::{Digest, Name, Signed};
use wardround_ledger::{ProvenUpload, Verdict};
use wardround_net::blocking;
use wardround_protocol::{Cursor, OFFER_HOLD, RoundId, Stage, Timing, Upload};

use super::buffers::Pool;
use super::draft::Ready;
use super::scratch::Scratch;
use super::slot::{Ending, Room, Size, Slot};
use super::standby::StandbyCopies;
use crate::budget::LEAST_UPLOADS;
use crate::throttle::Throttle;

/// The rest of the budget is for batches, which come later and cannot wait.
const MEMORY_KIB: usize = 640 << 10;
/// Full memory that takes in less than this is waiting for its sites' links, not for this node's cores or its own link.
const BUSY_BYTES_PER_S: u64 = 100 << 20;
/// About the rate at which a disk takes bytes. Beyond it, more scratch files would not bring the uploads in any sooner.
const SCRATCH_BYTES_PER_S: u64 = 400 << 20;
/// A busy node takes no more uploads at once than this. On a full link each further upload slows the others, which makes
/// their links look slow too, so without a limit the node would go on until its disk was full.
const MOST_UPLOADS_WHILE_BUSY: usize = 128;

pub struct Staging {
    pub copies: StandbyCopies,
    /// Notified when a slot or a standby copy is opened.
    used: Notify,
    slots: Mutex<Slots>,
    queues: Mutex<BTreeMap<Digest, Queue>>,
    bytes_to_memory: AtomicU64,
    bytes_to_scratch: AtomicU64,
    arrivals: Mutex<BTreeMap<Digest, Arc<Arrivals>>>,
    /// When an offer last found no room.
    last_turned_away: Mutex<Option<Instant>>,
    pool: Pool,
    scratch: Scratch,
    throttle: Arc<Throttle>,
    /// An upload that has sent next to nothing for this long gives its memory to one that waits.
    stalled: Duration,
}

/// One study's queue for memory, so that a small upload never queues behind another study's large ones.
#[derive(Clone)]
struct Queue {
    /// The study's allowance. The budget bounds the sum of all studies' uploads.
    memory_kib: Arc<Semaphore>,
    /// Each offer that waits holds a reference to this.
    waiting: Arc<()>,
}

/// The signals that wake one study's verifier and batcher.
#[derive(Default)]
struct Arrivals {
    whole: Notify,
    proven: Notify,
}

#[derive(Default)]
struct Slots {
    /// The uploads under way, by study and site.
    by_site: BTreeMap<(Digest, Name), Arc<Slot>>,
    /// Each study's first round that can still take uploads.
    first_open_rounds: BTreeMap<Digest, u64>,
}

impl Staging {
    pub fn new(pool: Pool, scratch: Scratch, throttle: Arc<Throttle>, timing: Timing) -> Self {
        let (slots, bytes_to_memory, bytes_to_scratch, arrivals) = Default::default();
        Self {
            copies: StandbyCopies::default(),
            used: Notify::new(),
            slots,
            queues: Mutex::default(),
            bytes_to_memory,
            bytes_to_scratch,
            arrivals,
            last_turned_away: Mutex::default(),
            pool,
            scratch,
            throttle,
            stalled: timing.suspicion(),
        }
    }

    pub fn slot(&self, site: &Name, round: RoundId) -> Option<Arc<Slot>> {
        self.slots
            .lock()
            .by_site
            .get(&(round.study, site.clone()))
            .filter(|slot| slot.upload.body.round_id() == round)
            .cloned()
    }

    /// The site's slot for this round, which may be for other bytes. `None` if there is no room yet.
    pub async fn open(&self, upload: &Signed<Upload>, size: Size) -> io::Result<Option<Arc<Slot>>> {
        let (site, round) = (&upload.body.site, upload.body.round_id());
        if let Some(slot) = self.slot(site, round) {
            return Ok(Some(slot));
        }
        let new = match self.copies.take(upload) {
            Some(copy) => copy,
            None => match self.find_room(round.study, size.body).await? {
                Some(room) => Arc::new(Slot::new(upload.clone(), size, room)),
                None => {
                    *self.last_turned_away.lock() = Some(Instant::now());
                    return Ok(None);
                }
            },
        };
        let mut slots = self.slots.lock();
        if slots.first_open_rounds.get(&round.study).is_some_and(|&first| round.number < first) {
            return Ok(None);
        }
        slots.close_before(round);
        self.used.notify_one();
        Ok(Some(slots.by_site.entry((round.study, site.clone())).or_insert(new).clone()))
    }

    /// This node's standby copy of a peer's upload. There is none if the site has come here, or the disk has no room.
    pub fn standby_copy(&self, upload: Signed<Upload>, size: Size) -> io::Result<Option<Arc<Slot>>> {
        if self.slot(&upload.body.site, upload.body.round_id()).is_some() {
            return Ok(None);
        }
        let copy = self.copies.open(upload, size, &self.scratch);
        self.used.notify_one();
        copy
    }

    /// Waits until there is an upload or a standby copy here.
    pub async fn until_in_use(&self) {
        while self.slots.lock().by_site.is_empty() && self.copies.is_empty() {
            self.used.notified().await;
        }
    }

    pub fn note_received(&self, slot: &Slot, bytes: usize) {
        let total = if slot.fills_memory() { &self.bytes_to_memory } else { &self.bytes_to_scratch };
        total.fetch_add(bytes as u64, Relaxed);
    }

    pub fn note_completed(&self, study: Digest) {
        self.arrivals(study).whole.notify_one();
    }

    /// Waits until one of the study's uploads has arrived in full, and nobody has begun to verify it.
    pub async fn until_unverified(&self, study: Digest) {
        let arrivals = self.arrivals(study);
        while !self.of_study(study).iter().any(|slot| slot.is_unverified()) {
            arrivals.whole.notified().await;
        }
    }

    /// Takes up to `most` of those for verifying, the oldest first.
    pub fn take_unverified(&self, study: Digest, most: usize) -> Vec<(Arc<Slot>, Arc<Room>)> {
        let mut slots = self.of_study(study);
        slots.sort_by_key(|slot| slot.began);
        slots
            .into_iter()
            .filter_map(|slot| slot.take_unverified().map(|room| (slot, room)))
            .take(most)
            .collect()
    }

    pub fn note_proven(&self, slot: &Slot, upload: ProvenUpload) {
        slot.note_proven(upload);
        self.arrivals(slot.upload.body.study).proven.notify_one();
    }

    /// Returns the study's uploads that are proven. It waits until there are some, and up to `rest_until` for as long
    /// as most are not. They stay here until they are closed.
    pub async fn proven_uploads(&self, study: Digest, rest_until: Instant) -> Vec<Ready> {
        let arrivals = self.arrivals(study);
        loop {
            let slots = self.of_study(study);
            let (all, proven) =
                (slots.len(), slots.into_iter().filter_map(|slot| slot.proven().map(|it| (slot, it))));
            let proven = Vec::from_iter(proven);
            if proven.is_empty() {
                arrivals.proven.notified().await;
            } else if 2 * proven.len() >= all || Instant::now() >= rest_until {
                return proven;
            } else {
                drop(proven);
                _ = timeout_at(rest_until, arrivals.proven.notified()).await;
            }
        }
    }

    /// Whether an offer has found no room since then, or the study's whole uploads take half of its memory.
    pub fn has_lacked_room(&self, study: Digest, since: Instant) -> bool {
        let is_whole_in_memory =
            |slot: &&Arc<Slot>| slot.whole().is_some_and(|room| matches!(*room, Room::Memory(..)));
        let bytes: usize =
            self.of_study(study).iter().filter(is_whole_in_memory).map(|slot| slot.size.body).sum();
        *self.last_turned_away.lock() > Some(since) || bytes / 1024 > MEMORY_KIB / 2
    }

    /// Whether some of the study's offers are waiting for memory just now.
    pub fn has_queue(&self, study: Digest) -> bool {
        self.queues.lock().get(&study).is_some_and(|queue| Arc::strong_count(&queue.waiting) > 1)
    }

    /// How many uploads have arrived in full, and wait for the verifier.
    pub fn unverified(&self) -> usize {
        self.all().iter().filter(|slot| slot.is_unverified()).count()
    }

    pub fn whole_hashes(&self) -> BTreeSet<Digest> {
        self.all().iter().filter(|slot| slot.seems_whole()).map(|slot| slot.upload.body.hash).collect()
    }

    pub fn close(&self, slot: &Arc<Slot>, ending: impl Into<Ending>) {
        self.forget(slot);
        slot.close(ending);
    }

    /// Lets the site begin again, and tells nobody.
    pub fn forget(&self, slot: &Arc<Slot>) {
        let (mut slots, site) = (self.slots.lock(), &(slot.upload.body.study, slot.upload.body.site.clone()));
        if slots.by_site.get(site).is_some_and(|current| Arc::ptr_eq(current, slot)) {
            slots.by_site.remove(site);
        }
    }

    /// Drops every upload of this study that is too late at this point.
    pub fn close_before(&self, study: Digest, cursor: Cursor) {
        self.slots
            .lock()
            .close_before(RoundId { study, number: cursor.round + u64::from(cursor.stage > Stage::Upload) });
    }

    fn arrivals(&self, study: Digest) -> Arc<Arrivals> {
        self.arrivals.lock().entry(study).or_default().clone()
    }

    /// The study's uploads that take up room.
    fn of_study(&self, study: Digest) -> Vec<Arc<Slot>> {
        let mut slots = self.all();
        slots.retain(|slot| slot.upload.body.study == study && slot.has_room());
        slots
    }

    pub fn all(&self) -> Vec<Arc<Slot>> {
        self.slots.lock().by_site.values().cloned().collect()
    }

    async fn find_room(&self, study: Digest, len: usize) -> io::Result<Option<Room>> {
        const LOOKS: u32 = 4;
        let mut waiting = pin!(self.room_in_memory(study, len));
        let received = || (self.bytes_to_memory.load(Relaxed), self.bytes_to_scratch.load(Relaxed));
        let (memory_before, scratch_before) = received();
        for _ in 0..LOOKS {
            if let Ok(room) = timeout(OFFER_HOLD / LOOKS, &mut waiting).await {
                return room.map(Some);
            }
            self.evict_stalled().await?;
        }
        let (memory, scratch) = received();
        let [to_memory, to_scratch] =
            [memory - memory_before, scratch - scratch_before].map(|bytes| bytes / OFFER_HOLD.as_secs());
        let slots = self.of_study(study);
        // If peers answer late too, it is this node's own link that is slow, and more uploads would only crowd it.
        if !(are_mostly_filling(&slots) && has_use_for_more(to_memory, to_scratch, slots.len()))
            || self.throttle.is_crowded()
        {
            return Ok(None);
        }
        Ok(self.scratch.file_in_turn(len as u64)?.map(Room::Scratch))
    }

    async fn room_in_memory(&self, study: Digest, len: usize) -> io::Result<Room> {
        let kib = len.div_ceil(1024).min(MEMORY_KIB / LEAST_UPLOADS) as u32;
        let fresh = || Queue { memory_kib: Arc::new(Semaphore::new(MEMORY_KIB)), waiting: Arc::default() };
        let Queue { memory_kib, waiting: _waiting } =
            self.queues.lock().entry(study).or_insert_with(fresh).clone();
        let permit = memory_kib.acquire_many_owned(kib).await.map_err(io::Error::other)?;
        Ok(Room::Memory(self.pool.take_for_upload(study, len).await, permit))
    }

    async fn evict_stalled(&self) -> io::Result<()> {
        let Some(slot) = self.all().into_iter().find(|slot| slot.idles_in_memory(self.stalled)) else {
            return Ok(());
        };
        let Some(file) = self.scratch.file(slot.size.body as u64)? else { return Ok(()) };
        blocking(move || slot.move_to(file)).await
    }
}

/// Whether one more upload, in a scratch file, would raise what a node takes in. The rates are in bytes a second.
fn has_use_for_more(to_memory: u64, to_scratch: u64, uploads: usize) -> bool {
    let is_full = to_memory + to_scratch >= BUSY_BYTES_PER_S && uploads >= MOST_UPLOADS_WHILE_BUSY;
    to_memory < BUSY_BYTES_PER_S && to_scratch < SCRATCH_BYTES_PER_S && !is_full
}

/// Whether most of these uploads are still arriving. If not, their memory is waiting for the verifier, or for a
/// batch, as during an election, and will be free as soon as anything can count.
fn are_mostly_filling(slots: &[Arc<Slot>]) -> bool {
    2 * slots.iter().filter(|slot| slot.whole().is_some()).count() < slots.len()
}

impl Slots {
    fn close_before(&mut self, RoundId { study, number }: RoundId) {
        let first_open = self.first_open_rounds.entry(study).or_default();
        if number > *first_open {
            *first_open = number;
            let is_late = |upload: &Upload| upload.study == study && upload.round < number;
            let late = self.by_site.extract_if(.., |_, slot| is_late(&slot.upload.body));
            late.for_each(|(_, slot)| slot.close(Verdict::Again));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many uploads a node ends up taking at once, if its link and each site's link carry so many MiB a second.
    fn uploads_at_once(node: f64, site: f64) -> usize {
        let takes_more = |uploads: &usize| {
            let each = (site.min(node / *uploads as f64) * f64::from(1 << 20)) as u64;
            has_use_for_more(8 * each, (*uploads as u64 - 8) * each, *uploads)
        };
        (8..1000).take_while(takes_more).count() + 8
    }

    #[test]
    fn thin_links_all_get_a_place_but_a_full_link_does_not_send_every_upload_to_disk() {
        assert_eq!(uploads_at_once(1000.0, 0.05), 1000);
        assert_eq!(uploads_at_once(330.0, 100.0), 8);
        assert_eq!(uploads_at_once(330.0, 10.0), MOST_UPLOADS_WHILE_BUSY);
    }
}
