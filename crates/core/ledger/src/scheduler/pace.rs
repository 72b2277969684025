//! How long things have been taking.

use std::time::Duration;

use wardround_protocol::Cursor;

use super::alarm::Alarm;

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
    most_online: (usize, Duration),
    /// The round's age when this leader first saw it with enough uploads to close.
    pub quorum_at: Option<Duration>,
}

/// What a round without enough uploads is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holdup {
    /// Online sites that are fetching the model or training.
    Training,
    /// Online sites that have begun to upload.
    Uploads,
    /// Sites that are offline.
    Absence,
}

impl Pace {
    pub fn observe(&mut self, now: Duration, cursor: Cursor, arrivals: usize, needed: usize) {
        self.now = now;
        if cursor.round != self.cursor.round {
            (self.round_began, self.quorum_at, self.quickest_phase) = (now, None, None);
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
            self.stood_still = Duration::ZERO;
        }
    }

    /// Takes the `span` that has just passed out of the present phase's waits, up to `limit` between two arrivals.
    pub fn stand_still(&mut self, span: Duration, limit: Duration) {
        let span = span.min(self.quiet()).min(limit.saturating_sub(self.stood_still));
        self.stood_still += span;
        self.phase_began += span;
        self.last_arrival += span;
        self.held_up = self.held_up.map(|(holdup, since)| (holdup, (since + span).min(self.now)));
    }

    /// For how long this leader has been looking at the round.
    pub fn round_age(&self) -> Duration {
        self.now - self.round_began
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
        let (_, since) = *self.held_up.get_or_insert((holdup, self.now));
        self.quiet().min(self.now - since)
    }

    /// For how long `online` has not reached a new height.
    pub fn steady_for(&mut self, online: usize) -> Duration {
        if online > self.most_online.0 {
            self.most_online = (online, self.now);
        }
        self.now - self.most_online.1
    }
}
