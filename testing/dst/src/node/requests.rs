//! What a node answers to sites: `api/site.rs`, `api/upload.rs` and `api/call.rs`.

use std::mem;

use bytes::Bytes;
use wardround_identity::{Digest, Name, Signed};
use wardround_ledger::{Admission, Command, Examination, Ledger, Outcome, Refused};
use wardround_protocol::{Cursor, News, Poll, Refusal, SiteMessage, Upload};

use super::Node;
use super::fold::Staged;
use super::replica::Purpose;
use crate::Bug;
use crate::env::{Env, Ms};
use crate::network::{Call, Packet, Reply, Request};

#[derive(Default)]
pub(super) struct Requests {
    /// Each with when it must be answered.
    polls: Vec<(Call, Cursor, Digest, Ms)>,
    /// Those whose refusal is on its way to the audit log.
    refusals: Vec<(Call, Refusal)>,
}

enum Failure {
    Unavailable,
    Refused(Refusal),
}

pub const POLL_HOLD: Ms = 1_000;

impl Node {
    pub fn serve(&mut self, call: Call, request: Request, env: &mut Env) {
        let round = match &request {
            Request::Poll(..) => None,
            Request::Message(message) => Some(message.round()),
            Request::Upload(upload, _) => Some(upload.body.round),
        };
        match self.take(call, request, env) {
            Ok(()) => {}
            Err(Failure::Unavailable) => self.reply(call, Reply::Unavailable, env),
            Err(Failure::Refused(reason)) => self.refuse(call, round, reason, env),
        }
    }

    pub(super) fn answer_polls(&mut self, env: &mut Env) {
        let study = env.cast.charter.body.digest();
        for (call, after, docket, deadline) in mem::take(&mut self.requests.polls) {
            self.gossip.note_poll(call.site, self.uptime);
            let nothing = News::nothing(after.max(self.ledger.cursor()));
            let poll = Poll { study, after, docket, hold_ms: 0 };
            match self.ledger.news(&env.cast.hospitals[call.site].identity.name, poll) {
                Some(news) => self.reply(call, Reply::News(news), env),
                None if !self.in_touch() => self.reply(call, Reply::Unavailable, env),
                None if self.uptime >= deadline => self.reply(call, Reply::News(nothing), env),
                None => self.requests.polls.push((call, after, docket, deadline)),
            }
        }
    }

    pub(super) fn refuse(&mut self, call: Call, round: Option<u64>, reason: Refusal, env: &mut Env) {
        let refused = Refused { caller: Some(caller(call, env)), round, reason, count: 1 };
        self.requests.refusals.push((call, reason));
        let command = Command::Refuse { id: env.fresh_id(), refusals: vec![refused] };
        self.propose(Purpose::Answer(call), command, env);
    }

    pub(super) fn answer_with(&mut self, call: Call, outcome: Outcome, env: &mut Env) {
        let reply = match outcome {
            Outcome::Refused { reason, seq } => Reply::Refused { reason, seq },
            Outcome::Recorded { first_seq: seq } => {
                let waiting = self.requests.refusals.iter().position(|&(waiting, _)| waiting == call);
                Reply::Refused {
                    reason: self.requests.refusals.remove(waiting.expect("it was noted")).1,
                    seq,
                }
            }
            _ => Reply::Done,
        };
        self.reply(call, reply, env);
    }

    pub(super) fn reply(&self, call: Call, reply: Reply, env: &mut Env) {
        env.send(Packet::Reply { from: self.life.node, call, reply });
    }

    fn take(&mut self, call: Call, request: Request, env: &mut Env) -> Result<(), Failure> {
        // A copy of a request that is being answered changes nothing but could be mistaken for it.
        if self.awaits(Purpose::Answer(call)) {
            return Ok(());
        }
        self.requests.refusals.retain(|&(waiting, _)| waiting != call);
        if !self.serves() {
            return Err(Failure::Unavailable);
        }
        let (member, now) =
            (env.cast.hospitals[call.site].membership.body.clone(), env.wall_clock(self.party()));
        self.judge(|ledger| ledger.roster().check(&member, now), env)?;
        match request {
            Request::Poll(after, docket) => {
                self.requests.polls.push((call, after, docket, self.uptime + POLL_HOLD))
            }
            Request::Message(message) => self.take_message(call, message, env)?,
            Request::Upload(upload, bytes) => self.take_upload(call, upload, bytes, env)?,
        }
        Ok(())
    }

    fn take_message(&mut self, call: Call, message: SiteMessage, env: &mut Env) -> Result<(), Failure> {
        let sender = caller(call, env);
        let command = if let SiteMessage::Testify(testimony) = &message {
            let examination = self.judge(|ledger| ledger.examination(&sender, testimony), env)?;
            examination.map(Examination::run).transpose().map_err(Failure::Refused)?
        } else {
            let is_wanted = self.judge(|ledger| ledger.screen(&sender, &message), env)?;
            is_wanted.then(|| Command::Site { id: env.fresh_id(), sender, message })
        };
        match command {
            Some(command) => self.propose(Purpose::Answer(call), command, env),
            None => self.reply(call, Reply::Done, env),
        }
        Ok(())
    }

    fn take_upload(
        &mut self,
        call: Call,
        upload: Signed<Upload>,
        bytes: Option<Bytes>,
        env: &mut Env,
    ) -> Result<(), Failure> {
        if let Admission::Accepted { seq } = self.admit(&upload, env)? {
            self.reply(call, Reply::Accepted { seq }, env);
            return Ok(());
        }
        if env.planted(Bug::EarlyReceipt) {
            self.reply(call, Reply::Accepted { seq: self.ledger.audit_frontier().size() }, env);
        }
        let staged = self
            .fold
            .staged
            .get(&upload.body.site)
            .filter(|staged| staged.upload.body.round == upload.body.round);
        match staged.map(|staged| staged.bytes.clone()).or(bytes) {
            _ if staged.is_some_and(|staged| staged.upload != upload) => {
                return Err(Failure::Refused(Refusal::Duplicate));
            }
            Some(bytes) => {
                _ = self.fold.staged.insert(upload.body.site.clone(), Staged { upload, bytes, call })
            }
            None => self.reply(call, Reply::SendBytes, env),
        }
        Ok(())
    }

    /// A node that lags might give a receipt for an acceptance that has been voided.
    fn admit(&mut self, upload: &Signed<Upload>, env: &mut Env) -> Result<Admission, Failure> {
        let now = env.wall_clock(self.party());
        match self.judge(|ledger| ledger.admit(upload, now), env)? {
            Admission::Welcome => Ok(Admission::Welcome),
            Admission::Accepted { .. } if self.barrier(env) => {
                self.judge(|ledger| ledger.admit(upload, now), env)
            }
            Admission::Accepted { .. } => Err(Failure::Unavailable),
        }
    }

    /// Refuses only on a ledger that is up to date.
    fn judge<T>(
        &mut self,
        question: impl Fn(&Ledger) -> Result<T, Refusal>,
        env: &mut Env,
    ) -> Result<T, Failure> {
        match question(&self.ledger) {
            Ok(yes) => Ok(yes),
            Err(_) if self.barrier(env) => question(&self.ledger).map_err(Failure::Refused),
            Err(_) => Err(Failure::Unavailable),
        }
    }
}

fn caller(call: Call, env: &Env) -> Name {
    env.cast.hospitals[call.site].identity.name.clone()
}
