//! Three nodes that share one scripted round, and that can be killed, paused, slowed and cut.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use wardround_client::Error;
use wardround_identity::{Certificate, ClusterKey, Digest, Kit, Signed, Time};
use wardround_merkle::{Hash, Subtrees, Tree};
use wardround_protocol::*;
use wardround_site::{Link, ModelPieces, UploadPieces};

pub const PIECE: usize = 64 * 1024;
pub const TICK: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct Cluster {
    state: Arc<Mutex<State>>,
    key: ClusterKey,
    site: Kit,
}

#[derive(Default)]
pub struct State {
    pub nodes: [NodeState; 3],
    pub cursor: Cursor,
    pub events: Vec<(Cursor, SiteEvent)>,
    pub finished: bool,
    pub pending_questions: wardround_protocol::PendingQuestions,
    pub round_age_ms: Option<u64>,
    pub oldest_training: u64,
    /// Served to whoever asks for a version's file.
    pub model: Bytes,
    /// Served to whoever asks for a compact step.
    pub step: Option<Bytes>,
    /// The versions before this one have been deleted.
    pub oldest_version: u64,
    pub audit: Vec<String>,
    /// Otherwise words that do not have the signed hash fail the test.
    pub refuses_other_words: bool,
    pub offered: Option<Signed<Upload>>,
    /// The lengths of the round's words, and of the agent's whole body.
    pub word_bytes: usize,
    pub body_bytes: usize,
    pub receipt: Option<Receipt>,
    /// Every request that reached a node.
    pub requests: Vec<(usize, Request)>,
    /// The node that got the last long poll. A probe is a poll that is not held.
    pub last_held: Option<usize>,
    pub polls: Vec<Poll>,
    pub messages: Vec<SiteMessage>,
    pub bytes_in: usize,
    pub bytes_out: usize,
    /// Given to every request. A renewal ends it, if it is for an expired certificate.
    pub refusal: Option<Refusal>,
    pub latency: Duration,
    pub piece_time: Duration,
    /// What a piece takes in a speed test, when the site has the node to itself.
    pub own_link_piece_time: Duration,
    pub receipt_time: Duration,
    /// The next transfer breaks at this offset.
    pub cut_at: Option<usize>,
    /// The next such request is never answered, as on a connection that died unnoticed.
    pub swallows: Option<Request>,
    /// Every message is answered as by a node that is down.
    pub takes_no_messages: bool,
}

#[derive(Default)]
pub struct NodeState {
    pub dead: bool,
    pub paused: bool,
    pub drops_polls: bool,
    pub never_holds_polls: bool,
    /// It holds each poll until there is news.
    pub sends_heartbeats: bool,
    pub corrupts: bool,
    /// It answers every body as if that had ended with the words, and forgets the rest.
    pub ignores_trailers: bool,
    pub has_no_room: bool,
    /// It says so in answer to polls and takes no other request, but goes on with the transfers that it has.
    pub has_stepped_aside: bool,
    pub staged: Vec<u8>,
    pub lie: Option<Lie>,
}

/// What a node in a thief's hands does. It has the cluster key, as every node does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    RefusesUploads,
    /// It signs receipts for a log of its own.
    ForgesReceipts,
    /// It says that the log is shorter than a receipt shows.
    DeniesReceipts,
    /// It answers every poll as if nothing had happened.
    HidesEvents,
    /// It passes on the true cursor, but no event.
    DropsEvents,
    /// It takes the site's messages, and passes none on.
    SwallowsMessages,
    EndsTheStudy,
    RevokesTheSite,
    /// Its invitations name a version that the study has not reached.
    ForgesInvitations,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Poll,
    Send,
    Offer,
    Upload { offset: usize },
    Model { offset: usize },
    SpeedTest,
    Consistency,
    Renew,
}

#[derive(Clone)]
pub struct FakeNode {
    pub cluster: Cluster,
    pub id: usize,
}

