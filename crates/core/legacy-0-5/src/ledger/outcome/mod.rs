//! What comes of a command in the log.

pub mod once;
pub mod rejection;

use crate::protocol::Refusal;
use serde::{Deserialize, Serialize};

use crate::ledger::Rejection;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// Things have moved on, and the command changed nothing.
    NoOp,
    /// Too few of the storing nodes are still in the boot in which they took the bytes. Copy them again.
    NotKept,
    Refused {
        reason: Refusal,
        seq: u64,
    },
    Rejected(Rejection),
    /// The verdict on each upload of a batch.
    Judged(Vec<Verdict>),
    /// The refusals of a `Command::Refuse` are in consecutive audit lines, from this one on.
    Recorded {
        first_seq: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted {
        seq: u64,
    },
    /// The upload is refused, and has no audit line yet. The node records one for each request that it refuses, as only
    /// it knows of those.
    Refused(Refusal),
    /// Nothing is wrong with this upload, but its batch was turned down. Put it in another.
    Again,
}

/// Refuses a site's request unless the condition holds.
pub fn require(holds: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(otherwise) }
}
