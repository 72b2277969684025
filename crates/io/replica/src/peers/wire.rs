//! What replicas say to each other.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::incarnations::{Incarnation, Incarnations};
use crate::codec::{decode, encode};
use crate::store::{Fingerprint, Position};
use crate::types::{Commands, LogId, SnapshotMeta, Types, Vote};
use crate::{Members, NodeId};

const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Probe,
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append {
        append: AppendEntriesRequest<Types>,
        /// How long ago the leader last heard both the receiver and a majority.
        heard_ago: Option<Duration>,
        /// Whether an earlier append was still unanswered. Each takes its own connection, so this one may arrive first.
        may_overtake: bool,
    },
    Snapshot {
        vote: Vote,
        meta: SnapshotMeta,
        state: Bytes,
    },
    Propose(Commands),
    Barrier,
    HandOver(TransferLeaderRequest<Types>),
    /// It is answered as a probe is.
    Farewell(NodeId, Farewell),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Probed(Answer),
    Voted(VoteResponse<Types>),
    Appended(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
    Installed(Vote),
    HandedOver(TransferLeaderResponse<Types>),
    /// A proposal's or a barrier's place in the log.
    Ordered {
        index: u64,
        outcomes: Vec<Bytes>,
    },
}

/// A voter's answer to a probe.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub position: Position,
    /// Whether the position is known to cover all that the voter did in its earlier incarnations.
    pub caught_up: bool,
    /// Whether the log was found damaged or missing, and has not caught up since. That is not so in a new folder that an
    /// operator chose.
    pub is_damaged: bool,
    /// The members at that position, or as configured if the log is empty.
    pub members: Members,
    /// The farewells that this process has been given.
    pub farewells: BTreeMap<NodeId, Farewell>,
    /// Whether `caught_up` rests only on a witness or a farewell. The voter is still at the gate, where that may yet prove void.
    pub is_unconfirmed: bool,
    /// Whether that also rests on the answer of the peer with which the voter left its farewell.
    pub needs_its_holder: bool,
}

/// What a voter that has stopped cleanly tells one peer: the disk that it leaves behind.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Farewell {
    pub incarnation: Incarnation,
    pub disk: Fingerprint,
}

impl Answer {
    /// Whether the log plainly cannot show all that the voter may have promised.
    pub fn is_lost(&self) -> bool {
        self.position.last.is_none() || self.is_damaged
    }
}

/// Encodes a message. Every message carries the incarnations that its sender knows of.
pub(crate) fn pack(incarnations: &Incarnations, message: &impl Serialize) -> io::Result<Vec<u8>> {
    encode(&(FORMAT, incarnations, message))
}

pub(crate) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<(Incarnations, T)> {
    match bytes.split_first() {
        Some((&FORMAT, rest)) => decode(rest),
        _ => Err(io::Error::other("the peer speaks another format; run the same version on every node")),
    }
}

pub(crate) fn mismatched() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the peer's reply does not fit the request")
}
