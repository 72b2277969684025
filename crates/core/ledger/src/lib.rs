//! The replicated state machine: roster, study, rounds, versions and the audit tree.
//!
//! Every node applies the same [`Entry`]s to its own [`Ledger`] and gets the same state and the same audit lines.
//! Nothing here does I/O. What needs a clock is decided by the leader's [`Conductor`], and what needs floats by its
//! [`Unmasking`]; both only ever propose entries.

mod audit;
mod command;
mod conductor;
mod held_back;
mod inquest;
mod ledger;
mod news;
mod nodes;
mod once;
mod operate;
mod rejection;
mod retry;
mod roster;
mod round;
mod screen;
mod study;
mod unmasking;
mod upkeep;

pub use command::{Batch, Command, Decision, Entry, NewVersion, Outcome, Refused, Verdict};
pub use conductor::{Conductor, Sight};
pub use inquest::{Examination, Finding, Inquiry};
pub use ledger::{Applied, Authority, Ledger};
pub use nodes::{Life, NodeId};
pub use rejection::Rejection;
pub use roster::{Enrolment, Roster};
pub use round::{Admission, Kept, Round};
pub use study::Study;
pub use unmasking::{Unmasked, Unmasking};
pub use upkeep::Backup;
