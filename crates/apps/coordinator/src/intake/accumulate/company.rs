//! Lets long uploads wait for others, so that they share a sum.
//!
//! A sum is as long as one upload and is written at two nodes or more, however few it has. A receipt gains its site nothing
//! while the round must wait for other uploads anyway. `journal/upload-memory.md` has the figures.

use std::time::Duration;

use wardround_protocol::RoundId;

use super::{BOX_PER_REST, Batcher};
use crate::intake::slot::Proven;
use crate::intake::staging::ENOUGH_FOR_A_BATCH;
use crate::resources::budget::Account;

/// A sum of shorter uploads costs little, and less than it would to look for the last of them.
pub(super) const LONG_UPLOAD_BYTES: usize = 16 << 20;

impl Batcher {
    /// Whether these proven uploads, the first of which has `waited` so long, should wait for more.
    pub(super) fn wait_for_company(&self, uploads: &[Proven], waited: Duration) -> bool {
        let (first, rooms) = (&uploads[0].slot, &self.intake.staging.rooms);
        let in_memory = uploads.iter().filter(|it| it.slot.is_in_memory()).count();
        let longest = |time_box| self.log.timing.longest_wait_for_receipt().min(time_box / BOX_PER_REST);
        first.size.words >= LONG_UPLOAD_BYTES
            && uploads.iter().all(|it| it.slot.uncopied().is_none())
            && uploads.len() < ENOUGH_FOR_A_BATCH
            && in_memory * first.size.body < rooms.budget.limit(Account::Uploads) / 2
            && rooms.lacks().is_empty()
            && !self.lifecycle.is_leaving()
            && !self.log.is_an_aggregator()
            && self
                .time_box_while_uploads_come(first.blob.round)
                .is_some_and(|time_box| waited < longest(time_box))
    }

    /// The round's time box, if that has not ended and the round waits for an upload that no node has in full.
    fn time_box_while_uploads_come(&self, id: RoundId) -> Option<Duration> {
        let (age, online) = (self.presence.rounds.age(id)?, self.presence.online(Some(id.study)));
        // These may include other studies' uploads, which only ends the wait early.
        let whole = self.intake.staging.whole_hashes().len() + self.gossip.whole_uploads();
        let ledger = self.log.ledger();
        let (round, settings) = (ledger.open_round(id)?, ledger.studies().get(id.study)?.settings());
        let time_box = Duration::from_millis(settings.expected_training_ms);
        let owing = round.owing().filter_map(|site| ledger.roster().get(site));
        let owing = owing.filter(|site| online.get(site.number as usize) == Some(&true)).count();
        // A site whose upload is parked owes none.
        let arrived = if round.parks_uploads() { 0 } else { whole };
        (settings.inclusion_hundredths > 0 && age < time_box && owing > arrived).then_some(time_box)
    }
}
