//! The answers to one round of the gate's probes, and whether they are enough.
//!
//! An old disk has an old list of voters. So the voters to hear are those of the best log seen so far, and a better
//! log may change them. Any later change was stored by a majority of these, one of which would have shown it.
//! That holds because every change goes through a joint configuration (see `crate::changes`).

use std::collections::{BTreeMap, BTreeSet};

use wardround_planted::{Bug, is_planted};

use super::claim::Evidence;
use crate::peers::wire::Answer;
use crate::store::{Claim, Position};
use crate::types::{LogId, MAX_COMMANDS_PER_ENTRY, first_log_id};
use crate::{Logs, Members, NodeId, Place};

pub(super) struct Survey {
    me: NodeId,
    /// What this node itself would answer.
    own: Answer,
    evidence: Option<Evidence>,
    answers: BTreeMap<NodeId, Answer>,
}

/// See [`crate::Logs::emptied`] and [`crate::Logs::are_most_lost`].
#[derive(Default)]
pub(super) struct Losses {
    pub emptied: Vec<NodeId>,
    pub are_most: bool,
}

impl Losses {
    /// What the owner is told, if the best log ends with `last`.
    pub fn beside(self, last: Option<LogId>) -> Logs {
        let furthest = |last: LogId| Place {
            term: last.leader_id.term,
            index: (last.index + 1) * MAX_COMMANDS_PER_ENTRY as u64 - 1,
        };
        Logs {
            is_new: last <= Some(first_log_id()),
            last: last.map(furthest).unwrap_or_default(),
            emptied: self.emptied,
            are_most_lost: self.are_most,
            trusted_in_term: None,
        }
    }
}

impl Survey {
    pub fn new(me: NodeId, own: Answer, evidence: Option<Evidence>) -> Self {
        Self { me, own, evidence, answers: BTreeMap::new() }
    }

    /// Fails if two nodes would found different clusters.
    pub fn note(&mut self, peer: NodeId, answer: Answer) -> Result<(), String> {
        let (theirs, ours) = (answer.members.voters(), self.own.members.voters());
        let is_new = |last: Option<LogId>| last <= Some(first_log_id());
        if is_new(answer.position.last) && is_new(self.last().max(self.own.position.last)) && theirs != ours {
            return Err(format!("its voters are {theirs:?}, not {ours:?}; give all nodes the same list"));
        }
        self.answers.insert(peer, answer);
        Ok(())
    }

    pub fn answers(&self) -> &BTreeMap<NodeId, Answer> {
        &self.answers
    }

    pub fn members(&self) -> &Members {
        let all = self.answers.values().chain([&self.own]);
        &all.max_by_key(|answer| answer.position.last).unwrap_or(&self.own).members
    }

    /// The highest term among the peers, and the best log among those that vote.
    ///
    /// A node that was just voted out can have a better log, but it will never lead, so nobody may wait for its entries.
    /// All that is committed is on a majority of the voters, since they have stored the joint configuration.
    pub fn best(&self) -> Position {
        let term = self.answers.values().map(|answer| answer.position.term).max().unwrap_or(0);
        let voters = self.members().voters();
        let logs = self.answers.iter().filter(|(peer, _)| voters.contains(peer));
        Position { term, last: logs.filter_map(|(_, answer)| answer.position.last).max() }
    }

    /// Whether every majority has a member that answered and still remembers.
    pub fn is_complete(&self) -> bool {
        self.members().electorates.iter().all(|voters| self.covers(voters))
    }

    /// The claim that this node's disk is current. It is valid if the survey is complete.
    pub fn claim(&self) -> Option<Claim> {
        self.evidence.as_ref()?.claim(&self.answers)
    }

    /// The peers that answered with a lost log, which is worth no more than their silence.
    pub fn lost_logs(&self) -> impl Iterator<Item = NodeId> {
        self.answers.iter().filter(|(_, answer)| answer.is_lost()).map(|(&peer, _)| peer)
    }

    pub fn has_bare_majority(&self) -> bool {
        self.members().make_a_majority(self.me, &self.answers.keys().copied().collect())
    }

    /// Whether this node is one of a majority with empty folders, by which an operator chooses the logs that are left.
    pub fn follows_survivors(&self) -> bool {
        let has_lost_most = |voters| self.are_most_lost(voters);
        self.own.is_lost() && !self.is_new() && self.members().electorates.iter().any(has_lost_most)
    }

    /// The end of the best log, if only the hope that most disks are current speaks for it, as after a general power cut.
    pub fn unproven_log(&self) -> Option<LogId> {
        let voters = self.members().voters();
        let sure = self.answers.iter().filter(|(peer, it)| voters.contains(peer) && it.caught_up).count();
        let is_unproven = self.claim().is_none() && 2 * sure < voters.len() && self.lost_among(&voters) == 0;
        self.last().max(self.own.position.last).filter(|last| is_unproven && last.leader_id.term > 0)
    }

