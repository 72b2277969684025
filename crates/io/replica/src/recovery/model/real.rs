//! The model's calls into the product's own code.
//!
//! Each function builds the real value from the model's plain data, lets it decide, and stores the result. No rule of
//! the gate is written in this file.

use std::collections::BTreeMap;
use std::time::Instant;

use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};

use super::state::{
    Answered, Cluster, Disk, FIRST_INCARNATION, History, Id, KnownIncarnations, KnownStarts, Log, Message,
    NO_START, REPLACED, Recovery, Role, Subject, Tallied, Term, Voter,
};
use crate::admission::{self, Folder, Milestone, Record, Verdict};
use crate::peers::incarnations::{Incarnations, Starts};
use crate::peers::link::Known;
use crate::peers::tally::Tally;
use crate::peers::wire::{Answer, Farewell, Reply, Request};
use crate::recovery::claim::Evidence;
use crate::recovery::progress::{Progress, term_to_enter};
use crate::recovery::survey::{Losses, Survey};
use crate::store::{Claim, Fingerprint, Note, Position};
use crate::types::{LogId, Vote};
use crate::{Members, NodeId};

impl Recovery {
    pub fn may_stand(self) -> bool {
        self.real().may_stand()
    }

    pub fn may_vote_for(self, candidate: Log) -> bool {
        self.real().may_vote_for(candidate.last_id())
    }

    pub fn after_survey(self, best: Disk, has_valid_claim: bool, history: &History) -> Self {
        let mut progress = self.real();
        progress.pass(best.position(), has_valid_claim);
        Self::of(progress, history)
    }

    pub fn with_log(self, log: Log, history: &History) -> Self {
        let mut progress = self.real();
        progress.note_log(log.last_id());
        Self::of(progress, history)
    }

    fn real(self) -> Progress {
        match self {
            Self::Probing => Progress::Probing,
            Self::Behind(floor) => Progress::Behind { floor: floor.last_id() },
            Self::CaughtUp => Progress::CaughtUp,
        }
    }

    fn of(progress: Progress, history: &History) -> Self {
        match progress {
            Progress::Probing => Self::Probing,
            Progress::Behind { floor } => Self::Behind(Log::ending_at(floor, history)),
            Progress::CaughtUp => Self::CaughtUp,
        }
    }
}

impl Disk {
    /// The term in which a voter with this disk leaves the gate.
    pub fn term_after_survey(self, best: Disk) -> Term {
        term_to_enter(Some(self.term.into()), best.position()).map_or(self.term, |term| term as Term)
    }

    fn fingerprint(self) -> Fingerprint {
        let mut fingerprint = Fingerprint::default();
        fingerprint.log[..2].copy_from_slice(&[self.term, self.log.0]);
        fingerprint
    }

    fn position(self) -> Position {
        Position { term: self.term.into(), last: self.log.last_id() }
    }
}