impl Cluster {
    pub fn new(key: ClusterKey, site: Kit, model: Bytes) -> Self {
        Self { state: Arc::new(State { model, ..State::default() }.into()), key, site }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn accept(
        &self,
        Signed { body: Upload { round, site, context, hash, .. }, signature }: Signed<Upload>,
    ) -> Receipt {
        let mut state = self.state();
        let seq = state.audit.len() as u64;
        let event = Event::Accepted { round, site, weight: 10, context, hash, signature, update: Some(0) };
        let line =
            Line { seq, at: Time(0), study: "sepsis".parse().ok(), event, authorship: None, salt: None }
                .to_json();
        state.audit.push(line.clone());
        let tree = Tree::new(&state.audit);
        let checkpoint = self.key.key.sign(Checkpoint { size: tree.size(), root: tree.root() });
        let receipt =
            Receipt { line, path: tree.prove(seq), checkpoint, signer: self.key.membership.clone() };
        state.receipt.insert(receipt).clone()
    }
}

impl FakeNode {
    async fn arrive(&self, request: Request) -> Result<(), Error> {
        let latency = self.cluster.state().latency;
        self.spend(latency).await?;
        if self.cluster.state().swallows.take_if(|next| *next == request).is_some() {
            std::future::pending().await
        }
        let mut state = self.cluster.state();
        state.requests.push((self.id, request));
        if request == Request::Renew {
            state.refusal.take_if(|reason| *reason == Refusal::CertificateExpired);
        }
        if state.nodes[self.id].has_stepped_aside && request != Request::Poll {
            return Err(broken());
        }
        let lie = (state.nodes[self.id].lie == Some(Lie::RevokesTheSite)).then_some(Refusal::Revoked);
        state.refusal.or(lie).map_or(Ok(()), |reason| Err(Error::Refused { reason, seq: None }))
    }

    /// Takes `time`, and however long the node is paused.
    async fn spend(&self, time: Duration) -> Result<(), Error> {
        sleep(time).await;
        while self.is(|node| node.paused) {
            sleep(TICK).await;
        }
        if self.is(|node| node.dead) { Err(broken()) } else { Ok(()) }
    }

    /// How many of `length` bytes at `offset` get through, or an error if none do.
    async fn carry(&self, offset: usize, length: usize) -> Result<usize, Error> {
        let piece_time = self.cluster.state().piece_time;
        self.spend(piece_time).await?;
        let cut_at = &mut self.cluster.state().cut_at;
        match cut_at.take_if(|cut| *cut <= offset) {
            Some(_) => Err(broken()),
            None => Ok(cut_at.map_or(length, |cut| length.min(cut - offset))),
        }
    }

    fn is(&self, condition: impl Fn(&NodeState) -> bool) -> bool {
        condition(&self.cluster.state().nodes[self.id])
    }

    fn staged(&self) -> usize {
        self.cluster.state().nodes[self.id].staged.len()
    }
}

impl Link for FakeNode {
    async fn poll(&self, poll: &Poll, on_heartbeat: impl Fn() + Send + Sync) -> Result<SiteEvents, Error> {
        let &Poll { after, hold_ms, .. } = poll;
        self.arrive(Request::Poll).await?;
        self.cluster.state().polls.push(*poll);
        if hold_ms > 0 {
            self.cluster.state().last_held = Some(self.id);
        }
        let hold_ms = if self.is(|node| node.never_holds_polls) { 0 } else { hold_ms };
        let hold = Duration::from_millis(hold_ms.into());
        let mut until = Instant::now() + hold;
        let has_site_events = |state: MutexGuard<State>| state.cursor > after || state.finished;
        while self.is(|node| node.drops_polls)
            || (Instant::now() < until && !has_site_events(self.cluster.state()))
        {
            self.spend(TICK).await?;
            if Instant::now() >= until && self.is(|node| node.sends_heartbeats) {
                on_heartbeat();
                until += hold;
            }
        }
        let state = self.cluster.state();
        let cursor = if state.nodes[self.id].lie == Some(Lie::HidesEvents) { after } else { state.cursor };
        let is_told = |at: &Cursor| cursor == state.cursor && at.round == cursor.round;
        let unheard = state.events.iter().filter(|(at, _)| *at > after && is_told(at));
        let lie = state.nodes[self.id].lie;
        let mut events = Vec::from_iter(unheard.map(|(_, event)| event.clone()));
        match (lie, events.first_mut()) {
            (Some(Lie::DropsEvents), _) => events.clear(),
            (Some(Lie::ForgesInvitations), Some(SiteEvent::Invited(it))) => it.base.number += 1,
            _ => {}
        }
        Ok(SiteEvents {
            cursor,
            events,
            finished: state.finished || lie == Some(Lie::EndsTheStudy),
            behind: false,
            stepped_aside: state.nodes[self.id].has_stepped_aside,
            pending_questions: Some(state.pending_questions.clone()),
            cluster_config_revision: 0,
            round_age_ms: state.round_age_ms,
            other_studies: Vec::new(),
            charter: Vec::new(),
            leader: None,
            model: None,
            kept_versions: None,
            oldest_training: state.oldest_training,
            overdue_round: 0,
        })
    }

    async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        self.arrive(Request::Send).await?;
        if self.is(|node| node.lie == Some(Lie::SwallowsMessages)) {
            return Ok(());
        }
        if self.cluster.state().takes_no_messages {
            return Err(broken());
        }
        self.cluster.state().messages.push(message.clone());
        Ok(())
    }

