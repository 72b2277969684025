//! Room for uploads until their batch is accepted.
//!
//! An upload cannot be taken out of a sum, so none is added before it is whole and its proof holds.

mod rooms;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{io, mem};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use wardround_identity::{Digest, Name, Signed};
use wardround_ledger::{ProvenUpload, Verdict};
use wardround_protocol::{Cursor, Refusal, RoundId, Stage, Timing, Upload};

pub use self::rooms::Rooms;
use super::slot::{Ending, Proven, Size, Slot};
use super::store::BatchStore;
use crate::resources::budget::Account;

/// With this many uploads in a batch, its copy costs a sixteenth of what receiving them does.
pub const ENOUGH_FOR_A_BATCH: usize = 16;

pub struct Staging {
    pub rooms: Rooms,
    store: Arc<BatchStore>,
    slots: Mutex<Slots>,
    /// Notified when a slot is added to [`Slots::new`].
    opened: Notify,
    arrivals: Mutex<BTreeMap<Digest, Arc<Arrivals>>>,
    /// When an offer last found no room.
    last_turned_away: Mutex<Option<Instant>>,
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
    /// Those of several chunks that the [copier](super::copier) has not seen yet.
    new: Vec<Arc<Slot>>,
    /// Each study's first round that can still take uploads.
    first_open_rounds: BTreeMap<Digest, u64>,
}

