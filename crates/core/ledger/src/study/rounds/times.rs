//! Keeps account of how long a study's rounds take, and where that time goes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::Time;
use wardround_protocol::{SiteTimes, TimeSpent};

use crate::{Roster, Round};

use crate::format::import;

/// Ten times what a site's report takes to reach the leader through another node.
const LONG_ROUND: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Times {
    /// How long the last two saved rounds took.
    recent_ms: [u64; 2],
    spent: TimeSpent,
    /// When the work on the next version began. It is `None` before the first round, and in a pause.
    since: Option<Time>,
    /// When the round under way was sealed.
    sealed_at: Option<Time>,
    /// When the last round began, if it only measured. The sites trained in it, so its time is part of the next one's.
    pub(super) measured_from: Option<Time>,
}

impl Times {
    /// The shorter of the last two saved rounds, since a fault may have stretched the other.
    pub fn usual_round(&self) -> Duration {
        Duration::from_millis(self.recent_ms[0].min(self.recent_ms[1]))
    }

    /// This is only shown to people.
    pub fn spent(&self) -> TimeSpent {
        self.spent
    }

    pub fn import(old: &import::Study) -> Self {
        Self { recent_ms: old.recent_rounds_ms, spent: old.time_spent, ..Self::default() }
    }

    pub(super) fn note_entry(&mut self, open: Option<&Round>, wants_round: bool, now: Time) {
        self.since = match open {
            Some(_) => self.since.or(Some(now)),
            None => self.since.filter(|_| wants_round),
        };
        self.sealed_at = self.sealed_at.or(Some(now)).filter(|_| open.is_some_and(Round::is_sealed));
    }

    pub(super) fn note_saved(&mut self, began: Time, now: Time, slowest: Option<SiteTimes>) {
        let (since, sealed_at) =
            (self.since.replace(now).unwrap_or(began), self.sealed_at.take().unwrap_or(now));
        let length = now.since(began).as_millis() as u64;
        self.recent_ms = match self.recent_ms {
            [_, 0] => [length; 2],
            [_, last] => [last, length],
        };
        let began = self.measured_from.take().filter(|&at| at >= since).unwrap_or(began);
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

impl Round {
    /// The report of the accepted site that trained longest. `times` is by enrolment number.
    ///
    /// In a long round, a site that has not reported the end of its training has only just finished, so it is the slowest.
    pub fn slowest_trainer(
        &self,
        roster: &Roster,
        now: Time,
        times: &BTreeMap<u32, SiteTimes>,
    ) -> Option<SiteTimes> {
        let is_long = now.since(self.began) >= LONG_ROUND;
        let reports = self.intake()?.accepted.keys().filter_map(|site| times.get(&roster.get(site)?.number));
        let usable =
            reports.filter(|times| times.training_ms.is_some() || is_long && times.round == self.number());
        usable.max_by_key(|times| times.training_ms.unwrap_or(u32::MAX)).copied()
    }
}
