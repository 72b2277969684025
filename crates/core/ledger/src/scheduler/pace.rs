//! How long things have been taking.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};
use wardround_protocol::Cursor;

use super::alarm::Alarm;

/// What a scheduler's clock shows at first. It leaves room for the moments under earlier leaders.
pub(super) const START: Duration = Duration::from_secs(1 << 30);

/// What the scheduler remembers of a round's progress. Each moment is by the scheduler's clock.
#[derive(Default)]
pub(super) struct Pace {
    now: Duration,
    cursor: Cursor,
    arrivals: usize,
    round_began: Duration,
    phase_began: Duration,
    last_arrival: Duration,
    /// When the present phase first had as many arrivals as it needs.
    had_enough: Option<Duration>,
    /// The least time that any phase of this round has needed for that.
    quickest_phase: Option<Duration>,
    last_paused: Duration,
    held_up: Option<(Holdup, Duration)>,
    /// For how long the deadlines have stood still since the last arrival.
    stood_still: Duration,
    /// For how long they have stood still in this round.
    outages: Duration,
    /// For how long the log has been stalled in this round. That time is no part of the round's age.
    pub stalls: Duration,
    /// For how long earlier leaders have looked at this round.
    watched_before: Duration,
    /// What the last leader was waiting for and for how long, until this one finds the same.
    held_up_before: Option<(Holdup, Duration)>,
    most_online: (usize, Duration),
    /// The round's age when a leader first saw it with enough uploads to close.
    pub quorum_at: Option<Duration>,
    /// For how long each site's trainer has waited for its turn in this round, and the most that is believed.
    pub turns: BTreeMap<Name, (Duration, Duration)>,
}

/// How far a study's waits have run. The nodes pass it on, so that a new leader goes on where the last one stopped.
///
/// It holds only time in which some leader was looking, so an election or a lost majority counts against no site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    /// The leader's term and clock, by which the later of two is told.
    pub as_of: (u64, Duration),
    pub(super) cursor: Cursor,
    arrivals: usize,
    quiet: Duration,
    busy_for: Duration,
    wanted_for: Duration,
    /// The most sites that have been online between two rounds, and for how long.
    most_online: (usize, Duration),
    held_up: Option<(Holdup, Duration)>,
    stood_still: Duration,
    outages: Duration,
    stalls: Duration,
    quorum_at: Option<Duration>,
    watched_for: Duration,
    /// For how long no node has listed each of these batches.
    pub(super) unseen_batches: BTreeMap<Digest, Duration>,
    /// For how long the leaders have lacked a file of shares.
    pub(super) lacked_shares_for: Duration,
}

/// What a round without enough uploads is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Holdup {
    /// Online sites that are fetching the model or training.
    Training,
    /// Online sites that have begun to upload.
    Uploads,
    /// Sites that are offline.
    Absence,
}

impl Pace {
    pub fn new() -> Self {
        let (now, round_began, phase_began, last_arrival) = (START, START, START, START);
        Self { now, round_began, phase_began, last_arrival, most_online: (0, now), ..Self::default() }
    }

    pub fn hand_over(
        &self,
        term: u64,
        unseen_batches: BTreeMap<Digest, Duration>,
        lacked_shares_for: Duration,
    ) -> Handover {
        let held_up = self.held_up.map(|(holdup, since)| (holdup, self.now - since));
        Handover {
            as_of: (term, self.now),
            cursor: self.cursor,
            arrivals: self.arrivals,
            quiet: self.quiet(),
            busy_for: self.busy_for(),
            wanted_for: self.wanted_for(),
            most_online: (self.most_online.0, self.now - self.most_online.1),
            held_up: held_up.into_iter().chain(self.held_up_before).max_by_key(|(_, span)| *span),
            stood_still: self.stood_still,
            outages: self.outages,
            stalls: self.stalls,
            quorum_at: self.quorum_at,
            watched_for: self.watched_for(),
            unseen_batches,
            lacked_shares_for,
        }
    }

