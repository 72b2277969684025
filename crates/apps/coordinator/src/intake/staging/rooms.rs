//! Decides where a new upload goes: into memory, onto the disk, or nowhere yet.
//!
//! An upload that will be stored as it is goes straight to the disk, and so does one that is too long for memory. Any other
//! is needed only until it is added to a sum, so writing it would be wasted. Fast ones therefore take turns in the node's
//! memory [budget](crate::resources::budget). Slow ones would keep it from the others, so they go to the disk too.
//!
//! A site sends its words while it proves. One that finds no room offers again when it has its proof, and only such an offer
//! displaces words that wait for theirs. Otherwise a crowd of slow provers would all be written, one after the other.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use wardround_identity::{Digest, Name, Signed};
use wardround_ledger::Verdict;
use wardround_net::blocking;
use wardround_protocol::{OFFER_HOLD, RoundId, Timing, Upload};

use super::Staging;
use crate::intake::path::{UploadPath, is_small};
use crate::intake::queue::{Queue, Turn};
use crate::intake::slot::{Size, Slot};
use crate::peers::chunk_transfer::chunking;
use crate::resources::budget::{Account, Budget, Claim};
use crate::resources::study_queues::StudyQueues;
use crate::resources::throttle::Throttle;
use crate::store::batches::appender::RUN_CHUNKS;
use crate::store::batches::{BatchStore, key_of};

/// An upload that is not queued is held in memory only if this many fit. With fewer, their sums would cost more writes than the uploads.
const LEAST_UPLOADS_IN_MEMORY: usize = 5;
/// Full memory that takes in less than this is waiting for its sites' links, not for this node's cores or its own link.
const BUSY_BYTES_PER_S: u64 = 100 << 20;
/// About the rate at which a disk takes bytes. Beyond it, more files would not bring the uploads in any sooner.
const DISK_BYTES_PER_S: u64 = 400 << 20;
/// A busy node takes no more uploads at once than this. On a full link each further upload slows the others, which makes
/// their links look slow too, so without a limit the node would go on until its disk was full.
const MOST_UPLOADS_WHILE_BUSY: usize = 128;
/// How many uploads one look at the links' speed can send to the disk at first.
const FIRST_WAVE: usize = 8;
/// A shorter upload has arrived before its site could have gone to another node.
const LEAST_BYTES_TO_SEND_ON: usize = 32 << 20;

pub struct Rooms {
    pub budget: Budget,
    pub store: Arc<BatchStore>,
    queues: StudyQueues,
    /// The bytes that have gone to memory, and to the disk.
    received: [AtomicU64; 2],
    /// When the latest uploads were sent to the disk for want of memory.
    wave: parking_lot::Mutex<Vec<tokio::time::Instant>>,
    /// The last round in which each site found no room, by study.
    turned_away: parking_lot::Mutex<BTreeMap<(Digest, Name), u64>>,
    /// For each study whose last offer found the disk too full: when that was, its round, and the free space that it needed.
    lacks: parking_lot::Mutex<BTreeMap<Digest, (tokio::time::Instant, RoundId, u64)>>,
    memory_is_wanted: Notify,
    throttle: Arc<Throttle>,
    timing: Timing,
}

impl Rooms {
    pub fn new(budget: Budget, store: Arc<BatchStore>, throttle: Arc<Throttle>, timing: Timing) -> Self {
        let (queues, received, wave, turned_away, lacks, memory_is_wanted) = Default::default();
        Self { budget, store, queues, received, wave, turned_away, lacks, memory_is_wanted, throttle, timing }
    }

    pub fn note_received(&self, slot: &Slot, bytes: usize) {
        self.received[usize::from(!slot.is_in_memory())].fetch_add(bytes as u64, Relaxed);
    }