    async fn offer(&self, upload: &Signed<Upload>, _: OfferQuery) -> Result<Offer, Error> {
        self.arrive(Request::Offer).await?;
        if self.is(|node| node.has_no_room) {
            return Ok(Offer::Wait);
        }
        if self.is(|node| node.lie == Some(Lie::RefusesUploads)) {
            return Err(Error::Refused { reason: Refusal::Late, seq: None });
        }
        if self.is(|node| node.lie == Some(Lie::ForgesReceipts)) {
            let own_log = Cluster { state: Arc::default(), ..self.cluster.clone() };
            return Ok(Offer::Accepted(own_log.accept(upload.clone()).into()));
        }
        let (staged, mut state) = (self.staged(), self.cluster.state());
        assert_eq!(state.offered.get_or_insert(upload.clone()), upload, "two uploads in one round");
        Ok(state.receipt.clone().map_or(Offer::SendFrom(staged as u64), |r| Offer::Accepted(r.into())))
    }

    async fn upload(&self, query: UploadQuery, mut rest: UploadPieces) -> Result<Offer, Error> {
        self.arrive(Request::Upload { offset: query.offset as usize }).await?;
        assert_eq!(query.offset as usize, self.staged());
        while let Some(Ok(mut piece)) = rest.next().await {
            while !piece.is_empty() {
                let through = piece.split_to(self.carry(self.staged(), piece.len()).await?);
                let mut state = self.cluster.state();
                state.nodes[self.id].staged.extend(&through);
                state.bytes_in += through.len();
            }
        }
        let (offered, time) = {
            let state = &mut *self.cluster.state();
            let (offered, node) = (state.offered.clone().unwrap(), &mut state.nodes[self.id]);
            if Digest::of(&node.staged[..state.word_bytes]) != offered.body.hash {
                assert!(state.refuses_other_words, "the words are not those that the site signed");
                node.staged.clear();
                return Err(Error::Refused { reason: wardround_protocol::Refusal::HashMismatch, seq: None });
            }
            if node.ignores_trailers || node.staged.len() == state.word_bytes {
                node.staged.truncate(state.word_bytes);
                return Ok(Offer::SendFrom(state.word_bytes as u64));
            }
            assert_eq!(node.staged.len(), state.body_bytes);
            (offered, state.receipt_time)
        };
        let mut receipt = self.cluster.accept(offered);
        if self.is(|node| node.corrupts) {
            receipt.line.push(' ');
        }
        self.spend(time).await.map(|()| Offer::Accepted(receipt.into()))
    }

    async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        self.arrive(Request::SpeedTest).await?;
        let takes = self.cluster.state().own_link_piece_time.mul_f64(body.len() as f64 / PIECE as f64);
        self.spend(takes).await?;
        Ok(SpeedTest { bytes: body.len() as u64, micros: takes.as_micros() as u64 })
    }

    async fn model(&self, query: ModelQuery) -> Result<ModelPieces, Error> {
        self.arrive(Request::Model { offset: query.offset as usize }).await?;
        if query.compact {
            let step = self.cluster.state().step.clone().ok_or(Error::Rejected("there is none".into()))?;
            self.cluster.state().bytes_out += step.len();
            return Ok(stream::iter([Ok(step)]).boxed());
        }
        if query.version < self.cluster.state().oldest_version {
            return Err(Error::Rejected("it was deleted".into()));
        }
        let next = |(node, offset): (Self, usize)| async move {
            let rest = node.cluster.state().model.slice(offset..);
            if rest.is_empty() {
                return Ok(None);
            }
            let length = node.carry(offset, rest.len().min(PIECE)).await?;
            node.cluster.state().bytes_out += length;
            let piece =
                if node.is(|node| node.corrupts) { vec![0; length].into() } else { rest.slice(..length) };
            Ok(Some((piece, (node, offset + length))))
        };
        Ok(stream::try_unfold((self.clone(), query.offset as usize), next).boxed())
    }

    async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        self.arrive(Request::Consistency).await?;
        let tree = Tree::new(&self.cluster.state().audit);
        if query.new_size > tree.size() || self.is(|node| node.lie == Some(Lie::DeniesReceipts)) {
            return Err(Error::Rejected("the log is shorter".into()));
        }
        tree.consistency_path(query.old_size, query.new_size).map_err(|_| broken())
    }

    async fn version(&self, number: u64) -> Result<Option<Version>, Error> {
        unreachable!("no round number jumps here, so nobody asks for version {number}")
    }

    async fn renew(&self) -> Result<Certificate, Error> {
        self.arrive(Request::Renew).await?;
        Ok(self.cluster.key.issue(
            &self.cluster.site.membership(),
            Time::now(),
            Duration::from_secs(24 * 3600),
        ))
    }
}

fn broken() -> Error {
    Error::Unavailable("connection reset".into())
}
