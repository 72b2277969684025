//! Frees the memory of proven uploads that must wait, by adding them up there.
//!
//! An *accumulator* is a sum in one node's memory, for which no site has a receipt yet. There are two kinds. A team's has the
//! uploads of mates that are [parked](super::parking) here, and a failed mate drops only that one. The node's own has
//! whole teams, and waits for the next [batch](super::batcher). So the memory that a round takes does not grow with its sites.
//!
//! Only uploads whose hash and proof hold are added, so a broken one never reaches an accumulator. But none can be taken
//! out again. If the log no longer wants one of them, the other sites send theirs again, and for the rest of that round the
//! node adds up only mates. `journal/accumulators.md` has the figures, and the other designs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tokio::time::sleep;
use tracing::{debug, warn};
use wardround_identity::{Digest, Name};
use wardround_ledger::Verdict;
use wardround_net::blocking;
use wardround_protocol::RoundId;
use wardround_threads::is_simulated;

use super::part::Part;
use super::path::UploadPath;
use super::slot::{Accumulator, Slot};
use super::sum::SumError;
use super::{Intake, commitments_of, queue};
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::resources::budget::Account;

/// Adds up or writes out the uploads that wait, whenever others lack memory.
pub struct Accumulating {
    pub log: Arc<LogView>,
    pub gossip: Arc<Gossip>,
    pub intake: Arc<Intake>,
}

/// The node's accumulator is made anew for each addition. So it waits until that frees one part in so many of the memory.
const MEMORY_PER_FREED_BYTE: usize = 8;
/// Parked uploads whose mates are not coming keep one part in so many of the memory, and the rest go to the disk.
const MEMORY_PER_PARKED_BYTE: usize = 4;

impl Accumulating {
    pub async fn run(self) {
        let staging = &self.intake.staging;
        loop {
            staging.rooms.until_memory_is_wanted().await;
            for round in BTreeSet::from_iter(staging.all().iter().map(|slot| slot.blob.round)) {
                self.add_up_what_waits(round).await;
            }
            self.write_out_parked().await;
            sleep(self.log.timing.retry_pause() / 5).await;
        }
    }

    async fn add_up_what_waits(&self, round: RoundId) {
        let staging = &self.intake.staging;
        let Some(_adding) = staging.lock_for_adding(round.study) else { return };
        let mut slots = staging.all();
        slots.retain(|slot| slot.blob.round == round && slot.path == UploadPath::Queued);
        let mut parts = Part::all_of(&slots);
        parts.retain(Part::holds_memory);
        let is_free = |slot: &Arc<Slot>| slot.proven().is_some() && !staging.is_in_a_batch(slot);
        let (free, others): (Vec<_>, Vec<_>) = parts.into_iter().partition(|it| it.slots.iter().all(is_free));
        let freed: usize = free.iter().skip(1).map(|part| part.blob.len()).sum();
        let least = staging.rooms.budget.limit(Account::Uploads) / MEMORY_PER_FREED_BYTE;
        let mut sums = Vec::new();
        if (freed >= least || is_simulated()) && !staging.has_lost_an_accumulator(round) {
            sums.push(free);
        }
        let mut by_team = BTreeMap::<_, Vec<_>>::new();
        for part in others.into_iter().filter(|part| part.slots.iter().all(|slot| slot.is_parked())) {
            by_team.entry(self.team_of(&part.slots[0])).or_default().push(part);
        }
        // A team whose uploads are all here is about to join the node's accumulator.
        let lacks_one = |team: &BTreeSet<Name>| team.iter().any(|site| staging.slot(site, round).is_none());
        sums.extend(by_team.into_iter().filter(|(team, _)| lacks_one(team)).map(|(_, parts)| parts));
        for parts in sums.into_iter().filter(|parts| parts.len() > 1) {
            if let Err(error) = self.intake.accumulate(parts).await {
                warn!("some uploads cannot be added up yet: {error}");
            }
        }
    }

    /// The oldest go first, since their mates are the least likely to come.
    async fn write_out_parked(&self) {
        let (staging, timing) = (&self.intake.staging, self.log.timing);
        let mut parked = staging.all();
        parked.retain(|slot| slot.is_parked());
        parked.sort_by_key(|slot| slot.began);
        let mut parts = Part::all_of(&parked);
        parts.retain(|part| {
            let slot = &part.slots[0];
            part.holds_memory()
                && (slot.parked_for() > Some(timing.outage())
                    || !queue::are_mates_coming(&self.log, &self.gossip, &self.intake, slot))
        });
        let mut bytes: usize = parts.iter().map(|part| part.blob.len()).sum();
        let most = staging.rooms.budget.limit(Account::Uploads) / MEMORY_PER_PARKED_BYTE;
        for part in parts {
            if bytes > most || part.slots[0].account() == Some(Account::SmallUploads) {
                bytes -= part.blob.len();
                if let Err(error) = self.write_out(&part).await {
                    debug!(
                        "the parked upload of {} stays in memory: {error}",
                        part.slots[0].upload.body.site
                    );
                }
            }
        }
    }

    /// It leaves the disk the room for a mate's upload.
    async fn write_out(&self, part: &Part) -> io::Result<()> {
        let blob = part.blob.clone();
        if !self.intake.store.has_room_for(blob.round, 2 * blob.len(), false).await? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        blocking(move || blob.spool.move_to_disk()).await?;
        part.give_up_memory();
        Ok(())
    }

    fn team_of(&self, slot: &Slot) -> BTreeSet<Name> {
        let (ledger, site) = (self.log.ledger(), &slot.upload.body.site);
        let round = ledger.open_round(slot.blob.round);
        round.iter().flat_map(|it| it.invitation().counting().mates_of(site)).chain([site]).cloned().collect()
    }
}

impl Intake {
    /// Puts one accumulator in the place of these parts of one round. The budget is overdrawn by it for a moment.
    async fn accumulate(self: &Arc<Self>, parts: Vec<Part>) -> io::Result<()> {
        let round = parts[0].blob.round;
        let format = self.formats.of_round(round).await?;
        let slots = Vec::from_iter(parts.iter().flat_map(|part| &part.slots).cloned());
        let len = commitments_of(&format, 0..slots.len()).end;
        let memory = self.staging.rooms.budget.overdraw(len);
        let blob = self.store.begin(round, Digest::from(rand::random::<[u8; 32]>()), len, true)?;
        self.store.discard(&blob);
        let sized = Vec::from_iter(parts.iter().map(|part| (part.blob.clone(), part.slots.len())));
        match self.make_checked_sum(&format, sized, &blob).await {
            Ok(()) => {}
            Err(SumError::Write(error)) => return Err(error.into()),
            Err(SumError::Damaged(damaged)) => {
                let lost = parts.iter().filter(|part| Arc::ptr_eq(&part.blob, &damaged));
                lost.for_each(|part| self.staging.close(&part.slots[0], Verdict::Again));
                return Err(io::Error::other("one of them is damaged"));
            }
        }
        debug!(name: "accumulator: made", "{} uploads for round {} are in one accumulator", slots.len(), round.number);
        self.staging.join(&slots, Accumulator::new(blob, &slots, memory));
        Ok(())
    }
}