    /// Memory for a further two runs of chunks, with which the disk and the link work at once. It leaves half for the first
    /// chunks of other uploads.
    pub fn for_runs_of(&self, slot: &Slot) -> Option<Claim> {
        let bytes = 2 * RUN_CHUNKS * slot.blob.spool.chunking().len_of(0);
        let half = self.budget.limit(Account::Chunks) / 2;
        (!slot.blob.spool.is_in_memory())
            .then(|| self.budget.try_claim_leaving(Account::Chunks, bytes, half))?
    }

    /// Asks for room to be made ahead of need, if over half of the memory is taken.
    pub fn want_memory_if_scarce(&self) {
        let is_scarce = |account| self.budget.free(account) < self.budget.limit(account) / 2;
        if is_scarce(Account::Uploads)
            || is_scarce(Account::SmallUploads)
            || wardround_threads::is_simulated()
        {
            self.memory_is_wanted.notify_one();
        }
    }

    pub async fn until_memory_is_wanted(&self) {
        self.memory_is_wanted.notified().await;
    }

    /// Whether to send a site on to the next replica, because this one is taking its `share` of long uploads already. A few
    /// sites seldom choose their nodes evenly, and the fullest link sets the round's pace. A site that comes back gets in.
    pub fn sends_on(&self, staging: &Staging, upload: &Upload, size: Size, share: usize) -> bool {
        size.body >= LEAST_BYTES_TO_SEND_ON
            && self.store.loose(key_of(upload)).is_none()
            && staging.of_study(upload.study).iter().filter(|slot| !slot.has_its_words()).count() >= share
            && self.turned_away.lock().insert((upload.study, upload.site.clone()), upload.round)
                != Some(upload.round)
    }

    /// The rounds whose uploads this node is turning away for want of disk space, each with the free space that it needs.
    pub fn lacks(&self) -> Vec<(RoundId, u64)> {
        let lacks = self.lacks.lock();
        let recent = lacks.values().filter(|(at, ..)| at.elapsed() < self.timing.give_up());
        recent.map(|&(_, round, needed)| (round, needed)).collect()
    }

    /// A slot for the upload, unless there is no room within [`OFFER_HOLD`].
    pub async fn find(
        &self,
        staging: &Staging,
        upload: &Signed<Upload>,
        size: Size,
        path: UploadPath,
        queue: Option<&Queue<'_>>,
    ) -> io::Result<Option<Slot>> {
        if path == UploadPath::Relayed {
            return self.on_disk(staging, upload, size, path).await;
        }
        let (round, slot) = (upload.body.round_id(), self.look(staging, upload, size, path, queue).await?);
        if slot.is_none() && queue.is_some_and(|queue| !matches!(queue.turn(), Turn::Go { .. })) {
            return Ok(None);
        }
        let is_stored = path == UploadPath::Stored;
        // Uploads that go into a sum will give their room up.
        let may_get_room = !is_stored && !staging.of_study(round.study).is_empty();
        if slot.is_some() || may_get_room || self.store.has_room_for(round, size.body, is_stored).await? {
            self.lacks.lock().remove(&round.study);
        } else {
            let needed = self.store.room_needed_for(round, size.body, is_stored);
            self.lacks.lock().insert(round.study, (tokio::time::Instant::now(), round, needed));
        }
        Ok(slot)
    }

