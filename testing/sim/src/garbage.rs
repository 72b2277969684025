//! The requests of a sender of garbage, each recorded like anyone else's. Nothing here waits for a moment.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered, StreamExt};
use rand::RngExt;
use tokio::time::{interval, sleep, timeout};
use wardround_client::{Error, Node};
use wardround_identity::{Digest, Kit, Name, Signed};
use wardround_net::reqwest::Method;
use wardround_protocol::{Offer, SiteMessage, Upload, UploadQuery, route};
use wardround_site::{Link, UploadPieces};

use crate::record::{Recorder, Reply, Request};
use crate::world::{Draws, seconds};

pub struct Sender {
    pub party: Name,
    pub kit: Kit,
    nodes: Vec<Node>,
    http: wardround_net::Client,
    recorder: Recorder,
}

/// A signed upload, and the bytes that it names.
#[derive(Clone)]
pub struct Signing {
    pub upload: Signed<Upload>,
    pub pieces: Vec<Bytes>,
}

/// What is sent in place of an upload's bytes.
#[derive(Clone, Copy)]
pub enum Body {
    Whole,
    OneElementShort,
    Endless,
    OneBytePerSecond,
}

/// A flood does not wait for answers, up to this many.
const MOST_UNANSWERED: usize = 512;
/// How long answers are waited for once the attempt is over.
const LAST_ANSWERS: Duration = Duration::from_secs(8);
const PIECE_BYTES: usize = 64 << 10;

/// Acts once, or `per_s` times a second until `over`. `act` is told which turn it is.
pub async fn repeat<F: Future>(per_s: Option<f64>, over: impl Future<Output = ()>, act: impl Fn(usize) -> F) {
    let mut unanswered = FuturesUnordered::from_iter([act(0)]);
    let gap = seconds(1.0 / per_s.unwrap_or(0.0)).max(Duration::from_micros(100));
    let (mut ticks, mut turns, mut over) = (interval(gap), 1.., std::pin::pin!(over));
    ticks.reset();
    loop {
        tokio::select! {
            () = &mut over => break,
            Some(_) = unanswered.next() => {}
            _ = ticks.tick(), if unanswered.len() < MOST_UNANSWERED => unanswered.extend(turns.next().map(&act)),
        }
    }
    let _ = timeout(LAST_ANSWERS, unanswered.count()).await;
}

impl Sender {
    pub fn new(party: Name, kit: Kit, recorder: Recorder) -> Self {
        Self { party, nodes: Node::all(&kit), http: wardround_net::client(&kit, None), kit, recorder }
    }

    /// An upload in `site`'s name that belongs to no cohort.
    pub fn made_up(&self, study: Digest, round: u64, site: Name) -> Signing {
        let piece = Bytes::from(vec![0; PIECE_BYTES]);
        let hash = Digest::of(&piece);
        Signing {
            upload: self.kit.key.sign(Upload { study, round, site, context: hash, hash }),
            pieces: vec![piece],
        }
    }

    /// Sends all of them to every node at once. Says whether one was accepted.
    pub async fn deliver_everywhere(&self, signings: &[Signing]) -> bool {
        let turns = (0..self.nodes.len().max(signings.len())).zip(signings.iter().cycle());
        join_all(turns.map(|(turn, signing)| self.deliver(turn, signing, Body::Whole))).await.contains(&true)
    }

    /// Like [`Self::deliver`], but it goes on to a replica if an aggregator does not take the upload, as an agent does.
    pub async fn deliver_for_a_verdict(&self, turn: usize, signing: &Signing, body: Body) -> bool {
        let nodes = &self.kit.nodes;
        let replica = (turn..turn + nodes.len()).find(|it| nodes[it % nodes.len()].voter).unwrap_or(turn);
        self.deliver(turn, signing, body).await
            || replica != turn && self.deliver(replica, signing, body).await
    }

    /// Offers an upload to the turn's node and sends its body, wanted or not. Says whether it was accepted.
    pub async fn deliver(&self, turn: usize, signing: &Signing, body: Body) -> bool {
        loop {
            match self.deliver_once(turn, signing, body).await {
                Some(Offer::Parked) => {}
                answer => return matches!(answer, Some(Offer::Accepted(_))),
            }
        }
    }