    /// Adds what earlier leaders have waited, as far as it is for the same things. No figure of a peer can make this panic.
    pub fn take_over(&mut self, earlier: &Handover, longest_outage: Duration) {
        if earlier.cursor.round == self.cursor.round {
            self.outages += earlier.outages.min(START);
            self.stalls += earlier.stalls.min(START);
            self.watched_before = earlier.watched_for.min(START);
            self.quorum_at = self.quorum_at.into_iter().chain(earlier.quorum_at).min();
        }
        if (earlier.cursor, earlier.arrivals) != (self.cursor, self.arrivals) {
            return;
        }
        self.last_paused = self.last_paused.max(START.saturating_sub(earlier.wanted_for));
        if let (online @ 1.., span) = earlier.most_online
            && online >= self.most_online.0
        {
            self.most_online = (online, START.saturating_sub(span));
        }
        // This leader may have stood still for an outage whose limit the earlier ones had used up.
        let stood_still = self.stood_still.saturating_add(earlier.stood_still);
        let excess = stood_still.saturating_sub(longest_outage).min(self.stood_still);
        let quiet = earlier.quiet.saturating_add(excess);
        self.stood_still = stood_still.min(longest_outage);
        self.outages = self.outages.saturating_sub(excess);
        self.last_arrival = self.last_arrival.saturating_sub(quiet);
        self.phase_began = self.phase_began.saturating_sub(quiet).saturating_sub(earlier.busy_for);
        self.held_up_before = earlier.held_up.map(|(holdup, span)| (holdup, span.saturating_add(excess)));
    }

    pub fn observe(&mut self, now: Duration, cursor: Cursor, arrivals: usize, needed: usize) {
        self.now = now;
        if cursor.round != self.cursor.round {
            (self.round_began, self.quorum_at, self.quickest_phase) = (now, None, None);
            (self.outages, self.stalls, self.watched_before, self.turns) = Default::default();
        }
        if cursor != self.cursor {
            (self.phase_began, self.held_up, self.most_online) = (now, None, (0, now));
            self.had_enough = None;
        }
        if self.had_enough.is_none() && arrivals >= needed {
            let took = self.phase_age();
            self.had_enough = Some(now);
            self.quickest_phase = Some(self.quickest_phase.map_or(took, |least| least.min(took)));
        }
        if (cursor, arrivals) != (self.cursor, self.arrivals) {
            (self.cursor, self.arrivals, self.last_arrival) = (cursor, arrivals, now);
            (self.stood_still, self.held_up_before) = (Duration::ZERO, None);
        }
    }

    /// Takes the `span` that has just passed out of the present phase's waits, up to `limit` between two arrivals.
    pub fn stand_still(&mut self, span: Duration, limit: Duration) {
        let span = span.min(self.quiet()).min(limit.saturating_sub(self.stood_still));
        self.stood_still += span;
        self.outages += span;
        self.phase_began += span;
        self.last_arrival += span;
        self.held_up = self.held_up.map(|(holdup, since)| (holdup, (since + span).min(self.now)));
    }

    pub fn outages(&self) -> Duration {
        self.outages
    }

    /// For how long this leader has been looking at the round.
    pub fn round_age(&self) -> Duration {
        self.now - self.round_began
    }

    /// For how long this leader and the earlier ones have been looking at the round.
    pub fn watched_for(&self) -> Duration {
        self.watched_before + self.round_age()
    }

    pub fn phase_age(&self) -> Duration {
        self.now - self.phase_began
    }

    /// The study wants no round now, as when it is paused.
    pub fn pause(&mut self) {
        self.last_paused = self.now;
    }

    /// For how long the study has wanted the next round.
    pub fn wanted_for(&self) -> Duration {
        self.now - self.phase_began.max(self.last_paused)
    }

    /// The time since the last arrival, or since the phase began.
    pub fn quiet(&self) -> Duration {
        self.now - self.last_arrival
    }

    /// The time from the start of the phase to its last arrival.
    pub fn busy_for(&self) -> Duration {
        self.last_arrival - self.phase_began
    }

    /// Whether the phase has had enough arrivals for as long as the round's quickest phase took to get them, or for
    /// `ceiling` if that is less. A silent site needs only to send its keys to be awaited further, so the time that
    /// deals take to compute says nothing about how long to wait for it.
    pub fn has_given_as_long_again(&self, ceiling: Duration, alarm: &Alarm) -> bool {
        let moments = self.had_enough.zip(self.quickest_phase);
        moments.is_some_and(|(at, took)| alarm.has_reached(self.now - at, took.min(ceiling)))
    }

    /// For how long every look has found this holdup, and no new arrival.
    pub fn held_up_for(&mut self, holdup: Holdup) -> Duration {
        self.held_up.take_if(|(before, _)| *before != holdup);
        let (_, since) = self.held_up.get_or_insert((holdup, self.now));
        if let Some((_, span)) = self.held_up_before.take_if(|(before, _)| *before == holdup) {
            *since = since.saturating_sub(span);
        }
        let lasted = self.now - *since;
        self.quiet().min(lasted)
    }

    /// For how long `online` has not reached a new height.
    pub fn steady_for(&mut self, online: usize) -> Duration {
        if online > self.most_online.0 {
            self.most_online = (online, self.now);
        }
        self.now - self.most_online.1
    }
}
