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
    /// Before the seal, losing a batch only makes its sites send again. After it the round is lost too, so a node that
    /// has the batch on disk gets the `patience` that a site would get to come back.
    pub fn lost_batch(
        &mut self,
        round: &Round,
        sight: &Sight,
        now: Duration,
        patience: Duration,
    ) -> Option<Digest> {
        let unseen = || round.batches().filter(|(id, _)| !sight.held.contains(id));
        self.unseen_since =
            unseen().map(|(id, _)| (*id, self.unseen_since.get(id).copied().unwrap_or(now))).collect();
        let wait = |kept| match kept {
            _ if round.is_sealed() && is_on_a_silent_node(kept, sight) => patience.max(UNLISTED),
            _ if has_live_keeper(kept, sight) => UNLISTED,
            _ => GONE,
        };
        unseen().find(|(id, kept)| now - self.unseen_since[id] >= wait(kept)).map(|(id, _)| *id)
    }
}

fn is_on_a_silent_node(kept: &Kept, sight: &Sight) -> bool {
    kept.stored_by.iter().any(|keeper| sight.alive.iter().all(|alive| alive.node != keeper.node))
}

fn has_live_keeper(kept: &Kept, sight: &Sight) -> bool {
    kept.keepers.iter().chain(&kept.stored_by).any(|keeper| sight.alive.contains(keeper))
}
