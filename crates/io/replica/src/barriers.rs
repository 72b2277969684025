//! Lets one barrier serve all the callers that came before it began.
//!
//! A barrier costs a call to the leader, and one from there to every voter. Thousands of them at once would also take all
//! the open connections between the nodes, and leave a heartbeat to wait for a new one.

use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::time::timeout;

use crate::Unavailable;
use crate::node::Node;
use crate::types::lock;

#[derive(Default)]
pub(crate) struct Barriers {
    /// The barrier that has not begun yet, if anybody has asked for one.
    next: Mutex<Option<Barrier>>,
    /// Held by the barrier that is under way.
    turn: tokio::sync::Mutex<()>,
}

type Barrier = Shared<BoxFuture<'static, Result<(), Unavailable>>>;

impl Barriers {
    /// A barrier that begins after this call.
    pub fn next(self: &Arc<Self>, node: &Arc<Node>) -> Barrier {
        let begin = || {
            let running = tokio::spawn(self.clone().run(node.clone()));
            running.map(|ended| ended.unwrap_or(Err(Unavailable::Stopped))).boxed().shared()
        };
        lock(&self.next).get_or_insert_with(begin).clone()
    }

    /// Waits for the barrier before it, but only briefly, because that one's answer may have been lost.
    async fn run(self: Arc<Self>, node: Arc<Node>) -> Result<(), Unavailable> {
        let _turn = timeout(node.config.timers.heartbeat_interval(), self.turn.lock()).await;
        lock(&self.next).take();
        node.barrier().await
    }
}