impl Cluster {
    /// Adds `peer`'s answer to the survey that `me` is making. If it is then complete, returns the verdict on that disk, and
    /// its valid claim, if any.
    pub fn note_answer(&mut self, me: Id, peer: Id) -> Option<(Verdict, Option<Claim>)> {
        let (voter, theirs) = (self.voter(me), self.voter(peer));
        let farewell = voter.own.left.map(|(disk, incarnation)| {
            (me.into(), Farewell { incarnation: incarnation.into(), disk: disk.fingerprint() })
        });
        let answer = |disk: Disk, answered, shows_farewell: bool| Answer {
            position: disk.position(),
            caught_up: matches!(answered, Answered::Witnessed | Answered::CaughtUp),
            is_unconfirmed: answered == Answered::Witnessed,
            needs_its_holder: false,
            is_damaged: false,
            members: Members {
                electorates: vec![self.ids().map(NodeId::from).collect()],
                ..Members::default()
            },
            farewells: farewell.filter(|_| shows_farewell).into_iter().collect(),
        };
        let answered = match theirs.own.disk.log {
            _ if theirs.own.recovery == Recovery::CaughtUp => Answered::CaughtUp,
            _ if theirs.is_witnessed(peer) => Answered::Witnessed,
            Log::EMPTY => Answered::Empty,
            _ => Answered::Recovering,
        };
        let evidence =
            (self.has_claims && voter.own.recovery == Recovery::Probing).then(|| voter.evidence(me));
        let mut survey =
            Survey::new(me.into(), answer(voter.own.disk, Answered::Recovering, false), evidence);
        let mut note = |id: Id, answer| survey.note(id.into(), answer).expect("all have the same voters");
        // Of the earlier answers' positions only the best is kept, which spares the checker many states.
        let best = voter.own.best_heard;
        for (id, earlier) in self.ids().zip(voter.peers).filter(|(_, peer)| peer.answer != Answered::NotYet) {
            let disk =
                if earlier.answer == Answered::Empty { Disk { log: Log::EMPTY, ..best } } else { best };
            note(id, answer(disk, earlier.answer, earlier.farewell.is_shown));
        }
        let is_held = voter.peers[usize::from(peer)].farewell.is_held;
        note(peer, answer(theirs.own.disk, answered, is_held));

        let best = survey.best();
        let best = Disk { term: best.term as Term, log: Log::ending_at(best.last, &self.history) };
        let milestone = voter.own.milestone_heard.max(theirs.own.milestone_at_start);
        let voter = self.voter_mut(me);
        (voter.own.best_heard, voter.own.milestone_heard) = (best, milestone);
        let about = &mut voter.peers[usize::from(peer)];
        (about.answer, about.farewell.is_shown) = (answered, is_held);
        survey.is_complete().then(|| (self.judge(me, &survey), survey.claim()))
    }

    /// Every kit's milestone is exact. Of the peers' only the furthest is kept, since it alone decides.
    fn judge(&self, me: Id, survey: &Survey) -> Verdict {
        const CLUSTER: &str = "";
        let record = |log: Log| {
            let place = Losses::default().beside(log.last_id()).last;
            let milestone = Milestone::new(CLUSTER.into(), place, [].into(), [].iter());
            Record { milestone: Some(milestone), is_exact: true, ..Record::default() }
        };
        let voter = self.voter(me);
        let (own, heard) = (record(voter.own.milestone_at_start), record(voter.own.milestone_heard));
        let peers = self.ids().filter(|&id| voter.peers[usize::from(id)].answer != Answered::NotYet);
        admission::judge(&admission::Evidence {
            node: me.into(),
            folder: Folder { id: admission::Id::Held(CLUSTER), ..Folder::default() },
            logs: &survey.losses().beside(survey.best().last.max(voter.own.disk.log.last_id())),
            kits: peers.map(|id| (id.into(), &heard)).chain([(me.into(), &own)]).collect(),
        })
    }
}

impl Voter {
    /// Whether the voter is at the gate, with a claim that holds by the answers that it has heard.
    pub fn is_witnessed(&self, me: Id) -> bool {
        let has_shown_farewell = self.peers.iter().any(|peer| peer.farewell.is_shown);
        if self.own.claim.is_none() && !has_shown_farewell {
            return false;
        }
        let farewell = self.own.left.map(|(disk, incarnation)| {
            (me.into(), Farewell { incarnation: incarnation.into(), disk: disk.fingerprint() })
        });
        let is_probing = self.own.recovery == Recovery::Probing;
        let heard = (0..).zip(self.peers).filter(|(_, peer)| is_probing && peer.answer != Answered::NotYet);
        let answers = heard.map(|(id, peer)| {
            let answer = Answer {
                position: Position::default(),
                caught_up: matches!(peer.answer, Answered::Witnessed | Answered::CaughtUp),
                is_unconfirmed: false,
                needs_its_holder: false,
                is_damaged: false,
                members: Members::default(),
                farewells: farewell.filter(|_| peer.farewell.is_shown).into_iter().collect(),
            };
            (id, answer)
        });
        self.evidence(me).claim(&BTreeMap::from_iter(answers)).is_some()
    }

