//! Keeps account of how long a study's rounds take, and where that time goes.

use crate::protocol::{SiteTimes, TimeSpent};
use serde::{Deserialize, Serialize};
use wardround_identity::Time;

use crate::ledger::Round;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Times {
    /// How long the last two saved rounds took.
    pub recent_ms: [u64; 2],
    pub spent: TimeSpent,
    /// When the work on the next version began. It is `None` before the first round, and in a pause.
    pub since: Option<Time>,
    /// When the round under way was sealed.
    pub sealed_at: Option<Time>,
}

impl Times {
    pub fn with_recent_rounds(recent_ms: [u64; 2]) -> Self {
        Self { recent_ms, ..Self::default() }
    }

    pub fn note_entry(&mut self, open: Option<&Round>, wants_round: bool, now: Time) {
        self.since = match open {
            Some(_) => self.since.or(Some(now)),
            None => self.since.filter(|_| wants_round),
        };
        self.sealed_at = self.sealed_at.or(Some(now)).filter(|_| open.is_some_and(Round::is_sealed));
    }

    pub fn note_saved(&mut self, began: Time, now: Time, slowest: Option<SiteTimes>) {
        let (since, sealed_at) =
            (self.since.replace(now).unwrap_or(began), self.sealed_at.take().unwrap_or(now));
        let length = now.since(began).as_millis() as u64;
        self.recent_ms = match self.recent_ms {
            [_, 0] => [length; 2],
            [_, last] => [last, length],
        };
        // The time of a round on which no site has reported cannot be split.
        let Some(slowest) = slowest else { return };
        let between = |from: Time, to: Time| to.since(from).as_millis() as u64;
        let open = between(began, sealed_at);
        let fetching = u64::from(slowest.fetched_at_ms).min(open);
        let training = slowest.training_ms.map_or(u64::MAX, u64::from).min(open - fetching);
        let TimeSpent { fetching_ms, training_ms, uploading_ms, saving_ms, lost_ms } = &mut self.spent;
        for (total, part) in [
            (fetching_ms, fetching),
            (training_ms, training),
            (uploading_ms, open - fetching - training),
            (saving_ms, between(sealed_at, now)),
            (lost_ms, between(since, began)),
        ] {
            *total = total.saturating_add(part);
        }
    }
}
