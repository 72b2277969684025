//! A site's three conversations: its poll, its messages and its upload.

use wardround_ledger::NodeId;
use wardround_protocol::{Refusal, WithdrawalCause};
use wardround_site::machine::Input;

use super::{Agent, Offer};
use crate::env::{Env, Ms};
use crate::network::{Call, Reply, Request};

/// An agent that is shut out waits, or is started again, about this much later.
const SHUT_OUT: Ms = 5_000;

impl Agent {
    pub fn hear(&mut self, from: NodeId, call: Call, reply: Reply, env: &mut Env) {
        if let Reply::Refused { reason, seq } = reply {
            env.history.refusals.push((self.name.clone(), reason, seq));
        }
        if self.polls.takes(call, from) {
            self.hear_news(reply, env);
        } else if self.messages.takes(call, from) {
            self.hear_answer(reply, env);
        } else if let Some(offer) = self.offer.take_if(|offer| offer.line.takes(call, from)) {
            self.hear_verdict(offer, reply, env);
        }
    }

    pub(super) fn call(&mut self, env: &mut Env) {
        self.polls.call(self.number, || Request::Poll(self.machine.cursor(), self.machine.docket()), env);
        if let Some(message) = self.outbox.front() {
            self.messages.call(self.number, || Request::Message(message.clone()), env);
        }
        if let Some(Offer { outgoing, line, closed }) = &mut self.offer {
            let request =
                || Request::Upload(outgoing.upload.clone(), outgoing.bytes.clone().filter(|_| !*closed));
            line.call(self.number, request, env);
        }
    }

    fn hear_news(&mut self, reply: Reply, env: &mut Env) {
        match reply {
            Reply::News(news) => {
                news.notices.iter().for_each(|notice| env.history.heard(news.cursor.round, notice));
                self.step(Input::News(news), env);
            }
            Reply::Refused { .. } => self.polls.try_elsewhere(env.now + SHUT_OUT),
            _ => self.polls.try_elsewhere(env.after(0..300)),
        }
    }

    fn hear_answer(&mut self, reply: Reply, env: &mut Env) {
        match reply {
            Reply::Done => drop(self.outbox.pop_front()),
            Reply::Refused { reason, .. } => {
                let round = self.outbox.pop_front().expect("only the first message is sent").round();
                self.step(Input::Refused { round, reason }, env);
            }
            _ => self.messages.try_elsewhere(env.after(0..300)),
        }
    }

    fn hear_verdict(&mut self, mut offer: Offer, reply: Reply, env: &mut Env) {
        let upload = &offer.outgoing.upload.body;
        match reply {
            Reply::Accepted { seq } => env.history.receipts.push((upload.clone(), seq)),
            Reply::Refused { reason, .. } => {
                let is_member = env.log.ledger.roster().standing(&self.name, env.true_time()).is_ok();
                env.history.round(upload.round).misjudged |= reason == Refusal::MembershipEnded && is_member;
            }
            Reply::SendBytes if offer.closed => {}
            Reply::SendBytes => {
                self.step(Input::Failed { round: upload.round, cause: WithdrawalCause::UpdateLost }, env);
            }
            _ => {
                offer.line.try_elsewhere(env.after(0..300));
                self.offer = Some(offer);
            }
        }
    }
}