    pub fn losses(&self) -> Losses {
        let voters = self.members().voters();
        let lost = self.lost_logs().chain([self.me]);
        let emptied = lost.filter(|node| self.follows_survivors() && voters.contains(node)).collect();
        Losses { emptied, are_most: self.are_most_lost(&voters) }
    }

    /// The voters with damaged logs, if this node is one of a majority whose logs are empty or only partly refilled. The
    /// logs that are left may then lag, so only an operator may choose them. Empty folders alone are such a choice, as after a restore.
    pub fn damage_to_a_majority(&self) -> Option<Vec<NodeId>> {
        let all = self.answers.iter().chain([(&self.me, &self.own)]);
        let lost: BTreeMap<_, _> = all.filter(|(_, answer)| answer.is_lost()).collect();
        let damaged = self.members().electorates.iter().find_map(|voters| {
            let lost = Vec::from_iter(voters.iter().filter_map(|id| Some((*id, lost.get(id)?.is_damaged))));
            let damaged =
                Vec::from_iter(lost.iter().filter(|(_, is_damaged)| *is_damaged).map(|(id, _)| *id));
            let is_among_them = lost.iter().any(|(id, _)| *id == self.me);
            (is_among_them && lost.len() > voters.len() / 2 && !damaged.is_empty()).then_some(damaged)
        });
        // If no log is left at all, there is nothing to choose, and the gate has other advice.
        damaged.filter(|_| self.last() > Some(first_log_id()))
    }

    /// The voters that remember, because they have caught up, must meet every majority that this node was in. Failing
    /// that, all must answer, and show that this node's claim holds or that the best log has all there is.
    ///
    /// Four voters are allowed two lost disks, as five are, because a fifth may have joined since those disks were copied.
    fn covers(&self, voters: &BTreeSet<NodeId>) -> bool {
        let others = || voters.iter().filter(|&&voter| voter != self.me).map(|voter| self.answers.get(voter));
        let silent = others().filter(Option::is_none).count();
        let doubtful = others().flatten().filter(|answer| !answer.caught_up).count();
        let silent = silent.saturating_sub(usize::from(is_planted(Bug::OneAnswerTooFew)));
        let doubtful = if is_planted(Bug::RecoveringPeersCount) { 0 } else { doubtful };
        if is_planted(Bug::EveryAnswerNeeded) {
            return silent == 0;
        }
        let own = usize::from(voters.contains(&self.me));
        let others_remember = silent + doubtful + self.unconfirmed(voters) + own <= voters.len() / 2;
        let majority_remembers = self.claim().is_some() && 2 * (silent + doubtful) < voters.len();
        if is_planted(Bug::WitnessNeedsAnyMajority) && self.claim().is_some() && 2 * silent < voters.len() {
            return true;
        }
        let all_suffice = self.may_take_the_claim(voters) || self.may_take_the_best_log(voters);
        others_remember || majority_remembers || (silent == 0 && all_suffice)
    }

    /// How many peers say that they have caught up, by a witness that this survey cannot confirm.
    ///
    /// Among an odd number of voters, any later start of such a peer was told to another voter that this node hears.
    /// Among an even number, it may have been told only to the silent voters and to this node, which may have forgotten it.
    fn unconfirmed(&self, voters: &BTreeSet<NodeId>) -> usize {
        if voters.len() % 2 == 1 || is_planted(Bug::UnconfirmedWitnessCounts) {
            return 0;
        }
        voters.iter().filter_map(|peer| self.answers.get(peer)).filter(|answer| answer.is_unconfirmed).count()
    }

    /// A later start of this node was told to a majority, which keeps it on disk. So if every voter answers and none knows
    /// of one, the claim holds, even if the others are recovering. They may be unable to catch up without this node.
    fn may_take_the_claim(&self, voters: &BTreeSet<NodeId>) -> bool {
        self.claim().is_some()
            && (2 * self.lost_among(voters) < voters.len() || self.is_beside_a_refill(voters))
            && !is_planted(Bug::WitnessNeedsACaughtUpMajority)
    }

    /// Whether the only other voter has passed the gate on its empty folder, as its term shows. It then learned of this
    /// node's starts again.
    fn is_beside_a_refill(&self, voters: &BTreeSet<NodeId>) -> bool {
        let has_passed =
            |peer| self.answers.get(peer).is_some_and(|it| it.position.term > 0 && !it.is_damaged);
        voters.len() == 2 && voters.contains(&self.me) && !self.own.is_lost() && voters.iter().any(has_passed)
    }

