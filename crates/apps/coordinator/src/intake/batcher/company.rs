//! Lets long uploads wait for others, so that they share a sum.
//!
//! A sum is as long as one upload and is written at two nodes or more, however few it has. A receipt gains its site nothing
//! while the round must wait for other uploads anyway. But if the node dies, the waiting uploads are sent again. So many
//! wait early in a large round, and few near its end. `journal/accumulators.md` has the figures.

use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::RoundId;

use super::{BOX_PER_REST, Batcher};
use crate::intake::part::Part;
use crate::intake::path::{LONG_UPLOAD_BYTES, UploadPath};
use crate::intake::slot::Proven;
use crate::intake::staging::ENOUGH_FOR_A_BATCH;
use crate::resources::budget::Account;

/// What two nodes on links of 2.5 Gbit/s take in again in the time that a third's failure may cost.
const BYTES_AT_STAKE: usize = 2 << 30;
/// With fewer uploads than this, a sum's two copies would write over a third of a byte for each of theirs.
const LEAST_FOR_A_BATCH: usize = 6;
/// More may wait while the round still owes each node this many times as many. The sums of a round then grow in number
/// only with the logarithm of its sites.
const OWED_PER_WAITING: usize = 3;

impl Batcher {
    /// Whether these proven uploads, the first of which has `waited` so long, should wait for more.
    pub(super) fn wait_for_company(&self, uploads: &[Proven], waited: Duration) -> bool {
        let (first, staging) = (&uploads[0].slot, &self.intake.staging);
        let is_queued = first.path == UploadPath::Queued;
        if first.size.words < LONG_UPLOAD_BYTES && !is_queued
            || uploads.iter().any(|it| it.slot.uncopied().is_some())
            || !staging.rooms.lacks().is_empty()
            || self.lifecycle.is_leaving()
            || self.lifecycle.sickness().is_some()
            || self.log.is_an_aggregator()
        {
            return false;
        }
        let Some((owed_here, time_box)) = self.uploads_to_come(first.blob.round) else { return false };
        let parts = Part::all_of(uploads.iter().map(|it| &it.slot));
        let in_memory = parts.iter().filter(|part| part.is_in_memory()).count();
        let has_room = is_queued && !staging.has_lost_an_accumulator(first.blob.round)
            || in_memory * first.size.body < staging.rooms.budget.limit(Account::Uploads) / 2;
        has_room
            && parts.len() - in_memory < ENOUGH_FOR_A_BATCH
            && uploads.len() < enough(first.size.body, owed_here)
            && waited < self.log.timing.longest_wait_for_receipt().min(time_box / BOX_PER_REST)
    }

    /// How many uploads that no node has in full the round will wait for, for each replica, and its time box.
    ///
    /// After the time box, a round with its quorum could close at any moment, so there are none then.
    fn uploads_to_come(&self, id: RoundId) -> Option<(usize, Duration)> {
        let (age, online) = (self.presence.rounds.age(id)?, self.presence.online(Some(id.study)));
        // These may include other studies' uploads, which only ends the wait early.
        let whole = self.intake.staging.whole_hashes().len() + self.gossip.whole_uploads();
        let is_busy =
            self.intake.staging.offers.has_refused_a_team_within(id.study, self.log.timing.suspicion());
        let ledger = self.log.ledger();
        let (round, settings) = (ledger.open_round(id)?, ledger.studies().get(id.study)?.settings());
        let time_box = Duration::from_millis(settings.expected_training_ms);
        let is_online = |site: &Name| {
            ledger.roster().get(site).is_some_and(|it| online.get(it.number as usize) == Some(&true))
        };
        let may_come = |site: &Name| is_online(site) || round.has_parked(site) || round.has_accepted(site);
        let (counting, parks) = (round.invitation().counting(), round.parks_uploads());
        let may_count = |site: &&Name| is_online(site) && (!parks || counting.mates_of(site).all(may_come));
        // A site whose upload is parked owes none.
        let owed = round.owing().filter(may_count).count().saturating_sub(if parks { 0 } else { whole });
        let lacks_quorum = round.accepted() + whole < round.invitation().quorum as usize;
        let waits = settings.inclusion_hundredths > 0 && age < time_box || is_busy && lacks_quorum;
        (waits && (owed > 0 || is_busy)).then(|| (owed / ledger.cluster_config().replicas.len(), time_box))
    }
}

/// How many uploads make a batch, while the round owes each node so many more.
fn enough(upload_bytes: usize, owed_here: usize) -> usize {
    (BYTES_AT_STAKE / upload_bytes)
        .clamp(LEAST_FOR_A_BATCH, ENOUGH_FOR_A_BATCH)
        .max(owed_here / OWED_PER_WAITING)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_times_the_sites_make_about_twice_the_sums() {
        let sums = |mut share: usize| {
            let mut sums = 0;
            while share > 0 {
                let count = (1..share).find(|&count| count >= enough(210 << 20, share - count));
                (share, sums) = (share - count.unwrap_or(share), sums + 1);
            }
            sums
        };
        assert_eq!([9, 100, 1000].map(sums), [1, 8, 16]);
    }
}
