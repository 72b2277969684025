//! What the log holds. With `postcard`, these types have the same bytes as those of `openraft` 0.10 that wrote it.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

pub const MAX_COMMANDS_PER_ENTRY: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub term: u64,
    pub voted_for: Option<u64>,
    /// Whether that node is known to have won the election.
    pub committed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Blank,
    Commands(Vec<Vec<u8>>),
    Membership(Membership),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The voters, and in the middle of a change the next voters too. A decision took a majority of each set.
    pub electorates: Vec<BTreeSet<u64>>,
    /// The voters and the learners.
    pub nodes: BTreeSet<u64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The last entry that it covers.
    pub last: Option<LogId>,
    /// The entry that `membership` came from.
    pub membership_at: Option<LogId>,
    pub membership: Membership,
    unused_id: String,
    /// The encoded ledger.
    pub state: Vec<u8>,
}

impl Entry {
    /// Each encoded command, after the index with which it was applied.
    pub fn commands(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let commands = match &self.payload {
            Payload::Commands(commands) => commands.as_slice(),
            Payload::Blank | Payload::Membership(_) => &[],
        };
        (self.id.index * MAX_COMMANDS_PER_ENTRY..).zip(commands.iter().map(Vec::as_slice))
    }
}

/// Commands may hold secrets, so they print as a count.
impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Blank => f.write_str("Blank"),
            Self::Commands(commands) => write!(f, "{} commands", commands.len()),
            Self::Membership(membership) => membership.fmt(f),
        }
    }
}

/// The state may hold secrets, so it prints as a length.
impl fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes up to {:?}", self.state.len(), self.last)
    }
}