    /// Any one log may be old, but only a minority, so the best has all there is.
    ///
    /// A lost log may have held the only other copy of an entry that an old disk lacks, so the rest must then remember.
    /// The exceptions are a new cluster, and empty folders on a majority, by which an operator chooses the logs that are left.
    fn may_take_the_best_log(&self, voters: &BTreeSet<NodeId>) -> bool {
        let lost = self.lost_among(voters);
        lost == 0 || self.are_most_lost(voters) || self.is_new() || is_planted(Bug::LostLogCounts)
    }

    /// A restore leaves all folders but one empty. Of two that is only half, which counts while no leader has added to the log.
    fn are_most_lost(&self, voters: &BTreeSet<NodeId>) -> bool {
        let lost = self.lost_among(voters);
        let is_unled = self.last().max(self.own.position.last).is_some_and(|last| last.leader_id.term == 0);
        lost > voters.len() / 2 || (voters.len() == 2 && lost == 1 && is_unled)
    }

    fn is_new(&self) -> bool {
        self.last().max(self.own.position.last) <= Some(first_log_id())
    }

    fn lost_among(&self, voters: &BTreeSet<NodeId>) -> usize {
        let lost = self.lost_logs().chain(self.own.is_lost().then_some(self.me));
        lost.filter(|node| voters.contains(node)).count()
    }

    fn last(&self) -> Option<LogId> {
        self.answers.values().filter_map(|answer| answer.position.last).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(index: u64, voters: impl IntoIterator<Item = NodeId>, caught_up: bool) -> Answer {
        let members = Members { electorates: vec![voters.into_iter().collect()], ..Members::default() };
        Answer {
            position: Position { term: 1, last: Some(LogId::new_term_index(1, index)) },
            caught_up,
            is_damaged: false,
            members,
            farewells: BTreeMap::new(),
            is_unconfirmed: false,
            needs_its_holder: false,
        }
    }

    /// Node 1's survey, once it has heard from nodes 2 and up.
    fn survey(voters: u64, caught_up: u64, doubtful: u64) -> Survey {
        let mut survey = Survey::new(1, answer(5, 1..=voters, false), None);
        for place in 0..caught_up + doubtful {
            survey.note(2 + place, answer(5, 1..=voters, place < caught_up)).unwrap();
        }
        survey
    }

    #[test]
    fn half_of_the_voters_is_the_least_that_suffices() {
        for voters in 2..=9 {
            assert!(survey(voters, voters.div_ceil(2), 0).is_complete());
            assert!(!survey(voters, voters.div_ceil(2) - 1, 0).is_complete());
        }
    }

    #[test]
    fn a_recovering_peer_cannot_speak_for_a_silent_one() {
        assert!(!survey(5, 2, 1).is_complete());
        assert!(!survey(4, 1, 1).is_complete());
    }

    #[test]
    fn hearing_everyone_with_a_log_always_suffices() {
        assert!((1..=9).all(|voters| survey(voters, 0, voters - 1).is_complete()));
    }

    #[test]
    fn an_empty_log_is_worth_no_more_than_silence_unless_a_majority_is_empty() {
        let empty = |voters| Answer { position: Position::default(), ..answer(0, 1..=voters, false) };
        for (voters, caught_up, doubtful, is_complete) in [
            (3, 1, 0, false),
            (5, 3, 0, true),
            (5, 2, 1, false),
            (5, 2, 0, false),
            (3, 0, 0, true),
            (5, 0, 1, true),
        ] {
            let mut survey = survey(voters, caught_up, doubtful);
            (2 + caught_up + doubtful..=voters).for_each(|peer| survey.note(peer, empty(voters)).unwrap());
            assert_eq!(survey.is_complete(), is_complete, "{voters}, {caught_up}, {doubtful}");
        }
    }

    #[test]
    fn one_of_two_voters_starts_beside_an_empty_folder_only_from_a_log_that_has_had_no_leader() {
        for (term, is_complete) in [(0, true), (1, false)] {
            let position = Position { term, last: Some(LogId::new_term_index(term, 5)) };
            let mut survey = Survey::new(1, Answer { position, ..answer(5, 1..=2, false) }, None);
            survey.note(2, Answer { position: Position::default(), ..answer(0, 1..=2, false) }).unwrap();
            assert_eq!(survey.is_complete(), is_complete);
        }
    }

    #[test]
    fn an_entry_that_only_a_former_voter_has_is_not_waited_for() {
        let mut survey = survey(3, 1, 0);
        survey.note(3, answer(9, [1, 2, 4], true)).unwrap();
        survey.note(4, answer(8, [1, 2, 4], true)).unwrap();
        assert!(survey.is_complete());
        assert_eq!(survey.best().last.map(|it| it.index), Some(8));
    }

    #[test]
    fn the_best_log_says_whom_to_hear() {
        let mut survey = survey(3, 1, 0);
        survey.note(3, answer(9, [1, 3, 4], true)).unwrap();
        assert!(!survey.is_complete());
        survey.note(4, answer(9, [1, 3, 4], true)).unwrap();
        assert!(survey.is_complete());
    }
}
