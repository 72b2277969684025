//! HTTP requests and their replies as packets, and what the weather does to them.
//!
//! It stands for TLS and TCP: a caller is known by its kit, a packet waits out a broken link, and a lost one shows as
//! a broken connection.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream;
use tokio::sync::oneshot;
use tower_service::Service;
use wardround_coordinator::simulation::{RAFT, REPORT};
use wardround_identity::{Caller, Kit};
use wardround_net::reqwest;

use crate::env::{self, Env, Ms, Party, TICK};
use crate::plan::Weather;

/// The packets in flight, by when each is due and then by the order of sending.
#[derive(Default)]
pub struct Network {
    in_flight: BTreeMap<(Ms, u64), Packet>,
    sent: u64,
}

pub struct Packet {
    from: Party,
    pub to: Party,
    traffic: Traffic,
    content: Content,
}

#[derive(Clone, Copy, PartialEq)]
enum Traffic {
    Clients,
    Raft,
    /// A node's word to a peer that it is alive.
    Reports,
    OtherPeerCalls,
}

enum Content {
    Request {
        request: Box<Request<Bytes>>,
        /// Whether the connection breaks after these bytes of the body.
        is_cut_short: bool,
        /// `None` if nobody will hear the reply.
        caller: Option<ReplyTo>,
    },
    Reply(Box<Reply>, ReplyTo),
}

type Reply = io::Result<Response<Bytes>>;
type ReplyTo = oneshot::Sender<Reply>;

/// The server's end of one request. If it is dropped without a reply, as in a crash, the connection breaks.
struct Connection {
    server: Party,
    client: Party,
    traffic: Traffic,
    caller: Option<ReplyTo>,
}

pub const LONGEST_DELAY: Ms = 4_000;
/// How long a caller may take to notice that a packet was lost.
const LONGEST_SILENCE: Ms = 1_500;

/// Sends a request from the machine that is running. See [`wardround_net::simulate`].
pub fn call(kit: &Kit, request: reqwest::Request) -> BoxFuture<'static, io::Result<reqwest::Response>> {
    let certificate = kit.certificate();
    let caller = Caller::Member {
        membership: certificate.membership().clone(),
        certificate_not_after: certificate.not_after(),
        epoch: certificate.epoch(),
    };
    Box::pin(async move {
        let node = request.url().host_str().and_then(|host| host.strip_prefix("node-")?.parse().ok());
        let to = Party::Node(node.expect("kits list only the simulated nodes"));
        let (mut head, body) =
            Request::<reqwest::Body>::try_from(request).map_err(io::Error::other)?.into_parts();
        head.extensions.insert(caller);
        let request = Request::from_parts(head, whole(Body::new(body)).await?);
        let (reply_to, reply) = oneshot::channel();
        env::with(|env| env.send_request(to, request, reply_to));
        Ok(reply.await.map_err(io::Error::other)??.into())
    })
}

impl Packet {
    /// Call it on the receiver's runtime. `router` is the receiver's API, if it is a node that is up.
    pub fn deliver(self, router: Option<Router>) {
        match self.content {
            Content::Reply(reply, caller) => _ = caller.send(*reply),
            Content::Request { request, is_cut_short, caller } => {
                let connection =
                    Connection { server: self.to, client: self.from, traffic: self.traffic, caller };
                let Some(router) = router else { return };
                let broken = |bytes| Body::from_stream(stream::iter([Ok(bytes), Err(reset())]));
                let request = request.map(if is_cut_short { broken } else { Body::from });
                tokio::spawn(connection.serve(router, request));
            }
        }
    }
}

impl Connection {
    /// As in a real server, the handler is dropped soon after its caller hangs up.
    async fn serve(mut self, mut router: Router, request: Request<Body>) {
        let handler = async {
            let Ok(response) = router.call(request).await;
            let (head, body) = response.into_parts();
            Ok(Response::from_parts(head, whole(body).await?))
        };
        let hung_up = async {
            self.caller.as_mut()?.closed().await;
            tokio::time::sleep(Duration::from_millis(env::with(|env| env.draw(1..TICK)))).await;
            Some(())
        };
        tokio::select! {
            biased;
            reply = handler => self.reply(reply),
            Some(()) = hung_up => {}
        }
    }