    async fn look(
        &self,
        staging: &Staging,
        upload: &Signed<Upload>,
        size: Size,
        path: UploadPath,
        queue: Option<&Queue<'_>>,
    ) -> io::Result<Option<Slot>> {
        let (study, key) = (upload.body.study, key_of(&upload.body));
        let is_long = queue.is_none()
            && !is_small(size.body)
            && size.body > self.budget.limit(Account::Uploads) / LEAST_UPLOADS_IN_MEMORY;
        let belongs_on_disk = path == UploadPath::Stored
            || self.store.loose(key).is_some()
            || is_long && staging.of_study(study).len() < MOST_UPLOADS_WHILE_BUSY;
        if belongs_on_disk && let Some(slot) = self.on_disk(staging, upload, size, path).await? {
            return Ok(Some(slot));
        }
        let mut waiting = pin!(self.until_claimed(study, size, queue));
        let before = self.received.each_ref().map(|bytes| bytes.load(Relaxed));
        let (site, round) = ((study, upload.body.site.clone()), upload.body.round);
        let has_proven = queue.is_some() || self.turned_away.lock().get(&site) == Some(&round);
        let has_its_turn = || queue.is_none_or(|queue| matches!(queue.turn(), Turn::Go { .. }));
        const LOOKS: u32 = 4;
        for _ in 0..LOOKS {
            if let Ok(memory) = timeout(OFFER_HOLD / LOOKS, &mut waiting).await {
                let Some(memory) = memory else { return Ok(None) };
                let blob = self.store.begin(upload.body.round_id(), key, size.body, true)?;
                blob.take_over().await?;
                return Ok(Some(Slot::new(upload.clone(), size, path, blob, memory)));
            }
            if has_its_turn() {
                self.memory_is_wanted.notify_one();
                self.evict_stalled(staging, has_proven).await?;
            }
        }
        let [to_memory, to_disk] =
            [0, 1].map(|it| (self.received[it].load(Relaxed) - before[it]) / OFFER_HOLD.as_secs());
        let mut slots = staging.of_study(study);
        // An accumulator's uploads have given their memory up.
        slots.retain(|slot| slot.accumulator().is_none());
        // If peers answer late too, it is this node's own link that is slow, and more uploads would only crowd it.
        let has_use = are_mostly_filling(&slots)
            && has_use_for_more(to_memory, to_disk, slots.len())
            && !self.throttle.is_crowded()
            && queue.is_none_or(Queue::may_be_written);
        // Other studies may have all the memory.
        let has_none =
            slots.is_empty() && (queue.is_none() || to_memory == 0 || staging.has_other_studies(study));
        if (has_use || has_none)
            && has_its_turn()
            && self.joins_the_wave(slots.iter().filter(|slot| !slot.is_in_memory()).count())
        {
            return self.on_disk(staging, upload, size, path).await;
        }
        self.turned_away.lock().insert(site, round);
        Ok(None)
    }

    /// There is none if the site had better go to another node, or finish its proof first.
    async fn until_claimed(&self, study: Digest, size: Size, queue: Option<&Queue<'_>>) -> Option<Claim> {
        let Some(queue) = queue else {
            let accounts = &[Account::Uploads, Account::SmallUploads][..1 + usize::from(is_small(size.body))];
            if self.budget.free(Account::Uploads) < size.body {
                self.memory_is_wanted.notify_one();
            }
            return Some(self.queues.of(study).then(self.budget.until_claimed(accounts, size.body)).await);
        };
        let mut freed = self.budget.changes();
        loop {
            let turn = queue.turn();
            if let Turn::Go { leaving } | Turn::IfRoomIsAmple { leaving } = turn
                && let Some(memory) = self.budget.try_claim_leaving(Account::Uploads, size.body, leaving)
            {
                return Some(memory);
            }
            match turn {
                Turn::Elsewhere => return None,
                Turn::Go { .. } => self.memory_is_wanted.notify_one(),
                _ if queue.hints.proving => return None,
                Turn::IfRoomIsAmple { .. } | Turn::Hold => {}
            }
            tokio::select! {
                _ = freed.changed() => {}
                () = sleep(self.timing.retry_pause()) => {}
            }
        }
    }

    /// Uploads go to the disk in growing waves. Links can seem slow for a moment because the node is busy, and a whole crowd
    /// of fast uploads would then be written.
    fn joins_the_wave(&self, on_disk: usize) -> bool {
        let mut wave = self.wave.lock();
        wave.retain(|at| at.elapsed() < OFFER_HOLD);
        let joins = wave.len() < FIRST_WAVE + 2 * on_disk.saturating_sub(wave.len());
        wave.extend(joins.then(tokio::time::Instant::now));
        joins
    }

