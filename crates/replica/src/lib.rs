//! A replicated state machine that stays right when a minority of its disks are old, empty or damaged.
//!
//! Consensus is `openraft`'s and storage is `redb`'s. The owner supplies a [`Machine`] and a [`Network`], and
//! gets a [`Replica`]. What this crate adds is the care that Raft leaves out, since Raft assumes that a disk
//! never forgets:
//!
//! - `gate` keeps a starting voter silent until it knows the most that it may have promised before;
//! - `lives` and `tally` keep others from counting on what it said in an earlier life.
//!
//! `journal/recovery-gate.md` has the argument.

mod applier;
mod changes;
mod compaction;
mod config;
mod elections;
mod error;
mod gate;
mod link;
mod lives;
mod machine;
mod members;
mod monitor;
mod node;
mod proposals;
mod replica;
mod seed;
mod serve;
mod status;
mod store;
mod survey;
mod tally;
mod transport;
mod types;
mod wire;

pub use config::{Config, NodeId};
pub use error::{Error, Unavailable};
pub use link::Network;
pub use machine::Machine;
pub use members::Members;
pub use proposals::MAX_COMMAND_BYTES;
pub use replica::Replica;
pub use seed::seed;
pub use status::Status;
