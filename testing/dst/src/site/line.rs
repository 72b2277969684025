//! One request at a time, tried again on another node until it is answered: `agent/network/route.rs`.

use rand::RngExt;
use wardround_ledger::NodeId;

use crate::env::{Env, Ms};
use crate::network::{Call, Packet, Request};
use crate::node::POLL_HOLD;

#[derive(Default)]
pub(super) struct Line {
    /// The node that last answered.
    node: Option<NodeId>,
    open: Option<Call>,
    /// When to send, or to stop waiting and send again.
    due: Ms,
}

const TIMEOUT: Ms = POLL_HOLD + 500;

impl Line {
    pub fn call(&mut self, site: usize, request: impl FnOnce() -> Request, env: &mut Env) {
        if env.now >= self.due {
            let to = self.node.take().unwrap_or_else(|| env.rng.random_range(0..env.plan.nodes));
            let call = Call { site, id: env.unique() };
            (self.open, self.due) = (Some(call), env.now + TIMEOUT);
            env.send(Packet::Request { to, call, request: request() });
        }
    }

    /// Whether the reply to `call` is the one that this line waits for. If so, the line is free again.
    pub fn takes(&mut self, call: Call, from: NodeId) -> bool {
        let is_awaited = self.open == Some(call);
        if is_awaited {
            *self = Self { node: Some(from), open: None, due: 0 };
        }
        is_awaited
    }

    pub fn try_elsewhere(&mut self, at: Ms) {
        (self.node, self.due) = (None, at);
    }
}
