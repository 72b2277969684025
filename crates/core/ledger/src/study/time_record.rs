//! Keeps account of where a study's time goes. It is only shown to people.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::Time;
use wardround_protocol::{SiteTimes, TimeSpent};

use super::Study;
use crate::{Roster, Round};

/// Ten times what a site's report takes to reach the leader through another node.
const LONG_ROUND: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimeRecord {
    spent: TimeSpent,
    /// When the work on the next version began. It is `None` before the first round, and in a pause.
    since: Option<Time>,
    /// When the round under way was sealed.
    sealed_at: Option<Time>,
}

impl Study {
    pub fn time_spent(&self) -> TimeSpent {
        self.time_record.spent
    }

    /// The report of the accepted site that trained longest. `times` is by enrolment number.
    ///
    /// In a long round, a site that has not reported the end of its training has only just finished, so it is the slowest.
    pub fn slowest_trainer(
        &self,
        roster: &Roster,
        now: Time,
        times: &BTreeMap<u32, SiteTimes>,
    ) -> Option<SiteTimes> {
        let round = self.round()?;
        let is_long = now.since(round.began) >= LONG_ROUND;
        let reports = round.intake()?.accepted.keys().filter_map(|site| times.get(&roster.get(site)?.number));
        let usable =
            reports.filter(|times| times.training_ms.is_some() || is_long && times.round == round.number());
        usable.max_by_key(|times| times.training_ms.unwrap_or(u32::MAX)).copied()
    }

    /// Called after each of the study's entries.
    pub(super) fn note_time(&mut self, now: Time) {
        let (wants_round, record) = (self.wants_round(), &mut self.time_record);
        record.since = match self.round {
            Some(_) => record.since.or(Some(now)),
            None => record.since.filter(|_| wants_round),
        };
        record.sealed_at = record.sealed_at.or(Some(now)).filter(|_| self.round.iter().any(Round::is_sealed));
    }
}

impl TimeRecord {
    /// A round on which no site has reported is left out, since its time cannot be split.
    pub fn note_saved(&mut self, began: Time, now: Time, slowest: Option<SiteTimes>) {
        let (since, sealed_at) =
            (self.since.replace(now).unwrap_or(began), self.sealed_at.take().unwrap_or(now));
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
