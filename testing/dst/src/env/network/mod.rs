//! The simulated network, in place of TCP and TLS.
//!
//! An *exchange* is one HTTP request with its reply. It has a *pipe* in each direction, which delivers the head and
//! then the body in order, as TCP would. Bodies are streamed, so a reply may go on for as long as its handler likes.
//! Bytes wait out a cut link, and bytes that are lost show as a broken connection.

mod handshake;
mod http;
mod links;
mod pipe;

use std::collections::BTreeMap;

use axum::http::request;
use bytes::Bytes;
use wardround_coordinator::simulation::peer_route::{RAFT, REPORT};
use wardround_ledger::NodeId;

use self::handshake::Handshakes;
pub use self::http::call;
pub use self::links::{Cut, Hop};
pub use self::pipe::Incoming;
use self::pipe::{Inbox, Pipe, Segment};
use crate::env::{Env, Ms, Party};
use crate::plan::Weather;

#[derive(Default)]
pub struct Network {
    /// In the order of opening.
    exchanges: BTreeMap<ExchangeId, Exchange>,
    opened: u64,
    handshakes: Handshakes,
    /// Until when each cut between two machines lasts.
    pub cuts: BTreeMap<(Cut, Hop), Ms>,
}

type ExchangeId = u64;

struct Exchange {
    route: Route,
    /// By [`Direction`].
    pipes: [Pipe; 2],
    /// Whether nothing more arrives at either end, not even that the connection is closed.
    is_silenced: bool,
}

#[derive(Clone, Copy)]
struct Route {
    client: Party,
    server: Party,
    traffic: Traffic,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Request,
    Reply,
}

#[derive(Clone, Copy, PartialEq)]
enum Traffic {
    Clients,
    Raft,
    /// A node's word to a peer that it is alive.
    Reports,
    OtherPeerCalls,
    Intruder,
}

pub const LONGEST_DELAY: Ms = 4_000;
/// How long either end may take to notice that bytes were lost.
const LONGEST_SILENCE: Ms = 1_500;
const DIRECTIONS: [Direction; 2] = [Direction::Request, Direction::Reply];

impl Env {
    /// Delivers all that is due and that the links can carry in one step. Returns the requests that have begun to arrive.
    pub fn carry_traffic(&mut self) -> Vec<Incoming> {
        let mut moving = Vec::new();
        let mut exchanges = std::mem::take(&mut self.network.exchanges);
        exchanges.retain(|&id, Exchange { route, pipes, is_silenced }| {
            for direction in DIRECTIONS.into_iter().filter(|&it| pipes[it as usize].is_due(self.now)) {
                if !*is_silenced && !self.is_cut(*route, direction) {
                    moving.push((id, direction, route.hop(direction)));
                } else if pipes[direction as usize].is_abandoned_request() {
                    return false;
                }
            }
            !pipes.iter().all(Pipe::is_spent)
        });
        let shares = self.share_links(moving.iter().map(|&(.., hop)| hop));
        let mut incoming = Vec::new();
        for ((id, direction, _), bytes) in moving.into_iter().zip(shares) {
            let exchange = exchanges.get_mut(&id).expect("an exchange that moves was kept");
            incoming.extend(exchange.pipes[direction as usize].deliver(self.now, bytes));
        }
        self.network.exchanges = exchanges;
        incoming
    }

    /// Holds up the answers to this node's proposals that are on their way to it.
    pub fn delay_raft_replies_to(&mut self, node: NodeId, until: Ms) {
        for Exchange { route, pipes, .. } in self.network.exchanges.values_mut() {
            if (route.client, route.traffic) == (Party::Node(node), Traffic::Raft) {
                pipes[Direction::Reply as usize].delay(until);
            }
        }
    }

    /// Silences the exchanges that this client has open, as a power loss at their other ends does. New ones work.
    pub fn silence_exchanges_of(&mut self, client: Party) {
        let open = self.network.exchanges.values_mut();
        open.filter(|it| it.route.client == client).for_each(|it| it.is_silenced = true);
    }

