//! Follows the log, and proposes to it: `machine.rs`, and `propose`, `insist` and `barrier` in `node.rs`.

use rand::RngExt;
use wardround_identity::{Digest, codec};
use wardround_ledger::{Command, Outcome};

use super::Node;
use crate::env::{Env, Ms};
use crate::network::{Call, Packet};
use crate::{Bug, Promise, Violation};

#[derive(Default)]
pub(super) struct Replica {
    /// How many entries the ledger has had.
    pub applied: usize,
    in_touch_until: Ms,
    open: Vec<Open>,
}

/// Who waits for a proposal's outcome.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Join,
    Decision,
    /// The decision that follows one of this round's two passes of shares.
    Finish(u64),
    Batch(Digest),
    Stored,
    Answer(Call),
}

struct Open {
    purpose: Purpose,
    command: Command,
    ticket: u64,
    /// By then it is proposed again, though the first try may yet be committed.
    deadline: Ms,
    tries: u32,
}

const ELECTION_TIMEOUT: Ms = 1_000;
const PROPOSAL_TIMEOUT: Ms = 600;

impl Node {
    pub(super) fn in_touch(&self) -> bool {
        self.uptime < self.replica.in_touch_until
    }

    pub(super) fn follow_log(&mut self, env: &mut Env) {
        if self.can_catch_up(env) {
            let behind = env.log.entries.len() - self.replica.applied;
            if behind > 8 && env.chance(0.3) {
                env.coverage.reach("node: snapshot installed");
                let applied = env.log.entries.len() - env.rng.random_range(0..behind);
                self.restore(applied, &env.log.entries[applied - 1].snapshot);
            }
            let left = if env.is_stormy() && env.chance(0.3) { env.rng.random_range(0..=behind) } else { 0 };
            self.apply_up_to(env.log.entries.len() - left, env);
        }
        if self.votes() && env.hears_the_leader(self.life.node) {
            self.replica.in_touch_until = self.uptime + ELECTION_TIMEOUT;
        }
        let overdue: Vec<_> = self.replica.open.extract_if(.., |open| open.deadline <= self.uptime).collect();
        for open in overdue.into_iter().filter(Open::is_insisted_on) {
            self.try_to_propose(Open { tries: open.tries + 1, ..open }, env);
        }
    }

    /// Says whether the ledger here now has all that was committed.
    pub(super) fn barrier(&mut self, env: &mut Env) -> bool {
        let can = self.can_catch_up(env);
        if can {
            self.apply_up_to(env.log.entries.len(), env);
        }
        can
    }

    pub(super) fn propose(&mut self, purpose: Purpose, command: Command, env: &mut Env) {
        self.try_to_propose(Open { purpose, command, ticket: 0, deadline: 0, tries: 1 }, env);
    }

    pub(super) fn awaits(&self, purpose: Purpose) -> bool {
        self.replica.open.iter().any(|open| open.purpose == purpose)
    }

    pub(super) fn give_up(&mut self, on: impl Fn(Purpose) -> bool) {
        self.replica.open.retain(|open| !on(open.purpose));
    }

    pub(super) fn restore(&mut self, applied: usize, snapshot: &[u8]) {
        self.ledger =
            codec::decode(snapshot).expect("a snapshot decodes, and encodes again to the same bytes");
        self.replica.applied = applied;
    }

    fn can_catch_up(&self, env: &Env) -> bool {
        self.votes()
            && env.hears_the_leader(self.life.node)
            && env.now >= env.ailments_of(self.party()).lagging
    }

    fn try_to_propose(&mut self, open: Open, env: &mut Env) {
        let proposal = env.proposal(self.party(), open.command.clone());
        self.replica.open.push(Open {
            ticket: proposal.ticket,
            deadline: self.uptime + PROPOSAL_TIMEOUT,
            ..open
        });
        if self.in_touch() {
            env.send(Packet::Proposal { from: self.party(), proposal });
        }
    }

    fn apply_up_to(&mut self, end: usize, env: &mut Env) {
        while self.replica.applied < end {
            if env.planted(Bug::SkippedEntry) && env.chance(0.01) {
                self.replica.applied += 1;
            } else {
                self.apply_next(env);
            }
        }
    }

    fn apply_next(&mut self, env: &mut Env) {
        let index = self.replica.applied;
        let committed = &env.log.entries[index];
        let applied = self.ledger.apply(&env.cast.authority, committed.proposal.decode());
        let (snapshot, ticket) = (codec::encode(&self.ledger), committed.proposal.ticket);
        self.replica.applied += 1;
        if (&snapshot, &applied.lines, &applied.outcome)
            != (&committed.snapshot, &committed.applied.lines, &committed.applied.outcome)
        {
            let detail = format!("node {} differs after entry {index}", self.life.node);
            env.history.violations.push(Violation { promise: Promise::Agreement, detail });
        }
        if env.chance(0.1) {
            self.disk.contents.snapshot = Some((index + 1, snapshot.into()));
        }
        if let Some(open) = self.replica.open.iter().position(|open| open.ticket == ticket) {
            let purpose = self.replica.open.remove(open).purpose;
            self.settle(purpose, applied.outcome, env);
        }
    }

    fn settle(&mut self, purpose: Purpose, outcome: Outcome, env: &mut Env) {
        match purpose {
            Purpose::Join | Purpose::Decision | Purpose::Finish(_) | Purpose::Stored => {}
            Purpose::Batch(id) => self.batch_was_judged(id, outcome, env),
            Purpose::Answer(call) => self.answer_with(call, outcome, env),
        }
    }
}

impl Open {
    /// The others only ride out an election.
    fn is_insisted_on(&self) -> bool {
        matches!(self.purpose, Purpose::Batch(_) | Purpose::Finish(_)) || self.tries < 3
    }
}
