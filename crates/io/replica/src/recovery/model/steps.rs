//! What can happen in the modelled cluster: a small Raft, the network, and restarts.
//!
//! A voter that is down or cut off needs no step of its own, since it is one that the checker does not pick.

use super::claims::Handover;
use super::real::highest_incarnation;
use super::state::{
    Answered, Cluster, Disk, FIRST_INCARNATION, Farewell, Id, Log, Message, NO_START, Own, Recovery, Role,
    Subject, Voter,
};
use crate::admission::Verdict;
use crate::store::Claim;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Stand(Id),
    /// A candidate's request for a vote, or a leader's log, reaches a peer.
    Ask {
        from: Id,
        to: Id,
        reply: Fate,
    },
    /// A probe reaches a peer, and the answer comes back. The rest of the round may follow much later.
    Probe {
        from: Id,
        to: Id,
    },
    /// A round of probes times out. This also stands for an answer that was lost.
    AbandonProbes(Id),
    /// The network holds a copy of a request back. It can arrive after its sender has moved on or restarted.
    Delay {
        from: Id,
        subject: Subject,
    },
    DeliverDelayed {
        to: Id,
        reply: Fate,
    },
    /// A new incarnation is a random number, so it may be above or below the earlier ones.
    Restart {
        voter: Id,
        disk: Disk,
        incarnation_is_higher: bool,
        handover: Handover,
    },
    /// The run ends. Many states end alike, so this is a step of its own before the losses.
    End,
    /// After the end, the voters whose bits are set are gone for good.
    Lose {
        gone: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Arrives,
    Lost,
    Delayed,
}

impl Cluster {
    pub fn take(&mut self, step: Step) {
        match step {
            Step::Stand(id) => self.stand(id),
            Step::Ask { from, to, reply } => {
                let subject = self.voter(from).request().expect("only candidates and leaders ask");
                self.deliver_request(self.request(from, subject), to, reply);
            }
            Step::Probe { from, to } => self.probe(from, to),
            Step::AbandonProbes(id) => self.voter_mut(id).forget_answers(),
            Step::Delay { from, subject } => self.delay(self.request(from, subject)),
            Step::DeliverDelayed { to, reply } => match self.delayed.take().expect("a message is delayed") {
                message @ Message { reply_to: None, .. } => self.deliver_request(message, to, reply),
                message => self.deliver_reply(message, to),
            },
            Step::Restart { voter, disk, incarnation_is_higher, handover } => {
                self.leave_behind(voter, handover);
                self.restart(voter, disk, incarnation_is_higher, handover.finds_witness)
            }
            Step::End => self.end(),
            Step::Lose { gone } => self.lose(gone),
        }
    }

    /// Every disk that a voter could come back with: its own, an empty one, and any old copy.
    pub fn disks_of(&self, id: Id) -> Vec<Disk> {
        let current = self.voter(id).own.disk;
        let mut disks = vec![Disk::default()];
        for log in self.history.leader_logs.into_iter().filter(|&log| log <= current.log) {
            let terms = log.last_term().into_iter().flat_map(|earliest| earliest..=current.term);
            disks.extend(terms.map(|term| Disk { term, log }));
        }
        if !disks.contains(&current) {
            disks.push(current);
        }
        disks
    }

    fn stand(&mut self, id: Id) {
        self.history.elections += 1;
        let voter = self.voter_mut(id);
        voter.own.disk.term += 1;
        voter.begin(Role::Candidate);
    }

    fn request(&self, from: Id, subject: Subject) -> Message {
        Message {
            from,
            reply_to: None,
            subject,
            is_orphaned: false,
            incarnations: self.voter(from).incarnations,
        }
    }

    fn delay(&mut self, message: Message) {
        self.history.delays += 1;
        self.delayed = Some(message);
    }

    /// This follows `Node::handle`.
    fn deliver_request(&mut self, request: Message, to: Id, fate: Fate) {
        self.voter_mut(to).learn(to, request.incarnations);
        let agreed = self.voter_mut(to).serve(request.subject);
        self.note_log(to);
        if agreed && !request.is_orphaned {
            let reply = Message { reply_to: Some(request.from), ..self.request(to, request.subject) };
            match fate {
                Fate::Arrives => self.deliver_reply(reply, request.from),
                Fate::Delayed => self.delay(reply),
                Fate::Lost => {}
            }
        }
    }

    fn deliver_reply(&mut self, reply: Message, to: Id) {
        let peers_needed = self.peers_needed();
        let voter = self.voter_mut(to);
        if !voter.accept_reply(to, reply) || voter.request() != Some(reply.subject) {
            return;
        }
        if voter.own.role != Role::CommittedLeader {
            voter.peers[usize::from(reply.from)].counted = true;
        }
        if voter.peers.iter().filter(|peer| peer.counted).count() == peers_needed {
            if voter.own.role == Role::Candidate { self.win(to) } else { self.commit(to) }
        }
    }

    fn win(&mut self, id: Id) {
        let voter = self.voter_mut(id);
        let Disk { term, log } = voter.own.disk;
        let log = log.with_entry_of(term);
        voter.own.disk.log = log;
        voter.begin(Role::Leader);
        let earlier = std::mem::replace(&mut self.history.leader_logs[usize::from(term)], log);
        self.history.a_term_was_won_twice |= earlier != Log::EMPTY;
        self.note_log(id);
    }

    fn commit(&mut self, id: Id) {
        self.history.has_committed |= 1 << self.voter(id).own.disk.term;
        let has_milestones = self.has_milestones;
        let voter = self.voter_mut(id);
        if has_milestones {
            voter.own.milestone = voter.own.disk.log;
        }
        voter.begin(Role::CommittedLeader);
    }