    /// Returns the server's end of the request's pipe, and the client's end of the reply's.
    fn open_exchange(&mut self, route: Route) -> (ExchangeId, [Inbox; 2]) {
        let [(request, to_server), (reply, to_client)] = [(); 2].map(|()| Pipe::new());
        self.network.opened += 1;
        let exchange = Exchange { route, pipes: [request, reply], is_silenced: false };
        self.network.exchanges.insert(self.network.opened, exchange);
        (self.network.opened, [to_server, to_client])
    }

    /// The weather acts on each *burst*, which is all that one end writes within one step.
    fn write(&mut self, id: ExchangeId, direction: Direction, segment: Segment) {
        let Some(mut exchange) = self.network.exchanges.remove(&id) else { return };
        let (route, pipe) = (exchange.route, &mut exchange.pipes[direction as usize]);
        if !pipe.is_in_a_burst(self.now) {
            let is_lost = self.chance(self.weather_for(route.traffic).loss);
            pipe.begin_burst(self.now, self.latency(route), is_lost);
        }
        // A lost burst breaks off before its head, or else somewhere in its body.
        match segment {
            head if head.is_head() && !(pipe.is_losing() && self.chance(0.5)) => pipe.push(head),
            segment if !pipe.is_losing() => pipe.push(segment),
            lost => {
                if let Segment::Data(bytes, _) = lost {
                    pipe.push(Segment::Data(bytes.slice(..self.draw(0..bytes.len() as u64) as usize), None));
                }
                exchange.pipes.iter_mut().for_each(|pipe| pipe.close(self.after(1..LONGEST_SILENCE)));
            }
        }
        self.network.exchanges.insert(id, exchange);
    }

    /// The other end hears of it after all that was written before.
    fn hang_up(&mut self, id: ExchangeId, direction: Direction) {
        let due = self.after(1..20);
        if let Some(exchange) = self.network.exchanges.get_mut(&id) {
            exchange.pipes[direction as usize].close(due);
        }
    }

    /// Has a whole request arrive once more, later, with nobody to hear the reply.
    fn duplicate(&mut self, route: Route, head: request::Parts, body: Bytes) {
        let (id, [inbox, _]) = self.open_exchange(route);
        let (now, delay, patience) = (self.now, self.draw(1..LONGEST_DELAY), self.draw(1..LONGEST_DELAY));
        let incoming = Incoming::new(id, route, head, Some(body.len() as u64), inbox);
        let pipe = &mut self.network.exchanges.get_mut(&id).expect("it was just opened").pipes[0];
        pipe.begin_burst(now, delay, false);
        pipe.push(Segment::Request(incoming.into()));
        pipe.push(Segment::Data(body, None));
        pipe.push(Segment::End);
        pipe.close(now + delay + patience);
    }

    fn latency(&mut self, route: Route) -> Ms {
        let longest = match route.client {
            _ if self.chance(self.weather_for(route.traffic).long_delay) => LONGEST_DELAY,
            Party::Site(_) => 75,
            _ => 20,
        };
        self.draw(1..longest)
    }

    fn weather_for(&self, traffic: Traffic) -> Weather {
        let storm = &self.plan.storm;
        match traffic {
            _ if !self.is_stormy() => Weather::default(),
            // A node whose reports do not arrive has failed, and the checkers must know which nodes have.
            Traffic::Reports => Weather::default(),
            Traffic::Intruder => Weather::default(),
            Traffic::OtherPeerCalls => storm.between_nodes,
            Traffic::Clients => storm.to_sites,
            Traffic::Raft => storm.to_log,
        }
    }
}

impl Route {
    fn new(client: Party, server: Party, path: &str) -> Self {
        let traffic = match (client, path) {
            (Party::Node(_), RAFT) => Traffic::Raft,
            (Party::Node(_), REPORT) => Traffic::Reports,
            (Party::Node(_), _) => Traffic::OtherPeerCalls,
            (Party::Intruder, _) => Traffic::Intruder,
            _ => Traffic::Clients,
        };
        Self { client, server, traffic }
    }

    fn hop(self, direction: Direction) -> Hop {
        match direction {
            Direction::Request => Hop { from: self.client, to: self.server },
            Direction::Reply => Hop { from: self.server, to: self.client },
        }
    }
}