    /// Takes over the claim of the witness that was left behind, if that is about this disk.
    pub fn read_witness(&mut self) {
        let Some((disk, incarnation)) = self.own.left else { return };
        let farewell_at =
            self.peers.iter().position(|peer| peer.farewell.in_witness).map(|peer| peer as NodeId);
        let claim = Some(Claim { incarnation: incarnation.into(), farewell_at });
        self.set_claim(Note { disks: [disk.fingerprint(); 2], claim }.claim_for(self.own.disk.fingerprint()));
    }

    pub fn set_claim(&mut self, claim: Option<Claim>) {
        self.own.claim = claim.map(|claim| claim.incarnation as u8);
        for (id, peer) in (0..).zip(&mut self.peers) {
            peer.farewell.in_claim = claim.is_some_and(|claim| claim.farewell_at == Some(id));
        }
    }

    /// Makes the claim this incarnation's own, and replaces the earlier ones. Returns whether that takes another round.
    pub fn take_over(&mut self, me: Id, claim: Option<Claim>) -> bool {
        let incarnation = real_incarnations(self.incarnations).greatest(me.into());
        self.set_claim(claim.map(|claim| Claim { incarnation, ..claim }));
        self.with_known(me, |known| known.incarnations.replace_starts_below(me.into(), incarnation))
    }

    fn evidence(&self, me: Id) -> Evidence {
        let farewell_at =
            self.peers.iter().position(|peer| peer.farewell.in_claim).map(|peer| peer as NodeId);
        Evidence {
            me: me.into(),
            disk: self.own.disk.fingerprint(),
            witnessed: self
                .own
                .claim
                .map(|incarnation| Claim { incarnation: incarnation.into(), farewell_at }),
            incarnations: real_incarnations(self.incarnations),
        }
    }

    /// Learns the incarnations that came with a message.
    pub fn learn(&mut self, me: Id, heard: KnownIncarnations) {
        // Most messages tell nothing new, and building the real values is most of the checker's work.
        if heard != self.incarnations {
            self.with_known(me, |known| known.learn(me.into(), &real_incarnations(heard)));
        }
    }

    /// Takes in a granted vote or an acknowledgement, and returns whether Raft gets to see it.
    pub fn accept_reply(&mut self, me: Id, message: Message) -> bool {
        let (request, reply) = match message.subject {
            Subject::Vote(asked) => {
                let vote = Vote::new(asked.term.into(), me.into());
                let request = Request::Vote(VoteRequest::new(vote, asked.log.last_id()));
                (request, Reply::Voted(VoteResponse::new(vote, None, true)))
            }
            Subject::Append(sent) => {
                let append = AppendEntriesRequest {
                    vote: Vote::new_committed(sent.term.into(), me.into()),
                    prev_log_id: sent.log.last_id(),
                    entries: Vec::new(),
                    leader_commit: None,
                };
                (
                    Request::Append { append, heard_ago: None, may_overtake: false },
                    Reply::Appended(sent.log.last_id()),
                )
            }
            Subject::Probe => unreachable!("answers to probes go to the survey"),
        };
        let incarnations = real_incarnations(message.incarnations);
        self.with_known(me, |known| {
            known.accept_reply(me.into(), message.from.into(), &incarnations, &request, &reply).is_ok()
        })
    }

    /// Announces the incarnation in which the voter has just completed its first round of probes.
    pub fn announce(&mut self, me: Id) {
        self.with_known(me, |known| known.announce(me.into(), known.incarnations.greatest(me.into())));
    }

