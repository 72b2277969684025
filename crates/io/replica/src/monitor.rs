//! Watches Raft, publishes the status, and calls elections.

use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::{RaftMetrics, ServerState};

use crate::applier::Raft;
use crate::node::Node;
use crate::store::LogStore;
use crate::types::{NOBODY, Types, lock, term_of};
use crate::{Error, Members, Status};

/// How often the election timer, the gate and the last contact are looked at while Raft reports no change.
const TICK: Duration = Duration::from_millis(20);

pub(crate) async fn run(node: &Node, raft: &Raft, store: &LogStore) -> Error {
    let mut metrics = raft.metrics();
    loop {
        let stand = {
            let metrics = metrics.borrow_watched();
            if let Err(fatal) = &metrics.running_state {
                return Error::Raft(fatal.to_string());
            }
            let may_lead = keep_or_give_up_lead(node, &metrics);
            publish(node, &metrics, store);
            should_stand(node, &metrics, store) && may_lead
        };
        if stand && let Err(fatal) = node.stand(raft, store.vote()).await {
            return Error::Raft(fatal.to_string());
        }
        if let Ok(Err(_)) = tokio::time::timeout(TICK, metrics.changed()).await {
            return Error::Raft("it stopped unasked".to_owned());
        }
    }
}

/// Ends `recovering` at the first barrier, which shows that the machine holds all that was committed before. By then
/// the disk says so too, so that the next start does not take this node for one that is still making up for a loss.
pub(crate) async fn finish_recovery(node: Arc<Node>, store: LogStore) {
    let mut status = node.status.subscribe();
    while status.wait_for(|status| status.in_touch).await.is_ok() && node.barrier().await.is_err() {
        tokio::time::sleep(TICK).await;
    }
    while !node.gate.has_caught_up(&store) {
        tokio::time::sleep(TICK).await;
    }
    store.note_caught_up();
    if store.flush().await.is_ok() {
        node.status.send_modify(|status| status.recovering = false);
    }
}

/// Says whether the owner lets this node lead. If not, a leader gives up its term, and the others elect a new one.
fn keep_or_give_up_lead(node: &Node, metrics: &RaftMetrics<Types>) -> bool {
    let has_rivals = metrics.membership_config.voter_ids().any(|voter| voter != node.config.id);
    let may_lead = !has_rivals || lock(&node.may_lead_until).is_none_or(|until| Instant::now() < until);
    if !may_lead && metrics.state == ServerState::Leader {
        node.link.tally(term_of(&metrics.vote), |tally| tally.given_up = true);
    }
    may_lead
}

fn publish(node: &Node, metrics: &RaftMetrics<Types>, store: &LogStore) {
    let logged = Members::of(metrics.membership_config.membership());
    node.link.set_members(logged.clone());
    let members = node.gate.members_while_behind(store).unwrap_or(logged);
    let may_vote = node.gate.may_stand(store);
    let (now, term) = (Instant::now(), term_of(&metrics.vote));
    let leads = metrics.state == ServerState::Leader;
    let heard_at = if leads {
        node.link.tally(term, |tally| tally.majority_heard_at(now)).flatten()
    } else {
        lock(&node.contact).filter(|contact| contact.term == term).map(|contact| contact.at)
    };
    let leader = metrics.current_leader;
    let in_touch = leader.is_some()
        && heard_at.is_some_and(|at| now.saturating_duration_since(at) < node.config.timers.contact());
    let is_leader = leads && metrics.last_applied.is_some_and(|applied| applied.leader_id.term == term);
    node.status.send_if_modified(|status| {
        let recovering = status.recovering;
        let fresh = Status {
            leader,
            term,
            is_leader,
            in_touch,
            recovering,
            may_vote,
            members,
            waiting_for: node.gate.waiting_for(store),
        };
        std::mem::replace(status, fresh) != *status
    });
}

fn should_stand(node: &Node, metrics: &RaftMetrics<Types>, store: &LogStore) -> bool {
    let now = Instant::now();
    let mut timer = lock(&node.election_timer);
    if metrics.state == ServerState::Leader {
        timer.heard_leader(metrics.current_term, now);
        return false;
    }
    // The store shows a vote as soon as its write begins, and the metrics only once that ends.
    if let Some(vote) = store.vote().filter(|vote| !vote.committed && vote.leader_id.voted_for != NOBODY) {
        timer.voted(term_of(&vote), now);
    }
    let is_voter = metrics.membership_config.voter_ids().any(|voter| voter == node.config.id);
    let is_founded = node.gate.founding.waiting_for(store).is_empty();
    is_voter && is_founded && node.gate.may_stand(store) && timer.fire(store.slack(), now)
}
