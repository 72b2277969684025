//! The *intruder* sends requests that must be refused, so that the checkers see verdicts which honest sites never earn.
//!
//! It has the kits of some outsiders, and also those of the real sites. Nothing that it sends could rightly count, so
//! the study must go on as if it were not there. Its own link never fails.

mod outsiders;
mod sites;

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_identity::Kit;
use wardround_ledger::NodeId;
use wardround_net::reqwest::{Body, Method};
use wardround_protocol::Refusal;

use crate::cast::address;
use crate::env::{self, Env};
use crate::history::Probe;

/// A request for the intruder to send.
struct Attempt {
    flaw: &'static str,
    kit: Kit,
    method: Method,
    path: String,
    body: Body,
    /// Empty if the verdict depends on the log. The wiretap's record is judged in any case.
    owed: Vec<Refusal>,
    /// A node that has yet to apply some entry may rightly ask for the bytes. The wiretap knows how far it had got.
    may_be_welcomed: bool,
}

/// Each costs an entry of the log.
const MOST_ATTEMPTS: usize = 60;
/// Longer than a node waits for a body that has stalled.
const TIMEOUT: Duration = Duration::from_secs(45);

pub async fn run() {
    let mut attempts = JoinSet::new();
    if env::with(|env| env.chance(0.3)) {
        attempts.spawn(outsiders::flood());
    }
    while attempts.len() < MOST_ATTEMPTS && !env::with(|env| env.study_has_ended()) {
        sleep(Duration::from_millis(env::with(|env| env.draw(1..400)))).await;
        let attempt = env::with(|env| if env.chance(0.35) { outsiders::draw(env) } else { sites::draw(env) });
        attempt.into_iter().for_each(|attempt| _ = attempts.spawn(attempt.make()));
    }
    attempts.join_all().await;
    env::with(|env| env.intruder_is_at_work = false);
}

impl Attempt {
    async fn make(self) {
        let Self { flaw, kit, method, path, body, owed, may_be_welcomed } = self;
        let (caller, what) = (kit.name(), format!("{method} {path:.40} {flaw}"));
        let began = env::with(|env| {
            env.history.provoked.extend(owed.iter().map(|&reason| (caller.clone(), reason)));
            env.now
        });
        let (node, is_a_replica) = env::with(some_node);
        let answer = timeout(TIMEOUT, send(&kit, node, method, &path, body)).await;
        env::with(|env| {
            // An aggregator must not serve the request either, but it leaves the verdict to the replicas.
            let was_quiet = is_a_replica && env.has_been_quiet_since(began);
            let (refusal, is_excused) = match answer {
                Ok(Err(Error::Refused { reason, .. })) => (Some(reason), false),
                Ok(Ok(())) => (None, may_be_welcomed),
                Ok(Err(Error::Rejected(_))) => (None, false),
                Ok(Err(Error::Unavailable(_))) | Err(_) => (None, !was_quiet),
            };
            env.tell(|| format!("the intruder, as {caller}: {what} -> {answer:?}"));
            env.note_outsider(&caller, was_quiet);
            if !owed.is_empty() {
                env.history.probes.push(Probe { what, caller, owed, refusal, is_excused });
            }
        });
    }
}

/// Any node of the cluster, and whether it is a replica.
fn some_node(env: &mut Env) -> (NodeId, bool) {
    let node = env.some_member();
    (node, env.replicas().contains(&node))
}

async fn send(kit: &Kit, node: NodeId, method: Method, path: &str, body: Body) -> Result<(), Error> {
    let node = Node::all(kit)[0].beside(address(node, true));
    let request = node.connections().request(method, format!("{}{path}", node.url())).body(body);
    node.start(request).await.map(drop)
}