    async fn deliver_once(&self, turn: usize, signing: &Signing, body: Body) -> Option<Offer> {
        let (node, upload) = (self.node(turn), &signing.upload);
        let offset = loop {
            let exchange = self.recorder.begin(&self.party, node.id(), Request::Offer(upload.body.clone()));
            match exchange.end_with(node.offer(upload).await, Reply::of_offer) {
                Ok(accepted @ Offer::Accepted(_)) => return Some(accepted),
                Ok(Offer::SendFrom(offset)) => break offset,
                Ok(Offer::Wait | Offer::Parked) => {}
                // Bytes name no site, so a node would take them for those of the sender's own upload.
                Err(Error::Refused { .. }) if upload.body.site == self.party => break 0,
                Err(_) => return None,
            }
        };
        let request = Request::Upload { upload: upload.body.clone(), offset };
        let exchange = self.recorder.begin(&self.party, node.id(), request);
        let query = UploadQuery::new(upload.body.study, upload.body.round, offset);
        let pieces = body.of(&signing.pieces, offset as usize);
        exchange.end_with(Link::upload(node, query, pieces).await, Reply::of_offer).ok()
    }

    /// Says whether it got a verdict.
    pub async fn send(&self, turn: usize, message: &SiteMessage) -> bool {
        let node = self.node(turn);
        let exchange = self.recorder.begin(&self.party, node.id(), message.into());
        matches!(
            exchange.end_with(node.send(message).await, |()| Reply::Done),
            Ok(()) | Err(Error::Refused { .. })
        )
    }

    /// Sends random bytes to each route that takes a site's messages, and to one that does not exist.
    pub async fn send_noise(&self, turn: usize, draws: Draws) {
        let send = async |route: &str| {
            let (node, mut rng) = (self.node(turn), draws.of(route).at(turn as u64).rng());
            let length = rng.random_range(8..=1 << rng.clone().random_range(4..16));
            let bytes: Vec<u8> = rng.random_iter().take(length).collect();
            let exchange =
                self.recorder.begin(&self.party, node.id(), Request::Noise { route: route.into() });
            let request = self.http.request(Method::POST, format!("{}{route}", node.url())).body(bytes);
            exchange.end(&node.start(request).await, |_| Reply::Done);
        };
        join_all([route::MESSAGE, route::OFFER, route::POLL, "/v1/nothing"].map(send)).await;
    }

    fn node(&self, turn: usize) -> &Node {
        &self.nodes[turn % self.nodes.len()]
    }
}

impl Signing {
    pub fn len(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len() as u64).sum()
    }
}

impl Body {
    fn of(self, pieces: &[Bytes], offset: usize) -> UploadPieces {
        let length: usize = pieces.iter().map(Bytes::len).sum();
        let end = if matches!(self, Self::OneElementShort) { length.saturating_sub(4) } else { length };
        let rest = stream::iter(stretch(pieces, offset, end));
        let pieces = match self {
            Self::Whole | Self::OneElementShort => rest.boxed(),
            Self::Endless => rest.chain(stream::repeat(vec![0; PIECE_BYTES].into())).boxed(),
            Self::OneBytePerSecond => rest.flat_map(stream::iter).then(after_a_second).boxed(),
        };
        pieces.map(io::Result::Ok).boxed()
    }
}

async fn after_a_second(byte: u8) -> Bytes {
    sleep(Duration::from_secs(1)).await;
    vec![byte].into()
}

fn stretch(pieces: &[Bytes], from: usize, until: usize) -> Vec<Bytes> {
    let cut = |start: &mut usize, piece: &Bytes| {
        let within = |at: usize| at.saturating_sub(*start).min(piece.len());
        let part = piece.slice(within(from.min(until))..within(until));
        *start += piece.len();
        Some(part)
    };
    pieces.iter().scan(0, cut).filter(|part| !part.is_empty()).collect()
}