    fn reply(&mut self, reply: Reply) {
        if let Some(caller) = self.caller.take() {
            env::with(|env| env.send_reply(self, reply, caller));
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.reply(Err(reset()));
    }
}

impl Env {
    /// The next packet that is due, and that nothing holds up.
    pub fn receive(&mut self) -> Option<Packet> {
        loop {
            let packet =
                self.network.in_flight.first_entry().filter(|first| first.key().0 <= self.now)?.remove();
            let is_cut = self.is_cut(&packet);
            if !is_cut && self.now >= self.ailments_of(packet.to).frozen {
                return Some(packet);
            }
            // A frozen machine's kernel still takes what is sent to it. Across a broken link, nothing is sent again
            // once its caller has given up.
            let is_abandoned = match &packet.content {
                Content::Request { caller, .. } => caller.as_ref().is_none_or(ReplyTo::is_closed),
                Content::Reply(_, caller) => caller.is_closed(),
            };
            if !(is_cut && is_abandoned) {
                self.network.push(self.now + TICK, packet);
            }
        }
    }

    fn send_request(&mut self, to: Party, request: Request<Bytes>, caller: ReplyTo) {
        let (from, request) = (self.running, Box::new(request));
        let traffic = match (from, request.uri().path()) {
            (Party::Node(_), RAFT) => Traffic::Raft,
            (Party::Node(_), REPORT) => Traffic::Reports,
            (Party::Node(_), _) => Traffic::OtherPeerCalls,
            _ => Traffic::Clients,
        };
        let packet = |request, is_cut_short, caller| Packet {
            from,
            to,
            traffic,
            content: Content::Request { request, is_cut_short, caller },
        };
        let weather = self.weather_for(traffic);
        if self.chance(weather.duplication) {
            let due = self.after(1..LONGEST_DELAY);
            self.network.push(due, packet(request.clone(), false, None));
        }
        if !self.chance(weather.loss) {
            return self.send(packet(request, false, Some(caller)));
        }
        if !request.body().is_empty() {
            let arrived = self.draw(0..request.body().len() as u64) as usize;
            self.send(packet(Box::new(request.map(|body| body.slice(..arrived))), true, None));
        }
        self.break_connection(to, from, traffic, caller);
    }

    fn send_reply(&mut self, connection: &Connection, reply: Reply, caller: ReplyTo) {
        let &Connection { server: from, client: to, traffic, .. } = connection;
        if self.chance(self.weather_for(traffic).loss) {
            self.break_connection(from, to, traffic, caller);
        } else {
            self.send(Packet { from, to, traffic, content: Content::Reply(reply.into(), caller) });
        }
    }

    fn break_connection(&mut self, from: Party, to: Party, traffic: Traffic, caller: ReplyTo) {
        let (due, content) = (self.after(1..LONGEST_SILENCE), Content::Reply(Err(reset()).into(), caller));
        self.network.push(due, Packet { from, to, traffic, content });
    }

    fn send(&mut self, packet: Packet) {
        let longest = match (packet.from, packet.to) {
            _ if self.chance(self.weather_for(packet.traffic).long_delay) => LONGEST_DELAY,
            (Party::Site(_), _) | (_, Party::Site(_)) => 75,
            _ => 20,
        };
        let due = self.after(1..longest);
        self.network.push(due, packet);
    }

    fn is_cut(&self, packet: &Packet) -> bool {
        [packet.from, packet.to].into_iter().any(|end| {
            let ailments = self.ailments_of(end);
            match (packet.traffic, end) {
                (Traffic::Clients, Party::Node(_)) => false,
                (Traffic::Raft, _) => self.now < ailments.cut_off.max(ailments.cut_off_from_raft),
                _ => self.now < ailments.cut_off,
            }
        })
    }

    fn weather_for(&self, traffic: Traffic) -> Weather {
        let storm = &self.plan.storm;
        match traffic {
            _ if !self.is_stormy() => Weather::default(),
            // A node whose reports do not arrive has failed, and the checkers must know which nodes have.
            Traffic::Reports => Weather::default(),
            Traffic::OtherPeerCalls => storm.between_nodes,
            Traffic::Clients => storm.to_sites,
            Traffic::Raft => storm.to_log,
        }
    }
}

impl Network {
    fn push(&mut self, due: Ms, packet: Packet) {
        self.sent += 1;
        self.in_flight.insert((due, self.sent), packet);
    }
}

async fn whole(body: Body) -> io::Result<Bytes> {
    to_bytes(body, usize::MAX).await.map_err(io::Error::other)
}

fn reset() -> io::Error {
    ErrorKind::ConnectionReset.into()
}