impl Staging {
    pub fn new(rooms: Rooms, store: Arc<BatchStore>) -> Self {
        let (slots, opened, arrivals, last_turned_away) = Default::default();
        Self { rooms, store, slots, opened, arrivals, last_turned_away }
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
    /// An upload that `is_stored` will be a batch by itself, if its copies keep up.
    pub async fn open(
        &self,
        upload: &Signed<Upload>,
        size: Size,
        is_stored: bool,
    ) -> io::Result<Option<Arc<Slot>>> {
        let (site, round) = (&upload.body.site, upload.body.round_id());
        if let Some(slot) = self.slot(site, round) {
            return Ok(Some(slot));
        }
        let Some(new) = self.rooms.find(self, upload, size, is_stored).await?.map(Arc::new) else {
            *self.last_turned_away.lock() = Some(Instant::now());
            return Ok(None);
        };
        if is_stored {
            *new.copied.lock() = Some(0);
            new.blob.sync_as_it_grows();
        }
        Ok(self.insert(new))
    }

    /// Like [`Self::open`], for an aggregator. It keeps its uploads until their round ends, so none may stay in memory.
    pub async fn open_on_disk(&self, upload: &Signed<Upload>, size: Size) -> io::Result<Option<Arc<Slot>>> {
        if let Some(slot) = self.slot(&upload.body.site, upload.body.round_id()) {
            return Ok(Some(slot));
        }
        Ok(self.rooms.on_disk(self, upload, size, false).await?.and_then(|new| self.insert(Arc::new(new))))
    }

    fn insert(&self, new: Arc<Slot>) -> Option<Arc<Slot>> {
        let (site, round) = (&new.upload.body.site, new.upload.body.round_id());
        let mut slots = self.slots.lock();
        if slots.first_open_rounds.get(&round.study).is_some_and(|&first| round.number < first) {
            return None;
        }
        slots.close_before(round);
        let slot = slots.by_site.entry((round.study, site.clone())).or_insert(new.clone()).clone();
        if Arc::ptr_eq(&slot, &new) && new.blob.spool.chunking().chunks() > 1 {
            slots.new.push(new);
            self.opened.notify_one();
        }
        Some(slot)
    }

    pub async fn newly_opened(&self) -> Vec<Arc<Slot>> {
        self.opened.notified().await;
        mem::take(&mut self.slots.lock().new)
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
    pub fn take_unverified(&self, study: Digest, most: usize) -> Vec<Arc<Slot>> {
        let mut slots = self.of_study(study);
        slots.sort_by_key(|slot| slot.began);
        slots.into_iter().filter(|slot| slot.take_unverified()).take(most).collect()
    }

    pub fn note_proven(&self, slot: &Slot, upload: ProvenUpload) {
        slot.note_proven(upload);
        self.arrivals(slot.upload.body.study).proven.notify_one();
    }

    /// Resolves when a further upload of the study has been proven, or sooner.
    pub async fn next_proven(&self, study: Digest) {
        self.arrivals(study).proven.notified().await;
    }

    /// Returns the study's uploads that are proven. It waits until there are some, and up to `rest_until` for as long
    /// as over a quarter are not. They stay here until they are closed.
    ///
    /// Copies that lag show a full link, which one sum burdens less than several. So it then waits for the other uploads too.
    pub async fn proven_uploads(&self, study: Digest, rest_until: Instant, timing: Timing) -> Vec<Proven> {
        let (arrivals, mut first_seen) = (self.arrivals(study), None);
        loop {
            let slots = self.of_study(study);
            let proven = Vec::from_iter(slots.iter().filter_map(|slot| slot.proven()));
            let is_coming =
                |slot: &Arc<Slot>| slot.proven().is_none() && !slot.has_idled_for(timing.suspicion());
            let (now, are_most) = (Instant::now(), 4 * proven.len() >= 3 * slots.len());
            let next_look = if proven.is_empty() {
                None
            } else if proven.iter().all(|it| it.slot.has_lagging_copies())
                && slots.iter().any(is_coming)
                && now < *first_seen.get_or_insert(now) + timing.silence()
            {
                Some(now + timing.retry_pause())
            } else if !are_most && now < rest_until {
                Some(rest_until)
            } else {
                return proven;
            };
            drop((slots, proven));
            match next_look {
                Some(at) => _ = timeout_at(at, arrivals.proven.notified()).await,
                None => arrivals.proven.notified().await,
            }
        }
    }

    /// Whether an offer has found no room since then, or the study's whole uploads take half of the memory or make a good batch.
    pub fn has_lacked_room(&self, study: Digest, since: Instant) -> bool {
        let whole = self.of_study(study).into_iter().filter(|slot| slot.is_whole());
        let (in_memory, on_disk): (Vec<_>, Vec<_>) = whole.partition(|slot| slot.is_in_memory());
        let bytes: usize = in_memory.iter().map(|slot| slot.size.body).sum();
        *self.last_turned_away.lock() > Some(since)
            || bytes > self.rooms.budget.limit(Account::Uploads) / 2
            || on_disk.len() >= ENOUGH_FOR_A_BATCH
    }

    /// How many uploads have arrived in full, and wait for the verifier.
    pub fn unverified(&self) -> usize {
        self.all().iter().filter(|slot| slot.is_unverified()).count()
    }

    pub fn whole_hashes(&self) -> BTreeSet<Digest> {
        self.all().iter().filter(|slot| slot.is_whole()).map(|slot| slot.upload.body.hash).collect()
    }

    /// Drops the upload's bytes, and tells whoever waits.
    pub fn close(&self, slot: &Arc<Slot>, ending: impl Into<Ending>) {
        let ending = ending.into();
        if matches!(ending, Ending::Judged(Verdict::Refused(Refusal::HashMismatch))) {
            self.store.note_spoiled(&slot.blob);
        }
        self.store.discard(&slot.blob);
        self.forget(slot);
        slot.close(ending);
    }

    /// Refuses an upload for good. Its slot stays, to give the same answer again.
    pub fn refuse(&self, slot: &Slot, reason: Refusal) {
        self.store.discard(&slot.blob);
        slot.close(Verdict::Refused(reason));
        slot.empty();
    }

    /// Lets the site offer its upload again, and tells nobody.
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

    /// The study's uploads that take up room. The parked ones take none, and no batch waits for them.
    pub fn of_study(&self, study: Digest) -> Vec<Arc<Slot>> {
        let mut slots = self.all();
        slots.retain(|slot| slot.upload.body.study == study && !slot.is_closed() && !slot.is_parked());
        slots
    }

    pub fn all(&self) -> Vec<Arc<Slot>> {
        self.slots.lock().by_site.values().cloned().collect()
    }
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