    async fn on_disk(
        &self,
        staging: &Staging,
        upload: &Signed<Upload>,
        size: Size,
        path: UploadPath,
    ) -> io::Result<Option<Slot>> {
        let Some(memory) = self.chunk_for(staging, size)? else { return Ok(None) };
        let blob = self
            .store
            .begin_if_room(
                upload.body.round_id(),
                key_of(&upload.body),
                size.body,
                path == UploadPath::Stored,
            )
            .await?;
        // Another offer may just have begun it in memory.
        let Some(blob) = blob.filter(|it| !it.spool.is_in_memory() || it.spool.chunking().chunks() == 1)
        else {
            return Ok(None);
        };
        blob.take_over().await?;
        Ok(Some(Slot::new(upload.clone(), size, path, blob, memory)))
    }

    /// If there is none, the uploads of sites that seem gone give theirs up for the next offers. They keep their files.
    fn chunk_for(&self, staging: &Staging, size: Size) -> io::Result<Option<Claim>> {
        let memory = self.budget.try_claim(Account::Chunks, chunking(size.body as u64)?.len_of(0));
        if memory.is_none() {
            let is_gone =
                |slot: &Arc<Slot>| !slot.is_in_memory() && slot.has_idled_for(self.timing.give_up());
            for slot in staging.all().into_iter().filter(is_gone) {
                staging.forget(&slot);
                slot.close(Verdict::Again);
            }
        }
        Ok(memory)
    }

    async fn evict_stalled(&self, staging: &Staging, for_a_proven_one: bool) -> io::Result<()> {
        let is_stalled = |slot: &Arc<Slot>| {
            // Queued uploads get memory before their proofs only while it is ample, and a busy site may pause.
            let patience = match slot.path {
                UploadPath::Queued if slot.has_its_words() => self.timing.give_up(),
                UploadPath::Queued => self.timing.failover(),
                _ => self.timing.suspicion(),
            };
            slot.is_in_memory() && slot.has_idled_for(patience) && (for_a_proven_one || !slot.has_its_words())
        };
        let Some(slot) = staging.all().into_iter().find(is_stalled) else { return Ok(()) };
        let Some(chunk) = self.chunk_for(staging, slot.size)? else { return Ok(()) };
        if self.store.has_room_for(slot.blob.round, slot.size.body, false).await? {
            blocking(move || slot.move_to_disk(chunk)).await?;
        }
        Ok(())
    }
}

/// Whether one more upload, on the disk, would raise what a node takes in. The rates are in bytes a second.
fn has_use_for_more(to_memory: u64, to_disk: u64, uploads: usize) -> bool {
    let is_full = to_memory + to_disk >= BUSY_BYTES_PER_S && uploads >= MOST_UPLOADS_WHILE_BUSY;
    to_memory < BUSY_BYTES_PER_S && to_disk < DISK_BYTES_PER_S && !is_full
}

/// Whether most of these uploads are still arriving. If not, their memory is waiting for a proof, or for a
/// batch, as during an election, and will be free as soon as anything can count.
fn are_mostly_filling(slots: &[Arc<Slot>]) -> bool {
    2 * slots.iter().filter(|slot| slot.has_its_words()).count() < slots.len()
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

    #[tokio::test(start_paused = true)]
    async fn a_crowd_gets_files_in_growing_waves() {
        let folder = tempfile::tempdir().unwrap();
        let rooms = crate::intake::tests::staging(&folder).rooms;
        let wave = |earlier: usize| (0..100).take_while(|more| rooms.joins_the_wave(earlier + more)).count();
        assert_eq!(wave(0), FIRST_WAVE);
        tokio::time::advance(OFFER_HOLD).await;
        assert_eq!(wave(FIRST_WAVE), 3 * FIRST_WAVE);
    }
}
