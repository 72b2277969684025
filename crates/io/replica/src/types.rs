//! `openraft`'s types, as this crate fixes them.

use std::fmt;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use openraft::{EntryPayload, alias};
use serde::{Deserialize, Serialize};

pub type NodeId = u64;

/// The largest command, encoded.
pub const MAX_COMMAND_BYTES: usize = 16 << 20;
/// The indexes that a machine sees derive from this, so it is part of the disk format.
pub(crate) const MAX_COMMANDS_PER_ENTRY: usize = 64;
/// A longer proposal than an entry can hold becomes several entries, which are written and sent together.
pub(crate) const MAX_COMMANDS_PER_PROPOSAL: usize = 2 * MAX_COMMANDS_PER_ENTRY;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Commands,
        R = Vec<Bytes>,
        Node = openraft::EmptyNode,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, NodeId>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;

/// A vote for nobody enters a term and spends the vote in it, which is always safe.
pub(crate) const NOBODY: NodeId = NodeId::MAX;

/// The encoded commands that share one log entry. They may hold secrets, so they print as a count.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Commands(pub Vec<Bytes>);

impl Commands {
    fn len_bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

impl fmt::Display for Commands {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commands", self.0.len())
    }
}

impl fmt::Debug for Commands {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Roughly what an entry takes to hold or to send.
pub(crate) fn weight_bytes(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 128;
    match &entry.payload {
        EntryPayload::Normal(commands) => OVERHEAD_BYTES + commands.len_bytes(),
        _ => OVERHEAD_BYTES,
    }
}

/// The id of the entry that founds a cluster.
pub(crate) fn first_log_id() -> LogId {
    LogId::new_term_index(0, 0)
}

pub(crate) fn term_of(vote: &Vote) -> u64 {
    vote.leader_id.term
}

/// Locks a mutex. These locks are the standard ones, which a panic poisons: a vote must never be cast from half-changed
/// state.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds a lock")
}
