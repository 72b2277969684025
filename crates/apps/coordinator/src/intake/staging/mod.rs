//! Room for uploads until their batch is accepted.
//!
//! An upload cannot be taken out of a sum, so none is added before it is whole and its proof holds.

mod rooms;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{io, mem};

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMutexGuard, watch};
use tokio::time::{Instant, timeout_at};
use tracing::debug;
use wardround_identity::{Digest, Name, Signed};
use wardround_ledger::{ProvenUpload, Verdict};
use wardround_protocol::{Cursor, Refusal, RoundId, Stage, Timing, Upload};

pub use self::rooms::Rooms;
use super::part::Part;
use super::path::UploadPath;
use super::queue::{Offers, Queue};
use super::slot::{Accumulator, Ending, Proven, Size, Slot};
use crate::resources::budget::Account;
use crate::store::batches::BatchStore;

/// With this many uploads in a batch, its copy costs a sixteenth of what receiving them does.
pub const ENOUGH_FOR_A_BATCH: usize = 16;

pub struct Staging {
    pub rooms: Rooms,
    pub offers: Offers,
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
    verified: watch::Sender<()>,
    proven: Notify,
    /// Held while uploads are added into an accumulator, and while those of a batch are chosen.
    adding: Arc<tokio::sync::Mutex<()>>,
    /// The sites in the batch that is being made. Their uploads stay as they are.
    in_batch: Mutex<BTreeSet<Name>>,
    /// The last round in which an accumulator of several teams had to be dropped.
    lost_in: Mutex<Option<u64>>,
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
        let (offers, slots, opened, arrivals, last_turned_away) = Default::default();
        Self { rooms, offers, store, slots, opened, arrivals, last_turned_away }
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
    /// Only an upload that is [queued](UploadPath::Queued) asks its `queue`.
    pub async fn open(
        &self,
        upload: &Signed<Upload>,
        size: Size,
        path: UploadPath,
        queue: Option<&Queue<'_>>,
    ) -> io::Result<Option<Arc<Slot>>> {
        let (site, round) = (&upload.body.site, upload.body.round_id());
        if let Some(slot) = self.slot(site, round) {
            return Ok(Some(slot));
        }
        let queue = queue.filter(|_| path == UploadPath::Queued);
        let Some(new) = self.rooms.find(self, upload, size, path, queue).await?.map(Arc::new) else {
            *self.last_turned_away.lock() = Some(Instant::now());
            return Ok(None);
        };
        if path == UploadPath::Stored {
            *new.copied.lock() = Some(0);
            new.blob.sync_as_it_grows();
        }
        let slot = self.insert(new);
        self.offers.forget(&upload.body);
        Ok(slot)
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

    pub fn note_verified(&self, slot: &Slot) {
        slot.note_verified();
        self.arrivals(slot.upload.body.study).verified.send_replace(());
    }

    /// Changes when one of the study's uploads has been verified.
    pub fn verified(&self, study: Digest) -> watch::Receiver<()> {
        self.arrivals(study).verified.subscribe()
    }

    pub fn note_proven(&self, slot: &Slot, upload: ProvenUpload) {
        slot.note_proven(upload);
        if slot.path == UploadPath::Queued {
            self.rooms.want_memory_if_scarce();
        }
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

    /// Keeps these uploads out of further accumulators, until the next call. It adds those that share an accumulator with
    /// them, and leaves out an accumulator that still has a parked one. The result is in the order of [`Part::all_of`].
    pub async fn take_for_a_batch(&self, study: Digest, uploads: Vec<Proven>) -> Vec<Proven> {
        let arrivals = self.arrivals(study);
        let _adding = arrivals.adding.lock().await;
        let proven = |part: Part| part.slots.iter().map(Slot::proven).collect::<Option<Vec<_>>>();
        let parts = Part::all_of(uploads.iter().map(|it| &it.slot));
        let uploads = Vec::from_iter(parts.into_iter().filter_map(proven).flatten());
        *arrivals.in_batch.lock() = uploads.iter().map(|it| it.slot.upload.body.site.clone()).collect();
        uploads
    }

    pub fn is_in_a_batch(&self, slot: &Slot) -> bool {
        self.arrivals(slot.upload.body.study).in_batch.lock().contains(&slot.upload.body.site)
    }

    /// There is none while a batch's uploads are being chosen.
    pub fn lock_for_adding(&self, study: Digest) -> Option<OwnedMutexGuard<()>> {
        self.arrivals(study).adding.clone().try_lock_owned().ok()
    }

    /// Has the accumulator take the place of these uploads' bytes, unless one of them has been closed meanwhile.
    pub fn join(&self, slots: &[Arc<Slot>], accumulator: Accumulator) {
        let (accumulator, closed) = (Arc::new(accumulator), || slots.iter().find(|slot| slot.is_closed()));
        if closed().is_none() {
            for slot in slots {
                self.store.discard(&slot.blob);
                slot.join(accumulator.clone());
            }
            closed().inspect(|slot| self.close(slot, Verdict::Again));
        }
    }

    pub fn has_lost_an_accumulator(&self, round: RoundId) -> bool {
        *self.arrivals(round.study).lost_in.lock() == Some(round.number)
    }

    /// Whether an offer has found no room since then, or the study's whole uploads take half of the memory or make a good batch.
    pub fn has_lacked_room(&self, study: Digest, since: Instant) -> bool {
        let slots = self.of_study(study);
        let whole = Part::all_of(slots.iter().filter(|slot| slot.is_whole()));
        let (in_memory, on_disk): (Vec<_>, Vec<_>) = whole.into_iter().partition(Part::is_in_memory);
        let bytes: usize = in_memory.iter().map(|part| part.blob.len()).sum();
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

    /// Drops the upload's bytes, and tells whoever waits. The other uploads in its accumulator must come again.
    pub fn close(&self, slot: &Arc<Slot>, ending: impl Into<Ending>) {
        let ending = ending.into();
        if matches!(ending, Ending::Judged(Verdict::Refused(Refusal::HashMismatch))) {
            self.store.note_spoiled(&slot.blob);
        }
        self.store.discard(&slot.blob);
        self.forget(slot);
        slot.close(ending);
        for other in slot.accumulator().iter().flat_map(|it| it.slots()).filter(|it| !it.is_closed()) {
            if other.proven().is_some() {
                *self.arrivals(other.blob.round.study).lost_in.lock() = Some(other.blob.round.number);
            }
            debug!(name: "accumulator: lost", "the upload of {} must come again", other.upload.body.site);
            self.forget(&other);
            other.close(Verdict::Again);
        }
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
        let first_open = RoundId { study, number: cursor.round + u64::from(cursor.stage > Stage::Upload) };
        self.slots.lock().close_before(first_open);
        self.offers.forget_before(first_open);
    }

    fn arrivals(&self, study: Digest) -> Arc<Arrivals> {
        self.arrivals.lock().entry(study).or_default().clone()
    }

    /// The study's uploads that are on their way to a batch, which the parked ones are not.
    pub fn of_study(&self, study: Digest) -> Vec<Arc<Slot>> {
        let mut slots = self.all();
        slots.retain(|slot| slot.upload.body.study == study && !slot.is_closed() && !slot.is_parked());
        slots
    }

    fn has_other_studies(&self, study: Digest) -> bool {
        self.slots.lock().by_site.keys().any(|(other, _)| *other != study)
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
