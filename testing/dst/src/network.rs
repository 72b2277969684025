//! Packets, and what the weather does to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use wardround_identity::{Digest, Signed};
use wardround_ledger::NodeId;
use wardround_protocol::{Cursor, News, Refusal, SiteMessage, Upload};

use crate::env::{Env, Ms, TICK};
use crate::log::Proposal;
use crate::node::PeerMessage;
use crate::plan::Weather;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(NodeId),
    Site(usize),
    Operator,
}

#[derive(Clone)]
pub enum Packet {
    Request { to: NodeId, call: Call, request: Request },
    Reply { from: NodeId, call: Call, reply: Reply },
    Peer { from: NodeId, to: NodeId, message: PeerMessage },
    Proposal { from: Party, proposal: Proposal },
}

/// Ties a reply to its request, as a connection does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Call {
    pub site: usize,
    pub id: u64,
}

#[derive(Clone)]
pub enum Request {
    /// With the digest of the last docket.
    Poll(Cursor, Digest),
    Message(SiteMessage),
    /// An offer, and the bytes with it if the site has them.
    Upload(Signed<Upload>, Option<Bytes>),
}

#[derive(Clone)]
pub enum Reply {
    News(News),
    Done,
    Accepted { seq: u64 },
    SendBytes,
    Refused { reason: Refusal, seq: u64 },
    Unavailable,
}

/// By when each packet is due, and then by the order of sending.
#[derive(Default)]
pub struct Network {
    in_flight: BTreeMap<(Ms, u64), Box<Packet>>,
    sent: u64,
}

const LONGEST_DELAY: Ms = 4_000;

impl Env {
    pub fn send(&mut self, packet: Packet) {
        if self.is_cut(&packet) {
            return;
        }
        let weather = self.weather_for(&packet);
        if self.chance(weather.duplication) {
            let due = self.after(1..LONGEST_DELAY);
            self.network.push(due, packet.clone());
        }
        if !self.chance(weather.loss) {
            let longest = if self.chance(weather.long_delay) { LONGEST_DELAY } else { 3 * TICK / 2 };
            let due = self.after(1..longest);
            self.network.push(due, packet);
        }
    }

    /// The next packet that is due, and whose receiver is there to take it.
    pub fn receive(&mut self) -> Option<Packet> {
        loop {
            let packet =
                *self.network.in_flight.first_entry().filter(|first| first.key().0 <= self.now)?.remove();
            let receiver = packet.receiver().map(|party| self.ailments_of(party)).unwrap_or_default();
            if self.now < receiver.down {
                continue;
            }
            if self.now >= receiver.frozen {
                return Some(packet);
            }
            self.network.push(receiver.frozen, packet);
        }
    }

    fn is_cut(&self, packet: &Packet) -> bool {
        match *packet {
            Packet::Request { call, .. } | Packet::Reply { call, .. } => {
                !self.is_connected(Party::Site(call.site))
            }
            Packet::Peer { from, to, .. } => [from, to].iter().any(|&id| !self.is_connected(Party::Node(id))),
            Packet::Proposal { from, .. } => !self.is_connected(from),
        }
    }

    fn weather_for(&self, packet: &Packet) -> Weather {
        let storm = &self.plan.storm;
        match packet {
            _ if !self.is_stormy() => Weather::default(),
            // A node whose reports do not arrive has failed, and the checkers must know which nodes have.
            Packet::Peer { message: PeerMessage::Report(_), .. } => Weather::default(),
            Packet::Peer { .. } => storm.between_nodes,
            Packet::Request { .. } | Packet::Reply { .. } => storm.to_sites,
            Packet::Proposal { .. } => storm.to_log,
        }
    }
}

impl Network {
    fn push(&mut self, due: Ms, packet: Packet) {
        self.sent += 1;
        self.in_flight.insert((due, self.sent), Box::new(packet));
    }
}

impl Packet {
    fn receiver(&self) -> Option<Party> {
        match *self {
            Self::Request { to, .. } | Self::Peer { to, .. } => Some(Party::Node(to)),
            Self::Reply { call, .. } => Some(Party::Site(call.site)),
            Self::Proposal { .. } => None,
        }
    }
}
