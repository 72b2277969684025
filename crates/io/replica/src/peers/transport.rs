//! `openraft`'s view of a peer.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::{Semaphore, oneshot};

use super::distrust::plausible;
use super::link::Link;
use super::wire::{Reply, Request, mismatched};
use crate::NodeId;
use crate::elections::ElectionTimer;
use crate::store::LogStore;
use crate::timers::Timers;
use crate::types::{NOBODY, Snapshot, Types, Vote, lock, term_of, weight_bytes};

/// The most bytes of entries that are on their way to one peer.
const WINDOW_BYTES: usize = 4 << 20;
/// The most appends that are. While all are out, entries gather for the next.
const WINDOW_APPENDS: usize = 8;

type Appended = Result<AppendResult<Types>, RPCError<Types>>;
/// Resolves when an earlier append to the same peer has been answered, or has failed.
type Earlier = oneshot::Receiver<Infallible>;

#[derive(Clone)]
pub(crate) struct Transport {
    pub link: Arc<Link>,
    pub store: LogStore,
    pub timers: Timers,
    pub election_timer: Arc<Mutex<ElectionTimer>>,
}

#[derive(Clone)]
pub(crate) struct Peer {
    id: NodeId,
    transport: Transport,
    /// When Raft began to call this peer, which a leader does once in each term.
    since: Instant,
}

impl RaftNetworkFactory<Types> for Transport {
    type Network = Peer;

    async fn new_client(&mut self, id: NodeId, _: &EmptyNode) -> Peer {
        Peer { id, transport: self.clone(), since: Instant::now() }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(&mut self, append: AppendEntriesRequest<Types>, _: RPCOption) -> Appended {
        if append.entries.is_empty() { self.heartbeat(append).await } else { self.append(append, None).await }
    }

    /// Sends each append at once, without waiting for the answers to earlier ones, and yields the answers in order.
    fn stream_append<'s, S>(
        &'s mut self,
        appends: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (peer, window) = (&*self, Arc::new(Semaphore::new(WINDOW_BYTES)));
        let admitted = appends.then(move |append| {
            let window = window.clone();
            async move {
                let bytes: usize = append.entries.iter().map(weight_bytes).sum();
                let bytes = bytes.clamp(WINDOW_BYTES / WINDOW_APPENDS, WINDOW_BYTES);
                let room = window.clone().acquire_many_owned(bytes as u32).await;
                (append, window.available_permits() + bytes < WINDOW_BYTES, room)
            }
        });
        let mut last = None;
        let sent = admitted.map(move |(append, may_overtake, room)| {
            let (unanswered, answered) = oneshot::channel();
            let earlier = last.replace(answered).filter(|_| may_overtake);
            async move {
                let answer = match append.entries.is_empty() && !may_overtake {
                    true => peer.heartbeat(append).await,
                    false => peer.append(append, earlier).await,
                };
                drop((room, unanswered));
                answer
            }
        });
        Box::pin(async move { Ok(sent.buffered(WINDOW_APPENDS).boxed()) })
    }

    async fn vote(
        &mut self,
        ask: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(Request::Vote(ask)).await
    }

