//! The id of a log's *history*, which tells entries from before a forced start from those after it.
//!
//! In a *forced start*, an operator chooses logs that may lack committed entries, by trusting a disk or by emptying most
//! folders. Raft would then give other entries the ids of those that were given up. So such a start skips to a term that
//! no log has reached, and the millions of a term are the id of its history. Raft spreads that id like any term, and every
//! vote, entry and snapshot carries it. `journal/bugs/mending-across-a-forced-start.md` has the argument.
//!
//! An *unproven start* begins a history too. In it, too few voters can show that their disks are current, so a general power
//! cut cannot be told from a return to old copies. Such a history has only the upper half of its million terms.
//!
//! A founding, a restore and a migration all begin in history 0. The owner must keep those apart, with a cluster id.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::types::LogId;

/// With this many, terms stay below 2^53, so JSON and Prometheus show them exactly.
const TERMS_PER_HISTORY: u64 = 1_000_000;
/// The most by which a forced start raises an id that is ahead of its clock.
const MAX_STEP: u64 = 1 << 16;

pub(crate) fn history_of(term: u64) -> u64 {
    term / TERMS_PER_HISTORY
}

/// Whether a forced start began the history of this term.
pub(crate) fn is_forced(term: u64) -> bool {
    history_of(term) > 0 && term % TERMS_PER_HISTORY < TERMS_PER_HISTORY / 2
}

/// The term with which a forced start begins a history, if `heard` is the highest that it knows of.
///
/// The id is the time in seconds, so it also exceeds those of forced starts that this one has not heard of. If the clock is
/// behind, chance keeps the ids apart.
pub(crate) fn first_term_after(heard: u64) -> u64 {
    history_after(heard, now_s()) * TERMS_PER_HISTORY
}

/// The term for an unproven start from the log that ends with `last`. A peer may just have begun a history for it.
///
/// The id is a little behind the clock, so that a forced start at the same moment prevails.
pub(crate) fn unproven_term_after(heard: u64, last: LogId) -> u64 {
    if history_of(heard) > history_of(last.leader_id.term) {
        return heard;
    }
    let first = rand::random_range(TERMS_PER_HISTORY / 2..TERMS_PER_HISTORY * 3 / 4);
    history_after(heard, now_s().saturating_sub(2)) * TERMS_PER_HISTORY + first
}

/// A term up to `term` with which its history may have begun, unless no start is likely to have begun it yet.
pub(crate) fn plausible_first_term(term: u64) -> Option<u64> {
    let history = history_of(term);
    let first = if history == 0 || is_forced(term) { history * TERMS_PER_HISTORY } else { term };
    (history <= now_s() + MAX_STEP).then_some(first)
}

/// Whether the present leader's entry with this id shows that a forced start gave up the entry `committed`.
pub(crate) fn gives_up(id: LogId, committed: LogId) -> bool {
    id.index <= committed.index && history_of(id.leader_id.term) > history_of(committed.leader_id.term)
}

fn history_after(heard: u64, now: u64) -> u64 {
    let last = history_of(heard);
    last.checked_sub(now).map_or(now, |lag| last + rand::random_range(1..=MAX_STEP.min(lag + 1)))
}

fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_new_history_comes_after_one_that_was_begun_earlier_and_never_heard_of() {
        let unheard = (now_s() - 1) * TERMS_PER_HISTORY + 999;
        assert!(history_of(first_term_after(7)) > history_of(unheard));
    }

    #[test]
    fn histories_still_differ_after_a_clock_was_a_year_ahead() {
        let heard = (now_s() + 365 * 86_400) * TERMS_PER_HISTORY + 7;
        let ids = BTreeSet::from_iter((0..100).map(|_| history_of(first_term_after(heard))));
        assert!(ids.len() > 90 && ids.first() > Some(&history_of(heard)));
    }
}
