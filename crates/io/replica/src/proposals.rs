//! Proposals and barriers: gathered here, ordered by the leader, and answered once applied here.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use crate::node::Node;
use crate::peers::wire::{Reply, Request};
use crate::types::{Commands, MAX_COMMANDS_PER_ENTRY};
use crate::{NodeId, Unavailable};

/// The most proposals that may be queued. Beyond this, proposers wait their turn.
pub(crate) const MAX_QUEUED: usize = 1024;

/// An entry takes no more commands once it is this large.
const FULL_ENTRY_BYTES: usize = 1 << 20;
/// The most entries that a node has under way at once, which is enough to fill a long link. While all are out,
/// proposals gather.
const MAX_ENTRIES_IN_FLIGHT: usize = 8;

/// Commands that are committed together.
pub(crate) struct Proposal {
    pub commands: Vec<Bytes>,
    pub outcomes: oneshot::Sender<Result<Vec<Bytes>, Unavailable>>,
}

pub(crate) async fn run(node: Arc<Node>, mut queue: mpsc::Receiver<Proposal>) {
    let slots = Arc::new(Semaphore::new(MAX_ENTRIES_IN_FLIGHT));
    let mut left_over = None;
    while let Ok(slot) = slots.clone().acquire_owned().await
        && let Some(first) = if left_over.is_some() { left_over.take() } else { queue.recv().await }
    {
        let (proposer, proposals) = (node.clone(), gather(first, &mut queue, &mut left_over));
        let committing = tokio::spawn(async move {
            proposer.commit(proposals).await;
            drop(slot);
        });
        // An entry costs every node far more than a command does. So once half the slots are taken, the proposals that follow
        // gather until this entry is committed, but only briefly, and not if they fill an entry already.
        let is_busy = slots.available_permits() <= MAX_ENTRIES_IN_FLIGHT / 2;
        if is_busy && left_over.is_none() && queue.len() < MAX_COMMANDS_PER_ENTRY {
            _ = timeout(node.config.timers.gathering(), committing).await;
        }
    }
}

/// The proposals for one entry. One that does not fit is `left_over`.
fn gather(
    first: Proposal,
    queue: &mut mpsc::Receiver<Proposal>,
    left_over: &mut Option<Proposal>,
) -> Vec<Proposal> {
    let (mut proposals, mut commands, mut bytes, mut next) = (Vec::new(), 0, 0, Some(first));
    while let Some(proposal) = next {
        commands += proposal.commands.len();
        if !proposals.is_empty() && (commands > MAX_COMMANDS_PER_ENTRY || bytes >= FULL_ENTRY_BYTES) {
            *left_over = Some(proposal);
            break;
        }
        bytes += proposal.commands.iter().map(Bytes::len).sum::<usize>();
        proposals.push(proposal);
        next = queue.try_recv().ok();
    }
    proposals
}

impl Node {
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.order(Request::Barrier).await.map(drop)
    }

    async fn commit(&self, proposals: Vec<Proposal>) {
        let commands = proposals.iter().flat_map(|proposal| proposal.commands.clone()).collect();
        let mut outcomes = self.order(Request::Propose(Commands(commands))).await.map(Vec::into_iter);
        for proposal in proposals {
            let own = outcomes.as_mut().map(|all| all.take(proposal.commands.len()).collect());
            // The proposer may have stopped waiting.
            let _ = proposal.outcomes.send(own.map_err(|unavailable| *unavailable));
        }
    }

    /// Has the leader order the request, and waits until this node has applied that far, or loses the leader.
    async fn order(&self, request: Request) -> Result<Vec<Bytes>, Unavailable> {
        let mut status = self.status.subscribe();
        let seen = status.borrow().clone();
        let leader = seen.leader.filter(|_| seen.in_touch).ok_or(Unavailable::NoLeader)?;
        let lost = status.wait_for(|status| !status.in_touch || status.term != seen.term);
        tokio::select! {
            biased;
            outcomes = self.order_through(leader, request) => outcomes.ok_or(Unavailable::LeaderLost),
            _ = lost => Err(Unavailable::LeaderLost),
        }
    }

    async fn order_through(&self, leader: NodeId, request: Request) -> Option<Vec<Bytes>> {
        let reply = if leader == self.config.id {
            self.serve(request).await
        } else {
            self.link
                .call(leader, &request, self.config.timers.forward_timeout())
                .await
                .map(|(_, reply)| reply)
        };
        let reply = reply.inspect_err(|error| tracing::debug!(leader, %error, "the leader gave no answer"));
        // The outcomes come from the leader, because this node may skip the entry by way of a snapshot.
        let Ok(Reply::Ordered { index, outcomes }) = reply else { return None };
        self.applied_index.subscribe().wait_for(|applied| *applied >= Some(index)).await.ok()?;
        Some(outcomes)
    }
}