    /// This follows `Gate::probe`. An answer counts only if the peer knows the same incarnations as the round began with.
    fn probe(&mut self, from: Id, to: Id) {
        let ours = self.voter(from).incarnations;
        self.voter_mut(to).learn(to, ours);
        let theirs = self.voter(to).incarnations;
        self.voter_mut(from).learn(from, theirs);
        if theirs != ours {
            return;
        }
        match self.note_answer(from, to) {
            Some((Verdict::Start, claim)) => self.finish_probes(from, claim),
            Some(_) => self.voter_mut(from).forget_answers(),
            None => {}
        }
    }

    /// This follows `Gate::pass` the first time, and `Gate::keep_watch` afterwards.
    fn finish_probes(&mut self, id: Id, claim: Option<Claim>) {
        let Self { history, has_claims, .. } = *self;
        let voter = self.voter_mut(id);
        let best = voter.own.best_heard;
        if voter.own.recovery == Recovery::Probing {
            if has_claims && voter.take_over(id, claim) {
                return;
            }
            voter.announce(id);
            voter.set_claim(None);
            voter.own.has_valid_claim = claim.is_some();
        }
        let own = &mut voter.own;
        if own.recovery == Recovery::Probing {
            own.disk.term = own.disk.term_after_survey(best);
            if best.log <= Log::FOUNDED {
                own.disk.log = own.disk.log.max(Log::FOUNDED);
            }
        }
        own.recovery = own.recovery.after_survey(best, claim.is_some(), &history);
        voter.forget_answers();
        self.note_log(id);
    }

    fn note_log(&mut self, id: Id) {
        let voter = &mut self.voters[usize::from(id)];
        voter.own.recovery = voter.own.recovery.with_log(voter.own.disk.log, &self.history);
        voter.own.has_lost_data &= voter.own.recovery != Recovery::CaughtUp;
        if !voter.is_probing() {
            voter.forget_answers();
        }
    }

    fn restart(&mut self, id: Id, disk: Disk, incarnation_is_higher: bool, finds_witness: bool) {
        let Voter { own: before, incarnations, peers } = *self.voter(id);
        let keeps_incarnations = self.has_claims && disk == before.disk;
        let restarts = before.restarts + 1;
        let has_lost_data = before.has_lost_data || disk != before.disk;
        let voter = self.voter_mut(id);
        *voter = Voter {
            own: Own { disk, restarts, has_lost_data, left: before.left, ..Own::default() },
            ..Voter::default()
        };
        (voter.own.milestone, voter.own.milestone_at_start) = (before.milestone, before.milestone);
        for (peer, before) in voter.peers.iter_mut().zip(peers) {
            peer.farewell = Farewell { in_claim: false, is_shown: false, ..before.farewell };
        }
        voter.own.has_witness = before.has_witness && !finds_witness;
        if finds_witness {
            voter.read_witness();
        }
        let incarnation =
            if incarnation_is_higher { highest_incarnation(restarts) } else { FIRST_INCARNATION - restarts };
        voter.incarnations = [NO_START; _];
        voter.incarnations[usize::from(id)] |= 1 << incarnation;
        if keeps_incarnations {
            voter.learn(id, incarnations);
        }
        self.delayed.take_if(|message| message.reply_to == Some(id));
        if let Some(request @ Message { reply_to: None, .. }) = &mut self.delayed {
            request.is_orphaned |= request.from == id;
        }
    }

    /// Lets every call and election that is under way time out, so that only lasting state remains.
    fn end(&mut self) {
        (self.history.ended, self.history.elections, self.history.delays) = (true, 0, 0);
        self.delayed = None;
        for voter in &mut self.voters {
            voter.begin(Role::Follower);
            voter.forget_answers();
        }
    }

    fn lose(&mut self, gone: u8) {
        for (id, voter) in self.ids().zip(&mut self.voters) {
            if gone >> id & 1 == 1 {
                *voter = Voter { own: Own { is_gone: true, ..Own::default() }, ..Voter::default() };
            }
        }
    }
}

impl Voter {
    /// What this voter is asking its peers for.
    pub fn request(&self) -> Option<Subject> {
        match self.own.role {
            Role::Follower => None,
            Role::Candidate => Some(Subject::Vote(self.own.disk)),
            Role::Leader | Role::CommittedLeader => Some(Subject::Append(self.own.disk)),
        }
    }

    pub fn is_probing(&self) -> bool {
        self.own.recovery != Recovery::CaughtUp
    }

    pub fn has_heard(&self, peer: Id) -> bool {
        self.peers[usize::from(peer)].answer != Answered::NotYet
    }

    /// Whether both the gate and Raft let this voter vote for a candidate with that log.
    pub fn approves_of(&self, candidate: Log) -> bool {
        candidate >= self.own.disk.log && self.own.recovery.may_vote_for(candidate)
    }

    /// Applies Raft's rules to a request, behind the gate, and returns whether the voter agreed to it.
    fn serve(&mut self, subject: Subject) -> bool {
        let Own { disk, recovery, .. } = self.own;
        self.own.disk = match subject {
            _ if recovery == Recovery::Probing => return false,
            Subject::Vote(theirs) if theirs.term > disk.term && self.approves_of(theirs.log) => {
                Disk { term: theirs.term, log: disk.log }
            }
            Subject::Append(theirs) if theirs.term >= disk.term => theirs,
            _ => return false,
        };
        self.begin(Role::Follower);
        true
    }
}
