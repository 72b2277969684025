//! Notices batches that no node has any more.

use std::collections::BTreeMap;
use std::time::Duration;

use wardround_identity::Digest;

use super::context::{Liveness, SchedulerContext};
use super::pace::{Handover, START};
use crate::{Kept, Round};

#[derive(Default)]
pub(super) struct LostBatches {
    unseen_since: BTreeMap<Digest, Duration>,
}

impl LostBatches {
    /// Decides what to do about a batch that no node reports. Losing it voids its receipts, and after the seal it costs
    /// the round. So a node that may have it on disk gets the time that a site would get to come back.
    pub fn lost_batch(&mut self, round: &Round, context: &SchedulerContext, now: Duration) -> Option<Digest> {
        let SchedulerContext { liveness, waits, alarm, .. } = context;
        let unseen = || round.batches().filter(|(id, _)| !liveness.held.contains(id));
        self.unseen_since =
            unseen().map(|(id, _)| (*id, self.unseen_since.get(id).copied().unwrap_or(now))).collect();
        let wait = |kept| match kept {
            _ if is_on_a_silent_node(kept, liveness) => waits.abort_timeout.max(waits.unlisted_batch),
            _ if has_live_storing_node(kept, liveness) => waits.unlisted_batch,
            _ => waits.lost_batch,
        };
        unseen()
            .find(|(id, kept)| alarm.has_reached(now - self.unseen_since[id], wait(kept)))
            .map(|(id, _)| *id)
    }

    pub fn unseen_for(&self, now: Duration) -> BTreeMap<Digest, Duration> {
        self.unseen_since.iter().map(|(id, since)| (*id, now - *since)).collect()
    }

    /// Adds what earlier leaders have waited for the batches that this one has never seen either.
    pub fn take_over(&mut self, earlier: &Handover) {
        for (id, since) in self.unseen_since.iter_mut().filter(|(_, since)| **since == START) {
            *since = START.saturating_sub(earlier.unseen_batches.get(id).copied().unwrap_or_default());
        }
    }
}

fn is_on_a_silent_node(kept: &Kept, liveness: &Liveness) -> bool {
    (kept.storing_nodes.iter().chain(&kept.stored_by))
        .any(|storing_node| liveness.alive.iter().all(|alive| alive.node != storing_node.node))
}

fn has_live_storing_node(kept: &Kept, liveness: &Liveness) -> bool {
    kept.storing_nodes.iter().chain(&kept.stored_by).any(|storing_node| liveness.alive.contains(storing_node))
}
