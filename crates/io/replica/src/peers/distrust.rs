//! Dealing with a learner that will never vote, and so need not be believed.
//!
//! Raft takes every node's word for terms and logs, and the gate for restarts. From such a learner, a replica takes
//! only what it says of itself, and only as far as that can be true.

use std::io;

use super::incarnations::{Incarnations, Starts};
use super::wire::{Reply, Request};
use crate::NodeId;
use crate::history::plausible_first_term;
use crate::types::{NOBODY, Vote, term_of};

/// The most starts of one learner that are kept while it has announced none. They are in every message.
const MOST_UNANNOUNCED: usize = 64;

/// The part of `heard` that is about the learner itself. `known` is what this node knows already.
pub(crate) fn own_starts(learner: NodeId, heard: &Incarnations, known: &Incarnations) -> Incarnations {
    let kept = known.0.get(&learner).map_or(0, |starts| starts.unannounced.len());
    let bounded = |starts: &Starts| {
        let newest = starts.unannounced.iter().rev().take(MOST_UNANNOUNCED.saturating_sub(kept));
        let (announced, replaced) = (starts.announced, starts.replaced.clone());
        (learner, Starts { announced, unannounced: newest.copied().collect(), replaced })
    };
    Incarnations(heard.0.get(&learner).map(bounded).into_iter().collect())
}

/// The learner's reply as Raft may see it. It fails if no honest node gives that reply to this request.
///
/// An honest learner can be in a later term, if it heard of it from a candidate that then failed. It follows the log
/// again only after an election. So the leader gives way if it `may_be_unseated`, but only to the very next term or to
/// the first of a plausible history, since a liar could otherwise use up all the terms at once.
pub(crate) fn plausible(request: &Request, reply: Reply, may_be_unseated: bool) -> io::Result<Reply> {
    let next_term = |own: &Vote, theirs: &Vote| {
        Vote::new(plausible_first_term(term_of(theirs)).unwrap_or(0).max(term_of(own) + 1), NOBODY)
    };
    match (request, reply) {
        (Request::Append { append, .. }, Reply::Appended(last))
            if last == append.prev_log_id
                || append.entries.iter().any(|entry| Some(entry.log_id) == last) =>
        {
            Ok(Reply::Appended(last))
        }
        (Request::Append { append, .. }, Reply::Conflict(at)) if Some(at) == append.prev_log_id => {
            Ok(Reply::Conflict(at))
        }
        (Request::Append { append, .. }, Reply::HigherVote(theirs)) if may_be_unseated => {
            Ok(Reply::HigherVote(next_term(&append.vote, &theirs)))
        }
        (Request::Snapshot { vote, .. }, Reply::Installed(theirs)) if theirs == *vote => {
            Ok(Reply::Installed(theirs))
        }
        (Request::Snapshot { vote, .. }, Reply::Installed(theirs)) if may_be_unseated => {
            Ok(Reply::Installed(next_term(vote, &theirs)))
        }
        _ => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "the reply of a node without a vote is not believed",
        )),
    }
}

#[cfg(test)]
mod tests {
    use openraft::raft::AppendEntriesRequest;

    use super::*;
    use crate::types::LogId;

    fn heartbeat() -> Request {
        let (vote, prev_log_id) = (Vote::new_committed(7, 1), Some(LogId::new_term_index(7, 40)));
        let append = AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
        Request::Append { append, heard_ago: None, may_overtake: false }
    }

    #[test]
    fn a_learner_cannot_use_up_the_terms_or_unseat_a_new_leader() {
        let last_term = || Reply::HigherVote(Vote::new(u64::MAX, 4));
        assert!(plausible(&heartbeat(), last_term(), false).is_err());
        let believed = plausible(&heartbeat(), last_term(), true);
        assert!(matches!(believed, Ok(Reply::HigherVote(vote)) if term_of(&vote) == 8));
    }

    /// Term by term, the leader would never get there.
    #[test]
    fn a_learner_that_alone_has_heard_of_a_forced_start_brings_the_leader_into_its_history() {
        let term = crate::history::first_term_after(7);
        let believed = plausible(&heartbeat(), Reply::HigherVote(Vote::new(term + 500, 4)), true);
        assert!(matches!(believed, Ok(Reply::HigherVote(vote)) if term_of(&vote) == term));
    }

    #[test]
    fn a_learner_cannot_claim_entries_that_it_was_not_sent() {
        for (index, is_believed) in [(40, true), (1 << 40, false)] {
            let at = LogId::new_term_index(7, index);
            for reply in [Reply::Appended(Some(at)), Reply::Conflict(at)] {
                assert_eq!(plausible(&heartbeat(), reply, true).is_ok(), is_believed);
            }
        }
    }

    #[test]
    fn a_learner_tells_of_no_other_nodes_restart_and_of_few_of_its_own() {
        let mut known = Incarnations::at_start(1);
        let before = known.clone();
        for round in 0..10 {
            let lie = Starts {
                unannounced: (1..1000).map(|start| round * 1000 + start).collect(),
                ..Starts::default()
            };
            let heard = Incarnations([(1, lie.clone()), (2, lie.clone()), (4, lie)].into());
            known.learn(&own_starts(4, &heard, &known));
        }
        assert_eq!(known.0.remove(&4).unwrap().unannounced.len(), MOST_UNANNOUNCED);
        assert_eq!(known, before);
    }
}