    fn with_known<T>(&mut self, me: Id, work: impl FnOnce(&mut Known) -> T) -> T {
        let mut known = Known {
            incarnations: real_incarnations(self.incarnations),
            has_announced: self.own.recovery != Recovery::Probing,
            // A voter is one process at a time here, so none is ever replaced while it runs.
            own: Vec::new(),
            tally: self.tally(me),
        };
        let result = work(&mut known);
        self.store_incarnations(&known.incarnations);
        if matches!(self.own.role, Role::Candidate | Role::Leader) {
            self.own.given_up = known.tally.given_up;
            for (id, peer) in (0..).zip(&mut self.peers) {
                peer.tallied = match known.tally.support.get(&id).map(|support| support.index) {
                    None => Tallied::Nothing,
                    // A leader no longer needs its votes, and keeping them would multiply the states.
                    Some(None) if self.own.role == Role::Leader => Tallied::Nothing,
                    Some(None) => Tallied::Vote,
                    Some(Some(_)) => Tallied::Acknowledgement,
                };
            }
        }
        result
    }

    fn tally(&self, me: Id) -> Tally {
        let mut tally = Tally::new(me.into(), Members::default());
        (tally.term, tally.given_up) = (self.own.disk.term.into(), self.own.given_up);
        let last_index = self.own.disk.log.last_id().index();
        if self.own.role == Role::Leader {
            // All but the leader's own entry count as committed, which gives the tally the least cause to give up.
            tally.lead(last_index.map(|index| index - 1), Instant::now());
        }
        for (id, peer) in (0..).zip(self.peers) {
            match peer.tallied {
                Tallied::Nothing => {}
                Tallied::Vote => tally.count_vote(id),
                Tallied::Acknowledgement => tally.count_ack(id, last_index, Instant::now()),
            }
        }
        tally
    }

    /// When a voter moves past an earlier incarnation of its own, the real code takes a random step. The model needs the same
    /// step every time. It is short at first, so that the new incarnation can still be below another earlier one.
    fn store_incarnations(&mut self, incarnations: &Incarnations) {
        let (before, restarts) = (self.incarnations, self.own.restarts);
        for (&id, Starts { announced, unannounced, replaced }) in &incarnations.0 {
            let mut known: KnownStarts = 1 << announced;
            for &incarnation in unannounced {
                let short_step = 2 * FIRST_INCARNATION - restarts;
                known |= 1
                    << match incarnation {
                        ..16 => incarnation as u8,
                        _ if known < 1 << short_step => short_step,
                        _ => highest_incarnation(restarts),
                    };
            }
            self.incarnations[id as usize] =
                replaced.iter().fold(known, |all, start| all | 1 << REPLACED << start);
        }
        // A round of probes counts only if the prober learned of no new incarnation during it.
        if self.incarnations != before {
            self.forget_answers();
        }
    }
}

/// An incarnation above all of a voter's earlier ones.
pub fn highest_incarnation(restarts: u8) -> u8 {
    if restarts == 1 { 2 * FIRST_INCARNATION - 1 } else { 2 * FIRST_INCARNATION + restarts }
}

impl Log {
    fn last_id(self) -> Option<LogId> {
        Some(LogId::new_term_index(self.last_term()?.into(), u64::from(self.0.count_ones() - 1)))
    }

    fn ending_at(last: Option<LogId>, history: &History) -> Self {
        last.map_or(Self::EMPTY, |last| history.leader_logs[last.leader_id.term as usize])
    }
}

fn real_incarnations(incarnations: KnownIncarnations) -> Incarnations {
    let starts = |known: KnownStarts| {
        let announced = u64::from(known.trailing_zeros());
        Starts {
            announced,
            unannounced: (announced + 1..16).filter(|bit| known >> bit & 1 == 1).collect(),
            replaced: (1..16).filter(|bit| known >> REPLACED >> bit & 1 == 1).collect(),
        }
    };
    let heard_of = (0..).zip(incarnations).filter(|&(_, known)| known > NO_START);
    Incarnations(heard_of.map(|(id, known)| (id, starts(known))).collect())
}