    async fn pre_vote(
        &mut self,
        ask: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let withdrawals = || lock(&self.transport.election_timer).withdrawals();
        let before = withdrawals();
        let response = self.canvass(Request::PreVote(ask)).await?;
        if response.vote_granted && withdrawals() != before {
            return Err(unreachable(io::Error::other("this node has let another stand first")).into());
        }
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::HandOver(request), self.transport.timers.write_timeout()).await? {
            Reply::HandedOver(response) => Ok(response),
            _ => Err(unreachable(mismatched()).into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = Request::Snapshot { vote, meta: snapshot.meta, state: snapshot.snapshot };
        tokio::select! {
            closed = cancel => Err(closed.into()),
            reply = self.call(request, self.transport.timers.snapshot_timeout()) => match reply? {
                Reply::Installed(vote) => Ok(SnapshotResponse::new(vote)),
                _ => Err(unreachable(mismatched()).into()),
            },
        }
    }
}

impl Peer {
    /// Sends an empty append again and again, until any copy is answered.
    ///
    /// `openraft` has one heartbeat in flight at a time. On a full link, that one can wait in a queue or for a lost packet
    /// for longer than a follower waits. Each copy takes another connection, and is left to end, so that its connection stays open.
    async fn heartbeat(&self, append: AppendEntriesRequest<Types>) -> Appended {
        let (Transport { link, timers, .. }, mut copies) = (&self.transport, FuturesUnordered::new());
        loop {
            let (peer, copy) = (self.clone(), append.clone());
            copies.push(tokio::spawn(async move { peer.append(copy, None).await }));
            let heard_at = link.tally(term_of(&append.vote), |tally| tally.heard_at(self.id)).flatten();
            let is_alive = heard_at.is_some_and(|at| at.elapsed() < timers.quorum_timeout());
            let pause = if is_alive { timers.heartbeat_repeat() } else { timers.contact() };
            if let Ok(Some(ended)) = tokio::time::timeout(pause, copies.next()).await {
                return ended.map_err(|stopped| unreachable(stopped.into()))?;
            }
        }
    }

    /// An append is not given up while its bytes move, or while it waits for an `earlier` one. Raft would send it again,
    /// and on a thin link each copy would slow the next.
    async fn append(&self, append: AppendEntriesRequest<Types>, earlier: Option<Earlier>) -> Appended {
        let Some(heard_ago) = self.standing(&append) else {
            // The one way to make `openraft` step down.
            return Ok(Err(AppendError::HigherVote(Vote::new(term_of(&append.vote) + 1, NOBODY))));
        };
        let term = term_of(&append.vote);
        let request = Request::Append { append, heard_ago, may_overtake: earlier.is_some() };
        let reply = tokio::select! {
            biased;
            reply = self.call_behind(earlier, request, self.transport.timers.write_timeout()) => reply?,
            () = self.until_term_has_ended(term) => return Err(unreachable(io::Error::other("the term has ended")).into()),
        };
        match reply {
            Reply::Appended(last) => Ok(Ok(last)),
            Reply::Conflict(log_id) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            Reply::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(unreachable(mismatched()).into()),
        }
    }

    /// `openraft` lets a former leader's appends run to their end. They would share the link with the next leader's.
    async fn until_term_has_ended(&self, term: u64) {
        let Transport { store, timers, .. } = &self.transport;
        loop {
            tokio::time::sleep(timers.write_timeout()).await;
            if store.vote().is_some_and(|vote| term_of(&vote) > term) {
                return;
            }
        }
    }

    /// `None` if the term is given up. Otherwise, how long ago both this peer and a majority were heard, if ever.
    fn standing(&self, append: &AppendEntriesRequest<Types>) -> Option<Option<Duration>> {
        let now = Instant::now();
        let timeout = self.transport.timers.quorum_timeout() + self.transport.store.slack();
        self.transport.link.tally(term_of(&append.vote), |tally| {
            tally.lead(append.leader_commit.index(), now);
            tally.check_quorum(timeout, now);
            let heard_at = tally.majority_heard_at(now).min(tally.heard_at(self.id));
            (!tally.given_up).then(|| heard_at.map(|at| now.saturating_duration_since(at)))
        })?
    }

    async fn canvass(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request, self.transport.timers.write_timeout()).await? {
            Reply::Voted(response) => Ok(response),
            _ => Err(unreachable(mismatched()).into()),
        }
    }

    async fn call(&self, request: Request, timeout: Duration) -> Result<Reply, Unreachable<Types>> {
        self.call_behind(None, request, timeout).await
    }

    async fn call_behind(
        &self,
        earlier: Option<Earlier>,
        request: Request,
        timeout: Duration,
    ) -> Result<Reply, Unreachable<Types>> {
        let Transport { link, store, timers, .. } = &self.transport;
        let earlier = OptionFuture::from(earlier).map(drop);
        let (_, reply) = link
            .call_behind(earlier, self.id, &request, timeout + store.slack())
            .await
            .map_err(unreachable)?;
        if !link.never_votes(self.id) {
            return Ok(reply);
        }
        plausible(&request, reply, self.since.elapsed() > timers.tenure()).map_err(unreachable)
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}
