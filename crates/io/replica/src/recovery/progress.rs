//! How far a voter has recovered since it started, and what it may do meanwhile.
//!
//! These are the gate's decisions without its I/O, so that the model checker can call them.

use wardround_planted::{Bug, is_planted};

use crate::store::Position;
use crate::types::LogId;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Progress {
    /// The voter has not yet heard enough peers, and Raft does not run.
    #[default]
    Probing,
    /// Raft runs, but the voter's log has not reached its *floor*: the best log that its peers reported.
    Behind {
        floor: Option<LogId>,
    },
    CaughtUp,
}

impl Progress {
    /// Takes in the result of a complete round of probes. Every round gives a safe floor, so the lowest is kept.
    pub fn note_survey(&mut self, best: Position) {
        match self {
            Self::Probing => *self = Self::Behind { floor: best.last },
            Self::Behind { .. } if is_planted(Bug::FloorNeverFalls) => {}
            Self::Behind { floor } => *floor = best.last.min(*floor),
            Self::CaughtUp => {}
        }
    }

    /// Takes in the round of probes with which the voter passes the gate. One with a valid claim has forgotten nothing.
    pub fn pass(&mut self, best: Position, has_valid_claim: bool) {
        if has_valid_claim { *self = Self::CaughtUp } else { self.note_survey(best) }
    }

    /// Takes in the last entry on the voter's own disk.
    pub fn note_log(&mut self, last: Option<LogId>) {
        if matches!(*self, Self::Behind { floor } if last >= floor) {
            *self = Self::CaughtUp;
        }
    }

    pub fn may_stand(self) -> bool {
        match self {
            Self::Probing => false,
            Self::Behind { .. } => is_planted(Bug::StandBelowFloor),
            Self::CaughtUp => true,
        }
    }

    pub fn may_vote_for(self, candidate_last: Option<LogId>) -> bool {
        match self {
            Self::Probing => false,
            Self::Behind { floor } => candidate_last >= floor || is_planted(Bug::VoteBelowFloor),
            Self::CaughtUp => true,
        }
    }
}

/// The term that a voter must enter, with its vote spent, before Raft runs. `stored` is the term on its disk.
pub(super) fn term_to_enter(stored: Option<u64>, best: Position) -> Option<u64> {
    (stored < Some(best.term) && !is_planted(Bug::TermNotEntered)).then_some(best.term)
}
