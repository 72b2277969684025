//! The replicated state machine of formats 6 and 7, without the parts that only a running node needs.
//!
//! Applying the same [`Entry`]s to a [`Ledger`] gives the same state and the same audit lines as it did in those releases.

mod audit;
mod cluster_config;
mod command;
mod former_replicas;
mod inquest;
mod kept_apart;
mod nodes;
mod once;
mod outcome;
mod participation;
mod rejection;
mod retry;
mod roster;
mod round;
mod setup;
mod share_files;
mod state;
mod studies;
mod study;

pub use audit::Authority;
pub use command::{Batch, Command, Decision, Entry, Finding, Inquiry, NewVersion, Refused};

pub use nodes::{BootId, NodeId};
pub use outcome::{Outcome, Verdict};
pub use rejection::Rejection;
pub use roster::{Enrolment, Roster};
pub use round::{Admission, Round};
pub use state::{Applied, Backup, Ledger};

pub use share_files::ShareCheck;
pub use studies::Studies;
pub use study::Study;

use crate::protocol::format;
