//! Notices batches that no node has any more.

use std::collections::BTreeMap;
use std::time::Duration;

use wardround_identity::Digest;

use super::Sight;
use crate::{Kept, Round};

/// With all its keepers gone: time for a node that copied it from them to say so.
const GONE: Duration = Duration::from_secs(3);
/// With a keeper alive that does not list it: time for the slowest report to arrive.
const UNLISTED: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Custody {
    unseen_since: BTreeMap<Digest, Duration>,
}

impl Custody {
    pub fn lost_batch(&mut self, round: &Round, sight: &Sight, now: Duration) -> Option<Digest> {
        let unseen = || round.batches().filter(|(id, _)| !sight.held.contains(id));
        self.unseen_since =
            unseen().map(|(id, _)| (*id, self.unseen_since.get(id).copied().unwrap_or(now))).collect();
        let wait = |kept| if has_live_keeper(kept, sight) { UNLISTED } else { GONE };
        unseen().find(|(id, kept)| now - self.unseen_since[id] >= wait(kept)).map(|(id, _)| *id)
    }
}

/// Sealing a lost batch would abort a round that its sites could still mend by sending again.
pub(super) fn all_at_hand(round: &Round, sight: &Sight) -> bool {
    round.batches().all(|(id, kept)| sight.held.contains(id) || has_live_keeper(kept, sight))
}

fn has_live_keeper(kept: &Kept, sight: &Sight) -> bool {
    kept.keepers.iter().any(|keeper| sight.alive.contains(keeper))
}
