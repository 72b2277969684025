//! A voter's lease: for a while after it has heard from a leader, it helps no other node to become one.
//!
//! `openraft` has one length both for this lease and for the time in which a leader takes proposals without a new answer
//! from a majority. The first must be short for a quick failover, and the second long enough for the queues of a full link.
//! So `openraft` gets the long one, and this module overrules it once the short one has ended. No read relies on a lease,
//! so leases affect only progress, never safety.

use std::io;
use std::time::Instant;

use openraft::raft::{TransferLeaderRequest, VoteRequest, VoteResponse};

use crate::applier::Raft;
use crate::node::Node;
use crate::types::{LogId, NOBODY, Types, Vote, lock, term_of};

impl Node {
    /// Asks the other voters for their pre-votes. It waits for no answer from `openraft`, which may be waiting for the disk.
    pub async fn stand(&self, raft: &Raft, vote: Option<Vote>) -> io::Result<()> {
        if let Some(vote) = vote.filter(|it| it.leader_id.voted_for != self.config.id && !self.is_leased(it))
        {
            // A handover to nobody ends `openraft`'s lease, and does nothing else.
            let release = TransferLeaderRequest::new(vote, NOBODY, None);
            _ = raft.handle_transfer_leader(release).await.map_err(io::Error::other)?;
        }
        raft.trigger().elect(true).await.map_err(io::Error::other)
    }

    /// Says whether this node would give its vote. It changes nothing.
    pub async fn pre_vote(&self, raft: &Raft, ask: VoteRequest<Types>) -> io::Result<VoteResponse<Types>> {
        let (vote, last) = vote_and_last_entry(raft).await?;
        Ok(VoteResponse::new(
            vote,
            last,
            !self.is_leased(&vote) && ask.last_log_id >= last && ask.vote >= vote,
        ))
    }

    pub async fn vote(&self, raft: &Raft, mut ask: VoteRequest<Types>) -> io::Result<VoteResponse<Types>> {
        let (vote, _) = vote_and_last_entry(raft).await?;
        if !self.is_leased(&vote) {
            // `openraft` ignores its lease for a candidate that the leader has named, and makes all its other checks.
            ask.leadership_transfer_from = Some(vote);
        }
        raft.vote(ask).await.map_err(io::Error::other)
    }

    /// A leader's own lease runs from when it last heard a majority.
    fn is_leased(&self, vote: &Vote) -> bool {
        let now = Instant::now();
        let since = match vote.leader_id.voted_for == self.config.id {
            _ if !vote.committed => None,
            true => self.link.tally(term_of(vote), |tally| tally.majority_heard_at(now)).flatten(),
            false => Some(*lock(&self.leader_heard_at)),
        };
        since.is_some_and(|since| now < since + self.config.timers.lease())
    }
}

async fn vote_and_last_entry(raft: &Raft) -> io::Result<(Vote, Option<LogId>)> {
    let read = raft.with_raft_state(|state| (*state.vote_ref(), state.log_ids.last().copied()));
    read.await.map_err(io::Error::other)
}
