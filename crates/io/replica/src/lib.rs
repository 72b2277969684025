//! A replicated state machine that stays right when a minority of its disks are old, empty or damaged.
//!
//! Consensus is `openraft`'s. The owner supplies a [`Machine`] and a [`Network`], and
//! gets a [`Replica`]. What this crate adds is `recovery`: the care that Raft leaves out, since Raft assumes that a
//! disk never forgets. [`admission`] has the rule for when most disks have forgotten.
//!
//! It speaks Raft's language. Its *voters* are what the rest of the system calls replicas, and its *learners* are the
//! aggregators and the nodes that are joining.

pub mod admission;
mod applier;
mod arrivals;
mod barriers;
mod changes;
mod codec;
mod compaction;
mod config;
mod elections;
mod error;
mod history;
mod lease;
mod machine;
mod members;
mod monitor;
mod node;
mod peers;
mod proposals;
mod recovery;
mod replica;
mod seed;
mod serve;
mod startup;
mod status;
mod store;
mod timers;
mod types;

pub use config::Config;
pub use error::{Error, Unavailable};
pub use machine::{Logs, Machine, Place};
pub use members::Members;
pub use peers::link::{Network, Progress};
pub use replica::Replica;
pub use seed::seed;
pub use status::Status;
pub use store::{Mending, expect_log, mend_logs};
pub use timers::Timers;
pub use types::{MAX_COMMAND_BYTES, NodeId};
